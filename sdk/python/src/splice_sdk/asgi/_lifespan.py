"""The ASGI lifespan protocol, which runs once in each process."""

import asyncio
import contextvars
from collections.abc import Coroutine
from typing import Any

from .._context import Context
from .._state import logger
from ._scope import Application, AsgiEvent

CONTEXT_VARIABLE: contextvars.ContextVar[Context] = contextvars.ContextVar("splice_context")


def start_task(context: Context, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
    """Run `coroutine` with `context` as the result of `get_context`. It never starts eagerly."""
    variables = contextvars.copy_context()
    variables.run(CONTEXT_VARIABLE.set, context)
    return asyncio.Task(coroutine, context=variables)


class Lifespan:
    _task: asyncio.Task[None]

    def __init__(self, app: Application) -> None:
        # Resources of this process, which every scope starts with. They do not move.
        self.state: dict[str, Any] = {}
        self._app = app
        self._events: asyncio.Queue[AsgiEvent] = asyncio.Queue()
        self._answers: asyncio.Queue[AsgiEvent] = asyncio.Queue()

    async def run_startup(self, context: Context) -> None:
        self._task = start_task(context, self._run_application())
        await self._run_phase("lifespan.startup")

    async def run_shutdown(self) -> None:
        if not self._task.done():
            await self._run_phase("lifespan.shutdown")

    async def _run_phase(self, event_type: str) -> None:
        self._events.put_nowait({"type": event_type})
        answer = await self._answers.get()
        if answer["type"].endswith(".failed"):
            raise RuntimeError(f"{event_type} failed: {answer.get('message', '')}")

    async def _run_application(self) -> None:
        scope = {"type": "lifespan", "asgi": {"version": "3.0"}, "state": self.state}
        try:
            await self._app(scope, self._events.get, self._answers.put)
        except Exception:
            # An application without lifespan support raises an exception, and is served regardless.
            logger.info("the application's lifespan raised an exception", exc_info=True)
        self._answers.put_nowait({"type": "lifespan.ended"})
