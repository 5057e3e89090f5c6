"""A value that differs between an ASGI application's processes moves, or refuses the move."""

import json
from pathlib import Path

import pytest
from websockets.sync.client import connect

from cluster import Cluster
from sidecar_commands import build_python_command, wrap_in_sidecar
from splice_sdk.testing import MoveError, ServiceTester

TEMPLATE = """
import contextlib, dataclasses, functools, hmac, logging, os, random, secrets, time, types, uuid
from starlette.applications import Starlette
from starlette.routing import WebSocketRoute
from splice_sdk import asgi

async def evaluate_messages(websocket):
    await websocket.accept()
    async for text in websocket.iter_text():
        await websocket.send_json(eval(text))

@contextlib.asynccontextmanager
async def run_lifespan(app):
    app.state.salt = secrets.token_hex()
    yield

app, state = Starlette(routes=[WebSocketRoute("/", evaluate_messages)], lifespan=run_lifespan), {}
%s
asgi.run(app, state=state)
"""
EXACT_SOURCE = """
def create_key():
    return secrets.token_hex()

class Signer:
    def __init__(self, key):
        self.key, self.nonce = key, os.urandom(8)

@dataclasses.dataclass(eq=False)
class Tile:
    name: str
    tags: set = dataclasses.field(default_factory=lambda: {"a", "b", "c", "d"})

@dataclasses.dataclass
class Room:
    room_id: uuid.UUID = dataclasses.field(default_factory=uuid.uuid4)

class Greeter:
    def __init__(self, language):
        self.language = language

    def format_greeting(self):
        return self.language

@functools.cache
def get_greeter(language):
    return Greeter(language)

def greet_client():
    return get_greeter("en").format_greeting()

KEY = create_key()
KEY_BYTES, CONFIGURATION = KEY.encode(), {"secret": KEY}
print(f"the key has {len(KEY)} digits")
signer, ROOMS = Signer(KEY), [Room(), Room()]
DECK = [{"rank": it} for it in range(200)]
random.shuffle(DECK)
TILES = {Tile(it) for it in "abcdefgh"}
GRID, OWNERS = {(0, 1): Tile("x")}, {Tile("y"): ["ann"]}
PROCESS_ID, EMPTY = os.getpid(), object()
HEADERS, options = {"http": {}}, types.SimpleNamespace()
HEADERS["http"]["key"] = signer.copy = options.key = app.state.key = KEY
def set_key(target):
    target.second_key = KEY
set_key(options), set_key(signer), set_key(ROOMS[0]), set_key(app.state)
logging.basicConfig(format=f"{KEY} %(message)s")
logger = logging.LoggerAdapter(logging.getLogger(KEY), {"key": KEY})
DELAY_S = random.uniform(0, 0.01)
time.sleep(DELAY_S)
"""
CONSTANTS = ["KEY_BYTES", "CONFIGURATION", "vars(signer)", "ROOMS", "DECK", "app.state.salt"]
CONSTANTS += ["HEADERS", "options", "app.state.key", "DELAY_S"]
# What the state refers to, and an expression that is true while it is that object.
REFERENCES = {
    "EMPTY": "%s is EMPTY",
    "DECK[0]": "%s is DECK[0]",
    "next(iter(TILES))": "%s in TILES",
    "GRID[0, 1]": "%s is GRID[0, 1]",
    "next(iter(OWNERS))": "%s in OWNERS",
}
CACHED_ROOM_SOURCE = """
class Room:
    def __init__(self):
        self.count, self.lines = 0, []

    def change_room(self):
        %s

@functools.lru_cache(%s)
def get_room(name):
    return Room()

def run_step():
    get_room("lobby").change_room()
"""
LEADER_SOURCE = """
state["leader"], winners = "player_100001", []

async def record_leader(websocket):
    await websocket.accept()
    leader_at_login = state["leader"]
    async for _ in websocket.iter_text():
        winners.append(leader_at_login)
        state["leader"] = "player_100002"

app.router.routes[:] = [WebSocketRoute("/", record_leader)]
"""
LOGGED_COUNTS_SOURCE = """
counts = {}

def run_step():
    counts.update((it, [0]) for it in range(30_000))
    print(len(counts))
"""


def write_program(directory: Path, source: str) -> list[str]:
    (path := directory / "service.py").write_text(TEMPLATE % source)
    return build_python_command(path)


def test_random_values_and_references_into_tables_move(tmp_path: Path) -> None:
    constants = f"list(map(repr, [{', '.join(CONSTANTS)}]))"
    checks = ", ".join(it % f"state[{index}]" for index, it in enumerate(REFERENCES.values()))
    keep_references = f"state.update(enumerate([{', '.join(REFERENCES)}]))"
    with ServiceTester(write_program(tmp_path, EXACT_SOURCE), compares_output=False) as tester:
        client = tester.connect_websocket()
        tester.send_message(client, f"{constants}, greet_client(), {keep_references}")
        tester.send_message(client, f"{constants}, [{checks}], PROCESS_ID == os.getpid()")
    before, after = map(json.loads, client.messages)
    assert after == [before[0], [True] * len(REFERENCES), True]


CLOCK_SOURCE = """
WALL_START, MONOTONIC_START = time.time(), time.monotonic()
WORKER_ID = f"{os.getpid()}-{int(time.time())}"
"""


