"""Cases for move hooks that outlast their move. No hook is cancelled, overlapped or split."""

from async_cases import ECHO_REPLY, ECHO_REQUEST
from fake_sidecar import FakeSidecar, Frame, build_instruction
from fixtures import activate_service, build_snapshot, copy_ahead

CONTINUE = build_instruction("continue")


def start_hook(sidecar: FakeSidecar, name: str) -> None:
    """Start a move, whose hook `name` then waits for `CONTINUE`."""
    sidecar.send_frames(build_instruction("report_hooks"), build_instruction("block_hook", name))
    copy_ahead(sidecar, {})
    sidecar.send_frames(Frame(name.title()))
    sidecar.expect_report(name)


def abort_inside_hook(sidecar: FakeSidecar, name: str) -> None:
    start_hook(sidecar, name)
    sidecar.send_frames(Frame("Resume"))
    assert sidecar.read_frame().type == "Failed"


def check_abort_hook_follows_an_unfinished_hook(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    for name in ("drain", "freeze"):
        abort_inside_hook(sidecar, name)
        sidecar.send_frames(ECHO_REQUEST)
        sidecar.expect_frames(ECHO_REPLY)
        sidecar.expect_silence()
        sidecar.send_frames(CONTINUE)
        sidecar.expect_report(f"{name}_end")
        sidecar.expect_report("abort")


def check_clients_wait_for_an_aborted_freeze_hook_that_is_not_overdue(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    sidecar.send_frames(build_instruction("defer", "hold", 0.3, ["continue"]))
    abort_inside_hook(sidecar, "freeze")
    sidecar.send_frames(ECHO_REQUEST)
    sidecar.expect_report("freeze_end")
    sidecar.expect_report("abort")
    sidecar.expect_frames(ECHO_REPLY)


def check_forced_move_waits_for_the_hooks_of_an_aborted_move(sidecar: FakeSidecar) -> None:
    activate_service(sidecar)
    for name in ("drain", "freeze"):
        abort_inside_hook(sidecar, name)
        sidecar.send_frames(Frame("Prepare", 1), Frame("Drain"), ECHO_REQUEST)
        sidecar.expect_frames(ECHO_REPLY)
        sidecar.expect_silence()
        sidecar.send_frames(CONTINUE)
        sidecar.expect_report(f"{name}_end")
        sidecar.expect_report("abort")
        sidecar.expect_frames(Frame("Drained"))
        sidecar.send_frames(Frame("Freeze"))
        sidecar.expect_report("freeze")
        sidecar.expect_frames(build_snapshot())
        sidecar.send_frames(Frame("Resume"))
        sidecar.expect_report("abort")
