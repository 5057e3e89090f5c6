"""What signals and exit timeouts do to instances, standbys and the sidecar's child."""

import asyncio
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

from cluster import REPOSITORY_ROOT, Cluster, is_process_running, run_dev_cluster, wait_until
from delay_relay import DelayRelay
from sidecar_commands import build_example_command, wrap_in_sidecar
from store_client import connect_store, run_joined_store

TIMEOUT_S = 30
# After SIGTERM, it needs longer to save than the sidecar's default for a deleted service.
SLOW_SERVER = """
import os, pathlib, signal, socket, sys, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
listener = socket.create_server(("127.0.0.1", int(os.environ["PORT"])))
signal.sigwait([signal.SIGTERM])
time.sleep(1.5)
pathlib.Path(sys.argv[1]).touch()
"""
SLOW_CLOSE_SERVICE = """
import asyncio, pathlib, sys
from splice_sdk import Service, run
class Match(Service):
    result = ""
    def snapshot(self): return b""
    def restore(self, snapshot): pass
    def handle_data(self, stream, data): self.context.finish_service()
    async def handle_close(self, stream, reason):
        await asyncio.sleep(1.5)
        self.result = "closed"
    def handle_stop(self, reason): pathlib.Path(sys.argv[1]).write_text(f"{self.result} {reason}")
run(Match)
"""
HUNG_STOP_SERVICE = """
import os, time
from splice_sdk import Service, run
class Match(Service):
    def snapshot(self): return b""
    def restore(self, snapshot): pass
    def handle_data(self, stream, data): self.context.send(stream, b"%d\\n" % os.getpid())
    def handle_stop(self, reason): time.sleep(600)
run(Match)
"""


def test_finish_gives_handlers_their_time_before_the_stop_timeout(
    cluster: Cluster, tmp_path: Path
) -> None:
    result_file = tmp_path / "result"
    result_file.touch()
    python = ["env", f"PYTHONPATH={REPOSITORY_ROOT / 'sdk/python/src'}", sys.executable]
    command = wrap_in_sidecar([*python, "-c", SLOW_CLOSE_SERVICE, str(result_file)])
    port = cluster.create_service("slow-close", "tcp", command=command)["tcp"]
    with socket.create_connection((cluster.gateways[0].public_ip, port), TIMEOUT_S) as client:
        client.sendall(b"end")
        assert client.recv(1) == b""
    wait_until(result_file.read_text, "handle_stop")
    assert result_file.read_text() == "closed finished"


def test_termination_gives_handlers_their_time_before_the_stop_timeout(cluster: Cluster) -> None:
    work_timeout_s, stop_timeout_ms = 2, 100
    python = ["env", f"PYTHONPATH={REPOSITORY_ROOT / 'sdk/python/src'}", sys.executable]
    options = ["--termination-timeout-ms=0", f"--stop-timeout-ms={stop_timeout_ms}"]
    command = wrap_in_sidecar([*python, "-c", HUNG_STOP_SERVICE], *options)
    port = cluster.create_service("hung-stop", "tcp", command=command)["tcp"]
    address = (cluster.gateways[0].public_ip, port)
    with socket.create_connection(address, TIMEOUT_S) as client, client.makefile("rb") as reader:
        client.sendall(b"?")
        child_pid = int(reader.readline())
    sidecar_pid = cluster.get_holder("hung-stop")["pid"]
    start_time = time.monotonic()
    os.kill(sidecar_pid, signal.SIGTERM)
    wait_until(lambda: not is_process_running(child_pid), "the sidecar to kill its child")
    assert time.monotonic() - start_time >= work_timeout_s + stop_timeout_ms / 1000


def test_sigterm_to_the_process_group_moves_a_sidecar_service(cluster: Cluster) -> None:
    name, command = "group-sigterm", wrap_in_sidecar(build_example_command("python", "ledger"))
    port = cluster.create_service(name, "tcp", command=command)["tcp"]
    address = (cluster.gateways[0].public_ip, port)
    with socket.create_connection(address, TIMEOUT_S) as client, client.makefile("rb") as reader:
        client.sendall(b"first\n")
        assert reader.readline().startswith(b"1 ")
        holder = cluster.get_holder(name)
        os.killpg(holder["pid"], signal.SIGTERM)
        cluster.wait_for_new_holder(name, holder)
        client.sendall(b"second\n")
        assert reader.readline().startswith(b"2 ")


