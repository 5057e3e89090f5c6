"""A policy that readdresses also changes the address of a replica, which stays in sync."""

import os
import random
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from cluster import wait_until
from faults.load import run_checked_load
from faults.scenario import LAB_OPTIONS, check_nodes_running
from faults.service import LedgerService
from lab import Lab, run_lab

CHANGE_COUNT = 5
FAILOVER_COUNT = 4
INTERVAL_S = 0.3


def list_addresses(lab: Lab, host: str) -> set[str]:
    """Return the IP addresses in the network namespace of `host`."""
    command = [
        "nsenter",
        f"--target={lab.get_node(host).pid}",
        "--net",
        "ip",
        "-oneline",
        "address",
    ]
    lines = subprocess.check_output(command, text=True, timeout=30).splitlines()
    return {line.split()[3].partition("/")[0] for line in lines}


def wait_for_address_change(lab: Lab, service: LedgerService, host_addresses: set[str]) -> Any:
    """Wait until the same replica has lost its address, and return the service's route."""
    before = wait_until(lambda: find_protected_route(service), "a replica in sync")
    replica = before["replicas"][0]
    old_addresses = list_addresses(lab, replica["host"])

    def find_changed_route() -> Any:
        route = service.read_route()
        assert [(it["instance_id"], it["state"]) for it in route["replicas"]] == [
            (replica["instance_id"], "in_sync")
        ]
        assert route["holder"]["instance_id"] == before["holder"]["instance_id"]
        addresses = list_addresses(lab, replica["host"]) - host_addresses
        return route if addresses and addresses.isdisjoint(old_addresses) else None

    return wait_until(find_changed_route, "the removal of the replica's old address")


def find_protected_route(service: LedgerService) -> Any:
    route = service.read_route()
    return None if route["unprotected_reason"] else route


def wait_for_promotion(service: LedgerService, replica_id: str) -> None:
    wait_until(lambda: service.read_route()["holder"]["instance_id"] == replica_id, "a failover")


def test_policy_changes_the_address_of_a_replica_that_stays_in_sync(tmp_path: Path) -> None:
    generator = random.Random(0)
    with run_lab(tmp_path, *LAB_OPTIONS) as lab:
        host_addresses = {it for agent in lab.agents for it in list_addresses(lab, agent.name)}
        service = LedgerService(lab, "ledger")
        lab.run_command("service", "update", service.name, "--replicas=1")
        with run_checked_load(service) as load:
            lab.run_command("reshuffle", "policy", f"--interval={INTERVAL_S}", "--mode=readdress")
            for _ in range(CHANGE_COUNT):
                wait_for_address_change(lab, service, host_addresses)
            for _ in range(FAILOVER_COUNT):
                route = wait_for_address_change(lab, service, host_addresses)
                time.sleep(generator.uniform(0, 2 * INTERVAL_S))
                os.kill(route["holder"]["pid"], signal.SIGKILL)
                wait_for_promotion(service, route["replicas"][0]["instance_id"])
                load.wait_for_progress()
            assert wait_for_address_change(lab, service, host_addresses)["generation"] == 1
        check_nodes_running(lab)
