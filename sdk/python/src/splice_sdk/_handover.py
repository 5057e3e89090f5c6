"""Answers the steps of a handover, on the source and on the target."""

import asyncio
import inspect
import time
from collections import OrderedDict, deque
from collections.abc import AsyncIterable, Awaitable, Callable
from functools import partial
from math import inf
from typing import Any

from ._awaiting import (
    SERVICE_ERRORS,
    get_awaitable,
    raise_if_cancelled,
    resolve_result,
    run_queued_callbacks,
    wait_until_idle,
)
from ._blockers import (
    CLEANUP_WAIT_S,
    BlockerMonitor,
    end_background_holds,
    has_young_event_work,
    interrupt_holds,
    wait_for_current_holds,
    wait_for_event_work,
)
from ._encoding import encode_frame, encode_ids, encode_payload
from ._frames import Event, Reply
from ._scheduler import Scheduler
from ._service import Service, has_async_handler
from ._state import Hold, InstanceState, MoveRefusedError, logger
from ._subscriptions import SUBSCRIPTIONS_PART_KEY

# One slice of parts ends at either limit, which bounds the delay that copying adds for clients.
SLICE_BYTES = 128 << 10
SLICE_DURATION_S = 0.001
MAX_SNAPSHOT_ATTEMPTS = 5
# How long a forced drain waits for running handlers before it calls `handle_freeze`.
FREEZE_HOOK_DELAY_S = 0.2
# How far an aborted `handle_freeze` may exceed the freeze timeout. Clients stall meanwhile.
FREEZE_HOOK_GRACE_S = 0.3
# Replication starts only after the handlers and holds of this age have ended.
SLOW_HOLD_AGE_S = 1.0
SLOW_HOLD_POLL_INTERVAL_S = 0.02


