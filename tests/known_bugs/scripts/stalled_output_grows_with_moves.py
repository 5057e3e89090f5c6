"""Moves must not let a forwarded server write ever more for a client that reads nothing."""

import socket
import time

from gateway_support import start_cluster
from harness import BASE_PORT, BINARY, report_result

MOVE_COUNT = 20
# The first client gets endless output. Each later one gets the length of that output so far.
SERVER_SOURCE = """
import os, socket, threading
listener, lengths = socket.create_server(("", int(os.environ["PORT"]))), []
def write_output(client):
    while True:
        lengths.append(client.send(bytes(10_000)))
threading.Thread(target=write_output, args=[listener.accept()[0]]).start()
while True:
    with listener.accept()[0] as client:
        client.sendall(b"%d" % sum(lengths))
"""


def read_sent_bytes():
    time.sleep(2)
    with socket.create_connection(address, 30) as client, client.makefile() as reader:
        return int(reader.read())


with start_cluster() as cluster:
    command = [BINARY, "sidecar", "--forward=127.0.0.1:0", "--", "python3", "-c", SERVER_SOURCE]
    listen = f"--listen=tcp://0.0.0.0:{BASE_PORT}"
    cluster.run_command("service", "create", "feed", listen, "--", *command)
    address = cluster.nodes["gateway-1"]["public_ip"], BASE_PORT
    with socket.create_connection(address, 30) as stalled_client:
        stalled_client.recv(1)
        first_bytes = read_sent_bytes()
        for _ in range(MOVE_COUNT):
            cluster.run_command("move", "feed")
        growth_bytes = read_sent_bytes() - first_bytes
report_result(growth_bytes < 500_000, f"expected less than 500000 bytes; observed {growth_bytes=}")
