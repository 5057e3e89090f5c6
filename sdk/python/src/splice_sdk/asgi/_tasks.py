"""The tasks that the application starts. A task cannot move, so each must end before the pause, or
the target's code must start one of the same name. See journal/adapter-parity.md.
"""

import asyncio
import contextvars
import functools
import types
from collections.abc import Callable, Coroutine, Generator
from dataclasses import dataclass
from time import monotonic
from typing import Any

from .._blockers import DRAIN_TIMEOUT_S
from .._owner import OWNER, Owner
from .._state import Hold, InstanceState
from ._code import find_application_code, is_application_file, list_frames
from ._feeds import Feeds
from ._waits import can_send, find_unfinished_work, is_sleeping, is_waiting_for_input

# A move waits for a task until this age, which is below that of a blocker.
MAX_AWAITED_AGE_S = DRAIN_TIMEOUT_S - 0.5


@dataclass(eq=False)
class TaskRecord:
    name: str
    owner: Owner
    parent: "asyncio.Task[Any] | None"
    hold: Hold
    description: str = ""
    # False while an endpoint's own task may call `receive`, where the endpoint's hold applies.
    is_tracked: bool = True
    # For an endpoint: whether it has state that moves, in which a loop could keep its progress.
    has_state: Callable[[], bool] = bool
    # Until then, a move waits for the task to end.
    deadline: float = 0
    expiry_timer: asyncio.TimerHandle | None = None
    has_sent: bool = False
    uses_call: bool = False
    # It has waited in `Queue.get`. Wherever else it waits, it has an item that cannot move.
    is_consumer: bool = False
    # One of its iterations has held the move. Those of many such tasks would always overlap, so it
    # starts no further one in the pause.
    has_long_steps: bool = False
    is_between_steps: bool = False


@dataclass
class Delegation:
    """Awaiting it has the driver step `coroutine` itself, so no step resumes its callers."""

    coroutine: Coroutine[Any, Any, Any]

    def __await__(self) -> Generator["Delegation", None, None]:
        yield self


