"""Before a client has a service: the PROXY protocol, and the choices of a TLS handshake."""

import socket
import ssl
import subprocess
import sys
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from unittest import mock

import pytest
from aioquic.buffer import Buffer
from aioquic.quic.connection import QuicConnection
from aioquic.tls import NewSessionTicket, SessionTicket, pull_new_session_ticket

from cluster import Cluster, run_dev_cluster, wait_until
from quic_client import QuicClient
from scripted_client import ScriptedEndpoint
from sidecar_commands import SDK_DIRECTORY, wrap_in_sidecar

BALANCER_IP = "127.0.0.9"
SERVICE = """
from splice_sdk import Service, run
class Address(Service):
    def snapshot(self):
        return b""
    def restore(self, snapshot):
        pass
    def handle_open(self, stream, info):
        self.context.send(stream, info["client_address"].encode())
run(Address)
"""
VERSION_2_HEADER = b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c\xc0\0\x02\x01\xc0\0\x02\x02\0\x07\0\x08"
TCP_PORT, TLS_PORT = 10_000, 10_001


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory, tables = tmp_path_factory.mktemp("certificates"), []
    for name, algorithm in [("ecdsa", "ec -pkeyopt ec_paramgen_curve:P-256"), ("rsa", "rsa:2048")]:
        command = f"openssl req -x509 -nodes -newkey {algorithm} -subj /CN=a.test"
        options = f"-addext subjectAltName=DNS:a.test -out {name}.pem -keyout {name}.key"
        subprocess.run(f"{command} {options}".split(), cwd=directory, check=True)
        stem = directory / name
        tables.append(f'{{certificate_file="{stem}.pem",key_file="{stem}.key"}}')
    settings = [
        f"--set=gateway.certificates=[{','.join(tables)}]",
        f'--set=gateway.proxy_protocol_sources=["{BALANCER_IP}/32"]',
    ]
    with run_dev_cluster(tmp_path_factory.mktemp("cluster"), *settings) as cluster:
        program = ["env", f"PYTHONPATH={SDK_DIRECTORY}/python/src", sys.executable, "-c", SERVICE]
        ports = cluster.create_service("address", "tcp", "tls", command=wrap_in_sidecar(program))
        assert ports == {"tcp": TCP_PORT, "tls": TLS_PORT}
        yield cluster


def create_context() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context


def connect_from(cluster: Cluster, source_ip: str, port: int, header: bytes) -> socket.socket:
    client = socket.create_connection((cluster.gateways[0].public_ip, port), 30, (source_ip, 0))
    client.sendall(header)
    return client


def run_openssl_client(cluster: Cluster, options: str) -> str:
    address = f"{cluster.gateways[0].public_ip}:{TLS_PORT}"
    command = f"openssl s_client -connect {address} -servername a.test {options}".split()
    return subprocess.run(command, input="", capture_output=True, text=True, check=True).stdout


@pytest.mark.parametrize(
    "header", [b"PROXY TCP4 192.0.2.1 192.0.2.2 7 8\r\n", VERSION_2_HEADER], ids=["1", "2"]
)
def test_only_a_configured_balancer_names_the_client(cluster: Cluster, header: bytes) -> None:
    with connect_from(cluster, BALANCER_IP, TCP_PORT, header) as client:
        assert client.recv(100) == b"192.0.2.1:7"
    with create_context().wrap_socket(connect_from(cluster, BALANCER_IP, TLS_PORT, header)) as tls:
        assert tls.recv(100) == b"192.0.2.1:7"
    with connect_from(cluster, "127.0.0.8", TCP_PORT, header) as client:
        assert client.recv(100).startswith(b"127.0.0.8:")
    with (
        connect_from(cluster, BALANCER_IP, TCP_PORT, b"no header\n") as client,
        pytest.raises(ConnectionResetError),
    ):
        client.recv(100)


