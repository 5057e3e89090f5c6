"""A Go server's goroutines and its slowest clients cost the other clients nothing in a move."""

import contextlib
import socket
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Cluster, wait_until
from sidecar_commands import wrap_in_sidecar
from test_go_variables import build_program

RECOVERY_TIMEOUT_S = 5


class LineClient:
    def __init__(self, connection: socket.socket) -> None:
        self.connection = connection

    def send_request(self, request: str) -> str:
        self.connection.sendall(f"{request}\n".encode())
        return self.connection.recv(100).decode().strip()


Connect = Callable[[], LineClient]


@pytest.fixture(scope="module")
def program(tmp_path_factory: pytest.TempPathFactory) -> str:
    return build_program(tmp_path_factory.mktemp("go"), "goroutines")


@contextlib.contextmanager
def run_service(
    cluster: Cluster, name: str, *command: str, freeze_timeout_ms: int = 1000
) -> Iterator[Connect]:
    sidecar_command = wrap_in_sidecar(list(command), f"--freeze-timeout-ms={freeze_timeout_ms}")
    ports = cluster.create_service(name, "tcp", command=sidecar_command)
    address = (cluster.gateways[0].public_ip, ports["tcp"])
    with contextlib.ExitStack() as stack:
        yield lambda: LineClient(stack.enter_context(socket.create_connection(address, 60)))


def test_feed_that_takes_holds_refuses_moves(cluster: Cluster, program: str) -> None:
    with run_service(cluster, "feed", program, "feed") as connect:
        assert connect().send_request("view") == "news"
        result = cluster.run_command("move", "feed", check=False)
        assert "`main.relayFeed` reads a feed" in result.stderr


def test_blocked_write_does_not_delay_the_activation(cluster: Cluster, program: str) -> None:
    with run_service(cluster, "download", program, "download") as connect:
        connect()
        client = connect()
        client.send_request("before")
        cluster.run_command("move", "download")
        assert float(client.send_request("after")) < RECOVERY_TIMEOUT_S


@pytest.mark.parametrize("setup_duration", ["0s", "1h"])
def test_busy_workers_of_many_clients_refuse_moves(
    cluster: Cluster, program: str, setup_duration: str
) -> None:
    name = f"workers-{setup_duration}"
    with run_service(cluster, name, program, "worker", setup_duration) as connect:
        for _ in range(70):
            connect().connection.sendall(b"1h\n")
        result = cluster.run_command("move", name, check=False)
        assert "`main.serveWithWorker.func1` is unfinished" in result.stderr


def test_forced_move_survives_a_handler_that_writes_the_state(
    cluster: Cluster, program: str
) -> None:
    with run_service(cluster, "import", program, "direct") as connect:
        client = connect()
        for count in range(1, 4):
            assert connect().send_request("0s\nimport") == "1"
            cluster.run_command("move", "import", "--force")
            assert client.send_request("0s") == str(count)


def test_forced_move_passes_many_incomplete_requests(cluster: Cluster, program: str) -> None:
    with run_service(cluster, "incomplete", program, "direct") as connect:
        client = connect()
        assert client.send_request("0s") == "1"
        for _ in range(290):
            connect().connection.sendall(b"x" * 1_040_000 + b".")
        wait_until(lambda: client.send_request("incomplete") == "290", "all input", 90)
        cluster.run_command("move", "incomplete", "--force")
        assert client.send_request("0s") == "2"


def test_forced_move_interrupts_no_young_handler(cluster: Cluster, program: str) -> None:
    has_moved = threading.Event()

    def run_client(client: LineClient, duration: str) -> None:
        count = 0
        while not has_moved.is_set():
            count += 1
            assert client.send_request(duration) == str(count)

    with run_service(cluster, "young", program, "direct") as connect, ThreadPoolExecutor(8) as pool:
        runs = [pool.submit(run_client, connect(), f"{700 + 50 * it}ms") for it in range(8)]
        try:
            for _ in range(2):
                cluster.run_command("move", "young", "--force")
        finally:
            has_moved.set()
        for run in runs:
            run.result()