@pytest.mark.parametrize(("killed_process", "prefix"), [("sidecar", ""), ("child", "setsid")])
def test_no_descendant_outlives_the_sidecar(killed_process: str, prefix: str) -> None:
    script = f"{prefix} sh -c 'echo $PPID $$; exec sleep 60' & wait"
    command = wrap_in_sidecar(["sh", "-c", script])
    with subprocess.Popen(command, stdout=subprocess.PIPE) as sidecar:
        assert sidecar.stdout is not None
        child_pid, grandchild_pid = map(int, sidecar.stdout.readline().split())
        children_file = Path(f"/proc/{sidecar.pid}/task/{sidecar.pid}/children")
        wait_until(lambda: len(children_file.read_text().split()) == 2, "the watchdog")
        os.kill(sidecar.pid if killed_process == "sidecar" else child_pid, signal.SIGKILL)
    pids = (child_pid, grandchild_pid)
    wait_until(lambda: not any(map(is_process_running, pids)), "the descendants to exit")


def test_child_gets_the_stop_timeout_of_the_agent(tmp_path: Path) -> None:
    saved_file = tmp_path / "saved"
    server = [sys.executable, "-c", SLOW_SERVER, str(saved_file)]
    with run_dev_cluster(tmp_path / "cluster", "--set=agent.stop_timeout_ms=30000") as cluster:
        command = wrap_in_sidecar(server, "--forward=localhost:0")
        cluster.create_service("slow-exit", "tcp", command=command)
        cluster.run_command("service", "delete", "slow-exit")
        wait_until(saved_file.exists, "the server to save its file")


def test_standby_that_is_terminated_during_its_join_frees_the_move(
    cluster: Cluster, background_loop: asyncio.AbstractEventLoop
) -> None:
    name, port = "terminated-standby", cluster.allocate_port()
    cluster.run_command("service", "create", name, "--external", f"--listen=ws://0.0.0.0:{port}")
    token = cluster.run_json("service", "token", name)["token"]
    relay = DelayRelay(background_loop)
    relay.delay_s = 0.3

    def add_relay(address: str) -> str:
        host, _, control_port = address.rpartition(":")
        return relay.add_destination(host, int(control_port))

    def is_move_admitted() -> bool:
        moves = cluster.run_json("moves", "list")
        return any(move["service"] == name and move["target"] for move in moves)

    with run_joined_store(cluster, token) as holder:
        wait_until(lambda: cluster.get_holder(name), "the first holder")
        with connect_store(cluster, port) as client:
            with run_joined_store(cluster, token, add_relay) as old_standby:
                holder.terminate()
                wait_until(is_move_admitted, "control to commit the join")
                old_standby.terminate()
                old_standby.wait(TIMEOUT_S)
            with run_joined_store(cluster, token) as new_standby:
                assert holder.wait(TIMEOUT_S) == 0
                assert client.call("verify") == "ok"
                assert client.pid == new_standby.pid


def test_standby_is_ready_only_once_control_has_answered(cluster: Cluster, tmp_path: Path) -> None:
    name, port = "ready-standby", cluster.allocate_port()
    cluster.run_command("service", "create", name, "--external", f"--listen=ws://0.0.0.0:{port}")
    token = cluster.run_json("service", "token", name)["token"]
    files = [tmp_path / role for role in ("unconnected", "holder", "standby")]
    files[0].touch()
    with socket.create_server(("127.0.0.1", 0)) as silent_listener:
        silent_address = f"127.0.0.1:{silent_listener.getsockname()[1]}"
        with (
            run_joined_store(
                cluster, token, lambda _: silent_address, SPLICE_READY_FILE=str(files[0])
            ),
            run_joined_store(cluster, token, SPLICE_READY_FILE=str(files[1])),
            run_joined_store(cluster, token, SPLICE_READY_FILE=str(files[2])),
        ):
            silent_listener.settimeout(TIMEOUT_S)
            with silent_listener.accept()[0]:
                wait_until(lambda: files[1].exists() and files[2].exists(), "the ready files")
                assert not files[0].exists()
