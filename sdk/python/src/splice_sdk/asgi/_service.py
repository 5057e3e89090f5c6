"""The service that runs an ASGI application. Each accepted WebSocket is a part."""

import asyncio
import inspect
import pickle
from collections.abc import Awaitable, Callable, Collection, Iterable
from typing import Any

from .._awaiting import resolve_result
from .._blockers import POLL_INTERVAL_S, list_holds, wait_for_current_holds
from .._encoding import encode_payload
from .._owner import OWNER
from .._service import Service
from .._state import MoveRefusedError, logger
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
from . import _engine_io
from ._anchors import Anchors
from ._code import Position, list_names
from ._declared_state import DeclaredState
from ._fastapi import can_route_ahead
from ._feeds import Feeds, describe_feed
from ._globals import Globals
from ._hooks import Hooks
from ._host import APPLICATION_PART_BIT, Host, HostedOwner, encode_part_key
from ._lifespan import Lifespan
from ._pickling import decode_snapshot, encode_snapshot
from ._recovery import EARLY_TIMEOUT_S, TIMEOUT_S, Recovery, suspend_garbage_collection
from ._request import Request
from ._variables import compute_checksums
from ._waits import FEED_CAUSE
from ._websocket import WebSocket

# Version 1 lacks the keys after "inputs".
SNAPSHOT_VERSION = 2
ERROR_CLOSE_CODES = {"message_too_large": 1009, "protocol_error": 1002}
# Work of this age might not end within a pause.
SLOW_WORK_AGE_S = 0.1
# The pause waits this long for tasks that poll a queue.
QUEUE_TIMEOUT_S = 0.3
# After a move, a shutdown may wait for the lifespan's tasks. They are cancelled after this time.
SHUTDOWN_DELAY_S = 0.1