def test_values_that_mix_the_clock_and_the_process_stay(tmp_path: Path) -> None:
    expression = "WALL_START, MONOTONIC_START, WORKER_ID.startswith(f'{os.getpid()}-')"
    with ServiceTester(write_program(tmp_path, CLOCK_SOURCE), compares_output=False) as tester:
        tester.send_message(client := tester.connect_websocket(), expression)
        tester.send_message(client, expression)
    before, after = map(json.loads, client.messages)
    assert (after[0] == before[0]) == (after[1] == before[1])
    assert after[2]


@pytest.mark.parametrize(
    ("source", "expression", "cause"),
    [
        (
            "KEY = secrets.token_bytes(); SIGNERS = {'a': hmac.new(KEY, digestmod='sha256')}",
            "0",
            "`KEY` has another random value",
        ),
        (
            "KEY = secrets.token_hex(); app.add_middleware(lambda app, key: app, key=KEY)",
            "0",
            "`KEY` has another random value",
        ),
        (
            "app.add_middleware(lambda app, key: app, key=secrets.token_hex())",
            "0",
            "a middleware gets another random argument",
        ),
        (
            "ROOMS = [{'created': time.time()}]",
            "state.update(room=ROOMS[0])",
            "an object of `ROOMS`, which differs",
        ),
        (CACHED_ROOM_SOURCE % ("self.count += 1", None), "run_step()", "results of `get_room`"),
        (CACHED_ROOM_SOURCE % ("self.lines.append(1)", 8), "run_step()", "results of `get_room`"),
        (
            "@functools.cache\ndef get_key(): return secrets.token_hex()",
            "get_key()",
            "cached result of `get_key` is random",
        ),
        ("canvas = bytearray(17 << 20)", "canvas.__setitem__(0, 1)", "variable `canvas`"),
        ("digest = hmac.new(b'', digestmod='sha256')", "digest.update(b'a')", "`digest`"),
        (LEADER_SOURCE, "", "variable `leader_at_login`"),
        (LOGGED_COUNTS_SOURCE, "run_step()", "variable `counts` has changed, and is too large"),
    ],
    ids=[
        "resource",
        "middleware",
        "argument",
        "timestamp",
        "cached number",
        "cached list",
        "cached key",
        "large bytearray",
        "hash",
        "token from the state",
        "logged counts",
    ],
)
def test_value_that_cannot_move_refuses_the_move(
    tmp_path: Path, source: str, expression: str, cause: str
) -> None:
    with (
        pytest.raises(MoveError, match=cause),
        ServiceTester(write_program(tmp_path, source), compares_output=False) as tester,
    ):
        tester.send_message(tester.connect_websocket(), expression)


@pytest.mark.parametrize(
    "statement",
    [
        "os.environ['AUTHORIZATION'] = 'Bearer ' + KEY",
        "os.environ['SIGNING_KEY'] = KEY",
        "os.environ.update(AUTHORIZATION='Bearer ' + KEY)",
        "app.debug = KEY",
        "def set_key(target, key): target.debug = key\nset_key(app, KEY)",
        "def get_router(): return app.router\nget_router().api_key = KEY",
        "class Api:\n def __init__(self): self.api = Starlette(); self.api.debug = KEY\nit = Api()",
        "clients = [Starlette()]; clients[0].router.api_key = KEY",
        "apps = [Starlette()]\ndef set_keys():\n for it in apps: it.debug = KEY\nset_keys()",
        "def set_key(): it = logging.getLogger(); it.api_key = KEY\nset_key()",
    ],
)
def test_random_value_stored_in_a_library_refuses_the_move(tmp_path: Path, statement: str) -> None:
    command = write_program(tmp_path, f"KEY = secrets.token_hex()\n{statement}")
    with (
        pytest.raises(MoveError, match="`KEY` has another random value"),
        ServiceTester(command, compares_output=False) as tester,
    ):
        tester.send_message(tester.connect_websocket(), "0")


def test_rollout_keeps_a_token_and_refuses_to_guess_a_derived_value(
    cluster: Cluster, tmp_path: Path
) -> None:
    def build_command(name: str, source: str) -> list[str]:
        (directory := tmp_path / name).mkdir()
        return wrap_in_sidecar(write_program(directory, source))

    def deploy_revision(name: str, source: str) -> str:
        cluster.run_command("service", "update", "keys", "--", *build_command(name, source))
        return cluster.run_command("move", "keys", check=False).stderr

    source = "KEY = secrets.token_hex()\n"
    port = cluster.create_service("keys", "ws", command=build_command("1", source + "LIMIT = 1"))
    with connect(f"ws://{cluster.gateways[0].public_ip}:{port['ws']}/", proxy=None) as client:
        client.send("KEY")
        key = json.loads(client.recv(60))
        deploy_revision("2", source + "LIMIT, SETTINGS = 2, [secrets.token_hex(), 2]")
        client.send("KEY, LIMIT")
        assert json.loads(client.recv(60)) == [key, 2]
        refusal = deploy_revision("3", source + "LIMIT, SETTINGS = 3, [secrets.token_hex(), 3]")
    assert "`SETTINGS` has another random value" in refusal


STATE_SOURCES = {
    "private attribute": "import pydantic\nclass Game(pydantic.BaseModel):\n    _count: int = 0",
    "attribute of a dict": "class Game(dict):\n    _count = 0",
}


@pytest.mark.parametrize("name", STATE_SOURCES)
def test_hidden_attribute_of_the_state_moves(tmp_path: Path, name: str) -> None:
    command = write_program(tmp_path, STATE_SOURCES[name] + "\nstate = Game()")
    with ServiceTester(command, compares_output=False) as tester:
        tester.send_message(client := tester.connect_websocket(), "setattr(state, '_count', 7)")
        tester.send_message(client, "state._count")
    assert client.messages[1] == "7"
