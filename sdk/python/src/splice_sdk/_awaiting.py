"""Waits for the asynchronous work of a service."""

import asyncio
import inspect
import sys
from collections.abc import Awaitable, Callable
from typing import Any

from ._state import InstanceState, logger

SLOW_CALL_WARNING_S = 5
# A task that never stops yielding is a background task, so the wait for callbacks is bounded.
MIN_ITERATION_COUNT = 3
MAX_ITERATION_COUNT = 1000
CALLBACK_TIMEOUT_S = 0.1

# Service code also raises CancelledError when it awaits a task that was cancelled.
SERVICE_ERRORS = (Exception, asyncio.CancelledError)


def get_awaitable(result: object) -> Awaitable[Any] | None:
    """Return the `result` of a service method if the method has yet to finish."""
    if result is None or type(result) is bytes:
        return None
    if inspect.isawaitable(result):
        return result
    if inspect.isgenerator(result) or inspect.isasyncgen(result):
        raise TypeError(f"the service returned {result!r}, which would never run")
    return None


async def resolve_result(result: object, name: str | None) -> Any:
    """Await the `result` of the method `name`, and any awaitable that it returns in turn.

    Without a `name`, a slow call causes no warning.
    """
    while (awaitable := get_awaitable(result)) is not None:
        if name is None:
            result = await awaitable
            continue
        warning = asyncio.get_running_loop().call_later(
            SLOW_CALL_WARNING_S,
            logger.warning,
            "%s has run for %d s; later events and moves wait for it",
            name,
            SLOW_CALL_WARNING_S,
        )
        try:
            result = await awaitable
        finally:
            warning.cancel()
    return result


async def call_after(task: "asyncio.Task[Any]", function: Callable[[], object]) -> object:
    await asyncio.wait([task])
    return function()


def raise_if_cancelled() -> None:
    """In an `except` block, tell the current task's cancellation from an error in service code."""
    # Python 3.11's `TaskGroup` leaves `cancelling` set after a child's error.
    is_cancellation = isinstance(sys.exception(), asyncio.CancelledError)
    if is_cancellation and (task := asyncio.current_task()) and task.cancelling():
        raise asyncio.CancelledError


def is_waiting_for_event(task: "asyncio.Task[Any]") -> bool:
    """Return whether `task` awaits an event, a queue or a plain future, and so no timer or I/O."""
    # asyncio has no public view of what a task awaits.
    while isinstance(future := getattr(task, "_fut_waiter", None), asyncio.Task):
        task = future
    coroutine: Any = task.get_coro()
    modules = []
    while frame := getattr(coroutine, "cr_frame", None):
        if "-packages" in frame.f_code.co_filename and frame.f_globals is not globals():
            return False  # A library's I/O.
        modules.append(frame.f_globals.get("__name__", ""))
        coroutine = coroutine.cr_await
    return type(future) is asyncio.Future and all(
        it in ("asyncio.locks", "asyncio.queues") for it in modules if it.startswith("asyncio.")
    )


async def wait_until_idle(state: InstanceState) -> None:
    """Return once no hold exists and the queued callbacks have run."""
    await run_restartable_steps(state)
    while state.holds:
        if not state.idle_waiter or state.idle_waiter.done():
            state.idle_waiter = asyncio.get_running_loop().create_future()
        await asyncio.shield(state.idle_waiter)
        await run_restartable_steps(state)


async def run_restartable_steps(state: InstanceState) -> None:
    """Run the queued callbacks, and continue past their limit while restartable tasks take steps.

    A task that waits for a non-empty queue through another task has no hold between two items.
    """
    while True:
        step_count = state.restartable_step_count
        await run_queued_callbacks()
        has_callbacks = bool(getattr(asyncio.get_running_loop(), "_ready", None))
        if not has_callbacks or state.restartable_step_count == step_count:
            return


async def run_queued_callbacks() -> None:
    loop = asyncio.get_running_loop()
    deadline, idle_count = loop.time() + CALLBACK_TIMEOUT_S, 0
    for index in range(MAX_ITERATION_COUNT):
        await asyncio.sleep(0)
        # asyncio has no public view of its queue. Other loops run to the limit.
        idle_count = 0 if getattr(loop, "_ready", True) else idle_count + 1
        has_expired = index >= MIN_ITERATION_COUNT and loop.time() >= deadline
        if idle_count == MIN_ITERATION_COUNT or has_expired:
            return
