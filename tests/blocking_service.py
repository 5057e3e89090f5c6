"""An ASGI application in which a client can start work that never ends."""

import asyncio
import os
from collections.abc import AsyncIterator

from fastapi import FastAPI, WebSocket
from fastapi.responses import StreamingResponse

from splice_sdk import asgi

app = FastAPI()
state = {"departure_count": 0}
members: list[WebSocket] = []


@app.get("/events")
def stream_events() -> StreamingResponse:
    async def generate_events() -> AsyncIterator[str]:
        yield "data: first\n\n"
        await asyncio.Event().wait()

    return StreamingResponse(generate_events())


@app.websocket("/")
async def run_commands(websocket: WebSocket) -> None:
    await websocket.accept()
    members.append(websocket)
    try:
        async for text in websocket.iter_text():
            if text == "hang":
                await asyncio.Event().wait()
            elif text == "slow":
                await asyncio.sleep(1.5)
            elif text == "flood":
                # The newest member does not read.
                for _ in range(1000):
                    await members[-1].send_bytes(bytes(65536))
            await websocket.send_json({"pid": os.getpid(), **state})
    finally:
        members.remove(websocket)
        state["departure_count"] += 1


if __name__ == "__main__":
    asgi.run(app, state=state)
