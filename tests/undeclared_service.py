"""An ASGI application with undeclared state. Each reply is a value that a move must not change.

A client's first message is "set", and each later one is "get".
"""

import asyncio
import dataclasses
import functools
import logging
import math
import random
import secrets
import sqlite3
import tempfile
import threading
import time
import uuid
from collections.abc import AsyncIterator, Callable
from typing import Any

from fastapi import FastAPI, WebSocket
from fastapi.responses import StreamingResponse
from starlette.datastructures import MutableHeaders

from splice_sdk import asgi


@dataclasses.dataclass
class Game:
    key: str = secrets.token_hex()
    score: int = 0


app, game, sentinel = FastAPI(), Game(), object()
state: dict[str, Any] = {"game": game, "seat": sentinel, "chips": 0}
STARTUP_VALUES = (time.time_ns(), tempfile.mktemp(), Game().key)
database = sqlite3.connect(":memory:")
senders: list[WebSocket] = []
tasks: list[asyncio.Task[None]] = []
release = threading.Event()


@functools.cache
def get_seeded_value() -> int:
    return random.Random(7).randint(1, 1000)


@functools.cache
def find_maximum(*values: int) -> int:
    return max(values)


async def add_chips() -> None:
    await asyncio.sleep(0.05)
    state["chips"] += 10


async def log_heartbeats(worker_id: str) -> None:
    while True:
        await asyncio.sleep(1)
        logging.debug(worker_id)


@app.on_event("startup")
async def start_tasks() -> None:
    tasks.extend(map(asyncio.create_task, (add_chips(), log_heartbeats(uuid.uuid4().hex))))


async def reply_with(websocket: WebSocket, get_value: Callable[[bool], object]) -> None:
    await websocket.accept()
    async for text in websocket.iter_text():
        await websocket.send_text(repr(get_value(text == "set")))


@app.websocket("/module")
async def send_module_values(websocket: WebSocket) -> None:
    def get_values(is_first: bool) -> object:
        game.score += 1
        if is_first:
            database.executescript("CREATE TABLE lines (text); INSERT INTO lines VALUES ('a')")
        return (
            (state["game"].score == game.score, state["seat"] is sentinel, state["chips"]),
            (STARTUP_VALUES, get_seeded_value(), find_maximum(1, 2), {*"order of a set"}),
            database.execute("SELECT * FROM lines").fetchall(),
        )

    await tasks[0]
    await reply_with(websocket, get_values)


@app.websocket("/locals")
async def send_local_values(websocket: WebSocket) -> None:
    identifier, headers, is_muted = uuid.uuid4(), MutableHeaders(), asyncio.Event()
    deadlines = [time.time(), time.monotonic()]

    def get_values(is_first: bool) -> object:
        if is_first:
            headers.append("name", "value")
            is_muted.set()
            deadlines[:] = math.inf, time.monotonic() + 600
        return identifier, headers, is_muted.is_set(), deadlines, deadlines[1] > time.monotonic()

    await reply_with(websocket, get_values)


@app.websocket("/ended-work")
async def send_timeouts(websocket: WebSocket) -> None:
    task = asyncio.create_task(asyncio.sleep(3600))
    callback = asyncio.get_running_loop().call_later(3600, print)

    def get_values(is_first: bool) -> object:
        if is_first:
            task.cancel()
            callback.cancel()
            timeout.reschedule(None)
        return task.cancelling(), callback.cancelled(), timeout.when()

    async with asyncio.timeout(3600) as timeout:
        await reply_with(websocket, get_values)


@app.websocket("/task")
async def send_history(websocket: WebSocket) -> None:
    queue: asyncio.Queue[str] = asyncio.Queue()

    async def record_history() -> None:
        history = set()
        while True:
            if (text := await queue.get()) == "set":
                history.add(text)
            await websocket.send_text(repr(history))

    await websocket.accept()
    tasks.append(asyncio.create_task(record_history()))
    async for text in websocket.iter_text():
        queue.put_nowait(text)


@app.websocket("/send-only")
async def register_sender(websocket: WebSocket) -> None:
    senders.append(websocket)
    await websocket.accept()
    await asyncio.Event().wait()


@app.websocket("/sender-attribute")
async def send_label(websocket: WebSocket) -> None:
    def get_label(is_first: bool) -> object:
        if is_first:
            senders[0].scope["label"] = "set"
        return senders[0].scope.get("label")

    await reply_with(websocket, get_label)


@app.get("/events")
def stream_events() -> StreamingResponse:
    async def generate_events() -> AsyncIterator[str]:
        yield "first\n"
        await asyncio.to_thread(release.wait)
        yield "last\n"

    return StreamingResponse(generate_events())


@app.websocket("/release")
async def release_thread(websocket: WebSocket) -> None:
    release.set()
    info = asgi.get_context().instance_info
    await reply_with(websocket, lambda _: info and info["epoch"])


if __name__ == "__main__":
    asgi.run(app, state=state, local_variables=["tasks"])
