"""A cordoned host whose services have all moved away can be removed without force.

A gateway has crashed. Then: cordon, move, wait 10 s, stop the agent, remove. The control case has no crash.
"""

import signal
import time

from known_support import LISTEN_OPTION, Outcome, connect_ledger, run_cases
from support import run_lab


def run_case(name):
    with run_lab("--control-nodes=1", "--hosts=2") as cluster:
        host = cluster.create_service("ledger", LISTEN_OPTION)["holder"]["host"]
        _clients = [connect_ledger(cluster, f"gateway-{index}") for index in (1, 2)]
        if name != "no fault":
            cluster.stop_node("gateway-2")
        time.sleep(4)
        cluster.run_command("host", "cordon", host)
        assert cluster.run_command("move", "ledger")["outcome"] == "completed"
        time.sleep(10)
        cluster.stop_node(host, signal.SIGTERM)
        if not (refusal := cluster.run_command("host", "remove", host).get("message")):
            return Outcome(True, "removed")
        cluster.run_command("host", "evacuate", host, timeout_s=10)
        time.sleep(8)
        return Outcome(
            False,
            f"{refusal}; after that evacuation: {cluster.run_command('host', 'remove', host)}",
        )


run_cases(run_case, ["no fault"], ["gateway-2 is killed"], "a removal")
