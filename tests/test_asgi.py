"""Starlette applications that get a rollout after every event, in the test kit."""

import asyncio
import contextlib
import itertools
import json
import sys
import threading
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import Any

import pydantic
import pytest
from starlette.applications import Starlette
from starlette.background import BackgroundTask
from starlette.datastructures import State
from starlette.requests import Request
from starlette.responses import Response, StreamingResponse
from starlette.routing import BaseRoute, Route, WebSocketRoute
from starlette.websockets import WebSocket

from sidecar_commands import build_python_command
from splice_sdk import Context, Service, asgi
from splice_sdk.testing import MoveError, ServiceTester


def create_tester(route: BaseRoute, **options: Any) -> ServiceTester:
    def create_service(context: Context) -> Awaitable[Service]:
        app = Starlette(routes=[route], **options)
        return asgi.create_service(context, app, allows_rollouts=True)

    return ServiceTester(create_service, compares_output=False)


def serve_endpoint(endpoint: Callable[[WebSocket], Awaitable[None]]) -> ServiceTester:
    return create_tester(WebSocketRoute("/", endpoint))


def test_connection_state_moves_but_lifespan_state_does_not() -> None:
    events: list[str] = []

    @contextlib.asynccontextmanager
    async def run_lifespan(app: Starlette) -> AsyncIterator[dict[str, object]]:
        events.append("startup")
        yield {"lock": threading.Lock()}
        events.append("shutdown")

    async def append_bytes(websocket: WebSocket) -> None:
        await websocket.accept()
        await asyncio.sleep(0.005)
        if not asgi.is_recovered(websocket):
            websocket.state.data = websocket.path_params["prefix"].encode()
        async for data in websocket.iter_bytes():
            await asyncio.sleep(0.005)
            with websocket.state.lock:
                websocket.state.data += data
            await websocket.send_bytes(websocket.state.data)
        events.append("disconnect")

    with create_tester(WebSocketRoute("/{prefix}", append_bytes), lifespan=run_lifespan) as tester:
        client = tester.connect_websocket("/%61")
        tester.send_message(client, b"b")
        tester.send_message(client, b"c")
        tester.close_stream(client)
    assert client.messages == [b"ab", b"abc"]
    assert events.count("disconnect") == 1
    assert events.count("startup") == events.count("shutdown") > 4


def test_endpoint_decides_the_upgrade() -> None:
    async def refuse_client(websocket: WebSocket) -> None:
        await asyncio.sleep(0.005)
        if websocket.query_params["mode"] == "close":
            await websocket.close()
        else:
            await websocket.send_denial_response(Response("invalid token", 401))

    with serve_endpoint(refuse_client) as tester:
        paths = ["/?mode=close", "/?mode=deny", "/"]
        assert [tester.connect_websocket(path).status for path in paths] == [403, 401, 500]


def test_endpoint_that_only_sends_restarts_between_its_steps() -> None:
    async def send_counts(websocket: WebSocket) -> None:
        await websocket.accept()
        while True:
            await asgi.wait_restartable(asyncio.sleep(0))
            websocket.state.count = getattr(websocket.state, "count", 0) + 1
            await asyncio.sleep(0.02)
            await websocket.send_text(str(websocket.state.count))
            await asgi.wait_restartable(asyncio.sleep(3600))

    with serve_endpoint(send_counts) as tester:
        client = tester.connect_websocket()
        tester.send_message(client, "unread")
    assert client.messages == ["1", "2", "3"]


def test_endpoint_that_never_waits_for_input_refuses_the_rollout() -> None:
    async def wait_forever(websocket: WebSocket) -> None:
        await websocket.accept()
        await asyncio.Event().wait()

    with serve_endpoint(wait_forever) as tester, pytest.raises(MoveError, match="wait_restartable"):
        tester.connect_websocket()


