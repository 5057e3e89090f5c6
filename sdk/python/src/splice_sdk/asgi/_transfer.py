"""Transfers the connections and the declared state to another process. Each WebSocket is a part."""

import asyncio
import contextlib
import gc
import pickle
from collections.abc import Awaitable, Iterator
from typing import Any

from .._awaiting import run_queued_callbacks
from .._encoding import encode_payload
from .._state import MoveRefusedError
from .._types import Completion, HttpRequest, Payload
from ._declared_state import DeclaredState
from ._hooks import Hooks
from ._host import APPLICATION_PART_BIT, Host, HostedOwner, encode_part_key
from ._pickling import decode_snapshot, encode_snapshot
from ._previous_release import is_from_previous_release, list_undeclared_names
from ._websocket import WebSocket

SNAPSHOT_VERSION = 2
ROLLOUT_OPTION = "allows_rollouts=True to asgi.run"
# The restarts may take this multiple of `interrupt_s`, which is 80% of the freeze timeout.
RESTART_TIMEOUT_FACTOR = 2


class Transfer:
    def __init__(
        self, host: Host, state: object, hooks: Hooks, allows_rollouts: bool, restarts_ahead: bool
    ) -> None:
        self.host = host
        self.state = DeclaredState(state)
        self.hooks = hooks
        self.allows_rollouts = allows_rollouts
        # The requests that have yet to start in this process. An upgrade has no body.
        self.held_requests: dict[int, tuple[HttpRequest, bytes | None]] = {}
        # Those that an earlier process has started.
        self.repeated_streams: set[int] = set()
        self._restarts_ahead = restarts_ahead
        self._websockets = host.websockets
        self._roots = {"<state>": state, "<hooks>": hooks}
        self._owner = HostedOwner(host)

    def list_parts(self) -> list[int]:
        return [*self._websockets, *map(encode_part_key, self.hooks.list_parts())]

    def snapshot_part(self, key: int) -> Payload | Awaitable[Payload | None] | None:
        if key & APPLICATION_PART_BIT:
            return self._owner.run_function(self.hooks.snapshot_part, key ^ APPLICATION_PART_BIT)
        if not (websocket := self._websockets.get(key)) or not websocket.is_accepted:
            return None
        # None keeps a target from restarting the endpoint ahead without its state.
        early_state = websocket.get_own_state() if self._restarts_ahead else None
        return pickle.dumps((websocket.request, websocket.is_reader, early_state))

    def restore_part(self, key: int, part: bytes | None) -> Completion:
        if key & APPLICATION_PART_BIT:
            key ^= APPLICATION_PART_BIT
            return self._owner.run_function(self.hooks.restore_part, key, part)
        if part is None:
            self._remove_staged_websocket(key)
            return None
        request, is_reader, early_state = pickle.loads(part)
        if key not in self._websockets:
            self._websockets[key] = WebSocket(self.host, key, request, is_recovered=True)
        websocket = self._websockets[key]
        websocket.is_reader |= is_reader
        if self._restarts_ahead and is_reader and early_state is not None and not websocket.task:
            websocket.set_own_state(early_state)
            websocket.start_endpoint()
        return None

    async def take_snapshot(self) -> bytes:
        application = await self._owner.run_function(self.hooks.snapshot)
        websockets = [it for it in self._websockets.values() if it.is_accepted]
        repeatable = {
            stream: (it.head, it.body)
            for stream, it in self.host.requests.items()
            if it.is_repeatable
        }
        fields = {
            "version": SNAPSHOT_VERSION,
            **self.state.export_fields(),
            "requests": [(stream, *it) for stream, it in (repeatable | self.held_requests).items()],
            "repeated_streams": set(repeatable),
            "states": {it.stream: it.get_own_state() for it in websockets},
            "inputs": {it.stream: exported for it in websockets if (exported := it.export_input())},
            "application": encode_payload(application),
            "timers": (self.host.timers.last_key, self.host.timers.calls),
        }
        with suspend_garbage_collection():
            return encode_snapshot(fields, self._roots)

    async def restore_snapshot(self, snapshot: bytes) -> None:
        with suspend_garbage_collection():
            fields = self._decode_fields(snapshot)
            for stream in self._websockets.keys() - fields["states"].keys():
                self._remove_staged_websocket(stream)
            deadline = self.host.loop.time() + (
                RESTART_TIMEOUT_FACTOR * self.host.instance.timeouts.interrupt_s
            )
            await self._wait_for_restarts(deadline)
            if len(self._websockets) != len(fields["states"]):
                raise MoveRefusedError("an endpoint that was restarted ahead has ended")
            # No endpoint may get a message before all of them have registered their connections.
            self.host.instance.withholds_input = True
            self._apply_fields(fields)
            await self._owner.run_function(self.hooks.restore, fields["application"])
            # The endpoints' output follows the activation.
            with self.host.instance.allow_deferred_commands():
                await self._restart_endpoints(deadline, is_from_previous_release(fields))

    def _decode_fields(self, snapshot: bytes) -> dict[str, Any]:
        fields, unpickler = decode_snapshot(snapshot, self._roots)
        if fields["version"] != SNAPSHOT_VERSION:
            raise ValueError(f"unknown snapshot version {fields['version']}")
        # The sidecar checks the option only for a source of this release.
        if not self.allows_rollouts and (names := list_undeclared_names(fields, unpickler)):
            raise MoveRefusedError(
                f"the new program would start {', '.join(names):.500} anew; "
                f"declare what must continue, and add {ROLLOUT_OPTION}"
            )
        return fields

    def _apply_fields(self, fields: dict[str, Any]) -> None:
        self.state.import_fields(fields)
        self.held_requests = {stream: (head, body) for stream, head, body in fields["requests"]}
        self.repeated_streams = fields["repeated_streams"]
        self.host.timers.last_key, self.host.timers.calls = fields["timers"]
        for stream, state in fields["states"].items():
            websocket = self._websockets[stream]
            websocket.set_own_state(state)
            websocket.is_staged = False
        for stream, exported in fields["inputs"].items():
            self._websockets[stream].import_input(exported)

    async def _restart_endpoints(self, deadline: float, skips_senders: bool) -> None:
        """In release 0.4.0, an endpoint that only sends need not call `wait_restartable`."""
        open_websockets = [it for it in self._websockets.values() if not it.is_closed]
        for _, websocket in sorted(self._websockets.items()):
            if not websocket.task:
                websocket.start_endpoint()
            if skips_senders and not websocket.is_reader:
                self.host.end_restart(websocket)
        await self._wait_for_restarts(deadline)
        for websocket in open_websockets:
            if websocket.is_closed:
                raise MoveRefusedError(f"{websocket.describe()} ends if it restarts; see its log")

    async def _wait_for_restarts(self, deadline: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(deadline):
                await self.host.wait_for_restarts()
        if restarting := self.host.restarting:
            raise TimeoutError(
                f"{next(iter(restarting)).describe()} and {len(restarting) - 1} more have not "
                "called receive or wait_restartable within the sidecar's --freeze-timeout-ms"
            )
        # An endpoint's tasks may have yet to take their first steps.
        await run_queued_callbacks()

    def _remove_staged_websocket(self, stream: int) -> None:
        if (websocket := self._websockets.pop(stream, None)) and websocket.task:
            self.host.restarting.add(websocket)
            websocket.handle_close(1006, "")


@contextlib.contextmanager
def suspend_garbage_collection() -> Iterator[None]:
    """A restore allocates only live objects, so each collection in it is wasted pause time."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            if not gc.get_freeze_count():
                # Moves the new objects to the oldest generation, which spares them a scan.
                gc.freeze()
                gc.unfreeze()
            gc.enable()
