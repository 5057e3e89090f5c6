"""Runs the handlers of each stream, connection and timer one at a time, in order."""

import asyncio
import json
from collections import deque
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field
from functools import partial

from ._awaiting import (
    SERVICE_ERRORS,
    SLOW_CALL_WARNING_S,
    get_awaitable,
    is_waiting_for_event,
    resolve_result,
)
from ._closed_ids import ClosedIds
from ._encoding import encode_error_code, encode_frame, encode_ids
from ._frames import HEADER, Command, Event
from ._state import Hold, InstanceState, logger

# The sidecar bounds a stream's queue, because `Ping` waits in it. Datagrams have no `Ping`.
MAX_QUEUED_DATAGRAM_BYTES = 1 << 20
EVENT_OVERHEAD_BYTES = 128
# A field of an `Open` that moves unhandled.
REFUSED_KEY = "is_refused"

ANSWER_EVENTS = {Event.WRITABLE, Event.STREAM_STATUS}
# Below the key of every timer.
FIRST_ANSWER_KEY = -(2**65)
CONNECTION_EVENTS = {Event.CONNECTION_OPEN, Event.DATAGRAM}
CLOSE_EVENTS = {Event.CLOSE, Event.CONNECTION_CLOSE, Event.HTTP_CLOSE}
INPUT_EVENTS = {
    Event.WEBSOCKET_PING,
    Event.WEBSOCKET_PONG,
    Event.DATA,
    Event.BINARY_MESSAGE,
    Event.TEXT_MESSAGE,
    Event.FINISH,
    Event.DATAGRAM,
}
# What `withhold_events` queues besides timers. The other events may end work that is running.
WITHHELD_EVENTS = INPUT_EVENTS | {Event.OPEN, Event.HTTP_REQUEST, Event.WEBSOCKET_UPGRADE}
# What may end running work until `handle_freeze`, after which no client event may run.
NOTIFICATION_EVENTS = CLOSE_EVENTS | ANSWER_EVENTS | {Event.CONNECTION_OPEN, Event.STREAM_OPENED}

Handler = Callable[[int, bytes], object]


@dataclass(slots=True)
class EventQueue:
    """The events that wait for an asynchronous handler."""

    frame_id: int
    task: asyncio.Task[None]
    events: deque[tuple[int, bytes]] = field(default_factory=deque)
    size_bytes: int = 0
    has_overflowed: bool = False
    is_interrupted: bool = False
    handled_count: int = 0
    deadlock_timer: asyncio.TimerHandle | None = None


