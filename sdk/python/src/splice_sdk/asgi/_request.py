"""One plain HTTP request to an ASGI application."""

import asyncio

from .._state import Hold, logger
from .._types import HttpRequest
from ._host import Host, HostedOwner
from ._response import Response
from ._scope import PENDING_WORK_TIMEOUT_S, AsgiEvent, ClientDisconnectedError, Scope, build_scope
from ._task_record import TaskRecord
from ._window import SendWindow


class Request(HostedOwner):
    """Holds the move until the application returns, which includes its background tasks.

    A GET request has no effects (RFC 9110, section 9.2.1), so one that stays unanswered is instead
    repeated on the target. It goes on here too, in case the move is aborted.
    """

    is_recovered = False

    def __init__(
        self, host: Host, stream: int, head: HttpRequest, body: bytes, is_repeated: bool
    ) -> None:
        super().__init__(host)
        self.is_repeated = is_repeated
        self.head = head
        self.body = body
        self.window = SendWindow(host.library_context, stream, self._interrupt_request)
        self.is_repeatable = False
        self._request_stream = stream
        self._response = Response(host.library_context, stream, self.window)
        cause = f"the request {head['method']} {head['path'].partition('?')[0]!r:.100}"
        self._hold = Hold(host.instance, cause, self._interrupt_request).acquire()
        # A long poll that has taken an item from a queue holds the move again.
        item_hold = Hold(host.instance, cause, self._interrupt_request)
        self._record = TaskRecord(
            "", self, None, item_hold, is_tracked=False, holds_only_items=True
        )
        self._is_body_delivered = False
        self._is_abandoned = False
        self.task = self.start_task(self._run_application())

    def get_subscription_key(self) -> int:
        return self._request_stream

    def handle_close(self) -> None:
        self._is_abandoned, self.is_repeatable = not self._response.ended.is_set(), False
        self._response.detach_stream()

    def _interrupt_request(self) -> None:
        if not self._response.ended.is_set():
            self.host.library_context.interrupt(self._request_stream)
        self.handle_close()
        self.task.cancel()

    def _stop_holding(self) -> None:
        if not self._response.has_started:
            self.is_repeatable = not self._is_abandoned
            self._hold.release()
            self._record.is_tracked = True
            self.host.tasks.update_hold(self.task.get_coro(), self._record)

    async def _resume_holding(self) -> None:
        if not self._response.has_started:
            while not self.instance.is_active:
                await (
                    asyncio.Future() if self.instance.has_stopped else self.instance.settled.wait()
                )
            self.is_repeatable = self._record.is_tracked = False
            self._hold.acquire()
            self._record.hold.release()

    async def _call_application(self, scope: Scope) -> None:
        await self.host.app(scope, self._receive_event, self._send_event)

    async def _run_application(self) -> None:
        scope = build_scope("http", self.head, dict(self.host.lifespan_state))
        timer = None
        if self.head["method"] == "GET":
            loop = asyncio.get_running_loop()
            timer = loop.call_later(PENDING_WORK_TIMEOUT_S, self._stop_holding)
        with self._hold, self._record.hold:
            try:
                await self.host.tasks.drive_coroutine(self._call_application(scope), self._record)
            except Exception:
                if not self._is_abandoned:
                    logger.exception("the application failed on a request for %r", scope["path"])
            finally:
                if timer:
                    timer.cancel()
            await self._resume_holding()
            self._response.fail_if_unfinished(500)

    async def _send_event(self, event: AsgiEvent) -> None:
        await self._resume_holding()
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
