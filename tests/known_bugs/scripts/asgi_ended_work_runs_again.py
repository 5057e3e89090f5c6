"""A task of the startup that has ended must not change the state again after a move."""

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

app, state, tasks = FastAPI(), {"chips": 0}, []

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

asgi.run(app, state=state, local_variables=["tasks"])
"""


def get_chips(cluster, has_move):
    name = f"match-{int(has_move)}"
    with connect_websocket(cluster.create_python_service(name, SOURCE)) as client:
        client.send("get")
        assert receive_message(client, 60) == "10"
        if has_move:
            cluster.move_service(name)
        client.send("get")
        return receive_message(client, 60)


with Cluster() as cluster:
    check_control("10", get_chips(cluster, has_move=False))
    observed = get_chips(cluster, has_move=True)
report_result(observed == "10", "10 chips", observed)
