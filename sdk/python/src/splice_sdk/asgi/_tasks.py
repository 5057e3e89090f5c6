"""The tasks that the application starts. A task cannot move, so each must end before the pause, or
the target's code must start one of the same name. See journal/adapter-parity.md.
"""

import asyncio
import contextvars
import functools
import os
import types
from collections.abc import Coroutine, Generator
from dataclasses import dataclass
from time import monotonic
from typing import Any

from .._blockers import DRAIN_TIMEOUT_S
from .._owner import OWNER, Owner
from .._state import Hold, InstanceState
from ._code import PACKAGE_DIRECTORY, is_application_file, is_inside_for_loop, list_frames

# A move waits for a task until this age, which is below that of a blocker.
MAX_AWAITED_AGE_S = DRAIN_TIMEOUT_S - 0.5
ASYNCIO_DIRECTORY = os.path.dirname(asyncio.__file__) + os.sep
INTERNAL_WAIT_PATHS = (
    *(ASYNCIO_DIRECTORY + name for name in ("tasks", "queues", "locks", "taskgroups")),
    PACKAGE_DIRECTORY,
)
INPUT_WAIT_NAMES = {"Queue.get", "WebSocket._receive_event", "Reader.read_response"}


@dataclass(eq=False)
class TaskRecord:
    name: str
    owner: Owner
    parent: "asyncio.Task[Any] | None"
    # Until then, a move waits for the task to end.
    deadline: float = 0
    expiry_timer: asyncio.TimerHandle | None = None
    has_sent: bool = False
    uses_call: bool = False
    # It has waited in `Queue.get`. Wherever else it waits, it has an item that cannot move.
    is_consumer: bool = False


