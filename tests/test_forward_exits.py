"""What clients see when a forwarded server, or an auxiliary process of its sidecar, ends."""

import contextlib
import os
import resource
import signal
import socket
import ssl
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import Cluster, is_process_running, wait_until
from forwarded_server import (
    TIMEOUT_S,
    EvaluatingClient,
    build_evaluating_command,
    create_tcp_service,
    find_server_pid,
    list_descendants,
    run_unprivileged_cluster,
)

# More than the sockets that the helper creates ahead.
CLIENT_COUNT = 100
KILL = "os.kill(os.getpid(), 9)"
# A worker process serves the client from then on, and the server keeps no descriptor of it.
WORKER_STARTUP = """
def pass_to_worker(client, ending):
    reader, writer = os.pipe()
    if os.fork() == 0:
        os.read(reader, 1)
        client.sendall(b"prefix")
        eval(ending)
    os.close(client.detach())
    os.write(writer, b"1")
    threading.Event().wait()
"""


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_unprivileged_cluster("--control-nodes=1", "--gateways=1") as running_cluster:
        yield running_cluster


@pytest.fixture
def name(cluster: Cluster) -> Iterator[str]:
    service_name = f"server-{uuid.uuid4().hex}"
    yield service_name
    cluster.run_command("service", "delete", service_name, check=False)


def create_tls_service(cluster: Cluster, name: str, mode: str) -> int:
    has_namespaces = mode.startswith("namespaces")
    command = build_evaluating_command(startup=WORKER_STARTUP, has_namespaces=has_namespaces)
    if mode.endswith("wrapper"):
        index = command.index("--") + 1
        command[index:index] = ["sh", "-c", '"$@"; exit $?', "sh"]
    return cluster.create_service(name, "tls", command=command)["tls"]


def read_until_end(cluster: Cluster, port: int, expression: str) -> tuple[bytes, str]:
    """Return the output of `expression`, and how the connection has ended."""
    # An `SSLSocket` reports a reset like an end without `close_notify`.
    incoming, outgoing, output = ssl.MemoryBIO(), ssl.MemoryBIO(), bytearray()
    session = cluster.create_tls_context().wrap_bio(incoming, outgoing, server_hostname="localhost")
    request = f"{expression}\n".encode()
    with socket.create_connection((cluster.gateways[0].public_ip, port), TIMEOUT_S) as client:
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                session.do_handshake()
                request = request[session.write(request) :] if request else b""
                while data := session.read(1 << 16):
                    output += data
                return bytes(output), "close_notify"
            try:
                if outgoing.pending:
                    client.sendall(outgoing.read())
                if not incoming.write(client.recv(1 << 16)):
                    return bytes(output), "FIN"
            except ConnectionResetError:
                return bytes(output), "reset"


@pytest.mark.parametrize("mode", ["namespaces", "namespaces-wrapper", "host", "host-wrapper"])
@pytest.mark.parametrize("ending", [KILL, "os._exit(2)"])
def test_crash_resets_the_client(cluster: Cluster, name: str, mode: str, ending: str) -> None:
    port = create_tls_service(cluster, name, mode)
    assert read_until_end(cluster, port, f"client.sendall(b'prefix') or {ending}")[1] == "reset"


@pytest.mark.parametrize("mode", ["namespaces", "host", "host-wrapper"])
def test_exit_with_status_0_ends_cleanly_after_all_output(
    cluster: Cluster, name: str, mode: str
) -> None:
    port, length = create_tls_service(cluster, name, mode), 20_000_000
    expression = f"client.sendall(bytes({length})) or os._exit(0)"
    output, ending = read_until_end(cluster, port, expression)
    assert (len(output), ending) == (length, "close_notify")


def test_crash_of_a_worker_resets_only_its_own_client(cluster: Cluster, name: str) -> None:
    port = create_tls_service(cluster, name, "namespaces")
    expected = {
        f"pass_to_worker(client, {KILL!r})": "reset",
        "pass_to_worker(client, 'os._exit(1)')": "reset",
        "pass_to_worker(client, 'os._exit(0)')": "close_notify",
        f"pass_to_worker(client, 'client.shutdown(socket.SHUT_WR) or {KILL}')": "close_notify",
        # The server has the connection too, and closes it after its child's crash.
        f"os.waitpid(os.fork() or {KILL}, 0) and pass_to_worker(client, 'os._exit(0)')": (
            "close_notify"
        ),
    }
    for _ in ["started", "restored"]:
        assert {it: read_until_end(cluster, port, it)[1] for it in expected} == expected
        cluster.run_command("move", name)
    assert cluster.run_json("service", "get", name)["generation"] == 1


def wait_for_exit(pid: int) -> None:
    wait_until(lambda: not is_process_running(pid), f"the exit of process {pid}")


