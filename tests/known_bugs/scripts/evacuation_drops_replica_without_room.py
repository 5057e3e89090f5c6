"""An unforced evacuation must not succeed by dropping a replica for which no host has room.

Three hosts have two instance slots each. The control case leaves room for every replica.
"""

from harness import BASE_PORT, Cluster, report_result, wait_until

OPTIONS = ["--control-nodes=1", "--gateways=1", "--hosts=3", "--set=agent.max_instances=2"]
OPTIONS.append("--set=control.scheduler.queue_timeout_ms=3000")


def is_protection_lost(service_count: int) -> bool:
    with Cluster(*OPTIONS) as cluster:
        for index in range(service_count):
            host_option = f"--host=host-{index % 2 + 1}"
            cluster.create_ledger(f"game-{index}", BASE_PORT + index, host_option)
        for index in range(service_count):
            cluster.run_command("service", "update", f"game-{index}", "--replicas=1")
        result = cluster.run_command("host", "evacuate", "host-3", check=False)
        is_protected = wait_until(
            lambda: cluster.get_json("status")["unprotected_service_count"] == 0, 10
        )
        return result.returncode == 0 and not is_protected


assert not is_protection_lost(2), "control case: a service stays unprotected"
is_lost = is_protection_lost(3)
report_result(not is_lost, f"expected a failed evacuation or a new replica; observed {is_lost=}")
