"""A replica that is in sync continues its service, even if the holder dies with the control cluster.

The operator runs `--force-new-cluster`, and nothing else.
"""

import os
import signal

from harness import BASE_PORT, Cluster, report_result, wait_until
from operator_support import destroy_control_disks, force_new_cluster

with Cluster("--control-nodes=1", "--gateways=1", "--hosts=2") as cluster:
    cluster.create_ledger("room", BASE_PORT, "--replicas=1")

    def get_protected_service():
        service = cluster.get_json("service", "get", "room")
        return any(it["state"] == "in_sync" for it in service["replicas"]) and service

    holder = wait_until(get_protected_service, 60)["holder"]
    cluster.run_command("backup", cluster.root / "backup")
    destroy_control_disks(cluster)
    cluster.stop_node(holder["host"], signal.SIGKILL)
    os.kill(holder["pid"], signal.SIGKILL)
    force_new_cluster(cluster, cluster.root / "backup")

    def get_outcome():
        status = cluster.get_json("status")
        if any(it["kind"] == "restore_blocked" for it in status.get("problems", [])):
            return "a wait for --force"
        return status.get("unavailable_service_count") == 0 and "a holder"

    outcome = wait_until(get_outcome, 120)
report_result(outcome == "a holder", f"expected a holder; observed {outcome}")
