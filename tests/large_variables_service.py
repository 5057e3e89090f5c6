"""An ASGI service with large constants, caches and metrics, as release 0.2.0 allowed them."""

import asyncio
import contextlib
import functools
import os
import threading
import time
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass

from fastapi import FastAPI, WebSocket

from splice_sdk import asgi

PRODUCT_COUNT = 50_000
REVISION = os.environ["REVISION"]


@dataclass
class Product:
    name: str
    stock_count: int
    tags: list[str]


products = {index: Product(f"product {index}", 1, ["new"]) for index in range(PRODUCT_COUNT)}
formatter_cache: dict[str, Callable[[], str]] = {}
translations: dict[int, str] = {}
price_cache: dict[int, tuple[float, int]] = {}
latencies: list[float] = []
languages = [f"language {REVISION}"]
subscribers: list[tuple[WebSocket, Callable[[], str]]] = []
archive: list[int] = []
words: dict[str, list[int]] | None = None
room_cache: dict[int, dict[str, list[str]]] = {}
profile_cache: dict[int, dict[str, str]] = {}
draft_cache: dict[int, str] = {}
seats: dict[int, list[str]] | None = None
settings = {"refresh_time": 0.0}


def create_formatter(name: str) -> Callable[[], str]:
    return lambda: f"{name} {REVISION}"


def get_formatter(name: str) -> Callable[[], str]:
    if name not in formatter_cache:
        formatter_cache[name] = create_formatter(name)
    return formatter_cache[name]


def translate_number(number: int) -> str:
    if (text := translations.get(number)) is None:
        text = format(number, f"0{REVISION}")
        translations[number] = text
    return text


def get_price(number: int) -> int:
    if number not in price_cache or price_cache[number][0] < time.monotonic():
        price_cache[number] = time.monotonic() + 3600, abs(number) + os.getpid()
    return price_cache[number][1]


def load_room(number: int) -> dict[str, list[str]]:
    return {"lines": [f"room {number}"]}


def get_room(number: int) -> dict[str, list[str]]:
    if number not in room_cache:
        room_cache[number] = load_room(number)
    return room_cache[number]


def add_line(room: dict[str, list[str]]) -> None:
    room["lines"].append("unsaved")


def load_profile(number: int) -> dict[str, str]:
    return {"title": f"{number} {REVISION}"}


def get_profile(number: int) -> dict[str, str]:
    if number not in profile_cache:
        profile_cache[number] = load_profile(number)
    return profile_cache[number]


def get_seats() -> dict[int, list[str]]:
    global seats
    if seats is None:
        seats = {index: [] for index in range(PRODUCT_COUNT)}
    return seats


def get_words() -> dict[str, list[int]]:
    global words
    if words is None:
        words = {str(index): [index] for index in range(PRODUCT_COUNT)}
    return words


@functools.cache
def get_squares() -> list[int]:
    return [index * index for index in range(500_000)]


def refresh_settings() -> None:
    while True:
        settings["refresh_time"] = time.time()
        time.sleep(0.1)


@contextlib.asynccontextmanager
async def run_lifespan(app: FastAPI) -> AsyncIterator[None]:
    threading.Thread(target=refresh_settings, daemon=True).start()
    yield


class Hooks(asgi.Hooks):
    sells = False

    def snapshot(self) -> bytes:
        """Stands for a message that arrives between the scan and the pause."""
        if self.sells:
            products[PRODUCT_COUNT - 1].tags[0] = "sold"
        return b""


app = FastAPI(lifespan=run_lifespan)
hooks = Hooks()


def run_command(websocket: WebSocket, command: str) -> object:
    match command:
        case "fill":
            latencies.extend(map(float, range(500_000)))
            return [translate_number(it) for it in range(200_000)][7]
        case "translate":
            return [translate_number(7), get_formatter("a")(), get_price(0) == os.getpid()]
        case "look up":
            return [get_words()["3"], get_squares()[3]]
        case "edit room":
            add_line(get_room(0))
            return get_room(0)["lines"]
        case "load rooms":
            return len([get_room(it) for it in range(1000)])
        case "write drafts":
            for number in range(20_000):
                draft_cache[number] = "unsaved"
        case "read draft":
            return draft_cache.get(0)
        case "read profile":
            return get_profile(0)
        case "sell after scan":
            hooks.sells = True
        case "reserve":
            get_seats()[0].append("reserved")
        case "learn":
            languages.append("learned")
            return languages
        case "sell":
            products[PRODUCT_COUNT - 1].tags[0] = "sold"
        case "archive":
            archive.extend(range(500_000))
            return len(archive)
        case "subscribe":
            subscribers.append((websocket, create_formatter("subscriber")))
            return len(subscribers)
        case "feed":
            threading.Thread(target=relay_news, args=[asyncio.get_running_loop()]).start()
    return products[PRODUCT_COUNT - 1].tags


@app.websocket("/")
async def run_commands(websocket: WebSocket) -> None:
    await websocket.accept()
    async for text in websocket.iter_text():
        await websocket.send_json(run_command(websocket, text))


viewers: set[WebSocket] = set()


def relay_news(loop: asyncio.AbstractEventLoop) -> None:
    while True:
        for viewer in list(viewers):
            asyncio.run_coroutine_threadsafe(viewer.send_text("news"), loop)
        time.sleep(0.1)


@app.websocket("/news")
async def view_news(websocket: WebSocket) -> None:
    await websocket.accept()
    viewers.add(websocket)
    async for _ in websocket.iter_text():
        pass
    viewers.discard(websocket)


@app.websocket("/echo")
async def echo_messages(websocket: WebSocket) -> None:
    await websocket.accept()
    async for text in websocket.iter_text():
        await websocket.send_text(text)


if __name__ == "__main__":
    asgi.run(app, hooks=hooks)
