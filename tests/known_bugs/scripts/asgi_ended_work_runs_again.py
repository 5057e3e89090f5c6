"""Work that has ended must not run again after a move.

startup:  a finished task of the startup changes the state
task:     a message has cancelled a login timeout's task
timeout:  a message has disarmed an `asyncio.timeout`
callback: a message has cancelled a `loop.call_later`
"""

from libraries_support import (
    Cluster,
    check_control,
    connect_websocket,
    receive_message,
    report_result,
)

SOURCE = """
import asyncio
from fastapi import FastAPI, WebSocket
from splice_sdk import asgi

app, state, tasks, timeouts = FastAPI(), {"chips": 0}, [], []

async def add_chips():
    await asyncio.sleep(0.05)
    state["chips"] += 10

@app.on_event("startup")
async def start_match():
    tasks.append(asyncio.create_task(add_chips()))

@app.websocket("/")
async def serve_client(websocket: WebSocket):
    await websocket.accept()
    async for _ in websocket.iter_text():
        await tasks[0]
        await websocket.send_text(str(state["chips"]))

@app.websocket("/task")
async def serve_with_task(websocket: WebSocket):
    await websocket.accept()
    timeouts.append(asyncio.create_task(close_later(websocket)))
    async for text in websocket.iter_text():
        if text == "login":
            timeouts[0].cancel()
        await websocket.send_text("disarmed" if timeouts[0].cancelling() else "armed")

async def close_later(websocket):
    await asyncio.sleep(3600)
    await websocket.close()

@app.websocket("/timeout")
async def serve_with_timeout(websocket: WebSocket):
    await websocket.accept()
    async with asyncio.timeout(3600) as timeout:
        async for text in websocket.iter_text():
            if text == "login":
                timeout.reschedule(None)
            await websocket.send_text("disarmed" if timeout.when() is None else "armed")

@app.websocket("/callback")
async def serve_with_callback(websocket: WebSocket):
    await websocket.accept()
    timeout = asyncio.get_running_loop().call_later(3600, print)
    async for text in websocket.iter_text():
        if text == "login":
            timeout.cancel()
        await websocket.send_text("disarmed" if timeout.cancelled() else "armed")

asgi.run(app, state=state, local_variables=["tasks", "timeouts"])
"""


# By name: the path, and the reply to each message.
CASES = {"startup": ("", "10")}
CASES |= {it: (f"/{it}", "disarmed") for it in ("task", "timeout", "callback")}


def is_case_exact(cluster, case, has_move):
    name, (path, expected) = f"{case}-{int(has_move)}", CASES[case]
    with connect_websocket(cluster.create_python_service(name, SOURCE) + path) as client:
        client.send("login")
        assert receive_message(client, 60) == expected
        if has_move:
            cluster.move_service(name)
        client.send("get")
        return receive_message(client, 60) == expected


with Cluster() as cluster:
    check_control([], [it for it in CASES if not is_case_exact(cluster, it, has_move=False)])
    observed = [it for it in CASES if not is_case_exact(cluster, it, has_move=True)]
report_result(not observed, "no repeated work", observed)
