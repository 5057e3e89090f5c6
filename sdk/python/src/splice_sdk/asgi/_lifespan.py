"""The ASGI lifespan protocol, which runs once in each process."""

import asyncio

from .._awaiting import SERVICE_ERRORS, raise_if_cancelled
from .._state import logger
from ._host import Host, HostedOwner
from ._scope import AsgiEvent


class Lifespan(HostedOwner):
    _task: asyncio.Task[None]

    def __init__(self, host: Host) -> None:
        super().__init__(host)
        self._events: asyncio.Queue[AsgiEvent] = asyncio.Queue()
        self._answers: asyncio.Queue[AsgiEvent] = asyncio.Queue()

    async def run_startup(self) -> None:
        self._task = self.start_task(self._run_application())
        if subscriptions := self.instance.subscriptions:
            subscriptions.startup_task = self._task
        await self._run_phase("lifespan.startup")
        if subscriptions:
            subscriptions.startup_task = None

    async def run_shutdown(self) -> None:
        if not self._task.done():
            await self._run_phase("lifespan.shutdown")

    async def _run_phase(self, event_type: str) -> None:
        self._events.put_nowait({"type": event_type})
        answer = await self._answers.get()
        if answer["type"].endswith(".failed"):
            raise RuntimeError(f"{event_type} failed: {answer.get('message', '')}")

    async def _run_application(self) -> None:
        scope = {"type": "lifespan", "asgi": {"version": "3.0"}, "state": self.host.lifespan_state}
        try:
            await self.host.app(scope, self._events.get, self._answers.put)
        except SERVICE_ERRORS:
            raise_if_cancelled()
            # An application without lifespan support raises an exception, and is served regardless.
            logger.info("the application's lifespan raised an exception", exc_info=True)
        self._answers.put_nowait({"type": "lifespan.ended"})
