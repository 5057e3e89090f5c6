"""An ASGI service with undeclared state. `$REVISION` stands for a change of its code."""

import asyncio
import itertools
import os
import time
from typing import Any

from fastapi import FastAPI, WebSocket

from splice_sdk import asgi


class Link:
    def __init__(self, previous: object) -> None:
        self.previous = previous


def build_chain() -> list[object]:
    """Return a value whose depth exceeds the recursion limit."""
    return list(itertools.accumulate(range(2000), lambda it, _: Link(it), initial=object()))[-1:]


app = FastAPI()
state = {"topic": "programming"}
chain = build_chain() if os.environ["REVISION"] == "0" else []
options: dict[str, Any] = {"revision": os.environ["REVISION"], "count": 0, "invitation": 1}
options[f"since_{os.environ['REVISION']}"] = True
configuration: dict[str, str] | None = None
history: list[object] = []
statistics = {"online": 0, "departures": 0}
visit_count = 0


def get_configuration() -> dict[str, str]:
    global configuration
    if configuration is None:
        configuration = {"revision": os.environ["REVISION"]}
    return configuration


@app.websocket("/")
async def run_commands(websocket: WebSocket) -> None:
    await websocket.accept()
    async for text in websocket.iter_text():
        if text == "options":
            options["count"] += 1
            options.pop("invitation", None)
        elif text == "configuration":
            get_configuration()
        elif text == "state":
            history.append(state["topic"])
            state["topic"] = "photography"
        elif text == "chain":
            chain.extend(build_chain())
        await websocket.send_json(len(chain) if text == "chain" else globals()[text])


@app.websocket("/topic")
async def send_first_topic(websocket: WebSocket) -> None:
    topic = state["topic"]
    await websocket.accept()
    async for _ in websocket.iter_text():
        await websocket.send_json(topic)


@app.websocket("/time")
async def record_join_time(websocket: WebSocket) -> None:
    join_time = int(time.time())
    await websocket.accept()
    async for _ in websocket.iter_text():
        history.append(join_time)
        await websocket.send_json(history)


@app.websocket("/feed")
async def send_feed(websocket: WebSocket) -> None:
    global visit_count
    visit_count += 1
    statistics["online"] += 1
    await websocket.accept()
    try:
        while True:
            await asyncio.sleep(0.05)
            await websocket.send_text("tick")
    finally:
        statistics["online"] -= 1
        statistics["departures"] += 1


if __name__ == "__main__":
    asgi.run(app, state=state)
