"""Helpers for tests that fill a node's memory or descriptors."""

import contextlib
import resource
import socket
import time
from pathlib import Path


def raise_descriptor_limit() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def read_heap_bytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) << 10


def fill_sockets(clients: list[socket.socket]) -> None:
    """Write to `clients` until none has accepted anything for several rounds."""
    chunk, idle_round_count = bytes(16 << 10), 0
    while idle_round_count < 3:
        idle_round_count += 1
        for client in clients:
            client.setblocking(False)
            with contextlib.suppress(OSError):
                while client.send(chunk):
                    idle_round_count = 0
        time.sleep(0.05 * idle_round_count)
