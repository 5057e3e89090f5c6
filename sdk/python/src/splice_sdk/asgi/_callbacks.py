"""The application's callbacks of `loop.call_later` and `loop.call_at`, which cannot move."""

import asyncio
import functools
import sys
import weakref
from collections.abc import Callable
from typing import Any, NamedTuple

from .._owner import OWNER, Owner
from .._state import InstanceState
from ._code import is_application_file

# Each timer that the application's code has set, and whether a restart of that code sets it again.
application_timers: weakref.WeakKeyDictionary[asyncio.TimerHandle, bool]
application_timers = weakref.WeakKeyDictionary()


class Callback(NamedTuple):
    name: str
    owner: Owner
    handle: asyncio.TimerHandle
    is_from_setup: bool


def track_timers(loop: asyncio.AbstractEventLoop) -> None:
    def add_tracking(method: Callable[..., asyncio.TimerHandle]) -> Callable[..., Any]:
        def set_timer(*arguments: Any, **options: Any) -> asyncio.TimerHandle:
            handle = method(*arguments, **options)
            if is_application_file(sys._getframe(1).f_code.co_filename) and (owner := OWNER.get()):
                application_timers[handle] = owner.is_in_setup()
            return handle

        return set_timer

    for name in ("call_later", "call_at"):
        if isinstance(loop, asyncio.BaseEventLoop) and name not in vars(loop):
            setattr(loop, name, add_tracking(getattr(loop, name)))


def list_callbacks(instance: InstanceState) -> list[Callback]:
    callbacks = []
    # asyncio has no public view of its timers.
    for handle in getattr(asyncio.get_running_loop(), "_scheduled", ()):
        function = handle._callback
        function = function.func if isinstance(function, functools.partial) else function
        code = getattr(function, "__code__", None)
        is_own = handle in application_timers or (code and is_application_file(code.co_filename))
        owner = handle._context.get(OWNER) if is_own and not handle.cancelled() else None
        if owner and owner.instance is instance:
            name = code.co_qualname if code else getattr(function, "__qualname__", "callback")
            callbacks.append(Callback(name, owner, handle, application_timers.get(handle, True)))
    return callbacks
