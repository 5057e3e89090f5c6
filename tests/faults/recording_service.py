"""A sidecar service that records all of its input and output, and has breakpoints in a handover.

It replies like the ledger example, and broadcasts `tick N` on a timer and after every tenth
request. Its argument is the directory for records and breakpoint files. An event is written before
its effect, so a killed process has recorded everything that a client may have seen.
"""

import json
import os
import sys
import time
import zlib
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from splice_sdk import CloseReason, Context, InstanceInfo, Message, Service, StopReason, run

TICK_INTERVAL_S = 0.1


class RecordingService(Service):
    def __init__(self, context: Context, recorder: "Recorder") -> None:
        super().__init__(context)
        self.recorder = recorder
        self.service_name = ""
        self.total = self.tick_count = 0
        # Keyed by "stream ID" or "connection ID".
        self.accounts: dict[str, dict[str, Any]] = {}
        self.subscribers: list[int] = []

    def list_parts(self) -> Iterable[int]:
        self.recorder.pass_breakpoint("list_parts")
        return [0]

    def snapshot_part(self, key: int) -> bytes | None:
        return b"part"

    def restore_part(self, key: int, part: bytes | None) -> None:
        self.recorder.pass_breakpoint("restore_part")

    def snapshot(self) -> bytes:
        self.recorder.pass_breakpoint("snapshot")
        return json.dumps([self.total, self.tick_count, self.accounts, self.subscribers]).encode()

    def restore(self, snapshot: bytes) -> None:
        self.recorder.pass_breakpoint("restore")
        self.total, self.tick_count, self.accounts, self.subscribers = json.loads(snapshot)

    def handle_activate(self, instance: InstanceInfo) -> None:
        self.service_name = instance["service_name"]
        self.recorder.labels = {"generation": instance["generation"], "epoch": instance["epoch"]}
        self.recorder.pass_breakpoint("activate")
        if instance["activation"] == "fresh":
            self.context.set_timer(0, TICK_INTERVAL_S)

    def handle_stop(self, reason: StopReason) -> None:
        self.recorder.pass_breakpoint("stop")

    def handle_timer(self, key: int) -> None:
        self.broadcast_tick()
        self.context.set_timer(0, TICK_INTERVAL_S)

    def handle_data(self, stream: int, data: bytes) -> None:
        account = self.get_account(f"stream {stream}")
        *lines, account["input"] = (account["input"] + data.decode("latin-1")).split("\n")
        for line in lines:
            self.answer_stream(stream, line.encode("latin-1"))

    def handle_message(self, stream: int, message: Message) -> None:
        assert isinstance(message, bytes)
        self.answer_stream(stream, message)

    def handle_datagram(self, connection: int, data: bytes) -> None:
        self.context.send_datagram(connection, self.build_reply(f"connection {connection}", data))

    def handle_close(self, stream: int, reason: CloseReason) -> None:
        self.accounts.pop(f"stream {stream}", None)
        self.remove_subscriber(stream)

    def get_account(self, key: str) -> dict[str, Any]:
        return self.accounts.setdefault(key, {"sequence": 0, "crc32": 0, "input": ""})

    def remove_subscriber(self, stream: int) -> None:
        self.subscribers = [other for other in self.subscribers if other != stream]

    def answer_stream(self, stream: int, request: bytes) -> None:
        self.context.send(stream, self.build_reply(f"stream {stream}", request) + b"\n")
        self.remove_subscriber(stream)
        if not request.endswith(b" last"):
            self.subscribers.append(stream)
        if self.total % 10 == 0:
            self.broadcast_tick()

    def build_reply(self, key: str, request: bytes) -> bytes:
        account = self.get_account(key)
        session = account.setdefault("session", request.partition(b" ")[0].decode("latin-1"))
        account["sequence"] += 1
        account["crc32"] = zlib.crc32(request, account["crc32"])
        self.total += 1
        header = f"{account['sequence']} {account['crc32']:08x} {self.total} {self.service_name}"
        reply = f"{header} {self.recorder.pid} ".encode() + request
        self.recorder.write_event(
            "input", sessions=[session], crc32=zlib.crc32(request), total=self.total
        )
        self.recorder.write_event("output", sessions=[session], crc32=zlib.crc32(reply))
        return reply

    def broadcast_tick(self) -> None:
        self.tick_count += 1
        message = b"tick %d" % self.tick_count
        sessions = [self.accounts[f"stream {stream}"]["session"] for stream in self.subscribers]
        self.recorder.write_event("output", sessions=sessions, crc32=zlib.crc32(message))
        self.context.broadcast(self.subscribers, message + b"\n")


class Recorder:
    """Appends events to `PID.jsonl`, where PID is the sidecar's, as in the route map."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.pid = os.getppid()
        stat_fields = Path(f"/proc/{self.pid}/stat").read_text().rpartition(")")[2].split()
        self.labels = {"start_ticks": int(stat_fields[19])}
        self._file = (directory / f"{self.pid}.jsonl").open("ab", buffering=0)

    def write_event(self, kind: str, **fields: object) -> None:
        event = {"kind": kind, "time": time.monotonic(), "pid": self.pid, **self.labels, **fields}
        self._file.write(json.dumps(event).encode() + b"\n")

    def pass_breakpoint(self, name: str) -> None:
        """Record `name`. If `name.armed` exists, rename it to `name.hit` and block on that file."""
        self.write_event(name)
        try:
            hit_file = (self.directory / f"{name}.armed").rename(self.directory / f"{name}.hit")
        except FileNotFoundError:
            return
        while hit_file.exists():
            time.sleep(0.002)


if __name__ == "__main__":
    process_recorder = Recorder(Path(sys.argv[1]))
    process_recorder.pass_breakpoint("start")
    run(lambda context: RecordingService(context, process_recorder))
