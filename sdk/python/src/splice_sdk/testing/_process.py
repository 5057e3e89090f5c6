"""One instance of a service as a child process, which has global variables of its own."""

import asyncio
import contextlib
import os
import tempfile
from collections.abc import Sequence

from .._encoding import encode_frame
from .._frames import HEADER, PROTOCOL_VERSION, Event, Reply
from .._runtime import SOCKET_VARIABLE
from .._types import Payload, StopReason
from ._instance import Frame, Instance, MoveError


class ProcessInstance(Instance):
    _process: asyncio.subprocess.Process
    _writer: asyncio.StreamWriter
    _reader_task: asyncio.Task[None]

    async def start_process(self, command: Sequence[str]) -> None:
        connections: asyncio.Queue[tuple[asyncio.StreamReader, asyncio.StreamWriter]]
        connections = asyncio.Queue()
        with tempfile.TemporaryDirectory() as directory:
            path = os.path.join(directory, "socket")
            server = await asyncio.start_unix_server(lambda *it: connections.put_nowait(it), path)
            environment = os.environ | {SOCKET_VARIABLE: path}
            self._process = await asyncio.create_subprocess_exec(*command, env=environment)
            with contextlib.closing(server):
                while connections.empty():
                    if (status := self._process.returncode) is not None:
                        raise MoveError(f"{command} exited with status {status} at its start")
                    await asyncio.sleep(0.005)
        reader, self._writer = connections.get_nowait()
        self._reader_task = asyncio.create_task(self._read_frames(reader))
        self._read_hello(await self._replies.get())
        await self.send_event(Event.VERSION, PROTOCOL_VERSION, "{}")

    async def send_event(self, event: int, frame_id: int = 0, payload: Payload = b"") -> None:
        self._writer.write(encode_frame(event, frame_id, payload))

    async def activate_service(self, epoch: int) -> None:
        await super().activate_service(epoch)
        await self.request_answer(Event.PING, {})

    async def stop_service(self, reason: StopReason) -> None:
        await super().stop_service(reason)
        await self._process.wait()

    async def kill_service(self) -> None:
        if hasattr(self, "_process") and self._process.returncode is None:
            self._process.kill()
            await self._process.wait()
        if hasattr(self, "_writer"):
            self._writer.close()

    async def wait_until_idle(self) -> None:
        """Only a snapshot waits for all work, so this is an aborted move."""
        await self.request_answer(Event.FREEZE, await self.copy_parts())
        await self.send_event(Event.RESUME)

    async def _read_frames(self, reader: asyncio.StreamReader) -> None:
        with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                header = await reader.readexactly(HEADER.size)
                self._collect_frames(header + await reader.readexactly(HEADER.unpack(header)[0]))
        self._replies.put_nowait(Frame(Reply.FAILED, 0, b"the process has closed its socket"))

    def _unblock_sender(self, request: Frame) -> None:
        if request in self._commands:
            self._commands.remove(request)
            self._writer.write(encode_frame(Event.WRITABLE, request.id))
