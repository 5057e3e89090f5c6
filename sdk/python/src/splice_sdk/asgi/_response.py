"""Turns the response events of ASGI into commands."""

import asyncio

from .._context import Context
from ._scope import AsgiEvent, ClientDisconnectedError
from ._window import REQUEST_BYTES, SendWindow


class Response:
    def __init__(self, context: Context, stream: int, window: SendWindow) -> None:
        self.has_started = False
        self.ended = asyncio.Event()
        self._context = context
        self._stream = stream
        self._window = window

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
            # The sidecar chooses the coding, and refuses this header beside `Content-Length`.
            headers = [
                (name, value)
                for name, value in event.get("headers", ())
                if (name.lower(), value.strip().lower()) != (b"transfer-encoding", b"chunked")
            ]
            self._context.start_response(self._stream, event["status"], headers)
            self.has_started = True

    def detach_stream(self) -> None:
        self.ended.set()
        self._window.handle_close()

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
            piece, body = body[:REQUEST_BYTES], body[REQUEST_BYTES:]
            self._context.send(self._stream, piece)
            self._window.unconfirmed_bytes += len(piece)
            await self._window.wait_for_space()
            if self.ended.is_set():
                raise ClientDisconnectedError(f"the client of stream {self._stream} has left")
