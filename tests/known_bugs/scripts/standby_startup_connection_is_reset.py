"""The move of an orchestrator's adapter keeps a listed connection that its startup has opened.

In the control case the server connects only for its first client, after the instance has joined.
"""

import contextlib
import os
import socket
import subprocess
import sys
import tomllib
from pathlib import Path

from support import BASE_PORT, report_result, run_dev_cluster
from websockets import InvalidHandshake
from websockets.sync.client import connect

from cluster import wait_until
from sidecar_commands import wrap_in_sidecar

SERVER_SOURCE = """
import socket, sys
from splice_sdk import asgi

def connect_database(): return socket.create_connection(("127.0.0.1", int(sys.argv[1])))
database = connect_database() if sys.argv[2] == "startup" else None

async def app(scope, receive, send):
    global database
    if (await receive())["type"] != "websocket.connect": return
    await send({"type": "websocket.accept"})
    while (await receive())["type"] == "websocket.receive":
        database = database or connect_database()
        try: database.sendall(b"query"); reply = "kept"
        except OSError: reply = "reset"
        await send({"type": "websocket.send", "text": reply})

asgi.run(app)
"""


def start_instance(cluster, stack, name, command, host):
    config = tomllib.loads(Path(cluster.operator_config).read_text())
    environment = os.environ | {
        "SPLICE_JOIN_TOKEN": cluster.run_command("service", "token", name).stdout.strip(),
        "SPLICE_CONTROL_ADDRESSES": ",".join(config["control_addresses"]),
        "SPLICE_CA_FILE": str(
            Path(cluster.operator_config).parent / config["credentials"]["ca_file"]
        ),
        "SPLICE_PRIVATE_ADDRESS": "127.0.0.1:0",
        "SPLICE_HOST": host,
    }
    process = stack.enter_context(subprocess.Popen(command, env=environment))
    stack.callback(process.kill)
    return process


def connect_client(cluster, stack, port):
    with contextlib.suppress(ConnectionError, InvalidHandshake):
        url = f"ws://{cluster.gateways[0].public_ip}:{port}"
        return stack.enter_context(connect(url, proxy=None, open_timeout=60))
    return None


def send_query(client):
    client.send("query")
    return client.recv(60)


def is_connection_kept(cluster, name, port):
    with contextlib.ExitStack() as stack:
        database = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        server = [sys.executable, "-c", SERVER_SOURCE, str(database.getsockname()[1]), name]
        command = wrap_in_sidecar(server)
        cluster.run_command(
            "service", "create", name, f"--listen=ws://0.0.0.0:{port}", "--external"
        )
        holder = start_instance(cluster, stack, name, command, "first")
        client = wait_until(lambda: connect_client(cluster, stack, port), "the first client", 60)
        assert send_query(client) == "kept"
        start_instance(cluster, stack, name, command, "second")
        holder.terminate()
        assert holder.wait(60) == 0
        return send_query(client) == "kept"


with run_dev_cluster("--control-nodes=1", "--gateways=1", "--hosts=1") as cluster:
    assert is_connection_kept(cluster, "later", BASE_PORT), "the control case lost its connection"
    is_kept = is_connection_kept(cluster, "startup", BASE_PORT + 1)
report_result(is_kept, f"expected that the connection stays; observed {is_kept=}")
