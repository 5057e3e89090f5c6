"""A replica that is in sync continues its service, even if the holder dies with the control cluster.

The operator runs `--force-new-cluster`, and nothing else.
"""

import os
import signal

from operator_support import destroy_control_disks, force_new_cluster
from support import BASE_PORT, poll_until, report_result, run_dev_cluster

from cluster import LEDGER_COMMAND

with run_dev_cluster("--control-nodes=1", "--gateways=1", "--hosts=2") as cluster:
    listen = f"--listen=tcp://0.0.0.0:{BASE_PORT}"
    cluster.run_command("service", "create", "room", listen, "--replicas=1", "--", *LEDGER_COMMAND)

    def get_protected_service():
        service = cluster.run_json("service", "get", "room", check=False)
        return any(it["state"] == "in_sync" for it in service["replicas"]) and service

    holder = poll_until(get_protected_service, 60)["holder"]
    cluster.run_command("backup", cluster.directory / "backup")
    destroy_control_disks(cluster)
    cluster.get_node(holder["host"]).kill()
    os.kill(holder["pid"], signal.SIGKILL)
    force_new_cluster(cluster, cluster.directory / "backup")

    def get_outcome():
        status = cluster.run_json("status", check=False)
        if any(it["kind"] == "restore_blocked" for it in status.get("problems", [])):
            return "a wait for --force"
        return status.get("unavailable_service_count") == 0 and "a holder"

    outcome = poll_until(get_outcome, 120)
report_result(outcome == "a holder", f"expected a holder; observed {outcome}")
