"""The ASGI equivalent of sdk/go/testdata/transfers. Usage: transfers_service.py REVISION"""

import asyncio
import os
import sys

import redis.asyncio as redis
from starlette.applications import Starlette
from starlette.routing import WebSocketRoute
from starlette.websockets import WebSocket

from splice_sdk import asgi

REVISION = sys.argv[-1]
state = {"total": 0}
release = asyncio.Event()


async def serve_client(websocket: WebSocket) -> None:
    await websocket.accept()
    if asgi.is_recovered(websocket) and REVISION == "broken":
        raise RuntimeError("the revision is broken")
    local_count = 0
    async for text in websocket.iter_text():
        state["total"] += 1
        total = state["total"]
        if text == "hang":
            await release.wait()
        elif text == "release":
            release.set()
        elif text == "finish":
            asgi.get_context().send(1, "x" * (8 << 20))
            asgi.get_context().finish_service()
            os._exit(0)
        elif text == "flood":
            for _ in range(1024):
                await websocket.send_bytes(bytes(1 << 16))
        elif text.startswith("redis://"):
            # A restart does not repeat this subscription.
            await (pubsub := redis.from_url(text).pubsub()).subscribe("news")
            await pubsub.get_message(timeout=60)
        elif text == "slow":
            await asyncio.sleep(1.5)
        websocket.state.count = getattr(websocket.state, "count", 0) + 1
        local_count += 1
        await websocket.send_text(f"{REVISION} {total} {websocket.state.count} {local_count}")


if __name__ == "__main__":
    app = Starlette(routes=[WebSocketRoute("/", serve_client)])
    asgi.run(app, allows_rollouts=REVISION != "undeclared", state=state)
