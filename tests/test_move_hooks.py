"""No move hook is cancelled or split, and a slow hook or handler does not stall the clients."""

import contextlib
import os
import signal
import socket
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from subprocess import CompletedProcess

import pytest

from cluster import Cluster, is_process_running, wait_until
from sidecar_commands import LANGUAGES, build_node_command, build_python_command, wrap_in_sidecar

TIMEOUT_S = 60
# An overdue freeze hook may stall clients for 1.3 s, and a handler that waits for input for 1.4 s.
MAX_STALL_S = 2


class Bank:
    def __init__(self, cluster: Cluster, language: str, directory: Path) -> None:
        self.cluster, self.language, self.directory = cluster, language, directory
        self.name = f"bank-{cluster.allocate_port()}"
        self.stack = contextlib.ExitStack()
        self.longest_stall_s = 0.0

    def start_service(self, scenario: str, has_replica: bool = False) -> None:
        if self.language == "python":
            command = build_python_command(Path(__file__).with_name("hooks_service.py"))
        else:
            command = build_node_command("test/hooks-service.js")
        command = wrap_in_sidecar([*command, scenario, str(self.directory)])
        self.port = self.cluster.create_service(self.name, "tcp", command=command)["tcp"]
        if has_replica:
            self.cluster.run_command("service", "update", self.name, "--replicas=1")

    def connect_client(self) -> socket.socket:
        address = (self.cluster.gateways[0].public_ip, self.port)
        return self.stack.enter_context(socket.create_connection(address, TIMEOUT_S))

    def deposit_amount(self, client: socket.socket, amount: int) -> int:
        start_time = time.monotonic()
        try:
            client.sendall(b"%d" % amount)
            return int(client.recv(100))
        finally:
            self.longest_stall_s = max(self.longest_stall_s, time.monotonic() - start_time)

    def start_move(self, *options: str) -> Future[CompletedProcess[str]]:
        executor = self.stack.enter_context(ThreadPoolExecutor())
        self.stack.callback(self.unblock_service)
        return executor.submit(self.cluster.run_command, "move", self.name, *options, check=False)

    def get_replica_pids(self) -> list[int]:
        return [it["pid"] for it in self.cluster.run_json("service", "get", self.name)["replicas"]]

    def wait_until_blocked(self) -> int:
        """Return the pid of the sidecar whose service is blocked."""
        path = wait_until(lambda: next(self.directory.glob("blocked-*"), None), "the blocked hook")
        return int(path.name.removeprefix("blocked-"))

    def unblock_service(self) -> None:
        (self.directory / "continue").touch()


@pytest.fixture(params=LANGUAGES)
def bank(request: pytest.FixtureRequest, cluster: Cluster, tmp_path: Path) -> Iterator[Bank]:
    created_bank = Bank(cluster, request.param, tmp_path)
    with created_bank.stack:
        yield created_bank


def test_failover_inside_the_drain_hook_loses_nothing(bank: Bank) -> None:
    bank.start_service("slow_drain", has_replica=True)
    client = bank.connect_client()
    assert bank.deposit_amount(client, 100) == 100
    bank.start_move("--max-attempts=1")
    pid = bank.wait_until_blocked()
    time.sleep(0.5)  # Several checkpoints are due meanwhile.
    os.kill(pid, signal.SIGKILL)
    bank.unblock_service()
    assert bank.deposit_amount(client, 1) == 101


def test_drain_hook_that_waits_for_clients_keeps_the_replica(bank: Bank) -> None:
    bank.start_service("waiting_drain", has_replica=True)
    client, replica_pids = bank.connect_client(), bank.get_replica_pids()
    move, total = bank.start_move(), 0
    while not move.done():
        total += 1
        assert bank.deposit_amount(client, 1) == total
    assert "has blocked the replica" in move.result().stdout + move.result().stderr
    assert bank.get_replica_pids() == replica_pids
    os.kill(bank.cluster.get_holder(bank.name)["pid"], signal.SIGKILL)
    assert bank.deposit_amount(client, 1) == total + 1


def test_half_done_drain_hook_is_not_cancelled_and_not_tried_again(bank: Bank) -> None:
    bank.start_service("slow_drain", has_replica=True)
    client = bank.connect_client()
    assert bank.deposit_amount(client, 100) == 100
    assert bank.start_move().result().returncode != 0
    bank.unblock_service()
    wait_until(lambda: bank.deposit_amount(client, 0) == 100, "the end of the hook")
    wait_until(lambda: "in_sync" in str(bank.cluster.run_json("service", "get", bank.name)), "sync")
    result = bank.start_move().result()
    assert "has blocked the replica" in result.stdout + result.stderr
    assert bank.start_move("--force").result().returncode == 0
    assert bank.deposit_amount(client, 1) == 101


@pytest.mark.parametrize("scenario", ["hung_drain", "hung_freeze"])
def test_sigterm_fails_over_if_a_hook_never_ends(bank: Bank, scenario: str) -> None:
    bank.start_service(scenario, has_replica=True)
    client = bank.connect_client()
    assert bank.deposit_amount(client, 100) == 100
    pid = bank.cluster.get_holder(bank.name)["pid"]
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not is_process_running(pid), "the holder to exit", 100)
    assert bank.deposit_amount(client, 1) == 101


@pytest.mark.exclusive
def test_overdue_freeze_hook_ends_while_clients_are_served(bank: Bank) -> None:
    bank.start_service("slow_freeze")
    client = bank.connect_client()
    assert bank.deposit_amount(client, 100) == 100
    move = bank.start_move("--max-attempts=1")
    bank.wait_until_blocked()
    bank.deposit_amount(client, 1)
    assert bank.longest_stall_s < MAX_STALL_S
    assert move.result().returncode != 0
    bank.unblock_service()
    bank.cluster.run_command("move", bank.name)
    assert bank.deposit_amount(client, 1) == 102


@pytest.mark.exclusive
def test_forced_move_serves_clients_until_the_target_has_caught_up(bank: Bank) -> None:
    bank.start_service("late_part")
    client = bank.connect_client()
    assert bank.deposit_amount(client, 1) == 1
    move = bank.start_move("--force", "--max-attempts=1")
    bank.wait_until_blocked()
    assert bank.deposit_amount(client, 1) == 2
    assert bank.longest_stall_s < MAX_STALL_S
    bank.unblock_service()
    assert move.result().returncode == 0
    assert bank.deposit_amount(client, 1) == 3


@pytest.mark.exclusive
def test_forced_move_does_not_wait_for_the_input_that_it_withholds(bank: Bank) -> None:
    bank.start_service("turns")
    clients = [bank.connect_client(), bank.connect_client()]
    assert bank.deposit_amount(clients[1], 1) == 1
    move = bank.start_move("--force")

    def take_turns() -> None:
        for index in range(20 * TIMEOUT_S):
            assert bank.deposit_amount(clients[index % 2], 1) == index + 2
            time.sleep(0.05)

    # The move interrupts the handler that waits for the next turn.
    with pytest.raises(ConnectionError):
        take_turns()
    assert move.result().returncode == 0
    assert bank.longest_stall_s < MAX_STALL_S


def test_forced_move_reports_the_timer_handler_that_it_interrupts(bank: Bank) -> None:
    bank.start_service("hung_timer")
    client = bank.connect_client()
    bank.deposit_amount(client, 1)
    bank.wait_until_blocked()
    assert "1 handlers or holds are interrupted" in bank.start_move("--force").result().stdout
    expected = f"of service {bank.name}, 1 handlers or holds are interrupted"
    wait_until(lambda: expected in bank.cluster.run_command("audit").stdout, "the audit record")
