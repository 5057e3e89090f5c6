"""The phase of an instance, and what becomes of its commands in each phase."""

import asyncio
import logging
from collections import OrderedDict
from collections.abc import Callable
from threading import get_ident
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from ._request_handler import RequestHandler

MAX_DEFERRED_BYTES = 64 << 20

logger = logging.getLogger("splice_sdk")


class NotActiveError(RuntimeError):
    """The service has stopped, or the operation cannot be deferred until it is active."""


class InstanceState:
    """What the runtime shares with the context."""

    def __init__(self, write_frame: Callable[[bytes], None]) -> None:
        self.write_frame = write_frame
        self.protocol_version = 1
        self.is_active = False
        self.has_stopped = False
        # Whether an inactive service's commands raise an error instead of being deferred.
        self.rejects_commands = False
        # Set while the service is active, and for good once it has stopped.
        self.settled = asyncio.Event()
        # The parts that the target lacks, oldest first. None while no move is under way.
        self.dirty_parts: OrderedDict[int, None] | None = None
        # Commands and `mark_dirty` calls while inactive. Each is evidence of a state change.
        self.inactive_operation_count = 0
        self.hold_count = 0
        # Set while `hold_count` is 0.
        self.holds_released = asyncio.Event()
        self.holds_released.set()
        # The unfinished asynchronous handler of each HTTP request, by stream.
        self.request_handlers: dict[int, RequestHandler] = {}
        self._deferred_commands = bytearray()
        self._thread_id = get_ident()

    def send_command(self, frame: bytes) -> None:
        if self.is_active and get_ident() == self._thread_id:
            self.write_frame(frame)
            return
        self.record_operation()
        if len(self._deferred_commands) > MAX_DEFERRED_BYTES:
            raise NotActiveError(f"deferred commands exceed {MAX_DEFERRED_BYTES} bytes")
        self._deferred_commands += frame

    def record_operation(self) -> None:
        self.check_thread()
        if not self.is_active:
            if self.rejects_commands:
                raise NotActiveError("the service is not active")
            self.inactive_operation_count += 1

    def check_thread(self) -> None:
        if get_ident() != self._thread_id:
            raise RuntimeError(
                "the context was used outside the event loop's thread; "
                "pass context.call(function) to asyncio.run_coroutine_threadsafe"
            )

    def activate_service(self) -> None:
        self.dirty_parts = None
        self.is_active = True
        self.settled.set()
        self.flush_deferred_commands()

    def freeze_service(self) -> None:
        self.is_active = False
        self.settled.clear()

    def stop_service(self) -> None:
        self.is_active = False
        self.has_stopped = True
        self.settled.set()

    def flush_deferred_commands(self) -> None:
        if self._deferred_commands:
            self.write_frame(bytes(self._deferred_commands))
            self._deferred_commands.clear()

    def discard_deferred_commands(self) -> None:
        if self._deferred_commands:
            logger.warning(
                "discarded %d bytes of commands from a background task while the service was not "
                "active, with that task's state changes; use context.call to wait instead",
                len(self._deferred_commands),
            )
            self._deferred_commands.clear()


class Hold:
    """Delays the snapshot until `release`, or the end of a `with` block."""

    def __init__(self, state: InstanceState) -> None:
        self._state: InstanceState | None = state
        state.hold_count += 1
        state.holds_released.clear()

    def release(self) -> None:
        """End the hold. A second call has no effect."""
        if state := self._state:
            state.check_thread()
            self._state = None
            state.hold_count -= 1
            if state.hold_count == 0:
                state.holds_released.set()

    def __enter__(self) -> "Hold":
        return self

    def __exit__(self, *_: object) -> None:
        self.release()
