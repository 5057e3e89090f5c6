"""Prints the CPU time of a sidecar, and of its Python service, for each WebSocket echo.

Usage: PYTHONPATH=tests SPLICE_BINARY=BINARY python experiments/sidecar_cost.py BINARY...

Each BINARY runs as the sidecar, in three alternating rounds. It must be in the target/release of a
checkout, whose library the service uses. See journal/sidecar-cpu-time.md.
"""

import socket
import sys
import tempfile
import time
from pathlib import Path

from cluster import Cluster, run_dev_cluster
from floods import ZERO_MASK, open_websocket

SERVICE_SOURCE = """
from splice_sdk import Service, run
class Echo(Service):
    def snapshot(self): return b""
    def restore(self, snapshot): pass
    def handle_message(self, stream, message): self.context.send(stream, message)
run(Echo)
"""
REQUEST = b"\x82\xa0" + ZERO_MASK + bytes(32)
REPLY_BYTES = 34
DURATION_S = 1.5
# The messages that each client sends in a round.
LOADS = {
    "single": [1],
    "uneven": [max(1, 30 // rank) for rank in range(1, 301)],
    "pipelined": [1000] * 4,
    "mixed": [1000] * 4 + [1],
}


def read_cpu_times_ns(pid: int) -> tuple[int, int]:
    """Return the time of the main thread of `pid`, and that of its descendants."""
    directory = Path(f"/proc/{pid}/task/{pid}")
    children = map(int, (directory / "children").read_text().split())
    own_time_ns = int((directory / "schedstat").read_text().split()[0])
    return own_time_ns, sum(sum(read_cpu_times_ns(child)) for child in children)


def measure_costs_us(
    cluster: Cluster, name: str, command: list[str], depths: list[int]
) -> list[float]:
    port = cluster.create_service(name, "ws", command=command)["ws"]
    pid = cluster.get_holder(name)["pid"]
    clients = {open_websocket((cluster.gateways[0].public_ip, port)): depth for depth in depths}
    for client in clients:
        client.settimeout(None)
    message_count, initial_times_ns = 0, read_cpu_times_ns(pid)
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        for client, depth in clients.items():
            client.sendall(REQUEST * depth)
        for client, depth in clients.items():
            assert len(client.recv(REPLY_BYTES * depth, socket.MSG_WAITALL)) == REPLY_BYTES * depth
        message_count += sum(depths)
    times_ns = zip(initial_times_ns, read_cpu_times_ns(pid), strict=True)
    costs_us = [(end - start) / message_count / 1000 for start, end in times_ns]
    for client in clients:
        client.close()
    cluster.run_command("service", "delete", name)
    return costs_us


def main() -> None:
    with tempfile.TemporaryDirectory() as name, run_dev_cluster(Path(name) / "cluster") as cluster:
        script = Path(name) / "echo.py"
        script.write_text(SERVICE_SOURCE)
        for load, depths in LOADS.items():
            for index, binary in enumerate(sys.argv[1:] * 3):
                library = Path(binary).resolve().parents[2] / "sdk/python/src"
                service = ["env", f"PYTHONPATH={library}", sys.executable, str(script)]
                command = [binary, "sidecar", "--", *service]
                sidecar_us, service_us = measure_costs_us(
                    cluster, f"{load}-{index}", command, depths
                )
                print(f"{load} {binary}: {sidecar_us:.2f} + {service_us:.2f} µs", flush=True)


if __name__ == "__main__":
    main()
