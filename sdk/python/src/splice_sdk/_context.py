"""The operations that a service has on its clients, timers and state."""

import asyncio
import inspect
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any, TypeVar, overload

from ._encoding import (
    check_status,
    encode_close_status,
    encode_control_payload,
    encode_delay,
    encode_error_code,
    encode_frame,
    encode_ids,
    encode_payload,
    encode_response_head,
)
from ._frames import Command
from ._state import Hold, InstanceState, NotActiveError
from ._types import Headers, InstanceInfo, Payload

T = TypeVar("T")

# Looking up an enum member costs as much as encoding a frame's header.
SEND_TEXT, SEND_BINARY = Command.SEND_TEXT.value, Command.SEND_BINARY.value


class Context:
    """Operations on a closed stream or connection have no effect. Payloads are copied at once.

    While the service is frozen, a background task's operations are deferred. They take effect if
    the move is aborted, and are otherwise discarded with this process's state. Once `handle_stop`
    has returned, every operation raises `NotActiveError`.
    """

    def __init__(self, state: InstanceState) -> None:
        self._state = state

    @property
    def is_active(self) -> bool:
        """Whether a change of the state now would be in the next snapshot."""
        return self._state.is_active

    @property
    def instance_info(self) -> InstanceInfo | None:
        """The current holder, or None before the activation. A process image's move changes it."""
        return self._state.info

    @property
    def is_move_forced(self) -> bool:
        """Whether the current move interrupts the work that blocks it, instead of being refused."""
        return self._state.is_move_forced

    @overload
    async def call(self, function: Callable[[], Coroutine[Any, Any, T]]) -> T: ...
    @overload
    async def call(self, function: Callable[[], T]) -> T: ...
    async def call(self, function: Callable[[], Any]) -> Any:
        """Run `function` once the service is active. If it is `async`, the snapshot waits for it.

        Raises `NotActiveError`, without running `function`, if the service has stopped.
        """
        while not self._state.settled.is_set():
            await self._state.settled.wait()
        with self.hold("a function in context.call"):
            result = function()
            is_pending = inspect.isawaitable(result) and not isinstance(result, asyncio.Task)
            return await result if is_pending else result

    def hold(self, cause: str = "a hold") -> Hold:
        """Delay the snapshot until the result is released. Raises `NotActiveError` if too late.

        A hold that lasts over 5 s refuses moves, with `cause` as its name.
        """
        self._state.check_thread()
        if not self._state.is_active:
            raise NotActiveError("the service is not active")
        hold = Hold(self._state, cause)
        hold.is_event_work = self._state.is_in_handler
        return hold.acquire()

    async def wait_restartable(self, stream: int, awaitable: Awaitable[T]) -> T:
        """Await `awaitable` in the handler of the request on `stream`, without delaying a move.

        If the service moves meanwhile, the target calls the handler again with the same request. So
        the code before the wait must be safe to repeat. The handler is cancelled if the request
        ends meanwhile, as when its client leaves.
        """
        if (handler := self._state.request_handlers.get(stream)) is None:
            raise RuntimeError(f"stream {stream} has no unfinished request handler")
        return await handler.wait_restartable(awaitable)

    def accept_websocket(
        self, stream: int, subprotocol: str | None = None, headers: Headers = ()
    ) -> None:
        """Upgrade a request. The service may send at once, and `handle_open` follows."""
        self._send_command(Command.RESPOND, stream, encode_response_head(101, headers, subprotocol))
        self._state.end_request(stream)

    def respond(self, stream: int, status: int, body: Payload = b"", headers: Headers = ()) -> None:
        """Answer a request, or refuse an upgrade. A second answer has no effect."""
        head = encode_response_head(check_status(status), headers)
        self._send_command(Command.RESPOND, stream, head + encode_payload(body))
        self._state.end_request(stream)

    def start_response(self, stream: int, status: int, headers: Headers = ()) -> None:
        """Send the head of a response. `send` adds to its body, and `finish` ends it."""
        head = encode_response_head(check_status(status), headers)
        self._send_command(Command.START_RESPONSE, stream, head)

    def send(self, stream: int, message: Payload) -> None:
        """Send one message on a WebSocket, or bytes on any other stream."""
        if isinstance(message, str):
            self._state.send_command(encode_frame(SEND_TEXT, stream, message.encode()))
        else:
            self._state.send_command(encode_frame(SEND_BINARY, stream, message))

    def broadcast(self, streams: Iterable[int], message: Payload) -> None:
        """Send `message` on each of `streams`. It crosses each link only once."""
        command = Command.BROADCAST_TEXT if isinstance(message, str) else Command.BROADCAST_BINARY
        ids = tuple(streams)
        self._send_command(command, len(ids), encode_ids(ids) + encode_payload(message))

    def send_ping(self, stream: int, payload: Payload = b"") -> None:
        """Send a WebSocket Ping frame of at most 125 bytes. `handle_pong` gets the answer."""
        self._send_command(Command.SEND_PING, stream, encode_control_payload(payload))

    def send_pong(self, stream: int, payload: Payload = b"") -> None:
        """Send an unsolicited Pong frame. The sidecar itself answers a client's Ping."""
        self._send_command(Command.SEND_PONG, stream, encode_control_payload(payload))

    def interrupt(self, stream: int) -> None:
        """End a stream that blocks a forced move: with status 1012 or 503, or else by a reset."""
        self._send_command(Command.INTERRUPT, stream)
        self._record_close(stream)

    def finish(self, stream: int) -> None:
        """Half-close after all output. Input still arrives."""
        self._send_command(Command.FINISH, stream)
        self._state.end_request(stream)

    def close(self, stream: int) -> None:
        """Finish the stream and discard its further input."""
        self._send_command(Command.CLOSE, stream)
        self._record_close(stream)

    def close_websocket(self, stream: int, code: int, reason: str = "") -> None:
        """Close with a WebSocket status code. `reason` is truncated to 123 bytes."""
        self._send_command(Command.CLOSE_WEBSOCKET, stream, encode_close_status(code, reason))
        self._record_close(stream)

    def reset(self, stream: int, code: int = 0) -> None:
        """Abort both directions."""
        self._send_command(Command.RESET, stream, encode_error_code(code))
        self._record_close(stream)

    def pause_reading(self, stream: int) -> None:
        """Hold the stream's input at the client. Events already in flight still arrive."""
        self._send_command(Command.PAUSE_READING, stream)

    def resume_reading(self, stream: int) -> None:
        """Undo `pause_reading`."""
        self._send_command(Command.RESUME_READING, stream)

    def request_writable(self, stream: int) -> None:
        """Ask for one `handle_writable`, once everything sent so far has left the backlog."""
        self._send_command(Command.REQUEST_WRITABLE, stream)

    def is_output_stopped(self, stream: int) -> bool:
        """Return whether the client has sent QUIC's `STOP_SENDING`, so that output is discarded.

        Each `handle_writable` of `stream` updates the result.
        """
        return stream in self._state.stopped_streams

    def request_status(self, stream: int) -> None:
        """Ask for one `handle_status`."""
        self._send_command(Command.REQUEST_STATUS, stream)

    def send_datagram(self, connection: int, data: Payload) -> None:
        """Send a QUIC or UDP datagram. It may be dropped."""
        self._send_command(Command.SEND_DATAGRAM, connection, data)

    def open_stream(self, connection: int, token: int, *, is_bidirectional: bool = True) -> None:
        """Open a QUIC stream. `handle_stream_opened` gets its id with `token`."""
        self._send_command(
            Command.OPEN_STREAM, connection, encode_ids([token]) + bytes([bool(is_bidirectional)])
        )

    def finish_connection(self, connection: int) -> None:
        """Close a QUIC connection cleanly once all of its streams have ended."""
        self._send_command(Command.FINISH_CONNECTION, connection)

    def close_connection(self, connection: int, code: int = 0) -> None:
        """Abort a UDP flow, or a QUIC connection and its streams."""
        self._send_command(Command.CLOSE_CONNECTION, connection, encode_error_code(code))
        self._record_close(connection)

    def finish_service(self) -> None:
        """Close every client cleanly after its output, and have the service deleted."""
        self._send_command(Command.FINISH_SERVICE, 0)
        self._state.is_finishing = True
        if self._state.is_active:
            self._state.drain_output()  # The caller may exit at once.

    def set_timer(self, key: int, delay_s: float) -> None:
        """Call `handle_timer(key)` once. It replaces a timer with that key and survives moves."""
        self._send_command(Command.SET_TIMER, key, encode_delay(delay_s))
        self._state.discard_expiry(key)

    def cancel_timer(self, key: int) -> None:
        """Cancel a timer. If it has just expired, `handle_timer` is still called."""
        self._send_command(Command.CANCEL_TIMER, key)
        self._state.discard_expiry(key)

    def mark_dirty(self, key: int) -> None:
        """Record that the part `key` was changed, added or removed."""
        self._state.mark_dirty_count += 1
        if not self._state.is_active:
            self._state.record_operation()
        if self._state.dirty_parts is not None:
            self._state.dirty_parts[key] = None
        if self._state.replica_dirty_parts is not None:
            self._state.replica_dirty_parts[key] = None

    def _record_close(self, closed_id: int) -> None:
        self._state.end_request(closed_id)
        self._state.discard_input(closed_id)

    def _send_command(self, command: Command, frame_id: int, payload: Payload = b"") -> None:
        self._state.send_command(encode_frame(command, frame_id, payload))
