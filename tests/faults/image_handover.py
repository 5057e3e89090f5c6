"""Holds the move of a process image at an exact step.

An unmodified server has no breakpoints. Instead the two sidecars run in turns, so that neither can
pass a step that needs an answer from the other. Their debug logs show which step they have reached.
"""

import contextlib
import json
import os
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from cluster import SPLICE_BINARY, Cluster, read_process_state, wait_until
from faults.handover import Handover, has_unread_input
from faults.service import FREEZE_TIMEOUT_MS, LedgerService
from forwarded_server import SYSTEM_PYTHON, list_descendants
from lab import Lab

IMAGE_STEPS = ("admit", "grant", "prepare", "freeze", "staged", "release", "resume", "complete")
TURN_S = 0.01
# $0 is the directory for logs. No instance starts while it has the file `hold`.
START_SCRIPT = """
exec 2>"$0/$$.log"
while [ -e "$0/hold" ]; do sleep 0.01; done
SPLICE_LOG=info,splice_image=debug,splice_sdk::transfer=debug,splice_sdk::instance=debug exec "$@"
"""


class ImageService(LedgerService):
    """A new service that runs plain_server.py."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.directory = cluster.directory / "records" / name
        self.directory.mkdir(parents=True)
        server = [SYSTEM_PYTHON, str(Path(__file__).with_name("plain_server.py")), name]
        options = ["--forward", "127.0.0.1:0", f"--freeze-timeout-ms={FREEZE_TIMEOUT_MS}"]
        sidecar = [SPLICE_BINARY, "sidecar", *options, "--", *server]
        super().__init__(cluster, name, ["sh", "-c", START_SCRIPT, str(self.directory), *sidecar])

    def list_pids(self) -> set[int]:
        return {int(path.stem) for path in self.directory.glob("*.log")}

    def has_logged(self, instance: Any, message: str) -> bool:
        return message in (self.directory / f"{instance['pid']}.log").read_text()


class SteppedHandover:
    """Has one method for each step, which advances the move from the previous step."""

    def __init__(self, lab: Lab, service: ImageService) -> None:
        self.lab, self.service = lab, service
        self.hold_file = service.directory / "hold"
        self.paused_pids: set[int] = set()

    def reach_admit(self) -> None:
        """The target runs, and is not ready."""
        known_pids = self.service.list_pids()
        self.hold_file.touch()
        self.service.run_move("--no-wait")
        [pid] = wait_until(lambda: self.service.list_pids() - known_pids, "the target's start")
        route = self.service.read_route()
        self.source, self.target = route["holder"], route["target"] | {"pid": pid}

    def reach_grant(self) -> None:
        """The move is granted, and the source has not read that."""
        self.pause_sidecar(self.source)
        self.hold_file.unlink()
        path = f"/v1/moves/{self.service.read_route()['move_id']}"
        wait_until(lambda: json.loads(self.lab.call_api(path))["phase"] == "granted", "the grant")

    def reach_prepare(self) -> None:
        """The target has started its skeleton."""
        self.run_turns(lambda: len(list_descendants(self.target["pid"])) > 1)

    def reach_freeze(self) -> None:
        """The server is stopped for good, and the target has not read the last records."""
        self.run_turns(lambda: self.service.has_logged(self.source, "pausing for the checkpoint"))
        self.resume_sidecar(self.source)
        self.wait_for_message(self.source, "froze the program")

    def reach_staged(self) -> None:
        """`Staged` is unread in the source's socket."""
        self.run_turns(lambda: self.service.has_logged(self.target, "kind=Snapshot"))
        self.resume_sidecar(self.target)
        wait_until(lambda: has_unread_input(self.lab, self.source, self.target), "`Staged`")

    def reach_release(self) -> None:
        """The source has released, and the target has not read that."""
        self.pause_sidecar(self.target)
        self.resume_sidecar(self.source)
        self.wait_for_message(self.source, "released the service")
        self.pause_sidecar(self.source)

    def reach_resume(self) -> None:
        self.resume_sidecar(self.target)
        self.wait_for_message(self.target, "activating")

    def reach_complete(self) -> None:
        """The new holder is committed."""
        wait_until(lambda: self.service.read_route()["holder"] == self.target, "the commit")

    def run_turns(self, is_done: Callable[[], bool]) -> None:
        """Let the sidecars run alternately until `is_done`, and leave both paused."""
        self.pause_sidecar(self.source)
        self.pause_sidecar(self.target)
        deadline, instance = time.monotonic() + 30, self.source
        while not is_done():
            assert time.monotonic() < deadline, "the move has not reached the step"
            self.resume_sidecar(instance)
            time.sleep(TURN_S)
            self.pause_sidecar(instance)
            instance = self.target if instance is self.source else self.source

    def wait_for_message(self, instance: Any, message: str) -> None:
        wait_until(lambda: self.service.has_logged(instance, message), f"the message {message!r}")

    def pause_sidecar(self, instance: Any) -> None:
        pid = instance["pid"]
        self.paused_pids.add(pid)
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGSTOP)
        while read_process_state(pid) not in (None, "T", "Z"):
            time.sleep(0.001)

    def resume_sidecar(self, instance: Any) -> None:
        self.paused_pids.discard(instance["pid"])
        with contextlib.suppress(ProcessLookupError):
            os.kill(instance["pid"], signal.SIGCONT)


@contextlib.contextmanager
def hold_image_handover(lab: Lab, service: ImageService, step: str) -> Iterator[Handover]:
    """Request a move of `service`, and keep it at `step` for the duration of the context."""
    steps = SteppedHandover(lab, service)
    with contextlib.ExitStack() as stack:
        stack.callback(steps.hold_file.unlink, missing_ok=True)
        for name in IMAGE_STEPS[: IMAGE_STEPS.index(step) + 1]:
            getattr(steps, f"reach_{name}")()
        handover = Handover({"source": steps.source, "target": steps.target})
        for pid in steps.paused_pids:
            stack.enter_context(handover.pause_process(pid))
        yield handover
