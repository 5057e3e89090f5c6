"""A shutdown or SIGTERM keeps every client although starts are slow, hang or are refused."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from cluster import (
    LEDGER_COMMAND,
    SPLICE_BINARY,
    is_process_running,
    run_dev_cluster,
    run_splice,
    wait_until,
)
from shutdowns import (
    build_counter_command,
    build_stop_arguments,
    connect_counter,
    count_signals,
    create_service,
    wrap_ledger,
)

OPTIONS = ("--control-nodes=1", "--gateways=1", "--set=control.scheduler.rebalance_delay_ms=0")


def test_slow_program_moves_although_its_first_target_hangs(tmp_path: Path) -> None:
    fault_file = tmp_path / "fault"
    command = wrap_ledger(f"rm {fault_file} 2>/dev/null && sleep 100; sleep 12")
    with run_dev_cluster(tmp_path / "cluster", *OPTIONS, "--hosts=3") as cluster:
        port = create_service(cluster, "game", "--", *command)
        with connect_counter(cluster, port) as check_reply:
            fault_file.touch()
            run_splice(*build_stop_arguments(cluster, "host-1"))
            check_reply()


def test_slow_target_is_kept_on_a_host_with_room_for_one_instance(tmp_path: Path) -> None:
    fault_file = tmp_path / "fault"
    command = wrap_ledger(f"[ -e {fault_file} ] && sleep 20")
    options = (*OPTIONS, "--hosts=2", "--set=agent.max_instances=1")
    with run_dev_cluster(tmp_path / "cluster", *options) as cluster:
        port = create_service(cluster, "game", "--", *command)
        with connect_counter(cluster, port) as check_reply:
            fault_file.touch()
            run_splice(*build_stop_arguments(cluster, "host-1"))
            check_reply()


def test_target_that_waits_for_the_lock_of_a_replica_is_retried(tmp_path: Path) -> None:
    (tmp_path / "exclusive").touch()
    with run_dev_cluster(tmp_path / "cluster", *OPTIONS, "--hosts=3") as cluster:
        command = build_counter_command(tmp_path)
        port = create_service(cluster, "game", "--replicas=1", "--", *command)
        replica_host = cluster.run_json("service", "get", "game")["replicas"][0]["host"]
        [third_host] = {"host-2", "host-3"} - {replica_host}
        # This load makes the replica's host the first target's.
        create_service(cluster, "other", "--", *LEDGER_COMMAND, host=third_host)
        with connect_counter(cluster, port) as check_reply:
            (tmp_path / f"{replica_host}.fault").touch()
            time.sleep(2)
            run_splice(*build_stop_arguments(cluster, "host-1"))
            check_reply()


def test_slow_programs_that_get_sigterm_together_all_move(tmp_path: Path) -> None:
    fault_file = tmp_path / "fault"
    command = wrap_ledger(f"[ -e {fault_file} ] && sleep 13")
    names = [f"room-{index}" for index in range(9)]
    with run_dev_cluster(tmp_path / "cluster", *OPTIONS, "--hosts=2") as cluster:
        for name in names:
            create_service(cluster, name, "--", *command)
        pids = [cluster.get_holder(name)["pid"] for name in names]
        fault_file.touch()
        for pid in pids:
            os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not any(map(is_process_running, pids)), "the holders to exit", 120)
        assert [service["generation"] for service in cluster.run_json("service", "list")] == [1] * 9


def test_busy_service_moves_without_force_once_it_can(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", *OPTIONS, "--hosts=2") as cluster:
        port = create_service(cluster, "game", "--", *build_counter_command(tmp_path))
        command = [SPLICE_BINARY, *build_stop_arguments(cluster, "host-1")]

        def count_attempts() -> int:
            return sum(move["attempt_count"] for move in cluster.run_json("moves", "list"))

        with connect_counter(cluster, port) as check_reply:
            (tmp_path / "busy").touch()
            with subprocess.Popen(command) as stop:
                try:
                    wait_until(lambda: count_attempts() > 5, "more attempts than a move has", 60)
                    assert count_signals(cluster) == 0
                finally:
                    (tmp_path / "busy").unlink()
            assert stop.returncode == 0
            check_reply()


def test_shutdown_with_a_revoked_key_does_not_wait_for_its_deadline(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", *OPTIONS, "--hosts=2") as cluster:
        port = create_service(cluster, "game", "--", *LEDGER_COMMAND)
        with connect_counter(cluster, port) as check_reply:
            cluster.run_command("key", "revoke", "agent/host-1")
            # The default deadline is beyond the timeout of `run_splice`.
            run_splice(*build_stop_arguments(cluster, "host-1"))
            check_reply()


@pytest.mark.parametrize("node_name", ["control-1", "host-1"])
def test_shutdown_moves_its_services_through_an_outage(tmp_path: Path, node_name: str) -> None:
    """Control returns after the stall timeout and an outside SIGTERM. The agent does not return."""
    with run_dev_cluster(tmp_path / "cluster", *OPTIONS, "--hosts=2") as cluster:
        port = create_service(cluster, "game", "--", *LEDGER_COMMAND)
        with connect_counter(cluster, port) as check_reply:
            node, holder_pid = cluster.get_node(node_name), cluster.get_holder("game")["pid"]
            node.kill()
            command = [SPLICE_BINARY, *build_stop_arguments(cluster, "host-1")]
            with subprocess.Popen(command) as stop:
                if node_name == "control-1":
                    with pytest.raises(subprocess.TimeoutExpired):
                        stop.wait(12)
                    signal_count = count_signals(cluster)
                    os.kill(holder_pid, signal.SIGTERM)
                    cluster.restart_node(node)
                    assert signal_count == 0
            assert stop.returncode == 0
            check_reply()


def test_hosts_that_shut_down_together_keep_every_client(tmp_path: Path) -> None:
    hosts = ["host-1", "host-2", "host-3"]
    with (
        run_dev_cluster(tmp_path / "cluster", *OPTIONS, "--hosts=5") as cluster,
        contextlib.ExitStack() as stack,
    ):
        checks = []
        for index, host in enumerate(hosts * 6):
            arguments = (f"--replicas={index % 2}", "--", *LEDGER_COMMAND)
            port = create_service(cluster, f"room-{index}", *arguments, host=host)
            checks.append(stack.enter_context(connect_counter(cluster, port)))
        commands = [[SPLICE_BINARY, *build_stop_arguments(cluster, host)] for host in hosts]
        stops = [stack.enter_context(subprocess.Popen(command)) for command in commands]
        assert [stop.wait(90) for stop in stops] == [0, 0, 0]
        for check_reply in checks:
            check_reply()
        for service in cluster.run_json("service", "list"):
            assert all(it["host"] not in hosts for it in [service["holder"], *service["replicas"]])
