"""Gateway upgrades in which a process fails, or control is unavailable."""

import asyncio
import contextlib
import os
import signal
import socket
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import asynccontextmanager
from pathlib import Path

import pytest

from cluster import Cluster, is_process_running, run_dev_cluster, wait_until
from gateway_upgrade import COMMIT_NUMBER, Upgrader, inject_fault
from ledger_clients import Ledger, ReplyChecker, open_channel
from scripted_client import ScriptedEndpoint, SegmentedTlsClient, check_echo

CLUSTER_OPTIONS = ("--gateways=2", "--hosts=2", "--control-nodes=1")
SILENCE_TIMEOUT_MS = 1500


@pytest.fixture
def cluster(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Cluster]:
    keys = ["node_timeout_ms", "holder_timeout_ms", *getattr(request, "param", [])]
    options = [f"--set=control.scheduler.{key}={SILENCE_TIMEOUT_MS}" for key in keys]
    with run_dev_cluster(tmp_path / "cluster", *CLUSTER_OPTIONS, *options) as running_cluster:
        yield running_cluster


@pytest.fixture
def ledger(cluster: Cluster) -> Ledger:
    return Ledger("ledger", cluster.create_service("ledger", "tls", "quic"), cluster.ca_file)


@asynccontextmanager
async def open_client(
    ledger: Ledger, upgrader: Upgrader, scheme: str
) -> AsyncIterator[Callable[[], Awaitable[None]]]:
    """Yield a function that checks one request on a connection that has already made one."""
    ip, checker = upgrader.gateway.public_ip, ReplyChecker(ledger)
    async with asyncio.timeout(90), open_channel(ledger, ip, scheme) as channel:

        async def check_request() -> None:
            await channel.send_request(b"request")
            checker.check_reply(b"request", await channel.receive_reply())

        await check_request()
        yield check_request


def test_successor_that_fails_at_any_step_costs_no_connection(
    cluster: Cluster, upgrader: Upgrader
) -> None:
    endpoint = ScriptedEndpoint(cluster)
    # It receives the offer, one tunnel and the end of the tunnels.
    steps = [(call, number) for number in [1, 2, COMMIT_NUMBER] for call in ["sendmsg", "recvmsg"]]
    with endpoint.connect("echo") as plain, endpoint.connect("echo", "tls") as encrypted:
        for effect in ["error=EIO", "error=EIO:signal=KILL"]:
            for system_call, number in steps:
                check_echo(plain, encrypted)
                upgrader.expect_failure(inject_fault(system_call, number, effect))
                with endpoint.connect("echo", "tls") as new_client:
                    check_echo(new_client)
        upgrader.expect_failure(inject_fault("recvmsg", 2, "signal=TERM"))
        stop = inject_fault("sendmsg", COMMIT_NUMBER, "error=EINTR:signal=STOP")
        assert "no Commit within timeouts.upgrade_ms" in upgrader.expect_failure(stop)
        check_echo(plain, encrypted)
        upgrader.upgrade_gateway()
        check_echo(plain, encrypted)


def test_successor_that_cannot_serve_says_why(cluster: Cluster, upgrader: Upgrader) -> None:
    endpoint, ip = ScriptedEndpoint(cluster), upgrader.gateway.ip
    clients = [endpoint.connect("echo") for _ in range(200)]
    check_echo(*clients)
    with socket.create_server((ip, 0)) as listener:
        address = f"{ip}:{listener.getsockname()[1]}"
        for key, value, expected in [
            ("group", "other", "cannot change group"),
            ("quic.forwarding_address", address, "cannot change quic.forwarding_address"),
            ("metrics_address", address, "cannot bind the metrics address"),
            ("data_directory", "other", "no gateway that supports --upgrade runs"),
        ]:
            with upgrader.change_config({key: value}):
                assert expected in upgrader.expect_failure()
    assert "RLIMIT_NOFILE" in upgrader.expect_failure(["prlimit", "--nofile=150"])
    for client in clients:
        with client:
            check_echo(client)
    assert upgrader.gateway.is_ready()


def test_successor_without_descriptors_for_unrouted_clients_is_refused(
    cluster: Cluster, upgrader: Upgrader
) -> None:
    endpoint = ScriptedEndpoint(cluster)
    with contextlib.ExitStack() as stack:
        for _ in range(200):
            stack.enter_context(endpoint.open_socket("tls"))
        wait_until(lambda: endpoint.read_metric("handshakes") >= 200, "the accepts")
        assert "RLIMIT_NOFILE" in upgrader.expect_failure(["prlimit", "--nofile=235"])


def test_concurrent_successors_take_over_in_turn(cluster: Cluster, upgrader: Upgrader) -> None:
    with ScriptedEndpoint(cluster).connect("echo", "tls") as client:
        successors = [upgrader.start_successor() for _ in range(3)]
        wait_until(lambda: [it.poll() for it in successors].count(0) == 2, "two clean exits")
        check_echo(client)


