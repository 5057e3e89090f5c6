"""One plain HTTP request to an ASGI application."""

import asyncio
from typing import Any

from .._state import Hold, logger
from .._types import HttpRequest
from ._host import Host, HostedOwner
from ._response import Response
from ._scope import AsgiEvent, ClientDisconnectedError, build_scope
from ._window import SendWindow


class Request(HostedOwner):
    """Holds the snapshot until the application returns, which includes its background tasks.

    An unanswered request in `wait_restartable` is instead repeated on the target.
    """

    is_recovered = False

    def __init__(
        self, host: Host, stream: int, head: HttpRequest, body: bytes, is_repeated: bool
    ) -> None:
        super().__init__(host)
        self.is_repeated = is_repeated
        self.head = head
        self.body = body
        self.window = SendWindow(host.library_context, stream)
        self.is_repeatable = False
        self._request_stream = stream
        self._response = Response(host.library_context, stream, self.window)
        self._hold = Hold(host.instance, self.describe()).acquire()
        self._is_body_delivered = False
        self._is_abandoned = False
        self.task = self.start_task(self._run_application())

    def describe(self) -> str:
        return f"the request {self.head['method']} {self.head['path'].partition('?')[0]!r:.100}"

    def get_subscription_key(self) -> int:
        return self._request_stream

    def handle_close(self) -> None:
        self._is_abandoned, self.is_repeatable = not self._response.ended.is_set(), False
        self._response.detach_stream()

    def _begin_wait(self, task: "asyncio.Task[Any]") -> None:
        # Another task may be a middleware's, or unrelated. A GET request is safe to repeat anyway.
        if not self._response.has_started and (task is self.task or self.head["method"] == "GET"):
            self.is_repeatable = not self._is_abandoned
            self._hold.release()

    def _end_wait(self, task: "asyncio.Task[Any]") -> None:
        super()._end_wait(task)
        self._resume_request()

    def _resume_request(self) -> None:
        self.is_repeatable = False
        if not self.task.done():
            self._hold.acquire()

    async def _run_application(self) -> None:
        scope = build_scope("http", self.head, dict(self.host.lifespan_state))
        with self._hold:
            try:
                await self.host.app(scope, self._receive_event, self._send_event)
            except Exception:
                if not self._is_abandoned:
                    logger.exception("the application failed on a request for %r", scope["path"])
            self._response.fail_if_unfinished(500)

    async def _send_event(self, event: AsgiEvent) -> None:
        if self.is_repeatable:  # Another task answers during the wait.
            await self.host.wait_until_current(self)
            self._resume_request()
        try:
            await self._response.send_event(event)
        except ClientDisconnectedError:
            if not self._is_abandoned:
                raise
            await asyncio.sleep(0)  # As in uvicorn, the application and its background tasks go on.

    async def _receive_event(self) -> AsgiEvent:
        if self._is_body_delivered:
            await self._response.ended.wait()
            return {"type": "http.disconnect"}
        self._is_body_delivered = True
        return {"type": "http.request", "body": self.body, "more_body": False}
