"""A client cannot hide a request from the rewrite of its proxy headers."""

import contextlib
import socket
import sys
from collections.abc import Iterator

import pytest

from cluster import Cluster, run_dev_cluster
from scripted_client import SOCKET_TIMEOUT_S
from sidecar_commands import wrap_in_sidecar

CLAIMED_IP = b"192.0.2.99"
CLAIM_REQUEST = b"GET / HTTP/1.1\r\nHost: localhost\r\nX-Real-IP: %s\r\n\r\n" % CLAIMED_IP
# Answers any method without reading a body. Each answer has the addresses of all requests so far.
SERVER_SOURCE = """
import http.server, os
addresses = []
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_GET(self):
        addresses.append(self.headers["X-Real-IP"])
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.send_header("Addresses", " ".join(addresses))
        self.end_headers()
    do_CONNECT = do_GET
http.server.HTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    options = ["--gateways=1", "--control-nodes=1"]
    with run_dev_cluster(tmp_path_factory.mktemp("cluster"), *options) as running_cluster:
        yield running_cluster


def create_server(cluster: Cluster, *url_formats: str) -> list[tuple[str, int]]:
    ports = [cluster.allocate_port() for _ in url_formats]
    listen = [f"--listen={url.format(port)}" for url, port in zip(url_formats, ports, strict=True)]
    command = wrap_in_sidecar([sys.executable, "-c", SERVER_SOURCE], "--forward=127.0.0.1:0")
    cluster.run_command("service", "create", f"web-{ports[0]}", *listen, "--", *command)
    return [(cluster.gateways[0].public_ip, port) for port in ports]


def exchange_messages(client: socket.socket, *messages: bytes) -> bytes:
    """Return the last response, or no bytes if the connection has ended before it."""
    with client, contextlib.suppress(ConnectionError):
        for message in messages:
            client.sendall(message)
            response = client.recv(4096)
        return response
    return b""


def assert_no_claim(address: tuple[str, int]) -> None:
    response = exchange_messages(socket.create_connection(address, SOCKET_TIMEOUT_S), CLAIM_REQUEST)
    assert b"Addresses: 127." in response
    assert CLAIMED_IP not in response


@pytest.mark.parametrize(
    "messages",
    [
        [b"CONNECT localhost:80 HTTP/1.1\r\nConnection: keep-alive\r\n\r\n", CLAIM_REQUEST],
        [b"GET / HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s" % (len(CLAIM_REQUEST), CLAIM_REQUEST)],
    ],
    ids=["connect", "body"],
)
def test_server_parses_no_request_after_the_first(cluster: Cluster, messages: list[bytes]) -> None:
    [address] = create_server(cluster, "ws://0.0.0.0:{}")
    exchange_messages(socket.create_connection(address, SOCKET_TIMEOUT_S), *messages)
    assert_no_claim(address)


@pytest.mark.parametrize("scheme", ["wss", "tls"])
def test_client_that_chose_h2_cannot_send_http1(cluster: Cluster, scheme: str) -> None:
    urls = "ws://0.0.0.0:{}", scheme + "://0.0.0.0:{}?alpn=h2"
    plain_address, tls_address = create_server(cluster, *urls)
    context = cluster.create_tls_context()
    context.set_alpn_protocols(["h2"])
    client = socket.create_connection(tls_address, SOCKET_TIMEOUT_S)
    exchange_messages(context.wrap_socket(client, server_hostname="localhost"), CLAIM_REQUEST)
    assert_no_claim(plain_address)
