"""The startup connections of an adapter that an orchestrator starts."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from websockets import InvalidHandshake
from websockets.sync.client import ClientConnection, connect

from cluster import Cluster, run_dev_cluster, wait_until
from outbound_support import Destination, find_carrier
from sidecar_commands import build_python_command, wrap_in_sidecar
from store_client import build_join_environment

TIMEOUT_S = 60
SERVER_SOURCE = """
import socket, sys
from splice_sdk import asgi

database = socket.create_connection(("127.0.0.1", int(sys.argv[1])))

async def app(scope, receive, send):
    if (await receive())["type"] != "websocket.connect": return
    await send({"type": "websocket.accept"})
    while (event := await receive())["type"] == "websocket.receive":
        database.sendall(event["text"].encode())
        await send({"type": "websocket.send", "text": "sent"})

asgi.run(app, allows_rollouts=sys.argv[2] == "True")
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    options = ["--control-nodes=1", "--gateways=1", "--hosts=1"]
    with run_dev_cluster(tmp_path_factory.mktemp("cluster"), *options) as running_cluster:
        running_cluster.run_command("outbound", "set", "--destinations=none")
        yield running_cluster


class ExternalService:
    """A new service without an agent, whose program connects to `destination` when it starts."""

    def __init__(self, cluster: Cluster, stack: contextlib.ExitStack, *, is_listed: bool) -> None:
        self.cluster, self.stack, self.port = cluster, stack, cluster.allocate_port()
        self.name, self.destination = f"pod-{self.port}", stack.enter_context(Destination())
        options = [f"--outbound={self.destination.text}"] if is_listed else []
        listen = f"--listen=ws://0.0.0.0:{self.port}"
        cluster.run_command("service", "create", self.name, "--external", listen, *options)
        token = cluster.run_json("service", "token", self.name)["token"]
        self.environment = build_join_environment(cluster, token)

    def start_instance(self, *, allows_rollouts: bool = False) -> subprocess.Popen[bytes]:
        arguments = [str(self.destination.address[1]), str(allows_rollouts)]
        command = wrap_in_sidecar([*build_python_command(Path("-c")), SERVER_SOURCE, *arguments])
        process = self.stack.enter_context(subprocess.Popen(command, env=self.environment))
        self.stack.callback(process.kill)
        return process

    def connect_client(self) -> ClientConnection:
        def try_connect() -> ClientConnection | None:
            url = f"ws://{self.cluster.gateways[0].public_ip}:{self.port}"
            with contextlib.suppress(OSError, InvalidHandshake):
                return connect(url, proxy=None, open_timeout=TIMEOUT_S)
            return None

        return self.stack.enter_context(wait_until(try_connect, "the holder", TIMEOUT_S))

    def count_connections(self) -> int:
        while self.destination.has_pending_connection():
            self.destination.accept()
        return len(self.destination.peers)

    def check_query(self, client: ClientConnection, connection_index: int) -> None:
        client.send("query")
        assert client.recv(TIMEOUT_S) == "sent"
        self.count_connections()
        assert self.destination.peers[connection_index].recv(99) == b"query"


def test_listed_connection_of_the_startup_survives_the_move_at_sigterm(cluster: Cluster) -> None:
    with contextlib.ExitStack() as stack:
        service = ExternalService(cluster, stack, is_listed=True)
        holder = service.start_instance()
        client = service.connect_client()
        service.check_query(client, -1)
        first_count = service.count_connections()
        service.start_instance()
        holder.terminate()
        assert holder.wait(TIMEOUT_S) == 0
        service.check_query(client, first_count - 1)
        # The target of an image does not start its program again.
        assert service.count_connections() == first_count + 1
        client.close()


def test_target_of_a_declared_transfer_connects_through_a_gateway(cluster: Cluster) -> None:
    with contextlib.ExitStack() as stack:
        service = ExternalService(cluster, stack, is_listed=True)
        holder = service.start_instance(allows_rollouts=True)
        client = service.connect_client()
        service.start_instance(allows_rollouts=True)
        holder.terminate()
        assert holder.wait(TIMEOUT_S) == 0
        service.check_query(client, -1)
        assert service.count_connections() == 4
        find_carrier(cluster, service.name)
        client.close()


def test_connection_to_an_unlisted_destination_causes_no_restart(cluster: Cluster) -> None:
    with contextlib.ExitStack() as stack:
        service = ExternalService(cluster, stack, is_listed=False)
        service.start_instance()
        service.check_query(service.connect_client(), 0)
        assert service.count_connections() == 1