def test_killed_helper_is_replaced_without_a_loss(cluster: Cluster, name: str) -> None:
    address = create_tcp_service(cluster, name, build_evaluating_command())
    with EvaluatingClient(address) as client, socket.create_server(("127.0.0.1", 0)) as listener:
        client.execute("value = 7")
        for _ in ["started", "restored"]:
            helper_pid, server_pid = list_descendants(cluster.get_holder(name)["pid"])
            os.kill(helper_pid, signal.SIGKILL)
            for _ in range(CLIENT_COUNT):
                with EvaluatingClient(address) as new_client:
                    assert new_client.evaluate("value") == 7
            assert (
                client.execute(f"socket.create_connection({listener.getsockname()}).close()")
                is None
            )
            listener.accept()[0].close()
            cluster.run_command("move", name)
            assert client.evaluate("value") == 7
            wait_for_exit(server_pid)


@pytest.mark.parametrize("victim", ["init", "helper and server"])
def test_end_of_the_server_is_a_recorded_loss(cluster: Cluster, name: str, victim: str) -> None:
    address = create_tcp_service(cluster, name, build_evaluating_command())
    pids = list_descendants(cluster.get_holder(name)["pid"])
    if victim == "init":
        pids = [find_init_pid(find_server_pid(cluster, name))]
    with EvaluatingClient(address) as client:
        client.execute("value = 7")
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        with pytest.raises(ConnectionResetError):
            client.socket.recv(1)
    wait_until(lambda: cluster.run_json("service", "get", name)["generation"] == 2, "a takeover")


def find_init_pid(server_pid: int) -> int:
    namespace = Path(f"/proc/{server_pid}/ns/pid").readlink()

    def is_in_namespace(directory: Path) -> bool:
        try:
            return (directory / "ns/pid").readlink() == namespace
        except OSError:
            return False

    pids = {int(it.name) for it in Path("/proc").glob("[0-9]*") if is_in_namespace(it)}
    [init_pid] = pids - {server_pid}
    return init_pid


def test_killed_watchdog_is_replaced(cluster: Cluster, name: str) -> None:
    startup = "os.fork() or os.execvp('sleep', ['sleep', '600'])"
    command = build_evaluating_command(startup=startup, has_namespaces=False)
    create_tcp_service(cluster, name, command)
    sidecar_pid = cluster.get_holder(name)["pid"]
    *server_pids, watchdog_pid = list_descendants(sidecar_pid)
    os.kill(watchdog_pid, signal.SIGKILL)
    known_pids = {*server_pids, watchdog_pid}
    [new_pid] = wait_until(lambda: set(list_descendants(sidecar_pid)) - known_pids, "a watchdog")
    command_line = Path(f"/proc/{new_pid}/cmdline")
    expected = f"splice-watchdog\0{server_pids[0]}\0"
    wait_until(lambda: command_line.read_text().endswith(expected), "its command")


def test_crash_resets_the_client_while_the_sidecar_has_no_free_descriptor() -> None:
    # Changing another user's limit needs a capability.
    with run_unprivileged_cluster("--control-nodes=1", user_id=os.geteuid()) as cluster:
        command = build_evaluating_command(startup=WORKER_STARTUP)
        with socket.create_connection(create_tcp_service(cluster, "full", command)) as client:
            client.settimeout(TIMEOUT_S)
            ending = f"client.recv(1) and {KILL}"
            client.sendall(f"pass_to_worker(client, {ending!r})\n".encode())
            assert client.makefile("rb").read(6) == b"prefix"
            resource.prlimit(cluster.get_holder("full")["pid"], resource.RLIMIT_NOFILE, (8, 8))
            client.sendall(b"!")
            with pytest.raises(ConnectionResetError):
                client.recv(1)


def test_upload_to_a_half_closed_server_moves(cluster: Cluster, name: str) -> None:
    startup = "def hold(client): globals().update(upload=client.dup()), client.shutdown(1)"
    address = create_tcp_service(cluster, name, build_evaluating_command(startup=startup))
    with (
        socket.create_connection(address, TIMEOUT_S) as upload,
        EvaluatingClient(address) as client,
    ):
        upload.sendall(b"hold(client) or threading.Event().wait()\n")
        assert upload.recv(1) == b""
        upload.sendall(bytes(200_000))
        upload.shutdown(socket.SHUT_WR)
        # The relay's socket is in `LAST_ACK` once it has all input and the FIN.
        states = "[line.split()[3] for line in open('/proc/net/tcp')]"
        wait_until(lambda: "09" in client.evaluate(states), "the end of the upload")
        cluster.run_command("move", name)
        assert client.evaluate("len(upload.makefile('rb').read())") == 200_000
