"""If 24 holders get SIGTERM at once, those whose starts fit into the timeout move.

Each start needs 1.5 s of one shared resource, modelled as turns under a lock. One batch of 8 takes
12 s, so the first two batches fit.
"""

import os
import signal
import sys

from harness import BASE_PORT, BINARY, Cluster, report_result, wait_until

SERVICE_COUNT, EXPECTED_COUNT = 24, 16
START_SCRIPT = """
import fcntl, os, sys, time
if os.path.exists(sys.argv[1]):
    with open(sys.argv[1]) as lock:
        for _ in range(15):
            fcntl.flock(lock, fcntl.LOCK_EX)
            time.sleep(0.1)
            fcntl.flock(lock, fcntl.LOCK_UN)
            time.sleep(0.01)
os.execv(sys.argv[2], sys.argv[2:])
"""

setting = "--set=control.scheduler.rebalance_delay_ms=0"
with Cluster("--control-nodes=1", "--gateways=1", "--hosts=2", setting) as cluster:
    lock_file = cluster.root / "lock"
    command = [sys.executable, "-S", "-c", START_SCRIPT, lock_file, BINARY, "example", "ledger"]
    pids = []
    for index in range(SERVICE_COUNT):
        options = [f"--listen=tcp://0.0.0.0:{BASE_PORT + index}", "--host=host-1"]
        cluster.run_command("service", "create", f"room-{index}", *options, "--", *command)
        pids.append(cluster.get_json("service", "get", f"room-{index}")["holder"]["pid"])
    lock_file.touch()
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not any(os.path.exists(f"/proc/{pid}") for pid in pids), 120)
    moved_count = sum(move["outcome"] == "completed" for move in cluster.get_json("moves", "list"))
report_result(
    moved_count >= EXPECTED_COUNT, f"expected {EXPECTED_COUNT} moves; observed {moved_count=}"
)
