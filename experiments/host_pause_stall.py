"""Measure the stall of one busy client while the host of its holder is stopped for 4 s.

Usage: SPLICE_BINARY=... host_pause_stall.py
"""

import signal
import socket
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))
from cluster import run_dev_cluster
from test_failover import create_service, send_signal, wait_for_protection


def measure_longest_reply_ms(client: socket.socket, duration_s: float) -> int:
    end_time, longest_s = time.monotonic() + duration_s, 0.0
    while (start_time := time.monotonic()) < end_time:
        client.sendall(b"request\n")
        assert client.recv(100)
        longest_s = max(longest_s, time.monotonic() - start_time)
        time.sleep(0.005)
    return round(longest_s * 1000)


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, run_dev_cluster(Path(directory)) as cluster:
        address = (cluster.gateways[0].public_ip, create_service(cluster, "tcp")["tcp"])
        with socket.create_connection(address) as client:
            # A new leader observes the heartbeats for 5 s.
            measure_longest_reply_ms(client, 8)
            holder = wait_for_protection(cluster)["holder"]
            pids = [holder["pid"], cluster.get_node(holder["host"]).pid]
            measure_longest_reply_ms(client, 0.1)
            send_signal(pids, signal.SIGSTOP)
            print(f"stall: {measure_longest_reply_ms(client, 4)} ms")
            send_signal(pids, signal.SIGCONT)


if __name__ == "__main__":
    main()
