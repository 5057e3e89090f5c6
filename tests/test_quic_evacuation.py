"""`splice gateway evacuate` moves QUIC and WebTransport connections, in the namespace lab."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from playwright.sync_api import expect, sync_playwright

from browser_chat import open_chat_pages, send_chat_messages
from cluster import Node, wait_until
from conftest import CHROMIUM_ARGUMENTS
from gateway_evacuation import repeat_in_thread, run_evacuation_lab
from quic_client import LedgerStream, QuicClient
from quic_load import QUIC_SCHEMES, run_quic_load, start_handshake
from test_gateway_evacuation import expect_refusal
from test_gateway_evacuation_faults import BATCH, Phase, intercept_helper

LONG_TIMEOUTS = [f"--set=gateway.timeouts.{it}_ms=120000" for it in ["handshake", "keepalive"]]


def count_connections(gateway: Node) -> int:
    return int(gateway.read_gateway_metric("connections"))


def test_aioquic_and_chromium_stay_connected_while_every_gateway_is_replaced(
    tmp_path: Path,
) -> None:
    def open_short_connection() -> None:
        stream = LedgerStream(QuicClient(lab, (ip, ledgers[1].ports["quic"])))
        stream.exchange_requests()
        stream.client.close()

    with (
        run_evacuation_lab(tmp_path, "--gateways=3", "--hosts=2") as machines,
        sync_playwright() as playwright,
    ):
        lab, ip = machines.lab, machines.lab.gateways[0].public_ip
        ledgers = machines.create_ledgers(2, schemes=QUIC_SCHEMES)
        *arguments, resolver_rules = CHROMIUM_ARGUMENTS
        expect.set_options(timeout=30_000)
        browser = playwright.chromium.launch(
            executable_path=shutil.which("chromium"),
            args=[*arguments, f"{resolver_rules}, EXCLUDE {ip}"],
        )
        pages = open_chat_pages(lab, browser)
        with (
            run_quic_load(lab, ledgers, ip, 2, loss_share=0.01) as load,
            repeat_in_thread(lambda: lab.run_command("move", ledgers[0].name), 0.2),
            repeat_in_thread(open_short_connection, 0.1),
        ):
            for gateway, target in zip(
                lab.gateways, [*lab.gateways[1:], lab.gateways[0]], strict=True
            ):
                result = lab.run_json("gateway", "evacuate", gateway.name, f"--to={target.name}")
                assert result["moved_connection_count"] >= len(load.clients) + len(pages)
                gateway.kill()
                load.wait_for_progress()
                send_chat_messages(pages, f"without {gateway.name}")
                machines.start_gateway(gateway)


def test_silent_clients_and_unfinished_handshakes_move(tmp_path: Path) -> None:
    """The silent client still has the first gateway's IDs when it reaches the third one."""
    with run_evacuation_lab(tmp_path, "--gateways=3", "--hosts=1", *LONG_TIMEOUTS) as machines:
        lab, (first, second, third) = machines.lab, machines.lab.gateways
        (ledger,), ip = machines.create_ledgers(1, schemes=QUIC_SCHEMES), first.public_ip
        silent = LedgerStream(QuicClient(lab, (ip, ledger.ports["quic"]), idle_timeout=300))
        silent.exchange_requests()
        clients = [start_handshake(lab, ip, ledger, scheme) for scheme in QUIC_SCHEMES]
        with ThreadPoolExecutor() as executor:
            arguments = ["gateway", "evacuate", first.name, f"--to={second.name}"]
            evacuation = executor.submit(lab.run_command, *arguments)
            wait_until(lambda: count_connections(second) == 1, "the first commit")
            clients.append(QuicClient(lab, (ip, ledger.ports["quic"]), idle_timeout=300))
            streams = [LedgerStream(client) for client in reversed(clients)]
            for stream in streams:
                stream.exchange_requests()
            evacuation.result()
        first.kill()
        lab.run_command("gateway", "evacuate", second.name, f"--to={third.name}")
        second.kill()
        silent.client.rebind_socket()
        for stream in [silent, *streams]:
            stream.exchange_requests(2, 60_000)


def test_refused_and_aborted_evacuations_leave_the_clients_at_the_source(tmp_path: Path) -> None:
    options = ["--gateways=3", "--hosts=1", "--set=gateway-3.limits.max_quic_connections=1"]
    with run_evacuation_lab(tmp_path, *options) as machines:
        ledgers, (source, target, _) = (
            machines.create_ledgers(1, schemes=QUIC_SCHEMES),
            machines.lab.gateways,
        )
        with run_quic_load(machines.lab, ledgers, source.public_ip, 2) as load:
            message = expect_refusal(machines, "--to=gateway-3", "--dry-run")
            assert "limits.max_quic_connections leaves 1 for 4 connections" in message
            # The source has exported and forgotten the first batch.
            with intercept_helper(source, Phase(True, BATCH, 1), target.kill):
                assert "has not taken a batch" in expect_refusal(machines, "--to=gateway-2")
            load.wait_for_progress()
