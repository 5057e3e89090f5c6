"""The connection to the sidecar."""

import asyncio
import contextlib
import fcntl
import json
import os
import select
import socket
import sys
import termios
import time
from collections.abc import Awaitable, Callable
from typing import cast

from ._awaiting import SERVICE_ERRORS, resolve_result
from ._blockers import POLL_INTERVAL_S
from ._context import Context
from ._dispatcher import Dispatcher
from ._encoding import encode_frame, encode_ids
from ._frames import (
    ALLOWS_ROLLOUTS_FLAG,
    ANSWERS_REQUESTS_FLAG,
    ANSWERS_UPGRADES_FLAG,
    CHECKPOINTS_FLAG,
    GETS_PINGS_FLAG,
    HEADER,
    IMAGE_FLAG,
    MAX_PAYLOAD_BYTES,
    PROTOCOL_VERSION,
    Reply,
)
from ._service import Service
from ._state import InstanceState

SOCKET_VARIABLE = "SPLICE_SIDECAR_SOCKET"
NAMESPACE_REQUEST_VARIABLE = "SPLICE_NAMESPACE_REQUEST_FILE"
TCP_PREFIX = "tcp:"
HANDLER_FLAGS = {
    "handle_websocket_upgrade": ANSWERS_UPGRADES_FLAG,
    "handle_http_request": ANSWERS_REQUESTS_FLAG,
    "handle_ping": GETS_PINGS_FLAG,
    "handle_pong": GETS_PINGS_FLAG,
}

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


def request_namespaces() -> None:
    """Have the sidecar start this command again in namespaces. Return if it need not or cannot."""
    if path := os.environ.get(NAMESPACE_REQUEST_VARIABLE):
        with contextlib.suppress(OSError):
            open(path, "wb").close()
        while os.path.exists(path):
            time.sleep(POLL_INTERVAL_S)


def encode_hello(service: Service, state: InstanceState) -> bytes:
    # A failover has no source that could cut a subscription.
    flags = CHECKPOINTS_FLAG if service.supports_replicas and not state.subscriptions else 0
    for name, flag in HANDLER_FLAGS.items():
        method = getattr(service, name, None)
        if getattr(method, "__func__", method) not in (None, getattr(Service, name)):
            flags |= flag
    settings: dict[str, object] = dict(service.get_settings())
    if service._rollout_option:
        flags |= IMAGE_FLAG | (ALLOWS_ROLLOUTS_FLAG if service._allows_rollouts else 0)
        settings["rollout_option"] = service._rollout_option
    payload = encode_ids([PROTOCOL_VERSION, flags]) + json.dumps(settings).encode()
    return encode_frame(Reply.HELLO, PROTOCOL_VERSION, payload)


class Connection(asyncio.BufferedProtocol):
    """Collects input into whole frames, and writes the frames of one batch of events together."""

    _transport: asyncio.Transport
    # Output bypasses the transport, whose buffer only the event loop can write.
    _socket: socket.socket
    _dispatcher: Dispatcher
    _hello: bytes

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._result: asyncio.Future[None] = self._loop.create_future()
        # A plain `Protocol` would allocate this much for each read.
        self._read_buffer = memoryview(bytearray(256 << 10))
        self._is_flush_due = False
        self._chunks: list[bytes] = []
        self._missing_bytes = 0  # Until the first frame in `_chunks` is complete.
        self._output = bytearray()
        self._is_write_blocked = False
        self._state = InstanceState(self._write_frame)
        self._state.drain_output = self._drain_output
        # The restore, activation or stop that the frames in `_chunks` wait for.
        self._blocking_task: asyncio.Task[None] | None = None

    async def run_service(self, create_service: ServiceFactory, path: str) -> None:
        context = Context(self._state)
        service: Service = await resolve_result(create_service(context), "create_service")
        self._dispatcher = Dispatcher(service, context, self._state)
        self._hello = encode_hello(service, self._state)
        if path.startswith(TCP_PREFIX):  # asyncio sets TCP_NODELAY.
            host, _, port = path.removeprefix(TCP_PREFIX).rpartition(":")
            await self._loop.create_connection(lambda: self, host, int(port))
        else:
            await self._loop.create_unix_connection(lambda: self, path)
        try:
            await self._result
        finally:
            self._flush_output()
            self._loop.remove_writer(self._socket)
            self._socket.close()
            self._transport.abort()
            if self._blocking_task:
                self._blocking_task.cancel()
            self._dispatcher.stop_service()
            self._state.rejects_commands = True
            self._state.discard_deferred_commands()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._socket = socket.socket(fileno=os.dup(transport.get_extra_info("socket").fileno()))
        self._socket.setblocking(False)
        self._write_frame(self._hello)

    def connection_lost(self, error: Exception | None) -> None:
        if not self._state.has_stopped:
            self._set_result(error or ConnectionError("the sidecar closed its socket"))

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._read_buffer

    def buffer_updated(self, nbytes: int) -> None:
        data = self._read_buffer[:nbytes].tobytes()
        self._chunks.append(data)
        self._missing_bytes -= len(data)
        if self._blocking_task:
            self._transport.pause_reading()
        elif self._missing_bytes <= 0:
            self._dispatch_frames()

    def _dispatch_frames(self) -> None:
        data, self._is_flush_due = b"".join(self._chunks), True
        try:
            offset, step = self._dispatcher.dispatch_frames(data)
        except SERVICE_ERRORS as error:
            self._set_result(error)
            return
        rest = data[offset:]
        self._chunks = [rest] if rest else []
        payload_bytes = HEADER.unpack_from(rest)[0] if len(rest) >= HEADER.size else 0
        if payload_bytes > MAX_PAYLOAD_BYTES:
            self._set_result(
                ValueError(f"payload length {payload_bytes} exceeds {MAX_PAYLOAD_BYTES}")
            )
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
        if not self._is_flush_due:
            self._is_flush_due = True
            self._loop.call_soon(self._flush_output)
        self._output += frame

    def _flush_output(self) -> None:
        self._is_flush_due = False
        if self._socket.fileno() < 0 or not self._output:
            return
        try:
            del self._output[: self._socket.send(self._output, socket.MSG_NOSIGNAL)]
        except BlockingIOError:
            pass
        except OSError:  # The transport reports the closed socket.
            self._output.clear()
        if self._output and not self._is_write_blocked:
            self._loop.add_writer(self._socket, self._flush_output)
        elif self._is_write_blocked and not self._output:
            self._loop.remove_writer(self._socket)
        self._is_write_blocked = bool(self._output)

    def _drain_output(self) -> None:
        poller = select.poll()
        poller.register(self._socket, select.POLLOUT)
        while self._output:
            poller.poll()
            self._flush_output()
        # An exit with unread input resets a TCP socket, which discards its queued output.
        deadline = time.monotonic() + self._state.timeouts.stop_s
        while self._count_unacknowledged_bytes() and time.monotonic() < deadline:
            time.sleep(POLL_INTERVAL_S)

    def _count_unacknowledged_bytes(self) -> int:
        if self._socket.family == socket.AF_UNIX:
            return 0
        return int.from_bytes(fcntl.ioctl(self._socket, termios.TIOCOUTQ, bytes(4)), sys.byteorder)

    def _set_result(self, error: BaseException | None) -> None:
        if self._result.done():
            return
        if error is None:
            self._result.set_result(None)
        else:
            self._result.set_exception(error)
