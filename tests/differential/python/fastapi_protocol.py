"""Shows backpressure, control frames, the message limit, and the order of output and close."""

from typing import Any

from fastapi import FastAPI, WebSocket

from differential.python.serving import serve_application

app = FastAPI()
state: dict[str, Any] = {"sent_count": 0, "disconnects": []}


@app.get("/flood")
async def get_sent_count() -> object:
    return state["sent_count"]


@app.get("/disconnects")
async def list_disconnects() -> object:
    return state["disconnects"]


@app.websocket("/flood")
async def send_flood(websocket: WebSocket) -> None:
    await websocket.accept()
    for _ in range(1024):
        await websocket.send_bytes(bytes(65536))
        state["sent_count"] += 1
    await websocket.close(1001)


@app.websocket("/")
async def echo_messages(websocket: WebSocket) -> None:
    await websocket.accept()
    while (event := await websocket.receive())["type"] == "websocket.receive":
        await websocket.send({**event, "type": "websocket.send"})
        if event.get("text") == "close":
            await websocket.close(4000, "server")
        if event.get("text") == "raise":
            raise RuntimeError("the client has requested this error")
        if event.get("text") in ("close", "return"):
            return
    if event["code"] >= 4000:
        state["disconnects"].append([event["code"], event["reason"]])


if __name__ == "__main__":
    serve_application(app, state, ws_max_size=100_000)
