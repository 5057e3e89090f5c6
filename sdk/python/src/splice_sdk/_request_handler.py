"""The asynchronous handler of one HTTP request, which a move can restart while it waits."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from ._awaiting import SERVICE_ERRORS, raise_if_cancelled, resolve_result
from ._encoding import encode_frame
from ._frames import Command
from ._state import Hold, InstanceState, logger

T = TypeVar("T")


class RequestHandler:
    """Holds the snapshot back while the handler runs, except within `wait_restartable`."""

    def __init__(
        self,
        state: InstanceState,
        stream: int,
        frame: bytes,
        result: Awaitable[object],
        fail_request: Callable[[], None],
    ) -> None:
        # The event that starts this handler again on a target.
        self.frame = frame
        # Set when the stream's later events may run: at the handler's end, or at its first wait.
        self.unblocked = asyncio.Event()
        self._state = state
        self._stream = stream
        self._hold = Hold(state, f"the request handler of stream {stream}", self._interrupt_request)
        self._hold.is_event_work = True
        self._hold.acquire()
        self._is_waiting = False
        self._has_request_ended = False
        self.task = asyncio.Task(self._run_handler(result, fail_request))  # Never starts eagerly.

    async def wait_restartable(self, awaitable: Awaitable[T]) -> T:
        if self._is_waiting:
            raise RuntimeError("the handler is already in wait_restartable")
        self._hold.release()
        self._is_waiting = True
        self.unblocked.set()
        if self._has_request_ended:
            self.task.cancel()
        try:
            return await awaitable
        finally:
            await self._resume_handler()

    def end_request(self) -> None:
        """Cancel the current wait, or the next."""
        self._has_request_ended, self.frame = True, b""
        if self._is_waiting:
            self.task.cancel()

    def _interrupt_request(self) -> None:
        self._state.send_command(encode_frame(Command.INTERRUPT, self._stream))
        self.frame = b""
        self.task.cancel()

    async def _resume_handler(self) -> None:
        # A timeout around the wait cancels it, and must not run service code after the snapshot.
        is_cancelled = False
        while not self._state.settled.is_set():
            try:
                await self._state.settled.wait()
            except asyncio.CancelledError:
                is_cancelled = True
        if not self.task.done():
            self._is_waiting = False
            self._hold.acquire()
        if self._state.has_stopped:
            self.task.cancel()
        if is_cancelled or self._state.has_stopped:
            raise asyncio.CancelledError

    async def _run_handler(
        self, result: Awaitable[object], fail_request: Callable[[], None]
    ) -> None:
        try:
            check_handler_result(await resolve_result(result, None))
        except SERVICE_ERRORS:
            raise_if_cancelled()
            logger.exception("the service failed on an HTTP request")
            fail_request()
        finally:
            self.unblocked.set()
            self._hold.release()


def check_handler_result(result: object) -> None:
    if result is not None:
        raise TypeError(f"the handler returned {result!r:.200}; call context.respond instead")
