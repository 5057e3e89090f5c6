"""A chat server on FastAPI. Connect to /?name=NAME&room=ROOM."""

from collections import Counter, defaultdict

from fastapi import FastAPI, WebSocket
from fastapi.responses import PlainTextResponse

from splice_sdk import asgi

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
    if not asgi.is_recovered(websocket):
        websocket.state.message_count = 0
        await publish_line(room, f"{name} 0 joined")
    async for text in websocket.iter_text():
        websocket.state.message_count += 1
        await publish_line(room, f"{name} {websocket.state.message_count} {text}")
    rooms[room].remove(websocket)
    await publish_line(room, f"{name} {websocket.state.message_count} left")


if __name__ == "__main__":
    asgi.run(app, allows_rollouts=True, state=line_counts)
