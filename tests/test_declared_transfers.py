"""Rollouts of an ASGI application and of a Go `ConnServer`, which keep only the declared state."""

import contextlib
import itertools
import json
import os
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import ClientConnection, connect

from cluster import Cluster
from differential.driver import run_redis
from forwarded_server import get_service_directory
from go_programs import TIMEOUT_S, LineClient, build_go_program
from sidecar_commands import build_python_command, wrap_in_sidecar
from splice_sdk._encoding import encode_frame
from splice_sdk._frames import Command, Event

OPTIONS = {"ws": "allows_rollouts=True to asgi.run", "tcp": "AllowsRollouts: true"}
PYTHON_COMMAND = build_python_command(Path(__file__).with_name("transfers_service.py"))
INSTANCE_INFO = b'{"activation": "fresh", "generation": 1}'
UPGRADE_HEAD = json.dumps(
    {"protocol": "ws", "path": "/", "raw_headers": [], "subprotocols": []}
    | dict.fromkeys(("client_address", "public_address"), "192.0.2.1:1")
).encode()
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
        return self.stack.enter_context(connect(url, proxy=None, open_timeout=TIMEOUT_S))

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
    scheme, command = ("tcp", [go_program]) if request.param == "go" else ("ws", PYTHON_COMMAND)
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


@pytest.mark.parametrize("service", ["go"], indirect=True)
def test_new_program_finds_the_files_of_the_old_one(service: Service) -> None:
    (get_service_directory(service.cluster, service.name) / "database").write_text("rows")
    assert service.deploy_revision("second") is None
    assert (get_service_directory(service.cluster, service.name) / "database").read_text() == "rows"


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


@pytest.mark.parametrize("service", ["asgi"], indirect=True)
def test_rollout_is_refused_while_a_send_waits_for_a_slow_client(service: Service) -> None:
    url = "ws://{}:{}".format(*service.address)
    with connect(url, proxy=None, max_queue=1, ping_interval=None) as client:
        assert len(send_request(client, "flood")) == 1 << 16
        assert "a send to the slow client of stream" in str(service.deploy_revision("second"))
        assert all(client.recv(TIMEOUT_S) == bytes(1 << 16) for _ in range(1023))
        assert client.recv(TIMEOUT_S) == "undeclared 1 1 1"
        assert service.deploy_revision("third") is None
        assert send_request(client) == "third 2 2 1"


@pytest.mark.parametrize("service", ["asgi"], indirect=True)
def test_subscription_that_is_not_repeated_closes_with_status_1012(service: Service) -> None:
    assert service.deploy_revision("first") is None
    subscriber, other = service.connect_client(), service.connect_client()
    with run_redis() as url:
        assert send_request(subscriber, url) == "first 1 1 1"
        assert service.deploy_revision("second") is None
        with pytest.raises(ConnectionClosed, match="received 1012"):
            subscriber.recv(TIMEOUT_S)
        assert send_request(other) == "second 2 1 1"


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


@pytest.mark.parametrize("language", ["asgi", "go"])
def test_exit_with_unread_input_delivers_the_finish(language: str, go_program: str) -> None:
    """In namespaces the sidecar's socket is TCP, where such an exit discards the queued output."""
    command, opening = [go_program], [(Event.OPEN, b"{}"), (Event.DATA, b"finish\n")]
    if language == "asgi":
        head = len(UPGRADE_HEAD).to_bytes(4, "little") + UPGRADE_HEAD
        command = PYTHON_COMMAND
        opening = [(Event.WEBSOCKET_UPGRADE, head), (Event.TEXT_MESSAGE, b"finish")]
    events = [(Event.VERSION, b'{"stop_ms": 60000}'), (Event.ACTIVATE, INSTANCE_INFO), *opening]
    output = bytearray()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        listener.settimeout(TIMEOUT_S)
        address = f"tcp:127.0.0.1:{listener.getsockname()[1]}"
        environment = os.environ | {"SPLICE_SIDECAR_SOCKET": address}
        with (
            subprocess.Popen([*command, "first"], env=environment),
            listener.accept()[0] as sidecar,
            contextlib.suppress(ConnectionError),
        ):
            sidecar.settimeout(TIMEOUT_S)
            sidecar.sendall(b"".join(encode_frame(event, 1, payload) for event, payload in events))
            while data := sidecar.recv(65536):
                output += data
                if len(output) < 2 << 20:
                    sidecar.sendall(encode_frame(Event.PING, 0))
                time.sleep(0.002)
    assert encode_frame(Command.FINISH_SERVICE, 0) in output[-4096:]
