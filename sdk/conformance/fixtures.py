"""Values and steps that the cases share."""

import json
from collections.abc import Sequence

from fake_sidecar import FakeSidecar, Frame

LARGE_ID = 2**53 - 1
FAILING_ID = 13
SLOW_ID = 50
INSTANCE = {
    "service_name": "test",
    "host": "host-1",
    "instance_id": "0" * 32,
    "generation": 1,
    "epoch": 2,
    "activation": "fresh",
}
CLIENT = {"protocol": "wss", "client_address": "192.0.2.1:5", "public_address": "[2001:db8::1]:443"}
REQUEST = {
    "path": "/a?b",
    "headers": {"cookie": "a=1; b=\xff", "__proto__": ""},
    "raw_headers": [["Cookie", "a=1"], ["__proto__", ""], ["cookie", "b=\xff"]],
    "subprotocol": None,
}
STREAM = {**CLIENT, "connection": None, "direction": "bidirectional", "request": REQUEST}
CLOSE_REASON = {"name": "finished", "code": 4001, "reason": "é😀"}


def build_json_event(event: str, frame_id: int, value: object) -> Frame:
    return Frame(event, frame_id, json.dumps(value, ensure_ascii=False).encode())


def build_snapshot(state: bytes = b"", unhandled_events: Sequence[Frame] = ()) -> Frame:
    events = b"".join(frame.encode() for frame in unhandled_events)
    return Frame("Snapshot", 0, state + events + len(events).to_bytes(8, "little"))


def activate_service(sidecar: FakeSidecar) -> None:
    sidecar.send_frames(build_json_event("Activate", 0, INSTANCE))
    sidecar.expect_report("activate", INSTANCE)


def copy_ahead(sidecar: FakeSidecar, parts: dict[int, bytes]) -> int:
    """Start a move and copy until no part is dirty. Return the number of slices."""
    sidecar.send_frames(Frame("Prepare"))
    for slice_count in range(1, 1000):
        sidecar.send_frames(Frame("Copy"))
        answer = sidecar.read_parts(parts)
        assert answer.type == "Copied", answer
        if answer.payload == bytes(8):
            return slice_count
    raise AssertionError("the number of dirty parts never reached 0")
