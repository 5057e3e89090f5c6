"""A server whose first file appears during a short outage of its agent restarts empty elsewhere, and no loss is recorded.

Redis confirms SAVE while the agent is stopped, and crashes 2 s later. The agent returns after 12 s in all.
In the control case Redis has also saved before the outage.
"""

import time

from connectors_support import ServerCluster, kill_processes
from files_support import *
from harness import BASE_PORT


def list_losses(has_earlier_file):
    with ServerCluster("--gateways=1", "--hosts=2") as cluster:
        cluster.create_server(
            "store", BASE_PORT, ["redis-server", "--port", "{port}", "--protected-mode", "no"]
        )
        assert cluster.query_redis(BASE_PORT, "SAVE" if has_earlier_file else "PING")
        time.sleep(3)
        holder = cluster.get_holder("store")
        cluster.stop_node(holder["host"])
        assert (
            cluster.query_redis(BASE_PORT, "SET", "key", "saved")
            == cluster.query_redis(BASE_PORT, "SAVE")
            == "OK"
        )
        time.sleep(2)
        kill_processes([holder["pid"]])
        time.sleep(10)
        cluster.start_node(holder["host"])
        cluster.wait_for_new_holder("store", holder)
        time.sleep(3)
        value = cluster.query_redis(BASE_PORT, "GET", "key")
        is_recorded = "without its files" in cluster.run_command("audit").stdout
        cluster.run_command("service", "delete", "store")
        time.sleep(1)
        return [
            f"GET returned {value}, and the loss is {'' if is_recorded else 'not '}recorded"
        ] * (value != "saved")


assert not list_losses(has_earlier_file=True)
print("control case passed")
report_failures(list_losses(has_earlier_file=False), "the restart kept the first file")
