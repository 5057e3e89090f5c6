"""Makes a point between the iterations of a loop whose only await is a call on a thread."""

import asyncio
import contextlib
import functools
import inspect
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any

from ._code import is_application_file
from ._flow import discards_result, starts_iteration
from ._task_record import TaskRecord
from ._waits import is_in_anyio_thread_call, list_awaited_futures, list_awaits, list_done_callbacks


def defer_thread_calls(find_record: Callable[[], TaskRecord | None]) -> None:
    """Keep a call in `deferred_calls` if `find_record` returns the record of its task."""
    loop = asyncio.get_running_loop()
    if not isinstance(loop, asyncio.BaseEventLoop):
        return
    submit_call = loop.run_in_executor

    def run_in_executor(executor: Any, func: Any, *arguments: Any) -> "asyncio.Future[Any]":
        if not (record := find_record()):
            return submit_call(executor, func, *arguments)
        call = functools.partial(submit_call, executor, func, *arguments)
        record.deferred_calls[future := loop.create_future()] = call
        return future

    loop.run_in_executor = run_in_executor  # type: ignore[assignment]


def submit_deferred_calls(record: TaskRecord) -> None:
    deferred_calls, record.deferred_calls = record.deferred_calls, {}
    for future, submit_call in deferred_calls.items():
        try:
            if not future.cancelled():
                asyncio.futures._chain_future(submit_call(), future)  # type: ignore[attr-defined]
        except RuntimeError as error:  # The executor was shut down.
            future.set_exception(error)


def cancel_deferred_calls(record: TaskRecord) -> None:
    record.deferred_calls.clear()
    # `gather` passes on only a cancellation of its own future, which the task does not await yet.
    if record.children and record.future.cancel():
        record.future.add_done_callback(lambda it: it.cancelled() or it.exception())


def is_new_thread_task(future: object) -> bool:
    coroutine: Any = future.get_coro() if isinstance(future, asyncio.Task) else None
    is_thread_call = getattr(coroutine, "cr_code", None) is asyncio.to_thread.__code__
    return is_thread_call and inspect.getcoroutinestate(coroutine) == inspect.CORO_CREATED


@contextlib.contextmanager
def suspend_timeout(frames: list[FrameType]) -> Iterator[None]:
    """The timeout of a `wait_for` in `frames` starts again with its deferred call."""
    loop, task = asyncio.get_running_loop(), asyncio.current_task()
    calls = (it.f_locals for it in frames if it.f_code is asyncio.wait_for.__code__)
    variables = next(calls, {})
    timeout_s, handle = variables.get("timeout"), variables.get("timeout_handle")
    if timeout_s is None:
        yield
    elif handle:  # Python 3.11
        callback = functools.partial(handle._callback, *handle._args)
        handle.cancel()
        yield
        loop.call_later(timeout_s, callback)
    else:
        # asyncio has no public view of its timers.
        owners = (getattr(it._callback, "__self__", 0) for it in getattr(loop, "_scheduled", ()))
        timeouts = [it for it in owners if type(it) is asyncio.Timeout]
        deadlines = {it: it.when() or 0 for it in timeouts if vars(it)["_task"] is task}
        start_time = loop.time()
        for timeout in deadlines:
            timeout.reschedule(None)
        yield
        for timeout, deadline in deadlines.items():
            timeout.reschedule(deadline + loop.time() - start_time)


def find_idle_frames(frames: list[FrameType], record: TaskRecord) -> list[FrameType]:
    """Return the application's frames if their thread call starts an iteration, or else none.

    A call whose result is used may be a blocking read of a feed, whose input cannot move.
    """
    futures = list_awaited_futures(frames, record.future) or [record.future]
    if is_in_anyio_thread_call(frames):  # It yields None before it submits the call.
        is_thread_call = True
    elif record.deferred_calls:
        is_thread_call = all(
            it in record.deferred_calls or is_new_thread_task(it) for it in futures
        )
    else:
        is_thread_call = all(
            list_done_callbacks(it, "_chain_future.") or is_new_thread_task(it) for it in futures
        )
    if not is_thread_call:
        return []
    frames = [it for it in frames if is_application_file(it.f_code.co_filename)]
    for frame, analysis in zip(frames[::-1], list_awaits(frames)[::-1], strict=True):
        position = frame.f_code, frame.f_lasti
        if not (starts_iteration(*position) and discards_result(*position)):
            break
        if analysis.is_in_loop:
            return frames
    return []