def test_state_that_cannot_be_pickled_aborts_the_move() -> None:
    async def keep_lock(websocket: WebSocket) -> None:
        await websocket.accept()
        websocket.state.lock = threading.Lock()
        await websocket.receive()

    with serve_endpoint(keep_lock) as tester, pytest.raises(MoveError, match="cannot pickle"):
        tester.connect_websocket()


def test_move_waits_for_a_request_and_its_background_task() -> None:
    async def finish_service() -> None:
        await asyncio.sleep(0.6)
        asgi.get_context().finish_service()

    async def echo_body(request: Request) -> Response:
        return Response(await request.body(), 201, background=BackgroundTask(finish_service))

    with create_tester(Route("/", echo_body, methods=["POST"])) as tester:
        client = tester.send_request("POST", "/", b"body")
        assert (client.status, client.messages, tester.is_finished) == (201, [b"body"], True)


def test_move_repeats_a_long_poll_and_is_refused_for_an_endless_response() -> None:
    delays_s = [0, 3600]

    async def generate_events() -> AsyncIterator[bytes]:
        yield b"event"
        await asyncio.sleep(3600)

    async def poll_events(request: Request) -> Response:
        await asgi.wait_restartable(asyncio.sleep(delays_s.pop()))
        return StreamingResponse(generate_events())

    with create_tester(Route("/", poll_events)) as tester:
        client = tester.send_request("GET", "/")
        assert (client.messages, client.is_closed) == ([b"event"], False)
        with pytest.raises(MoveError, match="the request GET '/' has lasted over 5 s"):
            tester.move_service()
        assert not client.is_closed


def test_endpoint_can_restart_ahead_of_the_pause() -> None:
    active_states: list[bool] = []

    async def echo_messages(websocket: WebSocket) -> None:
        await websocket.accept()
        active_states.append(asgi.get_context().is_active)
        async for text in websocket.iter_text():
            await websocket.send_text(text)

    app = Starlette(routes=[WebSocketRoute("/", echo_messages)])
    with ServiceTester(
        lambda context: asgi.create_service(
            context, app, allows_rollouts=True, restarts_ahead=True
        ),
        compares_output=False,
    ) as tester:
        client = tester.connect_websocket()
        tester.send_message(client, "a")
    assert (client.messages, active_states) == (["a"], [True, False, False, False])


def test_move_is_refused_if_a_restart_would_close_the_connection() -> None:
    async def reject_old_token(websocket: WebSocket) -> None:
        if not asgi.is_recovered(websocket):
            await websocket.accept()
            await websocket.receive()

    with serve_endpoint(reject_old_token) as tester, pytest.raises(MoveError, match="ends if it"):
        tester.connect_websocket()


def test_restart_that_does_not_reach_receive_aborts_the_rollout() -> None:
    async def hang_in_restart(websocket: WebSocket) -> None:
        await websocket.accept()
        await asyncio.sleep(3600 if asgi.is_recovered(websocket) else 0)
        await websocket.receive()

    with serve_endpoint(hang_in_restart) as tester, pytest.raises(MoveError, match="not called"):
        tester.connect_websocket()


def test_task_that_each_restart_creates_moves_once_its_queue_is_empty() -> None:
    async def echo_through_queue(websocket: WebSocket) -> None:
        async def send_queued() -> None:
            while True:
                text = await asgi.wait_restartable(queue.get())
                await asyncio.sleep(0.2)
                await websocket.send_text(text)

        queue: asyncio.Queue[str] = asyncio.Queue()
        await websocket.accept()
        if not hasattr(websocket.state, "name"):
            websocket.state.name = await websocket.receive_text()
        task = asyncio.create_task(send_queued())
        await asyncio.sleep(0)
        async for text in websocket.iter_text():
            queue.put_nowait(text)
        task.cancel()

    with serve_endpoint(echo_through_queue) as tester:
        client = tester.connect_websocket()
        for text in ("name", "a", "b"):
            tester.send_message(client, text)
    assert client.messages == ["a", "b"]


