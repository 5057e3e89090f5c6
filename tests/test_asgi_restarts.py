"""ASGI code whose restart would be inexact refuses a move, and ordinary code does not."""

import asyncio
import itertools
import secrets
import socket
import time
import uuid
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field
from typing import Any

import anyio
import pytest
from starlette.endpoints import WebSocketEndpoint
from starlette.websockets import WebSocket, WebSocketDisconnect

from splice_sdk import asgi
from splice_sdk.asgi._code import list_frames
from splice_sdk.asgi._waits import find_unfinished_work
from splice_sdk.testing import MoveError
from test_asgi import serve_endpoint

LONG_DELAY_S = 3600
Endpoint = Callable[[WebSocket], Awaitable[None]]


@dataclass
class Session:
    websocket: WebSocket
    key: str = field(default_factory=lambda: uuid.uuid4().hex)
    start_time: float = field(default_factory=time.time)
    score: int = 0


async def count_messages(websocket: WebSocket) -> None:
    await websocket.accept()
    count = 0
    while True:
        await websocket.receive_text()
        count += 1
        await websocket.send_text(str(count))


async def keep_history(websocket: WebSocket) -> None:
    await websocket.accept()
    history = []
    async for text in websocket.iter_text():
        history.append(text)
        await websocket.send_json(history)


async def keep_session(websocket: WebSocket) -> None:
    await websocket.accept()
    session = Session(websocket)
    async for _ in websocket.iter_text():
        session.score += 1


async def show_identifier(websocket: WebSocket) -> None:
    await websocket.accept()
    client_id = str(uuid.uuid4())
    async for text in websocket.iter_text():
        await websocket.send_json({"from": client_id, "text": text})


async def guess_number(websocket: WebSocket) -> None:
    await websocket.accept()
    secret = secrets.randbelow(1 << 64)
    async for text in websocket.iter_text():
        await websocket.send_json(int(text) < secret)


async def count_in_task(websocket: WebSocket) -> None:
    count = 0

    async def read_messages() -> None:
        nonlocal count
        async for _ in websocket.iter_text():
            count += 1

    await websocket.accept()
    await asyncio.gather(read_messages())


async def log_in_with_timeout(websocket: WebSocket) -> None:
    await websocket.accept()
    name = await asyncio.wait_for(websocket.receive_text(), LONG_DELAY_S)
    async for _ in websocket.iter_text():
        await websocket.send_text(name)


class CountingEndpoint(WebSocketEndpoint):
    count = 0

    async def on_receive(self, websocket: WebSocket, data: Any) -> None:
        self.count += 1


@pytest.mark.parametrize(
    ("endpoint", "name"),
    [
        (count_messages, "count"),
        (keep_history, "history"),
        (keep_session, "session.score"),
        (show_identifier, "client_id"),
        (guess_number, "secret"),
        (count_in_task, "count"),
        (CountingEndpoint, "self.count"),
    ],
)
def test_lost_variable_refuses_the_move(endpoint: Endpoint, name: str) -> None:
    with serve_endpoint(endpoint) as tester, pytest.raises(MoveError, match=f"variable `{name}`"):
        tester.send_message(tester.connect_websocket(), "1")


def test_login_behind_wait_for_refuses_the_move() -> None:
    # The cause is the variable or the position, because only Python 3.11's `wait_for` has a task.
    expected = "RESTORE failed: the endpoint of WebSocket 1 .* state"
    with serve_endpoint(log_in_with_timeout) as tester, pytest.raises(MoveError, match=expected):
        tester.send_message(tester.connect_websocket(), "1")


async def use_temporary_variables(websocket: WebSocket) -> None:
    async def send_to(key: str, text: str) -> None:
        await sessions[key].websocket.send_text(text)

    await websocket.accept()
    client_id, start_time = str(uuid.uuid4()), time.monotonic()
    session = Session(websocket)
    sessions = {client_id: session}
    last_time = time.monotonic()
    try:
        while True:
            text = await websocket.receive_text()
            assert last_time <= time.monotonic()
            last_time = time.monotonic()
            async with asyncio.timeout(LONG_DELAY_S):
                words = [text for _ in range(session.score + 1)]
            await send_to(client_id, words[0])
    except WebSocketDisconnect:
        print(f"{client_id} left after {time.monotonic() - start_time} s")


async def copy_counter_from_state(websocket: WebSocket) -> None:
    await websocket.accept()
    count = 0
    if asgi.is_recovered(websocket):
        count = getattr(websocket.state, "count", 0)
    async for _ in websocket.iter_text():
        websocket.state.count = count = count + 1
        await websocket.send_text(str(count))


@pytest.mark.parametrize("endpoint", [use_temporary_variables, copy_counter_from_state])
def test_variables_that_a_restart_rebuilds_move(endpoint: Endpoint) -> None:
    with serve_endpoint(endpoint) as tester:
        client = tester.connect_websocket()
        for text in "123":
            tester.send_message(client, text)
    assert client.messages == ["1", "2", "3"]


