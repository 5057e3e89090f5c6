"""The memory that reassembles a QUIC client's streams stays within `buffer_mib`."""

import contextlib
from collections.abc import Callable
from pathlib import Path

import pytest
from aioquic.buffer import encode_uint_var

from cluster import run_dev_cluster
from pressure import read_heap_bytes
from quic_client import QuicClient
from scripted_quic_client import create_scripted_service, start_observer, wait_for_event

BUFFER_MIB = 8
OPTIONS = ["--gateways=1", "--control-nodes=1", f"--set=gateway.buffer_mib={BUFFER_MIB}"]


def encode_frame(stream_id: int, offset: int, length: int) -> bytes:
    return b"\x0e" + b"".join(map(encode_uint_var, (stream_id, offset, length))) + bytes(length)


def send_odd_bytes(client: QuicClient, stream_id: int) -> None:
    for start in range(1, 2000, 200):
        offsets = range(start, start + 200, 2)
        client.send_frames(b"".join(encode_frame(stream_id, offset, 1) for offset in offsets))


def raise_stream_limit(client: QuicClient) -> None:
    client.open_stream()
    streams_blocked_frame = b"\x16\x00"
    client.send_frames(streams_blocked_frame)
    client.run_for(0.1)


def wait_for_credit(client: QuicClient, stream_id: int, length: int) -> None:
    quic, stream = client.quic, client.quic._streams[stream_id]
    client.run_until(lambda: quic._remote_max_data - quic._remote_max_data_used >= length)
    client.run_until(lambda: stream.max_stream_data_remote - stream.sender.highest_offset >= length)


def leave_gaps_beside_upload(client: QuicClient) -> None:
    upload_id = client.open_stream(is_unidirectional=True)
    for stream_id in range(4, 52, 4):
        send_odd_bytes(client, stream_id)
        client.quic.send_stream_data(upload_id, b"x" * 500)
        client.run_for(0.02)


def fill_gaps_of_open_streams(client: QuicClient) -> None:
    raise_stream_limit(client)
    for stream_id in range(4, 404, 4):
        send_odd_bytes(client, stream_id)
        for offset in (1000, 0):
            client.send_frames(encode_frame(stream_id, offset, 1000))
        client.run_for(0.02)


def leave_one_byte_of_each_compaction(client: QuicClient) -> None:
    raise_stream_limit(client)
    used_credit = 0
    for stream_id in range(4, 804, 4):
        packet_count = min(20, (client.quic._remote_max_data - used_credit - 10) // 1000)
        if packet_count < 1:
            return
        end = 1 + 1000 * packet_count
        for offset in range(1, end, 1000):
            client.send_frames(
                encode_frame(stream_id, offset, 500) + encode_frame(stream_id, offset + 500, 500)
            )
        # The duplicates of the last byte cause a compaction.
        duplicates = encode_frame(stream_id, end + 1, 1) * 13
        client.send_frames(encode_frame(stream_id, 1, 1000) + duplicates)
        client.send_frames(encode_frame(stream_id, 0, 1))
        used_credit += end + 2
        client.run_for(0.02)


@pytest.mark.parametrize(
    ("send_fragments", "client_count"),
    [
        (leave_gaps_beside_upload, 30),
        (fill_gaps_of_open_streams, 30),
        (leave_one_byte_of_each_compaction, 5),
    ],
)
def test_fragments_stay_within_the_budget(
    tmp_path: Path, send_fragments: Callable[[QuicClient], None], client_count: int
) -> None:
    with run_dev_cluster(tmp_path, *OPTIONS) as cluster:
        gateway = cluster.gateways[0]
        address = gateway.public_ip, create_scripted_service(cluster)["quic"]
        clients = [QuicClient(cluster, address)]
        start_observer(clients[0])
        initial_heap_bytes = read_heap_bytes(gateway.pid)
        for _ in range(client_count):
            clients.append(QuicClient(cluster, address))
            with contextlib.suppress(AssertionError):
                send_fragments(clients[-1])
            close_event = clients[-1].close_event
            assert not close_event or close_event.reason_phrase == "budget_exhausted"
            assert read_heap_bytes(gateway.pid) - initial_heap_bytes <= BUFFER_MIB << 20


def test_merged_fragments_leave_the_budget_once_they_are_read(tmp_path: Path) -> None:
    options = [*OPTIONS, "--set=gateway.quic.withhold_credit=false"]
    round_count, round_len, frame_len, packet_len = 250, 10_000, 100, 1000
    with run_dev_cluster(tmp_path, *options) as cluster:
        address = cluster.gateways[0].public_ip, create_scripted_service(cluster)["quic"]
        observer, client = QuicClient(cluster, address), QuicClient(cluster, address)
        observer_id = start_observer(observer)
        upload_id = client.open_stream(is_unidirectional=True)
        for start in range(0, round_count * round_len, round_len):
            wait_for_credit(client, upload_id, round_len)
            # Small frames wait behind the first packet, so quinn merges them.
            for packet_start in range(start + packet_len, start + round_len, packet_len):
                offsets = range(packet_start, packet_start + packet_len, frame_len)
                client.send_frames(
                    b"".join(encode_frame(upload_id, offset, frame_len) for offset in offsets)
                )
            client.quic.send_stream_data(upload_id, bytes(round_len))
            client.flush_packets()
            assert not client.close_event, f"closed at offset {start}"
        client.upload_and_close(upload_id, b"")
        wait_for_event(observer, observer_id, f"input {round_count * round_len}")