def test_move_waits_for_a_sender_that_counts_in_a_loop() -> None:
    async def count_down(websocket: WebSocket) -> None:
        await websocket.accept()
        for text in "321":
            await websocket.send_text(text)
            await asyncio.sleep(0.3)

    with serve_endpoint(count_down) as tester:
        assert tester.connect_websocket().messages == ["3", "2", "1"]


def test_output_beyond_the_send_window_precedes_the_close() -> None:
    async def send_file(websocket: WebSocket) -> None:
        await websocket.accept()
        await websocket.receive()
        for _ in range(20):
            await websocket.send_bytes(bytes(100_000))

    with serve_endpoint(send_file) as tester:
        client = tester.connect_websocket()
        tester.send_message(client, "start")
    assert (len(client.messages), client.is_closed) == (20, True)


def send_text(stream: int, text: str) -> None:
    asgi.get_context().send(stream, text)


def test_delayed_calls_move() -> None:
    async def schedule_calls(websocket: WebSocket) -> None:
        await websocket.accept()
        async for text in websocket.iter_text():
            asgi.call_later(60, send_text, 1, text)
            asgi.cancel_call(asgi.call_later(30, send_text, 1, "cancelled"))

    with serve_endpoint(schedule_calls) as tester:
        client = tester.connect_websocket()
        tester.send_message(client, "due")
        tester.advance_time(59)
        assert client.messages == []
        tester.advance_time(2)
    assert client.messages == ["due"]


class Board(asgi.Hooks):
    def __init__(self) -> None:
        self.rows: dict[int, bytes] = {}
        self.title = b""

    async def snapshot(self) -> bytes:
        return self.title

    def restore(self, snapshot: bytes) -> None:
        self.title = snapshot

    def list_parts(self) -> list[int]:
        return list(self.rows)

    def snapshot_part(self, key: int) -> bytes | None:
        return self.rows.get(key)

    def restore_part(self, key: int, part: bytes | None) -> None:
        self.rows[key] = part or b""

    async def edit_board(self, websocket: WebSocket) -> None:
        await websocket.accept()
        async for data in websocket.iter_bytes():
            self.rows[1] = self.rows.get(1, b"") + data
            self.title += b"!"
            asgi.get_context().mark_dirty(1)
            await websocket.send_bytes(self.rows[1] + self.title)


def test_hooks_move_a_snapshot_and_parts() -> None:
    def create_board_service(context: Context) -> Awaitable[Service]:
        board = Board()
        app = Starlette(routes=[WebSocketRoute("/", board.edit_board)])
        return asgi.create_service(context, app, allows_rollouts=True, hooks=board)

    with ServiceTester(create_board_service) as tester:
        client = tester.connect_websocket()
        tester.send_message(client, b"a")
        tester.send_message(client, b"b")
    assert client.messages == [b"a!", b"ab!!"]


def test_lifespan_loop_with_a_restartable_wait_runs_only_in_the_holder() -> None:
    payouts: list[int] = []

    def create_service(context: Context) -> Awaitable[Service]:
        state = {"round": 0}

        async def pay_rounds() -> None:
            while True:
                await asgi.wait_restartable(asyncio.sleep(0.001))
                state["round"] += 1
                await asyncio.sleep(0.001)
                payouts.append(state["round"])

        @contextlib.asynccontextmanager
        async def run_lifespan(app: Starlette) -> AsyncIterator[None]:
            task = asyncio.create_task(pay_rounds())
            await asyncio.sleep(0.02)
            yield
            await asyncio.sleep(0.02)
            task.cancel()

        app = Starlette(routes=[Route("/", wait_briefly)], lifespan=run_lifespan)
        return asgi.create_service(context, app, allows_rollouts=True, state=state)

    async def wait_briefly(request: Request) -> Response:
        await asyncio.sleep(0.02)
        return Response()

    with ServiceTester(create_service, compares_output=False) as tester:
        for _ in range(3):
            tester.send_request("GET", "/")
        assert payouts == list(range(1, max(len(payouts), 3) + 1))


