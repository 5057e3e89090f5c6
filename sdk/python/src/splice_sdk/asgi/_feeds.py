"""Finds the application's code that runs outside every task that the adapter gates.

Threads, protocols and callbacks of libraries get their events in both processes of a move, or in
neither. See journal/undeclared-state.md.
"""

import asyncio
import functools
import gc
import sys
import threading
from collections.abc import Callable, Collection, Iterable, Iterator
from types import CodeType, FrameType, FunctionType, MethodType, ModuleType
from typing import Any

from .._owner import OWNER
from ._code import PACKAGE_DIRECTORY, is_application_file, is_application_module, list_names
from ._waits import LOCAL_PACKAGES

THREAD_TIMEOUT_S = 0.3
# Limits of the search for the application's functions behind a library's timer.
MAX_SEARCH_DEPTH = 9
MAX_SEARCH_COUNT = 5000
# An awaiting task stands for the tasks, timers and threads of these packages.
STRUCTURED_PACKAGES = {*LOCAL_PACKAGES, "asyncio"}
# A thread without these, such as one that flushes metrics or reloads a value, passes on no input.
INPUT_NAMES = {
    *("run_coroutine_threadsafe", "call_soon_threadsafe", "from_thread", "task_done"),
    *("put", "put_nowait", "append", "appendleft", "extend", "insert", "add", "setdefault"),
    *("recv", "recvfrom", "readline", "listen", "get_message", "poll", "accept"),
}


