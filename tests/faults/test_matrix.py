"""One fault at one handover step, under load on every scheme, in a new lab for each cell.

The recording service is held at the step. The ledger example moves continually beside it, on the
same few addresses, so the fault meets it at an arbitrary step.
"""

import contextlib
import random
import time
from pathlib import Path

import pytest

from faults.handover import Handover, hold_handover
from faults.io_paths import IO_PATH_OPTIONS, wait_for_io_path
from faults.load import Load, run_checked_load
from faults.matrix import DURATIONS_S, NETWORK_FAULTS, VICTIM_FAULTS, Cell, Injector, list_cells
from faults.scenario import LAB_OPTIONS, check_nodes_running, run_scenario
from faults.service import RecordedService
from lab import run_lab

# The default of `holder_timeout_ms`. A shorter silence must not cause a takeover (P7).
HOLDER_TIMEOUT_S = 3
SEED_COUNT = 60
ROUNDS_PER_SEED = 4
QUICK_CELLS = [
    Cell("grant", "control", "kill", "short"),
    Cell("freeze", "gateway", "kill", "short"),
    Cell("stage", "source_and_target", "kill", "short"),
    Cell("staged", "source", "drop_outbound", "short"),
]
QUICK_UDP_CELLS = [Cell("staged", "gateway", "kill", "short")]


def list_cell_parameters(quick_cells: list[Cell]) -> list[object]:
    return [
        pytest.param(
            cell, id="-".join(cell), marks=[] if cell in quick_cells else pytest.mark.full_matrix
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


@pytest.mark.parametrize("cell", list_cell_parameters(QUICK_CELLS))
def test_promises_hold(cell: Cell, io_path: str, tmp_path: Path) -> None:
    run_cell(cell, io_path, tmp_path, is_udp=False)


@pytest.mark.parametrize("cell", list_cell_parameters(QUICK_UDP_CELLS))
def test_promises_hold_for_udp(cell: Cell, tmp_path: Path) -> None:
    """Every I/O path reads plain UDP in the same way."""
    run_cell(cell, "epoll", tmp_path, is_udp=True)


def run_cell(cell: Cell, io_path: str, tmp_path: Path, *, is_udp: bool) -> None:
    with run_scenario(tmp_path, io_path, is_udp=is_udp) as scenario:
        service, ledger = scenario.service, scenario.ledger
        injector = Injector(scenario.lab, cell)
        ledger.write_label()
        with contextlib.ExitStack() as fault_stack:
            with hold_handover(scenario.lab, service, cell.step) as handover:
                start_time = time.monotonic()
                fault_stack.enter_context(injector.inject_fault(handover))
            end_time = time.monotonic() + DURATIONS_S[cell.duration]
            if cell.duration == "long" or cell.victim == "control":
                check_availability(cell, service, scenario.load, handover)
            time.sleep(max(0, end_time - time.monotonic()))
        scenario.record_outages(*injector.gateway_outages)
        has_timed_out = time.monotonic() - start_time > HOLDER_TIMEOUT_S
        if cell.is_instance_lost() and (cell.fault == "kill" or has_timed_out):
            service.history.is_takeover_allowed = cell.is_holder_affected()
            ledger.history.is_takeover_allowed = cell.fault in NETWORK_FAULTS


@pytest.mark.full_matrix
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_promises_hold_under_overlapping_faults(seed: int, io_path: str, tmp_path: Path) -> None:
    """The holder, a gateway and control fail together during continual moves or readdresses."""
    generator = random.Random(seed)
    victim_groups = [["source", "source_host", "source_agent"], ["gateway"], ["leader", "control"]]
    with run_lab(tmp_path, *LAB_OPTIONS, *IO_PATH_OPTIONS[io_path]) as lab:
        services = [RecordedService(lab, name) for name in ("a", "b")]
        with run_checked_load(*services) as load:
            wait_for_io_path(lab, io_path)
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
