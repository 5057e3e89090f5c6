"""Turns the events of clients and timers into calls of the service."""

import asyncio
import json
from functools import partial

from ._awaiting import call_after, get_awaitable, resolve_result
from ._context import Context
from ._encoding import encode_frame
from ._frames import Event, Reply
from ._http import HttpEvents
from ._scheduler import REFUSED_KEY, Handler, Scheduler
from ._service import Service
from ._state import InstanceState, logger

# A closed stream no longer counts against its connection's stream limit, but its handlers remain.
MAX_CLOSING_STREAM_COUNT = 1024
# Stands for the connection of a stream that has none.
UNKNOWN_CONNECTION = 0
FAILED_OPEN_KEY = -1
FIRST_TIMER_KEY = -2


class ClientEvents:
    """Also keeps the handlers of a QUIC connection's streams between its open and its close."""

    def __init__(self, service: Service, context: Context, state: InstanceState) -> None:
        self._service = service
        self._context = context
        self._state = state
        # The streams that opened on a connection that the service had closed. They run no handler.
        self._refused_streams: set[int] = set()
        # By connection: its unfinished open handler, and the tasks of its closed streams.
        self._opening_tasks: dict[int, asyncio.Task[object]] = {}
        self._closing_tasks: dict[int, set[asyncio.Task[None]]] = {}
        self._http = HttpEvents(service, context, state)
        handlers: dict[int, Handler] = {
            Event.WEBSOCKET_UPGRADE: partial(self._http.handle_request, Event.WEBSOCKET_UPGRADE),
            Event.HTTP_REQUEST: partial(self._http.handle_request, Event.HTTP_REQUEST),
            Event.HTTP_CLOSE: self._http.handle_close,
            Event.DATA: service.handle_data,
            Event.BINARY_MESSAGE: service.handle_message,
            Event.TEXT_MESSAGE: lambda stream, text: service.handle_message(stream, text.decode()),
            Event.WEBSOCKET_PING: service.handle_ping,
            Event.WEBSOCKET_PONG: service.handle_pong,
            Event.FINISH: lambda stream, _: service.handle_finish(stream),
            Event.WRITABLE: self._handle_writable,
            Event.STREAM_STATUS: lambda stream, status: service.handle_status(
                stream, json.loads(status)
            ),
            Event.PING: lambda stream, _: state.write_frame(encode_frame(Reply.PONG, stream)),
            Event.CONNECTION_OPEN: self._handle_connection_open,
            Event.DATAGRAM: service.handle_datagram,
        }
        # These go to `scheduler` with their id as the key. The others need `dispatch_event`.
        self.direct_events = frozenset(handlers)
        handlers |= {
            Event.OPEN: self._handle_open,
            Event.CLOSE: self._handle_close,
            Event.STREAM_OPENED: lambda stream, token: service.handle_stream_opened(
                stream or None, int.from_bytes(token, "little")
            ),
            Event.CONNECTION_CLOSE: lambda connection, reason: service.handle_connection_close(
                connection, json.loads(reason)
            ),
            Event.TIMER: lambda key, _: service.handle_timer(key),
        }
        self.scheduler: Scheduler = Scheduler(state, handlers)
        state.discard_expiry = lambda key: self.scheduler.discard_events(FIRST_TIMER_KEY - key)

    def dispatch_event(self, event: int, frame_id: int, payload: bytes) -> None:
        """Handle an event that is not in `direct_events`. One of an unknown type is ignored."""
        match event:
            case Event.OPEN:
                self.scheduler.schedule_event(frame_id, event, frame_id, payload)
                # A withheld open must not hide the stream from the close of its connection.
                if self.scheduler.get_task(frame_id) and (
                    connection := json.loads(payload)["connection"]
                ):
                    self.scheduler.stream_connections[frame_id] = connection
            case Event.STREAM_CONNECTION:
                self.scheduler.stream_connections[frame_id] = int.from_bytes(payload[:8], "little")
            case Event.TIMER:
                self.scheduler.schedule_event(FIRST_TIMER_KEY - frame_id, event, frame_id, payload)
            case Event.STREAM_OPENED:
                self.scheduler.schedule_event(frame_id or FAILED_OPEN_KEY, event, frame_id, payload)
            case Event.CLOSE:
                connection = self.scheduler.stream_connections.get(frame_id, UNKNOWN_CONNECTION)
                self.scheduler.schedule_event(frame_id, event, frame_id, payload)
                self._track_closing_stream(frame_id, connection)
            case Event.CONNECTION_CLOSE:
                tasks = [
                    *self._closing_tasks.pop(frame_id, ()),
                    *self._closing_tasks.get(UNKNOWN_CONNECTION, ()),
                ]
                self.scheduler.schedule_connection_close(frame_id, payload, tasks)

    def _handle_connection_open(self, connection: int, info: bytes) -> object:
        result = self._service.handle_connection_open(connection, json.loads(info))
        if get_awaitable(result) is None:
            return None
        task = asyncio.create_task(resolve_result(result, "handle_connection_open"))
        self._opening_tasks[connection] = task
        task.add_done_callback(lambda _: self._opening_tasks.pop(connection))
        return task

    def _handle_open(self, stream: int, payload: bytes) -> object:
        info = json.loads(payload)
        if not (connection := info["connection"]):
            return self._http.call_after_request(
                stream, partial(self._service.handle_open, stream, info)
            )
        self.scheduler.stream_connections[stream] = connection
        task = self._opening_tasks.get(connection)

        def open_unless_refused() -> object:
            if info.get(REFUSED_KEY) or (task and (task.cancelled() or task.exception())):
                self.scheduler.closed_ids.add(connection)
            if task and self.scheduler.requeue_if_suspended(stream, Event.OPEN, payload):
                return None
            if connection not in self.scheduler.closed_ids:
                return self._service.handle_open(stream, info)
            self._refused_streams.add(stream)
            return None

        return call_after(task, open_unless_refused) if task else open_unless_refused()

    def _handle_writable(self, stream: int, is_stopped: bytes) -> object:
        if is_stopped:
            self._state.stopped_streams.add(stream)
        return self._service.handle_writable(stream)

    def _handle_close(self, stream: int, reason: bytes) -> object:
        self._state.stopped_streams.discard(stream)
        self.scheduler.stream_connections.pop(stream, None)
        if stream not in self._refused_streams:
            return self._service.handle_close(stream, json.loads(reason))
        self._refused_streams.remove(stream)
        return None

    def _track_closing_stream(self, stream: int, connection: int) -> None:
        if (task := self.scheduler.get_task(stream)) is None:
            return
        tasks = self._closing_tasks.setdefault(connection, set())
        tasks.add(task)
        task.add_done_callback(tasks.discard)
        if connection != UNKNOWN_CONNECTION and len(tasks) == MAX_CLOSING_STREAM_COUNT + 1:
            logger.error(
                "closing connection %d: over %d of its closed streams have unfinished handlers",
                connection,
                MAX_CLOSING_STREAM_COUNT,
            )
            self._context.close_connection(connection)
