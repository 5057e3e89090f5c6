"""A service that speaks HTTP/3 on a `quic` URL gets only its own requests."""

import ssl
from collections.abc import Iterator
from pathlib import Path

import pytest
from aioquic.h3.connection import FrameType, encode_frame
from pylsqpack import Decoder, Encoder

from cluster import run_dev_cluster
from quic_client import QuicClient, encode_literal
from scripted_client import SMALL_CLUSTER_OPTIONS
from sidecar_commands import build_python_command, wrap_in_sidecar

TABLE_CAPACITY = 256
# Answers the client's SETTINGS with that capacity, and echoes each request stream.
SERVICE_SOURCE = """
from splice_sdk import Service, run

class Echo(Service):
    def snapshot(self): return b""
    def restore(self, snapshot): pass
    def handle_connection_open(self, connection, info): self.connection = connection
    def handle_data(self, stream, data):
        if data == bytes([0, 4, 0]):
            self.context.open_stream(self.connection, 0, is_bidirectional=False)
        else:
            self.context.send(stream, data)
    def handle_stream_opened(self, stream, token):
        self.context.send(stream, bytes([0, 4, 3, 1, 0x41, 0]))

run(Echo)
"""


def wait_for_end(client: QuicClient, stream_id: int) -> None:
    client.run_until(lambda: client.streams[stream_id].is_finished)


def wait_for_data(client: QuicClient, stream_id: int, expected: bytes) -> None:
    """Return once the stream has `expected`, or is reset."""
    stream = client.streams[stream_id]
    client.run_until(lambda: stream.data == expected or stream.reset_code is not None)


@pytest.fixture
def client(tmp_path: Path) -> Iterator[QuicClient]:
    (tmp_path / "echo.py").write_text(SERVICE_SOURCE)
    command = wrap_in_sidecar(build_python_command(tmp_path / "echo.py"))
    with run_dev_cluster(tmp_path / "cluster", *SMALL_CLUSTER_OPTIONS) as cluster:
        port = cluster.allocate_port()
        for name in ("shop", "bank"):
            url = f"quic://0.0.0.0:{port}?server_name={name}.test&alpn=h3"
            cluster.run_command("service", "create", name, f"--listen={url}", "--", *command)
        address = cluster.gateways[0].public_ip, port
        yield QuicClient(
            cluster,
            address,
            alpn_protocols=["h3"],
            server_name="shop.test",
            verify_mode=ssl.CERT_NONE,
        )


