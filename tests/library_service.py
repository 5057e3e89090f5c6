"""The service of test_libraries.py. Its message handler returns each message's value as code."""

import array
import asyncio
import ctypes
import json
from types import SimpleNamespace
from typing import Any

from splice_sdk import CloseReason, Context, InstanceInfo, Message, Service, StreamInfo, run

MODULES = {module.__name__: module for module in (array, asyncio, ctypes, json)}


class ExpressionService(Service):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self.state = SimpleNamespace(
            count=0, tick_count=0, tick_stream=0, expression="", restored=""
        )
        self.close_reasons: list[CloseReason] = []

    def evaluate_expression(self, expression: Message, stream: int = 0) -> Any:
        scope = {"stream": stream, "increment_count": self.increment_count}
        scope["report_count"] = self.report_count
        return eval(expression, MODULES | vars(self) | scope)

    async def increment_count(self, delay_s: float = 0) -> None:
        await asyncio.sleep(delay_s)
        self.state.count += 1

    async def report_count(self, stream: int, expected_count: int) -> None:
        while self.state.count < expected_count:
            await asyncio.sleep(0.05)
        self.context.send(stream, f"{self.state.count}\n")

    async def send_ticks(self) -> None:
        while True:
            await asyncio.sleep(0.001)
            if self.state.tick_stream:
                self.context.send(self.state.tick_stream, str(self.state.tick_count))
                self.state.tick_count += 1

    def handle_activate(self, instance: InstanceInfo) -> None:
        self.tick_task = asyncio.create_task(self.send_ticks())

    def handle_open(self, stream: int, info: StreamInfo) -> None:
        self.last_request = info["request"]

    def handle_message(self, stream: int, message: Message) -> Any:
        return self.evaluate_expression(message, stream)

    def handle_data(self, stream: int, data: bytes) -> Any:
        return self.evaluate_expression(data, stream) if data[1:] else self.increment_count(2)

    def handle_close(self, stream: int, reason: CloseReason) -> None:
        self.close_reasons.append(reason)

    def snapshot(self) -> Any:
        return self.evaluate_expression(self.state.expression or "json.dumps(vars(state))")

    async def restore(self, snapshot: bytes) -> None:
        await asyncio.sleep(0.005)
        if snapshot.startswith(b"{"):
            self.state = SimpleNamespace(**json.loads(snapshot))
        else:
            self.state.restored = snapshot.hex()


if __name__ == "__main__":
    run(ExpressionService)
