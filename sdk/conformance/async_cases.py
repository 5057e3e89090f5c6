"""Cases for asynchronous handlers and snapshots, and for background tasks."""

import json
import time

from fake_sidecar import TIMEOUT_S, FakeSidecar, Frame, build_instruction
from fixtures import (
    CLIENT,
    CLOSE_REASON,
    INSTANCE,
    SLOW_ID,
    STREAM,
    activate_service,
    build_json_event,
    build_snapshot,
    copy_ahead,
)

DELAY_S = 0.2
HANG_S = 3600
ECHO_REQUEST = Frame("BinaryMessage", 9, b"echo")
ECHO_REPLY = Frame("SendBinary", 9, b"echo")


def build_delayed_send(stream: int, delay_s: float, mode: str = "handler") -> Frame:
    return build_instruction("defer", mode, delay_s, ["send", stream, "delayed"], stream=stream)


def check_handlers_of_one_stream_run_in_order(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(
        build_delayed_send(5, DELAY_S),
        build_instruction("defer", "handler", 0, ["send", 5, "second"], stream=5),
        Frame("BinaryMessage", 5, b"third"),
        Frame("Ping", 5),
        Frame("Finish", 5),
        build_json_event("Close", 5, CLOSE_REASON),
    )
    sidecar.expect_frames(
        Frame("SendText", 5, b"delayed"),
        Frame("SendText", 5, b"second"),
        Frame("SendBinary", 5, b"third"),
        Frame("Pong", 5),
        Frame("Finish", 5),
    )
    sidecar.expect_report("close", 5, CLOSE_REASON)


def check_unfinished_handler_delays_only_its_stream(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(build_delayed_send(5, HANG_S), Frame("Ping", 5), Frame("Ping", 0))
    sidecar.expect_frames(Frame("Pong", 0))
    sidecar.send_frames(Frame("Timer", 5))
    sidecar.expect_report("timer", 5)
    sidecar.send_frames(ECHO_REQUEST, Frame("Ping", 9))
    sidecar.expect_frames(ECHO_REPLY, Frame("Pong", 9))


def check_async_error_resets_only_its_stream(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(
        build_instruction("defer", "handler", 0.01, ["unknown"], stream=5),
        Frame("BinaryMessage", 5, b"discarded"),
    )
    sidecar.expect_frames(Frame("Reset", 5, bytes(8)))
    copy_ahead(sidecar, {})
    sidecar.send_frames(ECHO_REQUEST, Frame("Freeze"))
    sidecar.expect_frames(ECHO_REPLY, build_snapshot())


def check_queued_datagrams_are_bounded(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(
        Frame("Datagram", 6, b"wait"),
        *[Frame("Datagram", 6)] * 20_000,
        build_json_event("ConnectionClose", 6, CLOSE_REASON),
        build_instruction("continue"),
    )
    datagram_count = 0
    while json.loads(sidecar.read_frame().payload)[0] == "datagram":
        datagram_count += 1
    assert 1000 <= datagram_count <= 10_000, datagram_count


def check_closed_streams_with_unfinished_handlers_are_bounded(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    info = STREAM | {"connection": 6, "request": None}
    for stream in range(100, 2100):
        sidecar.send_frames(
            build_json_event("Open", stream, info),
            build_delayed_send(stream, HANG_S),
            build_json_event("Close", stream, CLOSE_REASON),
        )
        if sidecar.read_frame() == Frame("CloseConnection", 6, bytes(8)):
            return
    raise AssertionError("one connection accumulated 2,000 handlers")


def check_streams_are_handled_within_their_connection(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    info = STREAM | {"connection": SLOW_ID, "request": None}
    sidecar.send_frames(
        build_json_event("ConnectionOpen", SLOW_ID, CLIENT),
        build_json_event("Open", 5, info),
        build_delayed_send(5, DELAY_S),
        build_json_event("Close", 5, CLOSE_REASON),
        build_json_event("ConnectionClose", SLOW_ID, CLOSE_REASON),
    )
    sidecar.expect_report("connection_open", SLOW_ID, CLIENT)
    sidecar.expect_report("open", 5, info)
    sidecar.expect_frames(Frame("SendText", 5, b"delayed"))
    sidecar.expect_report("close", 5, CLOSE_REASON)
    sidecar.expect_report("connection_close", SLOW_ID, CLOSE_REASON)


def check_events_wait_for_the_activation(sidecar: FakeSidecar) -> None:
    instance = INSTANCE | {"service_name": "slow"}
    sidecar.send_frames(build_json_event("Activate", 0, instance), *[ECHO_REQUEST] * 5000)
    sidecar.expect_report("activate", instance)
    sidecar.expect_frames(*[ECHO_REPLY] * 5000)


def check_termination_waits_for_handlers(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(build_delayed_send(5, 0.01), Frame("Stop", 0, b'"terminated"'))
    sidecar.expect_frames(Frame("SendText", 5, b"delayed"))
    assert sidecar.process.wait(TIMEOUT_S) == 0


def check_finished_service_stops_after_its_close_handlers(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(build_instruction("finish_service"))
    sidecar.expect_frames(Frame("FinishService"))
    sidecar.send_frames(
        build_json_event("Close", SLOW_ID, CLOSE_REASON), Frame("Stop", 0, b'"finished"')
    )
    sidecar.expect_report("close", SLOW_ID, CLOSE_REASON)
    assert sidecar.process.wait(TIMEOUT_S) == 0


def check_snapshot_waits_for_handlers_callbacks_and_holds(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    for mode in ["handler", "callback", "call", "hold"]:
        copy_ahead(sidecar, {})
        sidecar.send_frames(
            build_instruction("defer", mode, DELAY_S, ["set_state", mode]), Frame("Freeze")
        )
        sidecar.expect_frames(build_snapshot(mode.encode()))
        sidecar.send_frames(Frame("Resume"))


def check_queued_events_travel_with_the_snapshot(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    copy_ahead(sidecar, {})
    queued = [Frame("BinaryMessage", 5, b"queued"), build_json_event("Close", 5, CLOSE_REASON)]
    sidecar.send_frames(
        build_instruction("defer", "handler", DELAY_S, ["unknown"], stream=7),
        Frame("BinaryMessage", 7, b"discarded"),
        build_instruction("defer", "handler", DELAY_S, ["set_state", "state"], stream=5),
        queued[0],
        Frame("Ping", 5),
        queued[1],
        Frame("Freeze"),
    )
    sidecar.expect_frames(
        Frame("Reset", 7, bytes(8)),
        Frame("Pong", 5),
        build_snapshot(b"state", queued),
    )
    sidecar.expect_silence()
    sidecar.send_frames(Frame("Resume"))
    sidecar.expect_frames(Frame("SendBinary", 5, b"queued"))
    sidecar.expect_report("close", 5, CLOSE_REASON)


def check_queues_of_a_closed_connection_travel_with_the_snapshot(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    copy_ahead(sidecar, {})
    queued = [
        build_delayed_send(5, DELAY_S),
        build_json_event("Close", 5, CLOSE_REASON),
        build_json_event("ConnectionClose", 6, CLOSE_REASON),
    ]
    sidecar.send_frames(build_delayed_send(5, DELAY_S), *queued, Frame("Freeze"))
    sidecar.expect_frames(Frame("SendText", 5, b"delayed"), build_snapshot(b"", queued))
    sidecar.send_frames(Frame("Resume"))
    sidecar.expect_frames(Frame("SendText", 5, b"delayed"))
    sidecar.expect_report("close", 5, CLOSE_REASON)
    sidecar.expect_report("connection_close", 6, CLOSE_REASON)


def check_resume_ends_a_freeze_that_cannot_finish(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    for instruction in [
        build_instruction("set_state", "hang"),
        build_delayed_send(5, HANG_S, "hold"),
    ]:
        copy_ahead(sidecar, {})
        sidecar.send_frames(instruction, Frame("Freeze"))
        sidecar.expect_silence()
        sidecar.send_frames(Frame("Resume"), build_instruction("set_state", ""), ECHO_REQUEST)
        assert sidecar.read_frame().type == "Failed"
        sidecar.expect_frames(ECHO_REPLY)


def check_aborted_freeze_gets_one_answer(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    copy_ahead(sidecar, {})
    sidecar.send_frames(build_instruction("set_state", "slow old"), Frame("Freeze"))
    time.sleep(0.02)
    sidecar.send_frames(Frame("Resume"), build_instruction("set_state", "slow new"))
    assert sidecar.read_frame().type in ("Failed", "Snapshot")
    copy_ahead(sidecar, {})
    sidecar.send_frames(Frame("Freeze"))
    sidecar.expect_frames(build_snapshot(b"slow new"))
    sidecar.expect_silence()


def check_async_restore_and_snapshot_are_awaited(sidecar: FakeSidecar) -> None:
    sidecar.send_frames(
        Frame("Part", 1, b"slow old"),
        Frame("Part", 1, b"new"),
        Frame("Part", 2, b"slow part"),
        Frame("Restore", 0, b"slow state"),
    )
    sidecar.expect_frames(Frame("Restored"))
    activate_service(sidecar)
    parts: dict[int, bytes] = {}
    copy_ahead(sidecar, parts)
    assert parts == {1: b"new", 2: b"slow part"}
    sidecar.send_frames(Frame("Freeze"))
    sidecar.expect_frames(build_snapshot(b"slow state"))
    sidecar.send_frames(Frame("Resume"), build_instruction("set_state", "slow invalid"))
    copy_ahead(sidecar, {})
    sidecar.send_frames(Frame("Freeze"))
    sidecar.expect_failure()


def check_async_restore_error_fails_the_move(sidecar: FakeSidecar) -> None:
    sidecar.send_frames(Frame("Restore", 0, b"slow invalid"))
    sidecar.expect_failure()


def check_commands_of_a_frozen_service_are_deferred(sidecar: FakeSidecar) -> None:
    def send_while_frozen() -> None:
        copy_ahead(sidecar, {})
        sidecar.send_frames(
            build_instruction("after_snapshot", ["send", 5, "tick"]), Frame("Freeze")
        )
        sidecar.expect_frames(build_snapshot())
        sidecar.expect_silence()

    activate_service(sidecar)
    send_while_frozen()
    sidecar.send_frames(Frame("Resume"))
    sidecar.expect_frames(Frame("SendText", 5, b"tick"))
    send_while_frozen()
    sidecar.send_frames(Frame("Stop", 0, b'"moved"'))
    assert sidecar.connection.recv(1) == b""


def check_snapshot_is_repeated_if_a_task_interrupts_it(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(build_instruction("set_state", "slow"))
    for instruction, effect in [
        (["send", 5, "tick"], Frame("SendText", 5, b"tick")),
        (["set_part", 1, "tick"], Frame("Part", 1, b"tick")),
    ]:
        copy_ahead(sidecar, {})
        sidecar.send_frames(build_instruction("after_snapshot", instruction), Frame("Freeze"))
        sidecar.expect_frames(effect, build_snapshot(b"slow"))
        sidecar.send_frames(Frame("Resume"))
