"""Has a thread, a socket and endpoints that only send."""

import asyncio
import contextlib
import os
import socket
import threading
import time
from collections.abc import AsyncIterator
from typing import Any

from fastapi import FastAPI, Request, WebSocket

from differential.python.serving import serve_application

connection: socket.socket | None = None
is_connected = False
process_ids: set[int] = set()
queues: set[asyncio.Queue[str]] = set()
viewer_count = 0


def flush_metrics() -> None:
    time.sleep(3600)


@contextlib.asynccontextmanager
async def run_lifespan(app: FastAPI) -> AsyncIterator[None]:
    threading.Thread(target=flush_metrics, daemon=True).start()
    yield


app = FastAPI(lifespan=run_lifespan)


@app.middleware("http")
async def record_process(request: Request, call_next: Any) -> Any:
    process_ids.add(await asyncio.to_thread(os.getpid))
    return await call_next(request)


@app.post("/news")
async def publish_news() -> object:
    global connection, is_connected
    if not is_connected:
        connection, is_connected = socket.socket(), True
    for queue in queues:
        await queue.put(f"{viewer_count} viewers")
    return [connection is not None, len(process_ids), len(queues)]


@app.websocket("/news")
async def send_news(websocket: WebSocket) -> None:
    global viewer_count
    queue: asyncio.Queue[str] = asyncio.Queue()
    queues.add(queue)
    viewer_count += 1
    await websocket.accept()
    try:
        while True:
            await websocket.send_text(await queue.get())
    finally:
        queues.remove(queue)
        viewer_count -= 1


if __name__ == "__main__":
    serve_application(app)
