"""A Redis subscription and an open PostgreSQL transaction, under load, through moves and faults."""

import contextlib
import os
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from cluster import Node, is_process_running, wait_until
from databases import (
    DATABASE_CLIENTS,
    DATABASE_IP,
    commit_transaction,
    query_postgres,
    run_databases,
    wait_for_progress,
)
from forwarded_server import EvaluatingClient, build_evaluating_command, list_descendants
from lab import Lab, run_lab
from outbound_support import Destination, create_server, find_carrier, move_service

FREEZE_TIMEOUT_OPTION = "--freeze-timeout-ms=1000"
NAME = "server"
OUTAGE_S = 1.5
# From the start of a target's server or skeleton to the fault, which so finds different steps.
FAULT_DELAYS_S = [0, 0.05, 0.15, 0.4]


class Scenario:
    """The service, and a client on the gateway that does not have its outbound connections."""

    def __init__(self, lab: Lab, stack: contextlib.ExitStack) -> None:
        self.lab, self.stack = lab, stack
        _, self.port = create_server(
            lab, NAME, build_evaluating_command(FREEZE_TIMEOUT_OPTION, startup=DATABASE_CLIENTS)
        )
        self.carrier = find_carrier(lab, NAME)
        self.client = self.connect_client()

    def connect_client(self) -> EvaluatingClient:
        gateway = next(it for it in self.lab.gateways if it is not self.carrier)
        return self.stack.enter_context(EvaluatingClient((gateway.public_ip, self.port)))

    def read_service(self) -> Any:
        return self.lab.run_json("service", "get", NAME)

    def get_host(self) -> Node:
        return self.lab.get_node(self.read_service()["holder"]["host"])

    def start_move(self, delay_s: float) -> tuple[Node, Node]:
        """Return the hosts of the source and the target, `delay_s` after the target's start."""
        source = self.get_host()
        target = next(it for it in self.lab.agents if it is not source)
        wait_until(lambda: not list_instance_pids(target), "the end of the earlier instances")
        self.lab.run_command("move", NAME, f"--to={target.name}", "--max-attempts=1", "--no-wait")
        wait_until(lambda: list_instance_pids(target), "the target")
        time.sleep(delay_s)
        return source, target

    def wait_for_move(self) -> None:
        def has_ended() -> bool:
            moves = self.lab.run_json("moves", "list", f"--service={NAME}")
            return all(move["outcome"] for move in moves)

        wait_until(has_ended, "the end of the move", 90)

    def check_replacement(self, backend_pid: str) -> None:
        """Check that the old transaction is rolled back, and that the new instance's commits."""
        query = f"SELECT count(*) FROM pg_stat_activity WHERE pid = {backend_pid}"
        # It is far shorter than `timeouts.tunnel_ms`, after which the leg would end anyway.
        wait_until(lambda: query_postgres(query) == "0", "the end of the old backend", 10)
        commit_transaction(self.connect_client())


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    with run_lab(tmp_path / "lab", "--control-nodes=1", "--hosts=2") as running_lab:
        yield running_lab


@pytest.fixture
def scenario(lab: Lab) -> Iterator[Scenario]:
    with run_databases(), contextlib.ExitStack() as stack:
        yield Scenario(lab, stack)


def list_instance_pids(host: Node) -> list[int]:
    return [pid for pid in list_descendants(host.pid) if is_process_running(pid)]


