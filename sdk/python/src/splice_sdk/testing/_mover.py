"""Moves a service around each event, and checks that the move changes nothing."""

from collections.abc import Sequence

from .._awaiting import run_queued_callbacks
from .._frames import Command, Event
from .._runtime import ServiceFactory
from .._subscriptions import SUBSCRIPTIONS_PART_KEY
from ._instance import Frame, Instance, LocalInstance, MoveError, decode_frames, read_uint64
from ._process import ProcessInstance


class Mover:
    holder: Instance

    def __init__(self, factory: ServiceFactory | Sequence[str], fails_over: bool) -> None:
        self._fails_over = fails_over
        self._factory = factory
        self._epoch = 1
        self._processes: list[ProcessInstance] = []
        # Gets the same events, and never moves.
        self._reference: Instance | None = None

    async def start_service(self, compares_output: bool) -> list[Frame]:
        if compares_output:
            self._reference = await self._start_instance()
            self._reference.take_commands()
        self.holder = await self._start_instance()
        return self.holder.take_commands()

    async def move_service(self, event: Frame | None) -> list[Frame]:
        """Return the commands of the source, and then those of the target.

        `event` arrives after the parts were copied and before the pause, where a missed
        `mark_dirty` loses its change.
        """
        source = self.holder
        if self._fails_over and not source.supports_replicas:
            raise MoveError("the service does not support replicas")
        parts = await source.copy_parts(*((Event.TRACK, 1) if self._fails_over else ()))
        early_parts = dict(parts)
        if event:
            await source.send_event(*event)
            await run_queued_callbacks()
            # A part that an unfinished handler has marked is copied before its change.
            await source.request_answer(Event.COPY, parts)
        if self._fails_over:
            snapshot = (await source.request_answer(Event.CHECKPOINT, parts)).payload
            commands = source.take_commands()
            check_parts(parts, await source.copy_parts(Event.TRACK, 1))
            await source.kill_service()
        else:
            await source.request_answer(Event.DRAIN, parts)
            await source.request_answer(Event.QUIESCE, parts)
            if SUBSCRIPTIONS_PART_KEY in parts:
                raise MoveError("the test kit cannot move a subscription")
            snapshot = (await source.request_answer(Event.FREEZE, parts)).payload
            check_parts(parts, await source.copy_parts())
            commands = source.take_commands()
            await source.stop_service("moved")
        await self._restore_target(early_parts, parts, snapshot)
        if self._reference:
            if event:
                await self._reference.send_event(*event)
            await self._reference.wait_until_idle()
            check_commands(commands, self._reference.take_commands())
        return commands + self.holder.take_commands()

    async def stop_service(self) -> list[Frame]:
        if self._processes:
            return []
        await self.holder.stop_service("retired")
        if self._reference:
            await self._reference.stop_service("retired")
        return []

    async def kill_processes(self) -> None:
        for process in self._processes:
            await process.kill_service()

    async def _create_instance(self) -> Instance:
        if callable(self._factory):
            instance = LocalInstance()
            await instance.create_service(self._factory)
            return instance
        self._processes.append(ProcessInstance())
        await self._processes[-1].start_process(self._factory)
        return self._processes[-1]

    async def _start_instance(self) -> Instance:
        instance = await self._create_instance()
        await instance.activate_service(1)
        await instance.wait_until_idle()
        return instance

    async def _restore_target(
        self, early_parts: dict[int, bytes], parts: dict[int, bytes], snapshot: bytes
    ) -> None:
        """As in a cluster, send `early_parts`, and then their differences from `parts`."""
        events_end = len(snapshot) - 8
        events_start = events_end - read_uint64(snapshot, events_end)
        self.holder = target = await self._create_instance()
        if target.missing_option:
            raise MoveError(f"a rollout would be refused; add {target.missing_option}")
        self._epoch += 1
        for key, part in early_parts.items():
            await target.send_event(Event.PART, key, part)
        for key in list_changed_keys(early_parts, parts):
            event_type = Event.PART if key in parts else Event.PART_REMOVED
            await target.send_event(event_type, key, parts.get(key, b""))
        await target.request_answer(Event.SYNC, parts)
        await target.request_answer(Event.RESTORE, parts, snapshot[:events_start])
        await target.activate_service(self._epoch)
        for frame in decode_frames(snapshot[events_start:events_end]):
            await target.send_event(*frame)
        await run_queued_callbacks()


def list_changed_keys(before: dict[int, bytes], after: dict[int, bytes]) -> list[int]:
    return [key for key in before | after if before.get(key) != after.get(key)]


def check_parts(copied: dict[int, bytes], expected: dict[int, bytes]) -> None:
    for key in list_changed_keys(copied, expected):
        raise MoveError(f"part {key} has changed without mark_dirty({key})")


def check_commands(actual: list[Frame], expected: list[Frame]) -> None:
    """Only the order of each stream's commands matters."""
    actual_rows, expected_rows = (
        [
            (Command(frame.type).name, frame.id, frame.payload)
            for frame in sorted(frames, key=lambda frame: frame.id)
        ]
        for frames in (actual, expected)
    )
    if actual_rows != expected_rows:
        raise MoveError(
            f"the snapshot is incomplete: the moved service sent {actual_rows}, "
            f"but one that never moved sent {expected_rows}"
        )