class Feeds:
    def __init__(
        self, ignored_names: Collection[str], expand_names: Callable[[Iterable[str]], set[str]]
    ) -> None:
        """Call it once the lifespan has started."""
        self._expand_names = expand_names
        self._initial_threads = {it.ident: it for it in threading.enumerate()}
        self._ignored_names = set(ignored_names)
        # By function and source of its events: whether that source still exists.
        self._observed: dict[tuple[CodeType, object], Callable[[], bool]] = {}
        self._loop: Any = asyncio.get_running_loop()
        self._thread = threading.current_thread()

    def observe_loop(self) -> None:
        """Without an await, input reaches a task only through these methods or a new task."""
        methods: list[tuple[Any, str]] = [
            (self._loop, "call_soon_threadsafe"),
            (asyncio.Queue, "put_nowait"),
            (asyncio.Event, "set"),
        ]
        for holder, name in methods:
            setattr(holder, name, self._add_check(getattr(holder, name)))

    def check_caller(self, task_code: CodeType | None = None) -> None:
        """Record a feed if one has caused this call, which may start a task of `task_code`."""
        thread = threading.current_thread()
        task = asyncio.current_task() if thread is self._thread else None
        if task and get_package(getattr(task.get_coro(), "cr_frame", None)) in STRUCTURED_PACKAGES:
            return
        stack = list_stack(sys._getframe())
        if thread is self._thread:
            starts = [it.f_code is asyncio.Handle._run.__code__ for it in stack]
            start = starts.index(True) if any(starts) else len(stack) - 1
            handle, stack = stack[start].f_locals.get("self"), stack[start + 1 :]
            if not stack or stack[0].f_code.co_filename.startswith(PACKAGE_DIRECTORY):
                return
        codes = list_application_codes(stack) + [task_code] * bool(task_code)
        if not codes or self._is_exempt(codes):
            return
        code, owner = codes[0], OWNER.get()
        if task:
            self._observed[code, task] = lambda: not task.done()
        elif thread is not self._thread:
            if not is_pool_worker(stack):
                self._observed[code, thread] = thread.is_alive
        elif stack[0].f_code is code and isinstance(handle, asyncio.TimerHandle):
            # The timers of a connection are compared with those of its restart.
            if not (owner and owner.stream):
                self._observed[code, None] = lambda: code in map(get_code, self._list_timers())
        elif is_external_callback(handle, stack):
            self._observed[code, owner and owner.stream] = lambda: not (owner and owner.is_closed)

    def list_feeds(self) -> list[CodeType]:
        for key, is_alive in list(self._observed.items()):
            if not is_alive():
                del self._observed[key]
        codes = [code for code, _ in list(self._observed)]
        return [*codes, *self._list_threads(are_pooled=False), *self._list_callbacks()]

    async def list_feeds_in_pause(self) -> list[CodeType]:
        """Also wait for the calls that run on a thread pool."""
        deadline = self._loop.time() + THREAD_TIMEOUT_S
        while (codes := list(self._list_threads(are_pooled=True))) and self._loop.time() < deadline:
            await asyncio.sleep(0.002)
        return codes + self.list_feeds()

    def can_reach(self, feed: CodeType, frames: list[FrameType], container_names: set[str]) -> bool:
        """Return whether the endpoint of `frames` has defined `feed`, or shares a container."""
        codes = list_application_codes(frames)
        if any(feed.co_qualname.startswith(f"{it.co_qualname}.") for it in codes):
            return True
        feed_names = self._expand_names([*list_names(feed), *feed.co_varnames])
        endpoint_names = self._expand_names(name for it in codes for name in list_names(it))
        shared_names = feed_names & endpoint_names
        # A feed that names no container has got its connections in some other way.
        return not container_names.isdisjoint(shared_names) or (
            container_names.isdisjoint(feed_names) or not codes
        )

    def _add_check(self, method: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(method)
        def check_and_call(*arguments: Any, **options: Any) -> Any:
            self.check_caller()
            return method(*arguments, **options)

        return check_and_call

    def _is_exempt(self, codes: list[Any]) -> bool:
        """Code that uses `Context.call` learns when its process no longer holds the service."""
        return any(
            not self._ignored_names.isdisjoint(it.co_qualname.split("."))
            or ("call" in it.co_names and any("context" in name for name in list_names(it)))
            or {"call", "run_coroutine_threadsafe"} <= set(it.co_names)
            for it in codes
        )

    def _list_threads(self, are_pooled: bool) -> Iterator[CodeType]:
        for thread_id, frame in sys._current_frames().items():
            stack = [] if thread_id == self._thread.ident else list_stack(frame)
            codes = list_application_codes(stack)
            is_awaited = "anyio" in map(get_package, stack)
            is_selected = is_pool_worker(stack) == are_pooled and not is_awaited
            if not codes or not is_selected or self._is_exempt(codes):
                continue
            # The target starts such a thread too.
            is_initial = (thread := self._initial_threads.get(thread_id)) and thread.is_alive()
            names = self._expand_names(name for it in codes for name in list_names(it))
            if are_pooled or not is_initial or not INPUT_NAMES.isdisjoint(names):
                yield codes[0]

    def _list_callbacks(self) -> Iterator[CodeType]:
        """Yield the application's functions that a descriptor or a `threading.Timer` will call."""
        functions: list[Any] = [
            it.function for it in threading.enumerate() if isinstance(it, threading.Timer)
        ]
        selector = getattr(self._loop, "_selector", None)
        for key in selector.get_map().values() if selector else ():
            function = getattr(key.data[0], "_callback", None)
            protocol = getattr(getattr(function, "__self__", None), "_protocol", None)
            protocol = getattr(protocol, "_app_protocol", protocol)
            names = ("data_received", "datagram_received", "buffer_updated")
            functions += [function, *(getattr(protocol, name, None) for name in names)]
        for code in filter(None, map(get_code, functions)):
            if is_application_file(code.co_filename) and not self._is_exempt([code]):
                yield code

    def _list_timers(self) -> list[Any]:
        return [it._callback for it in getattr(self._loop, "_scheduled", ()) if not it.cancelled()]

    def list_scheduled_functions(self) -> set[str]:
        """Return the application's functions that libraries' timers and threads refer to."""
        sources = [getattr(it, "_target", None) or it.run for it in threading.enumerate()]
        names: set[str] = set()
        for function in sources + self._list_timers():
            module = getattr(function, "__module__", None) or "asyncio"
            is_structured = module.split(".")[0] in (*STRUCTURED_PACKAGES, "threading")
            if not is_structured and not is_application_module(module):
                codes = search_functions(getattr(function, "__self__", function))
                names.update(it.co_qualname for it in codes if not self._is_exempt([it]))
        return names


def find_callback_code(coroutine: object) -> CodeType | None:
    """Return an application's function among the arguments of a library's new coroutine."""
    frame = getattr(coroutine, "cr_frame", None)
    if not frame or get_package(frame) in STRUCTURED_PACKAGES:
        return None
    callable_types = (FunctionType, MethodType, functools.partial)
    codes = (get_code(it) for it in frame.f_locals.values() if type(it) in callable_types)
    return next((it for it in codes if it and is_application_file(it.co_filename)), None)


def search_functions(root: object) -> Iterator[CodeType]:
    level = [root]
    visited_ids: set[int] = set()
    for _ in range(MAX_SEARCH_DEPTH):
        values, level = level, []
        for value in values:
            if id(value) in visited_ids or len(visited_ids) > MAX_SEARCH_COUNT:
                continue
            visited_ids.add(id(value))
            package = type(value).__module__.split(".")[0].lstrip("_")
            is_scope = issubclass(type(value), type | ModuleType | FrameType)
            if type(value) is FunctionType:
                if is_application_module(value.__module__):
                    yield value.__code__
            elif package not in (*STRUCTURED_PACKAGES, "logging") and not is_scope:
                level += filter(gc.is_tracked, gc.get_referents(value))


def is_external_callback(handle: Any, stack: list[FrameType]) -> bool:
    """A done callback continues a task, and asyncio's own callback continues a thread's call."""
    if any(asyncio.isfuture(it) for it in handle._args or ()):
        return False
    if is_application_file(stack[0].f_code.co_filename):
        # A library passes its event. The application's own `call_soon` mostly has no argument.
        return bool(handle._args)
    return any(get_package(it) not in STRUCTURED_PACKAGES for it in stack)


def describe_feed(code: CodeType) -> str:
    return (
        f"`{code.co_qualname}` runs on a thread or in a callback, whose input cannot move; "
        "use a task or a subscription, or name it in `ignored_feeds`"
    )


def get_code(function: Any) -> CodeType | None:
    return getattr(getattr(function, "func", function), "__code__", None)


def get_package(frame: FrameType | None) -> str:
    return str(frame.f_globals.get("__name__", "")).split(".")[0] if frame else ""


def list_stack(frame: FrameType | None) -> list[FrameType]:
    """Return `frame` and its callers, outermost first."""
    stack = []
    while frame:
        stack.append(frame)
        frame = frame.f_back
    return stack[::-1]


def list_application_codes(stack: list[FrameType]) -> list[Any]:
    return [it.f_code for it in stack if is_application_file(it.f_code.co_filename)]


def is_pool_worker(stack: list[FrameType]) -> bool:
    return any(get_package(it) in ("anyio", "concurrent") for it in stack[:4])
