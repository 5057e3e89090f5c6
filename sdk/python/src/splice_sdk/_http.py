"""Turns HTTP events into calls of the service."""

import json
from collections.abc import Callable
from functools import partial

from ._awaiting import SERVICE_ERRORS, get_awaitable
from ._context import Context
from ._encoding import encode_frame
from ._frames import Event
from ._request_handler import RequestHandler, check_handler_result
from ._service import Service
from ._state import InstanceState


class HttpEvents:
    def __init__(
        self,
        service: Service,
        context: Context,
        state: InstanceState,
        fail_stream: Callable[[int], None],
    ) -> None:
        self._service = service
        self._context = context
        self._state = state
        self._fail_stream = fail_stream

    def handle_request(self, event: Event, stream: int, payload: bytes) -> object:
        """Return what the stream's later events must wait for, if anything."""
        body_index = 4 + int.from_bytes(payload[:4], "little")
        request = json.loads(payload[4:body_index])
        try:
            if event == Event.WEBSOCKET_UPGRADE:
                result = self._service.handle_websocket_upgrade(stream, request)
            else:
                result = self._service.handle_http_request(stream, request, payload[body_index:])
            if (awaitable := get_awaitable(result)) is None:
                check_handler_result(result)
                return None
        except SERVICE_ERRORS:
            self._context.respond(stream, 500)
            raise
        frame, handlers = encode_frame(event, stream, payload), self._state.request_handlers
        handler = RequestHandler(
            self._state, stream, frame, awaitable, partial(self._fail_request, stream)
        )
        handlers[stream] = handler
        handler.task.add_done_callback(lambda _: handlers.pop(stream))
        return handler.unblocked.wait()

    def handle_close(self, stream: int, reason: bytes) -> object:
        self.end_request(stream)
        return self._service.handle_http_close(stream, json.loads(reason))

    def end_request(self, stream: int) -> None:
        if handler := self._state.request_handlers.get(stream):
            handler.end_request()

    def _fail_request(self, stream: int) -> None:
        """The sidecar applies the status if the request is unanswered, and otherwise the reset."""
        self._context.respond(stream, 500)
        if self._state.request_handlers[stream].frame:
            self._fail_stream(stream)
        else:
            self._context.reset(stream)
