"""A disaster restore puts a gateway back on the roster that was removed after the backup, although every gateway knows better.

Control records a loss of its clients that never happened, and the takeover after a host's loss waits for it.
"""

import os
import signal
import time

from operator_support import BASE_PORT, Cluster, enter_private_network, report_result, wait_until


def lose_host_after_restore(is_removal_in_backup):
    """Returns whether the service restarts within 30 s, and the audit entries about lost clients."""
    with Cluster("--control-nodes=1", "--gateways=3") as cluster:
        cluster.create_ledger("chat", BASE_PORT, "--host", "host-1")
        backup_file = cluster.take_backup()
        cluster.stop_node("gateway-3", signal.SIGTERM)
        cluster.run_command("gateway", "remove", "gateway-3")
        time.sleep(1)
        if is_removal_in_backup:
            cluster.take_backup()
        cluster.restore_after_disaster(backup_file)
        time.sleep(5)
        pid = cluster.get_holder("chat")["pid"]
        cluster.stop_node("host-1")
        os.kill(pid, signal.SIGKILL)
        has_restarted = wait_until(
            lambda: (cluster.get_holder("chat") or {}).get("host") not in (None, "host-1"), 30, 0.5
        )
        return bool(has_restarted), [
            entry["action"]
            for entry in cluster.get_json("audit")
            if "presumed lost" in entry["action"]
        ]


enter_private_network()
result = lose_host_after_restore(is_removal_in_backup=True)
assert result == (True, []), f"control case: {result}"
print("control case: with the removal in the backup, the service restarts")
has_restarted, entries = lose_host_after_restore(is_removal_in_backup=False)
report_result(
    has_restarted and not entries,
    f"the service of a lost host restarts within 30 s: {has_restarted}; the audit trail has {entries}",
)
