"""Evacuations, drains and rehashes of gateways behind ECMP. The lab's router is not resilient."""

import asyncio
import contextlib
import socket
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import Node, wait_until
from gateway_evacuation import EvacuationLab, repeat_in_thread, run_load
from gateway_upgrade import create_upgrader
from ledger_clients import Ledger
from shared_addresses import (
    NO_OWN_ADDRESSES,
    SHARED_IP,
    SHARED_NETWORK,
    list_next_hops,
    run_shared_lab,
    set_next_hops,
    wait_for_route_state,
)
from test_gateway_evacuation import (
    connect_client,
    count_received_resets,
    exchange_line,
    expect_refusal,
    run_curl,
    run_openssl,
    run_stalled_client,
)
from test_gateway_evacuation_faults import BATCH, Phase, intercept_helper


def open_short_connection(machines: EvacuationLab, ledger: Ledger) -> None:
    with machines.lab.enter_namespace("clients-1"):
        client, _ = connect_client(ledger, SHARED_IP)
    with client:
        client.shutdown(socket.SHUT_WR)
        assert client.makefile("rb").read() == b"end 1\n"


def list_route_problems(machines: EvacuationLab) -> list[str]:
    problems = machines.lab.run_json("status")["problems"]
    return [it["subject"] for it in problems if it["kind"] == "route_not_announced"]


def test_every_gateway_is_evacuated_killed_and_brought_back_without_a_reset(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each gateway also has an address of its own, so the tunnels have clients of both kinds."""

    def patch_gateway(gateway: Node) -> None:
        assert lab.run_json("gateway", "evacuate", gateway.name)["state"] == "succeeded"
        assert gateway.name not in list_next_hops(machines)
        assert machines.list_client_ports(gateway, SHARED_IP) == set()
        gateway.kill()
        machines.kill_helper(gateway)
        machines.start_helper(gateway)
        machines.start_gateway(gateway)
        wait_for_route_state(machines, gateway, "withdrawn")
        wait_until(lambda: list_route_problems(machines) == [gateway.name], "the problem")
        lab.run_command("gateway", "uncordon", gateway.name)
        assert len(list_next_hops(machines)) == len(lab.gateways)

    def patch_gateways() -> None:
        with repeat_in_thread(lambda: lab.run_command("move", ledgers[0].name), 0.5):
            for gateway in lab.gateways:
                patch_gateway(gateway)

    async def run_scenario() -> None:
        own_ip = lab.gateways[0].public_ip
        async with run_load(ledgers, SHARED_IP, 8) as load, run_load(ledgers, own_ip, 1) as other:
            await asyncio.to_thread(patch_gateways)
        assert load.reset_ports == other.reset_ports == set()

    # The lab's certificate does not name the shared address.
    (tmp_path / ".curlrc").write_text(f"connect-to = localhost::{SHARED_IP}:\n")
    monkeypatch.setenv("CURL_HOME", str(tmp_path))
    long_linger = "--set=gateway.timeouts.linger_ms=600000"
    with run_shared_lab(tmp_path / "lab", "--hosts=2", long_linger) as machines:
        lab, ledgers = machines.lab, machines.create_ledgers(2)
        with (
            run_openssl(ledgers[0], SHARED_IP),
            run_curl(machines, "localhost"),
            run_stalled_client(ledgers[0], SHARED_IP),
            repeat_in_thread(lambda: open_short_connection(machines, ledgers[1]), 0.01),
        ):
            asyncio.run(run_scenario())
        with lab.enter_namespace("clients-1"):
            assert count_received_resets() == 0
        assert lab.sum_gateway_metric("shared_forwarded_packets_total") > 0


def test_drain_closes_and_refuses_nobody_whenever_the_route_is_withdrawn(tmp_path: Path) -> None:
    with run_shared_lab(tmp_path, "--hosts=1", NO_OWN_ADDRESSES) as machines:
        lab, (ledger,) = machines.lab, machines.create_ledgers(1)
        drained, relay, _ = lab.gateways
        set_next_hops(machines, [drained])
        client, checker = connect_client(ledger, SHARED_IP)
        with client:
            lab.run_command("gateway", "drain", drained.name, "--no-wait")
            for _ in range(10):
                open_short_connection(machines, ledger)
            set_next_hops(machines, [relay])
            exchange_line(client, checker)
            with create_upgrader(relay) as upgrader:
                upgrader.upgrade_gateway()
                exchange_line(client, checker)
                assert len(machines.list_client_ports(drained, SHARED_IP)) == 1
                # The reset of the killed gateway's kernel is lost, so the relay must send one.
                lab.add_partition(f"--from={drained.name}", "--to=router", "--one-way")
                drained.kill()
                with pytest.raises(ConnectionResetError):
                    exchange_line(client, checker)


def test_uncordon_cancels_an_evacuation_between_two_batches(tmp_path: Path) -> None:
    def request_cancellation() -> None:
        cancellations.append(executor.submit(lab.run_command, "gateway", "uncordon", source.name))
        wait_until(
            lambda: "cancelling the evacuation" in Path(source.log_file).read_text(), "the request"
        )

    with (
        run_shared_lab(tmp_path, "--hosts=1", NO_OWN_ADDRESSES) as machines,
        contextlib.ExitStack() as stack,
        ThreadPoolExecutor() as executor,
    ):
        lab, ledgers = machines.lab, machines.create_ledgers(2)
        source, target, other = lab.gateways
        cancellations: list[Future[object]] = []
        set_next_hops(machines, [source])
        # Each service's tunnel fills a batch.
        clients = [connect_client(ledger, SHARED_IP) for ledger in ledgers for _ in range(64)]
        for client, _ in clients:
            stack.enter_context(client)
        set_next_hops(machines, lab.gateways)
        with intercept_helper(target, Phase(False, BATCH, 2), request_cancellation):
            assert "was cancelled after" in expect_refusal(machines, f"--to={target.name}")
        cancellations[0].result()
        counts = [len(machines.list_client_ports(it, SHARED_IP)) for it in (source, target)]
        assert min(counts) > 0
        assert sum(counts) == len(clients)
        assert source.read_gateway_metric("evacuated_connections_total") == counts[1]
        assert source.read_gateway_metric('evacuations_total{result="cancelled"}') == 1
        assert len(list_next_hops(machines)) == len(lab.gateways)
        for client, checker in clients:
            exchange_line(client, checker)
        # A gateway without its steering would reset the moved connections that it gets.
        other.kill()
        machines.kill_helper(other)
        machines.start_gateway(other)
        wait_until(lambda: list_route_problems(machines) == [other.name], "the problem")
        assert f"{other.name} does not steer {SHARED_NETWORK}" in expect_refusal(machines)
