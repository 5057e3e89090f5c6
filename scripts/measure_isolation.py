"""Measures one client's round trip while another client floods the same service.

Usage: PYTHONPATH=tests SPLICE_BINARY=target/release/splice python scripts/measure_isolation.py
"""

import os
import socket
import tempfile
import time
from pathlib import Path

from cluster import REPOSITORY_ROOT, Cluster, run_dev_cluster
from floods import FLOOD_KINDS, run_flood
from pressure import read_heap_bytes
from sidecar_commands import build_python_command, wrap_in_sidecar

MEASUREMENT_DURATION_S = 2
REQUEST_INTERVAL_S = 0.002
TIMEOUT_S = 3


def measure_round_trips(client: socket.socket) -> str:
    """Return the median and the 99th percentile."""
    durations, deadline = [], time.monotonic() + MEASUREMENT_DURATION_S
    while (start_time := time.monotonic()) < deadline:
        client.sendall(b"\n")
        try:
            assert client.recv(256)
        except TimeoutError:
            return f"over {TIMEOUT_S} s"
        durations.append(time.monotonic() - start_time)
        time.sleep(REQUEST_INTERVAL_S)
    durations.sort()
    median, tail = (durations[len(durations) * percent // 100] * 1000 for percent in (50, 99))
    return f"{median:.2f} / {tail:.2f}"


def measure_flood(cluster: Cluster, name: str, command: list[str] | None, kind: str) -> None:
    ports = cluster.create_service(name, "tcp", "ws", "quic", command=command)
    pid, address = cluster.get_holder(name)["pid"], (cluster.gateways[0].public_ip, ports["tcp"])
    with socket.create_connection(address, TIMEOUT_S) as client:
        baseline = measure_round_trips(client)
        with run_flood(cluster, ports, kind):
            flooded = measure_round_trips(client)
            print(f"| {name} | {baseline} | {flooded} | {read_heap_bytes(pid) >> 20} |", flush=True)
    cluster.run_command("service", "delete", name)


def main() -> None:
    child = build_python_command(REPOSITORY_ROOT / "tests/isolation_service.py")
    commands = {"rust": None, "python": wrap_in_sidecar([*child, "0.0005", os.devnull])}
    print("| service and flood | p50 / p99 alone, ms | p50 / p99 in the flood, ms | heap, MiB |")
    with tempfile.TemporaryDirectory() as name, run_dev_cluster(Path(name) / "cluster") as cluster:
        for language, command in commands.items():
            for kind in FLOOD_KINDS:
                measure_flood(cluster, f"{language}-{kind}", command, kind)


if __name__ == "__main__":
    main()
