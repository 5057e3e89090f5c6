"""Makes a point between the iterations of a loop whose only await is a call on a thread."""

import asyncio
import functools
from collections.abc import Callable
from types import FrameType
from typing import Any

from ._code import is_application_file
from ._flow import discards_result, starts_iteration
from ._task_record import TaskRecord
from ._waits import is_in_anyio_thread_call, list_awaits, list_done_callbacks


def defer_thread_calls(find_record: Callable[[], TaskRecord | None]) -> None:
    """Keep a call in `deferred_call` if `find_record` returns the record of its task."""
    loop = asyncio.get_running_loop()
    if not isinstance(loop, asyncio.BaseEventLoop):
        return
    submit_call = loop.run_in_executor

    def run_in_executor(executor: Any, func: Any, *arguments: Any) -> "asyncio.Future[Any]":
        if not (record := find_record()) or record.deferred_call:
            return submit_call(executor, func, *arguments)
        call = functools.partial(submit_call, executor, func, *arguments)
        record.deferred_call = call, (future := loop.create_future())
        return future

    loop.run_in_executor = run_in_executor  # type: ignore[assignment]


def submit_deferred_call(record: TaskRecord) -> None:
    deferred_call, record.deferred_call = record.deferred_call, None
    if deferred_call and not (future := deferred_call[1]).cancelled():
        try:
            asyncio.futures._chain_future(deferred_call[0](), future)  # type: ignore[attr-defined]
        except RuntimeError as error:  # The executor was shut down.
            future.set_exception(error)


def find_idle_frames(frames: list[FrameType], record: TaskRecord) -> list[FrameType]:
    """Return the application's frames if their thread call starts an iteration, or else none.

    A call whose result is used may be a blocking read of a feed, whose input cannot move.
    """
    if is_in_anyio_thread_call(frames):  # It yields None before it submits the call.
        is_thread_call = True
    elif record.deferred_call:
        is_thread_call = record.future is record.deferred_call[1]
    else:
        is_thread_call = bool(list_done_callbacks(record.future, "_chain_future."))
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
