"""A gateway that returns to release 0.4.0 never becomes ready, although the `udp://` URL was removed as CHANGELOG.md says."""

import os
import signal
import time

from operator_support import BASE_PORT, Cluster, enter_private_network, report_result, wait_until


def roll_back_gateway(removed_url):
    """Returns the reply of an unrelated service through the gateway, after `removed_url` was removed from another."""
    with Cluster("--control-nodes=1") as cluster:
        cluster.create_ledger("game", BASE_PORT, "--listen", removed_url)
        cluster.create_ledger("other", BASE_PORT + 1)
        cluster.run_command("service", "update", "game", "--listen", f"tcp://0.0.0.0:{BASE_PORT}")
        time.sleep(3)
        assert "udp://" not in cluster.run_command("--json", "service", "list").stdout
        cluster.stop_node("gateway-1", signal.SIGTERM)
        cluster.nodes["gateway-1"]["command"][0] = os.environ["SPLICE_PREVIOUS_BINARY"]
        cluster.start_node("gateway-1", wait=False)
        return (
            wait_until(lambda: cluster.connect_client(BASE_PORT + 1).send_request(), 20)
            or "connection refused for 20 s"
        )


enter_private_network()
reply = roll_back_gateway(f"ws://0.0.0.0:{BASE_PORT + 2}")
assert reply.endswith("ping"), f"control case: {reply}"
print("control case: after the removal of a ws:// URL, the gateway of 0.4.0 serves")
reply = roll_back_gateway(f"udp://0.0.0.0:{BASE_PORT + 2}")
report_result(
    reply.endswith("ping"),
    f"after the removal of a udp:// URL, a client of the gateway of 0.4.0 gets: {reply}",
)
