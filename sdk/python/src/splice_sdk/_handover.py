"""Answers the steps of a handover, on the source and on the target."""

import asyncio
import contextlib
import inspect
import time
from collections import OrderedDict, deque
from collections.abc import AsyncIterable, Awaitable, Callable
from functools import partial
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
    POLL_INTERVAL_S,
    BlockerMonitor,
    interrupt_holds,
    wait_for_current_holds,
)
from ._encoding import encode_frame, encode_ids, encode_payload
from ._frames import Event, Reply
from ._hooks import MoveHooks
from ._quiescence import quiesce_service
from ._scheduler import Scheduler
from ._service import Service
from ._state import InstanceState, MoveRefusedError, logger
from ._subscriptions import SUBSCRIPTIONS_PART_KEY
from ._types import Payload

# One slice of parts ends at either limit, which bounds the delay that copying adds for clients.
SLICE_BYTES = 128 << 10
SLICE_DURATION_S = 0.001
MAX_SNAPSHOT_ATTEMPTS = 5
SLOW_HOLD_POLL_INTERVAL_S = 0.02

# The type and payload of `Failed` or `Refused`.
Failure = tuple[Reply, bytes]


class Source:
    """Runs the steps of a move or a checkpoint in a task, so that other events are still read."""

    def __init__(
        self,
        service: Service,
        state: InstanceState,
        scheduler: Scheduler,
        blockers: BlockerMonitor,
        hooks: MoveHooks,
    ) -> None:
        self._blockers = blockers
        self._hooks = hooks
        self._scheduler = scheduler
        self._service = service
        self._state = state
        # The event and request id of each unfinished step. `_task` runs the first.
        self._steps: deque[tuple[int, int]] = deque()
        self._task: asyncio.Task[None] | None = None
        # The first error of this move. It answers every later request.
        self._failure: Failure | None = None

    def schedule_step(self, event: int, request_id: int = 0) -> None:
        self._steps.append((event, request_id))
        if len(self._steps) == 1:
            self._task = asyncio.Task(self._run_steps())  # Never starts eagerly.

    def abort_steps(self) -> None:
        """Answer the outstanding requests at once, because their steps may never finish."""
        if self._has_step(Event.FREEZE) and (hold := next(iter(self._state.holds), None)):
            logger.warning("the move was aborted while it waited for %s", hold.cause)
        for event, request_id in self._steps:
            if event != Event.PREPARE:
                frame = encode_frame(Reply.FAILED, request_id, "the move was aborted")
                self._state.write_frame(frame)
        self._end_tracking()
        self.cancel_steps()

    def _has_step(self, event: Event) -> bool:
        return any(step[0] == event for step in self._steps)

    def _start_tracking(self) -> OrderedDict[int, None]:
        self._state.dirty_parts = OrderedDict()
        return self._state.dirty_parts

    def _get_dirty_parts(self) -> OrderedDict[int, None] | None:
        return self._state.dirty_parts

    def _end_tracking(self) -> None:
        self._state.dirty_parts, self._state.is_move_forced = None, False
        if self._state.subscriptions:
            self._state.subscriptions.end_move()
        self._state.activate_service()  # Queued events and withheld input wait for `handle_abort`.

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
            (event, request_id), answer = self._steps[0], b""
            try:
                if not self._failure:
                    answer = await self._run_step(event, request_id)
            except SERVICE_ERRORS as error:
                self._raise_if_aborted()
                self._failure = report_failure(error)
            self._raise_if_aborted()
            if event != Event.PREPARE:
                self._state.write_frame(encode_failure(self._failure, request_id) or answer)
            self._steps.popleft()
            if event == Event.CHECKPOINT:
                self._resume_service()

    def _resume_service(self) -> None:
        self._state.is_checkpoint_pending = False
        self._scheduler.resume_queues()
        self._state.activate_service()

    async def _run_step(self, event: int, request_id: int) -> bytes:
        """Return the answer, which is empty for `Prepare`."""
        if event == Event.DRAIN:
            await self._drain_service()
            return encode_frame(Reply.DRAINED, request_id)
        if event == Event.QUIESCE:
            if self._state.is_move_forced:
                await quiesce_service(self._service, self._state, self._scheduler, self._hooks)
            return encode_frame(Reply.QUIESCED, request_id)
        if event in (Event.FREEZE, Event.CHECKPOINT):
            self._scheduler.suspend_queues()
            await self._finish_work()
            self._raise_if_aborted()
            return await self._take_snapshot(request_id)
        if event == Event.COPY:
            await self._copy_parts(SLICE_BYTES, SLICE_DURATION_S)
            dirty_count = len(self._get_dirty_parts() or ())
            return encode_frame(Reply.COPIED, request_id, encode_ids([dirty_count]))
        await self._mark_all_parts_dirty()
        return b""

    async def _drain_service(self) -> None:
        state = self._state
        self._blockers.check_movable()
        if state.is_move_protected:
            await self._call_protected_drain_hook()
        else:
            await self._hooks.call_drain_hook()
        self._raise_if_aborted()
        self._blockers.check_movable()
        forced_deadline = time.monotonic() + state.timeouts.blocking_age_s
        while not self._service.is_drained():
            if state.is_move_forced and time.monotonic() >= forced_deadline:
                break
            await asyncio.sleep(POLL_INTERVAL_S)
        await wait_for_current_holds(state)
        self._blockers.check_movable()

    async def _call_protected_drain_hook(self) -> None:
        """A hook that has changed nothing can be cancelled, because it leaves nothing half done."""
        self._hooks.check_drain_is_short()
        await self._hooks.wait_for_earlier_hooks()
        initial_state = None

        async def is_state_unchanged() -> bool:
            return initial_state is not None and initial_state == await self._read_state()

        if inspect.iscoroutinefunction(self._service.handle_drain):
            # The next checkpoint would withhold them anyway. Now only the hook changes the state.
            self._scheduler.withhold_events()
            await wait_until_idle(self._state)
            initial_state = await self._read_state()
            self._raise_if_aborted()
        try:
            await self._hooks.call_protected_drain_hook(is_state_unchanged)
        finally:
            self._scheduler.admit_events()
            if not self._state.is_checkpoint_pending and asyncio.current_task() is self._task:
                self._scheduler.resume_queues()

    async def _read_state(self) -> tuple[bytes, int] | None:
        """Return a value that differs after any change of the state, or None if that is unknown."""
        # The hook could run during an asynchronous snapshot.
        if not inspect.iscoroutinefunction(self._service.snapshot):
            with contextlib.suppress(Exception):
                snapshot = await self._serialize_state(self._service.snapshot)
                return bytes(encode_payload(snapshot)), self._state.mark_dirty_count
        return None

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
        await self._hooks.call_freeze_hook()
        await self._end_holds(pause_time)
        if state.subscriptions:
            await state.subscriptions.cut_input()
            await self._end_holds(pause_time + CLEANUP_WAIT_S)
        self._blockers.check_movable()

    async def _end_holds(self, start_time: float) -> None:
        self._raise_if_aborted()
        if self._state.is_move_forced:
            await interrupt_holds(self._state, start_time)
        else:
            await wait_until_idle(self._state)
        self._raise_if_aborted()

    async def _take_snapshot(self, request_id: int) -> bytes:
        state = self._state
        state.freeze_service()
        for _ in range(MAX_SNAPSHOT_ATTEMPTS):
            operation_count = state.inactive_operation_count
            await self._copy_parts(float("inf"), float("inf"))
            snapshot = await self._serialize_state(self._service.snapshot)
            if state.inactive_operation_count == operation_count:
                return encode_frame(Reply.SNAPSHOT, request_id, self._append_events(snapshot))
            # A task ran during an await. This snapshot may lack its change, but the next has it.
            state.flush_deferred_commands()
        raise RuntimeError(
            f"a task used the context during each of {MAX_SNAPSHOT_ATTEMPTS} asynchronous "
            "snapshots; use context.call in background tasks"
        )

    def _append_events(self, snapshot: Payload) -> bytes:
        payload, events = encode_payload(snapshot), self._scheduler.export_events()
        return payload + events + encode_ids([len(events)])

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

    async def _mark_all_parts_dirty(self) -> None:
        # The first checkpoint would stall every client until this work has ended.
        latest_time = time.monotonic() - self._state.timeouts.replica_age_s
        while any(start_time <= latest_time for start_time in self._state.holds.values()):
            await asyncio.sleep(SLOW_HOLD_POLL_INTERVAL_S)
        await super()._mark_all_parts_dirty()

    async def _finish_work(self) -> None:
        self._state.is_checkpoint_pending = True
        await wait_until_idle(self._state)

    def _start_tracking(self) -> OrderedDict[int, None]:
        self._state.replica_dirty_parts = OrderedDict()
        return self._state.replica_dirty_parts

    def _get_dirty_parts(self) -> OrderedDict[int, None] | None:
        return self._state.replica_dirty_parts

    def _end_tracking(self) -> None:
        self._state.replica_dirty_parts = None
        if self._has_step(Event.CHECKPOINT):  # Otherwise only a move can have frozen the service.
            self._resume_service()


