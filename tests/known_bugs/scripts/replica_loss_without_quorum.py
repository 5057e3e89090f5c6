"""The loss of a replica must not stop a healthy holder that all gateways reach.

By default, only the holder's host is cut off from control. Control has a quorum, learns of the replica's exit from its
agent, and reaches the gateways, which reach the holder. With the argument `no_quorum`, two of three control nodes are killed instead.
A service without a replica keeps serving in both situations.
"""

import os
import signal
import sys
import time

from known_support import check_connection, connect_ledger, create_ledger, run_cases
from support import run_lab


def run_case(name):
    with run_lab() as cluster:
        service = create_ledger(cluster, "--replicas=1")
        client = connect_ledger(cluster)
        if "control unreachable" in name:
            if "with_quorum" not in sys.argv:
                cluster.get_node("control-1").kill()
                cluster.get_node("control-2").kill()
            else:
                cluster.add_partition(f"--from={service['holder']['host']}", "--to=control")
        time.sleep(2)
        assert client.verify_request(), client.error
        if "replica killed" in name:
            os.kill(service["replicas"][0]["pid"], signal.SIGKILL)
            time.sleep(0.1)
        return check_connection(client, 45)


run_cases(
    run_case,
    ["replica killed", "control unreachable"],
    ["control unreachable, replica killed"],
    "a reply within 45 s",
)
