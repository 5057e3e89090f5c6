"""What the WebSocket endpoints of one service share."""

import asyncio
import contextlib
from typing import TYPE_CHECKING, Any

from .._context import Context
from .._state import Hold
from ._scope import Application

if TYPE_CHECKING:
    from ._websocket import WebSocket


class Endpoints:
    """Holds the move while any endpoint is busy, that is, not waiting in `receive`."""

    def __init__(self, context: Context, app: Application, lifespan_state: dict[str, Any]) -> None:
        self.context = context
        self.app = app
        self.lifespan_state = lifespan_state
        self.websockets: dict[int, WebSocket] = {}
        self.busy: set[WebSocket] = set()
        # Whether `receive` waits although it has input, which it does throughout a move's pause.
        self.withholds_input = False
        self._hold: Hold | None = None
        self._idle = asyncio.Event()

    def mark_busy(self, websocket: "WebSocket") -> None:
        self.busy.add(websocket)
        if self._hold is None and self.context.is_active:
            self._hold = self.context.hold()

    def mark_idle(self, websocket: "WebSocket") -> None:
        self.busy.discard(websocket)
        if not self.busy:
            self._idle.set()
            if self._hold:
                self._hold.release()
                self._hold = None

    def remove_websocket(self, websocket: "WebSocket") -> None:
        self.websockets.pop(websocket.stream, None)
        if self.context.is_active:
            self.context.mark_dirty(websocket.stream)
        self.mark_idle(websocket)

    async def wait_until_idle(self, timeout_s: float) -> None:
        if self.busy:
            self._idle.clear()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._idle.wait(), timeout_s)