class Target:
    """A method that returns an awaitable must finish before the next frame is read."""

    def __init__(self, service: Service, state: InstanceState) -> None:
        self._service = service
        self._state = state
        self._failure: Failure | None = None
        # `inactive_operation_count` when the first part or the snapshot arrived.
        self._initial_operation_count: int | None = None

    def restore_part(self, key: int, part: bytes | None) -> Awaitable[None] | None:
        if key == SUBSCRIPTIONS_PART_KEY and part is not None:
            return self._run_step(partial(self._restore_subscriptions, part))
        return self._run_step(partial(self._service.restore_part, key, part))

    async def confirm_parts(self, request_id: int) -> None:
        """The tasks that the parts have started must not run into the pause."""
        await run_queued_callbacks()
        self._send_answer(Reply.SYNCED, request_id)

    async def restore_service(self, request_id: int, snapshot: bytes) -> None:
        self._state.discard_deferred_commands()
        if step := self._run_step(partial(self._service.restore, snapshot)):
            await step
        self._run_step(self._check_restored_state)
        self._send_answer(Reply.RESTORED, request_id)

    def _send_answer(self, reply: Reply, request_id: int) -> None:
        failure = encode_failure(self._failure, request_id)
        self._state.write_frame(failure or encode_frame(reply, request_id))

    async def _restore_subscriptions(self, part: bytes) -> None:
        if not self._state.subscriptions:
            raise MoveRefusedError("the target does not call hand_over_subscriptions")
        await self._state.subscriptions.restore_part(part)

    def _check_restored_state(self) -> None:
        if self._state.subscriptions:
            self._state.subscriptions.check_claims()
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


def report_failure(error: BaseException) -> Failure:
    """Log `error`, and return its answer."""
    if isinstance(error, MoveRefusedError):
        logger.warning("the move is refused: %s", error)
        return Reply.REFUSED, f"{error!s:.1000}".encode(errors="replace")
    logger.error("the service failed in a handover", exc_info=error)
    return Reply.FAILED, f"{error!r:.1000}".encode(errors="replace")


def encode_failure(failure: Failure | None, request_id: int) -> bytes | None:
    return failure and encode_frame(failure[0], request_id, failure[1])
