"""An ASGI service whose variables share objects. Each message is a statement that it executes."""

import asyncio
import contextlib
import functools
import itertools
import json
import os
import queue
import secrets
import uuid
from collections import deque
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

from starlette.applications import Starlette
from starlette.responses import Response
from starlette.routing import Route, WebSocketRoute
from starlette.websockets import WebSocket

from splice_sdk import asgi


class Turns:
    __slots__ = ("turn",)


class Game(Turns):
    def __init__(self) -> None:
        self.prize = 500


class Tally:
    def __init__(self) -> None:
        self.count = 0

    def increment_count(self) -> int:
        self.count += 1
        return self.count


class Session:
    def __init__(self) -> None:
        self.tally = Tally()


class Hooks(asgi.Hooks):
    def restore(self, snapshot: bytes) -> None:
        restores.count = 1

    def handle_activate(self, instance: object) -> None:
        pass


SIGNING_KEY = secrets.token_hex()
game, restores, visits = Game(), Tally(), Tally()
accounts = {"ann": {"role": "admin"}, "bob": {"role": "guest"}}
turns = deque(accounts.values())
waiting_lists: dict[str, list[str]] = {"eu": [], "us": []}
current_list = waiting_lists["eu"]
order_ids, colors = itertools.count(1), itertools.cycle("rgb")
jobs: queue.SimpleQueue[str] = queue.SimpleQueue()
prices = list(range(150_000))
history: list[Any] = []
configuration: str | None = None


def create_order(get_id: Any = order_ids.__next__) -> Any:
    return get_id()


@functools.cache
def get_room(name: str) -> list[str]:
    return []


def add_line() -> None:
    get_room("lobby").append("line")


def get_configuration() -> str:
    global configuration
    if configuration is None:
        configuration = CONFIGURATION_PATH.read_text()
    return configuration


def format_id(client_id: object) -> str:
    return f"client {client_id}"


async def remind_later() -> None:
    await asyncio.sleep(3600)


async def start_reminder(_: object) -> Response:
    history.append(asyncio.create_task(remind_later()))
    return Response()


async def run_statements(websocket: WebSocket) -> None:
    await websocket.accept()
    async for text in websocket.iter_text():
        scope = {"websocket": websocket, "json": json, "reply": None}
        exec(text, globals(), scope)
        await websocket.send_json(scope["reply"])


async def watch_history(websocket: WebSocket) -> None:
    await websocket.accept()
    history.append("spectator")
    try:
        while True:
            await asyncio.sleep(3600)
    finally:
        history.remove("spectator")


async def show_id(websocket: WebSocket) -> None:
    await websocket.accept()
    client_id = uuid.uuid4()
    async for _ in websocket.iter_text():
        await websocket.send_text(format_id(client_id))


async def count_in_session(websocket: WebSocket) -> None:
    await websocket.accept()
    session = Session()
    async for _ in websocket.iter_text():
        session.tally.increment_count()


async def number_client(websocket: WebSocket) -> None:
    await websocket.accept()
    client_number = visits.increment_count()
    async for _ in websocket.iter_text():
        visits.increment_count()
        await websocket.send_json(client_number)


@contextlib.asynccontextmanager
async def run_lifespan(_: Starlette) -> AsyncIterator[None]:
    yield
    if "failing shutdown" in history:
        raise ValueError("the shutdown fails")


CONFIGURATION_PATH = Path(os.environ.get("CONFIGURATION_PATH", ""))
endpoints = (run_statements, watch_history, show_id, count_in_session, number_client)
routes = [WebSocketRoute(f"/{it.__name__}", it) for it in endpoints]
relayed_response = Response("body", headers={"Transfer-Encoding": "chunked"})
app = Starlette(
    routes=[*routes, Route("/relay", relayed_response), Route("/remind", start_reminder)],
    lifespan=run_lifespan,
)
app.state.bonus = 1

if __name__ == "__main__":
    asgi.run(app, state=game, hooks=Hooks())