def test_timeout_after_the_snapshot_does_not_unwind_an_endpoint(tmp_path: Path) -> None:
    (script := tmp_path / "service.py").write_text(TIMEOUT_SOURCE)
    with ServiceTester([sys.executable, str(script)], compares_output=False) as tester:
        tester.send_message(client := tester.connect_websocket(), "a")
    assert (client.messages, script.exists()) == (["a"], True)


TIMEOUT_SOURCE = f"""
import asyncio, os, sys
sys.path[:0] = {sys.path}
from splice_sdk import asgi

timeouts = []

async def app(scope, receive, send):
    await receive()
    if scope["type"] == "lifespan":
        await send({{"type": "lifespan.startup.complete"}})
        await receive()
        for timeout in timeouts:
            timeout.reschedule(0)
        await asyncio.sleep(0.05)
        await send({{"type": "lifespan.shutdown.failed"}})
        return
    await send({{"type": "websocket.accept"}})
    try:
        async with asyncio.timeout(None) as timeout:
            timeouts.append(timeout)
            while True:
                await send(await receive() | {{"type": "websocket.send"}})
    finally:
        os.remove(__file__)

asgi.run(app, allows_rollouts=True)
"""


class Table(dict[str, Any]):
    count = 0


class Model(pydantic.BaseModel):
    _count: int = 0


class Game:
    __slots__ = ("__dict__", "count")


def run_steps(create_state: Callable[[], Any], run_step: Callable[[Any], object]) -> list[object]:
    """Return two results of `run_step`, with rollouts between them."""

    def create_service(context: Context) -> Awaitable[Service]:
        async def send_results(websocket: WebSocket) -> None:
            await websocket.accept()
            async for _ in websocket.iter_text():
                await websocket.send_json(run_step(state))

        app, state = Starlette(routes=[WebSocketRoute("/", send_results)]), create_state()
        return asgi.create_service(context, app, allows_rollouts=True, state=state)

    with ServiceTester(create_service) as tester:
        client = tester.connect_websocket()
        for _ in range(2):
            tester.send_message(client, "step")
    return [json.loads(it) for it in client.messages]


@pytest.mark.parametrize(
    ("state_class", "name"), [(Table, "count"), (Model, "_count"), (Game, "count")]
)
def test_attribute_outside_the_items_is_declared(state_class: type, name: str) -> None:
    def increment_count(state: object) -> int:
        setattr(state, name, count := getattr(state, name, 0) + 1)
        return count

    assert run_steps(state_class, increment_count) == [1, 2]


class OpenModel(pydantic.BaseModel, extra="allow"):
    pass


@pytest.mark.parametrize("state_class", [State, OpenModel])
def test_state_keeps_the_attributes_of_a_newer_program(state_class: type) -> None:
    revisions, own_names = itertools.count(), {}

    def create_state() -> object:
        name = f"added_{next(revisions)}"
        setattr(state := state_class(), name, True)
        own_names[id(state)] = name
        return state

    assert run_steps(create_state, lambda it: hasattr(it, own_names[id(it)])) == [True, True]


@pytest.mark.parametrize("is_fixed", [False, True])
def test_restarted_endpoint_keeps_the_negotiated_subprotocol(is_fixed: bool) -> None:
    async def send_subprotocol(websocket: WebSocket) -> None:
        subprotocol, token = websocket.headers["sec-websocket-protocol"].split(", ")
        is_changed = is_fixed and asgi.is_recovered(websocket)
        await websocket.accept("json.v2" if is_changed else subprotocol)
        async for _ in websocket.iter_text():
            await websocket.send_text(f"{subprotocol} {token}")

    with serve_endpoint(send_subprotocol) as tester, contextlib.ExitStack() as stack:
        if is_fixed:
            stack.enter_context(pytest.raises(MoveError, match="ends if it restarts"))
        client = tester.connect_websocket(headers={"Sec-WebSocket-Protocol": "text.v1, token"})
        tester.send_message(client, "which")
        assert client.messages == ["text.v1 token"]


