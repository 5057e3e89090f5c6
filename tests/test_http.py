"""Python and TypeScript services answer HTTP requests and decide upgrades, also across moves."""

import itertools
import json
import random
import socket
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

import pytest
from websockets import InvalidStatus, Subprotocol
from websockets.sync.client import ClientConnection, connect

from cluster import Cluster, wait_until
from quic_client import WebTransportClient, build_request
from sidecar_commands import LANGUAGES, build_node_command, build_python_command, wrap_in_sidecar

TIMEOUT_S = 60
BODY_LIMIT_BYTES = 1 << 20
SERVICE_NUMBERS = itertools.count()


@dataclass
class Service:
    cluster: Cluster
    name: str
    ip: str
    ports: dict[str, int]

    def connect_http(self) -> closing[HTTPConnection]:
        """The connection fails instead of reconnecting, so its reuse is checked."""
        connection = HTTPConnection(self.ip, self.ports["ws"], TIMEOUT_S)
        connection.connect()
        connection.auto_open = 0
        return closing(connection)

    def connect_websocket(self, path: str = "/", token: str = "valid") -> ClientConnection:
        return connect(
            f"ws://{self.ip}:{self.ports['ws']}{path}",
            subprotocols=[Subprotocol("v1"), Subprotocol("v2")],
            additional_headers={"Authorization": f"Bearer {token}"},
            proxy=None,
            open_timeout=TIMEOUT_S,
        )

    def read_state(self) -> Any:
        with self.connect_http() as connection:
            connection.request("GET", "/state")
            return json.load(connection.getresponse())

    def run_moves(self, count: int) -> None:
        for _ in range(count):
            self.cluster.run_command("move", self.name, "--max-attempts=1")


@pytest.fixture(params=LANGUAGES)
def service(cluster: Cluster, request: pytest.FixtureRequest) -> Iterator[Service]:
    if request.param == "python":
        command = build_python_command(Path(__file__).with_name("http_service.py"))
    else:
        command = build_node_command("dist/test/http-service.js")
    name = f"http-{next(SERVICE_NUMBERS)}"
    ports = cluster.create_service(name, "ws", "webtransport", command=wrap_in_sidecar(command))
    yield Service(cluster, name, cluster.gateways[0].public_ip, ports)
    cluster.run_command("service", "delete", name)


def check_websocket(service: Service, path: str = "/") -> None:
    with service.connect_websocket(path) as client:
        request = json.loads(client.recv(TIMEOUT_S))
        assert (client.subprotocol, request["subprotocol"], request["path"]) == ("v2", "v2", path)
        client.send("message")
        assert client.recv(TIMEOUT_S) == "message"


def test_service_decides_the_upgrade(service: Service) -> None:
    with service.connect_websocket() as client:
        assert client.response
        assert client.response.headers.get_all("Set-Cookie") == ["a=1", "b=2"]
    with pytest.raises(InvalidStatus) as refusal, service.connect_websocket(token="invalid"):
        pass
    response = refusal.value.response
    assert (response.status_code, response.body) == (401, b"no token")
    assert response.headers["WWW-Authenticate"] == "Bearer"


def test_requests_share_a_connection(service: Service) -> None:
    large_body = random.randbytes(BODY_LIMIT_BYTES)
    requests: list[tuple[str, Any, bytes]] = [
        ("POST", large_body, large_body),
        ("PUT", iter([b"a", b"\r\n0\r\n\r\n"]), b"a\r\n0\r\n\r\n"),
        ("HEAD", None, b""),
        ("GET", None, b"empty"),
    ]
    with service.connect_http() as connection:
        for method, body, expected_body in requests:
            connection.request(method, "/echo", body)
            response = connection.getresponse()
            assert (response.status, response.headers["X-Method"]) == (201, method)
            assert response.headers["Content-Length"] == str(len(expected_body or "empty"))
            assert response.read() == expected_body
        connection.request("GET", "/unknown")
        assert connection.getresponse().status == 500


def test_body_over_the_limit_gets_status_413(service: Service) -> None:
    bodies: list[Any] = [bytes(8 * BODY_LIMIT_BYTES), iter([bytes(BODY_LIMIT_BYTES), b"a"])]
    for body in bodies:
        with service.connect_http() as connection:
            connection.request("POST", "/echo", body)
            assert connection.getresponse().status == 413
    assert service.read_state()["posts"] == []


