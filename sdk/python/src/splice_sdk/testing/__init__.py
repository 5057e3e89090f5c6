"""Runs a service without a cluster, and moves it after every event. See docs/test-kit.md."""

import asyncio
import json
from collections import deque
from collections.abc import Awaitable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from .._encoding import encode_payload
from .._frames import Command, Event
from .._runtime import ServiceFactory
from .._service import Service
from .._types import Message, Payload
from ._instance import Frame, LocalInstance, MoveError, read_uint64
from ._mover import Mover

__all__ = ["Client", "MoveError", "ServiceTester"]

TIMEOUT_S = 20
ADDRESSES = {"client_address": "192.0.2.1:50000", "public_address": "192.0.2.2:443"}


@dataclass
class Client:
    """What the client of one stream or QUIC connection has received."""

    id: int
    request: dict[str, Any] | None = None
    # The status of the HTTP response, which is 101 for an accepted WebSocket.
    status: int | None = None
    is_closed: bool = False
    # Messages, datagrams, or pieces of a byte stream or response body.
    messages: list[Message] = field(default_factory=list)

    def take_messages(self) -> list[Message]:
        messages, self.messages = self.messages, []
        return messages


class ServiceTester:
    """A context manager with its own event loop.

    Each method raises `MoveError` if a move fails or changes the service's behaviour.
    `create_service` runs once for each instance, so it must share no state between its results.
    If it is a command, each instance is a process, so that a lost global variable shows too.
    Turn `compares_output` off if the service depends on time, randomness or external systems.
    With `fails_over`, each move is instead the promotion of a replica, which runs no hook.
    """

    def __init__(
        self,
        create_service: ServiceFactory | Sequence[str],
        *,
        compares_output: bool = True,
        fails_over: bool = False,
    ) -> None:
        # By id, including the streams that the service has opened.
        self.clients: dict[int, Client] = {}
        self.is_finished = False
        self._compares_output = compares_output
        self._runner = asyncio.Runner()
        self._mover = Mover(create_service, fails_over)
        self._events: deque[Frame] = deque()
        self._time_us = 0
        self._timer_deadlines_us: dict[int, int] = {}

    def __enter__(self) -> "ServiceTester":
        try:
            self._run_step(self._mover.start_service(self._compares_output))
            self.move_service()
        except BaseException:
            self._runner.run(self._mover.kill_processes())
            raise
        return self

    def __exit__(self, *_: object) -> None:
        with self._runner:
            self._run_step(self._mover.stop_service())
            self._runner.run(self._mover.kill_processes())

    @property
    def service(self) -> Service:
        """The instance that holds the service now."""
        if not isinstance(self._mover.holder, LocalInstance):
            raise TypeError("the service runs in another process")
        return self._mover.holder.service

    def connect_websocket(self, path: str = "/", headers: Mapping[str, str] = {}) -> Client:
        return self._send_request(Event.WEBSOCKET_UPGRADE, "GET", path, b"", headers)

    def send_request(
        self, method: str, path: str, body: bytes = b"", headers: Mapping[str, str] = {}
    ) -> Client:
        return self._send_request(Event.HTTP_REQUEST, method, path, body, headers)

    def open_stream(self, connection: Client | None = None) -> Client:
        """Open a TCP stream, or a stream of the QUIC `connection`."""
        client = self._add_client()
        self._queue_open(client, "quic" if connection else "tcp", connection)
        self.move_service()
        return client

    def open_connection(self) -> Client:
        client = self._add_client()
        info = ADDRESSES | {"protocol": "quic", "path": None, "origin": None}
        self._deliver_event(Event.CONNECTION_OPEN, client.id, json.dumps(info))
        return client

    def send_message(self, client: Client, message: Message) -> None:
        event = Event.TEXT_MESSAGE if isinstance(message, str) else Event.BINARY_MESSAGE
        self._deliver_event(event, client.id, message)

    def send_data(self, client: Client, data: bytes) -> None:
        self._deliver_event(Event.DATA, client.id, data)

    def send_datagram(self, connection: Client, data: bytes) -> None:
        self._deliver_event(Event.DATAGRAM, connection.id, data)

    def close_stream(self, client: Client, code: int = 1000) -> None:
        self._queue_close(client, "finished", code)
        self.move_service()

    def close_connection(self, connection: Client) -> None:
        self._queue_close(connection, "finished", event=Event.CONNECTION_CLOSE)
        self.move_service()

    def advance_time(self, duration_s: float) -> None:
        """Advance the clock of `Context.set_timer`, and deliver the timers that expire."""
        end_us, deadlines_us = self._time_us + round(duration_s * 1e6), self._timer_deadlines_us
        while deadlines_us and min(deadlines_us.values()) <= end_us:
            key = min(deadlines_us, key=deadlines_us.__getitem__)
            self._time_us = deadlines_us.pop(key)
            self._deliver_event(Event.TIMER, key, b"")
        self._time_us = end_us

    def move_service(self) -> None:
        """Move the service at least once, and once for each event that its commands cause."""
        self._run_step(self._mover.move_service(self._events.popleft() if self._events else None))
        while self._events:
            self._run_step(self._mover.move_service(self._events.popleft()))

    def _run_step(self, step: Awaitable[list[Frame]]) -> None:
        for command in self._runner.run(asyncio.wait_for(step, TIMEOUT_S)):
            self._apply_command(command)

    def _add_client(self) -> Client:
        client = Client(len(self.clients) + 1)
        self.clients[client.id] = client
        return client

    def _send_request(
        self, event: Event, method: str, path: str, body: bytes, headers: Mapping[str, str]
    ) -> Client:
        client = self._add_client()
        client.request = ADDRESSES | {
            "protocol": "ws",
            "method": method,
            "path": path,
            "headers": {name.lower(): value for name, value in headers.items()},
            "raw_headers": list(headers.items()),
            "subprotocols": [],
            "subprotocol": None,
        }
        head = json.dumps(client.request).encode()
        self._deliver_event(event, client.id, len(head).to_bytes(4, "little") + head + body)
        return client

    def _deliver_event(self, event: Event, frame_id: int, payload: Payload) -> None:
        self._queue_event(event, frame_id, payload)
        self.move_service()

    def _queue_event(self, event: Event, frame_id: int, payload: Payload = b"") -> None:
        self._events.append(Frame(event, frame_id, encode_payload(payload)))

    def _queue_open(self, client: Client, protocol: str, connection: Client | None = None) -> None:
        info = ADDRESSES | {
            "protocol": protocol,
            "connection": connection.id if connection else None,
            "direction": "bidirectional",
            "request": client.request,
        }
        self._queue_event(Event.OPEN, client.id, json.dumps(info))

    def _queue_close(
        self, client: Client, name: str, code: int = 0, event: Event = Event.CLOSE
    ) -> None:
        if client.is_closed:
            return
        client.is_closed = True
        event = Event.HTTP_CLOSE if client.request and client.status != 101 else event
        self._queue_event(event, client.id, json.dumps({"name": name, "code": code, "reason": ""}))

    def _apply_command(self, command: Frame) -> None:
        if command.type == Command.SET_TIMER:
            delay_us = max(1, read_uint64(command.payload))
            self._timer_deadlines_us[command.id] = self._time_us + delay_us
        elif command.type == Command.CANCEL_TIMER:
            self._timer_deadlines_us.pop(command.id, None)
        elif command.type == Command.FINISH_SERVICE:
            self.is_finished = True
        elif (client := self.clients.get(command.id)) and not client.is_closed:
            self._apply_client_command(client, command.type, command.payload)

    def _apply_client_command(self, client: Client, command: int, payload: bytes) -> None:
        match command:
            case Command.SEND_TEXT:
                client.messages.append(payload.decode())
            case Command.SEND_BINARY | Command.SEND_DATAGRAM:
                client.messages.append(payload)
            case Command.RESPOND | Command.START_RESPONSE if client.status is None:
                self._apply_response(client, payload, command == Command.RESPOND)
            case Command.FINISH | Command.CLOSE:
                self._queue_close(client, "finished")
            case Command.CLOSE_WEBSOCKET:
                self._queue_close(client, "finished", int.from_bytes(payload[:2], "little"))
            case Command.RESET | Command.INTERRUPT:
                self._queue_close(client, "service_reset")
            case Command.FINISH_CONNECTION:
                self._queue_close(client, "finished", event=Event.CONNECTION_CLOSE)
            case Command.CLOSE_CONNECTION:
                self._queue_close(client, "service_reset", event=Event.CONNECTION_CLOSE)
            case Command.REQUEST_WRITABLE:
                self._queue_event(Event.WRITABLE, client.id)
            case Command.REQUEST_STATUS:
                status = json.dumps({"received": 0, "sent": 0, "backlog": 0})
                self._queue_event(Event.STREAM_STATUS, client.id, status)
            case Command.OPEN_STREAM:
                self._queue_event(Event.STREAM_OPENED, self._add_client().id, payload[:8])

    def _apply_response(self, client: Client, payload: bytes, is_complete: bool) -> None:
        body_index = 4 + int.from_bytes(payload[:4], "little")
        client.status = json.loads(payload[4:body_index])["status"]
        if body := payload[body_index:]:
            client.messages.append(body)
        if client.status == 101:
            self._queue_open(client, "ws")
        elif is_complete:
            self._queue_close(client, "finished")
