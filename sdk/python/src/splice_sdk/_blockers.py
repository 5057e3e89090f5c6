"""Work that outlasts a move's pause: waiting for it ahead, reporting it, and interrupting it."""

import asyncio
import contextlib
from collections.abc import Callable
from time import monotonic

from ._awaiting import run_queued_callbacks, wait_until_idle
from ._encoding import encode_frame
from ._frames import Command
from ._state import Hold, InstanceState, MoveRefusedError, logger

POLL_INTERVAL_S = 0.002
REPORT_INTERVAL_S = 1
# In the pause of a forced move: the time for the cleanup after an interrupt.
CLEANUP_WAIT_S = 0.1


def list_holds(state: InstanceState, min_age_s: float) -> list[Hold]:
    latest_time = monotonic() - min_age_s
    return [hold for hold, start_time in state.holds.items() if start_time <= latest_time]


async def wait_for_current_holds(state: InstanceState) -> None:
    """Return once each hold that exists now has ended, or is old enough to block the move."""
    pending, max_age_s = dict(state.holds), state.timeouts.blocking_age_s
    while pending := {
        hold: start_time
        for hold, start_time in pending.items()
        if state.holds.get(hold) == start_time and monotonic() < start_time + max_age_s
    }:
        await asyncio.sleep(POLL_INTERVAL_S)


async def end_background_holds(state: InstanceState, holds: set[Hold]) -> None:
    """Interrupt those of `holds` that outlast the wait of a forced move's pause."""
    deadline = monotonic() + state.timeouts.interrupt_s
    while holds & state.holds.keys() and monotonic() < deadline:
        await asyncio.sleep(POLL_INTERVAL_S)
    for hold in holds & state.holds.keys():
        interrupt_hold(state, hold)


def interrupt_hold(state: InstanceState, hold: Hold) -> None:
    logger.warning("a forced move interrupts %s", hold.cause)
    if hold.interrupt:
        hold.interrupt()
    else:
        state.send_command(encode_frame(Command.INTERRUPT, 0))
        hold.release()


async def interrupt_holds(state: InstanceState, start_time: float) -> None:
    """End the holds of a forced move's pause: old ones at once, and all before it times out."""
    deadline = start_time + state.timeouts.interrupt_s
    interrupted: set[Hold] = set()
    await run_queued_callbacks()
    while state.holds.keys() - interrupted:
        # Holds that always overlap never become old.
        is_expired = monotonic() >= deadline
        holds = list_holds(state, 0 if is_expired else state.timeouts.blocking_age_s)
        for hold in [hold for hold in holds if hold not in interrupted]:
            interrupted.add(hold)
            interrupt_hold(state, hold)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CLEANUP_WAIT_S):
                await wait_until_idle(state)
        if is_expired:
            break
    state.holds.clear()


class BlockerMonitor:
    """Tells the sidecar why a move would be refused now."""

    def __init__(self, state: InstanceState, find_blocker: Callable[[], str | None]) -> None:
        self._state = state
        self._find_service_blocker = find_blocker
        self._reported_cause = ""
        self._timer: asyncio.TimerHandle | None = None

    def start_reports(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(REPORT_INTERVAL_S, self.start_reports)
        self._report_cause()

    def stop_reports(self) -> None:
        if self._timer:
            self._timer.cancel()

    def check_movable(self) -> None:
        if not self._state.is_move_forced and (cause := self._report_cause()):
            raise MoveRefusedError(cause)

    def _report_cause(self) -> str:
        state = self._state
        if not state.is_active:
            return ""
        cause = self._find_service_blocker() or ""
        if not cause and state.subscriptions:
            cause = state.subscriptions.find_blocker() or ""
        max_age_s = state.timeouts.refusal_age_s
        if not cause and (holds := list_holds(state, max_age_s)):
            hold = max(holds, key=lambda hold: hold.blocks_others)
            cause = f"{hold.cause} has lasted over {max_age_s:g} s"
            cause += f", and {len(holds) - 1} more" if len(holds) > 1 else ""
        if cause != self._reported_cause:
            self._reported_cause = cause
            payload = cause.encode(errors="replace")
            state.send_command(encode_frame(Command.SET_MOVE_BLOCKER, 0, payload))
        return cause
