"""Tells from the frames of a suspended task whether a restart would continue it exactly."""

import asyncio
import functools
import itertools
from types import CodeType, FrameType

from ._code import is_application_file, is_inside_for_loop, list_frames
from ._flow import Await, analyze_await
from ._variables import find_reset_variable

INTERNAL_MODULES = {f"asyncio.{name}" for name in ("tasks", "queues", "locks", "taskgroups")}
# The queues of these packages are filled in this process, or by a subscription that moves.
LOCAL_PACKAGES = {"splice_sdk", "anyio", "starlette", "fastapi", "broadcaster"}
THREAD_WAIT_NAME = "run_sync_in_worker_thread"
MOVING_INPUT_NAMES = {"WebSocket._receive_event", "Reader.read_response"}
FEED_CAUSE = "waits for input from outside that cannot move"
SEND_NAMES = {"send_text", "send_bytes", "send_json", "broadcast", "put", "put_nowait"}


def is_sleeping(frames: list[FrameType]) -> bool:
    return frames[-1].f_code is asyncio.sleep.__code__


def is_waiting_for_input(frames: list[FrameType]) -> bool:
    return frames[-1].f_code is asyncio.Queue.get.__code__ or has_moving_input(frames)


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


def list_awaited_tasks(frame: FrameType) -> list[asyncio.Task[object]]:
    """Return the tasks of `asyncio.wait`, or the one that `wait_for` has in Python 3.11."""
    name = frame.f_code.co_name
    if name not in ("wait_for", "_wait") or frame.f_globals["__name__"] != "asyncio.tasks":
        return []
    futures = frame.f_locals.get("fs") or [frame.f_locals.get("fut")]
    return [it for it in futures if isinstance(it, asyncio.Task)]


def is_waiting_for_other_process(frames: list[FrameType]) -> bool:
    """A client library may wait in a queue of asyncio, so its frames count too."""
    if has_moving_input(frames) or any("PubSub." in it.f_code.co_qualname for it in frames):
        return False
    children = (list_frames(task.get_coro()) for task in list_awaited_tasks(frames[-1]))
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
