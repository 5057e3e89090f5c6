"""`restore` and `service create --template` add a `udp://` URL while a gateway runs release 0.4.0.

That gateway then applies no further change of the map, and no takeover of any service can finish.
"""

import os
import signal
import sys
import time

from operator_support import (
    BASE_PORT,
    BINARY,
    Cluster,
    enter_private_network,
    report_result,
    wait_until,
)

UDP_URL = f"udp://0.0.0.0:{BASE_PORT + 1}"
LEDGER_COMMAND = [BINARY, "example", "ledger"]


def crash_service_after(method):
    """Adds a UDP service by `method`, and returns whether an unrelated service then recovers from a crash."""
    with Cluster("--control-nodes=1") as cluster:
        cluster.create_ledger("other", BASE_PORT)
        port_range = f"{BASE_PORT + 2}-{BASE_PORT + 9}"
        cluster.run_command(
            "template",
            "set",
            "match",
            "--listen",
            "udp://0.0.0.0:{port}",
            "--ports",
            port_range,
            "--",
            *LEDGER_COMMAND,
        )
        cluster.run_command("service", "create", "game", "--listen", UDP_URL, "--", *LEDGER_COMMAND)
        backup_file = cluster.take_backup()
        cluster.run_command("service", "delete", "game")
        time.sleep(2)
        cluster.stop_node("gateway-1", signal.SIGTERM)
        cluster.nodes["gateway-1"]["command"][0] = os.environ["SPLICE_PREVIOUS_BINARY"]
        cluster.start_node("gateway-1")
        time.sleep(1)
        arguments = {
            "create": ["service", "create", "game", "--listen", UDP_URL, "--", *LEDGER_COMMAND],
            "restore": ["restore", "--no-wait", backup_file],
            "template": ["service", "create", "match-1", "--template", "match"],
        }[method]
        result = cluster.run_command("--timeout=5", *arguments, check=False)
        print(
            f"{method}: exit status {result.returncode}: {result.text.splitlines()[-1]}",
            file=sys.stderr,
        )
        os.kill(cluster.get_holder("other")["pid"], signal.SIGKILL)
        time.sleep(1)

        def is_served():
            client = cluster.connect_client(BASE_PORT)
            client.connection.settimeout(2)
            return client.send_request().endswith("ping")

        return bool(wait_until(is_served, 20))


enter_private_network()
assert crash_service_after("create"), "control case: the service did not recover"
print("control case: `service create --listen udp://` is refused, and the gateway follows the map")
failed_methods = [method for method in ["restore", "template"] if not crash_service_after(method)]
report_result(
    not failed_methods,
    f"the gateway of 0.4.0 does not reach a restarted TCP service for 20 s after these commands: {failed_methods}",
)