def test_pipelined_request_reaches_only_the_service_that_it_names(service: Service) -> None:
    listen = f"--listen=ws://0.0.0.0:{service.ports['ws']}/other"
    command = wrap_in_sidecar(
        build_python_command(Path(__file__).with_name("version_3_service.py"))
    )
    service.cluster.run_command(
        "service", "create", f"{service.name}-other", listen, "--", *command
    )
    with socket.create_connection((service.ip, service.ports["ws"]), TIMEOUT_S) as client:
        client.sendall(b"PUT /echo HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\n")
        client.sendall(b"Content-Length: 4\r\n\r\n")
        with client.makefile("rb") as reader:
            assert reader.read(25) == b"HTTP/1.1 100 Continue\r\n\r\n"
            client.sendall(b"bodyGET /other HTTP/1.1\r\nHost: a\r\n\r\n")
            assert b"\r\n\r\nbodyHTTP/1.1 426 " in reader.read()


def test_open_requests_move_with_the_service(service: Service) -> None:
    with (
        service.connect_http() as poll,
        service.connect_http() as waiter,
        service.connect_http() as events,
        service.connect_http() as publisher,
        ThreadPoolExecutor() as executor,
    ):
        for connection, path in [(poll, "/poll"), (waiter, "/wait"), (events, "/events")]:
            connection.request("GET", path)
        wait_until(
            lambda: all(map(service.read_state().get, ["polls", "waiters", "events"])),
            "the requests",
        )
        upgrade = executor.submit(check_websocket, service, "/deferred")
        wait_until(lambda: service.read_state()["polls"][1:], "the upgrade request")
        service.run_moves(2)
        publisher.request("POST", "/publish", b"news")
        assert publisher.getresponse().status == 204
        bodies = [connection.getresponse().read() for connection in (poll, waiter, events)]
        assert bodies == [b"news", b"news", b"first news"]
        upgrade.result()
        events.request("GET", "/echo")
        assert events.getresponse().status == 201


def test_service_learns_that_a_polling_client_left(service: Service) -> None:
    for path in ["/poll", "/wait", "/events"]:
        with service.connect_http() as connection:
            connection.request("GET", path)
    wait_until(lambda: len(service.read_state()["left"]) == 3, "three closes")


def test_service_learns_that_a_client_left_a_silent_response(service: Service) -> None:
    previous_count = len(service.read_state()["left"])
    with service.connect_http() as connection:
        connection.request("GET", "/events")
        with connection.sock.makefile("rb") as reader:
            assert b"first \r\n" in reader
    wait_until(lambda: len(service.read_state()["left"]) > previous_count, "the close")


@pytest.mark.parametrize("service", ["python"], indirect=True)
@pytest.mark.parametrize("body", ["", "with a length"])
def test_response_continues_after_a_half_close_and_a_pause(service: Service, body: str) -> None:
    with service.connect_http() as connection:
        connection.request("POST", "/pause", body)
        response = connection.getresponse()
        connection.sock.shutdown(socket.SHUT_WR)
        assert response.read() == b"first second"


def test_each_request_is_handled_once_during_moves(service: Service) -> None:
    def send_requests() -> int:
        with service.connect_http() as connection:
            request_count = 0
            while not moves.done():
                chunks = [random.randbytes(20_000) for _ in range(4)]
                connection.request("POST", "/echo", iter(chunks))
                assert connection.getresponse().read() == b"".join(chunks)
                request_count += 1
            return request_count

    with ThreadPoolExecutor(4) as executor:
        moves = executor.submit(service.run_moves, 6)
        senders = [executor.submit(send_requests) for _ in range(3)]
        while not moves.done():
            check_websocket(service)
        moves.result()
        request_count = sum(sender.result() for sender in senders)
    assert len(service.read_state()["posts"]) == request_count


def test_webtransport_session_has_its_path_and_origin(service: Service) -> None:
    request = build_request((b"origin", b"https://game.test"), path=b"/match?token=1")
    client = WebTransportClient(
        service.cluster, (service.ip, service.ports["webtransport"]), request
    )
    client.run_until(lambda: client.is_connected)
    [session] = wait_until(lambda: service.read_state()["sessions"], "the session")
    assert (session["path"], session["origin"]) == ("/match?token=1", "https://game.test")
