"""Cases for Ping frames, the steps before a pause, and work that blocks a move."""

from async_cases import DELAY_S, ECHO_REPLY, ECHO_REQUEST, HANG_S, build_delayed_send
from fake_sidecar import FakeSidecar, Frame, build_instruction
from fixtures import CLOSE_REASON, activate_service, build_json_event, build_snapshot, copy_ahead


def check_ping_frames_are_ordered_with_messages(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    assert sidecar.flags & 12 == 4, f"a service with a ping handler has the flags {sidecar.flags}"
    sidecar.send_frames(
        build_delayed_send(5, 0.01),
        Frame("WebSocketPing", 5, b"\xff"),
        Frame("WebSocketPong", 5),
        build_instruction("send_ping", 5, [1], stream=5),
        build_instruction("send_pong", 5, [], stream=5),
        build_instruction("send_ping", 5, [0] * 126, stream=5),
    )
    sidecar.expect_frames(Frame("SendText", 5, b"delayed"))
    sidecar.expect_report("ping", 5, [255])
    sidecar.expect_report("pong", 5, [])
    sidecar.expect_frames(
        Frame("SendPing", 5, b"\x01"), Frame("SendPong", 5), Frame("Reset", 5, bytes(8))
    )


def check_hooks_surround_the_pause(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(build_instruction("report_hooks"))
    copy_ahead(sidecar, {})
    sidecar.send_frames(Frame("Freeze"))
    sidecar.expect_report("freeze")
    sidecar.expect_frames(build_snapshot())
    sidecar.send_frames(Frame("Resume"), ECHO_REQUEST)
    sidecar.expect_report("abort")
    sidecar.expect_frames(ECHO_REPLY)


def check_drain_waits_for_a_handler_while_clients_are_served(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    copy_ahead(sidecar, {})
    sidecar.send_frames(Frame("Datagram", 6, b"wait"), Frame("Drain"))
    sidecar.expect_silence()
    sidecar.send_frames(ECHO_REQUEST)
    sidecar.expect_frames(ECHO_REPLY)
    sidecar.send_frames(Frame("Resume"))
    assert sidecar.read_frame().type == "Failed"
    copy_ahead(sidecar, {})
    sidecar.send_frames(Frame("Drain"), build_instruction("continue"))
    sidecar.expect_frames(Frame("Drained"))


def check_endless_handler_refuses_a_move_until_it_is_forced(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(build_delayed_send(5, HANG_S), Frame("BinaryMessage", 5, b"discarded"))
    assert sidecar.read_any_frame().type == "SetMoveBlocker"
    assert sidecar.move_blocker
    copy_ahead(sidecar, {})
    sidecar.send_frames(Frame("Drain"))
    refusal = sidecar.read_frame()
    assert refusal.type == "Refused", refusal
    assert b"5" in refusal.payload, refusal
    sidecar.send_frames(Frame("Resume"), Frame("Prepare", 1), Frame("Drain"))
    sidecar.expect_frames(Frame("Drained"))
    late_event = build_delayed_send(7, DELAY_S / 20)
    sidecar.send_frames(late_event, Frame("Quiesce"))
    sidecar.expect_frames(Frame("SendText", 7, b"delayed"), Frame("Quiesced"))
    sidecar.send_frames(late_event, Frame("Freeze"))
    sidecar.expect_frames(Frame("Interrupt", 5), build_snapshot(b"", [late_event]))
    sidecar.send_frames(Frame("Resume"))
    sidecar.expect_frames(Frame("SendText", 7, b"delayed"))
    sidecar.send_frames(build_json_event("Close", 5, CLOSE_REASON))
    sidecar.expect_report("close", 5, CLOSE_REASON)
    while sidecar.move_blocker:
        assert sidecar.read_any_frame().type == "SetMoveBlocker"


def check_drain_waits_until_the_service_is_drained(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    copy_ahead(sidecar, {})
    sidecar.send_frames(build_instruction("set_state", "undrained"), Frame("Drain"), ECHO_REQUEST)
    sidecar.expect_frames(ECHO_REPLY)
    sidecar.expect_silence()
    sidecar.send_frames(build_instruction("set_state", ""))
    sidecar.expect_frames(Frame("Drained"))


def check_forced_move_serves_clients_until_quiesce(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(build_delayed_send(5, 0.01), Frame("Prepare", 1), Frame("Drain"))
    sidecar.expect_frames(Frame("SendText", 5, b"delayed"), Frame("Drained"))
    sidecar.send_frames(ECHO_REQUEST)
    sidecar.expect_frames(ECHO_REPLY)
