"""A move's source gets its service back from a target that is lost before it has had an effect."""

import contextlib
import os
import signal
import socket
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import (
    LEDGER_COMMAND,
    Cluster,
    is_process_running,
    read_process_state,
    run_dev_cluster,
    wait_until,
)
from forwarded_server import TIMEOUT_S, EvaluatingClient, build_evaluating_command
from outbound_support import Destination, create_server
from sidecar_commands import build_python_command, wrap_in_sidecar
from test_recovery import LedgerClient
from test_udp_forward import SERVER_SOURCE
from udp_clients import Player

LONG_FREEZE_TIMEOUT = "--freeze-timeout-ms=30000"
TURN_S = 0.01
# $0 is a directory. The instance logs into it, and waits while it has the file `hold`.
START_SCRIPT = """
exec 2>"$0/$$.log"
while [ -e "$0/hold" ]; do sleep 0.01; done
SPLICE_LOG=info,splice_sdk::instance=debug exec "$@"
"""
# It stores its epoch as a fencing token. The first activation after a fault's file appears crashes.
TOKEN_SERVICE = """
import asyncio, os, signal
from pathlib import Path
from splice_sdk import Service, run

DIRECTORY = Path(__file__).parent

class Counter(Service):
    total = stream = 0

    def snapshot(self):
        return b"%d %d" % (self.total, self.stream)

    def restore(self, snapshot):
        self.total, self.stream = map(int, snapshot.split())

    async def handle_activate(self, instance):
        self.token = instance["epoch"]
        (DIRECTORY / "token").write_text(str(self.token))
        for fault in DIRECTORY.glob("fault"):
            victim = fault.read_text()
            fault.unlink()
            if victim == "after output":
                self.context.send(self.stream, b"output\\n")
                await asyncio.sleep(600)
            if victim == "sidecar":
                os.kill(os.getppid(), signal.SIGKILL)
            os.kill(os.getpid(), signal.SIGKILL)

    def handle_data(self, stream, data):
        self.total, self.stream = self.total + 1, stream
        self.context.send(stream, b"%d %d\\n" % (self.total, self.token))

run(Counter)
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    keys = ("node_timeout_ms", "holder_timeout_ms")
    settings = [f"--set=control.scheduler.{key}=60000" for key in keys]
    with run_dev_cluster(tmp_path_factory.mktemp("cluster"), *settings) as running_cluster:
        yield running_cluster


def wrap_in_start_script(directory: Path, command: list[str]) -> list[str]:
    return ["sh", "-c", START_SCRIPT, str(directory), *command]


def send_signal(pid: int, number: signal.Signals) -> None:
    """The agent stops the target of an aborted attempt."""
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


def pause_process(pid: int) -> None:
    send_signal(pid, signal.SIGSTOP)
    while read_process_state(pid) not in ("T", "Z", None):
        time.sleep(0.001)


def run_turn(pid: int) -> None:
    send_signal(pid, signal.SIGCONT)
    time.sleep(TURN_S)
    pause_process(pid)


def try_move_until_release(cluster: Cluster, name: str, directory: Path) -> int | None:
    """Run a move's instances in turns. Return the target if it is paused before its activation."""
    source_pid, old_logs = cluster.get_holder(name)["pid"], set(directory.glob("*.log"))
    source_log = directory / f"{source_pid}.log"
    abort_count = source_log.read_text().count("aborted the handover")
    (directory / "hold").touch()
    cluster.run_command("move", name, "--no-wait", "--max-attempts=1")
    (target_log,) = wait_until(lambda: set(directory.glob("*.log")) - old_logs, "the target")
    target_pid = int(target_log.stem)
    pause_process(source_pid)
    (directory / "hold").unlink()
    wait_until(lambda: get_move_phase(cluster, name) == "granted", "the grant")
    pause_process(target_pid)
    while "released the service" not in (text := source_log.read_text()):
        if text.count("aborted the handover") > abort_count:
            break
        run_turn(target_pid)
        run_turn(source_pid)
    os.kill(source_pid, signal.SIGCONT)
    if "released the service" in text and "activating" not in target_log.read_text():
        return target_pid
    send_signal(target_pid, signal.SIGCONT)
    wait_for_moves(cluster, name)
    return None


def move_until_release(cluster: Cluster, name: str, directory: Path) -> int:
    """Start again if a turn ends between the release and its log line, or outlasts a timeout."""
    return wait_until(lambda: try_move_until_release(cluster, name, directory), "a release", 120)


def get_move_phase(cluster: Cluster, name: str) -> str | None:
    moves = cluster.run_json("moves", "list", f"--service={name}")
    return next((move["phase"] for move in moves if move["phase"] != "finished"), None)


def wait_for_moves(cluster: Cluster, name: str) -> None:
    wait_until(lambda: get_move_phase(cluster, name) is None, "the end of the moves", TIMEOUT_S)


def create_counter(cluster: Cluster, name: str, directory: Path) -> socket.socket:
    (directory / "counter.py").write_text(TOKEN_SERVICE)
    command = wrap_in_sidecar(build_python_command(directory / "counter.py"), LONG_FREEZE_TIMEOUT)
    client = socket.create_connection(create_server(cluster, name, command), TIMEOUT_S)
    assert request_total_and_token(client)[0] == 1
    return client


def request_total_and_token(client: socket.socket) -> list[int]:
    client.sendall(b"request")
    return [int(field) for field in client.recv(100).split()]