class Source:
    """Runs the steps of a move or a checkpoint in a task, so that other events are still read."""

    _failure_id = 0

    def __init__(
        self, service: Service, state: InstanceState, scheduler: Scheduler, blockers: BlockerMonitor
    ) -> None:
        self._blockers = blockers
        self._scheduler = scheduler
        self._service = service
        self._state = state
        # The steps that are not finished. `_task` runs the first.
        self._steps: deque[int] = deque()
        self._task: asyncio.Task[None] | None = None
        # The `Failed` frame for the first error of this move. It answers every later request.
        self._failure: bytes | None = None
        self._has_called_freeze = False
        # While an `async` `handle_freeze` runs: its task, and when an abort may cancel it.
        self._running_hook: tuple[asyncio.Task[None], float] | None = None

    def schedule_step(self, event: int) -> None:
        self._steps.append(event)
        if len(self._steps) == 1:
            self._task = asyncio.Task(self._run_steps())  # Never starts eagerly.

    def abort_steps(self) -> None:
        """Answer the outstanding requests at once, because their steps may never finish."""
        if Event.FREEZE in self._steps and (hold := next(iter(self._state.holds), None)):
            logger.warning("the move was aborted while it waited for %s", hold.cause)
        for event in self._steps:
            if event != Event.PREPARE:
                self._state.write_frame(
                    encode_frame(Reply.FAILED, self._failure_id, "the move was aborted")
                )
        self._end_tracking()
        if self._running_hook:
            self._task = None  # The step ends after the hook. See `finish_freeze_hook`.
        self.cancel_steps()

    @property
    def is_in_freeze_hook(self) -> bool:
        return self._running_hook is not None

    async def finish_freeze_hook(self) -> None:
        """Wait for the hook of an aborted move, which a cancellation could leave half done."""
        if self._running_hook:
            (task, deadline), self._running_hook = self._running_hook, None
            await asyncio.wait([task], timeout=deadline - time.monotonic())
            if task.cancel():
                logger.warning(
                    "handle_freeze is cancelled, because it outlasted the freeze timeout"
                )
                await run_queued_callbacks()

    def _start_tracking(self) -> OrderedDict[int, None]:
        self._state.dirty_parts = OrderedDict()
        return self._state.dirty_parts

    def _get_dirty_parts(self) -> OrderedDict[int, None] | None:
        return self._state.dirty_parts

    def _end_tracking(self) -> None:
        self._state.dirty_parts, self._state.is_move_forced = None, False
        self._has_called_freeze = False
        if self._state.subscriptions:
            self._state.subscriptions.end_move()
        self._activate_service()  # The queued events wait for `handle_abort`.

    def cancel_steps(self) -> None:
        if self._task:
            self._task.cancel()
        self._steps.clear()
        self._task = self._failure = None

    def _raise_if_aborted(self) -> None:
        """Call it after each await, because the service's code may suppress the cancellation."""
        if asyncio.current_task() is not self._task:
            raise asyncio.CancelledError

    async def _run_steps(self) -> None:
        while self._steps:
            event, answer = self._steps[0], b""
            try:
                answer = self._failure or await self._run_step(event)
            except SERVICE_ERRORS as error:
                self._raise_if_aborted()
                self._failure = report_failure(error, self._failure_id)
            self._raise_if_aborted()
            if event != Event.PREPARE:
                self._state.write_frame(self._failure or answer)
            self._steps.popleft()
            if event == Event.CHECKPOINT:
                self._resume_service()

    def _resume_service(self) -> None:
        self._scheduler.resume_queues()
        self._activate_service()

    def _activate_service(self) -> None:
        self._state.activate_service()
        self._state.set_input_withheld(False)

    async def _run_step(self, event: int) -> bytes:
        """Return the answer, which is empty for `Prepare`."""
        if event == Event.DRAIN:
            self._blockers.check_movable()
            await resolve_result(self._service.handle_drain(), None)
            self._raise_if_aborted()
            self._blockers.check_movable()
            await wait_for_current_holds(self._state)
            if self._state.is_move_forced:
                await self._finish_young_handlers()
            self._blockers.check_movable()
            return encode_frame(Reply.DRAINED, 0)
        if event in (Event.FREEZE, Event.CHECKPOINT):
            self._scheduler.suspend_queues()
            await (self._finish_work() if event == Event.FREEZE else wait_until_idle(self._state))
            self._raise_if_aborted()
            return await self._take_snapshot()
        if event == Event.COPY:
            await self._copy_parts(SLICE_BYTES, SLICE_DURATION_S)
            return encode_frame(Reply.COPIED, len(self._get_dirty_parts() or ()))
        await self._mark_all_parts_dirty()
        return b""

    async def _finish_young_handlers(self) -> None:
        """The pause of a forced move would interrupt a handler that starts before it."""
        service, state = self._service, self._state
        # Withheld input also waits for the copy rounds, which synchronous handlers need not do.
        may_start_work = service._freezes_in_drain and (
            state.has_finished_event_work or has_async_handler(service)
        )
        if not (may_start_work or has_young_event_work(state)):
            return
        has_hook = service._freezes_in_drain and (
            getattr(service.handle_freeze, "__func__", None) is not Service.handle_freeze
        )
        # A running handler may wait for a timer, or for input, in which case the hook ends it.
        self._scheduler.withhold_events(includes_timers=False)
        await wait_for_event_work(state, time.monotonic(), FREEZE_HOOK_DELAY_S if has_hook else inf)
        self._scheduler.withhold_events()
        earlier_holds = set(state.holds)
        if has_hook and has_young_event_work(state):
            self._scheduler.withhold_notifications()
            with Hold(state, "handle_freeze").acquire():  # A checkpoint may overlap the drain.
                await self._call_freeze_hook()
        hook_holds = {hold for hold in state.holds.keys() - earlier_holds if not hold.is_event_work}
        await wait_for_event_work(state)
        # They would block a replica's checkpoint, and so the pause that is meant to end them.
        await end_background_holds(state, hook_holds)

    async def _mark_all_parts_dirty(self) -> None:
        dirty_parts = self._start_tracking()
        result = self._service.list_parts()
        keys = await result if inspect.isawaitable(result) else result
        if isinstance(keys, AsyncIterable):
            keys = [key async for key in keys]
        self._raise_if_aborted()
        dirty_parts.update(dict.fromkeys(keys))
        if self._state.subscriptions:
            self._state.subscriptions.start_move()

    async def _copy_parts(self, limit_bytes: float, limit_s: float) -> None:
        copied_bytes, deadline = 0, time.monotonic() + limit_s
        dirty_parts = self._get_dirty_parts() or OrderedDict()
        for _ in range(len(dirty_parts)):
            key = dirty_parts.popitem(last=False)[0]
            if key == SUBSCRIPTIONS_PART_KEY and self._state.subscriptions:
                part = self._state.subscriptions.encode_part()
            else:
                part = await self._serialize_state(partial(self._service.snapshot_part, key))
            if part is None:
                frame = encode_frame(Reply.PART_REMOVED, key)
            else:
                frame = encode_frame(Reply.PART, key, part)
            self._state.write_frame(frame)
            copied_bytes += len(frame)
            if copied_bytes >= limit_bytes or time.monotonic() >= deadline:
                return

    async def _finish_work(self) -> None:
        state = self._state
        pause_time = time.monotonic()
        state.set_input_withheld(True)
        await self._call_freeze_hook()
        await self._end_holds(pause_time)
        if state.subscriptions:
            await state.subscriptions.cut_input()
            await self._end_holds(pause_time + CLEANUP_WAIT_S)
        self._blockers.check_movable()

    async def _call_freeze_hook(self) -> None:
        if not self._has_called_freeze:
            self._has_called_freeze = True
            deadline = time.monotonic() + self._state.freeze_timeout_s + FREEZE_HOOK_GRACE_S
            # An adapter's hook only waits, so an abort cancels it at once.
            hook = (
                (self._task, deadline) if self._task and self._service._freezes_in_drain else None
            )
            self._running_hook = hook
            try:
                await resolve_result(self._service.handle_freeze(), "handle_freeze")
            finally:
                if self._running_hook is hook:
                    self._running_hook = None
            self._raise_if_aborted()

    async def _end_holds(self, start_time: float) -> None:
        self._raise_if_aborted()
        if self._state.is_move_forced:
            await interrupt_holds(self._state, start_time)
        else:
            await wait_until_idle(self._state)
        self._raise_if_aborted()

    async def _take_snapshot(self) -> bytes:
        state = self._state
        state.freeze_service()
        for _ in range(MAX_SNAPSHOT_ATTEMPTS):
            operation_count = state.inactive_operation_count
            await self._copy_parts(float("inf"), float("inf"))
            snapshot = await self._serialize_state(self._service.snapshot)
            if state.inactive_operation_count == operation_count:
                return self._encode_snapshot(encode_payload(snapshot))
            # A task ran during an await. This snapshot may lack its change, but the next has it.
            state.flush_deferred_commands()
        raise RuntimeError(
            f"a task used the context during each of {MAX_SNAPSHOT_ATTEMPTS} asynchronous "
            "snapshots; use context.call in background tasks"
        )

    def _encode_snapshot(self, snapshot: bytes) -> bytes:
        events = self._scheduler.export_events()
        return encode_frame(Reply.SNAPSHOT, 0, snapshot + events + encode_ids([len(events)]))

    async def _serialize_state(self, method: Callable[[], object]) -> Any:
        self._state.rejects_commands = True
        try:
            result = method()
        finally:
            self._state.rejects_commands = False
        value = await resolve_result(result, "a snapshot method")
        self._raise_if_aborted()
        return value


