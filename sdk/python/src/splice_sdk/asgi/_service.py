"""The service that runs an ASGI application. Each accepted WebSocket is a part."""

import asyncio
import contextlib
import gc
import pickle
import time
from collections.abc import Iterable, Iterator, MutableMapping
from typing import Any

from .._context import Context
from .._service import Service
from .._state import logger
from .._types import CloseReason, HttpRequest, InstanceInfo, Message, StopReason
from ._endpoints import Endpoints
from ._lifespan import Lifespan
from ._request import Request
from ._scope import PENDING_WORK_TIMEOUT_S, Application, build_scope
from ._websocket import INTERNAL_ERROR_CODE, WebSocket

SNAPSHOT_VERSION = 1
RECOVERY_TIMEOUT_S = 5


class AsgiService(Service):
    def __init__(
        self,
        context: Context,
        app: Application,
        lifespan: Lifespan,
        state: object,
        restarts_ahead: bool,
    ) -> None:
        super().__init__(context)
        self.lifespan = lifespan
        self._state = get_state_items(state)
        # An object keeps the attributes that only a newer revision defines.
        self._is_state_mapping = self._state is state
        self._restarts_ahead = restarts_ahead
        self._endpoints = Endpoints(context, app, lifespan.state)
        self._websockets = self._endpoints.websockets
        self._requests: dict[int, Request] = {}
        self._repeated_requests: list[tuple[int, HttpRequest, bytes]] = []
        self._restored_snapshot: dict[str, Any] | None = None
        self._expiry_timer: asyncio.TimerHandle | None = None

    def handle_websocket_upgrade(self, stream: int, request: HttpRequest) -> None:
        self._websockets[stream] = WebSocket(self._endpoints, stream, request, is_recovered=False)
        self._websockets[stream].start_endpoint()

    def handle_message(self, stream: int, message: Message) -> None:
        if websocket := self._websockets.get(stream):
            websocket.handle_message(message)

    def handle_close(self, stream: int, reason: CloseReason) -> None:
        if websocket := self._websockets.get(stream):
            websocket.handle_close(reason["code"] or 1006, reason["reason"])

    def handle_http_request(self, stream: int, request: HttpRequest, body: bytes) -> None:
        self._requests[stream] = exchange = Request(self.context, stream, request, body)
        scope = build_scope("http", request, dict(self.lifespan.state))

        def remove_request(_: object) -> None:
            if self._requests.get(stream) is exchange:
                del self._requests[stream]

        exchange.start_application(self._endpoints.app, scope).add_done_callback(remove_request)

    def handle_http_close(self, stream: int, reason: CloseReason) -> None:
        if request := self._requests.get(stream):
            request.handle_close()
        self.handle_close(stream, reason)

    def handle_writable(self, stream: int) -> None:
        if request := self._requests.get(stream):
            request.response.writable.set()

    def list_parts(self) -> Iterable[int]:
        return self._websockets

    def snapshot_part(self, key: int) -> bytes | None:
        websocket = self._websockets.get(key)
        if not websocket or not websocket.is_accepted:
            return None
        early_state = websocket.get_own_state() if self._restarts_ahead else {}
        return pickle.dumps((websocket.request, websocket.is_reader, early_state))

    def restore_part(self, key: int, part: bytes | None) -> None:
        if part is None:
            if (websocket := self._websockets.pop(key, None)) and websocket.task:
                self._endpoints.mark_busy(websocket)
                websocket.handle_close(1006, "")
            return
        request, is_reader, early_state = pickle.loads(part)
        if key not in self._websockets:
            self._websockets[key] = WebSocket(self._endpoints, key, request, is_recovered=True)
        websocket = self._websockets[key]
        websocket.is_reader = is_reader
        if self._restarts_ahead and is_reader and not websocket.task:
            websocket.set_own_state(early_state)
            websocket.start_endpoint()

    def handle_freeze(self) -> None:
        self._endpoints.withholds_input = True
        # One that became busy during an earlier, aborted pause has no hold yet.
        for websocket in self._endpoints.busy:
            self._endpoints.mark_busy(websocket)
        self._expire_pending_work()

    def handle_abort(self) -> None:
        if self._expiry_timer:
            self._expiry_timer.cancel()
        self._resume_input(self._websockets)

    def snapshot(self) -> bytes:
        websockets = self._websockets.items()
        return pickle.dumps(
            {
                "version": SNAPSHOT_VERSION,
                "state": dict(self._state),
                "requests": self._repeated_requests,
                "states": {stream: websocket.get_own_state() for stream, websocket in websockets},
                "inputs": {
                    stream: exported
                    for stream, websocket in websockets
                    if (exported := websocket.export_input())
                },
            }
        )

    async def restore(self, snapshot: bytes) -> None:
        with suspend_garbage_collection():
            self._restored_snapshot = restored = pickle.loads(snapshot)
        if restored["version"] != SNAPSHOT_VERSION:
            raise ValueError(f"unknown snapshot version {restored['version']}")
        await self._endpoints.wait_until_idle(RECOVERY_TIMEOUT_S)
        if self._endpoints.busy or len(restored["states"]) != len(self._websockets):
            raise RuntimeError("an endpoint that was restarted ahead has not reached `receive`")

    async def handle_activate(self, instance: InstanceInfo) -> None:
        snapshot, self._restored_snapshot = self._restored_snapshot, None
        if snapshot is None:
            return
        # No endpoint may broadcast before all of them have registered their connections.
        self._endpoints.withholds_input = True
        # Queued just before the endpoints' first steps, so that no timer sees half of the state.
        asyncio.get_running_loop().call_soon(self._apply_snapshot, snapshot)
        with suspend_garbage_collection():
            for stream in snapshot["states"]:
                if not self._websockets[stream].task:
                    self._websockets[stream].start_endpoint()
            await asyncio.sleep(0)
        await self._endpoints.wait_until_idle(RECOVERY_TIMEOUT_S)
        for websocket in self._endpoints.busy:
            logger.error("the endpoint of stream %d did not reach `receive`", websocket.stream)
            websocket.close_stream(INTERNAL_ERROR_CODE)
        self._resume_input(snapshot["inputs"])

    async def handle_stop(self, reason: StopReason) -> None:
        await self.lifespan.run_shutdown()

    def _apply_snapshot(self, snapshot: dict[str, Any]) -> None:
        if self._is_state_mapping:
            self._state.clear()
        self._state.update(snapshot["state"])
        self._repeated_requests = snapshot["requests"]
        for stream, state in snapshot["states"].items():
            websocket = self._websockets[stream]
            websocket.set_own_state(state)
            websocket.is_staged = False
        for stream, exported in snapshot["inputs"].items():
            self._websockets[stream].import_input(exported)

    def _resume_input(self, streams: Iterable[int]) -> None:
        self._endpoints.withholds_input = False
        for stream in streams:
            if websocket := self._websockets.get(stream):
                websocket.wake_endpoint()
        requests, self._repeated_requests = self._repeated_requests, []
        for request in requests:
            self.handle_http_request(*request)

    def _expire_pending_work(self) -> None:
        """Stop waiting for long polls, endless responses and endpoints that only send."""
        if not self.context.is_active:
            return
        latest_start_time = time.monotonic() - PENDING_WORK_TIMEOUT_S
        for stream, request in list(self._requests.items()):
            if request.start_time <= latest_start_time and request.interrupt_if_safe():
                self._repeated_requests.append((stream, request.head, request.body))
        for websocket in list(self._endpoints.busy):
            is_sender = websocket.is_accepted and not websocket.is_reader
            if is_sender and websocket.start_time <= latest_start_time:
                self._endpoints.mark_idle(websocket)
        self._expiry_timer = asyncio.get_running_loop().call_later(
            PENDING_WORK_TIMEOUT_S / 20, self._expire_pending_work
        )


def get_state_items(state: object) -> MutableMapping[Any, Any]:
    if state is None:
        return {}
    if isinstance(state, MutableMapping):
        return state
    if not hasattr(state, "__dict__"):
        raise TypeError(f"state must be a dict or have attributes, not a {type(state).__name__}")
    return vars(state)


@contextlib.contextmanager
def suspend_garbage_collection() -> Iterator[None]:
    """A restore allocates only live objects, so each collection in it is wasted pause time."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()
