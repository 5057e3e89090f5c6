"""Moves of an unmodified server that is idle, or on a host that is short of tasks or memory."""

import contextlib
import os
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import Cluster
from forwarded_server import (
    EvaluatingClient,
    build_evaluating_command,
    create_tcp_service,
    run_unprivileged_cluster,
)

# `RLIMIT_NPROC` counts all tasks of a user, so no other test may have this one.
USER_ID = 1_000_000 + os.getpid()
# By default, tokio ends a thread for blocking work after this time.
IDLE_THREAD_TIMEOUT_S = 10
CHANGE_MEMORY = """
import itertools
def change_memory():
    memory = bytearray(1 << 20)
    for count in itertools.count():
        memory[::4096] = bytes([count % 256]) * 256
        time.sleep(0.001)
threading.Thread(target=change_memory).start()
"""


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    options = "--control-nodes=1", "--gateways=1"
    with run_unprivileged_cluster(*options, user_id=USER_ID) as running_cluster:
        yield running_cluster


def test_server_without_clients_moves(cluster: Cluster) -> None:
    """No event wakes the sidecar between the rounds, whose duration predicts the pause."""
    command = build_evaluating_command("--freeze-timeout-ms=800", startup=CHANGE_MEMORY)
    create_tcp_service(cluster, "idle", command)
    for _ in range(3):
        assert cluster.run_json("move", "idle")["outcome"] == "completed"
    cluster.run_command("service", "delete", "idle")


def count_tasks() -> int:
    task_count = 0
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if f"\nUid:\t{USER_ID}\t" in (path / "status").read_text():
                task_count += len(os.listdir(path / "task"))
    return task_count


def limit_tasks(pid: int, task_count: int) -> None:
    command = ["prlimit", f"--pid={pid}", f"--nproc={task_count}:"]
    subprocess.run(command, user=USER_ID, group=USER_ID, check=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="a user of its own needs root")
def test_server_survives_moves_near_a_limit_of_tasks(cluster: Cluster) -> None:
    """The limit rises until the move completes."""
    address = create_tcp_service(cluster, "limited", build_evaluating_command())
    with EvaluatingClient(address) as client:
        client.execute("value = 42")
        sidecar_pid, task_count = cluster.get_holder("limited")["pid"], count_tasks()
        for spare_count in range(0, 100, 2):
            limit_tasks(sidecar_pid, task_count + spare_count)
            move = cluster.run_json("move", "limited", "--max-attempts=1", check=False)
            assert client.evaluate("value") == 42
            if move["outcome"] == "completed":
                break
        assert move["outcome"] == "completed"


@pytest.mark.skipif(os.geteuid() != 0, reason="a user of its own needs root")
def test_control_node_saves_a_backup_at_a_limit_of_tasks(tmp_path: Path) -> None:
    options = "--control-nodes=1", "--gateways=1", "--hosts=1"
    with run_unprivileged_cluster(*options, user_id=USER_ID) as cluster:
        limit_tasks(cluster.control_nodes[0].pid, 1)
        time.sleep(IDLE_THREAD_TIMEOUT_S + 1)
        cluster.run_command("backup", str(tmp_path / "backup"))
