"""Count the live holders and replicas that short stalls of processes or whole hosts replace.

Usage: SPLICE_BINARY=... slow_hosts.py process|host SEED

Eight replicated services each get 50 requests a second. For 40 s, one instance or one host with its
agent is stopped for 50 to 900 ms every second. Nothing fails, so every replacement is needless.
"""

import random
import signal
import socket
import sys
import tempfile
import threading
import time
from functools import partial
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))
from cluster import Cluster, run_dev_cluster, wait_until
from test_failover import send_signal

SERVICE_NAMES = [f"ledger{index}" for index in range(8)]
STALL_COUNT = 40


def send_requests(address: tuple[str, int]) -> None:
    with socket.create_connection(address) as client:
        while client.send(b"request\n") and client.recv(100):
            time.sleep(0.02)


def list_protected_services(cluster: Cluster) -> list[Any]:
    def get_service(name: str) -> Any:
        service = cluster.run_json("service", "get", name)
        return None if service["unprotected_reason"] else service

    return [wait_until(partial(get_service, name), "a replica") for name in SERVICE_NAMES]


def list_instances(services: list[Any]) -> list[Any]:
    return [instance for it in services for instance in (it["holder"], *it["replicas"])]


def main() -> None:
    scope, generator = sys.argv[1], random.Random(int(sys.argv[2]))
    with tempfile.TemporaryDirectory() as directory, run_dev_cluster(Path(directory)) as cluster:
        for name in SERVICE_NAMES:
            address = (cluster.gateways[0].public_ip, cluster.create_service(name, "tcp")["tcp"])
            cluster.run_command("service", "update", name, "--replicas=1")
            threading.Thread(target=send_requests, args=(address,), daemon=True).start()
        time.sleep(6)
        instance_ids = set[str]()
        for _ in range(STALL_COUNT):
            instances = list_instances(list_protected_services(cluster))
            instance_ids.update(it["instance_id"] for it in instances)
            victim = generator.choice(instances)
            pids = [victim["pid"]]
            if scope == "host":
                pids = [it["pid"] for it in instances if it["host"] == victim["host"]]
                pids.append(cluster.get_node(victim["host"]).pid)
            duration_s = 0.05 * 18 ** generator.random()
            send_signal(pids, signal.SIGSTOP)
            time.sleep(duration_s)
            send_signal(pids, signal.SIGCONT)
            time.sleep(1 - duration_s)
        services = list_protected_services(cluster)
        instance_ids.update(it["instance_id"] for it in list_instances(services))
        failover_count = sum(it["failover_count"] for it in services)
        drop_count = len(instance_ids) - 2 * len(services) - failover_count
        print(f"{scope}: {drop_count} dropped replicas, {failover_count} failovers", flush=True)
        threading.excepthook = lambda _: None


if __name__ == "__main__":
    main()
