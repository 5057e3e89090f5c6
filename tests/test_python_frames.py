"""Properties of the Python library's frame parser, on random input."""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from splice_sdk import Service
from splice_sdk._encoding import encode_frame
from splice_sdk._frames import HEADER, MAX_PAYLOAD_BYTES, Command, Event
from splice_sdk._runtime import Connection

TIMEOUT_S = 60
ACTIVATION = encode_frame(Event.ACTIVATE, 0, "{}")
Session = tuple[asyncio.Task[None], asyncio.StreamReader, asyncio.StreamWriter]


class Echo(Service):
    def snapshot(self) -> bytes:
        return b""

    def restore(self, snapshot: bytes) -> None:
        pass

    def handle_data(self, stream: int, data: bytes) -> None:
        self.context.send(stream, data)


@contextlib.asynccontextmanager
async def run_service(directory: Path) -> AsyncIterator[Session]:
    """Yield the service's task, and the sidecar's end of the socket after the hello."""
    accepted: asyncio.Future[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = asyncio.Future()
    path = str(directory / "socket")
    server = await asyncio.start_unix_server(lambda *it: accepted.set_result(it), path)
    task = asyncio.create_task(Connection().run_service(Echo, path))
    async with asyncio.timeout(TIMEOUT_S):
        reader, writer = await accepted
        await reader.readexactly(HEADER.unpack(await reader.readexactly(HEADER.size))[0])
        yield task, reader, writer
        writer.close()
        server.close()
        await asyncio.gather(task, return_exceptions=True)


@pytest.mark.parametrize("seed", range(20))
def test_frames_do_not_depend_on_how_the_input_is_split(seed: int, tmp_path: Path) -> None:
    generator = random.Random(seed)
    sizes = generator.choices([0, 1, 12, 13, 1000, 300_000], [9, 9, 9, 9, 9, 1], k=60)
    messages = [(generator.randrange(1, 2**63), generator.randbytes(it)) for it in sizes]
    data = ACTIVATION + b"".join(encode_frame(Event.DATA, *it) for it in messages)
    expected = b"".join(encode_frame(Command.SEND_BINARY, *it) for it in messages)

    async def exchange_frames() -> bytes:
        async with run_service(tmp_path) as (_, reader, writer):
            offset = 0
            while offset < len(data):
                size = generator.choice([1, 2, 12, 13, 14, 500, 20_000])
                writer.write(data[offset : offset + size])
                offset += size
                await asyncio.sleep(0)
            return await reader.readexactly(len(expected))

    assert asyncio.run(exchange_frames()) == expected


@pytest.mark.parametrize("seed", range(50))
def test_random_events_end_the_service_only_with_an_exception(seed: int, tmp_path: Path) -> None:
    generator = random.Random(seed)
    payloads = [b"", b"{}", b"null", b"\xff" * 9, bytes(8), b"\x02\0\0\0{}"]
    frames = (
        encode_frame(generator.randrange(2, 45), generator.randrange(3), generator.choice(payloads))
        for _ in range(40)
    )

    async def send_frames() -> list[object]:
        unhandled_errors: list[object] = []
        asyncio.get_running_loop().set_exception_handler(lambda _, it: unhandled_errors.append(it))
        async with run_service(tmp_path) as (task, _, writer):
            writer.write(ACTIVATION + b"".join(frames))
            writer.write_eof()
            await asyncio.wait([task])
        return unhandled_errors

    assert asyncio.run(send_frames()) == []


def test_oversized_length_ends_the_service(tmp_path: Path) -> None:
    async def send_header() -> None:
        async with run_service(tmp_path) as (task, _, writer):
            writer.write(HEADER.pack(MAX_PAYLOAD_BYTES + 1, Event.DATA, 1))
            with pytest.raises(ValueError, match="payload length"):
                await task

    asyncio.run(send_header())
