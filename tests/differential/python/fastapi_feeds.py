"""Servers with feeds and state that only a process image keeps. Usage: fastapi_feeds.py FUNCTION"""

import asyncio
import contextlib
import itertools
import os
import sqlite3
import sys
import threading
import time
from collections.abc import AsyncIterator
from urllib.parse import urlsplit

import redis
from fastapi import FastAPI, WebSocket

from differential.python.serving import serve_application

INTERVAL_S = 0.01
clients: dict[int, WebSocket] = {}
client_ids = itertools.count(1)
database = sqlite3.connect(":memory:")


async def broadcast_tick(tick: int) -> None:
    for client in list(clients.values()):
        await client.send_text(f"tick {tick}")


async def start_thread(loop: asyncio.AbstractEventLoop) -> None:
    def read_sensor() -> None:
        for tick in itertools.count():
            asyncio.run_coroutine_threadsafe(broadcast_tick(tick), loop)
            time.sleep(INTERVAL_S)

    threading.Thread(target=read_sensor, daemon=True).start()


async def start_library_thread(loop: asyncio.AbstractEventLoop) -> None:
    def handle_message(message: dict[str, bytes]) -> None:
        asyncio.run_coroutine_threadsafe(broadcast_tick(int(message["data"])), loop)

    pubsub = redis.from_url(os.environ["REDIS_URL"]).pubsub()
    pubsub.subscribe(ticks=handle_message)
    pubsub.run_in_thread(1, daemon=True)


async def start_protocol(loop: asyncio.AbstractEventLoop) -> None:
    class Feed(asyncio.Protocol):
        def data_received(self, data: bytes) -> None:
            self.tasks = [
                loop.create_task(broadcast_tick(int(it))) for it in data.split() if it.isdigit()
            ]

    port = urlsplit(os.environ["REDIS_URL"]).port or 0
    transport, _ = await loop.create_connection(Feed, "127.0.0.1", port)
    transport.write(b"SUBSCRIBE ticks\r\n")


async def start_timer(loop: asyncio.AbstractEventLoop) -> None:
    def run_tick(tick: int) -> object:
        loop.call_later(INTERVAL_S, run_tick, tick + 1)
        return loop.create_task(broadcast_tick(tick))

    loop.call_later(INTERVAL_S, run_tick, 0)


@contextlib.asynccontextmanager
async def run_lifespan(app: FastAPI) -> AsyncIterator[None]:
    database.execute("CREATE TABLE messages (text)")
    if sys.argv[1].startswith("start_"):
        await globals()[sys.argv[1]](asyncio.get_running_loop())
    yield


app = FastAPI(lifespan=run_lifespan)


async def echo_messages(websocket: WebSocket) -> None:
    await websocket.accept()
    clients[id(websocket)] = websocket
    async for text in websocket.iter_text():
        await websocket.send_text(text)
    del clients[id(websocket)]


async def store_messages(websocket: WebSocket) -> None:
    await websocket.accept()
    async for text in websocket.iter_text():
        cursor = database.execute("INSERT INTO messages VALUES (?)", [text])
        await websocket.send_text(f"row {cursor.lastrowid}")


def register_client(websocket: WebSocket) -> int:
    clients[client_id := next(client_ids)] = websocket
    return client_id


async def number_clients(websocket: WebSocket) -> None:
    await websocket.accept()
    client_id = register_client(websocket)
    async for text in websocket.iter_text():
        await websocket.send_text(f"client {client_id}: {text}")
    del clients[client_id]


if __name__ == "__main__":
    name = "echo_messages" if sys.argv[1].startswith("start_") else sys.argv[1]
    app.add_api_websocket_route("/", globals()[name])
    serve_application(app)
