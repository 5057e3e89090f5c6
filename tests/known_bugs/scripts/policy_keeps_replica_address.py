"""A reshuffle policy with `--mode readdress` changes a replica's address too.

A replica has one address for its lifetime, so its instance id stands for that.
"""

from harness import BASE_PORT, Cluster, report_result, wait_until

with Cluster("--control-nodes=1", "--gateways=1", "--hosts=3") as cluster:

    def get_service():
        return cluster.get_json("service", "get", "game")

    def get_replica_id():
        return wait_until(lambda: get_service()["replicas"])[0]["instance_id"]

    cluster.create_ledger("game", BASE_PORT, "--replicas=1")
    replica_id = get_replica_id()
    cluster.run_command("reshuffle", "policy", "--interval=3", "--mode=readdress")
    for _ in range(2):
        address = get_service()["holder"]["private_address"]
        wait_until(lambda old=address: get_service()["holder"]["private_address"] != old, 120)
    is_kept = get_replica_id() == replica_id
report_result(not is_kept, f"expected a new address of the replica; observed {is_kept=}")
