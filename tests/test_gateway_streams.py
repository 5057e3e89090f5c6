"""How TCP and TLS connections start and end at the gateway."""

import os
import re
import signal
import socket
import ssl
import struct
import time
import zlib
from pathlib import Path

import pytest
from websockets.exceptions import WebSocketException
from websockets.sync.client import connect

from cluster import LEDGER_COMMAND, Cluster, wait_until
from scripted_client import (
    ScriptedEndpoint,
    SegmentedTlsClient,
    check_echo,
    for_each_scheme,
    read_exactly,
    read_to_end,
    read_until_reset,
)
from scripted_service import generate_seeded_payload

MEGABYTE = 1_000_000


@pytest.fixture(scope="module")
def endpoint(cluster: Cluster) -> ScriptedEndpoint:
    return ScriptedEndpoint(cluster)


def answer_after_move(endpoint: ScriptedEndpoint, payload: bytes) -> None:
    endpoint.move_service()
    wait_for_input(endpoint, payload)
    endpoint.connect("answer").close()


def wait_for_input(endpoint: ScriptedEndpoint, payload: bytes) -> None:
    checksum = zlib.crc32(payload)
    wait_until(lambda: checksum in endpoint.fetch_report()["checksums"], "the end of the input")


def test_tcp_client_half_close_survives_a_move(endpoint: ScriptedEndpoint) -> None:
    payload = os.urandom(MEGABYTE)
    with endpoint.connect("store") as client:
        client.sendall(payload)
        client.shutdown(socket.SHUT_WR)
        answer_after_move(endpoint, payload)
        assert read_to_end(client) == payload


def test_tls_client_half_close_survives_a_move(endpoint: ScriptedEndpoint) -> None:
    payload, client = os.urandom(MEGABYTE), SegmentedTlsClient(endpoint, MEGABYTE)
    client.tls.write(b"store\n" + payload)
    with pytest.raises(ssl.SSLWantReadError):
        client.tls.unwrap()
    client.flush_output()
    answer_after_move(endpoint, payload)
    assert client.read_exactly(len(payload)) == payload
    with pytest.raises(ssl.SSLZeroReturnError):
        client.run_operation(client.tls.read)


@for_each_scheme
def test_service_half_close_survives_a_move(endpoint: ScriptedEndpoint, scheme: str) -> None:
    payload = os.urandom(MEGABYTE)
    with endpoint.connect(f"finish {MEGABYTE}", scheme) as client:
        first_byte = read_exactly(client, 1)
        endpoint.move_service()
        assert first_byte + read_to_end(client) == generate_seeded_payload(MEGABYTE)
        client.sendall(payload)
        if isinstance(client, ssl.SSLSocket):
            client.unwrap()
    wait_for_input(endpoint, payload)


@for_each_scheme
def test_clean_close_delivers_the_tail_to_a_client_that_keeps_sending(
    endpoint: ScriptedEndpoint, scheme: str
) -> None:
    with endpoint.connect(f"close {4 * MEGABYTE}", scheme, buffer_bytes=32 << 10) as client:
        received = bytearray(read_exactly(client, MEGABYTE))
        endpoint.move_service()
        while chunk := client.recv(4096):
            received += chunk
            client.sendall(b"ping")
        assert received == generate_seeded_payload(4 * MEGABYTE)


@for_each_scheme
def test_service_abort_is_a_prefix_and_a_reset(endpoint: ScriptedEndpoint, scheme: str) -> None:
    with endpoint.connect(f"reset {MEGABYTE}", scheme) as client:
        prefix = read_exactly(client, 1000)
        client.sendall(b"x")
        assert generate_seeded_payload(MEGABYTE).startswith(prefix + read_until_reset(client))


def test_reset_check_rejects_a_clean_close(endpoint: ScriptedEndpoint) -> None:
    with endpoint.connect("close 1") as client, pytest.raises(AssertionError):
        read_until_reset(client)


