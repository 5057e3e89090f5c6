"""Cases for a library whose services can have a replica."""

from async_cases import DELAY_S, ECHO_REPLY, ECHO_REQUEST
from fake_sidecar import FakeSidecar, Frame, build_instruction
from fixtures import activate_service, build_snapshot, copy_ahead
from hook_cases import abort_inside_hook, start_hook


def check_checkpoint_sends_changed_parts_and_runs_no_hook(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(
        build_instruction("report_hooks"),
        build_instruction("set_part", 1, "a"),
        Frame("Track", 1),
        Frame("Copy"),
    )
    sidecar.expect_frames(Frame("Part", 1, b"a"), Frame("Copied", 0, bytes(8)))
    for key in (2, 3):
        sidecar.send_frames(build_instruction("set_part", key, "b"), Frame("Checkpoint"))
        sidecar.expect_frames(Frame("Part", key, b"b"), build_snapshot())
    sidecar.send_frames(build_instruction("set_state", "state"), Frame("Checkpoint"))
    sidecar.expect_frames(build_snapshot(b"state"))
    sidecar.send_frames(Frame("Track", 0), ECHO_REQUEST)
    sidecar.expect_frames(ECHO_REPLY)


def check_service_continues_after_a_checkpoint(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    queued = Frame("BinaryMessage", 5, b"queued")
    sidecar.send_frames(
        Frame("Track", 1),
        build_instruction("defer", "handler", DELAY_S, ["set_state", "state"], stream=5),
        queued,
        build_instruction("after_snapshot", ["send", 7, "tick"]),
        Frame("Checkpoint"),
    )
    sidecar.expect_frames(
        build_snapshot(b"state", [queued]),
        Frame("SendBinary", 5, b"queued"),
        Frame("SendText", 7, b"tick"),
    )


def check_service_continues_after_a_failed_checkpoint(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(
        Frame("Track", 1), build_instruction("set_state", "invalid"), Frame("Checkpoint")
    )
    sidecar.expect_failure()
    sidecar.send_frames(Frame("Track", 0), build_instruction("set_state", ""), ECHO_REQUEST)
    sidecar.expect_frames(ECHO_REPLY)
    sidecar.send_frames(Frame("Track", 1), Frame("Checkpoint"))
    sidecar.expect_frames(build_snapshot())


def check_checkpoint_waits_for_the_drain_hook(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(Frame("Track", 1))
    start_hook(sidecar, "drain")
    sidecar.send_frames(Frame("Checkpoint"))
    sidecar.expect_silence()
    sidecar.send_frames(build_instruction("continue"))
    sidecar.expect_report("drain_end")
    assert {sidecar.read_frame(), sidecar.read_frame()} == {Frame("Drained"), build_snapshot()}


def check_checkpoint_waits_for_an_overdue_freeze_hook(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(Frame("Track", 1))
    abort_inside_hook(sidecar, "freeze")
    sidecar.send_frames(ECHO_REQUEST)
    sidecar.expect_frames(ECHO_REPLY)
    sidecar.send_frames(Frame("Checkpoint"))
    sidecar.expect_silence()
    sidecar.send_frames(Frame("Track", 0), ECHO_REQUEST, Frame("Track", 1), Frame("Copy"))
    assert sidecar.read_frame().type == "Failed"
    sidecar.expect_frames(ECHO_REPLY)
    sidecar.expect_silence()
    sidecar.send_frames(build_instruction("continue"))
    sidecar.expect_report("freeze_end")
    # A copy ahead waits only for the overdue hook, so it may precede `handle_abort`.
    expected_frames = {Frame("SendText", 1, b'["abort"]'), Frame("Copied", 0, bytes(8))}
    assert {sidecar.read_frame(), sidecar.read_frame()} == expected_frames
    sidecar.send_frames(Frame("Checkpoint"))
    sidecar.expect_frames(build_snapshot())


def check_checkpoint_does_not_wait_until_the_service_is_drained(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(Frame("Track", 1), build_instruction("set_state", "undrained"))
    copy_ahead(sidecar, {})
    sidecar.send_frames(Frame("Drain"), Frame("Checkpoint"))
    sidecar.expect_frames(build_snapshot(b"undrained"))
