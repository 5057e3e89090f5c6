"""`splice gateway --upgrade` continues connections in every state."""

import asyncio
import contextlib
import os
import signal
import socket
import ssl
import subprocess
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import Cluster, is_process_running, run_dev_cluster, wait_until
from gateway_upgrade import Upgrader, create_upgrader
from ledger_clients import SCHEMES, Ledger, ReplyChecker, open_channel
from named_http_client import create_http_server, open_socket, read_response
from scripted_client import (
    SMALL_CLUSTER_OPTIONS,
    ScriptedEndpoint,
    SegmentedTlsClient,
    check_echo,
    for_each_scheme,
    read_exactly,
    read_to_end,
)
from scripted_service import generate_seeded_payload

PAYLOAD_BYTES = 3_000_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    # The path of the upgrade socket exceeds the size of a Unix address.
    directory = tmp_path_factory.mktemp("cluster")
    options = [*SMALL_CLUSTER_OPTIONS, "--set=gateway.reuse_port=false"]
    with run_dev_cluster(directory / ("long" * 20), *options) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def upgrader(cluster: Cluster) -> Iterator[Upgrader]:
    with create_upgrader(cluster.gateways[0]) as created_upgrader:
        yield created_upgrader


@pytest.fixture(scope="module")
def endpoint(cluster: Cluster) -> ScriptedEndpoint:
    return ScriptedEndpoint(cluster)


def replace_process(upgrader: Upgrader) -> None:
    wait_for_exit(upgrader.upgrade_gateway())


def wait_for_exit(*pids: int) -> None:
    wait_until(lambda: not any(map(is_process_running, pids)), f"processes {pids} to exit")


def test_busy_and_new_clients_continue_through_upgrades_and_moves(
    cluster: Cluster, upgrader: Upgrader
) -> None:
    ledger = Ledger("ledger", cluster.create_service("ledger", *SCHEMES), cluster.ca_file)
    [registration] = cluster.run_json("gateway", "list")
    replaced_pids: list[int] = []

    def run_upgrades() -> None:
        for worker_count in [1, 1, 4, 2, 3, 3]:
            changes = {"worker_count": worker_count, "buffer_mib": 8 * worker_count}
            with upgrader.change_config(changes | {"timeouts.link_ms": 6000 * worker_count}):
                replaced_pids.append(upgrader.upgrade_gateway())

    async def run_client(scheme: str, end: asyncio.Event, opened: asyncio.Barrier | None) -> None:
        async with open_channel(ledger, upgrader.gateway.public_ip, scheme) as channel:
            checker = ReplyChecker(ledger)
            if opened:
                await opened.wait()
            while checker.sequence == 0 or (opened and not end.is_set()):
                request = os.urandom(100).hex().encode()
                await channel.send_request(request)
                checker.check_reply(request, await channel.receive_reply())
            await channel.close_cleanly(checker.sequence)

    async def run_short_clients(scheme: str, end: asyncio.Event) -> None:
        while not end.is_set():
            await run_client(scheme, end, None)

    async def run_all() -> None:
        end, opened = asyncio.Event(), asyncio.Barrier(len(SCHEMES) + 1)
        async with asyncio.timeout(120), asyncio.TaskGroup() as tasks:
            for scheme in SCHEMES:
                tasks.create_task(run_client(scheme, end, opened))
                tasks.create_task(run_short_clients(scheme, end))
            await opened.wait()
            upgrades = tasks.create_task(asyncio.to_thread(run_upgrades))
            while not upgrades.done():
                await asyncio.to_thread(cluster.run_command, "move", "ledger")
            await asyncio.to_thread(cluster.run_command, "move", "ledger")
            await asyncio.to_thread(wait_for_exit, *replaced_pids)
            end.set()

    asyncio.run(run_all())
    assert sorted(ledger.totals) == list(range(1, len(ledger.totals) + 1))
    assert cluster.run_json("gateway", "list")[0]["incarnation"] == registration["incarnation"]