def signal_processes(pids: list[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def pause_processes(pids: list[int]) -> None:
    signal_processes(pids, signal.SIGSTOP)
    time.sleep(OUTAGE_S)
    signal_processes(pids, signal.SIGCONT)


def test_connections_continue_through_many_moves(scenario: Scenario) -> None:
    for _ in range(15):
        move_service(scenario.lab, NAME)
        wait_for_progress(scenario.client)
    assert scenario.lab.sum_gateway_metric("outbound_opens_total") == 2
    commit_transaction(scenario.client)


@pytest.mark.parametrize("fault", ["pause", "partition"])
def test_connections_continue_through_outages_during_moves(scenario: Scenario, fault: str) -> None:
    for index in range(9):
        source, target = scenario.start_move(FAULT_DELAYS_S[index % len(FAULT_DELAYS_S)])
        victim = [source, target, scenario.carrier][index % 3]
        if fault == "pause":
            # The sidecar, without the program, which would see the signals.
            pause_processes(list_instance_pids(victim)[:1] or [victim.pid])
        else:
            scenario.lab.add_partition(f"--from={victim.name}")
            time.sleep(OUTAGE_S)
            scenario.lab.heal_partitions()
        scenario.wait_for_move()
        wait_for_progress(scenario.client)
    commit_transaction(scenario.client)


def test_killed_target_leaves_the_connections_with_the_source(scenario: Scenario) -> None:
    # The copy of this memory outlasts each delay, so the target dies before the commit.
    scenario.client.execute("ballast = os.urandom(400_000_000)")
    holder = scenario.read_service()["holder"]
    for delay_s in FAULT_DELAYS_S[:3]:
        _, target = scenario.start_move(delay_s)
        signal_processes(list_instance_pids(target), signal.SIGKILL)
        scenario.wait_for_move()
        assert scenario.read_service()["holder"] == holder
        wait_for_progress(scenario.client)
    scenario.client.execute("del ballast")
    move_service(scenario.lab, NAME)
    commit_transaction(scenario.client)


def test_killed_source_has_its_transaction_rolled_back(scenario: Scenario) -> None:
    backend_pid = scenario.client.evaluate("backend_pid")
    scenario.client.execute("ballast = os.urandom(400_000_000)")
    source, _ = scenario.start_move(0)
    signal_processes(list_instance_pids(source), signal.SIGKILL)
    wait_until(lambda: scenario.read_service()["generation"] == 2, "the restart", 90)
    scenario.check_replacement(backend_pid)


def test_takeover_fences_a_holder_that_still_reaches_the_gateway(scenario: Scenario) -> None:
    lab, host, backend_pid = (
        scenario.lab,
        scenario.get_host(),
        scenario.client.evaluate("backend_pid"),
    )
    holder_pid = scenario.read_service()["holder"]["pid"]
    # Only the link of the outbound connections stays, so the old program keeps inserting.
    listener = next(line for line in lab.run_command("outbound", "get").stdout.splitlines()
                    if line.startswith(scenario.carrier.name)).split()[1]  # fmt: skip
    port = listener.rpartition(":")[2]
    rules = f"""table inet deposed {{ chain output {{ type filter hook output priority 0;
        oif lo accept; tcp dport {port} accept; meta l4proto tcp drop; }}; }}"""
    with lab.enter_namespace(host.name):
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    wait_until(lambda: scenario.read_service()["generation"] == 2, "the takeover", 90)
    scenario.check_replacement(backend_pid)
    assert is_process_running(holder_pid), "the fence, not an exit, must end the old connections"
    assert scenario.carrier.read_gateway_metric('outbound_closes_total{reason="fenced"}') == 2


def test_killed_gateway_resets_its_connections_and_another_takes_new_ones(
    scenario: Scenario,
) -> None:
    client = scenario.client
    scenario.start_move(0.05)
    scenario.carrier.kill()
    wait_until(lambda: client.evaluate("len(errors)") == 2, "both resets")
    assert "ConnectionResetError" in str(client.evaluate("errors"))
    scenario.wait_for_move()
    client.execute(DATABASE_CLIENTS)
    move_service(scenario.lab, NAME)
    commit_transaction(client)


def test_move_fails_if_only_its_target_cannot_reach_the_gateway(scenario: Scenario) -> None:
    lab, source = scenario.lab, scenario.get_host()
    target = next(it for it in lab.agents if it is not source)
    lab.add_partition(f"--from={target.name}", f"--to={scenario.carrier.name}")
    assert lab.run_command("move", NAME, "--max-attempts=1", check=False).returncode == 1
    assert scenario.get_host() is source
    commit_transaction(scenario.client)


@pytest.mark.parametrize("is_half_closed", [False, True])
def test_keepalive_detects_a_vanished_destination_after_a_move(
    lab: Lab, is_half_closed: bool
) -> None:
    with (
        Destination(DATABASE_IP) as destination,
        EvaluatingClient(
            create_server(lab, NAME, build_evaluating_command(FREEZE_TIMEOUT_OPTION))
        ) as client,
    ):
        peers = [destination.open_connection(client, name) for name in ["probing", "outbound"]]
        options = socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_KEEPCNT
        client.execute(f"[probing.setsockopt({socket.IPPROTO_TCP}, it, 2) for it in {options}]")
        client.execute("probing.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)")
        if is_half_closed:
            client.execute("probing.shutdown(socket.SHUT_WR)")
        move_service(lab, NAME)
        rules = f"""table inet vanished {{ chain input {{ type filter hook input priority 0;
            tcp dport {destination.address[1]} drop; }}; }}"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        assert client.evaluate("probing.recv(9)") == "ConnectionResetError"
        subprocess.run(["nft", "delete", "table", "inet", "vanished"], check=True)
        destination.exchange_bytes(client, peers[1])
