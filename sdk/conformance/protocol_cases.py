"""Cases for frames and handovers with synchronous handlers."""

import json
import struct
import time

from fake_sidecar import (
    GOLDEN_EVENTS,
    GOLDEN_SERVICE_FRAMES,
    HEADER,
    INSTRUCTION_STREAM,
    TIMEOUT_S,
    FakeSidecar,
    Frame,
    build_instruction,
)
from fixtures import (
    CLIENT,
    CLOSE_REASON,
    FAILING_ID,
    LARGE_ID,
    STREAM,
    activate_service,
    build_json_event,
    build_snapshot,
    copy_ahead,
)


def check_events_reach_their_handlers(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    for event, name, value in [
        ("Open", "open", STREAM),
        ("Close", "close", CLOSE_REASON),
        ("StreamStatus", "status", {"received": 1, "sent": 2**40, "backlog": 3}),
        ("ConnectionOpen", "connection_open", CLIENT | {"path": "/a?b", "origin": "https://é"}),
        ("ConnectionOpen", "connection_open", CLIENT | {"protocol": "udp"}),
        ("ConnectionClose", "connection_close", CLOSE_REASON),
    ]:
        sidecar.send_frames(build_json_event(event, LARGE_ID, value))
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
    for name, data in GOLDEN_SERVICE_FRAMES.items():
        is_command = data[4] < GOLDEN_SERVICE_FRAMES["Hello"][4]
        assert not is_command or data in sidecar.received_frames, f"{name} differs from its golden"


def check_golden_events_are_decoded(sidecar: FakeSidecar) -> None:
    def send_events(*names: str) -> None:
        for name in names:
            data = GOLDEN_EVENTS[name]
            sidecar.send_frames(Frame(name, HEADER.unpack_from(data)[2], data[HEADER.size :]))

    def parse_payload(name: str) -> object:
        return json.loads(GOLDEN_EVENTS[name][HEADER.size :])

    send_events("Part", "PartRemoved", "Sync", "Restore")
    sidecar.expect_frames(Frame("Synced"), Frame("Restored"))
    for event, report in {
        "Activate": ("activate", parse_payload("Activate")),
        "Open": ("open", 1, parse_payload("Open")),
        "Writable": ("writable", 1),
        "StreamStatus": ("status", 1, parse_payload("StreamStatus")),
        "ConnectionOpen": ("connection_open", 2, parse_payload("ConnectionOpen")),
        "Datagram": ("datagram", 2, [0, 253]),
        "StreamOpened": ("stream_opened", 4, 9),
        "Data": ("data", 3, [0, 254]),
        "Timer": ("timer", 3),
    }.items():
        send_events(event)
        sidecar.expect_report(*report)
    for event, answer in {
        "BinaryMessage": Frame("SendBinary", 1, b"\x00\xff"),
        "TextMessage": Frame("SendText", 5, "é".encode()),
        "Finish": Frame("Finish", 3),
        "Ping": Frame("Pong", 1),
    }.items():
        send_events(event)
        sidecar.expect_frames(answer)
    send_events("Close", "ConnectionClose", "Prepare", "Copy")
    sidecar.expect_report("close", 3, parse_payload("Close"))
    sidecar.expect_report("connection_close", 2, parse_payload("ConnectionClose"))
    sidecar.expect_frames(Frame("Part", 1, b"part"), Frame("Copied", 0, bytes(8)))
    send_events("Freeze")
    sidecar.expect_frames(build_snapshot(b"state"))
    send_events("Resume", "BinaryMessage")
    sidecar.expect_frames(Frame("SendBinary", 1, b"\x00\xff"))
    send_events("Stop")
    assert sidecar.process.wait(TIMEOUT_S) == 0


def check_frames_may_be_split_and_batched(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    for byte in Frame("BinaryMessage", 5, b"split").encode():
        sidecar.connection.sendall(bytes([byte]))
        time.sleep(0.002)
    sidecar.expect_frames(Frame("SendBinary", 5, b"split"))
    payloads = [bytes([length % 251]) * length for length in [*range(500), 3 << 20]]
    sidecar.send_frames(*(Frame("BinaryMessage", 5, payload) for payload in payloads))
    sidecar.expect_frames(*(Frame("SendBinary", 5, payload) for payload in payloads))


def check_snapshot_follows_events_in_flight(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    copy_ahead(sidecar, {})
    sidecar.send_frames(
        build_instruction("set_state", "latest"), build_instruction("send", 5, "a"), Frame("Freeze")
    )
    sidecar.expect_frames(Frame("SendText", 5, b"a"), build_snapshot(b"latest"))
    sidecar.send_frames(Frame("Stop", 0, b'"moved"'))
    assert sidecar.process.wait(TIMEOUT_S) == 0


def check_frozen_service_is_silent_until_resume(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    copy_ahead(sidecar, {})
    sidecar.send_frames(
        build_instruction("after_snapshot", ["send_from_task", 5, "late"]), Frame("Freeze")
    )
    sidecar.expect_frames(build_snapshot())
    sidecar.expect_silence()
    sidecar.send_frames(Frame("Resume"))
    sidecar.expect_frames(Frame("SendText", 5, b"late"))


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
    assert sidecar.read_parts(changes) == build_snapshot()
    assert changes == {1: b"", LARGE_ID: b"added"}


def check_pong_follows_the_commands_of_earlier_events(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(build_instruction("pause_reading", LARGE_ID), Frame("Ping", LARGE_ID))
    sidecar.expect_frames(Frame("PauseReading", LARGE_ID), Frame("Pong", LARGE_ID))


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
    sidecar.expect_frames(build_snapshot(b"state"))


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


def check_invalid_snapshot_fails_the_restore(sidecar: FakeSidecar) -> None:
    sidecar.send_frames(Frame("Restore", 0, b"invalid"))
    sidecar.expect_failure()


def check_invalid_part_fails_the_restore(sidecar: FakeSidecar) -> None:
    sidecar.send_frames(Frame("Part", 1, b"invalid"), Frame("Part", 2, b"valid"))
    sidecar.expect_silence()
    sidecar.send_frames(Frame("Restore", 0, b"valid"))
    sidecar.expect_failure()


def check_handler_error_resets_only_its_stream(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(build_instruction("unknown"), Frame("BinaryMessage", 5, b"next"))
    sidecar.expect_frames(
        Frame("Reset", INSTRUCTION_STREAM, bytes(8)), Frame("SendBinary", 5, b"next")
    )


def check_service_fails_when_the_sidecar_is_gone(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.connection.close()
    assert sidecar.process.wait(TIMEOUT_S) != 0


def check_failed_stream_gets_its_close_but_no_input(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(
        build_instruction("unknown", stream=5),
        Frame("BinaryMessage", 5, b"discarded"),
        build_json_event("Close", 5, CLOSE_REASON),
    )
    sidecar.expect_frames(Frame("Reset", 5, bytes(8)))
    sidecar.expect_report("close", 5, CLOSE_REASON)


def check_service_survives_errors_outside_streams(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(Frame("Timer", FAILING_ID), Frame("Datagram", FAILING_ID), Frame("Ping"))
    sidecar.expect_frames(Frame("CloseConnection", FAILING_ID, bytes(8)), Frame("Pong"))


def check_invalid_arguments_write_no_frame(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    invalid_ids = [-1, 1.5, 2**64, "5", None]
    instructions: list[tuple[object, ...]] = [
        *(("send", value, "a") for value in invalid_ids),
        *(("broadcast", [5, value], "a") for value in invalid_ids),
        *(
            (name, 5, value)
            for name in ("reset", "close_connection")
            for value in [*invalid_ids, 2**62]
        ),
        *(("open_stream", 6, value, True) for value in invalid_ids),
        *(
            (name, 5, value)
            for name in ("send", "send_datagram")
            for value in [None, 3, True, {"length": 3}]
        ),
        *(("close_websocket", 5, code, "") for code in [0, 1005, 1006, 5000, 66536, 1000.5]),
        *(("set_timer", 3, delay_s) for delay_s in [1e30, "soon"]),
        ("close_websocket", 5, 1000, 7),
        ("broadcast", [5], None),
        ("broadcast", 5, "a"),
    ]
    for stream, instruction in enumerate(instructions, 100):
        sidecar.send_frames(build_instruction(*instruction, stream=stream))
        assert sidecar.read_frame() == Frame("Reset", stream, bytes(8)), instruction
