"""One instance of a service, driven by frames as the sidecar drives it."""

import asyncio
import json
from abc import ABC, abstractmethod
from collections.abc import Iterator
from typing import NamedTuple

from .._awaiting import resolve_result, wait_until_idle
from .._context import Context
from .._dispatcher import Dispatcher
from .._encoding import encode_frame
from .._frames import ALLOWS_ROLLOUTS_FLAG, CHECKPOINTS_FLAG, HEADER, Command, Event, Reply
from .._runtime import ServiceFactory, encode_hello
from .._service import Service
from .._state import InstanceState
from .._types import Payload, StopReason

BROADCAST_SENDS: dict[int, int] = {
    Command.BROADCAST_TEXT: Command.SEND_TEXT,
    Command.BROADCAST_BINARY: Command.SEND_BINARY,
}


class MoveError(AssertionError):
    """A move has failed, or has changed the service."""


class Frame(NamedTuple):
    type: int
    id: int
    payload: bytes


class Instance(ABC):
    supports_replicas: bool

    def __init__(self) -> None:
        # The option that an adapter's program needs for a rollout, if it lacks that.
        self.missing_option: str | None = None
        self._commands: list[Frame] = []
        self._replies: asyncio.Queue[Frame] = asyncio.Queue()

    @abstractmethod
    async def send_event(self, event: int, frame_id: int = 0, payload: Payload = b"") -> None: ...

    @abstractmethod
    async def kill_service(self) -> None:
        """End the instance without `handle_stop`, as the loss of its host does."""

    @abstractmethod
    async def wait_until_idle(self) -> None: ...

    @abstractmethod
    def _unblock_sender(self, request: Frame) -> None:
        """An adapter's sender holds the move until its `Writable`, which cannot wait for it."""

    async def activate_service(self, epoch: int) -> None:
        instance = {
            "service_name": "test",
            "host": "test",
            "instance_id": "0" * 32,
            "generation": 1,
        }
        instance |= {"epoch": epoch, "activation": "fresh" if epoch == 1 else "moved"}
        await self.send_event(Event.ACTIVATE, 0, json.dumps(instance))

    async def stop_service(self, reason: StopReason) -> None:
        await self.send_event(Event.STOP, 0, json.dumps(reason))

    async def copy_parts(self, event: Event = Event.PREPARE, frame_id: int = 0) -> dict[int, bytes]:
        """Start a move, or with `Track` a replica, and return every part."""
        parts: dict[int, bytes] = {}
        await self.send_event(event, frame_id)
        while read_uint64((await self.request_answer(Event.COPY, parts)).payload) > 0:
            pass
        return parts

    async def request_answer(
        self, event: Event, parts: dict[int, bytes], payload: bytes = b""
    ) -> Frame:
        """Send a step of a move, apply the parts before its answer to `parts`, and return it."""
        await self.send_event(event, 0, payload)
        while True:
            reply = await self._replies.get()
            match reply.type:
                case Reply.FAILED | Reply.REFUSED:
                    raise MoveError(f"{event.name} failed: {reply.payload.decode()}")
                case Reply.PART:
                    parts[reply.id] = reply.payload
                case Reply.PART_REMOVED:
                    parts.pop(reply.id, None)
                case _:
                    return reply

    def take_commands(self) -> list[Frame]:
        """Remove and return the commands so far, with one send for each recipient."""
        commands, self._commands = self._commands, []
        return commands

    def _read_hello(self, hello: Frame) -> None:
        flags = read_uint64(hello.payload, 8)
        self.supports_replicas = bool(flags & CHECKPOINTS_FLAG)
        if not flags & ALLOWS_ROLLOUTS_FLAG:
            self.missing_option = json.loads(hello.payload[16:] or "{}").get("rollout_option")

    def _collect_frames(self, data: bytes) -> None:
        for frame in decode_frames(data):
            if frame.type >= Reply.HELLO:
                self._replies.put_nowait(frame)
            elif send_type := BROADCAST_SENDS.get(frame.type):
                message = frame.payload[8 * frame.id :]
                streams = (read_uint64(frame.payload, 8 * index) for index in range(frame.id))
                self._commands += (Frame(send_type, stream, message) for stream in streams)
            elif frame.type != Command.SET_MOVE_BLOCKER:
                self._commands.append(frame)
                if frame.type == Command.REQUEST_WRITABLE:
                    asyncio.get_running_loop().call_soon(self._unblock_sender, frame)


class LocalInstance(Instance):
    """It runs in this process."""

    service: Service
    _dispatcher: Dispatcher

    async def create_service(self, factory: ServiceFactory) -> None:
        self._state = InstanceState(self._collect_frames)
        context = Context(self._state)
        self.service = await resolve_result(factory(context), "create_service")
        self._read_hello(next(decode_frames(encode_hello(self.service, self._state))))
        self._dispatcher = Dispatcher(self.service, context, self._state)

    async def send_event(self, event: int, frame_id: int = 0, payload: Payload = b"") -> None:
        _, step = self._dispatcher.dispatch_frames(encode_frame(event, frame_id, payload))
        await resolve_result(step, None)

    async def kill_service(self) -> None:
        self._dispatcher.stop_service()

    async def wait_until_idle(self) -> None:
        await wait_until_idle(self._state)

    def _unblock_sender(self, request: Frame) -> None:
        if request in self._commands and any(hold.blocks_others for hold in self._state.holds):
            self._commands.remove(request)
            self._dispatcher.dispatch_frames(encode_frame(Event.WRITABLE, request.id))


def read_uint64(data: bytes, offset: int = 0) -> int:
    return int.from_bytes(data[offset : offset + 8], "little")


def decode_frames(data: bytes) -> Iterator[Frame]:
    offset = 0
    while offset < len(data):
        length, frame_type, frame_id = HEADER.unpack_from(data, offset)
        offset += HEADER.size + length
        yield Frame(frame_type, frame_id, data[offset - length : offset])