class Scheduler:
    """A queue's key is the id of its stream or connection. All other keys are negative."""

    def __init__(self, state: InstanceState, handlers: Mapping[int, Handler]) -> None:
        self._state = state
        self._handlers = handlers
        self._queues: dict[int, EventQueue] = {}
        self.stream_connections: dict[int, int] = {}
        self.closed_ids = ClosedIds(lambda it: it in self._queues or it in self._delayed_closes)
        state.discard_input = self.closed_ids.add
        # By connection: a close that waits for the handlers of its streams, and its task.
        self._delayed_closes: dict[int, tuple[bytes, asyncio.Task[None]]] = {}
        self._withheld_events: set[Event] = set()
        # The queues with no running handler, whose events wait for `resume_queues`.
        self.suspended_queue_count = 0
        self._resumed = asyncio.Event()
        self._resumed.set()

    def schedule_event(self, key: int, event: int, frame_id: int, payload: bytes) -> None:
        if key in self._queues:
            self._enqueue_event(key, event, payload)
        elif event in self._withheld_events:
            self._start_queue(key, event, frame_id, None)
            self._enqueue_event(key, event, payload)
        elif (awaitable := self._call_handler(key, event, frame_id, payload)) is not None:
            self._start_queue(key, event, frame_id, awaitable)

    def _start_queue(
        self, key: int, event: int, frame_id: int, awaitable: Awaitable[object] | None
    ) -> None:
        cause = f"a handler of {'stream or connection' if key > 0 else 'timer'} {frame_id}"
        hold = Hold(self._state, cause, partial(self._interrupt_handler, key)).acquire()
        hold.is_event_work = True
        coroutine = self._drain_queue(key, event, frame_id, awaitable, hold)
        # Unlike `create_task`, this never starts eagerly.
        self._queues[key] = EventQueue(frame_id, asyncio.Task(coroutine))

    def get_task(self, key: int) -> asyncio.Task[None] | None:
        """Return the task that runs the handlers of `key`, if one is unfinished."""
        return queue.task if (queue := self._queues.get(key)) else None

    def schedule_connection_close(
        self, connection: int, reason: bytes, tasks: list[asyncio.Task[None]]
    ) -> None:
        """Schedule the close after `tasks` of `get_task`. Until then it counts as queued."""

        async def schedule_after_tasks() -> None:
            await asyncio.wait(tasks)
            while not (self._resumed.is_set() and self._state.settled.is_set()):
                await self._resumed.wait()
                await self._state.settled.wait()
            del self._delayed_closes[connection]
            self.schedule_connection_close(connection, reason, [])

        if tasks:
            self._delayed_closes[connection] = reason, asyncio.Task(schedule_after_tasks())
        else:
            self.schedule_event(connection, Event.CONNECTION_CLOSE, connection, reason)

    def fail_stream(self, key: int, command: Command = Command.RESET) -> None:
        """Abort a stream or connection with `command`, and discard its input until its close."""
        if self._state.is_active:
            self.closed_ids.add(key)
            self._state.send_command(encode_frame(command, key, encode_error_code(0)))

    def suspend_queues(self) -> None:
        """Start no further queued event, so that a long queue does not delay the snapshot."""
        self._resumed.clear()

    def resume_queues(self) -> None:
        if not self._withheld_events:
            self._resumed.set()

    def withhold_events(self, includes_timers: bool = True) -> None:
        """Suspend the queues and queue new input too, across checkpoints, until `admit_events`."""
        self._withheld_events = WITHHELD_EVENTS | ({Event.TIMER} if includes_timers else set())
        self.suspend_queues()

    def withhold_notifications(self) -> None:
        """Add the remaining client events to those of `withhold_events`."""
        self._withheld_events = self._withheld_events | NOTIFICATION_EVENTS

    def admit_events(self) -> None:
        self._withheld_events = set()

    def requeue_if_suspended(self, key: int, event: int, payload: bytes) -> bool:
        """Put back the running event of `key`, which the service has not seen, and return True."""
        if self._resumed.is_set() or not (queue := self._queues.get(key)):
            return False
        queue.events.appendleft((event, payload))
        queue.size_bytes += EVENT_OVERHEAD_BYTES + len(payload)
        return True

    def discard_events(self, key: int) -> None:
        if queue := self._queues.get(key):
            queue.events.clear()
            queue.size_bytes = 0

    def export_events(self) -> bytes:
        """Encode the queued events. Each `Ping` is answered instead, which unpauses its stream."""
        # No hold exists now, so each unfinished request handler is in `wait_restartable`.
        handlers = self._state.request_handlers.values()
        frames = [handler.frame for handler in handlers if not handler.task.done()]
        for key, queue in self._queues.items():
            while (Event.PING, b"") in queue.events:
                queue.events.remove((Event.PING, b""))
                self._handlers[Event.PING](queue.frame_id, b"")
            # The sidecar announces only the streams that are still open.
            is_closed = any(event == Event.CLOSE for event, _ in queue.events)
            if is_closed and (connection := self.stream_connections.get(key)):
                frames.append(encode_frame(Event.STREAM_CONNECTION, key, encode_ids([connection])))
            frames += (
                encode_frame(event, queue.frame_id, self._export_payload(key, event, data))
                for event, data in queue.events
                if not self._is_discarded(key, event)
            )
        # A connection's close must follow the events of its streams.
        frames.sort(key=lambda frame: HEADER.unpack_from(frame)[1] == Event.CONNECTION_CLOSE)
        for connection, (reason, _) in self._delayed_closes.items():
            frames.append(encode_frame(Event.CONNECTION_CLOSE, connection, reason))
        return b"".join(frames)

    def _export_payload(self, key: int, event: int, payload: bytes) -> bytes:
        """A target has no other way to learn that the service has closed a stream's connection."""
        if event == Event.OPEN and self.stream_connections.get(key) in self.closed_ids:
            return json.dumps(json.loads(payload) | {REFUSED_KEY: True}).encode()
        return payload

    def cancel_handlers(self) -> None:
        for queue in self._queues.values():
            queue.events.clear()
            queue.task.cancel()
        for _, task in self._delayed_closes.values():
            task.cancel()
        for handler in self._state.request_handlers.values():
            handler.task.cancel()

    def _interrupt_handler(self, key: int) -> None:
        queue = self._queues[key]
        if key in self._state.request_handlers:
            return  # The queue waits for that handler, which has its own hold.
        if key > 0:
            self.closed_ids.add(key)
        self._state.send_command(encode_frame(Command.INTERRUPT, max(key, 0)))
        queue.is_interrupted = True
        queue.task.cancel()

    def _enqueue_event(self, key: int, event: int, payload: bytes) -> None:
        queue = self._queues[key]
        if event != Event.DATAGRAM or queue.size_bytes < MAX_QUEUED_DATAGRAM_BYTES:
            queue.events.append((event, payload))
            queue.size_bytes += EVENT_OVERHEAD_BYTES + len(payload)
            if event in ANSWER_EVENTS and not queue.deadlock_timer:
                self._start_deadlock_timer(key, queue)
        elif not queue.has_overflowed:
            queue.has_overflowed = True
            logger.warning("dropping datagrams of connection %d, whose handler is behind", key)

    def _start_deadlock_timer(self, key: int, queue: EventQueue) -> None:
        queue.deadlock_timer = asyncio.get_running_loop().call_later(
            SLOW_CALL_WARNING_S, self._resolve_deadlock, key, queue, queue.handled_count
        )

    def _resolve_deadlock(self, key: int, queue: EventQueue, handled_count: int) -> None:
        """Deliver the answers that are queued behind a handler, if that may be waiting for them."""
        queue.deadlock_timer = None
        if not (answers := [it for it in queue.events if it[0] in ANSWER_EVENTS]):
            return
        is_stalled = queue.handled_count == handled_count and self._resumed.is_set()
        if not (is_stalled and is_waiting_for_event(queue.task)):
            self._start_deadlock_timer(key, queue)
            return
        for event, payload in answers:
            queue.events.remove((event, payload))
            queue.size_bytes -= EVENT_OVERHEAD_BYTES + len(payload)
            self.schedule_event(FIRST_ANSWER_KEY - key, event, queue.frame_id, payload)

    def _call_handler(
        self, key: int, event: int, frame_id: int, payload: bytes
    ) -> Awaitable[object] | None:
        if self.closed_ids or self._state.is_finishing:
            if self._is_discarded(key, event):
                return None
            if event in CLOSE_EVENTS:
                self.closed_ids.discard(key)
        self._state.is_in_handler = True
        try:
            result = self._handlers[event](frame_id, payload)
            return None if result is None else get_awaitable(result)
        except SERVICE_ERRORS:
            self._handle_error(key, event, frame_id)
            return None
        finally:
            self._state.is_in_handler = False

    async def _drain_queue(
        self, key: int, event: int, frame_id: int, awaitable: Awaitable[object] | None, hold: Hold
    ) -> None:
        queue = self._queues[key]
        while True:
            try:
                await resolve_result(awaitable, f"a handler with id {frame_id}")
            except SERVICE_ERRORS:
                if queue.is_interrupted:
                    queue.task.uncancel()
                else:
                    self._handle_error(key, event, frame_id)
            queue.is_interrupted = False
            while queue.events and not self._resumed.is_set():
                hold.release()
                self.suspended_queue_count += 1
                await self._resumed.wait()
                self.suspended_queue_count -= 1
            if not queue.events:
                break
            hold.renew()
            queue.handled_count += 1
            event, payload = queue.events.popleft()
            queue.size_bytes -= EVENT_OVERHEAD_BYTES + len(payload)
            awaitable = self._call_handler(key, event, frame_id, payload)
        del self._queues[key]
        hold.release()

    def _is_discarded(self, key: int, event: int) -> bool:
        """Return whether `event` is input that the service has refused by a close."""
        is_closed = key in self.closed_ids or self.stream_connections.get(key) in self.closed_ids
        return event in INPUT_EVENTS and (is_closed or self._state.is_finishing)

    def _handle_error(self, key: int, event: int, frame_id: int) -> None:
        logger.exception("the service failed on %s with id %d", Event(event).name, frame_id)
        if key > 0 and event not in CLOSE_EVENTS:
            command = Command.CLOSE_CONNECTION if event in CONNECTION_EVENTS else Command.RESET
            self.fail_stream(key, command)
