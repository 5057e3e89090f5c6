"""One WebSocket of an ASGI application. Its endpoint runs again in each process."""

import asyncio
import time
from collections import deque
from typing import Any

from .._awaiting import SERVICE_ERRORS, raise_if_cancelled
from .._state import logger
from .._types import HttpRequest, Message
from ._endpoints import Endpoints
from ._lifespan import start_task
from ._response import Response
from ._scope import (
    PENDING_WORK_TIMEOUT_S,
    RECOVERED_KEY,
    AsgiEvent,
    ClientDisconnectedError,
    build_scope,
)

# Reading is paused while the inbox is above this size. Each message counts as a little more.
MAX_INBOX_BYTES = 64 << 10
MESSAGE_OVERHEAD_BYTES = 128
INTERNAL_ERROR_CODE = 1011

# A message, or the code and reason of the disconnect.
InboxItem = Message | tuple[int, str]


class WebSocket:
    def __init__(
        self, endpoints: Endpoints, stream: int, request: HttpRequest, is_recovered: bool
    ) -> None:
        self.stream = stream
        self.request = request
        self.state = dict(endpoints.lifespan_state)
        self.is_accepted = self.is_recovered = is_recovered
        # On a target before its activation. The endpoint's output is discarded.
        self.is_staged = is_recovered
        # Whether the endpoint has ever asked for a message. One that only sends never does.
        self.is_reader = False
        self.is_closed = False
        self.start_time = time.monotonic()
        self.task: asyncio.Task[None] | None = None
        self._endpoints = endpoints
        self._context = endpoints.context
        self._scope = build_scope("websocket", request, self.state)
        self._scope[RECOVERED_KEY] = is_recovered
        self._inbox: deque[InboxItem] = deque()
        self._inbox_bytes = 0
        self._is_paused = False
        self._is_connect_delivered = False
        self._is_disconnect_delivered = False
        self._waiter: asyncio.Future[None] | None = None
        self._refusal: Response | None = None

    def start_endpoint(self) -> None:
        if self.is_reader or not self.is_recovered:
            self._endpoints.mark_busy(self)
        self.task = start_task(self._context, self._run_endpoint())

    def get_own_state(self) -> dict[str, Any]:
        """Return `state` without the resources of the lifespan."""
        if not (shared := self._endpoints.lifespan_state):
            return self.state
        return {
            key: value for key, value in self.state.items() if shared.get(key, self) is not value
        }

    def set_own_state(self, own_state: dict[str, Any]) -> None:
        self.state.clear()
        self.state.update(self._endpoints.lifespan_state, **own_state)

    def export_input(self) -> tuple[list[InboxItem], int, bool, bool] | None:
        """Return what the endpoint has not read, or None if there is nothing."""
        if not self._inbox and not self.is_closed:
            return None
        return list(self._inbox), self._inbox_bytes, self._is_paused, self.is_closed

    def import_input(self, exported: tuple[list[InboxItem], int, bool, bool]) -> None:
        items, self._inbox_bytes, self._is_paused, self.is_closed = exported
        self._inbox.extend(items)
        self.wake_endpoint()

    def handle_message(self, message: Message) -> None:
        self._inbox.append(message)
        self._inbox_bytes += len(message) + MESSAGE_OVERHEAD_BYTES
        if self._inbox_bytes > MAX_INBOX_BYTES and not self._is_paused:
            self._is_paused = True
            self._context.pause_reading(self.stream)
        self.wake_endpoint()

    def handle_close(self, code: int, reason: str) -> None:
        self.is_closed = True
        self._inbox.append((code, reason))
        self.wake_endpoint()

    def wake_endpoint(self) -> None:
        if self._inbox and self._waiter and not self._waiter.done():
            self._waiter.set_result(None)

    def close_stream(self, code: int, reason: str = "") -> None:
        """Close the WebSocket. Before the accept, refuse it with status 500 or 403."""
        if self.is_closed or self.is_staged:
            return
        status = 500 if code == INTERNAL_ERROR_CODE else 403
        if self._refusal:
            self._refusal.fail_if_unfinished(status)
        elif self.is_accepted:
            self._context.close_websocket(self.stream, code, reason)
        else:
            self._context.respond(self.stream, status)
        self.is_closed = True

    async def _run_endpoint(self) -> None:
        try:
            await self._endpoints.app(self._scope, self._receive_event, self._send_event)
            self.close_stream(1000)
        except SERVICE_ERRORS:
            raise_if_cancelled()
            logger.exception("the endpoint of stream %d failed", self.stream)
            self.close_stream(INTERNAL_ERROR_CODE)
        finally:
            self._endpoints.remove_websocket(self)

    async def _receive_event(self) -> AsgiEvent:
        if not self._is_connect_delivered:
            self._is_connect_delivered = True
            return {"type": "websocket.connect"}
        if not self.is_reader:
            self.is_reader = True
            self._endpoints.mark_busy(self)
            self._context.mark_dirty(self.stream)
        while not self._inbox or self._must_leave_input():
            if self._waiter:
                raise RuntimeError(f"another task is already receiving on stream {self.stream}")
            self._waiter = asyncio.get_running_loop().create_future()
            self._endpoints.mark_idle(self)
            try:
                await self._waiter
            finally:
                self._waiter = None
                if self.task and not self.task.done():
                    self._endpoints.mark_busy(self)
        return self._take_event()

    def _must_leave_input(self) -> bool:
        """Unread input moves with the snapshot, so that a long inbox does not delay the move."""
        is_movable = self.is_accepted and not self._is_disconnect_delivered
        return is_movable and self._endpoints.withholds_input

    def _take_event(self) -> AsgiEvent:
        item = self._inbox[0]
        if isinstance(item, tuple):
            self._is_disconnect_delivered = True
            return {"type": "websocket.disconnect", "code": item[0], "reason": item[1]}
        self._inbox.popleft()
        self._inbox_bytes -= len(item) + MESSAGE_OVERHEAD_BYTES
        if self._is_paused and self._inbox_bytes == 0:
            self._is_paused = False
            self._context.resume_reading(self.stream)
        return {"type": "websocket.receive", "text" if isinstance(item, str) else "bytes": item}

    async def _send_event(self, event: AsgiEvent) -> None:
        event_type = event["type"]
        if self.is_staged or (self.is_recovered and event_type == "websocket.accept"):
            return
        if self.is_closed:
            self._check_closed_send()
        elif event_type == "websocket.send" and self.is_accepted:
            text = event.get("text")
            self._context.send(self.stream, event["bytes"] if text is None else text)
        elif event_type == "websocket.close":
            self.close_stream(event.get("code", 1000), event.get("reason") or "")
        elif self.is_accepted:
            raise RuntimeError(f"unexpected event {event_type} after websocket.accept")
        elif event_type == "websocket.accept":
            headers = event.get("headers") or ()
            self._context.accept_websocket(self.stream, event.get("subprotocol"), headers)
            self._context.mark_dirty(self.stream)
            self.is_accepted, self.start_time = True, time.monotonic()
        else:
            self._refusal = self._refusal or Response(self._context, self.stream)
            await self._refusal.send_event(event)

    def _check_closed_send(self) -> None:
        """A reader learns of the close from `receive`.

        An earlier error would end another client's endpoint in the middle of its broadcast.
        """
        is_starting = time.monotonic() - self.start_time < PENDING_WORK_TIMEOUT_S
        will_read = self.is_reader or (is_starting and not self.is_recovered)
        if self._is_disconnect_delivered or not will_read:
            self._is_disconnect_delivered = True
            raise ClientDisconnectedError(f"stream {self.stream} is closed")
