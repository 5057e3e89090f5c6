"""The service that sdk/conformance/README.md specifies."""

import asyncio
import contextlib
import json
import os
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

from splice_sdk import Context, HttpRequest, Message, NotActiveError, Service, run

REPORT_STREAM = 1
FAILING_ID = 13
SLOW_ID = 50
CALLBACK_DEPTH = 3
DELAYS_S = {"slow": 0.05, "hang": 3600}


def create_reporter(event: str) -> Callable[..., Any]:
    def report_event(service: Service, *arguments: Any) -> Any:
        if arguments[0] == FAILING_ID:
            raise ValueError(f"id {FAILING_ID} is invalid")
        report = json.dumps([event, *arguments], default=list)
        send_report = partial(service.context.send, REPORT_STREAM, report)
        if event == "activate":
            is_slow = arguments[0]["service_name"] == "slow"
        else:
            is_slow = arguments[0] == SLOW_ID
        return call_later(DELAYS_S["slow"], send_report) if is_slow else send_report()

    return report_event


class ConformanceService(Service):
    handle_activate = create_reporter("activate")
    handle_open = create_reporter("open")
    handle_data = create_reporter("data")
    handle_close = create_reporter("close")
    handle_writable = create_reporter("writable")
    handle_status = create_reporter("status")
    handle_connection_open = create_reporter("connection_open")
    report_datagram = create_reporter("datagram")
    handle_stream_opened = create_reporter("stream_opened")
    handle_connection_close = create_reporter("connection_close")
    handle_ping = create_reporter("ping")
    handle_pong = create_reporter("pong")
    handle_timer = create_reporter("timer")

    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self.state = b""
        self.parts: dict[int, bytes] = {}
        self.snapshot_instructions: list[list[Any]] = []
        self.reports_hooks = False
        self.blocked_hook = ""
        self.continuation = asyncio.Event()
        self.tasks: list[asyncio.Task[None]] = []

    def snapshot(self) -> Any:
        if self.snapshot_instructions:
            instruction = self.snapshot_instructions.pop()
            asyncio.get_running_loop().call_later(0.001, self.run_instruction, instruction)
        return transfer_value(self.state, bytes)

    def restore(self, snapshot: bytes) -> Any:
        return transfer_value(snapshot, partial(setattr, self, "state"))

    def list_parts(self) -> Iterable[int]:
        return self.parts

    def snapshot_part(self, key: int) -> Any:
        return transfer_value(self.parts[key], bytes) if key in self.parts else None

    def restore_part(self, key: int, part: bytes | None) -> Any:
        if part is None:
            return self.parts.pop(key, None)
        return transfer_value(part, partial(self.parts.__setitem__, key))

    def is_drained(self) -> bool:
        return self.state != b"undrained"

    def handle_drain(self) -> Any:
        return self.block_hook() if self.blocked_hook == "drain" else None

    def handle_freeze(self) -> Any:
        return self.block_hook() if self.blocked_hook == "freeze" else self.report_hook("freeze")

    async def block_hook(self) -> None:
        name, self.blocked_hook = self.blocked_hook, ""
        self.report_hook(name)
        self.continuation.clear()
        await self.continuation.wait()
        self.report_hook(f"{name}_end")

    def handle_abort(self) -> None:
        self.report_hook("abort")

    def report_hook(self, name: str) -> None:
        if self.reports_hooks:
            self.context.send(REPORT_STREAM, json.dumps([name]))

    def handle_message(self, stream: int, message: Message) -> Any:
        if isinstance(message, bytes):
            return self.context.send(stream, message)
        return self.run_instruction(json.loads(message))

    def handle_datagram(self, connection: int, data: bytes) -> Any:
        return (
            self.continuation.wait() if data == b"wait" else self.report_datagram(connection, data)
        )

    def defer_instruction(self, mode: str, delay_s: float, instruction: list[Any]) -> Any:
        function = partial(self.run_instruction, instruction)
        run_later = partial(call_later, delay_s, function)
        match mode:
            case "handler":
                return run_later()
            case "callback":
                call_soon: Any = asyncio.get_running_loop().call_soon
                call_soon(*[call_soon] * (CALLBACK_DEPTH - 1), function)
            case "call":
                self.tasks.append(asyncio.create_task(self.context.call(run_later)))
            case "hold":
                hold = self.context.hold()
                self.tasks.append(asyncio.create_task(run_later()))
                self.tasks[-1].add_done_callback(lambda _: hold.release())

    def run_instruction(self, instruction: list[Any]) -> Any:
        match instruction:
            case ["set_state", text]:
                self.state = text.encode()
            case ["set_part", key, text]:
                self.parts[key] = text.encode()
                self.context.mark_dirty(key)
            case ["remove_part", key]:
                del self.parts[key]
                self.context.mark_dirty(key)
            case ["send_from_task", stream, text]:
                self.tasks.append(asyncio.create_task(self.send_from_task(stream, text)))
            case ["defer", mode, delay_s, deferred]:
                return self.defer_instruction(mode, delay_s, deferred)
            case ["after_snapshot", deferred]:
                self.snapshot_instructions.append(deferred)
            case ["report_hooks"]:
                self.reports_hooks = True
            case ["block_hook", name]:
                self.blocked_hook = name
            case ["continue"]:
                self.continuation.set()
            case ["open_stream", connection, token, is_bidirectional]:
                self.context.open_stream(connection, token, is_bidirectional=is_bidirectional)
            case [operation, target, list(data)]:
                getattr(self.context, operation)(target, bytes(data))
            case [operation, *arguments]:
                getattr(self.context, operation)(*arguments)

    async def send_from_task(self, stream: int, text: str) -> None:
        await asyncio.sleep(0.01)
        with contextlib.suppress(NotActiveError):
            await self.context.call(lambda: self.context.send(stream, text))


class HttpConformanceService(ConformanceService):
    handle_websocket_upgrade = create_reporter("websocket_upgrade")
    report_request = create_reporter("http_request")
    handle_http_close = create_reporter("http_close")

    def handle_http_request(self, stream: int, request: HttpRequest, body: bytes) -> Any:
        if request["path"] == "/wait":
            return self.run_long_poll(stream, json.loads(body))
        return self.report_request(stream, request, body)

    async def run_long_poll(self, stream: int, instruction: list[Any]) -> Any:
        await self.context.wait_restartable(stream, self.continuation.wait())
        return self.run_instruction(instruction)


async def call_later(delay_s: float, function: Callable[[], Any]) -> Any:
    await asyncio.sleep(delay_s)
    return function()


def transfer_value(value: bytes, consume_value: Callable[[bytes], Any]) -> Any:
    def finish_transfer() -> Any:
        if value.endswith(b"invalid"):
            raise ValueError("the state is invalid")
        return consume_value(value)

    delay_s = DELAYS_S.get(value[:4].decode())
    return call_later(delay_s, finish_transfer) if delay_s else finish_transfer()


if __name__ == "__main__":
    run(HttpConformanceService if os.environ.get("CONFORMANCE_HTTP") else ConformanceService)
