"""plain_server.py with UDP and with connections of its own. It knows nothing of Splice.

Its arguments are its name, and the IP and port of the destination in outbound.py.
"""

import contextlib
import itertools
import os
import random
import socket
import sys
import threading
import time
import zlib

from faults.plain_server import Ledger
from history.record import INCARNATION_FACTOR

# Each is the number of lines of one thread's connections.
LINE_COUNTS = (20, 400, 10**9)
PAYLOAD_SIZES = [16] * 20 + [600] * 9 + [40_000]
INCARNATION = time.time_ns() // 10**6


class IncarnationLedger(Ledger):
    """Its totals exceed those of every earlier start, so they show which start has answered."""

    def count_request(self) -> str:
        total, name = super().count_request().split()
        return f"{INCARNATION * INCARNATION_FACTOR + int(total)} {name}"

    def serve_stream(self, client: socket.socket) -> None:
        with contextlib.suppress(ConnectionError):
            self.serve_client(client)

    def serve_datagrams(self, server: socket.socket) -> None:
        accounts: dict[object, tuple[int, int]] = {}
        while True:
            request, address = server.recvfrom(65536)
            sequence, crc32 = accounts.get(address, (0, 0))
            sequence, crc32 = accounts[address] = sequence + 1, zlib.crc32(request, crc32)
            header = f"{sequence} {crc32:08x} {self.count_request()} {os.getpid()} "
            server.sendto(header.encode() + request, address)


def exchange_lines(connection: socket.socket, line_count: int) -> str:
    """Send lines without waiting for replies, report what was read, and return the kind of end."""
    sent_crc32, read_length, read_crc32 = 0, 0, 0
    for sequence in range(1, line_count + 1):
        with contextlib.suppress(BlockingIOError):
            if not (data := connection.recv(1 << 20, socket.MSG_DONTWAIT)):
                return "truncated"
            read_length, read_crc32 = read_length + len(data), zlib.crc32(data, read_crc32)
        payload = os.urandom(random.choice(PAYLOAD_SIZES) // 2).hex()
        sent_crc32 = zlib.crc32(payload.encode(), sent_crc32)
        line = f"{sequence} {time.time()} {sent_crc32} {read_length} {read_crc32} {payload}\n"
        connection.sendall(line.encode())
        time.sleep(random.uniform(0, 0.1))
    connection.sendall(b"last\n")
    connection.shutdown(socket.SHUT_WR)
    with connection.makefile("rb") as reader:
        return "completed" if reader.read().endswith(b"last\n") else "truncated"


def run_connections(service_name: str, destination: tuple[str, int], line_count: int) -> None:
    previous = "none completed"
    for index in itertools.count():
        name = f"{service_name}/{INCARNATION}/{line_count}/{index}"
        with contextlib.suppress(OSError), socket.create_connection(destination) as connection:
            connection.sendall(f"{name} {previous}\n".encode())
            previous = f"{name} reset"
            previous = f"{name} {exchange_lines(connection, line_count)}"
        time.sleep(0.2)


def main() -> None:
    name, destination = sys.argv[1], (sys.argv[2], int(sys.argv[3]))
    ledger, address = IncarnationLedger(name), ("", int(os.environ["PORT"]))
    listener, udp_socket = socket.create_server(address), socket.socket(type=socket.SOCK_DGRAM)
    udp_socket.bind(address)
    threading.Thread(target=ledger.serve_datagrams, args=[udp_socket]).start()
    for line_count in LINE_COUNTS:
        threading.Thread(target=run_connections, args=[name, destination, line_count]).start()
    while True:
        threading.Thread(target=ledger.serve_stream, args=[listener.accept()[0]]).start()


if __name__ == "__main__":
    main()
