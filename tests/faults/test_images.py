"""One fault at one step of the move of a process image, under load, in a new lab for each cell."""

import contextlib
import itertools
import signal
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import wait_until
from faults.handover import Handover, has_unread_input, signal_group
from faults.image_handover import IMAGE_STEPS, ImageService, hold_image_handover
from faults.load import run_load
from faults.matrix import DURATIONS_S, VICTIM_FAULTS, Cell, Injector
from faults.scenario import LAB_OPTIONS, check_nodes_running
from forwarded_server import list_descendants
from lab import run_lab

HOLDER_TIMEOUT_S = 3
# A later attempt has another target, and a higher epoch.
FIRST_RELEASE_LOG = "released the service epoch=2 "
SCHEMES = ("tcp", "tls", "quic")
VICTIMS = ("source", "target", "gateway", "source_host", "target_host")
# `skeleton` is the target's copy of the server, as the kernel's OOM killer would choose it.
SKELETON_STEPS = ("prepare", "freeze", "staged")
TARGET_VICTIMS = ("target", "target_host", "skeleton")
QUICK_CELLS = [
    Cell("freeze", "target", "partition", "short"),
    Cell("staged", "target", "kill", "short"),
    Cell("staged", "skeleton", "kill", "short"),
    Cell("release", "source", "kill", "short"),
]


def list_image_cells() -> list[Cell]:
    cells = [
        Cell(step, victim, fault, duration)
        for duration, step, victim in itertools.product(DURATIONS_S, IMAGE_STEPS, VICTIMS)
        for fault in VICTIM_FAULTS[victim]
    ]
    cells += [Cell(step, "skeleton", "kill", "short") for step in SKELETON_STEPS]
    return [cell for cell in cells if not (cell.is_permanent() and cell.duration == "long")]


def may_lose_state(cell: Cell, duration_s: float) -> bool:
    """A target's death costs nothing if the source can see it before the release."""
    if cell.step == "freeze":
        # The target's socket already has the checkpoint, so it can stage without further input.
        cell = cell._replace(step="stage")
    if cell.fault == "kill":
        return cell.is_holder_affected() and (cell.step != "staged" or "source" in cell.victim)
    return cell.is_holder_affected() and cell.is_instance_lost() and duration_s > HOLDER_TIMEOUT_S


@contextlib.contextmanager
def inject_fault(injector: Injector, handover: Handover) -> Iterator[None]:
    cell, source, target = injector.cell, handover.instances["source"], handover.instances["target"]
    if cell.victim == "skeleton":
        signal_group(list_descendants(target["pid"])[1], signal.SIGKILL)
    with injector.inject_fault(handover):
        if (cell.step, cell.fault) == ("staged", "kill") and cell.victim in TARGET_VICTIMS:
            # A process closes its sockets some time after its main thread has become a zombie.
            wait_until(lambda: not has_unread_input(injector.lab, source, target), "the close")
        yield


@pytest.mark.parametrize(
    "cell",
    [
        pytest.param(
            it, id="-".join(it), marks=[] if it in QUICK_CELLS else pytest.mark.full_matrix
        )
        for it in list_image_cells()
    ],
)
def test_promises_hold_for_an_image(cell: Cell, tmp_path: Path) -> None:
    with run_lab(tmp_path, *LAB_OPTIONS) as lab:
        service, injector = ImageService(lab, "image"), Injector(lab, cell)
        with run_load(service, schemes=SCHEMES) as load:
            load.wait_for_progress()
            with contextlib.ExitStack() as fault_stack:
                with hold_image_handover(lab, service, cell.step) as handover:
                    start_time = time.monotonic()
                    fault_stack.enter_context(inject_fault(injector, handover))
                time.sleep(DURATIONS_S[cell.duration])
            service.history.gateway_outages += injector.gateway_outages
            service.history.is_takeover_allowed = may_lose_state(
                cell, time.monotonic() - start_time
            )
            load.wait_for_progress()
            if "source" not in cell.list_victim_instances():
                # While the source is healthy, only its release to the lost target excuses a loss.
                source = handover.instances["source"]
                service.history.is_takeover_allowed &= service.has_logged(source, FIRST_RELEASE_LOG)
            service.run_move()
            load.wait_for_progress()
        service.check_history()
        check_nodes_running(lab)
        print(service.history.format_summary())
