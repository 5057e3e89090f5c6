"""Checks a library against the sidecar protocol: python3 conformance.py COMMAND..."""

import json
import struct
import sys
import time
import traceback
from collections.abc import Callable

from fake_sidecar import (
    INSTRUCTION_STREAM,
    TIMEOUT_S,
    FakeSidecar,
    Frame,
    build_instruction,
    start_service,
)

LARGE_ID = 2**53 - 1
INSTANCE = {
    "service_name": "test",
    "host": "host-1",
    "instance_id": "0" * 32,
    "generation": 1,
    "epoch": 2,
    "activation": "fresh",
}
CLIENT = {"protocol": "wss", "client_address": "192.0.2.1:5", "public_address": "[2001:db8::1]:443"}
REQUEST = {"path": "/a?b", "headers": {"host": "localhost"}, "subprotocol": None}
STREAM = {**CLIENT, "connection": None, "direction": "bidirectional", "request": REQUEST}
CLOSE_REASON = {"name": "client_reset", "code": 7}

Case = Callable[[FakeSidecar], None]
CASES: list[Case] = []


def register_case(case: Case) -> Case:
    CASES.append(case)
    return case


def activate_service(sidecar: FakeSidecar) -> None:
    sidecar.send_frames(Frame("Activate", 0, json.dumps(INSTANCE).encode()))
    sidecar.expect_report("activate", INSTANCE)


def copy_ahead(sidecar: FakeSidecar, parts: dict[int, bytes]) -> int:
    """Start a move and copy until no part is dirty. Return the number of slices."""
    sidecar.send_frames(Frame("Prepare"))
    for slice_count in range(1, 1000):
        sidecar.send_frames(Frame("Copy"))
        answer = sidecar.read_parts(parts)
        assert answer.type == "Copied", answer
        if answer.id == 0:
            return slice_count
    raise AssertionError("the number of dirty parts never reached 0")


