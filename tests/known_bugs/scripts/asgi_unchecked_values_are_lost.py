"""A value must move, or the move must be refused. The checks cannot see these."""

from libraries_support import (
    Cluster,
    check_control,
    connect_websocket,
    find_wrong_cases,
    receive_message,
    report_result,
)

SOURCE = """
import tempfile, time

SIGNING_KEY, state = %s, {}

def run_step():
    return "valid" if state.setdefault("token", SIGNING_KEY) == SIGNING_KEY else "invalid"
"""
DEFAULT_SOURCE = """
import dataclasses, secrets

@dataclasses.dataclass
class Settings:
    key: str = secrets.token_hex()

state = {}

def run_step():
    return "valid" if state.setdefault("token", Settings().key) == Settings().key else "invalid"
"""
SEAT_SOURCE = """
class Tile:
    pass

EMPTY = Tile()
state = {"seats": [EMPTY] * 4}

def run_step():
    return "free" if state["seats"][0] is EMPTY else "taken"
"""
ALIAS_SOURCE = """
class Game:
    def __init__(self):
        self.score = 0

game = Game()
state = {"game": game}

def run_step():
    game.score += 1
    return "equal" if state["game"].score == game.score else "stale"
"""
CASES = {
    "alias": (ALIAS_SOURCE, "equal equal equal"),
    "clock": (SOURCE % "time.time_ns()", "valid valid valid"),
    "library": (SOURCE % "tempfile.mktemp()", "valid valid valid"),
    "seat": (SEAT_SOURCE, "free free free"),
    "default": (DEFAULT_SOURCE, "valid valid valid"),
}
ENDPOINT_SOURCE = """
import asyncio, uuid
from fastapi import FastAPI, WebSocket
from starlette.datastructures import MutableHeaders
from splice_sdk import asgi

app, senders, state = FastAPI(), [], {"history": []}

@app.websocket("/identifier")
async def send_identifier(websocket: WebSocket):
    await websocket.accept()
    identifier = uuid.uuid4().hex
    async for _ in websocket.iter_text():
        await websocket.send_text(identifier)

@app.websocket("/third-party")
async def send_size(websocket: WebSocket):
    await websocket.accept()
    names = MutableHeaders()
    async for text in websocket.iter_text():
        if text == "set":
            names.append("name", text)
        await websocket.send_text(str(len(names)))

@app.websocket("/sender")
async def register_sender(websocket: WebSocket):
    await websocket.accept()
    websocket.label = "unset"
    senders.append(websocket)
    await asyncio.Event().wait()

@app.websocket("/send-only")
async def send_label(websocket: WebSocket):
    await websocket.accept()
    async for text in websocket.iter_text():
        while not senders:
            await asyncio.sleep(0.01)
        if text == "set":
            senders[0].label = text
        await websocket.send_text(senders[0].label)

@app.websocket("/event")
async def send_flag(websocket: WebSocket):
    await websocket.accept()
    is_muted = asyncio.Event()
    async for text in websocket.iter_text():
        if text == "set":
            is_muted.set()
        await websocket.send_text(str(is_muted.is_set()))

def create_counter(count):
    def add_count(step):
        nonlocal count
        count += step
        return count
    return add_count

@app.websocket("/closure")
async def send_count(websocket: WebSocket):
    await websocket.accept()
    add_count = create_counter(0)
    async for text in websocket.iter_text():
        await websocket.send_text(str(add_count(text == "set")))

def add_words(history, text):
    history.update(text.split())
    state["history"] = sorted(history)

async def record_history(queue):
    history = set()
    while True:
        add_words(history, await queue.get())
        queue.task_done()

@app.websocket("/task")
async def send_history(websocket: WebSocket):
    await websocket.accept()
    queue = asyncio.Queue()
    task = asyncio.create_task(record_history(queue))
    async for text in websocket.iter_text():
        queue.put_nowait(text if text == "set" else "")
        await queue.join()
        await websocket.send_text(str(state["history"]))

asgi.run(app, state=state)
"""


def find_changed_endpoints(has_move):
    """Returns the endpoints whose reply to "get" differs from their earlier reply to "set"."""
    changes = {}
    for path in ("identifier", "third-party", "send-only", "event", "closure", "task"):
        name = f"{path}-{int(has_move)}"
        url = cluster.create_python_service(name, ENDPOINT_SOURCE)
        with connect_websocket(f"{url}/sender"), connect_websocket(f"{url}/{path}") as client:
            client.send("set")
            expected = receive_message(client, 30)
            if has_move:
                cluster.move_service(name)
            client.send("get")
            if (reply := receive_message(client, 30)) != expected:
                changes[path] = f"{reply} in place of {expected}"
    return changes


with Cluster() as cluster:
    check_control({}, find_wrong_cases(cluster, CASES, False) | find_changed_endpoints(False))
    observed = find_wrong_cases(cluster, CASES, True) | find_changed_endpoints(True)
report_result(not observed, "no wrong reply after a move", observed)
