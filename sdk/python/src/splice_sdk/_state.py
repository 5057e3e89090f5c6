"""The phase of an instance, and what becomes of its commands in each phase."""

import asyncio
import contextlib
import logging
from collections import OrderedDict
from collections.abc import Callable, Iterator
from threading import get_ident
from time import monotonic
from typing import TYPE_CHECKING

from ._frames import Timeouts
from ._types import InstanceInfo

if TYPE_CHECKING:
    from ._request_handler import RequestHandler
    from ._subscriptions import Subscriptions

MAX_DEFERRED_BYTES = 64 << 20

logger = logging.getLogger("splice_sdk")


class NotActiveError(RuntimeError):
    """The service has stopped, or the operation cannot be deferred until it is active."""


class MoveRefusedError(Exception):
    """Raised by a method of a handover, it ends the move with this cause and without a retry."""


class InstanceState:
    """What the runtime shares with the context."""

    def __init__(self, write_frame: Callable[[bytes], None]) -> None:
        self.write_frame = write_frame
        # Blocks until the sidecar's socket has taken every frame.
        self.drain_output: Callable[[], None] = lambda: None
        # Gets each stream or connection that the service closes.
        self.discard_input: Callable[[int], None] = lambda _: None
        # Gets the key of each timer that the service cancels or replaces.
        self.discard_expiry: Callable[[int], None] = lambda _: None
        self.info: InstanceInfo | None = None
        self.is_finishing = False
        self.is_active = False
        self.has_stopped = False
        # Whether an inactive service's commands raise an error instead of being deferred.
        self.rejects_commands = False
        # Set while the service is active, and for good once it has stopped.
        self.settled = asyncio.Event()
        # The parts that the target lacks, oldest first. None while no move is under way.
        self.dirty_parts: OrderedDict[int, None] | None = None
        # The same for the replica. None while there is none.
        self.replica_dirty_parts: OrderedDict[int, None] | None = None
        # Commands and `mark_dirty` calls while inactive. Each is evidence of a state change.
        self.inactive_operation_count = 0
        # How often a task has returned from `asgi.wait_restartable`.
        self.restartable_step_count = 0
        self.is_move_forced = False
        # Whether the move must be refused if it would cost the service its replica.
        self.is_move_protected = False
        self.is_checkpoint_pending = False
        self.mark_dirty_count = 0
        # Set during the synchronous call of a client's or timer's handler.
        self.is_in_handler = False
        # The sidecar sets them in `Version`.
        self.timeouts = Timeouts()
        # From the start of a pause until its end, what reads input on its own must wait.
        self.withholds_input = False
        self.subscriptions: Subscriptions | None = None
        # With the time at which each began.
        self.holds: dict[Hold, float] = {}
        # Resolved when `holds` becomes empty.
        self.idle_waiter: asyncio.Future[None] | None = None
        # The unfinished asynchronous handler of each HTTP request, by stream.
        self.request_handlers: dict[int, RequestHandler] = {}
        # The open streams whose `Writable` has reported QUIC's `STOP_SENDING`.
        self.stopped_streams: set[int] = set()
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

    def end_request(self, stream: int) -> None:
        if handler := self.request_handlers.get(stream):
            handler.end_request()

    def record_operation(self) -> None:
        self.check_thread()
        if not self.is_active:
            if self.rejects_commands:
                raise NotActiveError("the service is not active")
            self.inactive_operation_count += 1

    @contextlib.contextmanager
    def allow_deferred_commands(self) -> Iterator[None]:
        """Within a restore, commands then wait for the activation instead of failing the move."""
        operation_count = self.inactive_operation_count
        try:
            yield
        finally:
            self.inactive_operation_count = operation_count

    def check_thread(self) -> None:
        if get_ident() != self._thread_id:
            raise RuntimeError(
                "the context was used outside the event loop's thread; "
                "pass context.call(function) to asyncio.run_coroutine_threadsafe"
            )

    def activate_service(self) -> None:
        self.is_active = True
        self.settled.set()
        self.flush_deferred_commands()

    def set_input_withheld(self, is_withheld: bool) -> None:
        self.withholds_input = is_withheld
        if self.subscriptions and not is_withheld:
            self.subscriptions.wake_readers()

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

    # A refusal names such a hold, because other holds may wait for it.
    blocks_others = False
    # Whether a client's or timer's event has started the work, so that withholding events ends it.
    is_event_work = False

    def __init__(
        self,
        state: InstanceState,
        cause: str = "a hold",
        interrupt: Callable[[], object] | None = None,
    ) -> None:
        """The hold starts released. `interrupt` ends its work in a forced move."""
        self.cause = cause
        self.interrupt = interrupt
        self._state = state

    def acquire(self) -> "Hold":
        """Start the hold. A second call has no effect."""
        if self not in (holds := self._state.holds):
            holds[self] = monotonic()
        return self

    def renew(self) -> None:
        """Start the hold again, for the next piece of work."""
        self._state.holds[self] = monotonic()

    def release(self) -> None:
        """End the hold. A second call has no effect."""
        state = self._state
        state.check_thread()
        state.holds.pop(self, None)
        if (waiter := state.idle_waiter) and not state.holds and not waiter.done():
            waiter.set_result(None)

    def __enter__(self) -> "Hold":
        return self

    def __exit__(self, *_: object) -> None:
        self.release()
