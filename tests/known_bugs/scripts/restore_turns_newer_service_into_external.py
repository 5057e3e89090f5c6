"""After a disaster restore, the operator's service file can be applied.

Service room is newer than the backup, and its host dies together with the control node. The restore cannot know its
command, but it must not record it as a service of an orchestrator. In the control case the host survives.
"""

import json
import os
import signal

from operator_support import destroy_control_disks, force_new_cluster
from support import BASE_PORT, poll_until, report_result, run_dev_cluster

from cluster import SPLICE_BINARY


def apply_after_restore(is_host_lost):
    with run_dev_cluster("--control-nodes=1", "--gateways=1", "--hosts=2") as cluster:
        cluster.run_command("backup", cluster.directory / "backup")
        service = {
            "name": "room",
            "host": "host-1",
            "listen": [f"tcp://0.0.0.0:{BASE_PORT}"],
            "command": [SPLICE_BINARY, "example", "ledger"],
        }
        services_file = cluster.directory / "services.json"
        services_file.write_text(json.dumps({"services": [service]}))
        cluster.run_command("apply", "--wait", "-f", services_file)
        pid = cluster.run_json("service", "get", "room", check=False)["holder"]["pid"]
        destroy_control_disks(cluster)
        if is_host_lost:
            cluster.get_node("host-1").kill()
            os.kill(pid, signal.SIGKILL)
        force_new_cluster(cluster, cluster.directory / "backup")
        assert poll_until(
            lambda: "adopt the live holders" in cluster.run_command("audit").stdout, 40
        )
        return cluster.run_command("apply", "-f", services_file, check=False).stderr.strip()


assert not apply_after_restore(False), "control case: apply failed"
print("control case: the file applies")
error = apply_after_restore(True)
report_result(not error, f"expected that the file applies; observed {error!r}")
