"""What an HTTP client gets from the gateway when a service fails, stalls or is drained."""

import http.client
import os
import select
import signal
import socket
from collections.abc import Iterator
from contextlib import ExitStack

import pytest

from cluster import Cluster, run_dev_cluster, wait_until
from named_http_client import create_http_server, open_socket, read_response

BUFFER_MIB = 16


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    options = ["--gateways=1", "--control-nodes=1", f"--set=gateway.buffer_mib={BUFFER_MIB}"]
    options.append("--set=gateway.timeouts.link_ms=60000")
    with run_dev_cluster(tmp_path_factory.mktemp("cluster"), *options) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def ports(cluster: Cluster) -> dict[str, int]:
    ports = {scheme: cluster.allocate_port() for scheme in ("ws", "wss")}
    for scheme, port in ports.items():
        for name in "ab":
            url = f"{scheme}://0.0.0.0:{port}?server_name={name}.test"
            create_http_server(cluster, f"{scheme}-{name}", url)
    return ports


def build_request(name: str, path: str = "/", headers: str = "") -> bytes:
    return f"GET {path} HTTP/1.1\r\nHost: {name}.test\r\n{headers}\r\n".encode()


def fetch_response(client: socket.socket, request: bytes) -> http.client.HTTPResponse:
    client.sendall(request)
    response = http.client.HTTPResponse(client)
    response.begin()
    return response


@pytest.mark.parametrize("scheme", ["ws", "wss"])
def test_failed_exchange_gets_a_status_and_a_clean_close(
    cluster: Cluster, ports: dict[str, int], scheme: str
) -> None:
    for request, expected_status in [
        (build_request("a", "/no-answer"), 502),
        (build_request("a", "/two-lengths"), 502),
        (build_request("a", "/slow", "Transfer-Encoding: chunked\r\n") + b"zz\r\n", 400),
    ]:
        with open_socket(cluster, scheme, ports[scheme], "a.test") as client:
            reader = client.makefile("rb")
            client.sendall(request)
            assert (read_response(reader)[0], reader.read()) == (expected_status, b"")


def test_crash_before_the_response_gives_status_502(cluster: Cluster) -> None:
    port = cluster.allocate_port()
    create_http_server(cluster, "crashing", f"ws://0.0.0.0:{port}")
    with open_socket(cluster, "ws", port, "") as client:
        assert fetch_response(client, build_request("a", "/exit")).status == 502


def test_response_with_two_framings_does_not_capture_the_connection(
    cluster: Cluster, ports: dict[str, int]
) -> None:
    with open_socket(cluster, "ws", ports["ws"], "") as client:
        response = fetch_response(client, build_request("a", "/chunked-with-length"))
        assert (response.getheader("Content-Length"), response.read()) == (None, b"ok")
        assert fetch_response(client, build_request("b")).read() == b"ws-b / 0"


@pytest.mark.parametrize("path", ["/", "/slow"])
def test_half_closed_client_gets_its_response(
    cluster: Cluster, ports: dict[str, int], path: str
) -> None:
    ledger_port = cluster.allocate_port()
    cluster.create_ledger(f"ledger-{len(path)}", f"ws://0.0.0.0:{ledger_port}")
    for port, expected_status in [(ports["ws"], 200), (ledger_port, 426)]:
        with open_socket(cluster, "ws", port, "") as client, client.makefile("rb") as reader:
            client.sendall(build_request("a", path))
            client.shutdown(socket.SHUT_WR)
            assert (read_response(reader)[0], reader.read()) == (expected_status, b"")


def test_drain_closes_a_pooled_connection_only_after_announcing_it(
    cluster: Cluster, ports: dict[str, int]
) -> None:
    gateway = cluster.gateways[0]
    with open_socket(cluster, "ws", ports["ws"], "") as client:
        assert fetch_response(client, build_request("a")).read() == b"ws-a / 0"
        cluster.run_command("gateway", "drain", gateway.name)
        try:
            wait_until(lambda: gateway.read_metrics()["splice_gateway_draining"], "the drain")
            response = fetch_response(client, build_request("b"))
            assert (response.getheader("Connection"), response.read()) == ("close", b"ws-b / 0")
            assert client.recv(1) == b""
        finally:
            cluster.run_command("gateway", "uncordon", gateway.name)
            wait_until(gateway.is_ready, "the end of the drain")


def test_stalled_service_holds_a_bounded_share_of_large_heads(
    cluster: Cluster, ports: dict[str, int]
) -> None:
    cookie, pid = f"Cookie: {'x' * 60_000}\r\n", cluster.get_holder("ws-a")["pid"]
    with ExitStack() as stack:
        os.kill(pid, signal.SIGSTOP)
        stack.callback(os.kill, pid, signal.SIGCONT)
        clients = [
            stack.enter_context(open_socket(cluster, "ws", ports["ws"], "")) for _ in range(201)
        ]
        for client in clients[1:]:
            client.sendall(build_request("a", "/", cookie))
        wait_until(lambda: len(select.select(clients, [], [], 0)[0]) >= 150, "the refusals")
        metrics = cluster.gateways[0].read_metrics
        wait_until(lambda: metrics()["splice_gateway_budget_used_bytes"] > 0, "the charge")
        assert metrics()["splice_gateway_budget_peak_bytes"] <= BUFFER_MIB << 20
        assert (
            fetch_response(clients[0], build_request("b", "/", f"Cookie: {cookie[-4000:]}")).status
            == 200
        )
        os.kill(pid, signal.SIGCONT)
        assert {fetch_response(client, b"").status for client in clients[1:]} == {200, 503}
