"""A gateway of release 0.4.0 that joins after a ban must not serve the banned client."""

from gateway_support import start_cluster
from support import poll_until, report_result

from cluster import PREVIOUS_BINARY, wait_until
from test_bans import is_admitted

BANNED_IP = "127.0.3.1"

with start_cluster() as cluster:
    [gateway], port = cluster.gateways, cluster.create_service("game", "tcp")["tcp"]
    cluster.run_command("ban", "add", BANNED_IP)
    wait_until(lambda: not is_admitted(cluster, BANNED_IP, port), "the ban of the control case")
    gateway.kill()
    gateway.command[0] = PREVIOUS_BINARY
    cluster.restart_node(gateway)
    is_served = bool(poll_until(lambda: is_admitted(cluster, BANNED_IP, port), 30))
report_result(not is_served, f"expected a refusal; observed {is_served=}")
