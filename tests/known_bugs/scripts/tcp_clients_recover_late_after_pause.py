"""A gateway must accept what its window allows. A client whose segment is dropped backs off beyond a pause's end."""

import contextlib
import random
import socket
import struct
import time

from gateway_support import create_python_service, start_cluster
from harness import BASE_PORT, report_result

SOURCE = """
class Game(StatelessService):
    def handle_data(self, stream, data):
        if data == b"echo":
            self.context.send(stream, data)
        else:
            self.context.pause_reading(stream)

run(Game)
"""


def count_stalled_clients(message_count):
    """Returns how many of 400 paused clients are left with an unacknowledged segment."""
    address = cluster.nodes["gateway-1"]["public_ip"], BASE_PORT
    clients = [socket.create_connection(address, 30) for _ in range(400)]
    for client in clients:
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        client.setblocking(False)
    witness = socket.create_connection(address, 60)
    for _ in range(message_count):
        for client in clients:
            with contextlib.suppress(BlockingIOError):
                client.send(bytes(1 + int(generator.lognormvariate(5.5, 1.3))))
        witness.sendall(b"echo")
        witness.recv(4)
    time.sleep(3)
    infos = [client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 32) for client in clients]
    return sum(struct.unpack_from("I", info, 24)[0] > 0 for info in infos)  # tcpi_unacked


generator = random.Random(1)
with start_cluster() as cluster:
    create_python_service(cluster, "game", SOURCE, f"tcp://0.0.0.0:{BASE_PORT}")
    stalled_count = count_stalled_clients(700)
report_result(stalled_count == 0, f"expected no client in backoff; observed {stalled_count}")
