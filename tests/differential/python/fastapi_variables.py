"""Keeps all its state in variables, as FastAPI's manual does. No line of it concerns moves."""

import asyncio
import functools
import itertools
import uuid
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import ClassVar

from fastapi import FastAPI, WebSocket, WebSocketDisconnect
from pydantic import BaseModel

from differential.python.serving import serve_application


class Item(BaseModel):
    name: str


class ConnectionManager:
    message_count: ClassVar[int] = 0

    def __init__(self) -> None:
        self.active_connections: list[WebSocket] = []
        self.history: deque[str] = deque(maxlen=3)

    async def broadcast(self, message: str) -> None:
        ConnectionManager.message_count += 1
        self.history.append(message)
        for connection in self.active_connections:
            await connection.send_text(f"{self.message_count} {list(self.history)}")


@dataclass
class Player:
    websocket: WebSocket
    score: int = 0


@dataclass
class Game:
    players: dict[str, Player] = field(default_factory=dict)
    moves: list[str] = field(default_factory=list)
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)


def create_counter() -> Callable[[], int]:
    count = 0

    def increment_count() -> int:
        nonlocal count
        count += 1
        return count

    return increment_count


@functools.lru_cache
def get_audit_log() -> list[str]:
    return []


app = FastAPI()
app.state.request_count = 0
manager = ConnectionManager()
increment_count = create_counter()
online_count = 0
item_ids = itertools.count(1)
items: dict[int, Item] = {}
games: defaultdict[str, Game] = defaultdict(Game)
topics: defaultdict[str, set[WebSocket]] = defaultdict(set)


@app.post("/items/{name}")
def create_item(name: str) -> object:
    app.state.request_count += 1
    items[next(item_ids)] = Item(name=name)
    get_audit_log().append(name)
    return [app.state.request_count, items, get_audit_log()]


@app.websocket("/chat/{name}")
async def run_chat(websocket: WebSocket, name: str) -> None:
    global online_count
    await websocket.accept()
    manager.active_connections.append(websocket)
    online_count += 1
    try:
        while True:
            text = await websocket.receive_text()
            await manager.broadcast(f"{name} of {online_count}: {text} {increment_count()}")
    except WebSocketDisconnect:
        online_count -= 1
        manager.active_connections.remove(websocket)
        await manager.broadcast(f"{name} left")


@app.websocket("/games/{name}")
async def run_game(websocket: WebSocket, name: str) -> None:
    await websocket.accept()
    game, key = games[name], str(uuid.uuid4())
    game.players[key] = Player(websocket)
    async for text in websocket.iter_text():
        async with game.lock:
            game.moves.append(text)
            game.players[key].score += 1
            scores = [it.score for it in game.players.values()]
            for player in game.players.values():
                await player.websocket.send_text(f"{game.moves} {scores}")
    del game.players[key]


@app.websocket("/topics")
async def run_topics(websocket: WebSocket) -> None:
    await websocket.accept()
    async for topic in websocket.iter_text():
        topics[topic].add(websocket)
        for subscriber in topics[topic]:
            await subscriber.send_text(f"{topic} has {len(topics[topic])}")
    for subscribers in topics.values():
        subscribers.discard(websocket)


if __name__ == "__main__":
    serve_application(app)