@pytest.mark.parametrize("reason", ["takeover", "service_deleted"])
def test_lost_service_resets_its_clients_and_logs_why(cluster: Cluster, reason: str) -> None:
    endpoint = ScriptedEndpoint(cluster)
    clients = [endpoint.connect("echo", scheme) for scheme in ("tcp", "tls")]
    check_echo(*clients)
    client_address = "{}:{} ".format(*clients[0].getsockname())
    if reason == "takeover":
        os.kill(cluster.get_holder(endpoint.name)["pid"], signal.SIGKILL)
    else:
        cluster.run_command("service", "delete", endpoint.name)
    assert [read_until_reset(client) for client in clients] == [b"", b""]

    def has_log_line() -> bool:
        lines = Path(endpoint.gateway.log_file).read_text().splitlines()
        pattern = f'reason="{reason}".*{client_address}.*{endpoint.name}'
        return any(re.search(pattern, line) for line in lines)

    wait_until(has_log_line, "the close log line")


def test_urgent_data_is_delivered_inline(endpoint: ScriptedEndpoint) -> None:
    with endpoint.connect("echo") as client:
        check_echo(client)
        # The gateway then gets one readiness event for the bytes on both sides of the urgent mark.
        os.kill(endpoint.gateway.pid, signal.SIGSTOP)
        try:
            for data, flags in [(b"abc", 0), (b"!", socket.MSG_OOB), (b"def", 0)]:
                client.sendall(data, flags)
        finally:
            os.kill(endpoint.gateway.pid, signal.SIGCONT)
        assert read_exactly(client, 7) == b"abc!def"


def test_client_reset_reaches_a_service_that_does_not_read(cluster: Cluster) -> None:
    endpoint = ScriptedEndpoint(cluster)
    with endpoint.connect("pause") as client:
        client.settimeout(0.2)
        with pytest.raises(TimeoutError):
            client.sendall(bytes(100 * MEGABYTE))
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    wait_until(lambda: "client_reset" in endpoint.fetch_report()["close_reasons"], "the reset")


@pytest.mark.parametrize(("write_size", "run_count"), [(1 << 16, 800), (100, 180), (1, 20)])
def test_data_that_follows_the_handshake_is_exact(
    endpoint: ScriptedEndpoint, write_size: int, run_count: int
) -> None:
    for _ in range(run_count):
        payload, client = os.urandom(32), SegmentedTlsClient(endpoint, write_size)
        with client.socket:
            client.tls.write(b"echo\n" + payload)
            assert client.read_exactly(len(payload)) == payload


def test_plain_websockets_share_a_port_by_host_header(cluster: Cluster) -> None:
    address = cluster.gateways[0].public_ip, cluster.allocate_port()

    def create_ledger(name: str, query: str) -> str:
        listen = f"--listen=ws://0.0.0.0:{address[1]}{query}"
        command = ["service", "create", name, listen, "--", *LEDGER_COMMAND]
        return cluster.run_command(*command).stderr

    def find_service_name(host: str) -> str:
        with connect(f"ws://{host}/", sock=socket.create_connection(address, 30)) as client:
            client.send("request")
            return str(client.recv(30)).split()[3]

    assert "warning" not in create_ledger("host-a", "?server_name=a.test")
    assert "warning: alpn is ignored" in create_ledger("host-b", "?server_name=b.test&alpn=x")
    assert [find_service_name(host) for host in ("a.test", "B.test:81")] == ["host-a", "host-b"]
    with pytest.raises((ConnectionError, WebSocketException)):
        find_service_name("c.test")
    create_ledger("host-default", "")
    assert [find_service_name(host) for host in ("c.test", "a.test")] == ["host-default", "host-a"]

    with socket.create_connection(address, 30) as slow_client:
        slow_client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for part in (b"GET / HTTP/1.1\r\nHo", b"st: a.test\r\n", b"\r\n"):
            slow_client.sendall(part)
            time.sleep(0.05)
        assert slow_client.recv(100).startswith(b"HTTP/1.1 4")


def test_window_scale_is_the_finest_that_allows_the_largest_buffer(
    endpoint: ScriptedEndpoint,
) -> None:
    """With a coarser one, a gateway that does not read drops small segments."""
    with endpoint.connect("echo") as client:
        window_scales = client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 8)[6]
    assert 1 << (16 + (window_scales & 0xF)) == 2 << 20
