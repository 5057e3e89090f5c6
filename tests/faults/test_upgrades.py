"""A gateway upgrade that succeeds or fails at each handover step, under load on every scheme."""

import contextlib
import os
import signal
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster import wait_until
from faults.handover import STEP_BREAKPOINTS, hold_handover
from faults.history import QUIC_KINDS, Outage
from faults.scenario import Scenario, run_scenario
from gateway_upgrade import COMMIT_NUMBER, inject_fault


def upgrade_twice(scenario: Scenario, stack: contextlib.ExitStack) -> None:
    for worker_count in (3, 1):
        with scenario.upgrader.change_config({"worker_count": worker_count}):
            scenario.upgrader.upgrade_gateway()


def upgrade_without_quorum(scenario: Scenario, stack: contextlib.ExitStack) -> None:
    for node in scenario.lab.control_nodes:
        node.kill()
        stack.callback(scenario.lab.restart_node, node)
    scenario.upgrader.upgrade_gateway()


def kill_successor_before_commit(scenario: Scenario, stack: contextlib.ExitStack) -> None:
    wrapper = inject_fault("sendmsg", COMMIT_NUMBER, "error=EIO:signal=KILL")
    scenario.upgrader.expect_failure(wrapper)


def kill_successor_after_commit(scenario: Scenario, stack: contextlib.ExitStack) -> None:
    gateway = scenario.upgrader.gateway
    scenario.upgrader.upgrade_gateway()
    kill_time = time.monotonic()
    gateway.kill()
    scenario.lab.restart_node(gateway)
    wait_until(gateway.is_ready, "the restarted gateway")
    scenario.record_outages(Outage(gateway.name, kill_time, time.monotonic()))


def kill_predecessor_after_commit(scenario: Scenario, stack: contextlib.ExitStack) -> None:
    gateway = scenario.upgrader.gateway
    predecessor_pid = scenario.upgrader.upgrade_without_quic()
    kill_time = time.monotonic()
    os.kill(predecessor_pid, signal.SIGKILL)
    gateway.restart_count += 1  # Makes the QUIC clients reconnect.
    scenario.record_outages(Outage(gateway.name, kill_time, time.monotonic(), QUIC_KINDS))


# Each function gets a stack that unwinds once all clients have made progress.
UPGRADES: dict[str, Callable[[Scenario, contextlib.ExitStack], None]] = {
    "twice": upgrade_twice,
    "without_quorum": upgrade_without_quorum,
    "successor_killed_before_commit": kill_successor_before_commit,
    "successor_killed_after_commit": kill_successor_after_commit,
    "predecessor_killed_after_commit": kill_predecessor_after_commit,
}


@pytest.mark.full_matrix
@pytest.mark.parametrize("upgrade", UPGRADES)
@pytest.mark.parametrize("step", STEP_BREAKPOINTS)
def test_promises_hold_during_an_upgrade(
    step: str, upgrade: str, io_path: str, tmp_path: Path
) -> None:
    with run_scenario(tmp_path, io_path) as scenario, contextlib.ExitStack() as stack:
        with hold_handover(scenario.lab, scenario.service, step):
            UPGRADES[upgrade](scenario, stack)
        scenario.load.wait_for_progress()
