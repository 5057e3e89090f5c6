"""One WebSocket of an ASGI application. Its endpoint runs again in each process."""

import asyncio
import contextvars
from asyncio import current_task
from collections import deque
from collections.abc import Awaitable, Callable
from time import monotonic
from types import FrameType
from typing import Any

from .._awaiting import SERVICE_ERRORS, raise_if_cancelled
from .._blockers import CLEANUP_WAIT_S
from .._state import Hold, logger
from .._types import HttpRequest, Message
from ._code import (
    Position,
    describe_position,
    find_position,
    has_application_variables,
    list_frames,
)
from ._flow import analyze_await
from ._host import Host, HostedOwner
from ._response import Response
from ._scope import (
    PENDING_WORK_TIMEOUT_S,
    RECOVERED_KEY,
    STREAM_KEY,
    AsgiEvent,
    ClientDisconnectedError,
    build_scope,
)
from ._stack import has_loop_progress
from ._task_record import TaskRecord
from ._tasks import Delegation
from ._waits import is_in_loop, is_waiting_for_other_process, list_awaited_tasks
from ._window import REQUEST_BYTES, SendWindow

# Reading is paused while the inbox is above this size. Each message counts as a little more.
MAX_INBOX_BYTES = 64 << 10
MESSAGE_OVERHEAD_BYTES = 128
INTERNAL_ERROR_CODE = 1011
SERVICE_RESTART_CODE = 1012
MAX_DISCARDED_SEND_COUNT = 1000

# A message, or the code and reason of the disconnect.
InboxItem = Message | tuple[int, str]


