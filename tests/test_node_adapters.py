"""Blocked, forced and finished services on the Node adapters."""

import json
import urllib.request

import pytest
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import ClientConnection, connect

from chat_servers import create_chat_service
from cluster import Cluster, wait_until
from sidecar_commands import build_node_command

TIMEOUT_S = 30


def create_service(cluster: Cluster, name: str, framework: str) -> str:
    command = [*build_node_command("test/blocking-service.js"), framework]
    return create_chat_service(cluster, name, "ws", command)


def send_command(client: ClientConnection, command: str) -> str | bytes:
    client.send(command)
    return client.recv(TIMEOUT_S)


def test_blocker_is_reported_and_only_it_is_closed_by_force(cluster: Cluster) -> None:
    url = f"ws://{create_service(cluster, 'blocked', 'ws')}"
    cause = 'a listener of "message" on the WebSocket of'
    with connect(url, proxy=None) as blocker, connect(url, proxy=None) as other:
        assert send_command(blocker, "block") == "blocking"
        wait_until(
            lambda: cause in cluster.run_command("status", check=False).stdout, "the blocker"
        )
        assert cause in cluster.run_command("move", "blocked", check=False).stderr
        assert send_command(blocker, "count") == "count 1"

        cluster.run_command("move", "blocked", "--force")
        with pytest.raises(ConnectionClosed):
            blocker.recv(TIMEOUT_S)
        assert blocker.close_code == 1012
        assert send_command(other, "count") == "count 2"
        cluster.run_command("move", "blocked")


def test_websocket_gets_its_output_before_the_finish(cluster: Cluster) -> None:
    with connect(f"ws://{create_service(cluster, 'match', 'ws')}", proxy=None) as client:
        client.send("finish")
        assert list(client) == ["count 1", "last"]


def test_polling_client_gets_its_output_before_the_finish(cluster: Cluster) -> None:
    url = f"http://{create_service(cluster, 'polled', 'socket.io')}/socket.io/?EIO=4"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def send_request(query: str, body: bytes | None = None) -> str:
        with opener.open(f"{url}&transport=polling{query}", body, TIMEOUT_S) as response:
            return str(response.read().decode())

    session = f"&sid={json.loads(send_request('')[1:])['sid']}"
    send_request(session, b"40")
    send_request(session)
    send_request(session, b'42["message","finish"]')
    assert send_request(session).split("\x1e") == [
        '42["message","count 1"]',
        '42["message","last"]',
    ]
