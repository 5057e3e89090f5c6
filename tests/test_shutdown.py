"""What `agent --stop-instances` signals, and what its exit status says."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import LEDGER_COMMAND, SPLICE_BINARY, Cluster, run_dev_cluster, run_splice, wait_until


def create_service(cluster: Cluster, name: str, *arguments: str) -> int:
    port = cluster.allocate_port()
    listen = f"--listen=tcp://0.0.0.0:{port}"
    cluster.run_command("service", "create", name, listen, "--host=host-1", *arguments)
    return port


def build_stop_arguments(cluster: Cluster, host: str) -> list[str]:
    return ["agent", f"--config={cluster.get_node(host).config_file}", "--stop-instances"]


def test_exit_status_names_the_lost_services(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", "--hosts=2", "--control-nodes=1") as cluster:
        create_service(cluster, "movable", "--", *LEDGER_COMMAND)
        port = cluster.allocate_port()
        command = [str(SPLICE_BINARY), "sidecar", f"--forward=127.0.0.1:{port}", "--"]
        command += [sys.executable, "-m", "http.server", "--bind=127.0.0.1", str(port)]
        create_service(cluster, "unmovable", "--", *command)
        result = run_splice(*build_stop_arguments(cluster, "host-1"), check=False)
        assert result.returncode == 1
        assert "lost their state and connections: unmovable" in result.stderr
        assert cluster.run_json("service", "get", "movable")["generation"] == 1


def test_instance_that_survives_a_signal_in_its_start_gets_another(tmp_path: Path) -> None:
    trap_file, signal_file = tmp_path / "trap", tmp_path / "signal"
    script = f"""
        trap 'touch {signal_file}' TERM
        if mkdir {trap_file}; then until [ -e {signal_file} ]; do sleep 0.05; done; fi
        "$@" & while kill -0 $!; do wait $!; done
    """
    with run_dev_cluster(tmp_path / "cluster", "--hosts=2", "--control-nodes=1") as cluster:
        command = ["bash", "-c", script, "bash", *LEDGER_COMMAND]
        create_service(cluster, "late", "--no-wait", "--", *command)
        wait_until(trap_file.exists, "the wrapper's trap")
        run_splice(*build_stop_arguments(cluster, "host-1"))
        assert signal_file.exists()

        def get_host() -> str | None:
            return (cluster.run_json("service", "get", "late").get("holder") or {}).get("host")

        wait_until(lambda: get_host() == "host-2", "the holder on host-2")


def test_repeated_command_sends_no_second_signal(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", "--hosts=2", "--control-nodes=1") as cluster:
        create_service(cluster, "waiting", "--", *LEDGER_COMMAND)
        cluster.run_command("host", "cordon", "host-2")
        command = [str(SPLICE_BINARY), *build_stop_arguments(cluster, "host-1")]
        with subprocess.Popen(command) as first:
            wait_until(lambda: cluster.run_json("moves", "list"), "the holder's request")
            first.kill()
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as second:
            assert second.stderr
            assert "Waiting for 1 instances" in second.stderr.readline()
            cluster.run_command("host", "uncordon", "host-2")
            second.communicate()
        service = cluster.run_json("service", "get", "waiting")
        assert (second.returncode, service["generation"]) == (0, 1)


def test_no_holder_gets_its_signal_before_a_move_can_start(tmp_path: Path) -> None:
    gate_file = tmp_path / "gate"
    script = f'while [ -e {gate_file} ]; do sleep 0.1; done; exec "$@"'
    with run_dev_cluster(tmp_path / "cluster", "--hosts=2", "--control-nodes=1") as cluster:
        for index in range(12):
            command = ["sh", "-c", script, "sh", *LEDGER_COMMAND]
            create_service(cluster, f"room-{index}", "--", *command)
        gate_file.touch()
        with subprocess.Popen([SPLICE_BINARY, *build_stop_arguments(cluster, "host-1")]) as stop:
            wait_until(lambda: len(cluster.run_json("moves", "list")) >= 8, "the first requests")
            request_count = len(cluster.run_json("moves", "list"))
            gate_file.unlink()
        assert (request_count, stop.returncode) == (8, 0)


def test_exit_status_names_a_hung_holder_that_was_killed(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", "--hosts=1", "--control-nodes=1") as cluster:
        create_service(cluster, "hung", "--", *LEDGER_COMMAND)
        pid = cluster.run_json("service", "get", "hung")["holder"]["pid"]

        def is_signal_pending() -> bool:
            status = Path(f"/proc/{pid}/status").read_text()
            mask = int(status.partition("ShdPnd:")[2].split()[0], 16)
            return bool(mask >> (signal.SIGTERM - 1) & 1)

        os.kill(pid, signal.SIGSTOP)
        command = [str(SPLICE_BINARY), *build_stop_arguments(cluster, "host-1")]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as stop:
            try:
                wait_until(is_signal_pending, "the command's SIGTERM")
            finally:
                os.kill(pid, signal.SIGKILL)
            assert "lost their state and connections: hung" in stop.communicate()[1]


def test_sources_that_redirect_a_dead_gateway_delay_no_signal(tmp_path: Path) -> None:
    with (
        run_dev_cluster(tmp_path / "cluster", "--hosts=2", "--control-nodes=1") as cluster,
        contextlib.ExitStack() as stack,
    ):
        gateway = cluster.gateways[-1]
        for index in range(9):
            port = create_service(cluster, f"room-{index}", "--", *LEDGER_COMMAND)
            client = stack.enter_context(socket.create_connection((gateway.public_ip, port), 30))
            client.sendall(b"request\n")
            assert client.recv(1)
        gateway.kill()
        command = [str(SPLICE_BINARY), *build_stop_arguments(cluster, "host-1")]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        directory = Path(cluster.get_node("host-1").data_directory)

        def count_signals() -> int:
            return len(list(directory.glob("*/*/reports/termination")))

        wait_until(lambda: count_signals() >= 8, "the first signals")
        # After 22 s without progress, the command signals every instance anyway.
        wait_until(lambda: count_signals() == 9, "the last signal", timeout_s=21)


def test_exit_status_names_a_holder_that_died_before_its_signal(tmp_path: Path) -> None:
    gate_file = tmp_path / "gate"
    script = f'while [ -e {gate_file} ]; do sleep 0.1; done; exec "$@"'
    with run_dev_cluster(tmp_path / "cluster", "--hosts=2", "--control-nodes=1") as cluster:
        pids = {}
        for name in (f"room-{index}" for index in range(9)):
            create_service(cluster, name, "--", "sh", "-c", script, "sh", *LEDGER_COMMAND)
            pids[name] = cluster.run_json("service", "get", name)["holder"]["pid"]
        gate_file.touch()
        command = [str(SPLICE_BINARY), *build_stop_arguments(cluster, "host-1")]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as stop:
            wait_until(lambda: len(cluster.run_json("moves", "list")) >= 8, "the first requests")
            name = min(pids.keys() - {it["service"] for it in cluster.run_json("moves", "list")})
            os.kill(pids[name], signal.SIGKILL)
            gate_file.unlink()
            assert f"lost their state and connections: {name}\n" in stop.communicate()[1]
        assert stop.returncode == 1


def test_exit_status_names_a_holder_that_fails_over(tmp_path: Path) -> None:
    """The holder cannot tell whether the replica's `restore` succeeds."""
    outage_file = tmp_path / "outage"
    command = ["sh", "-c", f'[ ! -e {outage_file} ] && exec "$@"', "sh", *LEDGER_COMMAND]
    with run_dev_cluster(tmp_path / "cluster", "--hosts=2", "--control-nodes=1") as cluster:
        create_service(cluster, "room", "--replicas=1", "--", *command)
        outage_file.touch()
        arguments = [str(SPLICE_BINARY), *build_stop_arguments(cluster, "host-1")]
        stop = subprocess.run(arguments, capture_output=True, text=True)
        assert "lost their state and connections: room" in stop.stderr
        assert stop.returncode == 1


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_exit_status_names_a_holder_whose_replica_died_without_control(
    tmp_path: Path, signal_number: signal.Signals
) -> None:
    with run_dev_cluster(tmp_path / "cluster", "--hosts=2", "--control-nodes=1") as cluster:
        create_service(cluster, "room", "--replicas=1", "--", *LEDGER_COMMAND)
        service = cluster.run_json("service", "get", "room")
        cluster.get_node("control-1").kill()
        os.kill(service["replicas"][0]["pid"], signal_number)

        def has_only_copy() -> bool:
            return any(it.stat().st_size for it in cluster.directory.rglob("only-copy"))

        wait_until(has_only_copy, "the holder's record of its replica's loss")
        command = [str(SPLICE_BINARY), *build_stop_arguments(cluster, service["holder"]["host"])]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as stop:
            assert stop.stderr
            assert "Waiting for 1 instances" in stop.stderr.readline()
            os.kill(service["holder"]["pid"], signal.SIGKILL)
            assert "lost their state and connections: room" in stop.stderr.read()
        if signal_number == signal.SIGSTOP:
            os.kill(service["replicas"][0]["pid"], signal.SIGKILL)
        assert stop.returncode == 1
