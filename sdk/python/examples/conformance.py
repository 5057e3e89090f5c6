"""The service that sdk/conformance/README.md specifies."""

import asyncio
import contextlib
import json
from collections.abc import Callable, Iterable
from typing import Any

from splice_sdk import Context, Message, NotActiveError, Service, run

REPORT_STREAM = 1


def create_reporter(event: str) -> Callable[..., None]:
    def report_event(service: Service, *arguments: object) -> None:
        service.context.send(REPORT_STREAM, json.dumps([event, *arguments], default=list))

    return report_event


class ConformanceService(Service):
    handle_activate = create_reporter("activate")
    handle_open = create_reporter("open")
    handle_data = create_reporter("data")
    handle_close = create_reporter("close")
    handle_writable = create_reporter("writable")
    handle_status = create_reporter("status")
    handle_connection_open = create_reporter("connection_open")
    handle_datagram = create_reporter("datagram")
    handle_stream_opened = create_reporter("stream_opened")
    handle_connection_close = create_reporter("connection_close")
    handle_timer = create_reporter("timer")

    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self.state = b""
        self.parts: dict[int, bytes] = {}
        self.tasks: list[asyncio.Task[None]] = []

    def snapshot(self) -> bytes:
        return reject_invalid(self.state)

    def restore(self, snapshot: bytes) -> None:
        self.state = reject_invalid(snapshot)

    def list_parts(self) -> Iterable[int]:
        return self.parts

    def snapshot_part(self, key: int) -> bytes | None:
        return reject_invalid(self.parts[key]) if key in self.parts else None

    def restore_part(self, key: int, part: bytes | None) -> None:
        if part is None:
            self.parts.pop(key, None)
        else:
            self.parts[key] = reject_invalid(part)

    def handle_message(self, stream: int, message: Message) -> None:
        if isinstance(message, bytes):
            self.context.send(stream, message)
        else:
            self.run_instruction(json.loads(message))

    def run_instruction(self, instruction: list[Any]) -> None:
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


def reject_invalid(data: bytes) -> bytes:
    if data == b"invalid":
        raise ValueError("the state is invalid")
    return data


if __name__ == "__main__":
    run(ConformanceService)
