"""A cached function whose result is equal in every process must not stop a move.

seeded:  it uses a seeded generator
varargs: it takes `*args`, and fails without any
"""

from libraries_support import (
    Cluster,
    check_control,
    connect_websocket,
    receive_message,
    report_result,
)

SOURCE = """
import functools, random
from fastapi import FastAPI, WebSocket
from splice_sdk import asgi

app = FastAPI()

@functools.cache
def get_value(%s):
    return %s

@app.websocket("/")
async def serve_client(websocket: WebSocket):
    await websocket.accept()
    async for _ in websocket.iter_text():
        await websocket.send_text(str(get_value(%s)))

asgi.run(app)
"""
# By name: the parameters, the result and the arguments.
CASES = {
    "seeded": ("", "random.Random(7).randint(1, 1000)", ""),
    "varargs": ("*values", "max(values)", "1, 2"),
}
CONTROL_CASE = ("first, second", "max(first, second)", "1, 2")


def is_move_completed(cluster, name, case):
    with connect_websocket(cluster.create_python_service(name, SOURCE % case)) as client:
        client.send("get")
        receive_message(client, 60)
        return not cluster.run_command("move", name, check=False).returncode


with Cluster() as cluster:
    check_control(True, is_move_completed(cluster, "control", CONTROL_CASE))
    observed = [name for name, it in CASES.items() if not is_move_completed(cluster, name, it)]
report_result(not observed, "no failed move", observed)