class Tasks:
    def __init__(self, instance: InstanceState) -> None:
        self.records: dict[asyncio.Task[Any], TaskRecord] = {}
        self.endpoint_records: dict[asyncio.Task[Any], TaskRecord] = {}
        # The tasks whose output needs no `record_sender`.
        self.known_senders: set[asyncio.Task[Any] | None] = {None}
        # Tasks with these names are expected to restart on a target, unless one has returned.
        self.persistent_names: set[str] = set()
        self._finite_names: set[str] = set()
        self._instance = instance
        self.feeds: Feeds | None = None
        # The application's tasks take no step while this process does not have the current state.
        self.is_running = True
        self._resumed = asyncio.Event()
        self._pause_ended = asyncio.Event()
        install_task_factory()

    def set_running(self, is_running: bool) -> None:
        self.is_running = is_running
        (self._resumed.set if is_running else self._resumed.clear)()

    def end_pause(self) -> None:
        self._pause_ended.set()
        self._pause_ended.clear()

    async def prepare_call(self) -> None:
        """`Context.call` makes a task responsible for its own holds."""
        if (task := asyncio.current_task()) and (
            record := self.records.get(task) or self.endpoint_records.get(task)
        ):
            record.uses_call = True
        owner = OWNER.get()
        while not (self.is_running or (owner and owner.stream) or self._instance.has_stopped):
            await self._resumed.wait()

    def record_sender(self, task: "asyncio.Task[Any]") -> None:
        if self.feeds:
            self.feeds.check_caller()
        self.known_senders.add(task)
        task.add_done_callback(self.known_senders.discard)
        if task not in self.records and (owner := OWNER.get()) and owner.stream:
            self.records[task] = TaskRecord(
                get_name(task.get_coro()), owner, None, Hold(self._instance)
            )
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
        if not (code := find_application_code(coroutine)):
            return asyncio.Task(coroutine, **options)
        if self.feeds:
            self.feeds.check_caller(code)
        description = f"the task {code.co_qualname}"
        hold = Hold(self._instance, description, lambda: interrupt_task())
        parent = asyncio.current_task(options["loop"])
        record = TaskRecord(code.co_qualname, owner, parent, hold, description)
        if owner.is_starting:
            self.persistent_names.add(record.name)
        if record.name in self._finite_names or record.name not in self.persistent_names:
            record.deadline = monotonic() + MAX_AWAITED_AGE_S

        async def run_task() -> Any:
            result = await self.drive_coroutine(coroutine, record)
            if owner.stream == 0 or not owner.is_closed:
                self._finite_names.add(record.name)
            return result

        def remove_record(_: object) -> None:
            del self.records[task]
            coroutine.close()  # A task that is cancelled before its first step never starts it.
            hold.release()
            if record.expiry_timer:
                record.expiry_timer.cancel()

        def interrupt_task() -> None:
            """The lifespan's tasks must still run if the forced move is aborted."""
            owner.interrupt_client()
            hold.release() if is_lifespan(owner) else task.cancel()

        options.pop("eager_start", None)
        task: asyncio.Task[Any] = asyncio.Task(run_task(), **options)
        self.records[task] = record
        task.add_done_callback(remove_record)
        return task

    @types.coroutine
    def drive_coroutine(
        self, coroutine: Coroutine[Any, Any, Any], record: TaskRecord
    ) -> Generator[Any, Any, Any]:
        error: BaseException | None = None
        while True:
            while record.is_tracked and (event := self._find_gate(record, error)):
                try:
                    yield from event.wait().__await__()
                except asyncio.CancelledError as cancellation:
                    error = cancellation
            try:
                future = coroutine.throw(error) if error else coroutine.send(None)
            except StopIteration as end:
                return end.value
            if record.is_tracked:
                self.update_hold(coroutine, record)
            error = None
            try:
                if type(future) is Delegation:
                    yield from self.drive_coroutine(future.coroutine, record)
                else:
                    yield future
            except GeneratorExit:
                raise
            except BaseException as thrown:
                error = thrown

    def _find_gate(self, record: TaskRecord, error: BaseException | None) -> asyncio.Event | None:
        """Return the event that the task must wait for before its next step, if there is one."""
        task = asyncio.current_task()
        if task not in self.endpoint_records and not self._may_run(record, error):
            return self._resumed
        is_pausing = self._instance.withholds_input and not self._instance.has_stopped
        if is_pausing and record.is_between_steps and record.has_long_steps and not error:
            has_input = record.owner.input_holds.get(task) in self._instance.holds
            return None if has_input else self._pause_ended
        return None

    def _may_run(self, record: TaskRecord, error: BaseException | None) -> bool:
        """A restarted endpoint may need its tasks to reach `receive`, and a shutdown cancels."""
        if self._instance.has_stopped:
            return self.is_running or error is not None
        return self.is_running or (
            record.owner.stream != 0 and record.owner.is_starting and record.owner.is_recovered
        )

    def update_hold(self, coroutine: object, record: TaskRecord) -> None:
        frames, hold = list_frames(coroutine), record.hold
        remaining_s = record.deadline - monotonic()
        record.is_consumer |= frames[-1].f_code is asyncio.Queue.get.__code__
        work = None
        if record.has_sent or can_send(frames):
            work = find_unfinished_work(frames, record.uses_call, record.has_state())
        hold.cause = f"{record.description}, which {work}," if work else record.description
        if work:
            is_held = record.has_long_steps = True
        elif record.uses_call or is_waiting_for_input(frames):
            is_held = False
        elif record.is_consumer:
            is_held = True
        elif is_sleeping(frames):
            is_held = frames[-1].f_locals["delay"] < remaining_s
        else:
            is_held = remaining_s > 0
        record.is_between_steps = not is_held and is_sleeping(frames)
        if not is_held:
            hold.release()
            return
        hold.acquire()
        if remaining_s > 0 and not record.expiry_timer:

            def end_wait() -> None:
                record.deadline = 0
                self.persistent_names.add(record.name)
                self.update_hold(coroutine, record)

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
