"""recording_service.py with move hooks, some of which outlast their timeouts.

If two hooks overlap, or an instance continues from a snapshot that was taken inside one, the
replies name another service, which the clients' checks reject.
"""

import asyncio
import json
import random
import sys
from pathlib import Path

from faults.recording_service import Recorder, RecordingService
from splice_sdk import run

# The longest exceeds the freeze timeout, and the 4 s that `handle_drain` gets.
HOOK_DURATIONS_S = (0, 0, 0, 0, 0.1, 0.1, 1, 4.5)


class HooksService(RecordingService):
    is_in_hook = is_corrupted = False

    async def run_hook(self) -> None:
        self.is_corrupted |= self.is_in_hook
        self.is_in_hook = True
        await asyncio.sleep(random.choice(HOOK_DURATIONS_S))
        self.is_in_hook = False

    handle_drain = handle_freeze = run_hook

    def handle_abort(self) -> None:
        self.is_corrupted |= self.is_in_hook

    def snapshot(self) -> bytes:
        state = super().snapshot().decode()
        return json.dumps([self.is_corrupted or self.is_in_hook, state]).encode()

    def restore(self, snapshot: bytes) -> None:
        self.is_corrupted, state = json.loads(snapshot)
        super().restore(state.encode())

    def build_reply(self, key: str, request: bytes) -> bytes:
        if self.is_corrupted:
            self.service_name = "corrupted"
        return super().build_reply(key, request)


if __name__ == "__main__":
    process_recorder = Recorder(Path(sys.argv[1]))
    run(lambda context: HooksService(context, process_recorder))
