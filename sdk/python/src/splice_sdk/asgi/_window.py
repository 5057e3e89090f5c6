"""Backpressure: makes a sender wait while its client is behind."""

import asyncio
from time import monotonic

from .._context import Context
from .._state import Hold

# The sidecar is asked for a confirmation after this much output, and a sender waits at the limit.
REQUEST_BYTES = 64 << 10
LIMIT_BYTES = 256 << 10
# No confirmation arrives in a rollout's pause, so the work that the pause waits for gets more.
PAUSE_LIMIT_BYTES = 2 << 20
# Waits with a shorter gap count as one, so that an endless sender becomes a blocker.
CONGESTION_GAP_S = 0.05


class SendWindow:
    def __init__(self, context: Context, stream: int) -> None:
        # Output that may still be in the sidecar's backlog.
        self.unconfirmed_bytes = 0
        self._context = context
        self._stream = stream
        self._hold = Hold(context._state, f"a send to the slow client of stream {stream}")
        self._hold.blocks_others = True
        # When the sender's current series of waits began, and when its last wait ended.
        self._congestion_time = self._wait_end_time = 0.0
        self._requested_bytes = 0
        self._changed: asyncio.Event | None = None

    async def wait_for_space(self) -> None:
        """Call it after a send that has taken `unconfirmed_bytes` to `REQUEST_BYTES`."""
        state = self._context._state
        self._request_confirmation()
        while self.unconfirmed_bytes >= (
            PAUSE_LIMIT_BYTES if state.withholds_input else LIMIT_BYTES
        ):
            self._changed = self._changed or asyncio.Event()
            if monotonic() > self._wait_end_time + CONGESTION_GAP_S:
                self._congestion_time = monotonic()
            state.holds.setdefault(self._hold, self._congestion_time)
            with self._hold:
                await self._changed.wait()
            self._wait_end_time = monotonic()

    def handle_writable(self) -> None:
        self.unconfirmed_bytes -= self._requested_bytes
        self._requested_bytes = 0
        self._request_confirmation()
        self.wake_senders()

    def handle_close(self) -> None:
        self.unconfirmed_bytes = self._requested_bytes = 0
        self.wake_senders()

    def wake_senders(self) -> None:
        if self._changed:
            self._changed.set()
            self._changed = None

    def _request_confirmation(self) -> None:
        if not self._requested_bytes and self.unconfirmed_bytes >= REQUEST_BYTES:
            self._requested_bytes = self.unconfirmed_bytes
            self._context.request_writable(self._stream)
