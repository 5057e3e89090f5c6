"""Turns the sidecar's events into calls of the service, and answers the steps of a handover."""

import json
import logging
import time
from collections import OrderedDict
from collections.abc import Callable
from typing import Any

from ._context import Context, InstanceState
from ._frames import Event, Reply
from ._service import Service

# One slice of parts ends at either limit, which bounds the delay that copying adds for clients.
SLICE_BYTES = 128 << 10
SLICE_DURATION_S = 0.001

logger = logging.getLogger("splice_sdk")

Handler = Callable[[int, bytes], None]


class Dispatcher:
    def __init__(
        self,
        create_service: Callable[[Context], Service],
        write_frame: Callable[[int, int, bytes], None],
    ) -> None:
        self.has_stopped = False
        self._state = InstanceState()
        self._write_frame = write_frame
        self._context = Context(self._state, write_frame)
        self._service = create_service(self._context)
        # The failure of a handover step that has no reply. The next reply reports it.
        self._deferred_error: Exception | None = None
        self._handlers = {
            event: (handler, handle_error)
            for handlers, handle_error in [
                (self._build_stream_handlers(), self._reset_stream),
                (self._build_connection_handlers(), self._close_connection),
                (self._build_instance_handlers(), None),
                (self._build_part_handlers(), self._defer_error),
                (self._build_request_handlers(), self._reply_failed),
            ]
            for event, handler in handlers.items()
        }

    def dispatch_event(self, event: int, frame_id: int, payload: bytes) -> None:
        """Handle one event. One of an unknown type is ignored."""
        if entry := self._handlers.get(event):
            handler, handle_error = entry
            try:
                handler(frame_id, payload)
            except Exception as error:
                if handle_error is None:
                    raise
                logger.exception("the service failed on %s with id %d", Event(event).name, frame_id)
                handle_error(frame_id, error)

    def deactivate_permanently(self) -> None:
        self.has_stopped = True
        self._state.is_active = False
        self._state.settled.set()

    def _build_stream_handlers(self) -> dict[int, Handler]:
        service = self._service
        return {
            Event.OPEN: _decode_json_for(service.handle_open),
            Event.DATA: service.handle_data,
            Event.BINARY_MESSAGE: service.handle_message,
            Event.TEXT_MESSAGE: lambda stream, text: service.handle_message(stream, text.decode()),
            Event.FINISH: lambda stream, _: service.handle_finish(stream),
            Event.CLOSE: _decode_json_for(service.handle_close),
            Event.WRITABLE: lambda stream, _: service.handle_writable(stream),
            Event.STREAM_STATUS: _decode_json_for(service.handle_status),
            Event.STREAM_OPENED: lambda stream, token: service.handle_stream_opened(
                stream or None, int.from_bytes(token, "little")
            ),
        }

    def _build_connection_handlers(self) -> dict[int, Handler]:
        return {
            Event.CONNECTION_OPEN: _decode_json_for(self._service.handle_connection_open),
            Event.DATAGRAM: self._service.handle_datagram,
            Event.CONNECTION_CLOSE: _decode_json_for(self._service.handle_connection_close),
        }

    def _build_instance_handlers(self) -> dict[int, Handler]:
        return {
            Event.ACTIVATE: self._handle_activate,
            Event.STOP: self._handle_stop,
            Event.TIMER: lambda key, _: self._service.handle_timer(key),
            Event.RESUME: lambda *_: self._resume_service(),
        }

    def _build_part_handlers(self) -> dict[int, Handler]:
        return {
            Event.PING: lambda stream, _: self._write_frame(Reply.PONG, stream, b""),
            Event.PREPARE: lambda *_: self._mark_all_parts_dirty(),
            Event.PART: self._service.restore_part,
            Event.PART_REMOVED: lambda key, _: self._service.restore_part(key, None),
        }

    def _build_request_handlers(self) -> dict[int, Handler]:
        return {
            Event.COPY: lambda *_: self._copy_slice(),
            Event.FREEZE: lambda *_: self._freeze_service(),
            Event.SYNC: lambda *_: self._confirm_parts(),
            Event.RESTORE: lambda _, snapshot: self._restore_service(snapshot),
        }

    def _handle_activate(self, _: int, instance: bytes) -> None:
        self._resume_service()
        self._service.handle_activate(json.loads(instance))

    def _handle_stop(self, _: int, reason: bytes) -> None:
        self.deactivate_permanently()
        self._service.handle_stop(json.loads(reason))

    def _resume_service(self) -> None:
        self._deferred_error = None
        self._state.dirty_parts = None
        self._state.is_active = True
        self._state.settled.set()

    def _mark_all_parts_dirty(self) -> None:
        self._state.dirty_parts = OrderedDict.fromkeys(self._service.list_parts())

    def _copy_slice(self) -> None:
        self._raise_deferred_error()
        dirty_parts = self._state.dirty_parts
        copied_bytes, deadline = 0, time.monotonic() + SLICE_DURATION_S
        while dirty_parts:
            copied_bytes += self._copy_oldest_part(dirty_parts)
            if copied_bytes >= SLICE_BYTES or time.monotonic() >= deadline:
                break
        self._write_frame(Reply.COPIED, len(dirty_parts or ()), b"")

    def _freeze_service(self) -> None:
        self._state.is_active = False
        self._state.settled.clear()
        self._raise_deferred_error()
        while self._state.dirty_parts:
            self._copy_oldest_part(self._state.dirty_parts)
        self._write_frame(Reply.SNAPSHOT, 0, self._service.snapshot())

    def _confirm_parts(self) -> None:
        self._raise_deferred_error()
        self._write_frame(Reply.SYNCED, 0, b"")

    def _restore_service(self, snapshot: bytes) -> None:
        self._raise_deferred_error()
        self._service.restore(snapshot)
        self._write_frame(Reply.RESTORED, 0, b"")

    def _copy_oldest_part(self, dirty_parts: OrderedDict[int, None]) -> int:
        """Return the part's length."""
        key, _ = dirty_parts.popitem(last=False)
        part = self._service.snapshot_part(key)
        self._write_frame(Reply.PART_REMOVED if part is None else Reply.PART, key, part or b"")
        return len(part or b"")

    def _raise_deferred_error(self) -> None:
        if self._deferred_error is not None:
            raise self._deferred_error

    def _reset_stream(self, stream: int, _: Exception) -> None:
        self._context.reset(stream)

    def _close_connection(self, connection: int, _: Exception) -> None:
        self._context.close_connection(connection)

    def _defer_error(self, _: int, error: Exception) -> None:
        self._deferred_error = error

    def _reply_failed(self, _: int, error: Exception) -> None:
        self._write_frame(Reply.FAILED, 0, repr(error).encode())


def _decode_json_for(handler: Callable[[int, Any], None]) -> Handler:
    return lambda frame_id, payload: handler(frame_id, json.loads(payload))
