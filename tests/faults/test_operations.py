"""Each operator's procedure and each flood overlaps with each long fault."""

import contextlib
import os
import signal
from pathlib import Path

import pytest

from cluster import wait_until
from faults.checks import check_stall
from faults.scenario import PARTITIONS, Scenario, run_scenario
from floods import FLOOD_KINDS, run_flood
from node_maintenance import reload_node, rotate_authority, set_key

pytestmark = pytest.mark.full_matrix

# These leave the data path intact, so the bound on the stall applies.
CONTROL_FAULTS = ["none", "leader-kill", "control-kill", "control-partition", "source_agent-kill"]
FAULTS = [
    *CONTROL_FAULTS,
    *(f"{it}-{fault}" for it in ("gateway", "source") for fault in ("kill", "pause", "partition")),
    *PARTITIONS,
]
TRIAL_OPTION = "--set=control.scheduler.min_healthy_ms=2000"


def run_upgrades(scenario: Scenario, fault: str) -> None:
    scenario.upgrader.upgrade_gateway()
    with scenario.inject_fault(fault):
        if fault not in ("gateway-kill", "gateway-pause"):
            scenario.upgrader.upgrade_gateway()
    scenario.upgrader.upgrade_gateway()


def run_rollout(scenario: Scenario, fault: str) -> None:
    """The fault may halt the rollout. A second one must then deploy the revision."""
    lab = scenario.lab
    for name in ("recorded", "ledger"):
        lab.run_command("service", "update", name, "--env=BUILD=second")
    lab.run_command("rollout", "start", "--no-wait")
    scenario.run_fault(fault)
    if lab.run_command("rollout", "status", check=False).returncode != 0:
        assert fault != "none", "the rollout failed without a fault"
        scenario.load.wait_for_progress()
        lab.run_command("rollout", "start")
    environment = Path(f"/proc/{lab.get_holder('recorded')['pid']}/environ").read_bytes()
    assert b"BUILD=second" in environment.split(b"\0")
    lab.run_command("rollout", "undo")


def run_reloads(scenario: Scenario, fault: str) -> None:
    """Rotate the authority, with the fault and further reloads while the certificates renew."""

    def reload_during_fault() -> None:
        for agent in scenario.lab.agents:
            set_key(agent.config_file, "max_instances", 50)
        with scenario.inject_fault(fault):
            for node in scenario.lab.nodes:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(node.pid, signal.SIGHUP)
        scenario.load.wait_for_progress()
        for node in scenario.lab.nodes:
            wait_until(node.is_ready, f"{node.name} to be ready")
            assert reload_node(node).startswith("reloaded")

    rotate_authority(scenario.lab, reload_during_fault)


def run_restore(scenario: Scenario, fault: str) -> None:
    """Lose every control disk right after the fault, and restore a backup from before it."""
    scenario.save_backup()
    scenario.service.run_move()
    scenario.run_fault(fault)
    scenario.restore_new_cluster()
    scenario.service.run_move()


OPERATIONS = {
    "upgrade": run_upgrades,
    "rollout": run_rollout,
    "reload": run_reloads,
    "restore": run_restore,
}


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("operation", OPERATIONS)
def test_promises_hold_during_an_operation(
    operation: str, fault: str, io_path: str, tmp_path: Path
) -> None:
    with run_scenario(tmp_path, io_path, TRIAL_OPTION) as scenario:
        OPERATIONS[operation](scenario, fault)
    check_stalls(scenario, fault)


@pytest.mark.parametrize("fault", ["none", "control-kill", "gateway-pause", "isolated_hosts"])
@pytest.mark.parametrize("kind", FLOOD_KINDS)
def test_promises_hold_during_a_flood(kind: str, fault: str, io_path: str, tmp_path: Path) -> None:
    with (
        run_scenario(tmp_path, io_path) as scenario,
        run_flood(scenario.lab, scenario.ledger.endpoint.ports, kind),
    ):
        scenario.ledger.run_move()
        run_upgrades(scenario, fault)
        scenario.ledger.run_move()
        scenario.load.wait_for_progress()
    check_stalls(scenario, fault)


def check_stalls(scenario: Scenario, fault: str) -> None:
    if fault in CONTROL_FAULTS:
        for service in (scenario.service, scenario.ledger):
            check_stall(service.history)
