"""Routes the sidecar's events, and runs the activation and the stop of the service."""

import asyncio
import contextlib
import json
from collections.abc import Awaitable

from ._awaiting import resolve_result, wait_until_idle
from ._blockers import BlockerMonitor
from ._clients import ClientEvents
from ._context import Context
from ._frames import HEADER, PROTECTED_MOVE, Event, Timeouts
from ._handover import ReplicaSource, Source, Target
from ._hooks import MoveHooks
from ._service import Service
from ._state import InstanceState
from ._types import InstanceInfo, StopReason


class Dispatcher:
    def __init__(self, service: Service, context: Context, state: InstanceState) -> None:
        self._service = service
        self._state = state
        self._clients = ClientEvents(service, context, state)
        self._blockers = BlockerMonitor(state, service.find_move_blocker)
        self._hooks = MoveHooks(service, state)
        arguments = (service, state, self._clients.scheduler, self._blockers, self._hooks)
        self._source, self._replica = Source(*arguments), ReplicaSource(*arguments)
        # The later of `Prepare` and `Track` decides whose parts `Copy` asks for.
        self._copying_source = self._source
        self._target = Target(service, state)

    def dispatch_frames(self, data: bytes) -> tuple[int, Awaitable[object] | None]:
        """Return the number of bytes consumed, and any step that later frames must wait for."""
        direct_events = self._clients.direct_events
        schedule_event = self._clients.scheduler.schedule_event
        offset, size, header_size, unpack_header = 0, len(data), HEADER.size, HEADER.unpack_from
        while (start := offset + header_size) <= size:
            length, event, frame_id = unpack_header(data, offset)
            if (end := start + length) > size:
                break
            offset = end
            if event in direct_events:
                schedule_event(frame_id, event, frame_id, data[start:end])
            elif (step := self._dispatch_event(event, frame_id, data[start:end])) is not None:
                return offset, step
        return offset, None

    def stop_service(self) -> None:
        self._state.stop_service()
        self._source.cancel_steps()
        self._replica.cancel_steps()
        self._blockers.stop_reports()
        self._clients.scheduler.cancel_handlers()

    def _dispatch_event(
        self, event: int, frame_id: int, payload: bytes
    ) -> Awaitable[object] | None:
        match event:
            case Event.VERSION:
                self._state.timeouts = decode_timeouts(payload)
            case Event.PART:
                return self._target.restore_part(frame_id, payload)
            case Event.PART_REMOVED:
                return self._target.restore_part(frame_id, None)
            case Event.SYNC:
                return self._target.confirm_parts(frame_id)
            case Event.RESTORE:
                return self._target.restore_service(frame_id, payload)
            case Event.ACTIVATE:
                self._state.activate_service()
                self._blockers.start_reports()
                self._state.info = info = json.loads(payload)
                return self._handle_activate(info)
            case Event.MOVED:
                self._state.info = json.loads(payload)
            case Event.PREPARE:
                self._state.is_move_forced = frame_id == 1
                self._state.is_move_protected = frame_id == PROTECTED_MOVE
                self._copying_source = self._source
                self._source.schedule_step(event)
            case Event.DRAIN | Event.QUIESCE | Event.FREEZE:
                self._source.schedule_step(event, frame_id)
            case Event.COPY:
                self._copying_source.schedule_step(event, frame_id)
            case Event.CHECKPOINT:
                self._replica.schedule_step(event, frame_id)
            case Event.TRACK:
                self._replica.abort_steps()
                self._copying_source = self._replica if frame_id else self._source
                if frame_id:
                    self._replica.schedule_step(Event.PREPARE)
            case Event.RESUME:
                self._source.abort_steps()
                return self._handle_abort()
            case Event.STOP:
                return self._handle_stop(json.loads(payload))
            case _:
                self._clients.dispatch_event(event, frame_id, payload)
        return None

    async def _handle_activate(self, instance: InstanceInfo) -> None:
        if self._state.subscriptions:
            self._state.subscriptions.handle_activate(instance)
        await resolve_result(self._service.handle_activate(instance), "handle_activate")
        self._state.set_input_withheld(False)

    async def _handle_abort(self) -> None:
        # A hook that waits for a subscription's message must not hang.
        timer = asyncio.get_running_loop().call_later(
            self._state.timeouts.freeze_hook_s, self._state.set_input_withheld, False
        )
        await self._hooks.call_abort_hook()
        timer.cancel()
        self._state.set_input_withheld(False)
        self._clients.scheduler.admit_events()
        self._clients.scheduler.resume_queues()
        await asyncio.sleep(0)  # Each queue's first event precedes the later frames.

    async def _handle_stop(self, reason: StopReason) -> None:
        if reason in ("terminated", "finished"):
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(wait_until_idle(self._state), self._state.timeouts.stop_s)
        self.stop_service()
        await resolve_result(self._service.handle_stop(reason), "handle_stop")
        if self._state.subscriptions:
            await self._state.subscriptions.close_subscribers()


def decode_timeouts(payload: bytes) -> Timeouts:
    fields = {f"{name.removesuffix('_ms')}_s": it for name, it in json.loads(payload).items()}
    return Timeouts(**{name: fields[name] / 1000 for name in Timeouts._fields if name in fields})
