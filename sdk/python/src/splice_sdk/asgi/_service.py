"""The service that runs an ASGI application. `Transfer` does its part of a rollout."""

from collections.abc import Awaitable, Iterable

from .._blockers import list_holds, wait_for_current_holds
from .._service import Service
from .._state import logger
from .._types import (
    CloseReason,
    Completion,
    HttpRequest,
    InstanceInfo,
    Message,
    Payload,
    Settings,
    StopReason,
)
from ._host import HostedOwner
from ._lifespan import Lifespan
from ._request import Request
from ._transfer import ROLLOUT_OPTION, Transfer
from ._unmanaged_subscriptions import check_no_subscription
from ._websocket import WebSocket

ERROR_CLOSE_CODES = {"message_too_large": 1009, "protocol_error": 1002}
SERVICE_RESTART_CODE = 1012
# Work of this age might not end within a pause.
SLOW_WORK_AGE_S = 0.1


class AsgiService(Service):
    supports_replicas = False
    _rollout_option = ROLLOUT_OPTION

    def __init__(self, transfer: Transfer, settings: Settings) -> None:
        super().__init__(transfer.host.library_context)
        self.host = transfer.host
        self._allows_rollouts = transfer.allows_rollouts
        self._transfer = transfer
        self._settings = settings
        self._lifespan = Lifespan(self.host)
        self._websockets = self.host.websockets
        self._requests = self.host.requests
        # From `handle_drain`, new requests wait in `Transfer.held_requests`.
        self._holds_requests = False
        self._timer_owner = HostedOwner(self.host)
        self._timer_owner.is_recovered = False

    async def start_application(self) -> None:
        if subscriptions := self.host.instance.subscriptions:
            subscriptions.handle_loss = self._handle_lost_subscription
        await self._lifespan.run_startup()
        self._transfer.state.record_initial_names()

    def get_settings(self) -> Settings:
        return self._settings

    def handle_websocket_upgrade(self, stream: int, request: HttpRequest) -> None:
        self._start_request(stream, request, None)

    def handle_http_request(self, stream: int, request: HttpRequest, body: bytes) -> None:
        self._start_request(stream, request, body)

    def handle_message(self, stream: int, message: Message) -> None:
        if websocket := self._websockets.get(stream):
            websocket.handle_message(message)

    def handle_close(self, stream: int, reason: CloseReason) -> None:
        if websocket := self._websockets.get(stream):
            code = ERROR_CLOSE_CODES.get(reason["name"]) or reason["code"] or 1006
            websocket.handle_close(code, reason["reason"])

    def handle_http_close(self, stream: int, reason: CloseReason) -> None:
        # uvicorn would have started a complete request whose client has since left. One that is
        # finished has got status 503 from the sidecar.
        held = self._transfer.held_requests.pop(stream, None)
        if held and held[1] is not None and reason["name"] != "finished":
            self._run_request(stream, held[0], held[1])
        if request := self._requests.get(stream):
            request.handle_close()
        self.handle_close(stream, reason)

    def handle_writable(self, stream: int) -> None:
        if client := self._websockets.get(stream) or self._requests.get(stream):
            client.window.handle_writable()

    def handle_timer(self, key: int) -> Completion:
        return self._timer_owner.run_function(self.host.timers.run_call, key)

    def list_parts(self) -> Iterable[int]:
        return self._transfer.list_parts()

    def snapshot_part(self, key: int) -> Payload | Awaitable[Payload | None] | None:
        return self._transfer.snapshot_part(key)

    def restore_part(self, key: int, part: bytes | None) -> Completion:
        return self._transfer.restore_part(key, part)

    async def snapshot(self) -> bytes:
        self._check_subscriptions()
        self.host.set_current(False)
        return await self._transfer.take_snapshot()

    async def restore(self, snapshot: bytes) -> None:
        await self._transfer.restore_snapshot(snapshot)

    async def handle_drain(self) -> None:
        """Stop new work, so that overlapping work ends. Slow handlers stop messages too."""
        self._check_subscriptions()
        instance = self.host.instance
        self._holds_requests = True
        await wait_for_current_holds(instance)
        slow_holds = set(list_holds(instance, SLOW_WORK_AGE_S))
        if slow_holds - set(list_holds(instance, instance.timeouts.blocking_age_s)):
            instance.withholds_input = True
            await wait_for_current_holds(instance)

    def handle_freeze(self) -> None:
        self._holds_requests = True
        for clients in (self._websockets, self._requests):
            for client in clients.values():
                client.window.wake_senders()

    def handle_abort(self) -> Completion:
        self._resume_application()
        return self._lifespan.run_function(self._transfer.hooks.handle_abort)

    async def handle_activate(self, instance: InstanceInfo) -> None:
        self.host.set_current(True)
        await self._lifespan.run_function(self._transfer.hooks.handle_activate, instance)
        self._resume_application()

    async def handle_stop(self, reason: StopReason) -> None:
        self.host.set_current(self.host.is_current and reason != "moved")
        try:
            await self._lifespan.run_shutdown()
        except RuntimeError:
            if reason != "moved":
                raise
            logger.exception("the lifespan's shutdown failed")

    def _check_subscriptions(self) -> None:
        if not self.host.instance.subscriptions:
            check_no_subscription(ROLLOUT_OPTION)

    def _start_request(self, stream: int, head: HttpRequest, body: bytes | None) -> None:
        """An upgrade has no `body`."""
        if self._holds_requests:
            self._transfer.held_requests[stream] = head, body
        elif body is None:
            self._websockets[stream] = WebSocket(self.host, stream, head, is_recovered=False)
            self._websockets[stream].start_endpoint()
        else:
            self._run_request(stream, head, body)

    def _run_request(self, stream: int, head: HttpRequest, body: bytes) -> None:
        is_repeated = stream in self._transfer.repeated_streams
        request = self._requests[stream] = Request(self.host, stream, head, body, is_repeated)
        request.task.add_done_callback(lambda _: self._requests.pop(stream))

    def _handle_lost_subscription(self, stream: int) -> None:
        if websocket := self._websockets.get(stream):
            websocket.close_stream(SERVICE_RESTART_CODE)

    def _resume_application(self) -> None:
        self._holds_requests = False
        self.host.set_current(True)
        self.host.instance.set_input_withheld(False)
        for websocket in self._websockets.values():
            websocket.wake_endpoint()
        requests, self._transfer.held_requests = self._transfer.held_requests, {}
        for stream, (head, body) in requests.items():
            self._start_request(stream, head, body)
