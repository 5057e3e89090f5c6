"""A sidecar service whose behaviour each client selects with its first line.

| first line | behaviour |
|---|---|
| `echo` | Echoes, and reads no faster than the client does. |
| `slow_echo` | The same, but blocks the process for a moment before each reply. |
| `store` | Keeps the input until another client sends `answer`, then echoes it and finishes. |
| `finish N`, `close N` | Sends N seeded bytes, then calls that method. |
| `reset N` | Sends N seeded bytes, and resets the stream at the client's next byte. |
| `flood` | Sends as fast as the client reads. |
| `pause` | Stops reading. |
| `stop_in_snapshot` | Sends its pid and closes. The process stops itself in its next snapshot. |
| `report` | Sends a JSON line with the close reasons and the checksums of finished inputs. |
"""

import json
import os
import pickle
import random
import signal
import sys
import time
import zlib
from dataclasses import dataclass, field
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "sdk/python/src"))

from splice_sdk import CloseReason, Context, Service, run

FLOOD_CHUNK = bytes(64 << 10)


def generate_seeded_payload(size: int) -> bytes:
    return random.Random(size).randbytes(size)


@dataclass
class State:
    commands: dict[int, str] = field(default_factory=dict)
    inputs: dict[int, bytearray] = field(default_factory=dict)
    close_reasons: list[str] = field(default_factory=list)
    checksums: list[int] = field(default_factory=list)


class ScriptedService(Service):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self.state = State()
        self.should_stop_in_snapshot = False

    def snapshot(self) -> bytes:
        if self.should_stop_in_snapshot:
            os.kill(os.getpid(), signal.SIGSTOP)
        return pickle.dumps(self.state)

    def restore(self, snapshot: bytes) -> None:
        self.state = pickle.loads(snapshot)

    def handle_data(self, stream: int, data: bytes) -> None:
        command = self.state.commands.get(stream)
        if command == "slow_echo":
            time.sleep(0.01)
        if command in ("echo", "slow_echo"):
            self.context.send(stream, data)
            self.context.pause_reading(stream)
            self.context.request_writable(stream)
        elif command == "reset":
            self.context.reset(stream)
        else:
            self.state.inputs.setdefault(stream, bytearray()).extend(data)
            if command is None and b"\n" in data:
                line, _, rest = self.state.inputs.pop(stream).partition(b"\n")
                self.start_command(stream, *line.decode().split())
                if rest:
                    self.handle_data(stream, bytes(rest))

    def start_command(self, stream: int, command: str, size: str = "0") -> None:
        self.state.commands[stream] = command
        self.context.send(stream, generate_seeded_payload(int(size)))
        if command == "finish":
            self.context.finish(stream)
        elif command == "close":
            self.context.close(stream)
        elif command == "flood":
            self.handle_writable(stream)
        elif command == "pause":
            self.context.pause_reading(stream)
        elif command == "stop_in_snapshot":
            self.should_stop_in_snapshot = True
            self.context.send(stream, str(os.getpid()))
            self.context.close(stream)
        elif command == "report":
            report = {"close_reasons": self.state.close_reasons, "checksums": self.state.checksums}
            self.context.send(stream, json.dumps(report))
            self.context.close(stream)
        elif command == "answer":
            for other, other_command in self.state.commands.items():
                if other_command == "store":
                    self.context.send(other, bytes(self.state.inputs[other]))
                    self.context.finish(other)

    def handle_writable(self, stream: int) -> None:
        if self.state.commands.get(stream) == "flood":
            self.context.send(stream, FLOOD_CHUNK)
            self.context.request_writable(stream)
        else:
            self.context.resume_reading(stream)

    def handle_finish(self, stream: int) -> None:
        self.state.checksums.append(zlib.crc32(self.state.inputs.get(stream, b"")))
        if self.state.commands.get(stream) != "store":
            self.context.finish(stream)

    def handle_close(self, stream: int, reason: CloseReason) -> None:
        self.state.close_reasons.append(reason["name"])
        self.state.commands.pop(stream, None)
        self.state.inputs.pop(stream, None)


if __name__ == "__main__":
    run(ScriptedService)
