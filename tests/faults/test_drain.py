"""A paced drain of the first gateway overlaps with moves, control faults and failovers."""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import wait_until
from faults.checks import check_paced_drain
from faults.handover import Handover
from faults.history import Outage
from faults.load import Load
from faults.matrix import Cell, Injector
from faults.scenario import run_scenario
from faults.service import LedgerService
from faults.test_operations import CONTROL_FAULTS
from faults.test_replicas import run_replica_scenario
from lab import Lab

pytestmark = pytest.mark.full_matrix


@contextlib.contextmanager
def run_paced_drain(lab: Lab, load: Load, *services: LedgerService) -> Iterator[None]:
    """Start a drain, and after the context require that it closes every client that reads."""
    name, start_time = lab.gateways[0].name, time.monotonic()
    sessions = [
        session
        for service in services
        for session in service.history.sessions
        if session.gateway == name and session.kind != "small_buffer"
    ]
    lab.run_command("gateway", "drain", name, "--close-over=2", "--no-wait")
    yield
    wait_until(lambda: all(it.end != "open" for it in sessions), f"the closes on {name}")
    lab.run_command("gateway", "uncordon", name)
    load.wait_for_progress()
    for service in services:
        service.history.gateway_outages.append(Outage(name, start_time, time.monotonic()))


@pytest.mark.parametrize("fault", [*CONTROL_FAULTS, "stale_gateway", "stale_gateway_and_host"])
def test_promises_hold_during_a_paced_drain(fault: str, io_path: str, tmp_path: Path) -> None:
    with run_scenario(tmp_path, io_path) as scenario:
        services = scenario.service, scenario.ledger
        with run_paced_drain(scenario.lab, scenario.load, *services):
            scenario.lab.run_command("move", "recorded", "--no-wait")
            scenario.run_fault(fault)
    for service in services:
        check_paced_drain(service.history, *service.history.gateway_outages)


@pytest.mark.parametrize("fault", ["source_host-kill", "source-partition", "target_host-kill"])
def test_replicated_service_survives_a_fault_during_a_paced_drain(
    fault: str, io_path: str, tmp_path: Path
) -> None:
    with run_replica_scenario(tmp_path, io_path) as scenario:
        lab, route = scenario.lab, scenario.wait_for_protection()
        injector = Injector(lab, Cell._make(["", *fault.split("-"), ""]))
        handover = Handover({"source": route["holder"], "target": route["replicas"][0]})
        with run_paced_drain(lab, scenario.load, scenario.service), injector.inject_fault(handover):
            scenario.load.wait_for_progress(gateway=lab.gateways[-1])
    check_paced_drain(scenario.service.history, *scenario.service.history.gateway_outages)
