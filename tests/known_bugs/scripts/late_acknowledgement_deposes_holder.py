"""A holder that serves clients must not lose its service to a replica that reaches only control.

The holder's host is cut off from control while the replica's host becomes isolated, as one lost
segment would delay it. In the control case the holder answers at once.
"""

import time

from known_support import Outcome, connect_ledger, create_ledger, run_cases
from support import run_lab

DELAY_S = 2


def run_case(name):
    with run_lab() as cluster:
        service = create_ledger(cluster, "--replicas=1")
        holder_host, replica_host = service["holder"]["host"], service["replicas"][0]["host"]
        assert connect_ledger(cluster).verify_request()
        if name == "late":
            cluster.add_partition(f"--from={holder_host}", "--to=control")
        peers = f"--to=gateway,{holder_host}"
        cluster.add_partition(f"--from={replica_host}", peers)
        time.sleep(DELAY_S)
        is_deposed = cluster.get_holder("ledger")["host"] != holder_host
        return Outcome(not is_deposed, f"deposed_count={int(is_deposed)}")


run_cases(run_case, ["prompt"], ["late"], "no failover")
