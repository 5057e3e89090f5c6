"""What the endpoints, requests and tasks of one application share."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from .._awaiting import run_queued_callbacks
from .._context import Context
from .._owner import OWNER, Owner
from ._scope import Application
from ._tasks import Tasks
from ._timers import Timers

if TYPE_CHECKING:
    from ._websocket import WebSocket

# The application's parts have this bit in their key. Those of WebSockets do not.
APPLICATION_PART_BIT = 1 << 62


class ApplicationContext(Context):
    def __init__(self, context: Context, tasks: Tasks) -> None:
        super().__init__(context._state)
        self._tasks = tasks

    async def call(self, function: Callable[[], Any]) -> Any:
        await self._tasks.prepare_call()
        return await super().call(function)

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
        self.tasks = Tasks(self.instance)
        self.context = ApplicationContext(context, self.tasks)
        self.timers = Timers(context)
        # Resources of this process, which every scope starts with. They do not move.
        self.lifespan_state: dict[str, Any] = {}
        self.websockets: dict[int, WebSocket] = {}
        # The restarted endpoints that have yet to register their connections.
        self.unsettled: set[WebSocket] = set()
        self._all_settled = asyncio.Event()

    def mark_settled(self, websocket: "WebSocket") -> None:
        self.unsettled.discard(websocket)
        if not self.unsettled:
            self._all_settled.set()

    async def wait_until_settled(self, timeout_s: float) -> None:
        if self.unsettled:
            self._all_settled.clear()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._all_settled.wait(), max(0, timeout_s))
            # An endpoint's tasks may have yet to start theirs.
            await run_queued_callbacks()


class HostedOwner(Owner):
    def __init__(self, host: Host) -> None:
        super().__init__(host.instance)
        self.host = host
        self.create_task = host.tasks.create_task

    def is_in_setup(self) -> bool:
        return self.host.tasks.is_in_setup(asyncio.current_task(self.host.loop))


def get_host() -> Host:
    if not isinstance(owner := OWNER.get(), HostedOwner):
        raise LookupError("this code does not run in an application of splice_sdk.asgi")
    return owner.host