def test_request_for_another_service_gets_status_421(client: QuicClient) -> None:
    # This request precedes the client's SETTINGS.
    early_id = client.open_stream()
    _, section = Encoder().encode(early_id, [(b":authority", b"bank.test")])
    client.quic.send_stream_data(early_id, encode_frame(FrameType.HEADERS, section))
    client.run_until(lambda: bool(client.streams[early_id].data))
    response = bytes(client.streams[early_id].data[2:])
    assert Decoder(0, 0).feed_header(0, response)[1] == [(b":status", b"421")]
    client.quic.send_stream_data(client.open_stream(True), bytes([0, 4, 0]))
    client.run_until(lambda: bool(client.streams[3].data))
    encoder, encoder_id = Encoder(), client.open_stream(True)
    client.quic.send_stream_data(encoder_id, b"\2" + encoder.apply_settings(TABLE_CAPACITY, 16))
    # The changing header makes the table evict entries, and its insert count wrap.
    for index in range(150):
        authority, stream_id = (b"shop.test", b"bank.test")[index % 2], client.open_stream()
        headers = [
            (b":method", b"GET"),
            (b":authority", authority),
            (b"x", b"%d" % (index // 3)),
        ]
        instructions, section = encoder.encode(stream_id, headers)
        request, stream = encode_frame(FrameType.HEADERS, section), client.streams[stream_id]
        client.quic.send_stream_data(stream_id, request, end_stream=True)
        client.send_packets()
        client.quic.send_stream_data(encoder_id, instructions)
        wait_for_end(client, stream_id)
        if authority == b"shop.test":
            assert stream.data == request
        else:
            assert Decoder(0, 0).feed_header(0, bytes(stream.data[2:]))[1] == [(b":status", b"421")]
        if section[0]:
            encoder.feed_decoder(
                encode_literal(0x80, 0x7F, bytes(stream_id)).removesuffix(bytes(stream_id))
            )


@pytest.mark.parametrize("has_settings", [False, True])
def test_interleaved_heads_of_all_streams_reach_the_service(
    client: QuicClient, has_settings: bool
) -> None:
    if has_settings:
        client.quic.send_stream_data(client.open_stream(True), bytes([0, 4, 0]))
        client.run_until(lambda: bool(client.streams[3].data))
    _, section = Encoder().encode(0, [(b":authority", b"shop.test")])
    request = encode_frame(
        FrameType.HEADERS, section + b"\x55" + encode_literal(0, 0x7F, bytes(3500))
    )
    stream_ids = [client.open_stream() for _ in range(250)]
    for stream_id in stream_ids:
        client.quic.send_stream_data(stream_id, request[:-1])
    client.run_until(lambda: client.quic._remote_max_data_used >= 250 * (len(request) - 1))
    for stream_id in stream_ids:
        client.quic.send_stream_data(stream_id, request[-1:], end_stream=True)
    client.run_until(lambda: all(client.streams[it].data == request for it in stream_ids))


def test_early_request_that_is_split_inside_its_first_frame_type_is_rejected(
    client: QuicClient,
) -> None:
    _, section = Encoder().encode(0, [(b":authority", b"bank.test")])
    request = encode_frame(0x21 + 0x1F * 2**40, b"") + encode_frame(FrameType.HEADERS, section)
    streams = []
    for message in (request, b"other protocol"):
        stream_id = client.open_stream()
        streams.append(client.streams[stream_id])
        client.quic.send_stream_data(stream_id, message[:1])
        client.run_until(lambda: bool(streams[-1].data))
        client.quic.send_stream_data(stream_id, message[1:], end_stream=True)
    client.run_until(lambda: streams[0].reset_code is not None or streams[0].is_finished)
    assert (bytes(streams[0].data), streams[0].reset_code) == (request[:1], 0x10B)
    client.run_until(lambda: streams[1].data == b"other protocol")


def test_early_request_is_checked_wherever_it_is_split(client: QuicClient) -> None:
    for authority in (b"shop.test", b"bank.test"):
        _, section = Encoder().encode(0, [(b":authority", authority)])
        request = encode_frame(0x21, b"abc") + encode_frame(FrameType.HEADERS, section)
        for index in range(1, len(request)):
            stream_id = client.open_stream()
            stream, start = client.streams[stream_id], request[:index]
            client.quic.send_stream_data(stream_id, start)
            wait_for_data(client, stream_id, start)
            client.quic.send_stream_data(stream_id, request[index:])
            expected = (request, None) if authority == b"shop.test" else (start, 0x10B)
            wait_for_data(client, stream_id, request)
            assert (bytes(stream.data), stream.reset_code) == expected


def test_another_protocol_gets_streams_that_start_like_a_request(client: QuicClient) -> None:
    large_frame = b"\xbf\xff\xff\xff" + b"x" * 600_000
    messages = [b"\1", b"\1hello", b"\1\2hi", b"!join\n", b"\1" + large_frame, b"!" + large_frame]
    for has_fin in (False, True):
        for message in messages + [b""] * has_fin:
            stream_id = client.open_stream()
            stream = client.streams[stream_id]
            client.quic.send_stream_data(stream_id, message, end_stream=has_fin)
            wait_for_data(client, stream_id, message)
            assert bytes(stream.data) == message
            if has_fin:
                wait_for_end(client, stream_id)
