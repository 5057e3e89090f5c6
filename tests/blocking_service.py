"""An ASGI application in which a client can start work that never ends."""

import asyncio
import os
import threading
import time
from asyncio.subprocess import PIPE
from collections.abc import AsyncIterator
from typing import Any

import redis.asyncio as redis
from fastapi import FastAPI, WebSocket
from fastapi.responses import StreamingResponse

from splice_sdk import asgi

app = FastAPI()
state: dict[str, Any] = {"departure_count": 0}
members: list[WebSocket] = []


@app.get("/events")
def stream_events() -> StreamingResponse:
    async def generate_events() -> AsyncIterator[str]:
        yield "data: first\n\n"
        await asyncio.Event().wait()

    return StreamingResponse(generate_events())


@app.get("/poll")
async def wait_for_answer() -> None:
    state["poll_count"] = state.get("poll_count", 0) + 1
    while state.get("poll_command") != "answer":
        await asyncio.sleep(0.05)


@app.websocket("/polls")
async def control_polls(websocket: WebSocket) -> None:
    await websocket.accept()
    async for command in websocket.iter_text():
        state["poll_command"] = command
        await websocket.send_json(state.get("poll_count", 0))


@app.websocket("/feed")
async def relay_feed(websocket: WebSocket) -> None:
    await websocket.accept()
    process = await asyncio.create_subprocess_exec("cat", stdin=PIPE, stdout=PIPE)
    assert process.stdout
    async for line in process.stdout:
        await websocket.send_bytes(line)


@app.websocket("/news")
async def relay_news(websocket: WebSocket, url: str) -> None:
    await websocket.accept()
    async with redis.from_url(url).pubsub() as pubsub:
        await pubsub.subscribe("news")
        async for message in pubsub.listen():
            await websocket.send_text(message["type"])


async def send_ticks(websocket: WebSocket) -> None:
    tick = 0
    while True:
        tick += 1
        await websocket.send_text(str(tick))
        await asyncio.sleep(3600)


@app.websocket("/ticks")
async def start_ticks(websocket: WebSocket) -> None:
    await websocket.accept()
    task = asyncio.create_task(send_ticks(websocket))
    await websocket.receive()
    task.cancel()


@app.websocket("/")
async def run_commands(websocket: WebSocket) -> None:
    await websocket.accept()
    members.append(websocket)
    message_count = 0
    try:
        async for text in websocket.iter_text():
            if text == "hang":
                await asyncio.Event().wait()
            elif text == "slow":
                await asyncio.sleep(1.5)
            elif text == "count":
                message_count += 1
            elif text == "lock connection":
                websocket.state.lock = threading.Lock()
            elif text == "lock service":
                state["lock"] = threading.Lock()
            elif text == "delay snapshot":
                state["snapshot_delay_s"] = 7
            elif text == "block loop":
                asyncio.get_running_loop().call_later(0.01, time.sleep, 3600)
            elif text == "flood":
                # The newest member does not read.
                for _ in range(1000):
                    await members[-1].send_bytes(bytes(65536))
            await websocket.send_json(
                {"pid": os.getpid(), "departure_count": state["departure_count"]}
            )
    finally:
        members.remove(websocket)
        state["departure_count"] += 1


class SlowHooks(asgi.Hooks):
    def snapshot(self) -> bytes:
        time.sleep(state.get("snapshot_delay_s", 0))
        return b""


if __name__ == "__main__":
    asgi.run(app, state=state, hooks=SlowHooks())
