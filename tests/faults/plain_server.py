"""A threaded server that replies like the ledger example, and knows nothing of Splice.

Each request also changes a page of its heap and a file in its working directory. If either lacks an
earlier change, the reply names another service, which the clients' checks reject.
"""

import os
import socket
import sys
import threading
import zlib

PAGE_BYTES = 4096
PAGE_COUNT = 1000


class Ledger:
    def __init__(self, name: str) -> None:
        self.name = name
        self.lock = threading.Lock()
        self.total = 0
        self.heap = bytearray(os.urandom(PAGE_BYTES * PAGE_COUNT))
        self.checksum = zlib.crc32(self.heap[::PAGE_BYTES])
        self.log = os.open("requests.log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)

    def count_request(self) -> str:
        """Return the total and the name."""
        with self.lock:
            is_intact = zlib.crc32(self.heap[::PAGE_BYTES]) == self.checksum
            is_intact &= os.stat("requests.log").st_size == self.total
            self.total += 1
            self.heap[self.total % PAGE_COUNT * PAGE_BYTES] = self.total % 251
            self.checksum = zlib.crc32(self.heap[::PAGE_BYTES])
            os.write(self.log, b".")
            return f"{self.total} {self.name if is_intact else 'corrupted'}"

    def serve_client(self, client: socket.socket) -> None:
        crc32 = 0
        with client, client.makefile("rb") as lines:
            for sequence, line in enumerate(lines, 1):
                crc32 = zlib.crc32(line.removesuffix(b"\n"), crc32)
                header = f"{sequence} {crc32:08x} {self.count_request()} {os.getpid()} "
                client.sendall(header.encode() + line)


if __name__ == "__main__":
    ledger = Ledger(sys.argv[1])
    listener = socket.create_server(("", int(os.environ["PORT"])))
    while True:
        threading.Thread(target=ledger.serve_client, args=[listener.accept()[0]]).start()
