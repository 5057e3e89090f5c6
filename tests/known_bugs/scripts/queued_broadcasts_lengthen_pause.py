"""A move's pause does not grow with the broadcasts for which its clients are behind.

Each broadcast skips one client. The control case sends each to all.
"""

import math
import resource
import socket
import sys
import time

from support import BASE_PORT, report_result, run_dev_cluster

from cluster import SPLICE_BINARY, Cluster

CLIENT_COUNT, MESSAGE_COUNT = 500, 8000
SOURCE = """
import pickle, sys
from splice_sdk import Service, run
class Room(Service):
    streams = []
    index = 0
    def snapshot(self): return pickle.dumps((self.streams, self.index))
    def restore(self, snapshot): self.streams, self.index = pickle.loads(snapshot)
    def handle_data(self, stream, data):
        if data == b"join": self.streams.append(stream)
        elif data == b"fill": self.context.broadcast(self.streams, bytes(16000))
        else:
            for _ in range(int(data)):
                self.index += 1
                recipients = list(self.streams)
                if sys.argv[1] == "others": del recipients[self.index % len(recipients)]
                self.context.broadcast(recipients, bytes(10))
        self.context.send(stream, b".")
run(Room)
"""


def send_request(client: socket.socket, data: bytes) -> None:
    client.sendall(data)
    assert client.recv(1) == b"."


def connect_client(cluster: Cluster) -> socket.socket:
    client = socket.socket()
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    client.settimeout(60)
    client.connect((cluster.gateways[0].public_ip, BASE_PORT))
    return client


def measure_pause_ms(pattern: str) -> float:
    setting = "--set=gateway.limits.client_socket_buffer_bytes=16384"
    with run_dev_cluster("--control-nodes=1", "--gateways=1", "--hosts=2", setting) as cluster:
        command = [SPLICE_BINARY, "sidecar", "--", sys.executable, "-c", SOURCE, pattern]
        listen = f"--listen=tcp://0.0.0.0:{BASE_PORT}"
        cluster.run_command("service", "create", "room", listen, "--", *command)
        clients = [connect_client(cluster) for _ in range(CLIENT_COUNT)]
        for client in clients:
            send_request(client, b"join")
        driver = connect_client(cluster)
        for _ in range(10):
            send_request(driver, b"fill")
            time.sleep(0.05)
        for _ in range(MESSAGE_COUNT // 100):
            send_request(driver, b"100")
        statistics = cluster.run_json("move", "room", check=False).get("statistics")
        return statistics["stall_us"] / 1000 if statistics else math.inf


resource.setrlimit(resource.RLIMIT_NOFILE, (4000, 4000))
control_ms, pause_ms = measure_pause_ms("all"), measure_pause_ms("others")
report_result(pause_ms < 5 * control_ms, f"expected about {control_ms} ms; observed {pause_ms=}")
