"""Plays the sidecar's side of the protocol against one service process.

It shares no code with any library, so that a mistake in one cannot hide in both.
"""

import contextlib
import itertools
import json
import os
import select
import socket
import struct
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

TIMEOUT_S = 20
VERSION = 4
# The payload of `Version`. The library applies the default of any timeout that is absent.
TIMEOUTS = {"freeze_hook_ms": 1000, "interrupt_ms": 2000, "input_stall_ms": 300, "unassigned_ms": 1}
# By request: the answer that reports its success.
ANSWERS = {
    "Copy": "Copied",
    "Drain": "Drained",
    "Quiesce": "Quiesced",
    "Freeze": "Snapshot",
    "Checkpoint": "Snapshot",
    "Sync": "Synced",
    "Restore": "Restored",
}
HEADER = struct.Struct("<IBQ")
INSTRUCTION_STREAM = 2
GOLDEN_FILE = Path(__file__).parent / "golden/version-1.txt"


def read_golden_frames(sender: str) -> dict[str, bytes]:
    """Return the frames that `sender` wrote in release 0.1.0, by type name."""
    rows = map(str.split, GOLDEN_FILE.read_text().splitlines())
    return {row[1]: bytes.fromhex(row[2]) for row in rows if row[0] == sender}


GOLDEN_EVENTS = read_golden_frames("sidecar")
GOLDEN_SERVICE_FRAMES = read_golden_frames("service")
EVENT_TYPES = {name: data[4] for name, data in GOLDEN_EVENTS.items()} | {
    "Version": 17,
    "WebSocketUpgrade": 18,
    "HttpRequest": 19,
    "HttpClose": 20,
    "WebSocketPing": 21,
    "WebSocketPong": 22,
    "Drain": 40,
    "Track": 41,
    "Checkpoint": 42,
    "Quiesce": 43,
    "Unassigned": 63,
}
SERVICE_TYPE_NAMES = {data[4]: name for name, data in GOLDEN_SERVICE_FRAMES.items()} | {
    82: "Respond",
    83: "StartResponse",
    84: "FinishService",
    85: "SendPing",
    86: "SendPong",
    87: "SetMoveBlocker",
    88: "Interrupt",
    105: "Drained",
    106: "Refused",
    107: "Quiesced",
}


class Frame(NamedTuple):
    type: str
    id: int = 0
    payload: bytes = b""

    def encode(self) -> bytes:
        return HEADER.pack(len(self.payload), EVENT_TYPES[self.type], self.id) + self.payload


def build_instruction(*instruction: Any, stream: int = INSTRUCTION_STREAM) -> Frame:
    return Frame("TextMessage", stream, json.dumps(instruction, ensure_ascii=False).encode())


class FakeSidecar:
    def __init__(
        self, connection: socket.socket, process: subprocess.Popen[bytes], command: list[str]
    ) -> None:
        self.command = command
        self.connection = connection
        self.process = process
        self.flags = 0
        self.move_blocker = b""
        self.received_frames: set[bytes] = set()
        self._request_ids = itertools.count(2**40)
        self._unanswered_requests: dict[int, str] = {}

    def send_frames(self, *frames: Frame) -> None:
        """Send `frames` in one write. Each request gets a new id."""
        self.connection.sendall(b"".join(self._number_request(it).encode() for it in frames))

    def read_frame(self) -> Frame:
        """Return the next frame but `SetMoveBlocker`, which a library sends at its own times."""
        while (frame := self.read_any_frame()).type == "SetMoveBlocker":
            pass
        return frame

    def read_any_frame(self) -> Frame:
        """An answer's request id is checked, and then replaced by 0."""
        header = self._read_bytes(HEADER.size)
        length, number, frame_id = HEADER.unpack(header)
        payload = self._read_bytes(length)
        name = SERVICE_TYPE_NAMES[number]
        if name in (*ANSWERS.values(), "Failed", "Refused"):
            request = self._unanswered_requests.pop(frame_id, None)
            assert request, f"{name} has id {frame_id}, but {self._unanswered_requests} are pending"
            assert name in (ANSWERS[request], "Failed", "Refused"), f"{name} answers {request}"
            frame_id = 0
        self.received_frames.add(HEADER.pack(length, number, frame_id) + payload)
        if name == "SetMoveBlocker":
            self.move_blocker = payload
        return Frame(name, frame_id, payload)

    def read_parts(self, parts: dict[int, bytes]) -> Frame:
        """Apply the next part frames to `parts`, and return the frame that follows them."""
        while (frame := self.read_frame()).type in ("Part", "PartRemoved"):
            parts[frame.id] = frame.payload
            if frame.type == "PartRemoved":
                del parts[frame.id]
        return frame

    def expect_frames(self, *expected_frames: Frame) -> None:
        for expected in expected_frames:
            actual = self.read_frame()
            assert actual == expected, f"expected {expected!s:.200}, got {actual!s:.200}"

    def expect_report(self, *expected: Any) -> None:
        frame = self.read_frame()
        actual = (frame.type, frame.id, json.loads(frame.payload))
        assert actual == ("SendText", 1, list(expected)), f"expected report {expected}, got {frame}"

    def expect_failure(self) -> None:
        frame = self.read_parts({})
        assert frame.type == "Failed", f"expected Failed, got {frame}"
        assert b"invalid" in frame.payload, f"{frame} lacks the exception's message"

    def expect_silence(self) -> None:
        is_readable = select.select([self.connection], [], [], 0.1)[0]
        assert not is_readable, f"expected no frame, got {self.read_frame()}"

    def _number_request(self, frame: Frame) -> Frame:
        if frame.type in ANSWERS:
            frame = frame._replace(id=next(self._request_ids))
            self._unanswered_requests[frame.id] = frame.type
        return frame

    def _read_bytes(self, length: int) -> bytes:
        data = bytearray()
        while len(data) < length:
            chunk = self.connection.recv(length - len(data))
            assert chunk, "the service closed its socket"
            data += chunk
        return bytes(data)


@contextlib.contextmanager
def start_service(command: list[str], answers_http: bool = False) -> Iterator[FakeSidecar]:
    """Run `command` until the context ends. Its hello is already checked."""
    with contextlib.ExitStack() as stack:
        path = os.path.join(stack.enter_context(tempfile.TemporaryDirectory()), "socket")
        listener = stack.enter_context(socket.create_server(path, family=socket.AF_UNIX))
        listener.settimeout(TIMEOUT_S)
        output = stack.enter_context(tempfile.TemporaryFile())
        environment = os.environ | {
            "SPLICE_SIDECAR_SOCKET": path,
            "CONFORMANCE_HTTP": "1" if answers_http else "",
        }
        process = stack.enter_context(subprocess.Popen(command, env=environment, stderr=output))
        stack.callback(process.kill)
        try:
            connection = stack.enter_context(listener.accept()[0])
            connection.settimeout(TIMEOUT_S)
            sidecar = FakeSidecar(connection, process, command)
            hello = sidecar.read_frame()
            highest_version, sidecar.flags = struct.unpack_from("<QQ", hello.payload + bytes(16))
            assert hello.type == "Hello", hello
            assert hello.id <= VERSION <= max(hello.id, highest_version), hello
            assert sidecar.flags & 3 == (3 if answers_http else 0), hello
            sidecar.send_frames(Frame("Version", VERSION, json.dumps(TIMEOUTS).encode()))
            yield sidecar
        except Exception as error:
            output.seek(0)
            error.add_note(f"the service's stderr: {output.read().decode(errors='replace')}")
            raise
