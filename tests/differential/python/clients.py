"""The client script of each server here. Usage: clients.py FUNCTION HOST:PORT"""

import asyncio
import contextlib
import hashlib
import itertools
import json
import os
import sys
import urllib.request
from collections.abc import AsyncIterator, Awaitable, Callable

import redis.asyncio as redis
from websockets import ConnectionClosed, InvalidStatus
from websockets.asyncio.client import ClientConnection, connect

TIMEOUT_S = 60
ADDRESS = sys.argv[-1]


async def run_step() -> None:
    print("step", flush=True)
    await asyncio.to_thread(sys.stdin.readline)


async def open_websocket(path: str) -> ClientConnection:
    url = f"ws://{ADDRESS}{path}"
    return await connect(url, proxy=None, compression=None, open_timeout=TIMEOUT_S, max_queue=4)


async def send_request(method: str, path: str) -> object:
    request = urllib.request.Request(f"http://{ADDRESS}{path}", method=method)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return await asyncio.to_thread(lambda: json.load(opener.open(request, timeout=TIMEOUT_S)))


@contextlib.asynccontextmanager
async def repeat_action(
    action: Callable[[int], Awaitable[object]], interval_s: float
) -> AsyncIterator[list[int]]:
    """Run `action` with 0, 1 and so on until the block ends. Yield the numbers so far."""
    numbers: list[int] = []
    is_running = True

    async def run_actions() -> None:
        while is_running:
            await action(len(numbers))
            numbers.append(len(numbers))
            await asyncio.sleep(interval_s)

    task = asyncio.create_task(run_actions())
    yield numbers
    is_running = False
    await task


class Member:
    """A chat client that reads all the time, and sets the ticks aside."""

    def __init__(self, websocket: ClientConnection) -> None:
        self.websocket = websocket
        self.ticks: list[int] = []
        self._lines: asyncio.Queue[str] = asyncio.Queue()
        self._task = asyncio.create_task(self._read_messages())

    async def read_line(self) -> str:
        return await asyncio.wait_for(self._lines.get(), TIMEOUT_S)

    async def _read_messages(self) -> None:
        with contextlib.suppress(ConnectionClosed):
            async for message in self.websocket:
                if isinstance(message, bytes):
                    self._lines.put_nowait(hashlib.sha256(message).hexdigest())
                    await asyncio.sleep(0.004)
                elif message.startswith("tick "):
                    self.ticks.append(int(message[5:]))
                else:
                    self._lines.put_nowait(message)
        self._lines.put_nowait(f"closed with {self.websocket.close_code}")


async def run_tutorial() -> None:
    try:
        await open_websocket("/chat")
    except InvalidStatus as error:
        print("without a token:", error.response.status_code)
    ann, bob = [Member(await open_websocket(f"/chat?token={token}")) for token in "ab"]
    await ann.websocket.send("ann")
    print(await ann.read_line())
    await run_step()
    await bob.websocket.send("bob")
    print(await bob.read_line())
    await ann.websocket.send("x" * 2_000_000)
    await ann.websocket.send("later")
    await run_step()
    print(await bob.read_line(), await ann.read_line(), await ann.read_line())
    async with repeat_action(lambda it: send_request("POST", f"/notifications/{it}"), 0.2) as sent:
        await asyncio.sleep(0.5)
        await run_step()
    async with asyncio.timeout(TIMEOUT_S):
        while await send_request("GET", "/notifications") != sent:
            await asyncio.sleep(0.1)
    await bob.websocket.send("download")
    await run_step()
    for _ in range(256):
        print(await bob.read_line())
    await (await bob.websocket.ping(b"ping"))
    with contextlib.suppress(ConnectionClosed):
        await bob.websocket.send("x" * 3_000_001)
    print(await ann.read_line())
    await ann.websocket.send("bye")
    print(await ann.read_line(), await ann.read_line())
    for member in (ann, bob):
        print(
            "tick steps:", {later - earlier for earlier, later in itertools.pairwise(member.ticks)}
        )


