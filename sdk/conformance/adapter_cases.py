"""Cases for a framework's adapter, which runs the chat server that README.md specifies."""

import json
import struct
from collections.abc import Callable

from fake_sidecar import TIMEOUT_S, FakeSidecar, Frame
from fixtures import CLOSE_REASON, INSTANCE, STREAM, build_json_event, copy_ahead
from http_cases import HTTP_REQUEST

CLIENT_KINDS = ("ws", "socket.io", "tcp")
UPGRADE_HEADERS = {
    "connection": "Upgrade",
    "upgrade": "websocket",
    "sec-websocket-key": "dGhlIHNhbXBsZSBub25jZQ==",
    "sec-websocket-version": "13",
}
IGNORED_COMMANDS = {"Respond", "SetTimer", "CancelTimer", "CloseWebSocket"}


class Chat:
    """One process of the chat server. Each client is named after its stream."""

    def __init__(self, sidecar: FakeSidecar, client_kind: str) -> None:
        self.sidecar = sidecar
        self._kind = client_kind

    def activate_service(self, activation: str = "fresh") -> "Chat":
        instance = INSTANCE | {"activation": activation}
        self.sidecar.send_frames(build_json_event("Activate", 0, instance))
        return self

    def join_room(self, stream: int) -> None:
        if self._kind == "tcp":
            opening = build_json_event("Open", stream, STREAM | {"request": None})
            self.sidecar.send_frames(opening, self.build_message(stream, f"{stream} lobby"))
            return
        path = "/?" if self._kind == "ws" else "/socket.io/?EIO=4&transport=websocket&"
        request: dict[str, object] = {
            **HTTP_REQUEST,
            "path": f"{path}name={stream}",
            "subprotocols": [],
        }
        request |= {"headers": UPGRADE_HEADERS, "raw_headers": list(UPGRADE_HEADERS.items())}
        head = json.dumps(request).encode()
        payload = struct.pack("<I", len(head)) + head
        self.sidecar.send_frames(Frame("WebSocketUpgrade", stream, payload))
        assert self.sidecar.read_frame()[:2] == ("Respond", stream)
        self.sidecar.send_frames(build_json_event("Open", stream, STREAM))
        if self._kind == "socket.io":
            self.sidecar.send_frames(Frame("TextMessage", stream, b"40"))

    def build_message(self, stream: int, text: str) -> Frame:
        if self._kind == "tcp":
            return Frame("Data", stream, f"{text}\n".encode())
        message = text if self._kind == "ws" else "42" + json.dumps(["say", text])
        return Frame("TextMessage", stream, message.encode())

    def read_lines(self) -> list[tuple[int, str]]:
        """Return each recipient and line of the next frame."""
        return self._decode_lines(self.sidecar.read_frame())

    def expect_lines(self, *expected: tuple[int, str]) -> None:
        """Only the order of each stream's lines matters."""
        actual: list[tuple[int, str]] = []
        while len(actual) < len(expected):
            actual += self.read_lines()
        assert sorted(actual, key=lambda line: line[0]) == list(expected), actual

    def freeze_service(self, parts: dict[int, bytes], *events: Frame) -> tuple[bytes, list[str]]:
        """Send `events` and `Freeze` in one write. Return the snapshot and the lines before it."""
        self.sidecar.send_frames(*events, Frame("Freeze"))
        lines: list[str] = []
        while (frame := self.sidecar.read_parts(parts)).type != "Snapshot":
            lines += (line for _, line in self._decode_lines(frame))
        assert frame.payload.endswith(bytes(8)), "the snapshot has unhandled events"
        return frame.payload[:-8], lines

    def restore_service(self, parts: dict[int, bytes], snapshot: bytes) -> "Chat":
        self.sidecar.send_frames(*(Frame("Part", *item) for item in parts.items()), Frame("Sync"))
        self.sidecar.send_frames(Frame("Restore", 0, snapshot))
        self.sidecar.expect_frames(Frame("Synced"), Frame("Restored"))
        self.sidecar.expect_silence()
        return self.activate_service("moved")

    def _decode_lines(self, frame: Frame) -> list[tuple[int, str]]:
        if frame.type in IGNORED_COMMANDS:
            return []
        streams, message = (frame.id,), frame.payload
        if frame.type.startswith("Broadcast"):
            streams, message = struct.unpack_from(f"<{frame.id}Q", message), message[8 * frame.id :]
        else:
            assert frame.type.startswith("Send"), f"unexpected {frame!s:.200}"
        if self._kind != "socket.io":
            return [(stream, message.decode().rstrip("\n")) for stream in streams]
        is_event = message.startswith(b"42")
        return [(stream, json.loads(message[2:])[1]) for stream in streams if is_event]


