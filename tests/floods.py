"""Clients that send small events as fast as the cluster accepts them."""

import contextlib
import multiprocessing
import socket
import threading
from collections.abc import Iterator
from multiprocessing.synchronize import Event
from pathlib import Path

from cluster import Cluster
from quic_client import QuicClient

UPGRADE_REQUEST = (
    b"GET / HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    b"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n"
)
ZERO_MASK = bytes(4)
# The first frame, and the frame that repeats.
WEBSOCKET_FLOODS = {
    "messages": (b"", b"\x82\x80" + ZERO_MASK),
    "pings": (b"", b"\x89\x80" + ZERO_MASK),
    "fragments": (b"\x02\x80" + ZERO_MASK, b"\x00\x80" + ZERO_MASK),
}
FLOOD_KINDS = (*WEBSOCKET_FLOODS, "datagrams", "streams")
START_EVENT_COUNT = 5000
BATCH_EVENT_COUNT = 100


def open_websocket(address: tuple[str, int], extra_headers: bytes = b"") -> socket.socket:
    """Return a socket whose upgrade is complete."""
    client = socket.create_connection(address, 60)
    client.sendall(UPGRADE_REQUEST + extra_headers + b"\r\n")
    with client.makefile("rb", buffering=0) as response:
        assert response.readline().startswith(b"HTTP/1.1 101")
        while response.readline().strip():
            pass
    return client


@contextlib.contextmanager
def run_flood(cluster: Cluster, ports: dict[str, int], kind: str) -> Iterator[None]:
    """Flood from another process for the duration of the context. The client must survive it."""
    context = multiprocessing.get_context("spawn")
    started = context.Event()
    process = context.Process(target=_send_flood, args=(cluster.directory, ports, kind, started))
    process.start()
    try:
        assert started.wait(60), f"the flood of {kind} did not start"
        yield
        assert process.is_alive(), f"the flood of {kind} ended early"
    finally:
        process.kill()
        process.join()


def _send_flood(directory: Path, ports: dict[str, int], kind: str, started: Event) -> None:
    cluster = Cluster(directory)
    ip = cluster.gateways[0].public_ip
    if kind in WEBSOCKET_FLOODS:
        _send_frames(open_websocket((ip, ports["ws"])), *WEBSOCKET_FLOODS[kind], started)
    else:
        _send_quic_events(QuicClient(cluster, (ip, ports["quic"])), kind, started)


def _send_frames(client: socket.socket, first_frame: bytes, frame: bytes, started: Event) -> None:
    def discard_output() -> None:
        while client.recv(1 << 20):
            pass

    client.settimeout(None)
    threading.Thread(target=discard_output, daemon=True).start()
    client.sendall(first_frame)
    while True:
        client.sendall(frame * START_EVENT_COUNT)
        started.set()


def _send_quic_events(client: QuicClient, kind: str, started: Event) -> None:
    client.run_until(lambda: client.is_connected)
    while True:
        for _ in range(BATCH_EVENT_COUNT):
            if kind == "datagrams":
                client.send_datagram(b"")
            else:
                stream_id = client.quic.get_next_available_stream_id(is_unidirectional=True)
                client.quic.send_stream_data(stream_id, b"", end_stream=True)
        client.send_packets()
        client.flush_datagrams()
        client.run_until(lambda: not client.quic._streams_blocked_uni)
        started.set()
