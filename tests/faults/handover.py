"""Starts a move and holds it at an exact step."""

import contextlib
import os
import signal
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from cluster import is_process_running, wait_until
from faults.service import RecordedService
from lab import Lab

# The breakpoint of recording_service.py from which each step is reached.
STEP_BREAKPOINTS = {
    "admit": "start",  # The target runs, and is not ready.
    "grant": "list_parts",  # The source has just received the grant.
    "prepare": "restore_part",  # State is being copied ahead.
    "freeze": "snapshot",
    "stage": "restore",
    "staged": "restore",  # `Staged` is unread in the source's socket.
    "release": "restore",  # The source has released, and the target has not read that.
    "resume": "activate",
    "complete": "stop",  # The new holder is committed, and the source has not exited.
}


def signal_group(pid: int, signal_number: int) -> None:
    """Signal `pid` if it still exists, and its process group if it leads one."""
    with contextlib.suppress(ProcessLookupError):
        os.kill(-pid if os.getpgid(pid) == pid else pid, signal_number)


@dataclass
class Handover:
    """`instances` has the "source" and the "target", as `service get` describes them."""

    instances: dict[str, Any]
    _paused_pids: list[int] = field(default_factory=list)

    @contextlib.contextmanager
    def pause_process(self, pid: int) -> Iterator[None]:
        """Stop the group of `pid` until the last overlapping pause of it ends."""
        self._paused_pids.append(pid)
        signal_group(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            self._paused_pids.remove(pid)
            if pid not in self._paused_pids:
                signal_group(pid, signal.SIGCONT)


@contextlib.contextmanager
def hold_handover(lab: Lab, service: RecordedService, step: str) -> Iterator[Handover]:
    """Request a move of `service`, and keep it at `step` for the duration of the context."""
    service.arm_breakpoint("start")
    service.run_move("--no-wait")
    service.wait_for_breakpoint("start")
    route = service.read_route()
    starts = [event for event in service.read_events() if event.kind == "start"]
    source, target = route["holder"], route["target"] | {"pid": starts[-1].pid}
    handover = Handover({"source": source, "target": target})
    breakpoint_name = STEP_BREAKPOINTS[step]
    if step == "resume":
        service.arm_breakpoint("stop")  # Otherwise it may exit before the fault.
    if step != "admit":
        service.arm_breakpoint(breakpoint_name)
        service.release_breakpoint("start")
        service.wait_for_breakpoint(breakpoint_name)
    if step == "complete":
        wait_until(lambda: service.read_route()["holder"] == target, "the commit of the move")

    with contextlib.ExitStack() as stack:
        if step in ("staged", "release"):
            with handover.pause_process(source["pid"]):
                service.release_breakpoint(breakpoint_name)
                wait_until(lambda: has_unread_input(lab, source, target), "the Staged record")
                paused_instance = source if step == "staged" else target
                stack.enter_context(handover.pause_process(paused_instance["pid"]))
        else:
            stack.callback(service.release_breakpoint, breakpoint_name)
        if step == "release":
            # It cannot exit before the fault, because it keeps its state until the activation.
            wait_until(lambda: has_released(lab, source), "the source's release")
        if step == "resume":
            service.wait_for_breakpoint("stop")
            stack.callback(service.release_breakpoint, "stop")
        assert all(is_process_running(instance["pid"]) for instance in (source, target))
        yield handover


def has_released(lab: Lab, source: Any) -> bool:
    logs = Path(lab.get_node(source["host"]).data_directory, "logs")
    texts = (path.read_text() for path in logs.glob(f"*.{source['instance_id']}.log"))
    return any("released the service" in text for text in texts)


def has_unread_input(lab: Lab, source: Any, target: Any) -> bool:
    """Return whether the checkpoint channel has unread bytes at `source`."""
    command = ["ss", "-Htn", "state", "established", "dst", target["private_address"]]
    with lab.enter_namespace(source["host"]):
        rows = subprocess.check_output(command, text=True).splitlines()
    return any(int(row.split()[0]) for row in rows)
