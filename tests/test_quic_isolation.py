"""A QUIC client that floods a gateway costs only its own connection."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from aioquic.buffer import encode_uint_var
from aioquic.quic.packet import QuicErrorCode

from cluster import Cluster, run_dev_cluster, wait_until
from pressure import read_heap_bytes
from quic_client import Address, LedgerStream, QuicClient
from scripted_quic_client import (
    create_scripted_service,
    send_commands,
    start_observer,
    wait_for_event,
)

MAX_HANDSHAKES = 32
OPTIONS = [
    "--gateways=1",
    "--set=gateway.buffer_mib=8",
    f"--set=gateway.limits.max_handshakes={MAX_HANDSHAKES}",
    "--set=gateway.timeouts.handshake_ms=120000",
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_dev_cluster(tmp_path_factory.mktemp("quic"), *OPTIONS) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def address(cluster: Cluster) -> Address:
    return cluster.gateways[0].public_ip, cluster.create_service("ledger", "quic")["quic"]


def connect_stream(cluster: Cluster, address: Address) -> LedgerStream:
    stream = LedgerStream(QuicClient(cluster, address))
    stream.exchange_requests()
    return stream


def count_dropped_packets(cluster: Cluster) -> float:
    return cluster.gateways[0].read_metrics()["splice_gateway_quic_dropped_packets_total"]


def test_fragments_behind_gaps_close_their_connection(cluster: Cluster, address: Address) -> None:
    neighbour, client = connect_stream(cluster, address), connect_stream(cluster, address).client
    initial_heap_bytes = read_heap_bytes(cluster.gateways[0].pid)
    for stream_id in range(4, 1000, 4):
        for offset in range(1, 29):
            frame = b"\x0e" + encode_uint_var(stream_id) + bytes([offset, 1]) + b"x"
            client.send_frames(frame.rjust(1100, b"\0"))
        neighbour.exchange_requests()
    assert read_heap_bytes(cluster.gateways[0].pid) - initial_heap_bytes < 4 << 20
    assert client.wait_for_close().reason_phrase == "budget_exhausted"


def test_small_packets_for_a_paused_stream_wait_at_the_memory_limit(cluster: Cluster) -> None:
    address = cluster.gateways[0].public_ip, create_scripted_service(cluster)["quic"]
    observer, client = QuicClient(cluster, address), QuicClient(cluster, address)
    observer_id = start_observer(observer, should_pause=True)
    upload_id, byte_count = client.open_stream(is_unidirectional=True), 0
    initial_drop_count = count_dropped_packets(cluster)
    while count_dropped_packets(cluster) == initial_drop_count:
        assert byte_count < 200_000
        for _ in range(25):
            # aioquic later sends the same bytes again, as a retransmission would.
            header = bytes([0x0E, upload_id]) + encode_uint_var(byte_count) + encode_uint_var(40)
            # Each frame retains its whole packet, of which quinn's compaction sees no padding.
            client.send_frames((header + b"x" * 40).ljust(1100, b"\0"))
            byte_count += 40
        client.run_for(0.02)
    client.quic.send_stream_data(upload_id, b"x" * byte_count, end_stream=True)
    send_commands(observer, "resume")
    client.flush_packets()
    wait_for_event(observer, observer_id, f"input {byte_count}")


@pytest.mark.parametrize("frame", [b"\x01", b"\x31\x01x"], ids=["pings", "datagrams"])
def test_flood_of_small_frames_is_dropped_and_a_move_completes(
    cluster: Cluster, address: Address, frame: bytes
) -> None:
    neighbour, flooder = connect_stream(cluster, address), connect_stream(cluster, address)
    initial_drop_count = count_dropped_packets(cluster)
    with ThreadPoolExecutor(1) as executor:
        move = executor.submit(cluster.run_command, "move", "ledger")
        while not move.done():
            for _ in range(100):
                flooder.client.send_frames(frame * (1200 // len(frame)))
            neighbour.exchange_requests()
        move.result()
    neighbour.exchange_requests()
    assert len(neighbour.pids) == 2
    assert count_dropped_packets(cluster) > initial_drop_count


def test_one_address_cannot_take_every_handshake(cluster: Cluster, address: Address) -> None:
    neighbour = connect_stream(cluster, address)
    stalled_clients = [QuicClient(cluster, address) for _ in range(2 * MAX_HANDSHAKES)]
    for client in stalled_clients:
        client.send_packets()
        neighbour.exchange_requests()
        client.receive_packets()
        if client.quic._retry_count:
            client.send_packets()
    neighbour.exchange_requests()
    wait_until(
        lambda: cluster.sum_gateway_metric("quic_handshakes") >= MAX_HANDSHAKES / 8, "a sample"
    )
    # The gauge is sampled every 0.1 s, so that sample may precede the loop's end.
    time.sleep(0.3)
    handshake_count = cluster.gateways[0].read_metrics()["splice_gateway_quic_handshakes"]
    assert MAX_HANDSHAKES / 8 <= handshake_count < MAX_HANDSHAKES
    client = QuicClient(cluster, address)
    client.rebind_socket("127.0.0.77")
    LedgerStream(client).exchange_requests()


def test_one_address_cannot_take_every_connection(tmp_path: Path) -> None:
    options = "--gateways=1", "--set=gateway.limits.max_quic_connections=16"
    with run_dev_cluster(tmp_path, *options) as cluster:
        address = cluster.gateways[0].public_ip, cluster.create_service("ledger", "quic")["quic"]
        clients = []

        def is_admitted(source_ip: str) -> bool:
            client = QuicClient(cluster, address)
            clients.append(client)
            client.rebind_socket(source_ip)
            client.run_until(lambda: client.is_connected or client.close_event)
            if client.close_event:
                assert client.close_event.error_code == QuicErrorCode.CONNECTION_REFUSED
            return client.is_connected

        assert [is_admitted("127.0.0.70") for _ in range(15)] == [True] * 14 + [False]
        assert [is_admitted(f"127.0.0.{number}") for number in (71, 72, 73)] == [True, True, False]
        LedgerStream(clients[0]).exchange_requests()
