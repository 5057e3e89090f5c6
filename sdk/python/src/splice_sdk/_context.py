"""The operations that a service has on its clients, timers and state."""

import asyncio
import struct
from collections import OrderedDict
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from typing import TypeVar

from ._frames import Command
from ._types import Message

T = TypeVar("T")


class NotActiveError(RuntimeError):
    """The service is not yet activated, is frozen for a move, or has stopped."""


@dataclass
class InstanceState:
    """What the runtime shares with the context."""

    is_active: bool = False
    # Set while the service is active, and for good once it has stopped.
    settled: asyncio.Event = field(default_factory=asyncio.Event)
    # The parts that the target lacks, oldest first. None while no move is under way.
    dirty_parts: OrderedDict[int, None] | None = None


class Context:
    """Operations on a closed stream or connection have no effect.

    Every operation except `call` raises `NotActiveError` unless the service is active. It is in
    each `handle_*` method but `handle_stop`, and inside `call`.
    """

    def __init__(
        self, state: InstanceState, write_frame: Callable[[int, int, bytes], None]
    ) -> None:
        self._state = state
        self._write_frame = write_frame

    async def call(self, function: Callable[[], T]) -> T:
        """Run `function` once the service is active. Tasks change the service only this way.

        Raises `NotActiveError`, without running `function`, if the service has stopped.
        """
        while not self._state.settled.is_set():
            await self._state.settled.wait()
        self._check_active()
        return function()

    def send(self, stream: int, message: Message) -> None:
        """Send one message on a WebSocket, or bytes on any other stream."""
        if isinstance(message, str):
            self._send_command(Command.SEND_TEXT, stream, message.encode())
        else:
            self._send_command(Command.SEND_BINARY, stream, message)

    def broadcast(self, streams: Collection[int], message: Message) -> None:
        """Send `message` on each of `streams`. It crosses each link only once."""
        ids = struct.pack(f"<{len(streams)}Q", *streams)
        if isinstance(message, str):
            self._send_command(Command.BROADCAST_TEXT, len(streams), ids + message.encode())
        else:
            self._send_command(Command.BROADCAST_BINARY, len(streams), ids + message)

    def finish(self, stream: int) -> None:
        """Half-close after all output. Input still arrives."""
        self._send_command(Command.FINISH, stream)

    def close(self, stream: int) -> None:
        """Finish the stream and discard its further input."""
        self._send_command(Command.CLOSE, stream)

    def close_websocket(self, stream: int, code: int, reason: str = "") -> None:
        """Close with a WebSocket status code."""
        self._send_command(
            Command.CLOSE_WEBSOCKET, stream, struct.pack("<H", code) + reason.encode()
        )

    def reset(self, stream: int, code: int = 0) -> None:
        """Abort both directions."""
        self._send_command(Command.RESET, stream, struct.pack("<Q", code))

    def pause_reading(self, stream: int) -> None:
        """Hold the stream's input at the client. Events already in flight still arrive."""
        self._send_command(Command.PAUSE_READING, stream)

    def resume_reading(self, stream: int) -> None:
        """Undo `pause_reading`."""
        self._send_command(Command.RESUME_READING, stream)

    def request_writable(self, stream: int) -> None:
        """Ask for one `handle_writable`, once everything sent so far has left the backlog."""
        self._send_command(Command.REQUEST_WRITABLE, stream)

    def request_status(self, stream: int) -> None:
        """Ask for one `handle_status`."""
        self._send_command(Command.REQUEST_STATUS, stream)

    def send_datagram(self, connection: int, data: bytes) -> None:
        """Send a QUIC datagram. It may be dropped."""
        self._send_command(Command.SEND_DATAGRAM, connection, data)

    def open_stream(self, connection: int, token: int, *, is_bidirectional: bool = True) -> None:
        """Open a QUIC stream. `handle_stream_opened` gets its id with `token`."""
        self._send_command(
            Command.OPEN_STREAM, connection, struct.pack("<Q?", token, is_bidirectional)
        )

    def finish_connection(self, connection: int) -> None:
        """Close a QUIC connection cleanly once all of its streams have ended."""
        self._send_command(Command.FINISH_CONNECTION, connection)

    def close_connection(self, connection: int, code: int = 0) -> None:
        """Abort a QUIC connection and its streams."""
        self._send_command(Command.CLOSE_CONNECTION, connection, struct.pack("<Q", code))

    def set_timer(self, key: int, delay_s: float) -> None:
        """Call `handle_timer(key)` once. It replaces a timer with that key and survives moves."""
        self._send_command(Command.SET_TIMER, key, struct.pack("<Q", max(0, round(delay_s * 1e6))))

    def cancel_timer(self, key: int) -> None:
        """Cancel a timer. If it has just expired, `handle_timer` is still called."""
        self._send_command(Command.CANCEL_TIMER, key)

    def mark_dirty(self, key: int) -> None:
        """Record that the part `key` was changed, added or removed."""
        self._check_active()
        if self._state.dirty_parts is not None:
            self._state.dirty_parts[key] = None

    def _send_command(self, command: Command, frame_id: int, payload: bytes = b"") -> None:
        self._check_active()
        self._write_frame(command, frame_id, payload)

    def _check_active(self) -> None:
        if not self._state.is_active:
            raise NotActiveError("the service is not active")
