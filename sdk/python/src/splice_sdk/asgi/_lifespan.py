"""The ASGI lifespan protocol, which runs once in each process."""

import asyncio

from .._awaiting import SERVICE_ERRORS, raise_if_cancelled
from .._state import logger
from ._host import Host, HostedOwner
from ._scope import AsgiEvent
from ._waits import get_awaited_future

POLL_INTERVAL_S = 0.01
# I/O of the startup that takes this long may be served by one of the application's own tasks.
STALL_TIMEOUT_S = 10


class Lifespan(HostedOwner):
    _task: asyncio.Task[None]

    def __init__(self, host: Host) -> None:
        super().__init__(host)
        self.is_starting = True
        self._events: asyncio.Queue[AsgiEvent] = asyncio.Queue()
        self._answers: asyncio.Queue[AsgiEvent] = asyncio.Queue()

    async def run_startup(self) -> None:
        self._task = self.start_task(self._run_application())
        self.host.tasks.is_starting, self.host.tasks.startup_task = True, self._task
        self.host.tasks.set_running(False)
        self.host.loop.call_soon(self._gate_background_tasks, None, 0)
        await self._run_phase("lifespan.startup")

    def _gate_background_tasks(self, last_future: object, poll_count: int) -> None:
        """Only the holder may run the application's loops, unless the startup waits for one."""
        tasks, future = self.host.tasks, get_awaited_future(self._task)
        if tasks.is_starting:
            poll_count = poll_count + 1 if future is last_future else 0
            is_stalled = poll_count * POLL_INTERVAL_S > STALL_TIMEOUT_S
            tasks.set_running(is_stalled or tasks.needs_background_tasks(self._task))
            if poll_count == 0:
                tasks.recheck_gates()
            self.host.loop.call_later(
                POLL_INTERVAL_S, self._gate_background_tasks, future, poll_count
            )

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
            await self.host.app(scope, self._events.get, self._send_answer)
        except SERVICE_ERRORS:
            raise_if_cancelled()
            # An application without lifespan support raises an exception, and is served regardless.
            logger.info("the application's lifespan raised an exception", exc_info=True)
        await self._send_answer({"type": "lifespan.ended"})

    async def _send_answer(self, answer: AsgiEvent) -> None:
        if self.is_starting:
            # At once, because the first step of a task that the startup has created is next.
            self.is_starting = self.host.tasks.is_starting = False
            self.host.tasks.set_running(False)
        self._answers.put_nowait(answer)
