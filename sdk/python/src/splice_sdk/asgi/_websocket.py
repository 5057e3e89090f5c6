"""One WebSocket of an ASGI application. After a rollout, its endpoint runs again."""

import asyncio
from collections import deque
from time import monotonic
from typing import Any

from .._awaiting import SERVICE_ERRORS, raise_if_cancelled
from .._state import Hold, logger
from .._types import HttpRequest, Message
from ._host import Host, HostedOwner
from ._response import Response
from ._scope import (
    NEGOTIATED_SUBPROTOCOL_KEY,
    RECOVERED_KEY,
    AsgiEvent,
    ClientDisconnectedError,
    build_scope,
    record_subprotocol,
)
from ._window import REQUEST_BYTES, SendWindow

# Reading is paused while the inbox is above this size. Each message counts as a little more.
MAX_INBOX_BYTES = 64 << 10
MESSAGE_OVERHEAD_BYTES = 128
INTERNAL_ERROR_CODE = 1011
# Sends to a closed connection are discarded up to these limits, and then raise an error.
MAX_DISCARDED_SEND_COUNT = 1000
MAX_DISCARD_DURATION_S = 0.5

# A message, or the code and reason of the disconnect.
InboxItem = Message | tuple[int, str]


class WebSocket(HostedOwner):
    """Holds the snapshot unless its endpoint waits in `receive` or `wait_restartable`."""

    def __init__(self, host: Host, stream: int, request: HttpRequest, is_recovered: bool) -> None:
        super().__init__(host)
        self.stream = stream
        self.request = request
        self.state = dict(host.lifespan_state)
        self.is_accepted = self.is_recovered = is_recovered
        # Restarted ahead of the pause. The endpoint's output is discarded.
        self.is_staged = is_recovered
        # Whether the endpoint has ever asked for a message. One that only sends never does.
        self.is_reader = False
        self.is_closed = False
        self.task: asyncio.Task[None] | None = None
        self.window = SendWindow(host.library_context, stream)
        self._context = host.library_context
        cause = f"{self.describe()}, which has called neither receive nor wait_restartable,"
        self._hold = Hold(host.instance, cause)
        self._inbox: deque[InboxItem] = deque()
        self._inbox_bytes = 0
        self._is_paused = False
        self._is_connect_delivered = self._has_received = False
        self._is_disconnect_delivered = False
        self._waiter: asyncio.Future[None] | None = None
        # The task that has last called `receive`.
        self._receiver: asyncio.Task[Any] | None = None
        self._refusal: Response | None = None
        self._sent_status: tuple[int, str] | None = None
        # When a send was first discarded since the endpoint's last message, and how many were.
        self._discard_time = 0.0
        self._discard_count = 0

    def describe(self) -> str:
        path = self.request["path"].partition("?")[0]
        return f"the endpoint of WebSocket {self.stream} on {path!r:.100}"

    def start_endpoint(self) -> None:
        self._hold.acquire()
        if self.is_recovered:
            self.host.restarting.add(self)
        self.task = self._receiver = self.start_task(self._run_endpoint())

    def get_own_state(self) -> dict[str, Any]:
        """Return `state` without the resources of the lifespan."""
        if not (shared := self.host.lifespan_state):
            return self.state
        return {
            key: value for key, value in self.state.items() if shared.get(key, self) is not value
        }

    def set_own_state(self, own_state: dict[str, Any]) -> None:
        self.state.clear()
        self.state.update(self.host.lifespan_state, **own_state)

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
        self._inbox.append(self._sent_status or (code, reason))
        self.window.handle_close()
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
            self._sent_status = code, reason
        else:
            self._context.respond(self.stream, status)
        self.is_closed = True
        self.window.handle_close()

    async def _run_endpoint(self) -> None:
        scope = build_scope("websocket", self.request, self.state)
        scope[RECOVERED_KEY] = self.is_recovered
        try:
            await self.host.app(scope, self._receive_event, self._send_event)
            self.close_stream(1000)
        except SERVICE_ERRORS as error:
            raise_if_cancelled()
            if not self._is_disconnect_delivered or not is_disconnect(error):
                logger.exception("the endpoint of stream %d failed", self.stream)
            self.close_stream(INTERNAL_ERROR_CODE)
        finally:
            if self.host.websockets.get(self.stream) is self:
                del self.host.websockets[self.stream]
            self._mark_dirty()
            self._release_hold()

    def _mark_dirty(self) -> None:
        if self.instance.is_active:
            self._context.mark_dirty(self.stream)

    def _release_hold(self) -> None:
        self._hold.release()
        if self.host.restarting:
            self.host.end_restart(self)

    def _begin_wait(self, task: "asyncio.Task[Any]") -> None:
        """The wait of one task does not end another's handling of a message."""
        # Python 3.11's `wait_for` calls `receive` in a task that ends with the message.
        has_receiver_ended = self._receiver and self._receiver.done()
        is_receiver = task is self._receiver or (task is self.task and has_receiver_ended)
        if is_receiver and self._can_restart():
            self._release_hold()

    async def _receive_event(self) -> AsgiEvent:
        if not self._is_connect_delivered:
            self._is_connect_delivered = True
            return {"type": "websocket.connect"}
        if not self._has_received:
            self._has_received = self.is_reader = True
            self._hold.cause = self.describe()
            self._mark_dirty()
        # Unread input is in the snapshot, so that a long inbox does not delay that.
        while not self._inbox or (self.instance.withholds_input and self._can_restart()):
            if self._waiter:
                raise RuntimeError(f"another task is already receiving on stream {self.stream}")
            self._waiter = self.host.loop.create_future()
            self._receiver = asyncio.current_task(self.host.loop)
            if self.input_holds:
                holds = (self.input_holds.get(self._receiver), self.input_holds.pop(None, None))
                for hold in filter(None, holds):
                    hold.release()
            self.host.release_task_hold(self._receiver)
            if self._can_restart():
                self._release_hold()
            try:
                await self._waiter
            except asyncio.CancelledError:
                await self.host.delay_cancellation()
                raise
            finally:
                self._waiter = None
                if self.task and not self.task.done():
                    self._hold.acquire()
        return self._take_event()

    def _can_restart(self) -> bool:
        return self.is_accepted and not self._is_disconnect_delivered

    def _take_event(self) -> AsgiEvent:
        item = self._inbox[0]
        if isinstance(item, tuple):
            self._is_disconnect_delivered = True
            return {"type": "websocket.disconnect", "code": item[0], "reason": item[1]}
        self._inbox.popleft()
        if self._hold in self.instance.holds:
            self._hold.renew()
        self._discard_count = 0
        self._inbox_bytes -= len(item) + MESSAGE_OVERHEAD_BYTES
        if self._is_paused and self._inbox_bytes == 0:
            self._is_paused = False
            self._context.resume_reading(self.stream)
        return {"type": "websocket.receive", "text" if isinstance(item, str) else "bytes": item}

    async def _send_event(self, event: AsgiEvent) -> None:
        event_type = event["type"]
        if self.is_recovered and event_type == "websocket.accept":
            self._check_subprotocol(event.get("subprotocol"))
            return
        if self.is_staged:
            return
        if self.is_closed:
            self._check_closed_send()
        elif event_type == "websocket.send" and self.is_accepted:
            message = text if (text := event.get("text")) is not None else event["bytes"]
            self._context.send(self.stream, message)
            window = self.window
            window.unconfirmed_bytes += len(message) + MESSAGE_OVERHEAD_BYTES
            if window.unconfirmed_bytes >= REQUEST_BYTES:
                await window.wait_for_space()
        elif event_type == "websocket.close":
            self.close_stream(event.get("code", 1000), event.get("reason") or "")
        elif self.is_accepted:
            raise RuntimeError(f"unexpected event {event_type} after websocket.accept")
        elif event_type == "websocket.accept":
            headers = event.get("headers") or ()
            self._context.accept_websocket(self.stream, event.get("subprotocol"), headers)
            self.request = record_subprotocol(self.request, event.get("subprotocol"))
            self._mark_dirty()
            self.is_accepted = True
        else:
            self._refusal = self._refusal or Response(self._context, self.stream, self.window)
            await self._refusal.send_event(event)

    def is_awaiting_client(self, task: asyncio.Task[Any]) -> bool:
        return self._waiter is not None and self._receiver is task

    def _check_subprotocol(self, subprotocol: str | None) -> None:
        """The error ends the restarted endpoint, which refuses the rollout."""
        negotiated = self.request.get(NEGOTIATED_SUBPROTOCOL_KEY, subprotocol)
        if (subprotocol or None) != (negotiated or None):
            raise RuntimeError(
                f"{self.describe()} accepts the subprotocol {subprotocol!r}, "
                f"but its client has negotiated {negotiated!r}"
            )

    def _check_closed_send(self) -> None:
        """An endpoint learns of the close from `receive`, unless it is slow to call that.

        An earlier error would end another client's endpoint in the middle of its broadcast.
        """
        if self._discard_count == 0:
            self._discard_time = monotonic()
        self._discard_count += 1
        will_read = self._discard_count <= MAX_DISCARDED_SEND_COUNT and (
            self._waiter or monotonic() - self._discard_time < MAX_DISCARD_DURATION_S
        )
        if self._is_disconnect_delivered or not will_read:
            self._is_disconnect_delivered = True
            raise ClientDisconnectedError(f"stream {self.stream} is closed")


def is_disconnect(error: BaseException) -> bool:
    """A framework may wrap the error of a send to a closed connection."""
    return any(isinstance(it, ClientDisconnectedError) for it in (error, error.__context__))
