"""Compares the three ways to move large state. See journal/large-state.md.

cargo build --release -p splice-cli -p splice-sdk --bins --examples
SPLICE_BINARY=target/release/splice PYTHONPATH=tests python3 experiments/large_state.py
"""

import argparse
import itertools
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, run_dev_cluster
from store_client import StoreClient, run_store

PROBE_INTERVAL_S = 0.0005


def measure_move(cluster: Cluster, name: str, client: StoreClient) -> str:
    """Move the service while `client` sends probes, and describe their round trips."""
    round_trips_ms = []
    start_time = time.monotonic()
    with ThreadPoolExecutor() as executor:
        move = executor.submit(cluster.run_command, "move", name)
        while not move.done():
            send_time = time.monotonic()
            assert client.call("probe") == "probe"
            round_trips_ms.append(1000 * (time.monotonic() - send_time))
            time.sleep(PROBE_INTERVAL_S)
        move.result()
    duration_s = time.monotonic() - start_time
    assert client.call("verify") == "ok"
    round_trips_ms.sort()
    return (
        f"move {duration_s:5.2f} s, round trip in ms: worst {round_trips_ms[-1]:7.1f}, second "
        f"{round_trips_ms[-2]:6.1f}, p99 {round_trips_ms[len(round_trips_ms) * 99 // 100 - 1]:5.2f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--state-mib", type=int, nargs="+", default=[8, 128, 1024])
    parser.add_argument("--dirty-share", type=float, default=0.01)
    parser.add_argument("--transfer", nargs="+", default=["snapshot", "differences", "parts"])
    arguments = parser.parse_args()
    cases = itertools.product(arguments.state_mib, range(3), arguments.transfer)
    with tempfile.TemporaryDirectory() as directory, run_dev_cluster(Path(directory)) as cluster:
        for index, (state_mib, _, transfer) in enumerate(cases):
            name = f"store-{index}"
            options = [f"--state-mib={state_mib}", f"--dirty-share={arguments.dirty_share}"]
            options += [f"--transfer={transfer}", "--freeze-timeout-ms=20000"]
            with run_store(cluster, name, *options) as client:
                print(f"{state_mib:5} MiB {transfer:12} {measure_move(cluster, name, client)}")


if __name__ == "__main__":
    main()