def start_with_one_member(start_chat: Callable[[], Chat]) -> Chat:
    chat = start_chat().activate_service()
    chat.join_room(5)
    chat.expect_lines((5, "1 5 0 joined"))
    return chat


def check_target_continues_every_connection(start_chat: Callable[[], Chat]) -> None:
    source = start_with_one_member(start_chat)
    parts: dict[int, bytes] = {}
    copy_ahead(source.sidecar, parts)
    source.join_room(6)
    source.expect_lines((5, "2 6 0 joined"), (6, "2 6 0 joined"))
    snapshot, _ = source.freeze_service(parts)
    target = start_chat().restore_service(parts, snapshot)
    target.sidecar.send_frames(target.build_message(6, "é"))
    target.expect_lines((5, "3 6 1 é"), (6, "3 6 1 é"))
    target.sidecar.send_frames(build_json_event("Close", 6, CLOSE_REASON))
    target.expect_lines((5, "4 6 1 left"))


def check_events_before_the_freeze_are_handled_once(start_chat: Callable[[], Chat]) -> None:
    source = start_with_one_member(start_chat)
    parts: dict[int, bytes] = {}
    copy_ahead(source.sidecar, parts)
    snapshot, lines = source.freeze_service(parts, *[source.build_message(5, "a")] * 100)
    expected = [f"{count + 1} 5 {count} a" for count in range(1, 102)]
    assert lines == expected[: len(lines)], lines
    target = start_chat().restore_service(parts, snapshot)
    target.sidecar.send_frames(target.build_message(5, "a"))
    target.expect_lines(*((5, line) for line in expected[len(lines) :]))


def check_message_is_handled_before_the_close_behind_it(start_chat: Callable[[], Chat]) -> None:
    chat = start_with_one_member(start_chat)
    chat.join_room(6)
    chat.expect_lines((5, "2 6 0 joined"), (6, "2 6 0 joined"))
    close = build_json_event("Close", 6, CLOSE_REASON)
    chat.sidecar.send_frames(chat.build_message(6, "a"), close)
    lines: list[str] = []
    while len(lines) < 2:
        lines += (line for stream, line in chat.read_lines() if stream == 5)
    assert lines == ["3 6 1 a", "4 6 1 left"], lines


def check_source_continues_after_an_aborted_move(start_chat: Callable[[], Chat]) -> None:
    chat = start_with_one_member(start_chat)
    for count in (1, 2):
        copy_ahead(chat.sidecar, {})
        chat.freeze_service({})
        chat.sidecar.expect_silence()
        chat.sidecar.send_frames(Frame("Resume"), chat.build_message(5, "a"))
        chat.expect_lines((5, f"{count + 1} 5 {count} a"))
    chat.sidecar.send_frames(Frame("Ping", 5))
    chat.sidecar.expect_frames(Frame("Pong", 5))


def check_source_exits_silently_after_a_move(start_chat: Callable[[], Chat]) -> None:
    chat = start_with_one_member(start_chat)
    copy_ahead(chat.sidecar, {})
    chat.freeze_service({})
    chat.sidecar.send_frames(Frame("Stop", 0, b'"moved"'))
    assert chat.sidecar.connection.recv(1) == b""
    assert chat.sidecar.process.wait(TIMEOUT_S) == 0


def check_invalid_snapshot_fails_the_restore(start_chat: Callable[[], Chat]) -> None:
    sidecar = start_chat().sidecar
    sidecar.send_frames(Frame("Restore", 0, b"invalid"))
    assert sidecar.read_frame().type == "Failed"


def check_service_fails_when_the_sidecar_is_gone(start_chat: Callable[[], Chat]) -> None:
    sidecar = start_with_one_member(start_chat).sidecar
    sidecar.connection.close()
    assert sidecar.process.wait(TIMEOUT_S) != 0
