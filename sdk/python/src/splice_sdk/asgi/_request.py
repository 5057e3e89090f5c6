"""One plain HTTP request to an ASGI application."""

import asyncio
import time

from .._context import Context
from .._state import logger
from .._types import HttpRequest
from ._lifespan import start_task
from ._response import Response
from ._scope import Application, AsgiEvent, Scope


class Request:
    """Holds the move until the application returns, which includes its background tasks."""

    def __init__(self, context: Context, stream: int, head: HttpRequest, body: bytes) -> None:
        self.head = head
        self.body = body
        self.response = Response(context, stream)
        self.start_time = time.monotonic()
        self.hold = context.hold()
        self._context = context
        self._is_body_delivered = False
        self._is_abandoned = False

    def start_application(self, app: Application, scope: Scope) -> asyncio.Task[None]:
        self._task = start_task(self._context, self._run_application(app, scope))
        return self._task

    def handle_close(self) -> None:
        self._is_abandoned = not self.response.ended.is_set()
        self.response.detach_stream()

    def interrupt_if_safe(self) -> bool:
        """End an unfinished GET request, and return whether it can be repeated.

        Other methods have effects (RFC 9110, section 9.2.1), so they keep holding the move.
        """
        is_answered = self.response.ended.is_set() and not self._is_abandoned
        if self.head["method"] != "GET" or is_answered:
            return False
        can_repeat = not self.response.has_started and not self._is_abandoned
        if not can_repeat:
            self.response.fail_if_unfinished(503)
        self.response.detach_stream()
        self._task.cancel()
        self.hold.release()
        return can_repeat

    async def _run_application(self, app: Application, scope: Scope) -> None:
        with self.hold:
            try:
                await app(scope, self._receive_event, self.response.send_event)
            except Exception:
                if not self._is_abandoned:
                    logger.exception("the application failed on a request for %r", scope["path"])
            self.response.fail_if_unfinished(500)

    async def _receive_event(self) -> AsgiEvent:
        if self._is_body_delivered:
            await self.response.ended.wait()
            return {"type": "http.disconnect"}
        self._is_body_delivered = True
        return {"type": "http.request", "body": self.body, "more_body": False}