class AsgiService(Service):
    supports_replicas = False
    # Its `handle_freeze` checks the endpoints, which must not run any more afterwards.
    _is_adapter = True

    def __init__(
        self, host: Host, settings: Settings, state: object, hooks: Hooks, restarts_ahead: bool
    ) -> None:
        super().__init__(host.library_context)
        self._host = host
        self._settings = settings
        self._state = DeclaredState(state)
        self._anchors = Anchors(state, hooks)
        self._hooks = hooks
        self._globals: Globals | None = None
        self._restarts_ahead = restarts_ahead
        self._lifespan = Lifespan(host)
        self._websockets = host.websockets
        self._requests: dict[int, Request] = {}
        # From `handle_drain`, new requests wait here and move. An upgrade has no body.
        self._held_requests: dict[int, tuple[HttpRequest, bytes | None]] = {}
        self._holds_requests = False
        # The requests that an earlier process has started.
        self._repeated_streams: set[int] = set()
        self._recovery: Recovery | None = None
        # The owner of timers and hooks, but for the tasks of a snapshot or restore.
        self._timer_owner, self._transfer_owner = HostedOwner(host), HostedOwner(host)
        self._timer_owner.is_recovered, self._transfer_owner.create_task = False, None

    async def start_application(self) -> None:
        if subscriptions := self._host.instance.subscriptions:
            subscriptions.handle_loss = self._interrupt_websocket
        await self._lifespan.run_startup()
        self._state.record_initial_names()
        _engine_io.track_servers()

    def track_process(
        self, local_variables: Collection[str], ignored_feeds: Collection[str]
    ) -> None:
        """Cover modules and threads too. This must be the only service of its process."""
        self._globals = Globals(self._host, self._anchors, self._hooks, local_variables)
        self._host.tasks.feeds = Feeds(ignored_feeds, self._globals.namespaces.expand_names)
        self._host.tasks.feeds.observe_loop()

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
        held = self._held_requests.pop(stream, None)
        if held and held[1] is not None and reason["name"] != "finished":
            self._run_request(stream, held[0], held[1])
        if request := self._requests.get(stream):
            request.handle_close()
        self.handle_close(stream, reason)

    def handle_writable(self, stream: int) -> None:
        if websocket := self._websockets.get(stream):
            websocket.window.handle_writable()
        elif request := self._requests.get(stream):
            request.window.handle_writable()

    def handle_timer(self, key: int) -> Completion:
        return run_as(self._timer_owner, self._host.timers.run_call, key)

    def list_parts(self) -> Iterable[int]:
        if self._restarts_ahead and self.context.is_move_forced:
            self._interrupt_unpicklable()
        return [*self._websockets, *map(encode_part_key, self._hooks.list_parts())]

    def snapshot_part(self, key: int) -> Payload | Awaitable[Payload | None] | None:
        if key & APPLICATION_PART_BIT:
            key ^= APPLICATION_PART_BIT
            return run_as(self._transfer_owner, self._hooks.snapshot_part, key)
        websocket = self._websockets.get(key)
        if not websocket or not websocket.is_accepted or websocket.is_interrupted:
            return None
        websocket.has_plain_parameters = can_route_ahead(self._host.app, websocket.scope)
        # These fill their caches ahead of the pause.
        websocket.find_position()
        websocket.reads_only_parameters()
        early_state = websocket.get_own_state() if self._restarts_ahead else {}
        return pickle.dumps((websocket.request, websocket.is_reader, early_state))

    def restore_part(self, key: int, part: bytes | None) -> Completion:
        if key & APPLICATION_PART_BIT:
            key ^= APPLICATION_PART_BIT
            return run_as(self._transfer_owner, self._hooks.restore_part, key, part)
        if part is None:
            self._remove_staged_websocket(key)
            return None
        request, is_reader, early_state = pickle.loads(part)
        if key not in self._websockets:
            self._websockets[key] = WebSocket(self._host, key, request, is_recovered=True)
        websocket = self._websockets[key]
        websocket.is_reader = is_reader
        if websocket.task:
            return None
        if self._restarts_ahead:
            if is_reader:
                websocket.set_own_state(early_state)
                websocket.start_endpoint()
        elif can_route_ahead(self._host.app, websocket.scope):
            websocket.route_ahead()
        return None

    def find_move_blocker(self) -> str | None:
        feeds = self._host.tasks.feeds
        if self._globals and not self._host.instance.withholds_input:
            self._globals.record_lazy_tables()
        codes = feeds.list_feeds() if feeds else []
        return _engine_io.find_blocker() or (describe_feed(codes[0]) if codes else None)

    async def handle_drain(self) -> None:
        """Stop new work, so that overlapping work ends. Slow handlers or force stop messages."""
        instance = self._host.instance
        if self._globals:
            await self._globals.prepare_capture()
        self._holds_requests = True
        await self._host.tasks.wait_for_callbacks()
        await wait_for_current_holds(instance)
        slow_holds = set(list_holds(instance, SLOW_WORK_AGE_S))
        old_holds = set(list_holds(instance, instance.timeouts.blocking_age_s))
        if instance.is_move_forced or slow_holds - old_holds:
            instance.withholds_input = True
            await wait_for_current_holds(instance)
        if self._host.tasks.start_deferring_calls():
            await wait_for_current_holds(instance)

    async def handle_freeze(self) -> None:
        self._holds_requests = True
        self._host.tasks.start_deferring_calls()
        await self._check_feeds()
        await self._wait_for_polled_queues()
        for websocket in self._websockets.values():
            websocket.window.wake_senders()
            if not websocket.is_racing_feed():
                continue
            if not self.context.is_move_forced:
                raise MoveRefusedError(f"the endpoint of {websocket.describe()} {FEED_CAUSE}")
            websocket.interrupt_endpoint()
        if self.context.is_move_forced:
            self._interrupt_unpicklable()
            await _engine_io.close_sessions()
            for websocket in list(self._websockets.values()):
                if _engine_io.is_session_path(websocket.request["path"]):
                    websocket.interrupt_endpoint()

    def handle_abort(self) -> Completion:
        self._resume_application()
        return run_as(self._lifespan, self._hooks.handle_abort)

    async def snapshot(self) -> bytes:
        self._host.tasks.set_running(False)
        self._host.tasks.has_snapshot = True
        if not self.context.is_move_forced:
            for record, name in self._host.tasks.list_unread_queues():
                raise MoveRefusedError(f"{record.description} has not emptied its queue `{name}`")
        application = await run_as(self._transfer_owner, self._hooks.snapshot)
        with suspend_garbage_collection():
            return self._encode_snapshot(application)

    def _encode_snapshot(self, application: Payload) -> bytes:
        host = self._host
        websockets = [
            it for it in self._websockets.values() if it.is_accepted and not it.is_interrupted
        ]
        requests = {
            stream: (it.head, it.body) for stream, it in self._requests.items() if it.is_repeatable
        }
        ended = {stream for stream, it in self._websockets.items() if it.is_interrupted}
        pending_work = [it for it in host.tasks.list_pending_work() if it[1] not in ended]
        if host.tasks.feeds:
            pending_work += ((name, 0) for name in host.tasks.feeds.list_scheduled_functions())
        snapshot = {
            "version": SNAPSHOT_VERSION,
            **self._state.export_fields(),
            "requests": [(stream, *it) for stream, it in (requests | self._held_requests).items()],
            "repeated_streams": set(requests),
            "states": {it.stream: it.get_own_state() for it in websockets},
            "inputs": {it.stream: exported for it in websockets if (exported := it.export_input())},
            "application": encode_payload(application),
            "timers": (host.timers.last_key, host.timers.calls),
            "positions": {
                it.stream: position
                for it in websockets
                if not self._restarts_ahead and (position := it.find_position())
            },
            "variables": {
                it.stream: checksums
                for it in websockets
                if it.is_reader
                and not it.reads_only_parameters()
                and (checksums := compute_checksums(it.list_frames(), it.find_owner))
            },
            "pending_work": pending_work,
            "task_names": {record.name for record in host.tasks.records.values()},
            "is_forced": self.context.is_move_forced,
            "has_globals": bool(self._globals),
        }
        if self._globals:
            state_values = self._state.get_items().values()
            snapshot["random_checksums"] = self._globals.find_changes(state_values)
            snapshot["permits"] = self._globals.read_permits()
        return encode_snapshot(
            snapshot, self._anchors, self._globals.capture_changes if self._globals else None
        )

    async def restore(self, snapshot: bytes) -> None:
        host = self._host
        with suspend_garbage_collection():
            restored, unpickler = decode_snapshot(snapshot, self._anchors)
            capture = unpickler.load() if restored.get("has_globals") else None
        if restored["version"] not in (1, SNAPSHOT_VERSION):
            raise ValueError(f"unknown snapshot version {restored['version']}")
        for stream in self._websockets.keys() - restored["states"].keys():
            self._remove_staged_websocket(stream)
        await host.wait_until_settled(TIMEOUT_S)
        if host.unsettled or len(restored["states"]) != len(self._websockets):
            raise RuntimeError("an endpoint that was restarted ahead has not reached `receive`")
        # No endpoint may broadcast before all of them have registered their connections.
        self._holds_requests = host.instance.withholds_input = True
        self._apply_snapshot(restored)
        if "application" in restored:
            await run_as(self._transfer_owner, self._hooks.restore, restored["application"])
        positions: dict[int, Position] = restored.get("positions", {})
        is_forced = restored.get("is_forced", True)
        random_checksums = restored.get("random_checksums", {})
        self._recovery = Recovery(
            host,
            positions,
            restored.get("variables", {}),
            restored.get("pending_work", []),
            lambda: (
                self._globals.apply_changes(capture, unpickler, is_forced, random_checksums)
                + self._globals.list_lost_permits(restored.get("permits", {}))
                if self._globals and capture
                else []
            ),
            self._globals.merge_late_variables if self._globals else lambda: asyncio.sleep(0),
        )
        # The endpoints' output follows the activation.
        with host.instance.allow_deferred_commands():
            await self._recovery.restart_early(is_forced, self._is_started_by_hook)

    def _is_started_by_hook(self, name: str) -> bool:
        """Return whether `handle_activate` may start the task or callback `name`."""
        hook = type(self._hooks).handle_activate
        if hook is Hooks.handle_activate or not self._globals:
            return hook is not Hooks.handle_activate
        names = self._globals.namespaces.expand_names(list_names(inspect.unwrap(hook).__code__))
        return not {*names, "handle_activate"}.isdisjoint(name.split("."))

    async def handle_activate(self, instance: InstanceInfo) -> None:
        recovery, self._recovery = self._recovery, None
        if recovery:
            await recovery.restart_rest()
        self._host.tasks.set_running(True)
        self._lifespan.is_starting = True
        await run_as(self._lifespan, self._hooks.handle_activate, instance)
        self._lifespan.is_starting = False
        if recovery:
            await self._host.wait_until_settled(EARLY_TIMEOUT_S)
            recovery.close_faulty_connections()
        self._resume_application()

    async def handle_stop(self, reason: StopReason) -> None:
        tasks = self._host.tasks
        tasks.set_running(reason != "moved" and tasks.is_running)
        if not tasks.is_running:
            self._host.loop.call_later(SHUTDOWN_DELAY_S, tasks.cancel_lifespan_tasks)
        try:
            await self._lifespan.run_shutdown()
        except RuntimeError:
            if reason != "moved":
                raise
            # The error would unwind the endpoints, whose clients are still connected.
            logger.exception("the lifespan's shutdown failed")

    async def _wait_for_polled_queues(self) -> None:
        deadline = self._host.loop.time() + QUEUE_TIMEOUT_S
        while (
            queues := self._host.tasks.list_unread_queues()
        ) and self._host.loop.time() < deadline:
            await asyncio.sleep(POLL_INTERVAL_S)
        for record, _ in queues if self.context.is_move_forced else ():
            record.owner.interrupt_client()

    async def _check_feeds(self) -> None:
        if not self._globals or not (feeds := self._host.tasks.feeds):
            return
        for code in await feeds.list_feeds_in_pause():
            if not self.context.is_move_forced:
                raise MoveRefusedError(describe_feed(code))
            logger.warning(
                "a forced move interrupts the clients of a feed: %s", describe_feed(code)
            )
            names = self._globals.list_container_names()
            for websocket in list(self._websockets.values()):
                if feeds.can_reach(code, websocket.list_all_frames(), names):
                    websocket.interrupt_endpoint()

    def _start_request(self, stream: int, head: HttpRequest, body: bytes | None) -> None:
        if self._holds_requests:
            self._held_requests[stream] = head, body
        elif body is None:
            self._websockets[stream] = WebSocket(self._host, stream, head, is_recovered=False)
            self._websockets[stream].start_endpoint()
        else:
            self._run_request(stream, head, body)

    def _run_request(self, stream: int, head: HttpRequest, body: bytes) -> None:
        request = self._requests[stream] = Request(
            self._host, stream, head, body, stream in self._repeated_streams
        )
        request.task.add_done_callback(lambda _: self._requests.pop(stream))

    def _interrupt_websocket(self, stream: int) -> None:
        if websocket := self._websockets.get(stream):
            websocket.interrupt_endpoint()

    def _interrupt_unpicklable(self) -> None:
        """One connection's state must not fail the snapshot of a forced move."""
        for websocket in list(self._websockets.values()):
            try:
                pickle.dumps(websocket.get_own_state())
            except Exception as error:
                logger.warning("a forced move interrupts %s: %r", websocket.describe(), error)
                websocket.interrupt_endpoint()

    def _remove_staged_websocket(self, stream: int) -> None:
        if not (websocket := self._websockets.pop(stream, None)) or not websocket.task:
            return
        if websocket.is_started:
            self._host.unsettled.add(websocket)
            websocket.handle_close(1006, "")
        else:
            websocket.task.cancel()

    def _apply_snapshot(self, snapshot: dict[str, Any]) -> None:
        self._state.import_fields(snapshot)
        self._held_requests = {stream: (head, body) for stream, head, body in snapshot["requests"]}
        self._repeated_streams = snapshot.get("repeated_streams", set())
        self._host.timers.restore_calls(*snapshot.get("timers", (0, {})))
        self._host.tasks.persistent_names |= snapshot.get("task_names", set())
        for stream, state in snapshot["states"].items():
            websocket = self._websockets[stream]
            websocket.set_own_state(state)
            websocket.is_staged = False
        for stream, exported in snapshot["inputs"].items():
            self._websockets[stream].import_input(exported)

    def _resume_application(self) -> None:
        self._holds_requests = False
        self._host.instance.set_input_withheld(False)
        self._host.tasks.end_pause()
        self._host.tasks.set_running(True)
        for websocket in self._websockets.values():
            websocket.wake_endpoint()
        requests, self._held_requests = self._held_requests, {}
        for stream, (head, body) in requests.items():
            self._start_request(stream, head, body)


async def run_as(owner: HostedOwner, function: Callable[..., object], *arguments: object) -> Any:
    """Run application code that no endpoint or task has called."""
    token = OWNER.set(owner)
    try:
        return await resolve_result(function(*arguments), None)
    finally:
        OWNER.reset(token)