@register_case
def check_events_reach_their_handlers(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    for event, name, value in [
        ("Open", "open", STREAM),
        ("Close", "close", CLOSE_REASON),
        ("StreamStatus", "status", {"received": 1, "sent": 2**40, "backlog": 3}),
        ("ConnectionOpen", "connection_open", CLIENT),
        ("ConnectionClose", "connection_close", CLOSE_REASON),
    ]:
        sidecar.send_frames(Frame(event, LARGE_ID, json.dumps(value).encode()))
        sidecar.expect_report(name, LARGE_ID, value)
    for frame, report in [
        (Frame("Data", 5, b"\x00\xff"), ("data", 5, [0, 255])),
        (Frame("Datagram", 6), ("datagram", 6, [])),
        (Frame("Writable", 5), ("writable", 5)),
        (Frame("StreamOpened", 7, struct.pack("<Q", LARGE_ID)), ("stream_opened", 7, LARGE_ID)),
        (Frame("StreamOpened", 0, struct.pack("<Q", 9)), ("stream_opened", None, 9)),
        (Frame("Timer", 0), ("timer", 0)),
    ]:
        sidecar.send_frames(frame)
        sidecar.expect_report(*report)
    sidecar.send_frames(Frame("Unassigned", 1, b"ignored"), Frame("Finish", 5))
    sidecar.expect_frames(Frame("Finish", 5))


@register_case
def check_commands_are_encoded(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    streams = struct.pack("<QQ", 5, LARGE_ID)
    for instruction, expected in [
        (("send", LARGE_ID, [0, 255]), Frame("SendBinary", LARGE_ID, b"\x00\xff")),
        (("send", 5, "é😀"), Frame("SendText", 5, "é😀".encode())),
        (("send", 5, ""), Frame("SendText", 5)),
        (("broadcast", [5, LARGE_ID], [1]), Frame("BroadcastBinary", 2, streams + b"\x01")),
        (("broadcast", [5, LARGE_ID], "a"), Frame("BroadcastText", 2, streams + b"a")),
        (("finish", 5), Frame("Finish", 5)),
        (("close", 5), Frame("Close", 5)),
        (("close_websocket", 5, 4001, "no"), Frame("CloseWebSocket", 5, b"\xa1\x0fno")),
        (("reset", 5, 9), Frame("Reset", 5, struct.pack("<Q", 9))),
        (("pause_reading", 5), Frame("PauseReading", 5)),
        (("resume_reading", 5), Frame("ResumeReading", 5)),
        (("request_writable", 5), Frame("RequestWritable", 5)),
        (("request_status", 5), Frame("RequestStatus", 5)),
        (("send_datagram", 6, [1]), Frame("SendDatagram", 6, b"\x01")),
        (("open_stream", 6, 9, True), Frame("OpenStream", 6, struct.pack("<QB", 9, 1))),
        (("open_stream", 6, 9, False), Frame("OpenStream", 6, struct.pack("<QB", 9, 0))),
        (("finish_connection", 6), Frame("FinishConnection", 6)),
        (("close_connection", 6, 9), Frame("CloseConnection", 6, struct.pack("<Q", 9))),
        (("set_timer", 3, 7200.5), Frame("SetTimer", 3, struct.pack("<Q", 7_200_500_000))),
        (("cancel_timer", 3), Frame("CancelTimer", 3)),
    ]:
        sidecar.send_frames(build_instruction(*instruction))
        sidecar.expect_frames(expected)


@register_case
def check_frames_may_be_split_and_batched(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    for byte in Frame("BinaryMessage", 5, b"split").encode():
        sidecar.connection.sendall(bytes([byte]))
        time.sleep(0.002)
    sidecar.expect_frames(Frame("SendBinary", 5, b"split"))
    payloads = [bytes([length % 251]) * length for length in [*range(500), 3 << 20]]
    sidecar.send_frames(*(Frame("BinaryMessage", 5, payload) for payload in payloads))
    sidecar.expect_frames(*(Frame("SendBinary", 5, payload) for payload in payloads))


@register_case
def check_snapshot_follows_events_in_flight(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    copy_ahead(sidecar, {})
    sidecar.send_frames(
        build_instruction("set_state", "latest"), build_instruction("send", 5, "a"), Frame("Freeze")
    )
    sidecar.expect_frames(Frame("SendText", 5, b"a"), Frame("Snapshot", 0, b"latest"))
    sidecar.send_frames(Frame("Stop", 0, b'"moved"'))
    assert sidecar.process.wait(TIMEOUT_S) == 0


@register_case
def check_frozen_service_is_silent_until_resume(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    copy_ahead(sidecar, {})
    sidecar.send_frames(build_instruction("send_from_task", 5, "late"), Frame("Freeze"))
    sidecar.expect_frames(Frame("Snapshot"))
    sidecar.expect_silence()
    sidecar.send_frames(Frame("Resume"))
    sidecar.expect_frames(Frame("SendText", 5, b"late"))


@register_case
def check_only_dirty_parts_are_copied_in_the_pause(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    texts = {key: f"{key:02}" * 50_000 for key in range(40)}
    sidecar.send_frames(*(build_instruction("set_part", *item) for item in texts.items()))
    for _attempt in range(2):
        parts: dict[int, bytes] = {}
        assert copy_ahead(sidecar, parts) > 1, "4 MB of parts must take several slices"
        assert parts == {key: text.encode() for key, text in texts.items()}
        sidecar.send_frames(Frame("Resume"))

    copy_ahead(sidecar, {})
    sidecar.send_frames(
        build_instruction("set_part", 1, ""),
        build_instruction("set_part", LARGE_ID, "added"),
        build_instruction("remove_part", 2),
        Frame("Freeze"),
    )
    changes = {2: b"removed"}
    assert sidecar.read_parts(changes) == Frame("Snapshot")
    assert changes == {1: b"", LARGE_ID: b"added"}


@register_case
def check_pong_follows_the_commands_of_earlier_events(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(build_instruction("pause_reading", LARGE_ID), Frame("Ping", LARGE_ID))
    sidecar.expect_frames(Frame("PauseReading", LARGE_ID), Frame("Pong", LARGE_ID))


@register_case
def check_restored_state_is_in_the_next_snapshot(sidecar: FakeSidecar) -> None:
    sidecar.send_frames(
        Frame("Part", 1, b"old"),
        Frame("Part", 2, b"removed"),
        Frame("Part", 1, b""),
        Frame("Sync"),
        Frame("PartRemoved", 2),
        Frame("PartRemoved", 3),
        Frame("Restore", 0, b"state"),
    )
    sidecar.expect_frames(Frame("Synced"), Frame("Restored"))
    sidecar.expect_silence()
    activate_service(sidecar)
    parts: dict[int, bytes] = {}
    copy_ahead(sidecar, parts)
    assert parts == {1: b""}
    sidecar.send_frames(Frame("Freeze"))
    sidecar.expect_frames(Frame("Snapshot", 0, b"state"))


@register_case
def check_source_survives_failed_snapshots(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    copy_ahead(sidecar, {})
    sidecar.send_frames(build_instruction("set_state", "invalid"), Frame("Freeze"))
    sidecar.expect_failure()
    sidecar.send_frames(Frame("Resume"), build_instruction("set_part", 1, "invalid"))
    sidecar.send_frames(Frame("Prepare"), Frame("Copy"))
    sidecar.expect_failure()
    sidecar.send_frames(Frame("Resume"), build_instruction("remove_part", 1))
    copy_ahead(sidecar, {})


@register_case
def check_invalid_snapshot_fails_the_restore(sidecar: FakeSidecar) -> None:
    sidecar.send_frames(Frame("Restore", 0, b"invalid"))
    sidecar.expect_failure()


@register_case
def check_invalid_part_fails_the_restore(sidecar: FakeSidecar) -> None:
    sidecar.send_frames(Frame("Part", 1, b"invalid"), Frame("Part", 2, b"valid"))
    sidecar.expect_silence()
    sidecar.send_frames(Frame("Restore", 0, b"valid"))
    sidecar.expect_failure()


@register_case
def check_handler_error_resets_only_its_stream(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(build_instruction("unknown"), Frame("BinaryMessage", 5, b"next"))
    sidecar.expect_frames(
        Frame("Reset", INSTRUCTION_STREAM, bytes(8)), Frame("SendBinary", 5, b"next")
    )


@register_case
def check_service_fails_when_the_sidecar_is_gone(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.connection.close()
    assert sidecar.process.wait(TIMEOUT_S) != 0


def run_cases(command: list[str]) -> int:
    """Run each case on a new process, and return the number of failures."""
    failure_count = 0
    for case in CASES:
        try:
            with start_service(command) as sidecar:
                case(sidecar)
            print("ok    ", case.__name__)
        except Exception:
            failure_count += 1
            print("FAILED", case.__name__, traceback.format_exc())
    return failure_count


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]) if sys.argv[1:] else __doc__)
