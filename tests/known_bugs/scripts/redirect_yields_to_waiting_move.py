"""A gateway that is cut off from control must follow a move, also if another move needs the source's address."""

import time

from known_support import block_peer, check_connection, connect_ledger, create_ledger, run_cases
from support import run_lab


def run_case(name):
    with run_lab("--pool-size=2") as cluster:
        source_host = create_ledger(cluster)["holder"]["host"]
        client = connect_ledger(cluster)
        cluster.add_partition("--from=gateway-1", "--to=control")
        with block_peer(cluster, source_host, "gateway-1"):
            cluster.run_json("move", "ledger", check=False)
            if name == "a second move waits":
                cluster.run_json("move", "ledger", "--timeout=120", check=False)
            time.sleep(2)
        return check_connection(client, 30)


run_cases(run_case, ["one move"], ["a second move waits"], "a reply on the established connection")