def test_sdk_service_survives_its_inactive_target(cluster: Cluster, tmp_path: Path) -> None:
    command = wrap_in_start_script(tmp_path, LEDGER_COMMAND)
    client = LedgerClient(cluster, create_server(cluster, "ledger", command)[1])
    os.kill(move_until_release(cluster, "ledger", tmp_path), signal.SIGKILL)
    client.verify_request()
    wait_for_moves(cluster, "ledger")
    client.verify_request()
    assert cluster.run_json("service", "get", "ledger")["generation"] == 1


def test_image_keeps_files_and_outbound_connections_when_the_target_host_is_lost(
    isolated_cluster: Cluster, tmp_path: Path
) -> None:
    cluster, logs = isolated_cluster, tmp_path / "logs"
    logs.mkdir()
    command = wrap_in_start_script(logs, build_evaluating_command(LONG_FREEZE_TIMEOUT))
    with Destination() as destination:
        address = create_server(cluster, "server", command, f"--outbound={destination.text}")
        with EvaluatingClient(address) as client:
            peer = destination.open_connection(client)
            assert client.execute("journal = open('journal', 'wb', 0); journal.write(b'a')") is None
            target_pid = move_until_release(cluster, "server", logs)
            moves = cluster.run_json("moves", "list", "--service=server")
            (move,) = (move for move in moves if move["phase"] == "granted")
            cluster.get_node(move["target"]["host"]).kill()
            os.kill(target_pid, signal.SIGKILL)
            destination.exchange_bytes(client, peer)
            assert cluster.get_holder("server")["pid"] == move["source"]["pid"]
            assert client.evaluate("journal.write(b'b')") == 1
            cluster.run_command("move", "server")
            destination.exchange_bytes(client, peer)
            assert client.evaluate("open('journal').read()") == "ab"


def test_late_confirmation_of_a_fenced_target_costs_no_state(
    isolated_cluster: Cluster, tmp_path: Path
) -> None:
    cluster, logs = isolated_cluster, tmp_path / "logs"
    logs.mkdir()
    command = wrap_in_start_script(logs, LEDGER_COMMAND)
    client = LedgerClient(cluster, create_server(cluster, "ledger", command)[1])
    target_pid = move_until_release(cluster, "ledger", logs)
    moves = cluster.run_json("moves", "list", "--service=ledger")
    (move,) = (move for move in moves if move["phase"] == "granted")
    source_pid, agent_pid = move["source"]["pid"], cluster.get_node(move["target"]["host"]).pid

    def is_target_queried() -> bool:
        return "is active" in (
            cluster.run_json("service", "get", "ledger").get("waiting_for") or ""
        )

    def has_target_activated() -> bool:
        has_begun = "activating" in (logs / f"{target_pid}.log").read_text()
        return has_begun and read_process_state(target_pid) in ("S", "Z", None)

    wait_until(is_target_queried, "the source's report")
    try:
        pause_process(source_pid)
        pause_process(agent_pid)
        wait_until(lambda: "return service" in cluster.run_command("audit").stdout, "the recall")
        send_signal(target_pid, signal.SIGCONT)
        wait_until(has_target_activated, "the target's activation")
    finally:
        for pid in (target_pid, source_pid, agent_pid):
            send_signal(pid, signal.SIGCONT)
    client.verify_request()
    wait_for_moves(cluster, "ledger")
    client.verify_request()
    assert cluster.run_json("service", "get", "ledger")["generation"] == 1


def test_udp_flow_survives_an_inactive_target(cluster: Cluster, tmp_path: Path) -> None:
    server = ["/usr/bin/python3", "-c", SERVER_SOURCE, "0.0.0.0", ""]
    command = wrap_in_sidecar(server, "--forward=127.0.0.1:0", LONG_FREEZE_TIMEOUT)
    ports = cluster.create_service("game", "udp", command=wrap_in_start_script(tmp_path, command))
    with Player(cluster.gateways[0].public_ip, ports["udp"]) as player:
        player.exchange()
        target_pid = move_until_release(cluster, "game", tmp_path)
        player.socket.send(b"during the pause")
        os.kill(target_pid, signal.SIGKILL)
        player.check_reply(b"during the pause")
        player.exchange()


@pytest.mark.parametrize("victim", ["child", "sidecar"])
def test_crash_in_the_activation_hook_costs_no_state_and_no_fencing_token(
    cluster: Cluster, tmp_path: Path, victim: str
) -> None:
    with create_counter(cluster, victim, tmp_path) as client:
        (tmp_path / "fault").write_text(victim)
        move = cluster.run_json("move", victim, "--max-attempts=1", check=False)
        assert (move["outcome"], (tmp_path / "fault").exists()) == ("aborted", False)
        wait_for_moves(cluster, victim)
        assert request_total_and_token(client) == [2, int((tmp_path / "token").read_text())]


def test_target_that_has_reached_a_client_is_taken_over(cluster: Cluster, tmp_path: Path) -> None:
    with create_counter(cluster, "revealed", tmp_path) as client:
        source_pid = cluster.get_holder("revealed")["pid"]
        (tmp_path / "fault").write_text("after output")
        cluster.run_command("move", "revealed", "--no-wait")
        assert client.recv(100) == b"output\n"
        (move,) = cluster.run_json("moves", "list", "--service=revealed")
        os.kill(move["target"]["pid"], signal.SIGKILL)
        with pytest.raises(ConnectionResetError):
            client.recv(100)
        wait_until(lambda: not is_process_running(source_pid), "the source's exit")
        assert cluster.run_json("service", "get", "revealed")["generation"] == 2
