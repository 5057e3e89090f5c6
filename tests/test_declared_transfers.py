"""Rollouts of an ASGI application and of a Go `ConnServer`, which keep only the declared state."""

import contextlib
import itertools
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from websockets import ConnectionClosed
from websockets.sync.client import ClientConnection, connect

from cluster import Cluster
from go_programs import TIMEOUT_S, LineClient, build_go_program
from sidecar_commands import build_python_command, wrap_in_sidecar

OPTIONS = {"ws": "allows_rollouts=True to asgi.run", "tcp": "AllowsRollouts: true"}
Client = LineClient | ClientConnection
service_numbers = itertools.count(1)


class Service:
    """Its first revision has not opted in, which only the new program must do."""

    def __init__(
        self, cluster: Cluster, stack: contextlib.ExitStack, scheme: str, command: list[str]
    ) -> None:
        self.cluster, self.stack, self.scheme, self.command = cluster, stack, scheme, command
        self.name = f"transfers-{next(service_numbers)}"
        first_command = wrap_in_sidecar([*command, "undeclared"])
        port = cluster.create_service(self.name, scheme, command=first_command)[scheme]
        self.address = cluster.gateways[0].public_ip, port

    def connect_client(self) -> Client:
        if self.scheme == "tcp":
            return LineClient(self.stack, self.address)
        url = "ws://{}:{}".format(*self.address)
        return self.stack.enter_context(
            connect(url, proxy=None, open_timeout=TIMEOUT_S, max_size=None)
        )

    def deploy_revision(self, *arguments: str) -> str | None:
        """Return the output of the rollout if that fails."""
        command = wrap_in_sidecar([*self.command, *arguments])
        self.cluster.run_command("service", "update", self.name, "--", *command)
        result = self.cluster.run_command("rollout", "start", "--service", self.name, check=False)
        return result.stdout + result.stderr if result.returncode else None


@pytest.fixture(scope="module")
def go_program(tmp_path_factory: pytest.TempPathFactory) -> str:
    return build_go_program(tmp_path_factory.mktemp("go"), "transfers")


@pytest.fixture(params=["asgi", "go"])
def service(request: pytest.FixtureRequest, cluster: Cluster, go_program: str) -> Iterator[Service]:
    python_command = build_python_command(Path(__file__).with_name("transfers_service.py"))
    scheme, command = ("tcp", [go_program]) if request.param == "go" else ("ws", python_command)
    with contextlib.ExitStack() as stack:
        yield Service(cluster, stack, scheme, command)


def send_request(client: Client, text: str = "count") -> str | bytes:
    client.send(text)
    return client.recv(TIMEOUT_S)


def test_rollout_needs_the_option_and_keeps_only_the_declared_state(service: Service) -> None:
    client = service.connect_client()
    assert send_request(client) == "undeclared 1 1 1"
    assert OPTIONS[service.scheme] in str(service.deploy_revision("undeclared", "undeclared"))
    assert send_request(client) == "undeclared 2 2 2"
    assert "ends if it restarts" in str(service.deploy_revision("broken"))
    assert send_request(client) == "undeclared 3 3 3"
    assert service.deploy_revision("second") is None
    assert send_request(client) == "second 4 4 1"
    service.cluster.run_command("move", service.name)
    assert send_request(client) == "second 5 5 2"


def test_rollout_is_refused_while_a_handler_hangs(service: Service) -> None:
    hung, other = service.connect_client(), service.connect_client()
    hung.send("count")
    hung.recv(TIMEOUT_S)
    hung.send("hang")
    assert "has lasted over 5" in str(service.deploy_revision("second"))
    assert send_request(other, "release") == "undeclared 3 1 1"
    assert hung.recv(TIMEOUT_S) == "undeclared 2 2 2"
    assert service.deploy_revision("third") is None
    assert send_request(hung) == "third 4 3 1"


def test_rollout_splits_none_of_the_slow_handlers_that_overlap(service: Service) -> None:
    clients = [service.connect_client() for _ in range(3)]
    for client in clients:
        for _ in range(4):
            client.send("slow")
        time.sleep(0.5)
    assert service.deploy_revision("second") is None
    totals = []
    for client in clients:
        client.send("count")
        replies = [str(client.recv(TIMEOUT_S)).split() for _ in range(5)]
        assert [int(it[2]) for it in replies] == [1, 2, 3, 4, 5]
        assert replies[-1][0] == "second"
        totals += [int(it[1]) for it in replies]
    assert sorted(totals) == list(range(1, 16))


def test_exit_after_the_finish_delivers_all_output(service: Service) -> None:
    client, other = service.connect_client(), service.connect_client()
    send_request(other)
    client.send("finish")
    with contextlib.suppress(OSError, ConnectionClosed):
        for _ in range(100):  # The program exits with this input unread.
            other.send("count")
            time.sleep(0.001)
    assert len(client.recv(TIMEOUT_S)) == 8 << 20
