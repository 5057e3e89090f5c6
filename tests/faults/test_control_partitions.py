"""P6, P7: a gateway or holder that is cut off only from control keeps its clients."""

import contextlib
import itertools
import os
import signal
import socket
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from cluster import is_process_running, wait_until
from faults.scenario import LAB_OPTIONS
from faults.service import LedgerService
from faults.test_replicas import drop_host_input
from lab import run_lab
from test_finish import Match, assert_clean_close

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


@pytest.mark.parametrize("is_terminating", [False, True])
def test_source_redirects_after_its_retire_timeout_or_sigterm(
    tmp_path: Path, is_terminating: bool
) -> None:
    with run_lab(tmp_path, *OPTIONS, "--set=agent.retire_timeout_ms=4000") as lab:
        service = LedgerService(lab, "ledger")
        source = service.read_route()["holder"]
        with connect_client(service) as check_reply:
            lab.add_partition("--from=gateway-1", "--to=control")
            source_ip = source["private_address"].rpartition(":")[0]
            drop_host_input(lab, "gateway-1", f"ip saddr {source_ip}")
            if is_terminating:
                os.kill(source["pid"], signal.SIGTERM)
            else:
                service.run_move()
            lab.wait_for_new_holder("ledger", source)
            # The outage outlasts the ordinary redirect, and the agent's timeouts.
            time.sleep(6)
            drop_host_input(lab, "gateway-1", None)
            check_reply()
        lab.heal_partitions()
        wait_for_exit(source["pid"])


def test_gateway_learns_the_holder_from_a_peer_after_the_source_has_exited(tmp_path: Path) -> None:
    with run_lab(tmp_path, "--control-nodes=1", "--pool-size=2") as lab:
        service = LedgerService(lab, "ledger")
        source = service.read_route()["holder"]
        with connect_client(service) as check_reply:
            lab.add_partition("--from=gateway-1", "--to=control")
            source_ip = source["private_address"].rpartition(":")[0]
            drop_host_input(lab, "gateway-1", f"ip saddr {source_ip}")
            service.run_move()
            # With so few addresses, a waiting move ends the source's redirect.
            service.run_move("--no-wait")
            wait_for_exit(source["pid"])
            drop_host_input(lab, "gateway-1", None)
            check_reply()


def test_match_stays_finished_after_the_loss_of_its_host(tmp_path: Path) -> None:
    with run_lab(tmp_path, *OPTIONS) as lab:
        match = Match(lab)
        host = lab.get_holder(match.name)["host"]
        with match.connect_websocket() as client:
            lab.add_partition(f"--from={host}", "--to=control")
            client.send("context.send(stream, 'score'), context.finish_service()")
            assert_clean_close(client, "score")
        os.kill(match.pid, signal.SIGKILL)
        match.wait_for_removal()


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


def test_emptied_host_can_be_removed_after_a_gateway_has_crashed(tmp_path: Path) -> None:
    with run_lab(tmp_path, *OPTIONS) as lab:
        service = LedgerService(lab, "ledger")
        host = service.read_route()["holder"]["host"]
        with connect_client(service):
            lab.gateways[0].kill()
            lab.run_command("host", "cordon", host)
            service.run_move()
            agent_pid = lab.get_node(host).pid
            os.kill(agent_pid, signal.SIGTERM)
            wait_until(lambda: not is_process_running(agent_pid), "the agent to exit", 60)
            lab.run_command("host", "remove", host)
