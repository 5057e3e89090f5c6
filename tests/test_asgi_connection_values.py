"""What an endpoint keeps outside its state and its plain variables is not reset by a move."""

from pathlib import Path

import pytest
from starlette.websockets import WebSocket
from websockets.sync.client import connect

from cluster import Cluster
from sidecar_commands import build_python_command, wrap_in_sidecar
from splice_sdk.testing import MoveError, ServiceTester
from test_asgi import serve_endpoint
from test_asgi_restarts import Endpoint

TEMPLATE = """
import asyncio, contextvars, dataclasses, datetime, secrets, time, uuid
from fastapi import Depends, FastAPI, WebSocket
from splice_sdk import asgi

@dataclasses.dataclass
class Player:
    x: float = 0.0
    token: str = dataclasses.field(default_factory=secrets.token_urlsafe)
    active_time: float = dataclasses.field(default_factory=time.monotonic)

def create_player():
    return Player()

def get_flags():
    return []

def get_counts():
    return counts

def get_cache():
    return cache["en"]

app, counts, cache = FastAPI(), {"messages": 0}, {"en": {"hits": 0}}
is_muted, seats = contextvars.ContextVar("is_muted"), asyncio.Semaphore(3)

@app.websocket("/")
async def serve_client(
    websocket: WebSocket,
    player=Depends(create_player),
    flags=Depends(get_flags),
    totals=Depends(get_counts),
    entry=Depends(get_cache),
):
    await websocket.accept()
    websocket.client_id, websocket.scope["start"] = uuid.uuid4(), time.time()
    partner, deadline, seen = create_player(), time.time() + 300, datetime.datetime.now()
    await seats.acquire()
    async for _ in websocket.iter_text():
        totals["messages"] += 1
        entry["hits"] += 1
        player.active_time = time.monotonic()
        assert time.time() < deadline and seen.year
        deadline, seen = time.time() + 300, datetime.datetime.now()
        %s
        await websocket.send_json([totals["messages"], partner.x, len(flags)])

asgi.run(app, local_variables=["cache"])
"""


def start_service(directory: Path, statement: str) -> ServiceTester:
    (path := directory / "service.py").write_text(TEMPLATE % statement)
    return ServiceTester(build_python_command(path), compares_output=False)


def test_values_that_a_restart_reproduces_move(tmp_path: Path) -> None:
    with start_service(tmp_path, "pass") as tester:
        tester.send_message(client := tester.connect_websocket(), "a")
        tester.send_message(client, "b")
    assert client.messages == ["[1,0.0,0]", "[2,0.0,0]"]


@pytest.mark.parametrize(
    ("statement", "name"),
    [
        ("websocket.is_muted = True", "websocket.is_muted"),
        ("websocket.scope['session'] = {'role': 'guest'}", "websocket.scope['session']"),
        ("is_muted.get(False) or is_muted.set(True)", "is_muted.get()"),
        ("player.x += 0.5", "player.x"),
        ("partner.x += 0.5", "partner.x"),
        ("flags.append('muted')", "flags"),
        ("await seats.acquire()", "seats"),
    ],
)
def test_changed_value_refuses_the_move(tmp_path: Path, statement: str, name: str) -> None:
    with start_service(tmp_path, statement) as tester:
        client = tester.connect_websocket()
        with pytest.raises(MoveError) as error:
            tester.send_message(client, "a")
    assert f"variable `{name}`" in str(error.value)


async def receive_batches(websocket: WebSocket) -> None:
    await websocket.accept()
    while True:
        await websocket.send_json([await websocket.receive_text() for _ in range(3)])


async def receive_all(websocket: WebSocket) -> None:
    await websocket.accept()
    print([text async for text in websocket.iter_text()])


async def receive_attempts(websocket: WebSocket) -> None:
    await websocket.accept()
    for _ in enumerate(it for it in "abc"):
        await websocket.receive_text()


@pytest.mark.parametrize("endpoint", [receive_batches, receive_all, receive_attempts])
def test_progress_of_a_for_loop_refuses_the_move(endpoint: Endpoint) -> None:
    with serve_endpoint(endpoint) as tester:
        client = tester.connect_websocket()
        with pytest.raises(MoveError, match="the position of a for loop"):
            tester.send_message(client, "a")


async def receive_form(websocket: WebSocket) -> None:
    await websocket.accept()
    if not hasattr(websocket.state, "answers"):
        websocket.state.answers = {}
    for field in ["name", "age"][len(websocket.state.answers) :]:
        websocket.state.answers[field] = await websocket.receive_text()
    await websocket.send_text(",".join(websocket.state.answers.values()))


async def receive_in_condition(websocket: WebSocket) -> None:
    await websocket.accept()
    while (text := await websocket.receive_text()) != "b":
        await websocket.send_text(text + ",b")


@pytest.mark.parametrize("endpoint", [receive_form, receive_in_condition])
def test_loop_that_a_restart_continues_moves(endpoint: Endpoint) -> None:
    with serve_endpoint(endpoint) as tester:
        tester.send_message(client := tester.connect_websocket(), "a")
        tester.send_message(client, "b")
    assert client.messages == ["a,b"]


LOCALS_TEMPLATE = """
import dataclasses, datetime, decimal, hashlib, itertools, time
from starlette.applications import Starlette
from starlette.routing import WebSocketRoute
from splice_sdk import asgi

@dataclasses.dataclass
class User:
    name: str

async def serve_client(websocket):
    await websocket.accept()
    value, joined = %s, datetime.datetime.now()
    while True:
        %s
        await websocket.send_text(f"{value} {joined.date()}")

asgi.run(Starlette(routes=[WebSocketRoute("/", serve_client)]))
"""
RECEIVE = "text = await websocket.receive_text(); "


