"""Relays Redis channels, as in redis-py's examples."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator

import redis.asyncio as redis
from fastapi import FastAPI, WebSocket

from differential.python.serving import serve_application
from splice_sdk import asgi

client = redis.from_url(os.environ["REDIS_URL"], decode_responses=True)
members: set[WebSocket] = set()


async def relay_news() -> None:
    async with client.pubsub() as pubsub:
        await pubsub.psubscribe("news.*")
        async for message in pubsub.listen():
            if message["type"] == "pmessage":
                await asyncio.sleep(0.001)
                for member in list(members):
                    await member.send_text(message["data"])


@contextlib.asynccontextmanager
async def run_lifespan(app: FastAPI) -> AsyncIterator[None]:
    task = asyncio.create_task(relay_news())
    yield
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task
    await client.aclose()


app = FastAPI(lifespan=run_lifespan)


@app.websocket("/news")
async def send_news(websocket: WebSocket) -> None:
    await websocket.accept()
    members.add(websocket)
    try:
        async for text in websocket.iter_text():
            await websocket.send_text(text)
    finally:
        members.remove(websocket)


@app.websocket("/rooms/{room}")
async def run_room(websocket: WebSocket, room: str) -> None:
    async def forward_messages() -> None:
        while True:
            if message := await pubsub.get_message(ignore_subscribe_messages=True, timeout=1):
                await websocket.send_text(message["data"])

    async with client.pubsub() as pubsub:
        await pubsub.subscribe(room)
        await websocket.accept()
        task = asyncio.create_task(forward_messages())
        async for text in websocket.iter_text():
            await client.publish(room, text)
        task.cancel()


@app.websocket("/feeds/{room}")
async def send_feed(websocket: WebSocket, room: str) -> None:
    async with client.pubsub(ignore_subscribe_messages=True) as pubsub:
        await pubsub.subscribe(room)
        await websocket.accept()
        messages = pubsub.listen()
        while message := await asgi.wait_restartable(anext(messages)):
            await websocket.send_text(message["data"])


if __name__ == "__main__":
    serve_application(app)
