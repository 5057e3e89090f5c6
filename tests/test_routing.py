"""A client reaches the service that owns the address, name and path that it dialled."""

import socket
import zlib
from pathlib import Path

import pytest
from websockets.sync.client import connect

from cluster import LEDGER_COMMAND, Cluster, run_dev_cluster
from lab import run_lab
from named_http_client import TIMEOUT_S, create_http_server, open_socket, read_response
from payload import generate_payload


@pytest.mark.parametrize("scheme", ["ws", "wss"])
def test_most_specific_name_and_longest_path_win(cluster: Cluster, scheme: str) -> None:
    port = cluster.allocate_port()
    for name, suffix in {
        "lobby": "?server_name=Play.Test.",
        "match": "/match/1/?server_name=play.test",
        "tenants": "?server_name=*.play.test",
    }.items():
        cluster.create_ledger(f"{scheme}-{name}", f"{scheme}://0.0.0.0:{port}{suffix}")

    for host, path, expected in [
        ("play.test", "/", "lobby"),
        ("play.test", "/match/12", "lobby"),
        ("play.test", "/match/1/../2", "lobby"),
        ("PLAY.test.", "/match/1?token=x", "match"),
        ("play.test", "/m%61tch//1/chat", "match"),
        ("via--gateway-1.play.test", "/match/1", "match"),
        ("a.b.play.test", "/match/1", "tenants"),
    ]:
        with connect(f"ws://{host}{path}", sock=open_socket(cluster, scheme, port, host)) as client:
            client.send("request")
            assert str(client.recv(TIMEOUT_S)).split()[3] == f"{scheme}-{expected}", (host, path)


@pytest.mark.parametrize("ip_format", ["{}", "[::ffff:{}]"])
def test_specific_ip_wins_over_the_wildcard(cluster: Cluster, ip_format: str) -> None:
    port, ip = cluster.allocate_port(), ip_format.format(cluster.gateways[0].public_ip)
    cluster.create_ledger(f"any-{port}", f"tcp://0.0.0.0:{port}")
    # It fails in the end, because the second gateway cannot bind the first one's address.
    arguments = [f"one-{port}", f"--listen=tcp://{ip}:{port}", "--", *LEDGER_COMMAND]
    cluster.run_command("service", "create", *arguments, check=False)
    for gateway, expected in zip(cluster.gateways, ["one", "any"], strict=True):
        with socket.create_connection((gateway.public_ip, port), TIMEOUT_S) as client:
            client.sendall(b"request\n")
            assert client.makefile().readline().split()[3] == f"{expected}-{port}"


@pytest.mark.parametrize("scheme", ["ws", "wss"])
def test_each_request_of_a_pooled_connection_reaches_its_own_service(
    cluster: Cluster, scheme: str
) -> None:
    port = cluster.allocate_port()
    for name, path, host in [("a", "", "a.test"), ("b", "", "b.test"), ("c", "/c", "a.test")]:
        url = f"{scheme}://0.0.0.0:{port}{path}?server_name={host}"
        create_http_server(cluster, f"{scheme}-{name}", url)
    cluster.create_ledger(f"{scheme}-d", f"{scheme}://0.0.0.0:{port}?server_name=d.test")
    exchanges = []
    for name, host, path, headers, body in [
        ("a", "a.test", "/", "", b""),
        ("b", "b.test", "/c", "", b"GET / HTTP/1.1\r\nHost: a.test\r\n\r\n"),
        ("c", "a.test", "/c/1", "Connection: Upgrade\r\nUpgrade: websocket\r\n", b""),
        ("a", "a.test", "/", f"Cookie: \xff{'x' * 40_000}\r\n", b""),
        ("b", "b.test", "/", "", generate_payload(1 << 20)),
    ]:
        head = f"POST {path} HTTP/1.1\r\n{headers}Host: {host}\r\nContent-Length: {len(body)}\r\n"
        request = f"{head}\r\n".encode("latin-1") + body
        exchanges.append((request, (200, f"{scheme}-{name} {path} {zlib.crc32(body)}")))

    with open_socket(cluster, scheme, port, "a.test") as client, client.makefile("rb") as reader:
        for request, expected in exchanges:
            client.sendall(request)
            assert read_response(reader) == expected
        client.sendall(b"".join(request for request, _ in exchanges))
        for _, expected in exchanges:
            assert read_response(reader) == expected
        with connect("ws://d.test/", sock=client) as websocket:
            websocket.send("request")
            assert str(websocket.recv(TIMEOUT_S)).split()[3] == f"{scheme}-d"


