"""The input of clients that have left a hung service stays at the gateway, within a budget."""

import fcntl
import os
import select
import socket
import struct
import termios
import time
from pathlib import Path

from cluster import Cluster, run_dev_cluster, wait_until
from scripted_client import SOCKET_TIMEOUT_S
from sidecar_commands import build_python_command, wrap_in_sidecar

BUFFER_MIB, LINGER_S = 8, 0.2
OPTIONS = [
    "--gateways=1",
    "--control-nodes=1",
    f"--set=gateway.buffer_mib={BUFFER_MIB}",
    f"--set=gateway.timeouts.linger_ms={LINGER_S * 1000:.0f}",
]
# Hangs from its first input until the file `resume` exists. It logs each close to `results`.
SERVICE_SOURCE = """
import collections, pathlib, time
from splice_sdk import Service, run
directory = pathlib.Path(__file__).parent
byte_counts, addresses = collections.Counter(), {}
class Upload(Service):
    def snapshot(self): return b""
    def restore(self, snapshot): pass
    def handle_open(self, stream, info):
        addresses[stream] = info["client_address"]
    def handle_data(self, stream, data):
        while not (directory / "resume").exists():
            time.sleep(0.05)
        byte_counts[stream] += len(data)
    def handle_close(self, stream, reason):
        with open(directory / "results", "a") as file:
            print(addresses[stream], byte_counts[stream], reason["name"], file=file)
run(Upload)
"""


def upload_and_reset(cluster: Cluster, directory: Path, client_count: int) -> dict[str, int]:
    """Create a hung service, and return the acknowledged bytes of each of its departed clients."""
    directory.mkdir()
    (directory / "results").touch()
    (directory / "service.py").write_text(SERVICE_SOURCE)
    command = wrap_in_sidecar(build_python_command(directory / "service.py"))
    port = cluster.create_service(directory.name, "tcp", command=command)["tcp"]
    address = cluster.gateways[0].public_ip, port
    clients = [socket.create_connection(address, SOCKET_TIMEOUT_S) for _ in range(client_count)]
    sent_bytes, acknowledged_bytes = dict.fromkeys(clients, 0), {}
    for client in clients:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 65536)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    while writable_clients := select.select([], clients, [], 2)[1]:
        for client in writable_clients:
            sent_bytes[client] += client.send(bytes(65536))
    for client in clients:
        with client:
            [queued_bytes] = struct.unpack("i", fcntl.ioctl(client, termios.TIOCOUTQ, bytes(4)))
            client_address = "{}:{}".format(*client.getsockname())
            acknowledged_bytes[client_address] = sent_bytes[client] - queued_bytes
    return acknowledged_bytes


def count_complete_uploads(directory: Path, acknowledged_bytes: dict[str, int]) -> int:
    """Resume the service, which must get a reset for each client."""
    (directory / "resume").touch()
    results = directory / "results"
    wait_until(lambda: results.read_text().count("\n") == len(acknowledged_bytes), "each close")
    rows = [line.split() for line in results.read_text().splitlines()]
    assert {reason for *_, reason in rows} == {"client_reset"}
    return sum(int(count) >= acknowledged_bytes[address] for address, count, _ in rows)


def count_descriptors(cluster: Cluster, initial_count: int = 0) -> int:
    return len(os.listdir(f"/proc/{cluster.gateways[0].pid}/fd")) - initial_count


def test_overflow_of_one_service_leaves_space_for_another(tmp_path: Path) -> None:
    flooded, other, client_count = tmp_path / "flooded", tmp_path / "other", 100
    with run_dev_cluster(tmp_path / "cluster", *OPTIONS) as cluster:
        initial_count = count_descriptors(cluster)
        flooded_bytes = upload_and_reset(cluster, flooded, client_count)
        # Each client holds over 64 KiB, and the service gets half of the budget.
        max_kept_count = (BUFFER_MIB << 20) // 2 // 65536
        wait_until(
            lambda: count_descriptors(cluster, initial_count) <= max_kept_count, "the overflow"
        )
        other_bytes = upload_and_reset(cluster, other, 3)
        time.sleep(10 * LINGER_S)
        assert count_complete_uploads(other, other_bytes) == 3
        assert 16 <= count_complete_uploads(flooded, flooded_bytes) <= max_kept_count
