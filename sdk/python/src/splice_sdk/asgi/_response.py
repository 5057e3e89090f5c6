"""Turns the response events of ASGI into commands."""

import asyncio

from .._context import Context
from ._scope import AsgiEvent, ClientDisconnectedError

# After this much of a body, `send` waits until the client's backlog is empty.
WINDOW_BYTES = 256 << 10


class Response:
    def __init__(self, context: Context, stream: int) -> None:
        self.has_started = False
        self.ended = asyncio.Event()
        self.writable = asyncio.Event()
        self._context = context
        self._stream = stream
        self._window_bytes = WINDOW_BYTES

    async def send_event(self, event: AsgiEvent) -> None:
        if self.ended.is_set():
            raise ClientDisconnectedError(f"the request on stream {self._stream} has ended")
        expected_type = "http.response.body" if self.has_started else "http.response.start"
        if event["type"].removeprefix("websocket.") != expected_type:
            raise RuntimeError(f"expected the event {expected_type}, got {event['type']}")
        if self.has_started:
            await self._send_body(memoryview(event.get("body", b"")))
            if not event.get("more_body"):
                self._context.finish(self._stream)
                self.detach_stream()
        else:
            self._context.start_response(self._stream, event["status"], event.get("headers", ()))
            self.has_started = True

    def detach_stream(self) -> None:
        self.ended.set()
        self.writable.set()

    def fail_if_unfinished(self, status: int) -> None:
        if self.ended.is_set():
            return
        if self.has_started:
            self._context.reset(self._stream)
        else:
            self._context.respond(self._stream, status)
        self.detach_stream()

    async def _send_body(self, body: memoryview) -> None:
        while body:
            piece, body = body[: self._window_bytes], body[self._window_bytes :]
            self._context.send(self._stream, piece)
            self._window_bytes -= len(piece)
            if self._window_bytes == 0:
                self._window_bytes = WINDOW_BYTES
                self.writable.clear()
                self._context.request_writable(self._stream)
                await self.writable.wait()
                if self.ended.is_set():
                    raise ClientDisconnectedError(f"the client of stream {self._stream} has left")
