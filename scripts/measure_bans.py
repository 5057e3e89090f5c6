"""Measure a gateway's CPU time for each connection with and without bans, and a ban's delay.

Usage: SPLICE_BINARY=target/release/splice python3 scripts/measure_bans.py
"""

import contextlib
import ipaddress
import random
import socket
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))

from cluster import Cluster, run_dev_cluster

Address = tuple[str, int]

BAN_COUNT = 100_000
CONNECTION_COUNT = 10_000
ROUND_COUNT = 3


def generate_prefixes() -> set[str]:
    """Return prefixes of 17 lengths, since a lookup costs one hash for each."""
    prefixes: set[str] = set()
    while len(prefixes) < BAN_COUNT:
        address = random.randrange(128 << 24, 224 << 24)
        prefixes.add(str(ipaddress.ip_network((address, random.randint(16, 32)), strict=False)))
    return prefixes


def read_cpu_time_ns(pid: int) -> int:
    files = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(file.read_text().split()[0]) for file in files)


def open_connection(address: Address, source_ip: str) -> socket.socket:
    client = socket.create_connection(address, 10, (source_ip, 0))
    client.sendall(b"ping\n")
    assert client.recv(1000).endswith(b" ping\n")
    return client


def measure_connection_us(cluster: Cluster, address: Address) -> float:
    start_ns = read_cpu_time_ns(cluster.gateways[0].pid)
    for _ in range(CONNECTION_COUNT):
        open_connection(address, f"127.1.{random.randrange(256)}.{random.randrange(256)}").close()
    return (read_cpu_time_ns(cluster.gateways[0].pid) - start_ns) / CONNECTION_COUNT / 1000


def measure_ban_delay_ms(cluster: Cluster, address: Address, source_ip: str) -> float:
    """Return the time from the start of `splice ban add` to the client's reset."""
    with open_connection(address, source_ip) as client:
        start_time = time.monotonic()
        cluster.run_command("ban", "add", source_ip)
        with contextlib.suppress(ConnectionResetError):
            raise AssertionError(f"expected a reset; received {client.recv(1)!r}")
        return (time.monotonic() - start_time) * 1000


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        run_dev_cluster(Path(directory) / "cluster", "--gateways=1") as cluster,
    ):
        address = cluster.gateways[0].public_ip, cluster.create_service("game", "tcp")["tcp"]
        file = Path(directory) / "bans.txt"
        file.write_text("\n".join(generate_prefixes()))
        for index in range(ROUND_COUNT):
            without_us = measure_connection_us(cluster, address)
            start_time = time.monotonic()
            cluster.run_command("ban", "add", "--file", str(file))
            add_s = time.monotonic() - start_time
            delay_ms = measure_ban_delay_ms(cluster, address, f"127.2.0.{index + 1}")
            with_us = measure_connection_us(cluster, address)
            cluster.run_command("ban", "remove", f"127.2.0.{index + 1}", "--file", str(file))
            time.sleep(1)
            print(f"{without_us=:.1f} {with_us=:.1f} {add_s=:.2f} {delay_ms=:.0f}")


if __name__ == "__main__":
    main()
