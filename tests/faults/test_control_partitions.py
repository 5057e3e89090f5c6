"""P6, P7: a gateway or holder that is cut off only from control keeps its clients."""

import contextlib
import itertools
import os
import signal
import socket
from collections.abc import Callable, Iterator
from pathlib import Path

from cluster import is_process_running, wait_until
from faults.scenario import LAB_OPTIONS
from faults.service import LedgerService
from faults.test_replicas import drop_host_input
from lab import run_lab

OPTIONS = [*LAB_OPTIONS, "--control-nodes=1"]


@contextlib.contextmanager
def connect_client(service: LedgerService) -> Iterator[Callable[[], None]]:
    """Yield a function that requires the next reply on one connection of the first gateway."""
    address = (service.cluster.gateways[0].public_ip, service.endpoint.ports["tcp"])
    totals = itertools.count(1)
    with socket.create_connection(address, 40) as client, client.makefile("rb") as lines:

        def check_reply() -> None:
            client.sendall(b"request\n")
            assert int(lines.readline().split()[2]) == next(totals)

        check_reply()
        yield check_reply


def wait_for_exit(pid: int) -> None:
    wait_until(lambda: not is_process_running(pid), f"the exit of {pid}")


def test_gateway_follows_a_move_in_a_link_outage_and_a_promotion(tmp_path: Path) -> None:
    with run_lab(tmp_path, *OPTIONS) as lab:
        service = LedgerService(lab, "ledger")
        lab.run_command("service", "update", "ledger", "--replicas=1")
        source_ip = service.read_route()["holder"]["private_address"].rpartition(":")[0]
        with connect_client(service) as check_reply:
            lab.add_partition("--from=gateway-1", "--to=control")
            drop_host_input(lab, "gateway-1", f"ip saddr {source_ip}")
            service.run_move()
            drop_host_input(lab, "gateway-1", None)
            check_reply()
            wait_until(lambda: not service.read_route()["unprotected_reason"], "a replica in sync")
            os.kill(service.read_route()["holder"]["pid"], signal.SIGKILL)
            check_reply()


def test_holder_learns_that_its_replica_is_dropped(tmp_path: Path) -> None:
    with run_lab(tmp_path, *OPTIONS) as lab:
        service = LedgerService(lab, "ledger")
        with connect_client(service) as check_reply:
            for should_kill in (False, True):
                lab.run_command("service", "update", "ledger", "--replicas=1")
                route = service.read_route()
                lab.add_partition(f"--from={route['holder']['host']}", "--to=control")
                if should_kill:
                    os.kill(route["replicas"][0]["pid"], signal.SIGKILL)
                else:
                    lab.run_command("service", "update", "ledger", "--replicas=0")
                wait_for_exit(route["replicas"][0]["pid"])
                check_reply()
                lab.heal_partitions()
