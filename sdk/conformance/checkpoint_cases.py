"""Cases for a library whose services can have a replica."""

from async_cases import DELAY_S, ECHO_REPLY, ECHO_REQUEST
from fake_sidecar import FakeSidecar, Frame, build_instruction
from fixtures import activate_service, build_snapshot


def check_checkpoint_sends_changed_parts_and_runs_no_hook(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(
        build_instruction("report_hooks"),
        build_instruction("set_part", 1, "a"),
        Frame("Track", 1),
        Frame("Copy"),
    )
    sidecar.expect_frames(Frame("Part", 1, b"a"), Frame("Copied"))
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
