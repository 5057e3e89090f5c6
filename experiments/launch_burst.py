"""How fast one agent starts a burst of instances, and how fast calls pass a paused control node.

SPLICE_BINARY=target/release/splice PYTHONPATH=tests python3 experiments/launch_burst.py
"""

import os
import signal
import tempfile
import time
from pathlib import Path

from cluster import LEDGER_COMMAND, Cluster, run_dev_cluster, wait_until

SERVICE_COUNT = 500


def measure_evacuations(cluster: Cluster) -> None:
    """Move all services back and forth between the two hosts."""
    for source, target in [cluster.agents, cluster.agents[::-1], cluster.agents]:
        before, start_time = target.read_metrics(), time.monotonic()
        cluster.run_command("host", "evacuate", source.name)
        duration_s, after = time.monotonic() - start_time, target.read_metrics()
        names = [f"splice_agent_launch_duration_seconds_{suffix}" for suffix in ("sum", "count")]
        total_s, count = (after[name] - before[name] for name in names)
        print(
            f"{count:.0f} moves in {duration_s:.2f} s, mean launch {1e3 * total_s / count:.1f} ms"
        )
        cluster.run_command("host", "uncordon", source.name)


def measure_failover(cluster: Cluster) -> None:
    follower = next(node for node in cluster.control_nodes if node != cluster.get_leader())
    os.kill(follower.pid, signal.SIGSTOP)
    durations_ms = []
    for _ in range(12):
        start_time = time.monotonic()
        cluster.run_command("service", "get", "service-0")
        durations_ms.append(round(1e3 * (time.monotonic() - start_time)))
    os.kill(follower.pid, signal.SIGCONT)
    print("reads with a paused follower, in ms:", sorted(durations_ms))


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        run_dev_cluster(Path(directory), "--hosts=2") as cluster,
    ):
        for index in range(SERVICE_COUNT):
            options = [f"--listen=tcp://0.0.0.0:{cluster.allocate_port()}", "--host=host-1"]
            command = ["--no-wait", "--", *LEDGER_COMMAND]
            cluster.run_command("service", "create", f"service-{index}", *options, *command)
        wait_until(
            lambda: all(service["holder"] for service in cluster.run_json("service", "list")),
            "holders",
        )
        measure_evacuations(cluster)
        measure_failover(cluster)


if __name__ == "__main__":
    main()
