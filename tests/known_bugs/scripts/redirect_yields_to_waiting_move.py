"""A gateway that is cut off from control must follow a move, also if another move needs the source's address."""

import time

from known_support import LISTEN_OPTION, block_peer, check_connection, connect_ledger, run_cases
from support import run_lab


def run_case(name):
    with run_lab("--pool-size=2") as cluster:
        source_host = cluster.create_service("ledger", LISTEN_OPTION)["holder"]["host"]
        client = connect_ledger(cluster)
        cluster.run_lab_command("partition", "--from=gateway-1", "--to=control")
        with block_peer(cluster, source_host, "gateway-1"):
            cluster.run_command("move", "ledger")
            if name == "a second move waits":
                cluster.run_command("move", "ledger", timeout_s=120)
            time.sleep(2)
        return check_connection(client, 30)


run_cases(run_case, ["one move"], ["a second move waits"], "a reply on the established connection")
