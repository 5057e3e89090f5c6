"""Clients that are behind on broadcasts, each of which skips one of them, stay exact in a move."""

import contextlib
import os
import signal
import socket
from pathlib import Path

import pytest

from cluster import Cluster, run_dev_cluster, wait_until
from sidecar_commands import build_python_command, wrap_in_sidecar

CLIENT_COUNT, MESSAGE_COUNT, FILL_BYTES = 50, 5000, 600_000
OPTIONS = (
    "--control-nodes=1",
    "--gateways=1",
    "--set=gateway.limits.client_socket_buffer_bytes=16384",
)
SOURCE = """
import pickle
from splice_sdk import Service, run
class Room(Service):
    streams = []
    index = 0
    def snapshot(self): return pickle.dumps((self.streams, self.index))
    def restore(self, snapshot): self.streams, self.index = pickle.loads(snapshot)
    def handle_data(self, stream, data):
        if data == b"j": self.streams.append(stream)
        elif data == b"f": self.context.broadcast(self.streams, bytes(10_000))
        else:
            for _ in range(100):
                recipients = list(self.streams)
                del recipients[self.index % len(recipients)]
                self.context.broadcast(recipients, b"%10d" % self.index)
                self.index += 1
        self.context.send(stream, b".")
run(Room)
"""


def send_request(client: socket.socket, data: bytes) -> None:
    client.sendall(data)
    assert client.recv(1) == b"."


def connect_client(cluster: Cluster, port: int) -> socket.socket:
    client = socket.socket()
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
    client.settimeout(110)
    client.connect((cluster.gateways[0].public_ip, port))
    return client


@pytest.mark.parametrize("replica_count", [0, 1])
def test_backlogs_stay_exact_in_moves(tmp_path: Path, replica_count: int) -> None:
    (tmp_path / "room.py").write_text(SOURCE)
    command = wrap_in_sidecar(build_python_command(tmp_path / "room.py"))
    with (
        run_dev_cluster(tmp_path / "cluster", *OPTIONS) as cluster,
        contextlib.ExitStack() as stack,
    ):
        port = cluster.create_service("room", "tcp", command=command)["tcp"]
        cluster.run_command("service", "update", "room", f"--replicas={replica_count}")

        def is_protected() -> bool:
            replicas = cluster.run_json("service", "get", "room")["replicas"]
            return [replica["state"] for replica in replicas] == replica_count * ["in_sync"]

        driver, *clients = [
            stack.enter_context(connect_client(cluster, port)) for _ in range(1 + CLIENT_COUNT)
        ]
        for client in clients:
            send_request(client, b"j")
        for _ in range(FILL_BYTES // 10_000):
            send_request(driver, b"f")
        for _ in range(2):
            for _ in range(MESSAGE_COUNT // 200):
                send_request(driver, b"b")
            wait_until(is_protected, "the replica")
            cluster.run_command("move", "room")
        if replica_count:
            wait_until(is_protected, "the replica")
            os.kill(cluster.get_holder("room")["pid"], signal.SIGKILL)
        for index, client in enumerate(clients):
            numbers = [it for it in range(MESSAGE_COUNT) if it % CLIENT_COUNT != index]
            expected = bytes(FILL_BYTES) + b"".join(b"%10d" % it for it in numbers)
            with client.makefile("rb") as reader:
                assert reader.read(len(expected)) == expected