@pytest.mark.parametrize("runner", ["endpoint", "task", "endpoint beside a reader", "anyio"])
def test_move_does_not_split_a_step(runner: str) -> None:
    async def send_counts(websocket: WebSocket) -> None:
        while True:
            websocket.state.count = getattr(websocket.state, "count", 0) + 1
            await asyncio.sleep(0.7)
            await websocket.send_text(str(websocket.state.count))
            await asyncio.sleep(LONG_DELAY_S)

    async def read_message(websocket: WebSocket) -> None:
        await websocket.receive()

    async def run_endpoint(websocket: WebSocket) -> None:
        await websocket.accept()
        if runner == "anyio":
            async with anyio.create_task_group() as group:
                group.start_soon(send_counts, websocket)
                group.start_soon(read_message, websocket)
        functions = [send_counts, read_message][:: -1 if runner == "task" else 1]
        if runner != "endpoint":
            websocket.scope["task"] = asyncio.create_task(functions[1](websocket))
        await functions[0](websocket)

    with serve_endpoint(run_endpoint) as tester:
        client = tester.connect_websocket()
        tester.move_service()
        tester.move_service()
        assert client.messages[:3] == ["1", "2", "3"]


def test_feed_that_races_a_message_refuses_the_move() -> None:
    async def relay_lines(websocket: WebSocket) -> None:
        await websocket.accept()
        reads = (websocket.receive(), asyncio.StreamReader().readline())
        await asyncio.wait(map(asyncio.create_task, reads), return_when=asyncio.FIRST_COMPLETED)

    with serve_endpoint(relay_lines) as tester, pytest.raises(MoveError, match="from outside"):
        tester.connect_websocket()


async def send_output(*_: object) -> None:
    pass


async def count_ticks(state: Any) -> None:
    tick = 0
    while True:
        tick += 1
        await send_output(tick)
        await asyncio.sleep(LONG_DELAY_S)


async def iterate_generator(state: Any) -> None:
    async def generate_ticks() -> AsyncIterator[int]:
        for tick in itertools.count():
            yield tick
            await asyncio.sleep(LONG_DELAY_S)

    async for tick in generate_ticks():
        await send_output(tick)


async def relay_feed(state: Any) -> None:
    near_end, far_end = socket.socketpair()
    reader, writer = await asyncio.open_connection(sock=near_end)
    try:
        async for line in reader:
            await send_output(line)
    finally:
        writer.close()
        far_end.close()


async def relay_feed_with_timeout(state: Any) -> None:
    reader = asyncio.StreamReader()
    while True:
        await send_output(await asyncio.wait_for(reader.readline(), LONG_DELAY_S))


async def collect_samples(state: Any) -> None:
    samples: list[int] = []
    while True:
        samples += state["items"]
        await send_output(samples)
        await asyncio.sleep(LONG_DELAY_S)


async def delay_output(state: Any) -> None:
    async def run_step() -> None:
        item = state["items"].pop()
        await asyncio.sleep(LONG_DELAY_S)
        await send_output(item)

    while True:
        await run_step()


async def sleep_first(state: Any) -> None:
    state["items"].append(2)
    while True:
        print("waiting")
        await asyncio.sleep(LONG_DELAY_S)
        state["items"].pop()
        await send_output()


async def keep_fixed_rate(state: Any) -> None:
    next_time, failure_count = time.monotonic(), 0
    while failure_count < 3:
        state["tick"] = 1
        try:
            await send_output()
        except OSError:
            failure_count += 1
        next_time += LONG_DELAY_S
        await asyncio.sleep(next_time - time.monotonic())
    await send_output()


async def check_heartbeat(state: Any) -> None:
    while True:
        state["is_alive"] = False
        await send_output("ping")
        await asyncio.sleep(LONG_DELAY_S)
        if not state["is_alive"]:
            await send_output("timeout")


async def read_queue(state: Any) -> None:
    queue: asyncio.Queue[str] = asyncio.Queue()
    errors: list[str] = []
    while not errors:
        await send_output(await asyncio.wait_for(queue.get(), LONG_DELAY_S))


@pytest.mark.parametrize(
    ("function", "expected"),
    [
        (count_ticks, "keeps its progress in the local variable `tick`"),
        (iterate_generator, "is inside a `for` loop"),
        (relay_feed, "waits for input from outside that cannot move"),
        (relay_feed_with_timeout, "waits for input from outside that cannot move"),
        (collect_samples, "keeps its progress in the local variable `samples`"),
        (delay_output, "sleeps in the middle of a loop's step"),
        (sleep_first, None),
        (keep_fixed_rate, None),
        (check_heartbeat, None),
        (read_queue, None),
    ],
)
def test_unfinished_work_of_a_send_loop(function: Any, expected: str | None) -> None:
    async def inspect_loop() -> str | None:
        task = asyncio.create_task(function({"items": [1]}))
        for _ in range(20):
            await asyncio.sleep(0)
        return find_unfinished_work(list_frames(task.get_coro()), uses_call=False, has_state=True)

    assert asyncio.run(inspect_loop()) == expected