class Tasks:
    def __init__(self, instance: InstanceState) -> None:
        self.records: dict[asyncio.Task[Any], TaskRecord] = {}
        # The tasks whose output needs no `record_sender`.
        self.known_senders: set[asyncio.Task[Any] | None] = {None}
        # Tasks with these names are expected to restart on a target, unless one has returned.
        self.persistent_names: set[str] = set()
        self._finite_names: set[str] = set()
        self._instance = instance
        # The application's tasks take no step while this process does not have the current state.
        self.is_running = True
        self._resumed = asyncio.Event()
        install_task_factory()

    def set_running(self, is_running: bool) -> None:
        self.is_running = is_running
        (self._resumed.set if is_running else self._resumed.clear)()

    async def prepare_call(self) -> None:
        """`Context.call` makes a task responsible for its own holds."""
        if (task := asyncio.current_task()) and (record := self.records.get(task)):
            record.uses_call = True
        owner = OWNER.get()
        while not (self.is_running or (owner and owner.stream) or self._instance.has_stopped):
            await self._resumed.wait()

    def record_sender(self, task: "asyncio.Task[Any]") -> None:
        self.known_senders.add(task)
        task.add_done_callback(self.known_senders.discard)
        if task not in self.records and (owner := OWNER.get()) and owner.stream:
            self.records[task] = TaskRecord(get_name(task.get_coro()), owner, None)
            task.add_done_callback(self.records.pop)
        if record := self.records.get(task):
            record.has_sent = True

    def list_pending_work(self) -> list[tuple[str, int]]:
        """Return the name and stream of each task and callback that a target must start itself."""
        work = [
            (record.name, record.owner)
            for task, record in self.records.items()
            if record.parent not in self.records and not task.done() and not task.cancelling()
        ]
        work += ((name, owner) for name, owner, _ in self._list_callbacks())
        return [
            (name, owner.stream)
            for name, owner in work
            if not is_lifespan(owner) and not owner.is_repeatable
        ]

    async def wait_for_callbacks(self) -> None:
        """Wait for the current callbacks of `loop.call_later` that are due soon."""
        loop = asyncio.get_running_loop()
        handles = [
            handle
            for name, owner, handle in self._list_callbacks()
            if handle.when() < loop.time() + MAX_AWAITED_AGE_S and not is_lifespan(owner)
        ]
        while any(not it.cancelled() and it.when() >= loop.time() for it in handles):
            await asyncio.sleep(0.01)

    def create_task(
        self, owner: Owner, coroutine: Coroutine[Any, Any, Any], **options: Any
    ) -> "asyncio.Task[Any]":
        code = getattr(coroutine, "cr_code", None)
        if not code or not is_application_file(code.co_filename):
            return asyncio.Task(coroutine, **options)
        record = TaskRecord(code.co_qualname, owner, asyncio.current_task(options["loop"]))
        if owner.is_starting:
            self.persistent_names.add(record.name)
        if record.name in self._finite_names or record.name not in self.persistent_names:
            record.deadline = monotonic() + MAX_AWAITED_AGE_S

        async def run_task() -> Any:
            result = await self._drive_coroutine(coroutine, record, hold)
            if owner.stream == 0 or not owner.is_closed:
                self._finite_names.add(record.name)
            return result

        def remove_record(_: object) -> None:
            del self.records[task]
            coroutine.close()  # A task that is cancelled before its first step never starts it.
            hold.release()
            if record.expiry_timer:
                record.expiry_timer.cancel()

        hold = Hold(self._instance, f"the task {record.name}", lambda: task.cancel())
        options.pop("eager_start", None)
        task: asyncio.Task[Any] = asyncio.Task(run_task(), **options)
        self.records[task] = record
        task.add_done_callback(remove_record)
        return task

    @types.coroutine
    def _drive_coroutine(
        self, coroutine: Coroutine[Any, Any, Any], record: TaskRecord, hold: Hold
    ) -> Generator[Any, Any, Any]:
        error: BaseException | None = None
        while True:
            while not self._may_run(record, error):
                try:
                    yield from self._resumed.wait().__await__()
                except asyncio.CancelledError as cancellation:
                    error = cancellation
            try:
                future = coroutine.throw(error) if error else coroutine.send(None)
            except StopIteration as end:
                return end.value
            self._update_hold(coroutine, record, hold)
            error = None
            try:
                yield future
            except GeneratorExit:
                raise
            except BaseException as thrown:
                error = thrown

    def _may_run(self, record: TaskRecord, error: BaseException | None) -> bool:
        """A restarted endpoint may need its tasks to reach `receive`, and a shutdown cancels."""
        if self._instance.has_stopped:
            return self.is_running or error is not None
        return self.is_running or (
            record.owner.stream != 0 and record.owner.is_starting and record.owner.is_recovered
        )

    def _update_hold(self, coroutine: object, record: TaskRecord, hold: Hold) -> None:
        frames = list_frames(coroutine)
        code = frames[-1].f_code
        remaining_s = record.deadline - monotonic()
        record.is_consumer |= code is asyncio.Queue.get.__code__
        if record.uses_call or any(it.f_code.co_qualname in INPUT_WAIT_NAMES for it in frames):
            is_held = False
        elif record.is_consumer or (record.has_sent and is_inside_for_loop(frames)):
            is_held = True
        elif code is asyncio.sleep.__code__:
            is_held = frames[-1].f_locals["delay"] < remaining_s
        else:
            # What a sender awaits from outside is unfinished work, or input that cannot move.
            path = code.co_filename
            is_external = not (path.startswith(INTERNAL_WAIT_PATHS) or is_application_file(path))
            is_held = remaining_s > 0 or (record.has_sent and is_external)
        if not is_held:
            hold.release()
            return
        hold.acquire()
        if remaining_s > 0 and not record.expiry_timer:

            def end_wait() -> None:
                record.deadline = 0
                self.persistent_names.add(record.name)
                self._update_hold(coroutine, record, hold)

            record.expiry_timer = asyncio.get_running_loop().call_later(remaining_s, end_wait)

    def _list_callbacks(self) -> list[tuple[str, Owner, asyncio.TimerHandle]]:
        callbacks = []
        # asyncio has no public view of its timers.
        for handle in getattr(asyncio.get_running_loop(), "_scheduled", ()):
            function = handle._callback
            function = function.func if isinstance(function, functools.partial) else function
            code = getattr(function, "__code__", None)
            owner = code and is_application_file(code.co_filename) and handle._context.get(OWNER)
            if code and owner and owner.instance is self._instance:
                callbacks.append((code.co_qualname, owner, handle))
        return callbacks


def is_lifespan(owner: Owner) -> bool:
    return owner.stream == 0 and owner.is_recovered


def get_name(coroutine: object) -> str:
    return str(getattr(coroutine, "__qualname__", type(coroutine).__name__))


def install_task_factory() -> None:
    def create_task(loop: asyncio.AbstractEventLoop, coroutine: Any, **options: Any) -> Any:
        variables: contextvars.Context | None = options.get("context")
        owner = OWNER.get() if variables is None else variables.get(OWNER)
        if owner and owner.create_task:
            return owner.create_task(owner, coroutine, loop=loop, **options)
        return asyncio.Task(coroutine, loop=loop, **options)

    asyncio.get_running_loop().set_task_factory(create_task)