@pytest.mark.parametrize("path", ["/answer-twice", "/reset", "/hang"])
def test_service_that_has_answered_cannot_affect_the_next_request(
    tmp_path: Path, path: str
) -> None:
    options = "--gateways=1", "--set=gateway.timeouts.linger_ms=1000"
    with run_dev_cluster(tmp_path, *options) as cluster:
        port = cluster.allocate_port()
        for name in "ab":
            create_http_server(cluster, name, f"ws://0.0.0.0:{port}?server_name={name}.test")
        with open_socket(cluster, "ws", port, "") as client, client.makefile("rb") as reader:
            for name, target in [("a", path), ("b", "/")]:
                client.sendall(f"GET {target} HTTP/1.1\r\nHost: {name}.test\r\n\r\n".encode())
                assert read_response(reader) == (200, f"{name} {target} 0")


@pytest.mark.parametrize("scheme", ["ws", "wss"])
def test_request_that_cannot_be_routed_gets_a_status(cluster: Cluster, scheme: str) -> None:
    port = cluster.allocate_port()
    create_http_server(cluster, f"{scheme}-only", f"{scheme}://0.0.0.0:{port}?server_name=a.test")
    for headers, expected_status in [
        ("Host: deleted.test", 404),
        ("Host: a.test\r\nHost: b.test", 400),
        (f"Host: a.test\r\nCookie: {'x' * 1_000_000}", 431),
    ]:
        with open_socket(cluster, scheme, port, "a.test") as client:
            reader = client.makefile("rb")
            client.sendall(b"GET / HTTP/1.1\r\nHost: a.test\r\n\r\n")
            assert read_response(reader)[0] == 200
            client.sendall(f"GET / HTTP/1.1\r\n{headers}\r\n\r\n".encode())
            assert read_response(reader)[0] == expected_status
            assert reader.read() == b""


def test_first_request_for_a_deleted_service_does_not_reach_the_tls_server_name(
    cluster: Cluster,
) -> None:
    port = cluster.allocate_port()
    for name in ["origin", "deleted"]:
        create_http_server(cluster, name, f"wss://0.0.0.0:{port}?server_name={name}.test")
    cluster.run_command("service", "delete", "deleted")

    def fetch_response(host: str) -> tuple[int, str]:
        with open_socket(cluster, "wss", port, "origin.test") as client:
            client.sendall(f"GET / HTTP/1.1\r\nHost: {host}\r\n\r\n".encode())
            return read_response(client.makefile("rb"))

    # The status is 503 until the deleted service is fenced.
    assert fetch_response("deleted.test") in [(404, ""), (503, "")]
    assert fetch_response("unknown.test") == (404, "")
    for host in ["origin.test", f"{cluster.gateways[0].public_ip}:{port}", "[::1]"]:
        assert fetch_response(host) == (200, "origin / 0")


def test_gateway_without_public_ips_serves_a_specific_ip_beside_the_wildcard(
    tmp_path: Path,
) -> None:
    with run_lab(tmp_path / "lab", "--gateways=1", "--set=gateway.public_ips=[]") as lab:

        def fetch_service_name(ip: str) -> str:
            with lab.enter_namespace("gateway-1"):
                client = socket.create_connection((ip, 1000), TIMEOUT_S)
            with client:
                client.sendall(b"request\n")
                return client.makefile().readline().split()[3]

        lab.create_ledger("earlier", "tcp://127.0.0.2:1000")
        lab.create_ledger("wildcard", "tcp://0.0.0.0:1000")
        lab.create_ledger("later", "tcp://127.0.0.3:1000")
        names = [fetch_service_name(f"127.0.0.{number}") for number in (1, 2, 3)]
        assert names == ["wildcard", "earlier", "later"]
        lab.run_command("service", "update", "wildcard", "--listen=tcp://0.0.0.0:1001")
        assert [fetch_service_name(f"127.0.0.{number}") for number in (2, 3)] == names[1:]
