"""A move hook that takes long, or never ends, does not cost a service its replica."""

import os
import select
import signal

import pytest

from test_move_hooks import Bank, bank

__all__ = ["bank"]
pytestmark = pytest.mark.full_matrix


@pytest.mark.parametrize("scenario", ["slow_drain", "slow_freeze"])
def test_slow_hook_keeps_the_replica(bank: Bank, scenario: str) -> None:
    bank.start_service(scenario, has_replica=True)
    client, replica_pids = bank.connect_client(), bank.get_replica_pids()
    assert bank.deposit_amount(client, 100) == 100
    move = bank.start_move("--max-attempts=1")
    holder_pid = bank.wait_until_blocked()
    client.sendall(b"1")
    # No output is confirmed inside the hook, also after the 5 s that a handler gets.
    assert not select.select([client], [], [], 7)[0]
    bank.unblock_service()
    assert int(client.recv(100)) in (1, 101)
    assert move.result().returncode != 0
    assert bank.get_replica_pids() == replica_pids
    os.kill(holder_pid, signal.SIGKILL)
    assert bank.deposit_amount(client, 1) == 102


@pytest.mark.parametrize("scenario", ["hung_drain", "hung_freeze"])
def test_replica_takes_over_from_a_hook_that_never_ends(bank: Bank, scenario: str) -> None:
    bank.start_service(scenario, has_replica=True)
    client, [replica_pid] = bank.connect_client(), bank.get_replica_pids()
    assert bank.deposit_amount(client, 100) == 100
    move = bank.start_move()
    bank.wait_until_blocked()
    assert bank.deposit_amount(client, 1) == 101
    assert move.result().returncode != 0
    assert bank.cluster.get_holder(bank.name)["pid"] == replica_pid