def test_reference_to_the_state_stays_a_reference() -> None:
    assert run_steps(dict, lambda it: it.setdefault("players", [it])[0] is it) == [True, True]


def test_deeply_nested_json_is_transferred() -> None:
    def store_message(state: dict[str, object]) -> int:
        return len(json.dumps(state.setdefault("message", json.loads("[" * 600 + "]" * 600))))

    assert run_steps(dict, store_message) == [1200, 1200]


@pytest.mark.parametrize(
    ("revision", "expected"),
    [("first", "'first 2 2 1'.* never moved sent .*'first 2 2 2'"), ("undeclared", "add allows_r")],
)
def test_kit_shows_a_reset_variable_and_a_missing_option(revision: str, expected: str) -> None:
    command = [*build_python_command(Path(__file__).with_name("transfers_service.py")), revision]

    def send_messages() -> None:
        with ServiceTester(command) as tester:
            client = tester.connect_websocket()
            for _ in range(2):
                tester.send_message(client, "count")

    with pytest.raises(MoveError, match=expected):
        send_messages()


def test_wait_of_another_task_does_not_end_a_handler() -> None:
    tasks, steps = [], []

    async def run_steps() -> None:
        steps.append("start")
        tasks.append(asyncio.create_task(asgi.wait_restartable(asyncio.sleep(3600))))
        await asyncio.sleep(0.1)
        steps.append("end")

    async def handle_post(request: Request) -> Response:
        await run_steps()
        return Response()

    async def handle_messages(websocket: WebSocket) -> None:
        await websocket.accept()
        while await asyncio.wait_for(websocket.receive_text(), 3600):
            await run_steps()

    with create_tester(Route("/", handle_post, methods=["POST"])) as tester:
        tester.send_request("POST", "/")
    with serve_endpoint(handle_messages) as tester:
        tester.send_message(tester.connect_websocket(), "a")
    assert steps == ["start", "end"] * 2


def test_rollout_waits_for_a_task_that_works_off_a_long_queue() -> None:
    lines = [str(index) for index in range(2000)]

    async def relay_lines(websocket: WebSocket) -> None:
        await websocket.accept()
        queue: asyncio.Queue[str] = asyncio.Queue()
        receiver = asyncio.create_task(websocket.receive_text())
        getter = asyncio.create_task(queue.get())
        while True:
            wait = asyncio.wait([receiver, getter], return_when=asyncio.FIRST_COMPLETED)
            done, _ = await asgi.wait_restartable(wait)
            if getter in done:
                await websocket.send_text(getter.result())
                getter = asyncio.create_task(queue.get())
            if receiver in done:
                for line in receiver.result().split():
                    queue.put_nowait(line)
                receiver = asyncio.create_task(websocket.receive_text())

    with serve_endpoint(relay_lines) as tester:
        client = tester.connect_websocket()
        tester.send_message(client, " ".join(lines))
        assert client.take_messages() == lines


def test_first_revision_that_restarts_ahead_sees_the_state_of_a_connection() -> None:
    rooms: list[str | None] = []

    async def join_room(websocket: WebSocket) -> None:
        await websocket.accept()
        if not asgi.is_recovered(websocket):
            websocket.state.room = "red"
        rooms.append(getattr(websocket.state, "room", None))
        await websocket.receive()

    def create_service(context: Context) -> Awaitable[Service]:
        app = Starlette(routes=[WebSocketRoute("/", join_room)])
        return asgi.create_service(context, app, allows_rollouts=True, restarts_ahead=bool(rooms))

    with ServiceTester(create_service, compares_output=False) as tester:
        tester.connect_websocket()
        tester.move_service()
    assert len(rooms) > 1
    assert set(rooms) == {"red"}