def test_upgrade_needs_no_control_node(
    cluster: Cluster, upgrader: Upgrader, ledger: Ledger
) -> None:
    async def run_clients() -> None:
        async with (
            open_client(ledger, upgrader, "tls") as check_tls,
            open_client(ledger, upgrader, "quic") as check_quic,
        ):
            cluster.control_nodes[0].kill()
            for scheme in ["quic", "tls"]:
                upgrader.upgrade_gateway()
                async with open_client(ledger, upgrader, scheme):
                    await check_tls()
                    await check_quic()
            assert upgrader.gateway.is_ready()
            cluster.restart_node(cluster.control_nodes[0])
            cluster.run_command("move", "ledger")
            await check_tls()
            await check_quic()

    asyncio.run(run_clients())


@pytest.mark.parametrize("last_signal", [signal.SIGCONT, signal.SIGKILL])
def test_fence_waits_for_a_stopped_predecessor(
    cluster: Cluster, upgrader: Upgrader, ledger: Ledger, last_signal: int
) -> None:
    async def run_client() -> None:
        async with open_client(ledger, upgrader, "quic"):
            holder, first_pid = cluster.get_holder("ledger"), upgrader.upgrade_without_quic()
            os.kill(first_pid, signal.SIGSTOP)
            upgrader.upgrade_gateway()
            cluster.get_node(holder["host"]).kill()
            os.kill(holder["pid"], signal.SIGSTOP)
            wait_until(lambda: f"or exits pid={first_pid}" in upgrader.read_log(), "the warning")
            assert cluster.run_json("service", "get", "ledger")["generation"] == 1
            os.kill(first_pid, last_signal)
            cluster.wait_for_new_holder("ledger", holder)

    asyncio.run(run_client())


@pytest.mark.parametrize("cluster", [["gateway_removal_timeout_ms"]], indirect=True)
def test_predecessor_follows_a_new_registration(cluster: Cluster, upgrader: Upgrader) -> None:
    def get_incarnation() -> int:
        incarnations = {it["name"]: it["incarnation"] for it in cluster.run_json("gateway", "list")}
        return int(incarnations.get(upgrader.gateway.name) or 0)

    endpoint = ScriptedEndpoint(cluster)
    with upgrader.change_config({"timeouts.handshake_ms": 120_000}):
        upgrader.upgrade_gateway()
    with SegmentedTlsClient(endpoint, write_size=4096).socket:
        pid, first_incarnation = upgrader.upgrade_gateway(), get_incarnation()
        os.kill(upgrader.gateway.pid, signal.SIGSTOP)
        wait_until(lambda: get_incarnation() != first_incarnation, "the gateway's expiry")
        os.kill(upgrader.gateway.pid, signal.SIGCONT)
        version = wait_until(get_incarnation, "the new registration")
        wait_until(lambda: endpoint.read_metric("map_version") >= version, "both processes' map")
        assert is_process_running(pid)


@pytest.mark.parametrize("stop_signal", [signal.SIGKILL, signal.SIGTERM])
def test_predecessor_ends_with_its_successor(
    cluster: Cluster, upgrader: Upgrader, ledger: Ledger, stop_signal: int
) -> None:
    async def run_clients() -> None:
        gateway = upgrader.gateway
        async with open_client(ledger, upgrader, "quic"):
            with upgrader.change_config({"timeouts.shutdown_ms": 100}):
                pids = [upgrader.upgrade_without_quic(), gateway.pid]
            wait_until(lambda: gateway.read_metrics()["splice_gateway_connections"] == 1, "a count")
            assert gateway.read_metrics()["splice_gateway_predecessors"] == 1
            os.kill(gateway.pid, stop_signal)
            wait_until(lambda: not any(map(is_process_running, pids)), "both processes to exit")
        cluster.restart_node(gateway)
        wait_until(gateway.is_ready, "the restarted gateway")
        async with open_client(ledger, upgrader, "quic") as check_request:
            upgrader.upgrade_gateway()
            await check_request()

    asyncio.run(run_clients())


def test_session_resumes_after_an_upgrade_without_control(
    cluster: Cluster, upgrader: Upgrader
) -> None:
    endpoint = ScriptedEndpoint(cluster)
    with endpoint.connect("echo", "tls") as client:
        check_echo(client)
        assert isinstance(client, ssl.SSLSocket)
        session = client.session
    cluster.control_nodes[0].kill()
    upgrader.upgrade_gateway()
    with endpoint.tls_context.wrap_socket(
        endpoint.open_socket("tls"), server_hostname="localhost", session=session
    ) as client:
        assert client.session_reused
