"""A forwarded server and a gateway with a low RLIMIT_NOFILE.

Linux refuses to pass a descriptor while the sender's user has more in flight than that limit.
So the cluster of this file has a user id that no other test has.
"""

import contextlib
import os
import secrets
import socket
import subprocess
from collections.abc import Iterator

import pytest

from cluster import Cluster, wait_until
from forwarded_server import (
    SYSTEM_PYTHON,
    TIMEOUT_S,
    EvaluatingClient,
    build_evaluating_command,
    create_tcp_service,
    list_descendants,
    run_unprivileged_cluster,
)
from gateway_upgrade import create_upgrader
from sidecar_commands import wrap_in_sidecar

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="choosing a user id needs root")

USER_ID = 1_000_000 + secrets.randbelow(1_000_000_000)
LIMIT_PREFIX = ["prlimit", "--nofile=200"]
ECHO_SERVER = """
require("net").createServer((it) => it.on("error", () => {}).pipe(it)).listen(process.env.PORT);
"""
# Keeps 400 descriptors in flight until its input ends. It first prints the error of one more.
SENDER_SCRIPT = """
import errno, resource, socket, sys
sender, receiver = socket.socketpair()
for _ in range(2):
    socket.send_fds(sender, [b"x"], [2] * 200)
resource.setrlimit(resource.RLIMIT_NOFILE, (200, 200))
try:
    socket.send_fds(sender, [b"x"], [2])
except OSError as error:
    print(errno.errorcode[error.errno], flush=True)
    sys.stdin.read()
"""


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    options = ["--control-nodes=1", "--gateways=1"]
    with run_unprivileged_cluster(*options, user_id=USER_ID) as running_cluster:
        yield running_cluster


@contextlib.contextmanager
def keep_descriptors_in_flight() -> Iterator[None]:
    with subprocess.Popen(
        [SYSTEM_PYTHON, "-c", SENDER_SCRIPT],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        user=USER_ID,
        cwd="/",
    ) as sender:
        assert sender.stdout is not None
        assert sender.stdout.readline() == b"ETOOMANYREFS\n"
        yield


def test_server_takes_clients_while_descriptors_are_in_flight(cluster: Cluster) -> None:
    address = create_tcp_service(cluster, "busy", [*LIMIT_PREFIX, *build_evaluating_command()])
    process_ids = list_descendants(cluster.get_holder("busy")["pid"])
    with EvaluatingClient(address) as client, socket.create_server(("127.0.0.1", 0)) as listener:
        client.execute("value = 7")
        with keep_descriptors_in_flight():
            for _ in range(10):
                with EvaluatingClient(address) as new_client:
                    assert new_client.evaluate("value") == 7
            # The helper keeps no descriptor of a socket that the sidecar has closed.
            wait_until(lambda: client.evaluate("threading.active_count()") == 2, "the closes")
            statement = f"socket.create_connection({listener.getsockname()}).close()"
            assert client.execute(statement) is None
            cluster.run_command("readdress", "busy")
            assert client.evaluate("value") == 7
    assert list_descendants(cluster.get_holder("busy")["pid"]) == process_ids


def test_move_is_refused_while_descriptors_are_in_flight(cluster: Cluster) -> None:
    address = create_tcp_service(cluster, "moved", [*LIMIT_PREFIX, *build_evaluating_command()])
    with EvaluatingClient(address) as client:
        client.execute("value = 7")
        with keep_descriptors_in_flight():
            result = cluster.run_command("move", "moved", check=False)
            assert "Too many references" in result.stderr
            assert client.evaluate("value") == 7
        cluster.run_command("move", "moved")
        assert client.evaluate("value") == 7


def test_clients_leave_descriptors_for_a_readdress(cluster: Cluster) -> None:
    command = wrap_in_sidecar(["node", "--eval", ECHO_SERVER], "--forward=127.0.0.1:0")
    ports = cluster.create_service("crowded", "tcp", command=[*LIMIT_PREFIX, *command])
    address = cluster.gateways[0].public_ip, ports["tcp"]
    with contextlib.ExitStack() as stack:
        clients: list[socket.socket] = []
        with contextlib.suppress(ConnectionError):
            while len(clients) < 200:
                clients.append(stack.enter_context(socket.create_connection(address, TIMEOUT_S)))
                clients[-1].sendall(b"a")
                assert clients[-1].recv(1) == b"a"
        assert 100 < len(clients) < 150
        cluster.run_command("readdress", "crowded")
        clients[0].sendall(b"b")
        assert clients[0].recv(1) == b"b"


def test_gateway_continues_after_an_upgrade_that_cannot_pass_descriptors() -> None:
    options = ["--control-nodes=1", "--gateways=1", "--set=gateway.worker_count=1"]
    user_prefix = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]
    with (
        run_unprivileged_cluster(*options, user_id=USER_ID) as cluster,
        create_upgrader(cluster.gateways[0]) as upgrader,
        contextlib.ExitStack() as stack,
    ):
        address = create_tcp_service(cluster, "kept", build_evaluating_command())
        client = stack.enter_context(EvaluatingClient(address))
        client.execute("value = 7")
        subprocess.check_call([*user_prefix, *LIMIT_PREFIX, f"--pid={upgrader.gateway.pid}"])
        # The running process must reach its timeout before the successor does.
        successor_config = {"timeouts.upgrade_ms": 1000 * TIMEOUT_S}
        with keep_descriptors_in_flight(), upgrader.change_config(successor_config):
            upgrader.expect_failure(user_prefix)
            wait_until(lambda: "Too many references" in upgrader.read_log(), "the upgrade's error")
            assert client.evaluate("value") == 7
        with EvaluatingClient(address) as new_client:
            assert new_client.evaluate("value") == 7
