"""Turns HTTP events into calls of the service."""

import json
from collections.abc import Callable
from functools import partial

from ._awaiting import SERVICE_ERRORS, call_after, get_awaitable
from ._context import Context
from ._encoding import encode_frame
from ._frames import Event
from ._request_handler import RequestHandler, check_handler_result
from ._service import Service
from ._state import InstanceState


class HttpEvents:
    def __init__(self, service: Service, context: Context, state: InstanceState) -> None:
        self._service = service
        self._context = context
        self._state = state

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
        handle_close = partial(self._service.handle_http_close, stream, json.loads(reason))
        return self.call_after_request(stream, handle_close)

    def call_after_request(self, stream: int, function: Callable[[], object]) -> object:
        """End the request on `stream`, and call `function` once its handler has finished."""
        self._state.end_request(stream)
        handler = self._state.request_handlers.get(stream)
        if not handler or handler.task.done():
            return function()
        return call_after(handler.task, function)

    def _fail_request(self, stream: int) -> None:
        """The sidecar applies the status if the request is unanswered, and otherwise the reset."""
        self._context.respond(stream, 500)
        self._context.reset(stream)
