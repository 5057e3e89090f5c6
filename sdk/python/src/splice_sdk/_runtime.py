"""The connection to the sidecar."""

import asyncio
import os
from collections.abc import Awaitable, Callable
from typing import cast

from ._awaiting import SERVICE_ERRORS, resolve_result
from ._context import Context
from ._dispatcher import Dispatcher
from ._encoding import encode_frame, encode_ids
from ._frames import HEADER, MAX_PROTOCOL_VERSION, MIN_PROTOCOL_VERSION, Reply
from ._http import compute_hello_flags
from ._service import Service
from ._state import InstanceState

SOCKET_VARIABLE = "SPLICE_SIDECAR_SOCKET"

ServiceFactory = Callable[[Context], Service | Awaitable[Service]]


def run(create_service: ServiceFactory) -> None:
    """Run `serve` on a new event loop."""
    asyncio.run(serve(create_service))


async def serve(create_service: ServiceFactory) -> None:
    """Serve until the service has moved away or is stopped. The process should then exit."""
    path = os.environ.get(SOCKET_VARIABLE)
    if path is None:
        raise RuntimeError(f"{SOCKET_VARIABLE} is not set; run this with `splice sidecar --`")
    await Connection().run_service(create_service, path)


class Connection(asyncio.Protocol):
    """Collects input into whole frames, and writes the frames of one batch of events together."""

    _transport: asyncio.Transport
    _dispatcher: Dispatcher
    _hello_flags: int

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._result: asyncio.Future[None] = self._loop.create_future()
        self._chunks: list[bytes] = []
        self._missing_bytes = 0  # Until the first frame in `_chunks` is complete.
        self._output = bytearray()
        self._state = InstanceState(self._write_frame)
        # The restore, activation or stop that the frames in `_chunks` wait for.
        self._blocking_task: asyncio.Task[None] | None = None

    async def run_service(self, create_service: ServiceFactory, path: str) -> None:
        context = Context(self._state)
        service: Service = await resolve_result(create_service(context), "create_service")
        self._dispatcher = Dispatcher(service, context, self._state)
        self._hello_flags = compute_hello_flags(service)
        await self._loop.create_unix_connection(lambda: self, path)
        try:
            await self._result
        finally:
            self._flush_output()
            self._transport.abort()
            if self._blocking_task:
                self._blocking_task.cancel()
            self._dispatcher.stop_service()
            self._state.rejects_commands = True
            self._state.discard_deferred_commands()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        # A version 1 sidecar would accept every upgrade without asking, so it must refuse us.
        lowest_version = 2 if self._hello_flags else MIN_PROTOCOL_VERSION
        payload = encode_ids([MAX_PROTOCOL_VERSION, self._hello_flags])
        self._write_frame(encode_frame(Reply.HELLO, lowest_version, payload))

    def connection_lost(self, error: Exception | None) -> None:
        if not self._state.has_stopped:
            self._set_result(error or ConnectionError("the sidecar closed its socket"))

    def data_received(self, data: bytes) -> None:
        self._chunks.append(data)
        self._missing_bytes -= len(data)
        if self._blocking_task:
            self._transport.pause_reading()
        elif self._missing_bytes <= 0:
            self._dispatch_frames()

    def _dispatch_frames(self) -> None:
        data = b"".join(self._chunks)
        try:
            offset, step = self._dispatcher.dispatch_frames(data)
        except SERVICE_ERRORS as error:
            self._set_result(error)
            return
        rest = data[offset:]
        self._chunks = [rest] if rest else []
        payload_bytes = HEADER.unpack_from(rest)[0] if len(rest) >= HEADER.size else 0
        self._missing_bytes = HEADER.size + payload_bytes - len(rest)
        if step is not None:
            self._blocking_task = asyncio.Task(self._finish_step(step))  # Never starts eagerly.
        self._flush_output()

    async def _finish_step(self, step: Awaitable[object]) -> None:
        try:
            await resolve_result(step, "the restore, activation or stop")
        except SERVICE_ERRORS as error:
            self._set_result(error)
            return
        if self._state.has_stopped:
            self._set_result(None)
        else:
            self._blocking_task = None
            self._transport.resume_reading()
            self._dispatch_frames()

    def _write_frame(self, frame: bytes) -> None:
        if not self._output:
            self._loop.call_soon(self._flush_output)
        self._output += frame

    def _flush_output(self) -> None:
        output, self._output = self._output, bytearray()
        if output and not self._transport.is_closing():
            self._transport.write(output)

    def _set_result(self, error: BaseException | None) -> None:
        if self._result.done():
            return
        if error is None:
            self._result.set_result(None)
        else:
            self._result.set_exception(error)
