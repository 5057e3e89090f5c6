"""A service in which a client can start work that never ends."""

import asyncio
import json
import os
import pickle
import threading
import time
from typing import Any

import redis.asyncio as redis

import splice_sdk
from splice_sdk import CloseReason, Context, HttpRequest, Message, Settings
from splice_sdk.redis import hand_over_subscriptions


class BlockingService(splice_sdk.Service):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        hand_over_subscriptions(context)
        self.state: dict[str, Any] = {"departure_count": 0, "poll_count": 0}
        self.has_answer = asyncio.Event()
        self.holds: dict[int, splice_sdk.Hold] = {}

    def get_settings(self) -> Settings:
        return {"request_body_limit_bytes": 64 << 20}

    def snapshot(self) -> bytes:
        time.sleep(self.state.get("snapshot_delay_s", 0))
        return pickle.dumps(self.state)

    def restore(self, snapshot: bytes) -> None:
        self.state = pickle.loads(snapshot)

    async def handle_http_request(self, stream: int, request: HttpRequest, body: bytes) -> None:
        if request["path"] == "/events":
            self.context.start_response(stream, 200)
            self.context.send(stream, "data: first\n\n")
            hold = self.holds[stream] = self.context.hold("the request GET '/events'")
            hold.interrupt = lambda: self.context.interrupt(stream)
            return
        self.state["poll_count"] += 1
        await self.context.wait_restartable(stream, self.has_answer.wait())
        self.context.respond(stream, 200)

    async def handle_message(self, stream: int, message: Message) -> None:
        if message == "hang":
            await asyncio.Event().wait()
        elif message == "lock service":
            self.state["lock"] = threading.Lock()
        elif message == "delay snapshot":
            self.state["snapshot_delay_s"] = 7
        elif message == "block loop":
            asyncio.get_running_loop().call_later(0.01, time.sleep, 3600)
        elif message == "answer":
            self.has_answer.set()
        elif isinstance(message, str) and message.startswith("redis://"):
            self.pubsub = redis.from_url(message).pubsub()
            await self.pubsub.subscribe("news")
        reply = {"pid": os.getpid(), "departure_count": self.state["departure_count"]}
        self.context.send(
            stream, json.dumps(self.state["poll_count"] if message == "count" else reply)
        )

    def handle_http_close(self, stream: int, reason: CloseReason) -> None:
        if hold := self.holds.pop(stream, None):
            hold.release()

    def handle_close(self, stream: int, reason: CloseReason) -> None:
        self.state["departure_count"] += 1


if __name__ == "__main__":
    splice_sdk.run(BlockingService)
