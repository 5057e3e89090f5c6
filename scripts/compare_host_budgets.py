#!/usr/bin/env python3
"""Reshuffle 500 idle ledger processes on three hosts with several values of max_moves_per_host.

It also times the replacement of a killed holder. Set SPLICE_BINARY to a release build.
"""

import os
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "tests"))
from cluster import Cluster, run_dev_cluster

SERVICE_COUNT = 500
BUDGETS = [2, 8, 64]
ROUND_COUNT = 3
NO_PACING = "--set=control.scheduler.pacing_period_ms=0"


def measure_reshuffle(cluster: Cluster) -> str:
    operation = cluster.run_json("reshuffle")
    moves = cluster.run_json("moves", "list", f"--limit={SERVICE_COUNT}")
    freezes_us = sorted(move["statistics"]["stall_us"] for move in moves)
    duration_ms = operation["finished_at_ms"] - operation["started_at_ms"]
    return f"reshuffle {duration_ms} ms, freeze p99 {freezes_us[len(moves) * 99 // 100]} us"


def measure_takeover(cluster: Cluster, name: str) -> str:
    holder = cluster.get_holder(name)
    started_at = time.perf_counter()
    os.kill(holder["pid"], signal.SIGKILL)
    cluster.wait_for_new_holder(name, holder)
    return f"takeover {(time.perf_counter() - started_at) * 1000:.0f} ms"


def main() -> None:
    for budget in BUDGETS * ROUND_COUNT:
        setting = f"--set=control.scheduler.max_moves_per_host={budget}"
        with (
            tempfile.TemporaryDirectory() as directory,
            run_dev_cluster(Path(directory), setting, NO_PACING) as cluster,
        ):
            names = [f"ledger-{index}" for index in range(SERVICE_COUNT)]
            with ThreadPoolExecutor(8) as executor:
                list(executor.map(cluster.create_service, names, ["tcp"] * SERVICE_COUNT))
            results = measure_reshuffle(cluster), measure_takeover(cluster, "ledger-0")
            print(f"budget {budget}: {', '.join(results)}", flush=True)


if __name__ == "__main__":
    main()
