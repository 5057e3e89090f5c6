"""What the Python library's handlers get once the service has closed a stream or answered it."""

import asyncio
import json
from collections.abc import Callable

import pytest

from splice_sdk import CloseReason, Context, HttpRequest, Message, StreamInfo
from splice_sdk._frames import Command, Event
from splice_sdk.testing import MoveError, ServiceTester
from splice_sdk.testing._instance import LocalInstance, decode_frames
from test_python_handover import Echo, run_scenario

REQUEST = b"\x02\0\0\0{}"
CLOSES: dict[str, Callable[[Context], None]] = {
    "close": lambda context: context.close(1),
    "close_websocket": lambda context: context.close_websocket(1, 1008),
    "reset": lambda context: context.reset(1),
    "interrupt": lambda context: context.interrupt(1),
    "finish_service": lambda context: context.finish_service(),
}


@pytest.mark.parametrize("name", CLOSES)
def test_input_after_a_close_is_neither_handled_nor_moved(name: str) -> None:
    messages = []

    class Guard(Echo):
        async def handle_message(self, stream: int, message: Message) -> None:
            await asyncio.sleep(0.05)
            messages.append(message)
            CLOSES[name](self.context)

    async def send_messages(instance: LocalInstance) -> None:
        await instance.copy_parts()
        for message in ("password", "queued"):
            await instance.send_event(Event.TEXT_MESSAGE, 1, message)
        assert (await instance.request_answer(Event.FREEZE, {})).payload == bytes(8)
        await instance.send_event(Event.RESUME)
        await instance.send_event(Event.TEXT_MESSAGE, 1, "in flight")
        await instance.wait_until_idle()

    run_scenario(Guard, send_messages)
    assert messages == ["password"]


def test_refused_connection_runs_no_handler_of_its_streams_or_datagrams() -> None:
    calls = []

    class Guard(Echo):
        async def handle_connection_open(self, connection: int, info: object) -> None:
            await asyncio.sleep(0.05)
            self.context.close_connection(connection)

        def record_call(self, *arguments: object) -> None:
            calls.append(arguments)

        handle_open = handle_data = handle_datagram = handle_close = record_call  # type: ignore[assignment]

    async def send_input(instance: LocalInstance) -> None:
        await instance.send_event(Event.CONNECTION_OPEN, 1, "{}")
        for stream in (2, 3):
            await instance.send_event(Event.OPEN, stream, '{"connection": 1}')
            await instance.send_event(Event.DATA, stream)
            await instance.send_event(Event.CLOSE, stream, "{}")
            await instance.send_event(Event.DATAGRAM, 1)
            await instance.wait_until_idle()

    run_scenario(Guard, send_input)
    assert calls == []


def test_answered_long_poll_takes_no_message() -> None:
    queue = asyncio.Queue[str]()

    class Poller(Echo):
        async def handle_http_request(self, stream: int, request: HttpRequest, body: bytes) -> None:
            await self.context.wait_restartable(stream, queue.get())

        def handle_timer(self, key: int) -> None:
            self.context.respond(1, 204)
            queue.put_nowait("post")

    async def expire_poll(instance: LocalInstance) -> None:
        for event, payload in [(Event.HTTP_REQUEST, REQUEST), (Event.TIMER, b"")]:
            await instance.send_event(event, 1, payload)
            await instance.wait_until_idle()

    run_scenario(Poller, expire_poll)
    assert queue.qsize() == 1


def test_later_handlers_wait_for_a_request_handler_that_has_waited() -> None:
    calls = []

    class Lobby(Echo):
        async def handle_websocket_upgrade(self, stream: int, request: HttpRequest) -> None:
            await self.context.wait_restartable(stream, asyncio.sleep(0))
            self.context.accept_websocket(stream)
            is_accepted.set()
            await asyncio.sleep(0.1)
            calls.append("upgrade")

        def handle_open(self, stream: int, info: StreamInfo) -> None:
            calls.append("open")

        def handle_close(self, stream: int, reason: CloseReason) -> None:
            calls.append("close")

    async def join_and_leave(instance: LocalInstance) -> None:
        await instance.send_event(Event.WEBSOCKET_UPGRADE, 1, REQUEST)
        await is_accepted.wait()
        await instance.send_event(Event.OPEN, 1, '{"connection": null}')
        await instance.send_event(Event.CLOSE, 1, "{}")
        await instance.wait_until_idle()

    is_accepted = asyncio.Event()
    run_scenario(Lobby, join_and_leave)
    assert calls == ["upgrade", "open", "close"]


def test_error_in_a_task_group_gives_status_500() -> None:
    class Failing(Echo):
        async def handle_http_request(self, stream: int, request: HttpRequest, body: bytes) -> None:
            async with asyncio.TaskGroup() as group:
                group.create_task(asyncio.to_thread(json.loads, body))

    async def send_request(instance: LocalInstance) -> None:
        await instance.send_event(Event.HTTP_REQUEST, 1, REQUEST)
        await instance.wait_until_idle()

    response, _ = run_scenario(Failing, send_request)
    assert (response.type, json.loads(response.payload[4:])["status"]) == (Command.RESPOND, 500)


def test_kit_finds_a_mark_dirty_that_precedes_an_await() -> None:
    class Counter(Echo):
        count = 0

        def list_parts(self) -> list[int]:
            return [1]

        def snapshot_part(self, key: int) -> str:
            return str(self.count)

        def restore_part(self, key: int, part: bytes | None) -> None:
            self.count = int(part or 0)

        async def handle_message(self, stream: int, message: Message) -> None:
            self.context.mark_dirty(1)
            await asyncio.sleep(0.5)
            self.count += 1

    with ServiceTester(Counter) as tester, pytest.raises(MoveError, match="without mark_dirty"):
        tester.send_message(tester.open_stream(), "increment")


def test_stream_of_a_connection_that_is_refused_in_a_forced_drain_runs_no_handler() -> None:
    calls = []

    class Guard(Echo):
        async def handle_connection_open(self, connection: int, info: object) -> None:
            await asyncio.sleep(0.05)
            self.context.close_connection(connection)

        def record_call(self, *arguments: object) -> None:
            calls.append(arguments)

        handle_open = handle_data = handle_close = record_call  # type: ignore[assignment]

    async def force_move(source: LocalInstance) -> None:
        source._dispatcher._clients.scheduler.withhold_events()
        await source.copy_parts(Event.PREPARE, 1)
        await source.send_event(Event.CONNECTION_OPEN, 1, "{}")
        await source.send_event(Event.OPEN, 2, '{"connection": 1}')
        await source.send_event(Event.DATA, 2, "forged")
        events = (await source.request_answer(Event.FREEZE, {})).payload[:-8]
        await (target := LocalInstance()).create_service(Guard)
        await target.activate_service(2)
        for frame in [*decode_frames(events), (Event.CLOSE, 2, b"{}")]:
            await target.send_event(*frame)

    run_scenario(Guard, force_move)
    assert calls == []
