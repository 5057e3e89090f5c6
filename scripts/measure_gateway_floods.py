"""Measure what one flooding address costs the other clients of a gateway with one worker.

Usage: SPLICE_BINARY=target/release/splice python3 scripts/measure_gateway_floods.py
"""

import collections
import contextlib
import multiprocessing
import socket
import ssl
import statistics
import struct
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))

from cluster import Cluster, run_dev_cluster
from pressure import raise_descriptor_limit, read_heap_bytes

Address = tuple[str, int]

FLOODS = ["none", "tiny_messages", "partial_handshakes", "full_hellos", "connections"]
FLOOD_SOURCE_ADDRESS = "127.0.1.1", 0
FLOOD_PROCESS_COUNT = 3
OPEN_SOCKET_COUNT = 2000
ROUND_COUNT = 3
DURATION_S = 3


def send_tiny_messages(address: Address) -> None:
    client = socket.create_connection(address, source_address=FLOOD_SOURCE_ADDRESS)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    replies = iter(lambda: client.recv(1 << 20), b"")
    threading.Thread(target=collections.deque, args=(replies, 0)).start()
    while True:
        client.send(b"\n")


def open_connections(address: Address, payload: bytes) -> None:
    clients: collections.deque[socket.socket] = collections.deque(maxlen=OPEN_SOCKET_COUNT)
    while True:
        with contextlib.suppress(OSError):
            clients.append(socket.create_connection(address, 5, FLOOD_SOURCE_ADDRESS))
            clients[-1].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            clients[-1].send(payload)


def run_flood(flood: str, addresses: dict[str, Address]) -> None:
    output = ssl.MemoryBIO()
    session = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), output, False, "localhost")
    with contextlib.suppress(ssl.SSLWantReadError):
        session.do_handshake()
    if flood == "tiny_messages":
        send_tiny_messages(addresses["tcp"])
    elif flood == "connections":
        open_connections(addresses["tcp"], b"")
    elif flood != "none":
        open_connections(addresses["tls"], output.read(-1 if flood == "full_hellos" else 100))


def measure_clients(cluster: Cluster, address: Address) -> str:
    """Exchange requests on 50 TLS connections, and replace one of them after every 100 requests."""
    context = cluster.create_tls_context()

    def connect_client() -> socket.socket:
        client = socket.create_connection(address, 30)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return context.wrap_socket(client, server_hostname="localhost")

    clients: collections.deque[socket.socket] = collections.deque(maxlen=50)
    request_times_s, connect_times_s, failure_count = [], [], 0
    deadline = time.monotonic() + DURATION_S
    while (start_time := time.monotonic()) < deadline:
        try:
            clients.append(connect_client())
        except OSError:
            failure_count += 1
        connect_times_s.append(time.monotonic() - start_time)
        for index in range(100 if clients else 0):
            client, start_time = clients[index % len(clients)], time.monotonic()
            client.send(b"request\n")
            assert client.recv(4096).endswith(b" request\n")
            request_times_s.append(time.monotonic() - start_time)
            time.sleep(0.0005)
    p99_s = sorted(request_times_s or [float("nan")])[len(request_times_s) * 99 // 100]
    return (
        f"request p99 {1000 * p99_s:6.2f} ms, "
        f"median handshake {1000 * statistics.median(connect_times_s):7.1f} ms, "
        f"{failure_count} failed, heap {read_heap_bytes(cluster.gateways[0].pid) >> 20} MiB"
    )


def main() -> None:
    raise_descriptor_limit()
    options = ["--gateways=1", "--hosts=1", "--control-nodes=1", "--set=gateway.worker_count=1"]
    with (
        tempfile.TemporaryDirectory() as directory,
        run_dev_cluster(Path(directory) / "cluster", *options) as cluster,
    ):
        ports = cluster.create_service("ledger", "tcp", "tls")
        addresses = {key: (cluster.gateways[0].public_ip, port) for key, port in ports.items()}
        for flood in FLOODS * ROUND_COUNT:
            with multiprocessing.Pool(FLOOD_PROCESS_COUNT) as pool:
                floods = pool.starmap_async(run_flood, [(flood, addresses)] * FLOOD_PROCESS_COUNT)
                time.sleep(0.5)
                print(f"{flood:18} {measure_clients(cluster, addresses['tls'])}", flush=True)
                assert flood == "none" or not floods.ready(), "the flood ended early"
            time.sleep(1)


if __name__ == "__main__":
    main()
