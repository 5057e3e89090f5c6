"""A chat server on FastAPI. Connect to /?name=NAME&room=ROOM."""

import os
from collections import Counter, defaultdict

import uvicorn
from fastapi import FastAPI, WebSocket
from fastapi.responses import PlainTextResponse

app = FastAPI()
rooms: defaultdict[str, list[WebSocket]] = defaultdict(list)
line_counts: Counter[str] = Counter()


async def publish_line(room: str, line: str) -> None:
    line_counts[room] += 1
    numbered_line = f"{line_counts[room]} {line}"
    for member in rooms[room]:
        await member.send_text(numbered_line)


@app.get("/", response_class=PlainTextResponse)
async def count_members() -> str:
    return f"{sum(map(len, rooms.values()))} online"


@app.websocket("/")
async def run_chat(websocket: WebSocket, name: str = "anonymous", room: str = "lobby") -> None:
    await websocket.accept()
    rooms[room].append(websocket)
    websocket.state.message_count = 0
    await publish_line(room, f"{name} 0 joined")
    async for text in websocket.iter_text():
        websocket.state.message_count += 1
        await publish_line(room, f"{name} {websocket.state.message_count} {text}")
    rooms[room].remove(websocket)
    await publish_line(room, f"{name} {websocket.state.message_count} left")


if __name__ == "__main__":
    uvicorn.run(
        app, port=int(os.environ["PORT"]), log_level="critical", ws_per_message_deflate=False
    )
