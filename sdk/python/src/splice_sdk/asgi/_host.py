"""What the endpoints, requests and tasks of one application share."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING, Any, TypeVar

from .._awaiting import resolve_result
from .._context import Context
from .._owner import OWNER, Owner
from .._state import Hold
from ._scope import Application
from ._timers import Timers

if TYPE_CHECKING:
    from ._request import Request
    from ._websocket import WebSocket

T = TypeVar("T")

# The application's parts have this bit in their key. Those of WebSockets do not.
APPLICATION_PART_BIT = 1 << 62


class ApplicationContext(Context):
    def mark_dirty(self, key: int) -> None:
        super().mark_dirty(encode_part_key(key))


def encode_part_key(key: int) -> int:
    if not 0 <= key < APPLICATION_PART_BIT:
        raise ValueError(f"part key {key} is outside 0 to {APPLICATION_PART_BIT - 1}")
    return key | APPLICATION_PART_BIT


class Host:
    def __init__(self, context: Context, app: Application) -> None:
        self.app = app
        # Before Python 3.12, each `get_running_loop` makes a system call.
        self.loop = asyncio.get_running_loop()
        self.instance = context._state
        self.library_context = context
        self.context = ApplicationContext(context._state)
        self.timers = Timers(context)
        # Resources of this process, which every scope starts with. They are not transferred.
        self.lifespan_state: dict[str, Any] = {}
        self.websockets: dict[int, WebSocket] = {}
        self.requests: dict[int, Request] = {}
        # The restarted endpoints that have yet to wait for input.
        self.restarting: set[WebSocket] = set()
        # Whether this process has the current state: from its activation until its snapshot.
        self.is_current = False
        # Whether the process exits after the service, without cancelling its tasks.
        self.owns_process = False
        self._state_changed = asyncio.Event()
        self._restarts_ended = asyncio.Event()
        # The hold of each task that has returned from `wait_restartable`.
        self.task_holds: dict[asyncio.Task[Any] | None, Hold] = {}

    def set_current(self, is_current: bool) -> None:
        self.is_current = is_current
        self._state_changed.set()
        self._state_changed.clear()

    async def wait_until_current(self, owner: Owner) -> None:
        """Once another process has the service, a client's code never continues."""
        while not self.is_current:
            if self.instance.has_stopped and not owner.get_subscription_key():
                raise asyncio.CancelledError  # The lifespan's shutdown may await this task.
            await self._state_changed.wait()

    async def delay_cancellation(self) -> None:
        """A timeout must not unwind an endpoint whose client continues in another process."""
        while not self.is_current and (self.owns_process or not self.instance.has_stopped):
            with contextlib.suppress(asyncio.CancelledError):
                await self._state_changed.wait()

    def end_restart(self, websocket: "WebSocket") -> None:
        self.restarting.discard(websocket)
        if not self.restarting:
            self._restarts_ended.set()

    async def wait_for_restarts(self) -> None:
        while self.restarting:
            self._restarts_ended.clear()
            await self._restarts_ended.wait()

    def acquire_task_hold(self, task: "asyncio.Task[Any]", owner: "HostedOwner") -> None:
        if task not in self.task_holds:
            self.task_holds[task] = Hold(self.instance, owner.describe())
            task.add_done_callback(lambda _: self.task_holds.pop(task).release())
        self.task_holds[task].acquire()
        self.instance.restartable_step_count += 1

    def release_task_hold(self, task: "asyncio.Task[Any] | None") -> None:
        if hold := self.task_holds.get(task):
            hold.release()


class HostedOwner(Owner):
    """The lifespan, a hook or a timer. Connections and requests have subclasses."""

    def __init__(self, host: Host) -> None:
        super().__init__(host.instance)
        self.host = host

    def describe(self) -> str:
        return "the step of a task after wait_restartable"

    async def wait_restartable(self, awaitable: Awaitable[T]) -> T:
        task = asyncio.current_task(self.host.loop)
        assert task, "a coroutine runs in a task"
        self.host.release_task_hold(task)
        self._begin_wait(task)
        try:
            try:
                return await awaitable
            finally:
                if not task.cancelling():
                    await self.host.wait_until_current(self)
        except asyncio.CancelledError:
            if self.get_subscription_key():
                await self.host.delay_cancellation()
            raise
        finally:
            self._end_wait(task)

    async def run_function(self, function: Callable[..., object], *arguments: object) -> Any:
        """Run application code that no endpoint or task has called."""
        token = OWNER.set(self)
        try:
            return await resolve_result(function(*arguments), None)
        finally:
            OWNER.reset(token)

    def _begin_wait(self, task: "asyncio.Task[Any]") -> None:
        pass

    def _end_wait(self, task: "asyncio.Task[Any]") -> None:
        self.host.acquire_task_hold(task, self)


def get_owner() -> HostedOwner:
    if not isinstance(owner := OWNER.get(), HostedOwner):
        raise LookupError("this code does not run in an application of splice_sdk.asgi")
    return owner
