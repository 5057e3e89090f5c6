"""Starlette applications that move after every event, in the test kit."""

import asyncio
import contextlib
import threading
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any

import pytest
from starlette.applications import Starlette
from starlette.background import BackgroundTask
from starlette.requests import Request
from starlette.responses import Response, StreamingResponse
from starlette.routing import BaseRoute, Route, WebSocketRoute
from starlette.websockets import WebSocket

from splice_sdk import asgi
from splice_sdk.testing import MoveError, ServiceTester


def create_tester(route: BaseRoute, **options: Any) -> ServiceTester:
    return ServiceTester(
        lambda context: asgi.create_service(context, Starlette(routes=[route], **options)),
        compares_output=False,
    )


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


def test_endpoint_that_only_sends_moves() -> None:
    async def send_counts(websocket: WebSocket) -> None:
        await websocket.accept()
        while True:
            websocket.state.count = getattr(websocket.state, "count", 0) + 1
            await websocket.send_text(str(websocket.state.count))
            await asyncio.sleep(3600)

    with serve_endpoint(send_counts) as tester:
        client = tester.connect_websocket()
        tester.send_message(client, "unread")
    assert client.messages == ["1", "2", "3", "4"]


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


def test_move_repeats_a_long_poll_and_resets_an_endless_response() -> None:
    delays_s = [0, 3600]

    async def generate_events() -> AsyncIterator[bytes]:
        yield b"event"
        await asyncio.sleep(3600)

    async def poll_events(request: Request) -> Response:
        await asyncio.sleep(delays_s.pop())
        return StreamingResponse(generate_events())

    with create_tester(Route("/", poll_events)) as tester:
        client = tester.send_request("GET", "/")
        assert (client.messages, client.is_closed) == ([b"event"], False)
        tester.move_service()
        assert client.is_closed


def test_endpoint_can_restart_ahead_of_the_pause() -> None:
    active_states: list[bool] = []

    async def echo_messages(websocket: WebSocket) -> None:
        await websocket.accept()
        active_states.append(asgi.get_context().is_active)
        async for text in websocket.iter_text():
            await websocket.send_text(text)

    app = Starlette(routes=[WebSocketRoute("/", echo_messages)])
    with ServiceTester(
        lambda context: asgi.create_service(context, app, restarts_ahead=True),
        compares_output=False,
    ) as tester:
        client = tester.connect_websocket()
        tester.send_message(client, "a")
    assert (client.messages, active_states) == (["a"], [True, False, False, False])