class WebSocket(HostedOwner):
    """Holds the move while its endpoint is busy, that is, not waiting in `receive`."""

    def __init__(self, host: Host, stream: int, request: HttpRequest, is_recovered: bool) -> None:
        super().__init__(host)
        self.stream = stream
        self.request = request
        self.state = dict(host.lifespan_state)
        self.is_accepted = self.is_recovered = is_recovered
        self.is_starting = True
        self.is_started = False
        # Restarted ahead of the pause. The endpoint's output is discarded.
        self.is_staged = is_recovered
        # Whether the endpoint has ever asked for a message. One that only sends never does.
        self.is_reader = False
        # Whether the request alone decides the endpoint's arguments.
        self.has_plain_parameters = False
        self.is_closed = False
        self.is_interrupted = False
        self.task: asyncio.Task[None] | None = None
        self.window = SendWindow(host.library_context, stream, self.interrupt_endpoint)
        self._context = host.library_context
        self._hold = Hold(
            host.instance, f"the endpoint of {self.describe()}", self.interrupt_endpoint
        )
        # Tracks the endpoint's own task if that only sends.
        hold = Hold(host.instance, self._hold.cause, self.interrupt_endpoint)
        self._record = TaskRecord("", self, None, hold, hold.cause, is_tracked=False, has_sent=True)
        self._record.is_before_receive = True
        self._record.has_state = lambda: bool(self.get_own_state())
        self.scope = build_scope("websocket", request, self.state)
        self.scope[RECOVERED_KEY] = is_recovered
        self.scope[STREAM_KEY] = stream
        # Those of the task that waits for a message.
        self.context_variables = contextvars.Context()
        self._inbox: deque[InboxItem] = deque()
        self._inbox_bytes = 0
        self._is_paused = False
        self._is_connect_delivered = False
        self._is_disconnect_delivered = False
        self._waiter: asyncio.Future[None] | None = None
        self._receiver: asyncio.Task[Any] | None = None
        # Set by `route_ahead`, and resolved by `start_endpoint`.
        self._gate: asyncio.Future[None] | None = None
        # The outermost coroutine that can be the application's.
        self._coroutine: object = None
        # Valid while the endpoint's own task waits for the same message.
        self._position: Position | None = None
        self._frames: list[FrameType] | None = None
        self._reads_only_parameters: bool | None = None
        self._refusal: Response | None = None
        self._sent_status: tuple[int, str] | None = None
        # When a send was first discarded since the endpoint's last message, and how many were.
        self._discard_time = 0.0
        self._discard_count = 0

    def describe(self) -> str:
        return f"WebSocket {self.stream} on {self.request['path'].partition('?')[0]!r:.100}"

    def describe_lost_variable(self, name: str) -> str:
        return (
            f"the endpoint of {self.describe()} loses its variable `{name}` if it restarts; "
            "keep that in its state"
        )

    def start_endpoint(self) -> None:
        if self.is_reader or not self.is_recovered:
            self._hold.acquire()
        if self.is_recovered:
            self.host.unsettled.add(self)
        self.is_started = True
        if self._gate:
            self._gate.set_result(None)
        else:
            self._create_task()

    def route_ahead(self) -> None:
        """Run the framework up to `call_endpoint`."""
        self._gate = self.host.loop.create_future()
        self._create_task()

    def call_endpoint(self, endpoint: Callable[[], Awaitable[None]]) -> Awaitable[None]:
        return Delegation(self._call_after_gate(endpoint))

    async def _call_after_gate(self, endpoint: Callable[[], Awaitable[None]]) -> None:
        if self._gate:
            await self._gate
        self._coroutine = coroutine = endpoint()
        await coroutine

    def find_position(self) -> Position | None:
        """Return where the endpoint's own task waits for a message, if it does."""
        if not self._position and self._waiter and self._receiver is self.task:
            self._position = find_position(self.list_frames())
        return self._position

    def is_waiting_at(self, position: Position) -> bool:
        """Return True only if the endpoint's outermost function is there, which is fast to find."""
        frame = getattr(self._coroutine, "cr_frame", None)
        return frame is not None and describe_position(frame.f_code, frame.f_lasti) == position

    def list_frames(self) -> list[FrameType]:
        """Return the frames of the endpoint, and of its task that waits for a message."""
        if self._waiter and self._receiver is self.task:
            if self._frames is None:
                self._frames = list_frames(self._coroutine, skips_libraries=True)
            return self._frames
        frames = self.list_all_frames()
        if self._is_send_loop() and is_in_loop(frames):
            frames = []  # A restart runs that loop's first step, so the source checks it.
        if self._waiter and self._receiver and self._receiver is not self.task:
            frames += list_frames(self._receiver.get_coro())
        return frames

    def find_owner(self, frame: FrameType) -> object:
        """Return the coroutine or generator of one of `list_frames`."""
        owners: dict[FrameType, object] = {}
        for coroutine in (self._coroutine, self._receiver and self._receiver.get_coro()):
            list_frames(coroutine, skips_libraries=True, owners=owners)
        return owners[frame]

    def list_all_frames(self) -> list[FrameType]:
        return list_frames(self._coroutine)

    def get_live_variables(self) -> dict[str, Any]:
        """Return the local variables that the endpoint reads after its current await."""
        variables = {}
        is_send_loop = self._is_send_loop()
        for frame in self.list_all_frames() if is_send_loop else self.list_frames():
            if has_application_variables(frame.f_code):
                analysis, values = analyze_await(frame.f_code, frame.f_lasti), frame.f_locals
                for key, name in analysis.live_names:
                    if name in values and not (is_send_loop and name in analysis.changing_names):
                        variables[key] = values[name]
        return variables

    def list_reassigned_names(self) -> set[str]:
        """Return the keys of `get_live_variables` that a loop around the current await assigns."""
        frames = (it for it in self.list_frames() if has_application_variables(it.f_code))
        analyses = (analyze_await(it.f_code, it.f_lasti) for it in frames)
        return {
            key
            for it in analyses
            for key, name in it.live_names
            if name in it.loop_stored_names or name in it.changing_names
        }

    def reads_only_parameters(self) -> bool:
        """Return whether a restart is certain to give each live variable the same value."""
        if self._reads_only_parameters is None:
            if not self.has_plain_parameters or not self.find_position():
                return False
            frame, *inner_frames = self.list_frames()
            analysis = analyze_await(frame.f_code, frame.f_lasti)
            self._reads_only_parameters = analysis.reads_only_parameters and not (
                inner_frames or has_loop_progress(frame)
            )
        return self._reads_only_parameters

    def is_racing_feed(self) -> bool:
        """Return whether `asyncio.wait` awaits both a message and input that cannot move."""
        if not self._waiter or self._receiver is self.task or self._is_send_loop():
            return False
        frames = list_frames(self._coroutine)
        return bool(list_awaited_tasks(frames)) and is_waiting_for_other_process(frames)

    def _is_send_loop(self) -> bool:
        return self._record.is_tracked and not self._record.holds_only_items

    def interrupt_client(self) -> None:
        self.interrupt_endpoint()

    def _create_task(self) -> None:
        self._coroutine = coroutine = self._run_endpoint()
        self.task = self.start_task(coroutine)
        self.host.tasks.known_senders.add(self.task)
        self.host.tasks.endpoint_records[self.task] = self._record

    def interrupt_endpoint(self) -> None:
        """Close the connection for a forced move. The endpoint gets a moment for its cleanup."""
        if self.is_interrupted:
            return
        self.is_interrupted = True
        self._set_tracked(False)
        self._context.interrupt(self.stream)
        self._inbox.clear()
        self.handle_close(SERVICE_RESTART_CODE, "")
        if self.task and not self.task.done():
            self._hold.acquire()
            self.host.loop.call_later(CLEANUP_WAIT_S / 2, self.task.cancel)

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

    async def _run_application(self) -> None:
        await self.host.app(self.scope, self._receive_event, self._send_event)

    async def _run_endpoint(self) -> None:
        try:
            await self.host.tasks.drive_coroutine(self._run_application(), self._record)
            self.close_stream(1000)
        except SERVICE_ERRORS as error:
            raise_if_cancelled()
            if not self._is_disconnect_delivered or not is_disconnect(error):
                logger.exception("the endpoint of stream %d failed", self.stream)
            self.close_stream(INTERNAL_ERROR_CODE)
        finally:
            if self.host.websockets.get(self.stream) is self:
                del self.host.websockets[self.stream]
            self.host.tasks.known_senders.discard(self.task)
            self.host.tasks.endpoint_records.pop(self.task, None)  # type: ignore[arg-type]
            self._mark_dirty()
            self._end_start()
            self._set_tracked(False)
            self._hold.release()

    def _mark_dirty(self) -> None:
        if self.instance.is_active:
            self._context.mark_dirty(self.stream)

    def _end_start(self) -> None:
        self.is_starting = False
        self.host.mark_settled(self)

    def _stop_holding_unless_reader(self) -> None:
        """An endpoint that only sends holds the move as a task does."""
        if self.is_reader or self.is_interrupted or self.task is None or self.task.done():
            return
        self._end_start()
        self._set_tracked(True)
        self._hold.release()

    def _set_tracked(self, is_tracked: bool) -> None:
        self._record.is_tracked = is_tracked
        if is_tracked:
            self.host.tasks.update_hold(self._coroutine, self._record)
        else:
            self._record.hold.release()

    def _set_receiver(self, receiver: "asyncio.Task[Any] | None") -> None:
        """If a task of the application reads, the endpoint's own task may be a send loop."""
        self._receiver = receiver
        is_running = self.task and not self.task.done() and not self.is_interrupted
        self._record.holds_only_items = receiver not in self.host.tasks.records
        self._set_tracked(bool(is_running and receiver is not self.task))

    async def _receive_event(self) -> AsgiEvent:
        if not self._is_connect_delivered:
            self._is_connect_delivered = True
            return {"type": "websocket.connect"}
        if not self.is_reader:
            self.is_reader = True
            self._hold.acquire()
            self._mark_dirty()
        self._record.is_before_receive = False
        if self.is_starting:
            self._end_start()
        while not self._inbox or (self.instance.withholds_input and self._can_leave_input()):
            if self._waiter:
                raise RuntimeError(f"another task is already receiving on stream {self.stream}")
            self._waiter = self.host.loop.create_future()
            self.context_variables = contextvars.copy_context()
            if (receiver := current_task(self.host.loop)) is not self._receiver:
                self._set_receiver(receiver)
            if self.input_holds:
                holds = (self.input_holds.get(self._receiver), self.input_holds.pop(None, None))
                for hold in filter(None, holds):
                    hold.release()
            self._hold.release()
            try:
                await self._waiter
            finally:
                self._waiter = self._position = self._frames = self._reads_only_parameters = None
                if self.task and not self.task.done():
                    self._hold.acquire()
        return self._take_event()

    def _can_leave_input(self) -> bool:
        """Unread input moves with the snapshot, so that a long inbox does not delay the move."""
        return self.is_accepted and not self._is_disconnect_delivered and not self.is_interrupted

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
            if not self.is_reader:
                self.host.loop.call_soon(self._stop_holding_unless_reader)
        elif self.is_staged:
            return
        elif self.is_closed:
            self._check_closed_send()
        elif event_type == "websocket.send" and self.is_accepted:
            message = text if (text := event.get("text")) is not None else event["bytes"]
            self._context.send(self.stream, message)
            tasks, window = self.host.tasks, self.window
            if (task := current_task(self.host.loop)) not in tasks.known_senders and task:
                tasks.record_sender(task)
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
            self._mark_dirty()
            self.is_accepted = True
            self.host.loop.call_later(PENDING_WORK_TIMEOUT_S, self._stop_holding_unless_reader)
        else:
            self._refusal = self._refusal or Response(self._context, self.stream, self.window)
            await self._refusal.send_event(event)

    def _check_closed_send(self) -> None:
        """An endpoint learns of the close from `receive`, unless it is slow to call that.

        An earlier error would end another client's endpoint in the middle of its broadcast.
        """
        if self._discard_count == 0:
            self._discard_time = monotonic()
        self._discard_count += 1
        will_read = (
            (self.is_reader or self.is_starting)
            and self._discard_count <= MAX_DISCARDED_SEND_COUNT
            and (self._waiter or monotonic() - self._discard_time < PENDING_WORK_TIMEOUT_S)
        )
        if self._is_disconnect_delivered or not will_read:
            self._is_disconnect_delivered = True
            raise ClientDisconnectedError(f"stream {self.stream} is closed")


def is_disconnect(error: BaseException) -> bool:
    """A framework may wrap the error of a send to a closed connection."""
    return any(isinstance(it, ClientDisconnectedError) for it in (error, error.__context__))
