"""Persistent HTTP connections beside slow readers, hung services, floods, drains and shutdowns."""

import os
import select
import signal
import socket
import ssl
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress

import pytest

from cluster import Cluster, is_process_running, run_dev_cluster, wait_until
from named_http_client import TIMEOUT_S, create_http_server, open_socket, read_response

MAX_HANDSHAKE_COUNT = 8


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    settings = ["worker_count=2", "timeouts.shutdown_ms=60000", "timeouts.link_ms=60000"]
    settings.append(f"limits.max_handshakes={MAX_HANDSHAKE_COUNT}")
    options = ["--gateways=1", "--control-nodes=1", *(f"--set=gateway.{it}" for it in settings)]
    with run_dev_cluster(tmp_path_factory.mktemp("cluster"), *options) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def ports(cluster: Cluster) -> dict[str, int]:
    ports = {scheme: cluster.allocate_port() for scheme in ("ws", "wss")}
    for scheme, port in ports.items():
        create_http_server(cluster, scheme, f"{scheme}://0.0.0.0:{port}?server_name=a.test")
    return ports


@pytest.fixture
def _restart_gateway(cluster: Cluster) -> Iterator[None]:
    yield
    gateway = cluster.gateways[0]
    wait_until(lambda: not is_process_running(gateway.pid), "the gateway's exit")
    cluster.restart_node(gateway)
    wait_until(gateway.is_ready, "the gateway")


def build_request(path: str, host: str = "a.test") -> bytes:
    return f"GET {path} HTTP/1.1\r\nHost: {host}\r\n\r\n".encode()


def fetch_status(client: socket.socket, path: str) -> int:
    client.sendall(build_request(path))
    with client.makefile("rb") as reader:
        return read_response(reader)[0]


@pytest.mark.parametrize("scheme", ["ws", "wss"])
def test_rejection_follows_a_response_that_fills_the_send_buffer(
    cluster: Cluster, ports: dict[str, int], scheme: str
) -> None:
    with ExitStack() as stack:
        readers = []
        for length in range(100_000, 400_000, 4000):
            client = stack.enter_context(
                open_socket(cluster, scheme, ports[scheme], "a.test", 64 << 10)
            )
            client.sendall(build_request(f"/zeros/{length}") + build_request("/", "unknown.test"))
            readers.append(stack.enter_context(client.makefile("rb")))
            assert select.select([client], [], [], TIMEOUT_S)[0]
        time.sleep(2)
        for reader in readers:
            assert [read_response(reader)[0] for _ in range(2)] == [200, 404]


def test_service_that_hangs_after_its_response_releases_the_connection(
    cluster: Cluster, ports: dict[str, int]
) -> None:
    # Each request would otherwise wait for a timeout of 10 s.
    deadline = time.monotonic() + TIMEOUT_S
    with open_socket(cluster, "ws", ports["ws"], "") as client:
        assert [fetch_status(client, "/hang") for _ in range(5)] == [200] * 5
    assert time.monotonic() < deadline


def test_unfinished_handshakes_displace_no_request(cluster: Cluster, ports: dict[str, int]) -> None:
    output = ssl.MemoryBIO()
    with pytest.raises(ssl.SSLWantReadError):
        cluster.create_tls_context().wrap_bio(
            ssl.MemoryBIO(), output, False, "a.test"
        ).do_handshake()
    hello = output.read()
    with open_socket(cluster, "wss", ports["wss"], "a.test") as client, ExitStack() as stack:
        assert fetch_status(client, "/") == 200
        for index in range(8 * MAX_HANDSHAKE_COUNT):
            if index == 4 * MAX_HANDSHAKE_COUNT:
                client.sendall(b"GET /" + b"x" * 3000)
            with suppress(ConnectionError):
                stack.enter_context(open_socket(cluster, "ws", ports["wss"], "")).sendall(hello)
            time.sleep(0.01)
        client.sendall(build_request("").removeprefix(b"GET "))
        assert read_response(stack.enter_context(client.makefile("rb")))[0] == 200


def test_paced_drain_waits_for_a_forwarded_response(
    cluster: Cluster, ports: dict[str, int]
) -> None:
    gateway = cluster.gateways[0]
    with open_socket(cluster, "ws", ports["ws"], "") as client:
        assert fetch_status(client, "/") == 200
        cluster.run_command("gateway", "drain", gateway.name, "--close-over=1")
        try:
            assert fetch_status(client, "/slow") == 200
        finally:
            cluster.run_command("gateway", "uncordon", gateway.name)
            wait_until(gateway.is_ready, "the end of the drain")


@pytest.mark.usefixtures("_restart_gateway")
def test_connection_stays_open_while_the_kernel_has_its_response(
    cluster: Cluster, ports: dict[str, int]
) -> None:
    with socket.socket() as client, client.makefile("rb") as reader:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.settimeout(TIMEOUT_S)
        client.connect((cluster.gateways[0].public_ip, ports["ws"]))
        client.sendall(build_request("/zeros/40000"))
        client.recv(1, socket.MSG_PEEK)
        os.kill(cluster.gateways[0].pid, signal.SIGTERM)
        time.sleep(1.5)
        # Input makes the kernel discard the send queue of a closed socket.
        client.sendall(b"\r\n")
        assert read_response(reader) == (200, "\0" * 40_000)


@pytest.mark.usefixtures("_restart_gateway")
@pytest.mark.exclusive
def test_shutdown_answers_a_request_that_arrives_during_its_flush(
    cluster: Cluster, ports: dict[str, int]
) -> None:
    pid = cluster.get_holder("wss")["pid"]
    with ExitStack() as stack:
        clients = [stack.enter_context(open_socket(cluster, *it, "a.test")) for it in ports.items()]
        # Overlapping first requests put the two services on different workers.
        clients[0].sendall(build_request("/slow"))
        wait_until(lambda: cluster.gateways[0].read_gateway_metric("links"), "the first link")
        assert fetch_status(clients[1], "/") == 200
        reader = stack.enter_context(clients[0].makefile("rb"))
        assert read_response(reader)[0] == 200
        assert fetch_status(clients[1], "/") == 200
        time.sleep(0.02)
        os.kill(pid, signal.SIGSTOP)
        stack.callback(os.kill, pid, signal.SIGCONT)
        os.kill(cluster.gateways[0].pid, signal.SIGTERM)
        time.sleep(1)
        # The gateway may have closed the idle connection, if the holder had nothing to confirm.
        if is_process_running(cluster.gateways[0].pid):
            clients[0].sendall(build_request("/slow"))
            time.sleep(0.5)
            os.kill(pid, signal.SIGCONT)
            assert read_response(reader)[0] == 200
