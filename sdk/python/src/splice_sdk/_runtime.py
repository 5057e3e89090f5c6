"""The connection to the sidecar."""

import asyncio
import os
from collections.abc import Callable
from typing import cast

from ._context import Context
from ._dispatcher import Dispatcher
from ._frames import HEADER, MAX_PAYLOAD_BYTES, PROTOCOL_VERSION, Reply
from ._service import Service

SOCKET_VARIABLE = "SPLICE_SIDECAR_SOCKET"


def run(create_service: Callable[[Context], Service]) -> None:
    """Run `serve` on a new event loop."""
    asyncio.run(serve(create_service))


async def serve(create_service: Callable[[Context], Service]) -> None:
    """Serve until the service has moved away or is stopped. The process should then exit."""
    path = os.environ.get(SOCKET_VARIABLE)
    if path is None:
        raise RuntimeError(f"{SOCKET_VARIABLE} is not set; run this with `splice sidecar --`")
    connection = Connection(create_service)
    transport, _ = await asyncio.get_running_loop().create_unix_connection(lambda: connection, path)
    try:
        await connection.result
    finally:
        transport.abort()


class Connection(asyncio.Protocol):
    """Splits input into frames, and writes the frames of one batch of events together."""

    _transport: asyncio.Transport

    def __init__(self, create_service: Callable[[Context], Service]) -> None:
        self._loop = asyncio.get_running_loop()
        self.result: asyncio.Future[None] = self._loop.create_future()
        self._chunks: list[bytes] = []
        self._missing_bytes = 0  # Until the first frame in `_chunks` is complete.
        self._output = bytearray()
        self._dispatcher = Dispatcher(create_service, self._write_frame)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._write_frame(Reply.HELLO, PROTOCOL_VERSION, b"")

    def connection_lost(self, error: Exception | None) -> None:
        self._set_result(error or ConnectionError("the sidecar closed its socket"))

    def data_received(self, data: bytes) -> None:
        self._chunks.append(data)
        self._missing_bytes -= len(data)
        if self._missing_bytes > 0:
            return
        try:
            self._dispatch_frames(b"".join(self._chunks))
        except Exception as error:
            self._set_result(error)
        self._flush_output()
        if self._dispatcher.has_stopped:
            self._set_result(None)

    def _dispatch_frames(self, data: bytes) -> None:
        dispatcher, offset = self._dispatcher, 0
        while (start := offset + HEADER.size) <= len(data) and not dispatcher.has_stopped:
            length, event, frame_id = HEADER.unpack_from(data, offset)
            if start + length > len(data):
                self._missing_bytes = start + length - len(data)
                break
            offset = start + length
            dispatcher.dispatch_event(event, frame_id, data[start:offset])
        self._chunks = [data[offset:]] if offset < len(data) else []

    def _write_frame(self, frame_type: int, frame_id: int, payload: bytes) -> None:
        if len(payload) > MAX_PAYLOAD_BYTES:
            raise ValueError(f"payload length {len(payload)} exceeds {MAX_PAYLOAD_BYTES}")
        if not self._output:
            self._loop.call_soon(self._flush_output)
        # One expression, so that a payload of the wrong type leaves no partial frame.
        self._output += HEADER.pack(len(payload), frame_type, frame_id) + payload

    def _flush_output(self) -> None:
        if self._output:
            output, self._output = self._output, bytearray()
            self._transport.write(output)

    def _set_result(self, error: Exception | None) -> None:
        self._dispatcher.deactivate_permanently()
        if self.result.done():
            return
        if error is None:
            self.result.set_result(None)
        else:
            self.result.set_exception(error)
