"""If 9 holders get SIGTERM at once, all move to the only other host.

Each start needs 13 s, and the starts do not compete for anything.
"""

import os
import signal

from harness import BASE_PORT, BINARY, Cluster, report_result, wait_until

SERVICE_COUNT = 9

setting = "--set=control.scheduler.rebalance_delay_ms=0"
with Cluster("--control-nodes=1", "--gateways=1", "--hosts=2", setting) as cluster:
    fault_file = cluster.root / "fault"
    command = ["/bin/sh", "-c", f"[ -e {fault_file} ] && sleep 13; exec {BINARY} example ledger"]
    pids = []
    for index in range(SERVICE_COUNT):
        options = [f"--listen=tcp://0.0.0.0:{BASE_PORT + index}", "--host=host-1"]
        cluster.run_command("service", "create", f"room-{index}", *options, "--", *command)
        pids.append(cluster.get_json("service", "get", f"room-{index}")["holder"]["pid"])
    fault_file.touch()
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not any(os.path.exists(f"/proc/{pid}") for pid in pids), 120)
    moved_count = sum(move["outcome"] == "completed" for move in cluster.get_json("moves", "list"))
report_result(
    moved_count == SERVICE_COUNT, f"expected {SERVICE_COUNT} moves; observed {moved_count=}"
)
