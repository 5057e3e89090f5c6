"""A move keeps a connection's deadline, or is refused. Each starts as the current time.

The control case has no move.
"""

from libraries_support import Cluster, check_control, connect_websocket, report_result, send_request

SOURCE = """
import datetime, math, time
from fastapi import FastAPI, WebSocket
from splice_sdk import asgi

app = FastAPI()

@app.websocket("/")
async def serve_client(websocket: WebSocket):
    await websocket.accept()
    until = {clock}
    async for text in websocket.iter_text():
        if text == "mute":
            until = {deadline}
        await websocket.send_text("muted" if until > {clock} else "allowed")

asgi.run(app)
"""
# By name: the clock and the deadline.
CASES = {
    "infinity": ("time.time()", "math.inf"),
    "century": ("int(time.time())", "int(time.time()) + 100 * 365 * 86400"),
    "monotonic-ms": ("time.monotonic() * 1000", "(time.monotonic() + 600) * 1000"),
    "maximum": ("datetime.datetime.now()", "datetime.datetime.max"),
}


def is_deadline_kept(cluster, name, has_move):
    clock, deadline = CASES[name]
    source = SOURCE.format(clock=clock, deadline=deadline)
    service = f"{name}-{int(has_move)}"
    with connect_websocket(cluster.create_python_service(service, source)) as client:
        assert send_request(client, "mute") == "muted"
        if has_move:
            cluster.move_service(service)
        return send_request(client, "speak") == "muted"


with Cluster() as cluster:
    check_control([], [it for it in CASES if not is_deadline_kept(cluster, it, False)])
    observed = [it for it in CASES if not is_deadline_kept(cluster, it, True)]
report_result(not observed, "no lifted deadline", observed)