@pytest.mark.parametrize(
    ("options", "signature"),
    [
        ("-tls1_3", "ECDSA"),
        ("-tls1_3 -sigalgs rsa_pss_rsae_sha256", "RSA"),
        ("-tls1_2 -cipher ECDHE-ECDSA-AES128-GCM-SHA256", "ECDSA"),
        ("-tls1_2 -cipher ECDHE-RSA-AES128-GCM-SHA256", "RSA"),
    ],
)
def test_certificate_follows_the_signature_schemes(
    cluster: Cluster, options: str, signature: str
) -> None:
    assert f"PEER SIGNATURE TYPE: {signature}" in run_openssl_client(cluster, options).upper()


@pytest.mark.parametrize("groups", ["X25519:P-256:P-384", "P-256:X25519:P-384", "P-384:X25519"])
def test_first_key_share_needs_no_second_hello(cluster: Cluster, groups: str) -> None:
    assert run_openssl_client(cluster, f"-groups {groups} -msg").count("ClientHello") == 1


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_session_resumes_on_another_gateway(cluster: Cluster, version: ssl.TLSVersion) -> None:
    context, session, outcomes = create_context(), None, []
    context.maximum_version = version
    for gateway in cluster.gateways:
        client = socket.create_connection((gateway.public_ip, TLS_PORT), 30)
        with context.wrap_socket(client, server_hostname="a.test", session=session) as tls:
            tls.recv(100)
            session = tls.session
            outcomes.append(tls.session_reused)
    assert outcomes == [False, True]


def test_quic_ticket_has_a_short_nonce_and_resumes(cluster: Cluster) -> None:
    address = cluster.gateways[0].public_ip, cluster.create_service("ledger", "quic")["quic"]
    tickets: list[NewSessionTicket] = []
    sessions: list[SessionTicket] = []

    def record_ticket(buffer: Buffer) -> NewSessionTicket:
        tickets.append(pull_new_session_ticket(buffer))
        return tickets[-1]

    create_connection = partial(QuicConnection, session_ticket_handler=sessions.append)
    with (
        mock.patch("aioquic.tls.pull_new_session_ticket", record_ticket),
        mock.patch("quic_client.QuicConnection", create_connection),
    ):
        client = QuicClient(cluster, address, verify_mode=ssl.CERT_NONE)
        client.run_until(lambda: sessions)
    assert len(tickets[0].ticket_nonce) == 8
    client = QuicClient(cluster, address, verify_mode=ssl.CERT_NONE, session_ticket=sessions[0])
    client.run_until(lambda: client.is_connected)
    assert client.quic.tls.session_resumed


@pytest.mark.parametrize("suite", ["TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384"])
def test_tls_ticket_has_a_short_nonce(cluster: Cluster, suite: str) -> None:
    address = f"{cluster.gateways[0].public_ip}:{TLS_PORT}"
    command = f"stdbuf -o0 openssl s_client -connect {address} -ciphersuites {suite} -trace".split()
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as client:
        assert client.stdout
        nonce_line = next(line for line in client.stdout if b"ticket_nonce" in line)
        client.kill()
    assert b"(len=8)" in nonce_line


def test_session_resumes_on_a_gateway_that_restarts_under_a_new_leader(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path, "--control-nodes=1") as cluster:
        endpoint = ScriptedEndpoint(cluster)
        with endpoint.connect("finish", "tls") as client:
            assert isinstance(client, ssl.SSLSocket)
            client.recv(1)
            session = client.session
        for node in (cluster.control_nodes[0], endpoint.gateway):
            node.kill()
            cluster.restart_node(node)
        wait_until(endpoint.gateway.is_ready, "the gateway")

        def is_resumed() -> bool | None:
            with endpoint.tls_context.wrap_socket(
                endpoint.open_socket("tls"), server_hostname="localhost", session=session
            ) as client:
                return client.session_reused

        wait_until(is_resumed, "the earlier key", timeout_s=60)