def test_tunnels_of_one_service_share_a_worker_after_worker_count_falls(
    endpoint: ScriptedEndpoint, upgrader: Upgrader
) -> None:
    with upgrader.change_config({"worker_count": 3}):
        replace_process(upgrader)
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(endpoint.connect("echo")) for _ in range(600)]
        check_echo(*clients)
        for worker_count in [1, 2]:
            with upgrader.change_config({"worker_count": worker_count, "buffer_mib": 1}):
                replace_process(upgrader)
            tasks = Path(f"/proc/{upgrader.gateway.pid}/task").glob("*/comm")
            assert sum(task.read_text().startswith("worker-") for task in tasks) == worker_count
            assert endpoint.read_metric("budget_limit_bytes") == 1 << 20
            clients.append(stack.enter_context(endpoint.connect("echo")))
            endpoint.move_service()
            check_echo(*clients)
    replace_process(upgrader)


@for_each_scheme
def test_backlogs_in_both_directions_arrive_exactly(
    endpoint: ScriptedEndpoint, upgrader: Upgrader, scheme: str
) -> None:
    payload = generate_seeded_payload(20 * PAYLOAD_BYTES)
    with endpoint.connect("echo", scheme, buffer_bytes=1 << 16) as client:
        client.settimeout(0.5)
        sent_bytes = 0
        with pytest.raises(TimeoutError):  # noqa: PT012
            while sent_bytes < len(payload):
                sent_bytes += client.send(payload[sent_bytes : sent_bytes + 10_000])
        client.settimeout(30)
        replace_process(upgrader)
        first_part = read_exactly(client, sent_bytes // 2)
        replace_process(upgrader)
        assert (
            first_part + read_exactly(client, sent_bytes - len(first_part)) == payload[:sent_bytes]
        )


def test_bulk_echo_is_exact_through_consecutive_upgrades(
    endpoint: ScriptedEndpoint, upgrader: Upgrader
) -> None:
    payload = generate_seeded_payload(60_000)
    with endpoint.connect("echo", "tls") as client, ThreadPoolExecutor() as executor:
        upgrades = executor.submit(lambda: [upgrader.upgrade_gateway() for _ in range(10)])
        while not upgrades.done():
            client.sendall(payload)
            assert read_exactly(client, len(payload)) == payload
        wait_for_exit(*upgrades.result())
        check_echo(client)


@for_each_scheme
@pytest.mark.parametrize("command", ["finish", "close"])
@pytest.mark.parametrize("size", [30_000, PAYLOAD_BYTES])
def test_tail_of_an_ended_stream_is_delivered(
    endpoint: ScriptedEndpoint, upgrader: Upgrader, scheme: str, command: str, size: int
) -> None:
    with endpoint.connect(f"{command} {size}", scheme, buffer_bytes=4096) as client:
        first_byte = read_exactly(client, 1)
        replace_process(upgrader)
        assert first_byte + read_to_end(client) == generate_seeded_payload(size)


def test_half_closed_client_gets_its_answer(endpoint: ScriptedEndpoint, upgrader: Upgrader) -> None:
    payload = generate_seeded_payload(1000)
    with endpoint.connect("store") as client:
        client.sendall(payload)
        client.shutdown(socket.SHUT_WR)
        wait_until(lambda: zlib.crc32(payload) in endpoint.fetch_report()["checksums"], "the FIN")
        replace_process(upgrader)
        with endpoint.connect("answer"):
            assert read_to_end(client) == payload


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_unfinished_handshake_and_partial_records_continue(
    cluster: Cluster, upgrader: Upgrader, version: ssl.TLSVersion
) -> None:
    endpoint = ScriptedEndpoint(cluster)
    endpoint.tls_context.maximum_version = version
    replaced_pids = []

    class InterruptedClient(SegmentedTlsClient):
        def flush_output(self) -> None:
            """Upgrade inside the first record's header, and before the last byte."""
            if output := self.output.read():
                for segment in [output[:3], output[3:-1]]:
                    self.socket.sendall(segment)
                    replaced_pids.append(upgrader.upgrade_gateway())
                self.socket.sendall(output[-1:])

    client = InterruptedClient(endpoint, write_size=0)
    with client.socket:
        for request, expected in [(b"echo\nfirst", b"first"), (b"second", b"second")]:
            client.tls.write(request)
            assert client.read_exactly(len(expected)) == expected
            wait_for_exit(*replaced_pids)
        assert client.tls.version() == version.name.replace("_", ".")
        client.run_operation(client.tls.unwrap)


def test_keys_are_updated_before_and_after_upgrades(
    endpoint: ScriptedEndpoint, upgrader: Upgrader, tmp_path: Path
) -> None:
    address, log_file = f"{upgrader.gateway.public_ip}:{endpoint.ports['tls']}", tmp_path / "log"
    command = ["openssl", "s_client", "-connect", address, "-tls1_3", "-msg"]

    def send_line(line: str, expected: str, count: int = 1) -> None:
        assert client.stdin
        client.stdin.write(f"{line}\n".encode())
        wait_until(lambda: log_file.read_text().count(expected) == count, expected)

    with (
        log_file.open("wb") as log,
        subprocess.Popen(command, 0, stdin=subprocess.PIPE, stdout=log, stderr=log) as client,
    ):
        send_line("echo\nmessage-0", "message-0")
        for number in range(1, 4):
            # `K` updates the client's key, and requests an update of the gateway's.
            send_line("K", "KEYUPDATE", number)
            send_line(f"message-{number}", f"message-{number}")
            replace_process(upgrader)
        send_line("message-4", "message-4")
    lines = log_file.read_text().splitlines()
    assert sum(line.startswith("<<<") and "KeyUpdate" in line for line in lines) == 3


@pytest.mark.parametrize("scheme", ["ws", "wss"])
def test_each_request_of_a_pooled_connection_is_still_routed(
    cluster: Cluster, upgrader: Upgrader, scheme: str
) -> None:
    port = cluster.allocate_port()
    for name in "ab":
        create_http_server(cluster, f"{scheme}-{name}", f"{scheme}://0.0.0.0:{port}/{name}")
    body = b"GET /b HTTP/1.1\r\n\r\n"
    head = f"POST /a HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n".encode()
    with open_socket(cluster, scheme, port, "localhost") as client, client.makefile("rb") as reader:
        for _ in range(2):
            for segment in [head[:10], head[10:] + body[:1], body[1:] + body]:
                replace_process(upgrader)
                client.sendall(segment)
            assert read_response(reader) == (200, f"{scheme}-a /a {zlib.crc32(body)}")
            assert read_response(reader) == (200, f"{scheme}-b /b 0")


def test_incomplete_proxy_header_continues(endpoint: ScriptedEndpoint, upgrader: Upgrader) -> None:
    with upgrader.change_config({"proxy_protocol_sources": ["127.0.0.0/8"]}):
        replace_process(upgrader)
    with endpoint.open_socket() as client:
        client.sendall(b"PROXY TCP4 192.0.2.1 ")
        wait_until(lambda: endpoint.read_metric("handshakes"), "the accept")
        replace_process(upgrader)
        client.sendall(b"192.0.2.2 1000 443\r\necho\n")
        check_echo(client)


def test_client_that_waits_for_its_tunnel_continues(cluster: Cluster, upgrader: Upgrader) -> None:
    endpoint = ScriptedEndpoint(cluster)
    holder_pid = cluster.get_holder(endpoint.name)["pid"]
    os.kill(holder_pid, signal.SIGSTOP)
    with endpoint.connect("echo", "tls") as client:
        for _ in range(2):
            replace_process(upgrader)
        os.kill(holder_pid, signal.SIGCONT)
        check_echo(client)
