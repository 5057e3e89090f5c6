"""Tells from the frames of a suspended task whether a restart would continue it exactly."""

import asyncio
import enum
import functools
import itertools
from collections.abc import Callable
from types import CodeType, FrameType
from typing import Any

from ._code import (
    has_application_variables,
    is_application_file,
    is_inside_for_loop,
    list_for_loops,
    list_frames,
)
from ._flow import Await, analyze_await, build_graph
from ._variables import find_reset_variable

INTERNAL_MODULES = {f"asyncio.{name}" for name in ("tasks", "queues", "locks", "taskgroups")}
# The queues of these packages are filled in this process, or by a subscription that moves.
LOCAL_PACKAGES = {"splice_sdk", "anyio", "starlette", "fastapi", "broadcaster"}
THREAD_WAIT_NAME = "run_sync_in_worker_thread"
MOVING_INPUT_NAMES = {"WebSocket._receive_event", "Reader.read_response"}
FEED_CAUSE = "waits for input from outside that cannot move"
SEND_NAMES = {"send_text", "send_bytes", "send_json", "broadcast", "put", "put_nowait"}
RECEIVE_NAMES = {
    f"{prefix}_{suffix}" for prefix in ("receive", "iter") for suffix in ("text", "bytes", "json")
} | {"receive"}
EVENT_CODES = (asyncio.Event.wait.__code__, asyncio.Condition.wait.__code__)


class Wait(enum.IntEnum):
    """What a suspended task waits for. Among several, the highest counts."""

    SLEEP = enum.auto()
    # An event or a plain future, which only other code of this process can set.
    EVENT = enum.auto()
    # A message of a client or a subscription, which has a hold of its own.
    MESSAGE = enum.auto()
    # An item that only the task will have: from a queue, or a message that another task receives.
    ITEM = enum.auto()
    # Anything else.
    WORK = enum.auto()


def classify_wait(
    frames: list[FrameType], future: Any, find_wait: Callable[["asyncio.Task[Any]"], Wait]
) -> Wait:
    """`future` is what `frames` have yielded. `find_wait` classifies a task that they await."""
    if has_moving_input(frames):
        return Wait.MESSAGE
    if future is not None and is_in_anyio_thread_call(frames):
        return Wait.WORK  # anyio may wait for a plain future, which its thread sets.
    if children := list_awaited_futures(frames, future):
        waits = (
            find_wait(it) if isinstance(it, asyncio.Task) else classify_wait([], it, find_wait)
            for it in children
            if not it.done()
        )
        wait = max(waits, default=Wait.WORK)
        return Wait.ITEM if wait is Wait.MESSAGE else wait
    if frames and (future is None or is_sleeping(frames)):
        return Wait.SLEEP
    if is_waiting_for_other_process(frames):
        return Wait.WORK
    names = {it.f_code.co_qualname for it in frames[-4:]}
    code = frames[-1].f_code if frames else None
    if code is asyncio.Queue.get.__code__ or "MemoryObjectReceiveStream.receive" in names:
        return Wait.ITEM
    if code in EVENT_CODES or "TaskGroup.__aexit__" in names:
        return Wait.EVENT
    is_plain = not list_done_callbacks(future, "_chain_future.")
    is_own = not code or is_application_file(code.co_filename) or code.co_name == "wait_for"
    return Wait.EVENT if is_plain and is_own else Wait.WORK


def list_done_callbacks(future: Any, prefix: str) -> list[Any]:
    """The future of `shield` or `run_in_executor` has a callback that passes cancellation on."""
    callbacks = (it for it, _ in getattr(future, "_callbacks", None) or ())
    return [it for it in callbacks if getattr(it, "__qualname__", "").startswith(prefix)]


def get_awaited_future(task: "asyncio.Task[Any]") -> Any:
    # asyncio has no public view of it.
    return getattr(task, "_fut_waiter", None)


def find_unfinished_item(frames: list[FrameType]) -> str | None:
    """Return why a task that sleeps or waits for an event has work that a restart would skip."""
    for frame in (it for it in frames if is_application_file(it.f_code.co_filename)):
        for name in analyze_await(frame.f_code, frame.f_lasti).item_names:
            if frame.f_locals.get(name) is not None:
                return f"keeps its progress in the local variable `{name}`"
    return None


def is_starting_endpoint(frames: list[FrameType]) -> bool:
    """Return whether an endpoint that has not called `receive` is in code that runs only once."""
    will_receive = any(
        has_application_variables(it.f_code) and not RECEIVE_NAMES.isdisjoint(it.f_code.co_names)
        for it in frames
    )
    is_delayed = will_receive and is_sleeping(frames) and not is_in_loop(frames)
    return is_delayed or any(it.is_guarded for it in list_awaits(frames))


