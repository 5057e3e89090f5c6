"""Runs `handle_drain`, `handle_freeze` and `handle_abort` one at a time."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from time import monotonic

from ._awaiting import SERVICE_ERRORS, get_awaitable, raise_if_cancelled, resolve_result
from ._service import Service
from ._state import Hold, InstanceState, MoveRefusedError, logger


class HookTimeoutError(Exception):
    """The hook is still running. Unlike `TimeoutError`, it never comes from the hook itself."""


class MoveHooks:
    """An unfinished hook has a hold, so no snapshot or checkpoint falls inside it."""

    def __init__(self, service: Service, state: InstanceState) -> None:
        self._service = service
        self._state = state
        # The unfinished drain or freeze hook, and the `handle_abort` that is queued behind it.
        self._hook_task: asyncio.Task[object] | None = None
        self._abort_task: asyncio.Task[None] | None = None
        # While `handle_freeze` runs: until when an abort keeps the clients waiting for it.
        self._freeze_deadline: float | None = None
        self._has_called_freeze = False
        self._was_drain_overdue = False

    async def call_drain_hook(self) -> None:
        await self.wait_for_earlier_hooks()
        await self._call_hook("handle_drain", self._service.handle_drain)

    async def call_protected_drain_hook(self, can_cancel: Callable[[], Awaitable[bool]]) -> None:
        """Refuse the move if `handle_drain` stalls the checkpoints, and with them the clients."""
        timeouts, hook = self._state.timeouts, self._service.handle_drain
        with contextlib.suppress(HookTimeoutError):
            return await self._call_hook("handle_drain", hook, timeout_s=timeouts.drain_hook_s)
        if task := self._hook_task:
            if await can_cancel():
                task.cancel()
            await asyncio.wait([task], timeout=timeouts.drain_hook_end_s)
            self._was_drain_overdue = not task.done()
        raise self._build_drain_refusal()

    def check_drain_is_short(self) -> None:
        if self._was_drain_overdue:
            raise self._build_drain_refusal()

    def _build_drain_refusal(self) -> MoveRefusedError:
        return MoveRefusedError(
            f"handle_drain has blocked the replica for {self._state.timeouts.drain_hook_s:g} s; "
            "wait in is_drained instead, or force the move"
        )

    async def call_freeze_hook(self) -> None:
        """Call `handle_freeze`, unless this move has done so."""
        if not self._has_called_freeze:
            await self.wait_for_earlier_hooks()
            self._has_called_freeze = True
            deadline = monotonic() + self._state.timeouts.freeze_hook_s
            await self._call_hook("handle_freeze", self._service.handle_freeze, deadline)

    async def call_abort_hook(self) -> None:
        """Return once client events may run. `handle_abort` may then still wait for a slow hook."""
        self._has_called_freeze = False
        if self._abort_task:
            return  # That call also stands for the moves that have failed since.
        if self._hook_task and self._freeze_deadline:
            await asyncio.wait([self._hook_task], timeout=self._freeze_deadline - monotonic())
        if not self._hook_task:
            return await self._run_abort_hook()
        if self._freeze_deadline:
            logger.warning("handle_freeze has outlasted the freeze timeout; client events resume")
        hold = Hold(self._state, "handle_abort").acquire()
        self._abort_task = asyncio.Task(self._run_abort_hook_after(self._hook_task, hold))

    async def wait_for_earlier_hooks(self) -> None:
        while task := self._abort_task or self._hook_task:
            await asyncio.wait([task])

    async def _call_hook(
        self,
        name: str,
        hook: Callable[[], object],
        freeze_deadline: float | None = None,
        timeout_s: float | None = None,
    ) -> None:
        if (awaitable := get_awaitable(hook())) is None:
            return
        if self._service._rollout_option:  # An adapter's hooks only wait, so an abort cancels them.
            await resolve_result(awaitable, None)
            return
        self._freeze_deadline = freeze_deadline
        hold = Hold(self._state, name).acquire()
        task = self._hook_task = asyncio.Task(self._run_hook(awaitable, hold))
        await asyncio.wait([task], timeout=timeout_s)  # Passes no cancellation on.
        if not task.done():
            raise HookTimeoutError
        task.result()

    async def _run_hook(self, awaitable: Awaitable[object], hold: Hold) -> None:
        try:
            await resolve_result(awaitable, hold.cause)
        finally:
            self._hook_task = self._freeze_deadline = None
            hold.release()

    async def _run_abort_hook_after(self, hook_task: asyncio.Task[object], hold: Hold) -> None:
        with hold:
            await asyncio.wait([hook_task])
            if not self._state.has_stopped:
                await self._run_abort_hook()
            self._abort_task = None

    async def _run_abort_hook(self) -> None:
        """An aborted move costs no connection, so an error of the hook is only logged."""
        try:
            await resolve_result(self._service.handle_abort(), None)
        except SERVICE_ERRORS:
            raise_if_cancelled()
            logger.exception("handle_abort failed")
