"""One fault at one handover step, under load on every scheme, in a new lab for each cell.

The recording service is held at the step. The ledger example moves continually beside it, on the
same few addresses, so the fault meets it at an arbitrary step.
"""

import contextlib
import random
import time
from pathlib import Path

import pytest

from cluster import is_process_running
from faults.handover import Handover, hold_handover
from faults.load import Load, run_checked_load
from faults.matrix import DURATIONS_S, NETWORK_FAULTS, VICTIM_FAULTS, Cell, Injector, list_cells
from faults.service import LedgerService, RecordedService
from lab import Lab, run_lab

LAB_OPTIONS = ["--pool-size=8", "--set=gateway.worker_count=2"]
SEED_COUNT = 60
ROUNDS_PER_SEED = 4
QUICK_CELLS = [
    Cell("grant", "control", "kill", "short"),
    Cell("freeze", "gateway", "kill", "short"),
    Cell("stage", "source_and_target", "kill", "short"),
    Cell("staged", "source", "drop_outbound", "short"),
]
CELL_PARAMETERS = [
    pytest.param(
        cell, id="-".join(cell), marks=[] if cell in QUICK_CELLS else pytest.mark.full_matrix
    )
    for cell in list_cells()
]


def check_availability(
    cell: Cell, service: RecordedService, load: Load, handover: Handover
) -> None:
    """Require everything that must work while the fault lasts."""
    if cell.victim != "control":
        service.write_label()
    elif cell.step != "admit":
        service.wait_for_event(handover.instances["target"]["pid"], "activate")
    if cell.victim == "gateway":
        load.wait_for_progress(gateway=service.cluster.gateways[-1])
    elif not cell.list_victim_instances():
        load.wait_for_progress()
    elif cell.is_instance_lost() or not cell.is_holder_affected():
        load.wait_for_progress(service)


def check_nodes_running(lab: Lab) -> None:
    """Require that no daemon has crashed by itself, which redundancy would hide from clients."""
    assert not [node.name for node in lab.nodes if not is_process_running(node.pid)]


@pytest.mark.parametrize("cell", CELL_PARAMETERS)
def test_promises_hold(cell: Cell, tmp_path: Path) -> None:
    with run_lab(tmp_path, *LAB_OPTIONS) as lab:
        service, ledger = RecordedService(lab, "recorded"), LedgerService(lab, "ledger")
        injector = Injector(lab, cell)
        service.history.gateway_outages = ledger.history.gateway_outages = injector.gateway_outages
        if cell.is_instance_lost():
            service.history.is_takeover_allowed = cell.is_holder_affected()
            ledger.history.is_takeover_allowed = cell.fault in NETWORK_FAULTS
        with run_checked_load(service, ledger) as load:
            ledger.write_label()
            lab.run_command("reshuffle", "policy", "--interval=1", "--service=ledger")
            with contextlib.ExitStack() as fault_stack:
                with hold_handover(lab, service, cell.step) as handover:
                    fault_stack.enter_context(injector.inject_fault(handover))
                end_time = time.monotonic() + DURATIONS_S[cell.duration]
                if cell.duration == "long" or cell.victim == "control":
                    check_availability(cell, service, load, handover)
                time.sleep(max(0, end_time - time.monotonic()))
            load.wait_for_progress()
            service.run_move()
        check_nodes_running(lab)
        print(*cell, service.history.format_summary(), ledger.history.format_summary())


@pytest.mark.full_matrix
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_promises_hold_under_overlapping_faults(seed: int, tmp_path: Path) -> None:
    """The holder, a gateway and control fail together during continual moves or readdresses."""
    generator = random.Random(seed)
    victim_groups = [["source", "source_host", "source_agent"], ["gateway"], ["leader", "control"]]
    with run_lab(tmp_path, *LAB_OPTIONS) as lab:
        services = [RecordedService(lab, name) for name in ("a", "b")]
        with run_checked_load(*services) as load:
            mode = generator.choice(["move", "readdress"])
            lab.run_command("reshuffle", "policy", "--interval=1", f"--mode={mode}")
            for _ in range(ROUNDS_PER_SEED):
                injectors = [
                    Injector(lab, Cell("", victim, generator.choice(VICTIM_FAULTS[victim]), ""))
                    for victim in map(generator.choice, victim_groups)
                ]
                print(mode, *(injector.cell[1:3] for injector in injectors))
                handover = Handover({"source": services[0].read_route()["holder"]})
                lab.run_command(mode, "a", "--no-wait")
                with contextlib.ExitStack() as fault_stack:
                    for injector in injectors:
                        time.sleep(generator.uniform(0, 0.3))
                        fault_stack.enter_context(injector.inject_fault(handover))
                    time.sleep(generator.uniform(0, DURATIONS_S["long"]))
                for service in services:
                    service.history.gateway_outages += injectors[1].gateway_outages
                    service.history.is_takeover_allowed |= injectors[0].cell.is_instance_lost()
                load.wait_for_progress()
            for service in services:
                service.run_move()
        check_nodes_running(lab)
        print(*(service.history.format_summary() for service in services))
