"""A wrong wall clock on one of three control nodes stops all of control, if that node is the leader.

The leader's clock steps 100 days ahead. It refuses the calls that its two followers forward, but keeps
sending them its log, so they elect no other leader. No call is served, and an exited holder does not restart.
In the control case the same step hits a follower.
"""

import os
import signal
import sys
import time

from history_support import BASE_PORT
from support import run_dev_cluster, wait_until

CONTROL_NODES, OUTAGE_S = ("control-1", "control-2", "control-3"), 30


def run_case(is_leader_stepped):
    """Return the symptom, or None."""
    with run_dev_cluster("--gateways=1", "--hosts=2") as cluster:
        for name in CONTROL_NODES:
            (cluster.directory / f"{name}.clock").write_text("+0\n")
            environment = {
                "LD_PRELOAD": os.environ["FAKETIME_LIBRARY"],
                "FAKETIME_TIMESTAMP_FILE": str(cluster.directory / f"{name}.clock"),
                "FAKETIME_NO_CACHE": "1",
                "DONT_FAKE_MONOTONIC": "1",
            }
            cluster.stop_node(name, signal.SIGTERM)
            cluster.start_node(name, environment)
            time.sleep(3)
        cluster.create_service("ledger", f"--listen=tcp://0.0.0.0:{BASE_PORT}")
        holder_pid, leader = (
            cluster.get_holder("ledger")["pid"],
            cluster.run_command("status")["leader"],
        )
        victim = leader if is_leader_stepped else CONTROL_NODES[1 if leader == "control-3" else 2]

        (cluster.directory / f"{victim}.clock").write_text("+100d\n")
        time.sleep(5)
        os.kill(holder_pid, signal.SIGKILL)

        if wait_until(lambda: cluster.query_ledger("gateway-1", BASE_PORT), OUTAGE_S):
            return None
        status = cluster.run_command("status", timeout_s=5)
        return (
            f"with the clock of only {victim} wrong, an exited holder is still down after {OUTAGE_S} s, "
            f"and status prints {str(status)[:200]}"
        )


control_symptom = run_case(False)
assert not control_symptom, f"the control case failed: {control_symptom}"
print("control case: with a follower's clock 100 days ahead, an exited holder restarts")
if symptom := run_case(True):
    sys.exit(f"FAIL: {symptom}")
print("PASS")