@pytest.mark.parametrize(
    ("initial_value", "statement"),
    [
        ("None", RECEIVE + "value = value or User(text)"),
        ("User('guest')", RECEIVE + "value = value if text == 'b' else User(text)"),
        ("decimal.Decimal(100)", RECEIVE + "value -= 10"),
        ("None", RECEIVE + "value = value or datetime.datetime.now()"),
        ("time.time()", RECEIVE + "value = max(value, time.time() + 3600)"),
        ("int(time.time())", RECEIVE + "value = max(value, int(time.time()) + 3600)"),
        ("time.time() * 1000", RECEIVE + "value = max(value, (time.time() + 3600) * 1000)"),
        ("time.monotonic()", RECEIVE + "value = max(value, time.monotonic() + 3600)"),
        ("datetime.datetime.now()", RECEIVE + "value += datetime.timedelta(hours=1)"),
        ("itertools.count()", RECEIVE + "next(value)"),
        ("hashlib.sha256()", RECEIVE + "value.update(b'a')"),
        ("''", "value += await websocket.receive_text()"),
    ],
)
def test_local_object_refuses_the_move(tmp_path: Path, initial_value: str, statement: str) -> None:
    (path := tmp_path / "service.py").write_text(LOCALS_TEMPLATE % (initial_value, statement))
    with ServiceTester(build_python_command(path), compares_output=False) as tester:
        client = tester.connect_websocket()
        with pytest.raises(MoveError, match="loses its variable `value"):
            tester.send_message(client, "a")


DEAD_VALUE_TEMPLATE = """
import asyncio, contextvars, time
from starlette.applications import Starlette
from starlette.routing import WebSocketRoute
from splice_sdk import asgi

message_id, INTERVAL_S = contextvars.ContextVar("message_id", default=""), 1e-6

def get_message_id():
    return message_id.get()

async def serve_client(websocket):
    await websocket.accept()
    task, last = None, 0.0
    async for text in websocket.iter_text():
        %s
        await websocket.send_text(text)

asgi.run(Starlette(routes=[WebSocketRoute("/", serve_client)]))
"""
START_TASK = "task = asyncio.create_task(asyncio.sleep(0)); await asyncio.sleep(0.01)"


def start_dead_value_service(directory: Path, lines: list[str]) -> ServiceTester:
    (path := directory / "service.py").write_text(DEAD_VALUE_TEMPLATE % "\n        ".join(lines))
    return ServiceTester(build_python_command(path), compares_output=False)


@pytest.mark.parametrize(
    "lines",
    [
        ["message_id.set(text)", "text = get_message_id()"],
        ["if task is not None: task.cancel()", START_TASK],
        ["if task and not task.done(): continue", START_TASK],
        ["if task is None or task.done(): pass", START_TASK],
        ["if task and not task.done(): task.cancel(); await task", START_TASK],
        ["if last and time.time() - last < INTERVAL_S: continue", "last = time.time()"],
        ["if not last or time.time() - last > INTERVAL_S: last = time.time()"],
    ],
)
def test_value_without_further_effect_moves(tmp_path: Path, lines: list[str]) -> None:
    with start_dead_value_service(tmp_path, lines) as tester:
        tester.send_message(client := tester.connect_websocket(), "a")
        tester.send_message(client, "b")
    assert client.messages == ["a", "b"]


@pytest.mark.parametrize(
    ("lines", "name"),
    [
        (["message_id.set(get_message_id() + text)"], "message_id.get()"),
        (["if text == 'a': message_id.set(text)"], "message_id.get()"),
        (["if task: continue", START_TASK], "task"),
        (["if task and task.done(): continue", START_TASK], "task"),
        (["if not task or not task.done(): pass", START_TASK], "task"),
        (["if text == 'b': await task", START_TASK], "task"),
        (["if last and time.time() - last > INTERVAL_S: continue", "last = time.time()"], "last"),
        (["if not last or time.time() - last < INTERVAL_S: last = time.time()"], "last"),
        (["if time.time() - last < 3600: continue", "last = time.time()"], "last"),
        (["text = str(time.time() - last)", "last = time.time()"], "last"),
    ],
)
def test_value_with_further_effect_refuses_the_move(
    tmp_path: Path, lines: list[str], name: str
) -> None:
    with start_dead_value_service(tmp_path, lines) as tester:
        client = tester.connect_websocket()
        with pytest.raises(MoveError) as error:
            tester.send_message(client, "a")
    assert f"variable `{name}`" in str(error.value)


SENDER_SOURCE = """
import asyncio, os, time
from fastapi import FastAPI, WebSocket
from splice_sdk import asgi

app = FastAPI()

@app.websocket("/")
async def send_heartbeats(websocket: WebSocket):
    await websocket.accept()
    websocket.pid = os.getpid()
    while True:
        await asyncio.sleep(0.5)
        websocket.last_sent = websocket.scope["last_sent"] = time.time()
        await websocket.send_text(str(websocket.pid))

asgi.run(app)
"""


def test_send_only_endpoint_with_a_timestamp_moves(cluster: Cluster, tmp_path: Path) -> None:
    (path := tmp_path / "service.py").write_text(SENDER_SOURCE)
    command = wrap_in_sidecar(build_python_command(path))
    port = cluster.create_service("heartbeat", "ws", command=command)["ws"]
    with connect(f"ws://{cluster.gateways[0].public_ip}:{port}/", proxy=None) as client:
        source_pid = client.recv(60)
        cluster.run_command("move", "heartbeat")
        assert any(client.recv(60) != source_pid for _ in range(240))