async def run_redis_relay() -> None:
    publisher = redis.from_url(os.environ["REDIS_URL"])
    paths = ["/news", "/news", "/rooms/a", "/rooms/a", "/feeds/a", "/rooms/b"]
    members = [Member(await open_websocket(path)) for path in paths]
    for member in members[:2]:
        await member.websocket.send("joined")
        await member.read_line()
    for channel in "ab":
        while not (await publisher.pubsub_numsub(channel))[0][1]:
            await asyncio.sleep(0.01)

    async def publish_number(number: int) -> None:
        await publisher.publish(f"news.{number % 2}", number)
        await publisher.publish("a", number)
        await members[-1].websocket.send(str(number))

    async with repeat_action(publish_number, 0.002) as numbers:
        for _ in range(4):
            await run_step()
    await publish_number(-1)
    for path, member in zip(paths, members, strict=True):
        received: list[int] = []
        while (line := await member.read_line()) != "-1":
            received.append(int(line))
        print(path, "is exact" if received == numbers else f"got {len(received)} of {len(numbers)}")
    await publisher.aclose()


async def run_variables() -> None:
    paths = ["/chat/ann", "/chat/bob", "/games/a", "/games/a", "/topics", "/topics", "/games/b"]
    members = [Member(await open_websocket(path)) for path in paths]
    for member in members[4:6]:
        await member.websocket.send("news")
        print(await members[4].read_line())
    print(await members[5].read_line())
    groups = [members[index : index + 2] for index in range(0, len(members), 2)]
    for index in range(4):
        for group in filter(None, groups):
            await group[-index % len(group)].websocket.send("news")
            print([await member.read_line() for member in group])
        print(await send_request("POST", f"/items/{index}"))
        if index == 1:
            for group in groups:
                await group.pop(0).websocket.close()
            print(await groups[0][0].read_line())
        if index == 2:
            groups[-1].append(Member(await open_websocket("/games/b")))
        if index < 3:
            await run_step()


async def run_resources() -> None:
    members = [Member(await open_websocket("/news")) for _ in range(2)]
    for _ in range(3):
        await run_step()
        print(await send_request("POST", "/news"), [await it.read_line() for it in members])


async def run_feeds() -> None:
    first, second = [Member(await open_websocket("/")) for _ in range(2)]
    await first.websocket.close()
    async with (
        redis.from_url(os.environ["REDIS_URL"]) as publisher,
        repeat_action(lambda it: publisher.publish("ticks", it), 0.002),
    ):
        for index in range(2):
            await second.websocket.send("hello")
            print(await second.read_line())
            await asyncio.sleep(0.2)
            if index == 0:
                await run_step()
    print("tick steps:", {later - earlier for earlier, later in itertools.pairwise(second.ticks)})


async def run_protocol() -> None:
    websocket = await open_websocket("/")
    await run_step()
    await asyncio.wait_for(await websocket.ping(b"payload"), TIMEOUT_S)
    await websocket.pong(b"unsolicited")
    for message in ("", b"", "x" * 100_000, ["frag", "ments"]):
        await websocket.send(message)
        reply = await websocket.recv()
        print(type(reply).__name__, len(reply))

    slow_reader = await open_websocket("/flood")
    await run_step()
    print("the sender waits:", await send_request("GET", "/flood") in range(1, 512))
    print("flood:", sum([len(message) async for message in slow_reader]), slow_reader.close_code)

    for last_message in ("close", "return", "raise", "x" * 100_001, None):
        websocket = await open_websocket("/")
        await websocket.send("last echo")
        print(await websocket.recv())
        await (websocket.send(last_message) if last_message else websocket.close(4001, "client"))
        with contextlib.suppress(ConnectionClosed):
            while True:
                print(await websocket.recv())
        # If the endpoint has not closed, uvicorn sends no Close frame, and the adapter does.
        if last_message not in ("return", "raise"):
            print(websocket.close_code, last_message == "close" and websocket.close_reason)
    async with asyncio.timeout(TIMEOUT_S):
        while not await send_request("GET", "/disconnects"):
            await asyncio.sleep(0.05)
    print(await send_request("GET", "/disconnects"))


async def run_socket_io() -> None:
    websocket = await open_websocket("/socket.io/?EIO=4&transport=websocket")
    await websocket.recv()
    await websocket.send("40")
    await websocket.recv()
    for index in range(2):
        await websocket.send(f'42{index}["say","hello"]')
        await run_step()
        print(await websocket.recv())


if __name__ == "__main__":
    asyncio.run(globals()[sys.argv[1]]())