def find_unread_queue(frames: list[FrameType], is_consumer: bool) -> str | None:
    """Return a local variable with a queue that the code polls, unless that is empty."""
    for frame in frames:
        is_polling = is_consumer or "get_nowait" in frame.f_code.co_names
        if is_polling and is_application_file(frame.f_code.co_filename):
            for name, value in frame.f_locals.items():
                if isinstance(value, asyncio.Queue) and not value.empty():
                    return name
    return None


@functools.cache
def has_endless_loop(code: CodeType) -> bool:
    """Return whether `code` awaits in a `while` or `async for` loop."""
    return any(
        analyze_await(code, it.offset).is_in_loop
        and not any(it.offset in loop for loop in list_for_loops(code))
        for it in build_graph(code).instructions
        if it.opname == "YIELD_VALUE"
    )


def is_in_anyio_thread_call(frames: list[FrameType]) -> bool:
    return any(it.f_code.co_name == THREAD_WAIT_NAME for it in frames)


def is_sleeping(frames: list[FrameType]) -> bool:
    return frames[-1].f_code is asyncio.sleep.__code__


def has_moving_input(frames: list[FrameType]) -> bool:
    return any(it.f_code.co_qualname in MOVING_INPUT_NAMES for it in frames)


def list_awaits(frames: list[FrameType]) -> list[Await]:
    return [
        analyze_await(it.f_code, it.f_lasti)
        for it in frames
        if is_application_file(it.f_code.co_filename)
    ]


def is_in_loop(frames: list[FrameType]) -> bool:
    return any(it.is_in_loop for it in list_awaits(frames))


def can_send(frames: list[FrameType]) -> bool:
    return any(names_send_method(it.f_code) for it in frames)


@functools.cache
def names_send_method(code: CodeType) -> bool:
    return is_application_file(code.co_filename) and not SEND_NAMES.isdisjoint(code.co_names)


def find_unfinished_work(frames: list[FrameType], uses_call: bool, has_state: bool) -> str | None:
    """Return why a task with output cannot restart now. `has_state` is that of its connection."""
    if name := find_reset_variable(frames):
        return f"keeps its progress in the local variable `{name}`"
    if uses_call or has_moving_input(frames):
        return None
    awaits = list_awaits(frames)
    keeps_progress = has_state and any(it.loop_stores_state for it in awaits)
    # A Redis stream is read from a position that the caller keeps.
    if not awaits or (keeps_progress and "xread" in awaits[-1].statement_names):
        return None
    if is_waiting_for_other_process(frames):
        return FEED_CAUSE
    if frames[-1].f_code is asyncio.Queue.get.__code__:
        return None
    if not keeps_progress and is_inside_for_loop(frames):
        return "is inside a `for` loop"
    steps = itertools.dropwhile(lambda it: not it.is_in_loop, awaits)
    if is_sleeping(frames) and any(it.splits_step for it in steps):
        return "sleeps in the middle of a loop's step"
    return None


def list_awaited_futures(frames: list[FrameType], future: Any) -> list[Any]:
    """Return the awaited task, or those of `gather`, `wait`, `shield` or 3.11's `wait_for`."""
    if isinstance(future, asyncio.Task):
        return [future]
    if frames and frames[-1].f_code.co_name in ("wait_for", "_wait"):
        variables = frames[-1].f_locals
        futures = list(filter(asyncio.isfuture, variables.get("fs") or [variables.get("fut")]))
        if futures and frames[-1].f_globals["__name__"] == "asyncio.tasks":
            return futures
    for callback in list_done_callbacks(future, "shield.<locals>._outer_done_callback"):
        return [callback.__closure__[callback.__code__.co_freevars.index("inner")].cell_contents]
    return list(getattr(future, "_children", ()))


def list_awaited_tasks(frames: list[FrameType], future: Any = None) -> list[asyncio.Task[Any]]:
    return [it for it in list_awaited_futures(frames, future) if isinstance(it, asyncio.Task)]


def is_waiting_for_other_process(frames: list[FrameType]) -> bool:
    """A client library may wait in a queue of asyncio, so its frames count too."""
    if has_moving_input(frames) or any("PubSub." in it.f_code.co_qualname for it in frames):
        return False
    children = (list_frames(task.get_coro()) for task in list_awaited_tasks(frames))
    # The application's own tasks are checked by themselves.
    if any(it and not list_awaits(it) and is_waiting_for_other_process(it) for it in children):
        return True
    for frame in reversed(frames):
        if is_application_file(frame.f_code.co_filename):
            break
        module = frame.f_globals.get("__name__", "")
        is_local = module in INTERNAL_MODULES or module.partition(".")[0] in LOCAL_PACKAGES
        if not is_local or frame.f_code.co_name == THREAD_WAIT_NAME:
            return True
    return False
