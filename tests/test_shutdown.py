"""When `agent --stop-instances` sends signals, and what its exit status says."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

from cluster import LEDGER_COMMAND, SPLICE_BINARY, run_dev_cluster, run_splice, wait_until
from shutdowns import (
    build_counter_command,
    build_stop_arguments,
    connect_counter,
    count_signals,
    create_service,
    wrap_ledger,
)


def test_exit_status_names_the_lost_services(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", "--hosts=2", "--control-nodes=1") as cluster:
        create_service(cluster, "movable", "--", *LEDGER_COMMAND)
        port = cluster.allocate_port()
        command = ["env", "SPLICE_NAMESPACES=off"]
        command += [str(SPLICE_BINARY), "sidecar", f"--forward=127.0.0.1:{port}", "--"]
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
            wait_until(lambda: count_signals(cluster), "the first signal")
            first.kill()
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as second:
            assert second.stderr
            assert "Waiting for 1 instances" in second.stderr.readline()
            cluster.run_command("host", "uncordon", "host-2")
            second.communicate()
        service = cluster.run_json("service", "get", "waiting")
        assert (second.returncode, service["generation"]) == (0, 1)


def test_no_holder_gets_a_signal_while_moves_proceed(tmp_path: Path) -> None:
    gate_file = tmp_path / "gate"
    command = wrap_ledger(f"while [ -e {gate_file} ]; do sleep 0.1; done")
    with run_dev_cluster(tmp_path / "cluster", "--hosts=2", "--control-nodes=1") as cluster:
        for index in range(12):
            create_service(cluster, f"room-{index}", "--", *command)
        gate_file.touch()
        with subprocess.Popen([SPLICE_BINARY, *build_stop_arguments(cluster, "host-1")]) as stop:
            wait_until(lambda: len(cluster.run_json("moves", "list")) >= 8, "the first requests")
            # A holder that nothing can move gets its signal after 10 s.
            time.sleep(12)
            target_count = sum(bool(move["target"]) for move in cluster.run_json("moves", "list"))
            signal_count = count_signals(cluster)
            gate_file.unlink()
        assert (target_count, signal_count, stop.returncode) == (8, 0, 0)


def test_holder_is_stopped_and_named_within_the_timeout(tmp_path: Path) -> None:
    gate_file = tmp_path / "gate"
    command = wrap_ledger(f"while [ -e {gate_file} ]; do sleep 0.1; done")
    with run_dev_cluster(tmp_path / "cluster", "--hosts=2", "--control-nodes=1") as cluster:
        create_service(cluster, "room", "--", *command)
        gate_file.touch()
        arguments = build_stop_arguments(cluster, "host-1")
        result = run_splice(*arguments, "--timeout-s=16", check=False)
        assert "did not move, and have lost their state and connections: room\n" in result.stderr
        # Without the deadline, a second attempt would have begun after 30 s.
        assert [move["attempt_count"] for move in cluster.run_json("moves", "list")] == [1]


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


def test_sources_that_redirect_a_dead_gateway_delay_no_move(tmp_path: Path) -> None:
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
        stop = stack.enter_context(subprocess.Popen(command))
        stack.callback(stop.kill)

        def have_all_moved() -> bool:
            services = cluster.run_json("service", "list")
            return all(service["holder"]["host"] == "host-2" for service in services)

        # The sources redirect for 25 s.
        wait_until(have_all_moved, "the last move", timeout_s=21)
        assert stop.wait(60) == 0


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
            name = min(pids)
            os.kill(pids[name], signal.SIGKILL)
            gate_file.unlink()
            assert f"lost their state and connections: {name}\n" in stop.communicate()[1]
        assert stop.returncode == 1


@pytest.mark.parametrize("can_restore", [True, False])
def test_exit_status_tells_whether_a_failover_lost_the_state(
    tmp_path: Path, can_restore: bool
) -> None:
    outage_file = tmp_path / "outage"
    script = f'[ ! -e {outage_file} ] && exec "$@"'
    command = ["sh", "-c", script, "sh", *build_counter_command(tmp_path)]
    with run_dev_cluster(tmp_path / "cluster", "--hosts=2", "--control-nodes=1") as cluster:
        port = create_service(cluster, "room", "--replicas=1", "--", *command)
        with connect_counter(cluster, port) as check_reply:
            outage_file.touch()
            if not can_restore:
                (tmp_path / "host-2.fault").touch()
            stop = run_splice(*build_stop_arguments(cluster, "host-1"), check=can_restore)
            if can_restore:
                check_reply()
            else:
                assert (
                    "did not move, and have lost their state and connections: room" in stop.stderr
                )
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
