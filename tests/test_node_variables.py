"""Undeclared variables under the Node adapters, with many clients and large tables."""

import contextlib
import json
from collections.abc import Iterator

import pytest
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import ClientConnection, connect

from chat_servers import create_chat_service
from cluster import Cluster
from sidecar_commands import build_node_command

TIMEOUT_S = 30
CLIENT_COUNT = 200
ALL_INDEXES = list(range(CLIENT_COUNT))
OWNER_INDEXES = range(100, 140)


@contextlib.contextmanager
def connect_clients(cluster: Cluster, name: str) -> Iterator[list[ClientConnection]]:
    command = build_node_command("test/variables-service.js")
    address = create_chat_service(cluster, name, "ws", command)
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.run_command, "service", "delete", name, check=False)
        clients = [
            stack.enter_context(connect(f"ws://{address}/{index}", proxy=None))
            for index in range(CLIENT_COUNT)
        ]
        assert list_closed_indexes(clients) == []
        yield clients


def send_command(client: ClientConnection, command: str) -> str | bytes:
    client.send(command)
    return client.recv(TIMEOUT_S)


def list_closed_indexes(clients: list[ClientConnection]) -> list[int]:
    indexes = []
    for index, client in enumerate(clients):
        try:
            assert send_command(client, "name") == f"/{index}"
        except ConnectionClosed:
            assert client.close_code == 1012
            indexes.append(index)
    return indexes


def test_pause_reads_no_table_and_each_connection_once(cluster: Cluster) -> None:
    with connect_clients(cluster, "bounded") as clients:
        cluster.run_command("move", "bounded")
        assert list_closed_indexes(clients) == []
        # This process has counted as a target, and a refusal lets it count as a source too.
        send_command(clients[0], "global")
        refusal = cluster.run_command("move", "bounded", check=False).stderr
        assert '"globalCount"' in refusal
        record_count, inspector_call_count = json.loads(send_command(clients[0], "reads"))
        assert record_count == 0
        # A connection has one listener and ten other functions, which need no reading.
        # The target reads that one, and the source none. The rest is for batches and modules.
        assert CLIENT_COUNT < inspector_call_count < 1.75 * CLIENT_COUNT


@pytest.mark.parametrize(
    ("command", "variable", "closed_indexes"),
    [
        ("closure", "session", [123]),
        ("entry", "players", [123]),
        ("room", "rooms", [123]),
        ("report", "stats", []),
        ("global", "globalCount", ALL_INDEXES),
        ("factory", "tickCount", ALL_INDEXES),
        ("table", "products", ALL_INDEXES),
        ("growth", "orders", ALL_INDEXES),
        ("late", "stock", ALL_INDEXES),
    ],
)
def test_one_change_refuses_and_force_closes_only_its_readers(
    cluster: Cluster, command: str, variable: str, closed_indexes: list[int]
) -> None:
    name = f"changed-{command}"
    with connect_clients(cluster, name) as clients:
        send_command(clients[123], command)
        # The sender must not stand out by its input.
        for client in clients[:100] * 2:
            send_command(client, "name")
        assert f'variable "{variable}"' in cluster.run_command("move", name, check=False).stderr
        cluster.run_command("move", name, "--force")
        assert list_closed_indexes(clients) == closed_indexes
        cluster.run_command("move", name)


def test_force_closes_the_blocking_connections_beyond_the_sample(cluster: Cluster) -> None:
    with connect_clients(cluster, "unsampled") as clients:
        for index in OWNER_INDEXES:
            send_command(clients[index], "closure")
        cluster.run_command("move", "unsampled", "--force")
        assert list_closed_indexes(clients) == list(OWNER_INDEXES)
