"""Lets the running handlers of a forced move end, because its pause would interrupt them."""

import asyncio
from math import inf
from time import monotonic

from ._awaiting import run_queued_callbacks
from ._blockers import POLL_INTERVAL_S, end_background_holds
from ._hooks import MoveHooks
from ._scheduler import Scheduler
from ._service import Service
from ._state import Hold, InstanceState


async def quiesce_service(
    service: Service, state: InstanceState, scheduler: Scheduler, hooks: MoveHooks
) -> None:
    """Withhold new events until the move ends, and wait for the young work of earlier ones."""
    has_freeze_hook = getattr(service.handle_freeze, "__func__", None) is not Service.handle_freeze
    # A running handler may wait for a timer, or for input, in which case the hook ends it.
    scheduler.withhold_events(includes_timers=False)
    if has_freeze_hook:
        await wait_for_event_work(state, state.timeouts.freeze_hook_delay_s)
    elif await wait_unless_input_is_needed(state, scheduler):
        scheduler.withhold_events()
        return
    scheduler.withhold_events()
    earlier_holds = set(state.holds)
    if has_freeze_hook and list_event_work(state):
        scheduler.withhold_notifications()
        await hooks.call_freeze_hook()
    hook_holds = {hold for hold in state.holds.keys() - earlier_holds if not hold.is_event_work}
    await wait_for_event_work(state, state.timeouts.blocking_age_s, includes_new_work=True)
    # They would block a replica's checkpoint, and so the pause that is meant to end them.
    await end_background_holds(state, hook_holds)


def list_event_work(state: InstanceState, latest_time: float = inf) -> set[tuple[Hold, float]]:
    """Return the young work that events have started by `latest_time`, with its start times."""
    earliest_time = monotonic() - state.timeouts.blocking_age_s
    return {
        (hold, start_time)
        for hold, start_time in state.holds.items()
        if hold.is_event_work and earliest_time < start_time <= latest_time
    }


async def wait_for_event_work(
    state: InstanceState, timeout_s: float, includes_new_work: bool = False
) -> None:
    start_time = monotonic()
    latest_time = inf if includes_new_work else start_time
    while list_event_work(state, latest_time) and monotonic() < start_time + timeout_s:
        await asyncio.sleep(POLL_INTERVAL_S)


async def wait_unless_input_is_needed(state: InstanceState, scheduler: Scheduler) -> bool:
    """Wait for the running work. Return True instead if only the withheld input can end it.

    Once no work has ended for a while, that input is delivered. Work that ends at once needed it.
    """
    start_time = progress_time = monotonic()
    previous_work = list_event_work(state, start_time)
    while work := list_event_work(state, start_time):
        if work != previous_work:
            previous_work, progress_time = work, monotonic()
        is_stalled = monotonic() >= progress_time + state.timeouts.input_stall_s
        if is_stalled and scheduler.suspended_queue_count > 0:
            scheduler.admit_events()
            scheduler.resume_queues()
            await run_queued_callbacks()
            scheduler.withhold_events(includes_timers=False)
            if not work <= state.holds.items():
                return True
            await wait_for_event_work(state, state.timeouts.blocking_age_s)
            break
        await asyncio.sleep(POLL_INTERVAL_S)
    return False
