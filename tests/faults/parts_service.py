"""recording_service.py with parts that its counters determine, so `restore` detects a stale one."""

import sys
from collections.abc import Iterable
from pathlib import Path

from faults.recording_service import Recorder, RecordingService
from splice_sdk import Context, run

PART_COUNT = 601
PART_BYTES = 1024


def build_part(step: int) -> bytes | None:
    """Return what `step` writes to the part `step % PART_COUNT`. Every third step removes it."""
    return (b"%d" % step).ljust(PART_BYTES) if step % 3 else None


class PartsService(RecordingService):
    def __init__(self, context: Context, recorder: Recorder) -> None:
        super().__init__(context, recorder)
        self.step_count = 0
        self.parts: dict[int, bytes] = {}

    def list_parts(self) -> Iterable[int]:
        super().list_parts()
        return list(self.parts)

    def snapshot_part(self, key: int) -> bytes | None:
        return self.parts.get(key)

    def restore_part(self, key: int, part: bytes | None) -> None:
        if not self.parts:
            super().restore_part(key, part)
        self.set_part(key, part)

    def snapshot(self) -> bytes:
        return b"%d " % self.step_count + super().snapshot()

    def restore(self, snapshot: bytes) -> None:
        step_count, rest = snapshot.split(b" ", 1)
        super().restore(rest)
        self.step_count = int(step_count)
        steps = range(self.step_count)[-PART_COUNT:]
        expected = {step % PART_COUNT: part for step in steps if (part := build_part(step))}
        if self.parts != expected:
            self.recorder.write_event("stale_parts")
        if (self.recorder.directory / "fail_restore").exists():
            raise RuntimeError("injected restore failure")

    def handle_drain(self) -> None:
        self.recorder.pass_breakpoint("drain")
        self.drained_total = self.total + 2

    def is_drained(self) -> bool:
        """Wait for a request that follows a reply, which needs a checkpoint."""
        return self.total >= self.drained_total

    def handle_freeze(self) -> None:
        self.run_steps()
        self.recorder.pass_breakpoint("freeze")

    def broadcast_tick(self) -> None:
        super().broadcast_tick()
        self.run_steps()

    def run_steps(self) -> None:
        for _ in range(5 if self.step_count else PART_COUNT):
            key = self.step_count % PART_COUNT
            self.set_part(key, build_part(self.step_count))
            self.context.mark_dirty(key)
            self.step_count += 1

    def set_part(self, key: int, part: bytes | None) -> None:
        if part is None:
            self.parts.pop(key, None)
        else:
            self.parts[key] = part


if __name__ == "__main__":
    process_recorder = Recorder(Path(sys.argv[1]))
    process_recorder.pass_breakpoint("start")
    run(lambda context: PartsService(context, process_recorder))