class ReplicaSource(Source):
    """Runs the checkpoints for a replica, which may overlap the steps of a move."""

    _failure_id = 1

    async def _mark_all_parts_dirty(self) -> None:
        # The first checkpoint would stall every client until this work has ended.
        latest_time = time.monotonic() - SLOW_HOLD_AGE_S
        while any(start_time <= latest_time for start_time in self._state.holds.values()):
            await asyncio.sleep(SLOW_HOLD_POLL_INTERVAL_S)
        await super()._mark_all_parts_dirty()

    def _start_tracking(self) -> OrderedDict[int, None]:
        self._state.replica_dirty_parts = OrderedDict()
        return self._state.replica_dirty_parts

    def _get_dirty_parts(self) -> OrderedDict[int, None] | None:
        return self._state.replica_dirty_parts

    def _end_tracking(self) -> None:
        self._state.replica_dirty_parts = None
        if Event.CHECKPOINT in self._steps:  # Otherwise only a move can have frozen the service.
            self._resume_service()


class Target:
    """A method that returns an awaitable must finish before the next frame is read."""

    def __init__(self, service: Service, state: InstanceState) -> None:
        self._service = service
        self._state = state
        self._failure: bytes | None = None
        # `inactive_operation_count` when the first part or the snapshot arrived.
        self._initial_operation_count: int | None = None

    def restore_part(self, key: int, part: bytes | None) -> Awaitable[None] | None:
        if key == SUBSCRIPTIONS_PART_KEY and part is not None:
            return self._run_step(partial(self._restore_subscriptions, part))
        return self._run_step(partial(self._service.restore_part, key, part))

    async def confirm_parts(self) -> None:
        """The tasks that the parts have started must not run into the pause."""
        await run_queued_callbacks()
        self._state.write_frame(self._failure or encode_frame(Reply.SYNCED, 0))

    async def restore_service(self, snapshot: bytes) -> None:
        self._state.discard_deferred_commands()
        if step := self._run_step(partial(self._service.restore, snapshot)):
            await step
        self._run_step(self._check_state_unchanged)
        self._state.write_frame(self._failure or encode_frame(Reply.RESTORED, 0))

    async def _restore_subscriptions(self, part: bytes) -> None:
        if not self._state.subscriptions:
            raise MoveRefusedError("the target does not call hand_over_subscriptions")
        await self._state.subscriptions.restore_part(part)

    def _check_state_unchanged(self) -> None:
        if self._state.inactive_operation_count != self._initial_operation_count:
            raise RuntimeError(
                "the context was used during the restore; start tasks in handle_activate"
            )

    def _run_step(self, method: Callable[[], object]) -> Awaitable[None] | None:
        if self._initial_operation_count is None:
            self._initial_operation_count = self._state.inactive_operation_count
        try:
            if self._failure is None and (awaitable := get_awaitable(method())) is not None:
                return self._finish_step(awaitable)
        except SERVICE_ERRORS as error:
            self._failure = report_failure(error)
        return None

    async def _finish_step(self, awaitable: Awaitable[object]) -> None:
        try:
            await resolve_result(awaitable, "a restore method")
        except SERVICE_ERRORS as error:
            raise_if_cancelled()
            self._failure = report_failure(error)


def report_failure(error: BaseException, frame_id: int = 0) -> bytes:
    """Log `error`, and return its `Failed` or `Refused` frame."""
    if isinstance(error, MoveRefusedError):
        logger.warning("the move is refused: %s", error)
        return encode_frame(Reply.REFUSED, frame_id, f"{error!s:.1000}".encode(errors="replace"))
    logger.error("the service failed in a handover", exc_info=error)
    return encode_frame(Reply.FAILED, frame_id, f"{error!r:.1000}".encode(errors="replace"))
