"""A move carries an ASGI application's whole process, whatever that has declared."""

import contextlib
import http.client
from pathlib import Path

from websockets.sync.client import ClientConnection, connect

from cluster import Cluster
from sidecar_commands import build_python_command, wrap_in_sidecar

TIMEOUT_S = 60
PATHS = ["/module", "/locals", "/ended-work", "/task", "/sender-attribute"]


def send_request(client: ClientConnection, text: str) -> str | bytes:
    client.send(text)
    return client.recv(TIMEOUT_S)


def test_undeclared_values_and_running_work_continue(cluster: Cluster) -> None:
    command = build_python_command(Path(__file__).with_name("undeclared_service.py"))
    port = cluster.create_service("undeclared", "ws", command=wrap_in_sidecar(command))["ws"]
    address = f"{cluster.gateways[0].public_ip}:{port}"
    with contextlib.ExitStack() as stack:

        def connect_client(path: str) -> ClientConnection:
            url = f"ws://{address}{path}"
            return stack.enter_context(connect(url, proxy=None, open_timeout=TIMEOUT_S))

        connect_client("/send-only")
        clients = {path: connect_client(path) for path in PATHS}
        expected = {path: send_request(client, "set") for path, client in clients.items()}
        assert str(expected["/module"]).startswith("((True, True, 10), ")
        connection = http.client.HTTPConnection(address, timeout=TIMEOUT_S)
        stack.callback(connection.close)
        connection.request("GET", "/events")
        events = connection.getresponse()
        assert events.readline() == b"first\n"

        for _ in range(2):
            host = cluster.get_holder("undeclared")["host"]
            cluster.run_command("move", "undeclared")
            assert cluster.get_holder("undeclared")["host"] != host
            assert {path: send_request(it, "get") for path, it in clients.items()} == expected

        epoch = cluster.run_json("service", "get", "undeclared")["epoch"]
        assert send_request(connect_client("/release"), "get") == str(epoch)
        assert events.read() == b"last\n"
