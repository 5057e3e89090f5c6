"""A forwarded HTTP server gets its client's real address, and never the client's own claim."""

import contextlib
import json
import socket
import ssl
import subprocess
from collections.abc import Iterator

import pytest

from cluster import Cluster, run_dev_cluster
from named_http_client import read_response
from scripted_client import SOCKET_TIMEOUT_S
from sidecar_commands import wrap_in_sidecar

CLIENT_IP, BALANCER_IP, CDN_IP = "127.0.0.2", "127.0.0.3", "127.0.0.4"
CLAIMED_IP = "192.0.2.99"
CLAIM_NAMES = ("X-Forwarded-For", "x_forwarded_for", "X-Real-IP", "Forwarded", "True-Client-IP")
CLAIMS = dict.fromkeys(CLAIM_NAMES, CLAIMED_IP)
# Answers with the headers and trailers that name an address, and the length of the body.
SERVER_SOURCE = """
require(process.argv[1]).createServer(async (request, response) => {
  let length = 0;
  for await (const chunk of request) length += chunk.length;
  const fields = Object.entries({ ...request.headers, ...request.trailers });
  const kept = fields.filter(([name]) => /forwarded|-ip/.test(name));
  response.end(JSON.stringify({ ...Object.fromEntries(kept), length }));
}).listen(process.env.PORT, "127.0.0.1");
"""
# Sends 20 simultaneous uploads for each line of stdin, all on one connection.
HTTP2_CLIENT_SOURCE = """
const [url, localAddress, claims] = process.argv.slice(1);
const session = require("http2").connect(url, { localAddress, rejectUnauthorized: false });
require("readline").createInterface(process.stdin).on("close", process.exit).on("line", () => {
  for (let index = 0; index < 20; index++) {
    const headers = { ":method": "POST", cookie: "c".repeat(20000), ...JSON.parse(claims) };
    const request = session.request(headers, { waitForTrailers: true });
    request.on("wantTrailers", () => request.sendTrailers(JSON.parse(claims)));
    request.on("data", (data) => console.log(`${data}`)).end(Buffer.alloc(100000));
  }
});
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    options = ["--gateways=1", f'--set=gateway.proxy_protocol_sources=["{BALANCER_IP}/32"]']
    with run_dev_cluster(tmp_path_factory.mktemp("cluster"), *options) as running_cluster:
        yield running_cluster


def build_command(module: str) -> list[str]:
    options = ["--forward=127.0.0.1:0", f"--trusted-proxy={CDN_IP}"]
    return wrap_in_sidecar(["node", "--eval", SERVER_SOURCE, module], *options)


@pytest.fixture(scope="module")
def ports(cluster: Cluster) -> dict[str, int]:
    return cluster.create_service("web", "ws", "wss", command=build_command("http"))


def describe_request(ip: str, scheme: str, length: int) -> dict[str, object]:
    node = f'"[{ip}]"' if ":" in ip else ip
    addresses = {"forwarded": f"for={node};proto={scheme}", "x-forwarded-for": ip, "x-real-ip": ip}
    return {**addresses, "x-forwarded-proto": scheme, "length": length}


@pytest.mark.parametrize(
    ("scheme", "source_ip", "proxy_header", "expected_ip"),
    [
        ("ws", CLIENT_IP, b"", CLIENT_IP),
        ("wss", CLIENT_IP, b"", CLIENT_IP),
        ("ws", BALANCER_IP, b"PROXY TCP6 2001:db8::1 2001:db8::2 7 8\r\n", "2001:db8::1"),
        ("ws", CDN_IP, b"", None),
    ],
    ids=["plain", "tls", "balancer", "trusted"],
)
def test_each_http1_request_names_its_client(
    cluster: Cluster,
    ports: dict[str, int],
    scheme: str,
    source_ip: str,
    proxy_header: bytes,
    expected_ip: str | None,
) -> None:
    address = cluster.gateways[0].public_ip, ports[scheme]
    client = socket.create_connection(address, SOCKET_TIMEOUT_S, (source_ip, 0))
    client.sendall(proxy_header)
    if scheme == "wss":
        client = cluster.create_tls_context().wrap_socket(client, server_hostname="localhost")
    claims = "".join(f"{name}: {value}\r\n" for name, value in CLAIMS.items())
    head, body = f"POST / HTTP/1.1\r\nHost: localhost\r\n{claims}", "x" * 0x10000
    requests = [
        f"{head}Content-Length: {len(body)}\r\n\r\n{body}",
        f"{head}Transfer-Encoding: chunked\r\n\r\n10000\r\n{body}\r\n0\r\n{claims}\r\n",
    ]
    unchanged = {name.lower(): value for name, value in CLAIMS.items()} | {"length": len(body)}
    http_scheme = scheme.replace("ws", "http")
    expected = describe_request(expected_ip, http_scheme, len(body)) if expected_ip else unchanged
    with client, client.makefile("rb") as reader:
        for request in requests * 2:
            client.sendall(request.encode())
            assert json.loads(read_response(reader)[1]) == expected


@pytest.mark.parametrize(
    ("scheme", "query", "namespaces"),
    [
        ("tcp", "", "off"),
        ("tls", "", "off"),
        ("tcp", "", "on"),
        ("tls", "", "on"),
        ("wss", "?alpn=game/1", "on"),
    ],
)
def test_server_gets_no_claim_on_a_raw_url(
    cluster: Cluster, scheme: str, query: str, namespaces: str
) -> None:
    port, http_scheme = cluster.allocate_port(), "http" if scheme == "tcp" else "https"
    options = [
        f"--listen={scheme}://0.0.0.0:{port}{query}",
        f"--env=SPLICE_NAMESPACES={namespaces}",
    ]
    cluster.run_command("service", "create", f"raw-{port}", *options, "--", *build_command("http"))
    address = cluster.gateways[0].public_ip, port
    client = socket.create_connection(address, SOCKET_TIMEOUT_S, (CLIENT_IP, 0))
    if scheme != "tcp":
        context = cluster.create_tls_context()
        if query:
            context.set_alpn_protocols(["game/1"])
        client = context.wrap_socket(client, server_hostname="localhost")
    claims = "".join(f"{name}: {value}\r\n" for name, value in CLAIMS.items())
    head = f"POST / HTTP/1.1\r\nHost: localhost\r\n{claims}"
    requests = [
        f"{head}Content-Length: 2\r\n\r\nab",
        f"{head}Transfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n{claims}\r\n",
    ]
    expected = describe_request(CLIENT_IP, http_scheme, 2)
    with client, client.makefile("rb") as reader:
        client.sendall("".join(requests * 2).encode())
        assert [json.loads(read_response(reader)[1]) for _ in range(4)] == [expected] * 4
        # Node accepts headers after a request line of HTTP/0.9.
        client.sendall(f"GET /\r\n{claims}\r\n".encode())
        with contextlib.suppress(ConnectionResetError, ssl.SSLEOFError):
            assert reader.read() == b""


@pytest.mark.parametrize("scheme", ["wss", "tls"])
def test_each_http2_request_names_its_client_across_a_move(cluster: Cluster, scheme: str) -> None:
    name, port = f"{scheme}-http2", cluster.allocate_port()
    listen = f"--listen={scheme}://0.0.0.0:{port}?alpn=h2"
    cluster.run_command("service", "create", name, listen, "--", *build_command("http2"))
    url = f"https://{cluster.gateways[0].public_ip}:{port}"
    command = ["node", "--eval", HTTP2_CLIENT_SOURCE, url, CLIENT_IP, json.dumps(CLAIMS)]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as client:
        assert client.stdout
        for command_name in (None, "readdress", "move"):
            if command_name:
                cluster.run_command(command_name, name)
            print(file=client.stdin, flush=True)
            replies = [json.loads(client.stdout.readline()) for _ in range(20)]
            assert replies == [describe_request(CLIENT_IP, "https", 100_000)] * 20
