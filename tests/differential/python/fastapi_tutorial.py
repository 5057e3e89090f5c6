"""WebSockets with dependencies, background tasks and a login, as in FastAPI's tutorial."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from typing import Annotated, Any

from fastapi import (
    BackgroundTasks,
    Depends,
    FastAPI,
    WebSocket,
    WebSocketDisconnect,
    WebSocketException,
    status,
)

from differential.python.serving import hold_snapshot, serve_application
from splice_sdk import asgi

state: dict[str, Any] = {"tick": 0, "notified": []}
connections: list[WebSocket] = []
tasks: set[asyncio.Task[None]] = set()


async def broadcast_text(text: str) -> None:
    for connection in connections:
        await connection.send_text(text)


async def run_ticks() -> None:
    while True:
        await asgi.wait_restartable(asyncio.sleep(0.02))
        state["tick"] += 1
        await broadcast_text(f"tick {state['tick']}")


@contextlib.asynccontextmanager
async def run_lifespan(app: FastAPI) -> AsyncIterator[None]:
    task = asyncio.create_task(run_ticks())
    yield
    task.cancel()


app = FastAPI(lifespan=run_lifespan)


async def get_token(token: str | None = None) -> str:
    await asyncio.sleep(0.05)
    if token is None:
        raise WebSocketException(code=status.WS_1008_POLICY_VIOLATION)
    return token


async def write_notification(number: int) -> None:
    await asyncio.sleep(1.2)
    state["notified"].append(number)


async def send_later(websocket: WebSocket, text: str) -> None:
    with hold_snapshot():
        await asyncio.sleep(1.2)
        await websocket.send_text(text)


@app.post("/notifications/{number}")
async def send_notification(number: int, background_tasks: BackgroundTasks) -> str:
    background_tasks.add_task(write_notification, number)
    return "queued"


@app.get("/notifications")
def list_notifications() -> list[int]:
    return sorted(state["notified"])


@app.websocket("/chat")
async def run_chat(websocket: WebSocket, token: Annotated[str, Depends(get_token)]) -> None:
    await websocket.accept()
    if not hasattr(websocket.state, "name"):
        websocket.state.name = await websocket.receive_text()
        await websocket.send_text(f"welcome {websocket.state.name}")
    connections.append(websocket)
    try:
        while True:
            text = await websocket.receive_text()
            if text == "later":
                task = asyncio.create_task(send_later(websocket, "delayed"))
                tasks.add(task)
                task.add_done_callback(tasks.discard)
            elif text == "download":
                for index in range(256):
                    await websocket.send_bytes(bytes([index]) * 65536)
            elif text == "bye":
                connections.remove(websocket)
                await websocket.send_text("final score")
                await websocket.close(4000, "done")
                return
            else:
                await broadcast_text(f"{websocket.state.name} {token} {len(text)} {text[:20]}")
    except WebSocketDisconnect as error:
        connections.remove(websocket)
        await broadcast_text(f"{websocket.state.name} left with {error.code}")


if __name__ == "__main__":
    serve_application(app, state, ws_max_size=3_000_000)
