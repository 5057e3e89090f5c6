"""A WebTransport request reaches the service that it names, or gets an error status."""

import ssl

import pytest

from cluster import LEDGER_COMMAND, Cluster
from quic_client import Address, Headers, LedgerStream, WebTransportClient, build_request

H3_REQUEST_REJECTED = 0x10B
URL_SUFFIXES = {
    "main": "?server_name=localhost",
    "other": "?server_name=other.test",
    "room": "/1?server_name=rooms.test",
}


@pytest.fixture(scope="module")
def address(cluster: Cluster) -> Address:
    port = cluster.allocate_port()
    for name, suffix in URL_SUFFIXES.items():
        listen = f"--listen=webtransport://0.0.0.0:{port}{suffix}"
        cluster.run_command("service", "create", name, listen, "--", *LEDGER_COMMAND)
    return cluster.gateways[0].public_ip, port


@pytest.mark.parametrize(
    ("headers", "expected_status"),
    [
        (build_request((b"user-agent", "é".encode()), (b"cookie", b"\xff")), 200),
        (build_request(*[(b"cookie", b"a=b")] * 200, (b"wt-available-protocols", b"(")), 200),
        (build_request(authority=b"127.0.0.1:1", path=b"/\xff"), 200),
        (build_request((b":path", b"/")), 400),
        (build_request((b"origin", b"a\r\nb")), 400),
        (build_request(authority=b"localhost@other.test"), 400),
        (build_request(path=b"/" * 9000), 414),
        (build_request(authority=b"rooms.test"), 404),
        (build_request((b"origin", b"a" * 9000)), 431),
        (build_request((b"cookie", b"a" * 100_000)), 431),
        (build_request(*[(b"a", b"")] * 1000), 431),
        (build_request(method=b"GET"), 501),
        (build_request(protocol=b"websocket"), 501),
    ],
)
def test_request_gets_its_status(
    cluster: Cluster, address: Address, headers: Headers, expected_status: int
) -> None:
    client = WebTransportClient(cluster, address, headers)
    client.run_until(lambda: client.status)
    assert client.status == expected_status


@pytest.mark.parametrize(
    ("server_name", "authority", "expected_service"),
    [("localhost", b"Other.test:1", "other"), ("rooms.test", b"rooms.test", "room")],
)
def test_authority_and_path_select_the_service(
    cluster: Cluster, address: Address, server_name: str, authority: bytes, expected_service: str
) -> None:
    request = build_request(authority=authority, path=b"/1?token=2")
    client = WebTransportClient(
        cluster, address, request, server_name=server_name, verify_mode=ssl.CERT_NONE
    )
    stream = LedgerStream(client)
    stream.exchange_requests()
    assert stream.service_name == expected_service


def test_stream_of_a_second_session_is_rejected_even_before_the_first_request(
    cluster: Cluster, address: Address
) -> None:
    client = WebTransportClient(cluster, address, request=[])
    second_session_id, stream_id = 4, 8
    client.run_until(lambda: client.quic._handshake_confirmed)
    for request_stream_id in (client.SESSION_ID, second_session_id):
        client.quic.send_stream_data(request_stream_id, b"")
    client.quic.send_stream_data(stream_id, bytes([0x40, 0x41, second_session_id]) + b"secret\n")
    client.flush_packets()
    client.send_request(build_request())
    client.run_until(lambda: client.is_connected)
    client.send_request(build_request(authority=b"other.test"), second_session_id)
    rejected_streams = [client.streams[second_session_id], client.streams[stream_id]]
    client.run_until(lambda: all(stream.reset_code for stream in rejected_streams))
    assert {stream.reset_code for stream in rejected_streams} == {H3_REQUEST_REJECTED}
    stream = LedgerStream(client)
    stream.exchange_requests()
    assert stream.service_name == "main"
