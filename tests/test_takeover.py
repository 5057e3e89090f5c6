"""Failure detection, fencing and disaster recovery on real processes."""

import os
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import Cluster, is_process_running, run_dev_cluster, wait_until

SILENCE_TIMEOUT_S = 1.5
RETIRE_TIMEOUT_MS = 30_000


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    settings = [
        f"--set=control.scheduler.{key}={int(SILENCE_TIMEOUT_S * 1000)}"
        for key in ("node_timeout_ms", "holder_timeout_ms")
    ]
    with run_dev_cluster(tmp_path / "cluster", *settings) as running_cluster:
        yield running_cluster


def connect_client(cluster: Cluster, port: int) -> socket.socket:
    return socket.create_connection((cluster.gateways[0].public_ip, port), 30)


def request_total(client: socket.socket) -> int:
    """Send one request, and return the service's request count."""
    client.sendall(b"request\n")
    return int(client.recv(100).split()[2])


@pytest.mark.exclusive
def test_holder_outlives_its_agent_and_is_replaced_when_it_dies_too(cluster: Cluster) -> None:
    port = cluster.create_service("ledger", "tcp")["tcp"]
    holder = cluster.get_holder("ledger")
    cluster.get_node(holder["host"]).kill()
    time.sleep(3 * SILENCE_TIMEOUT_S)
    assert cluster.get_holder("ledger") == holder

    os.kill(holder["pid"], signal.SIGKILL)
    cluster.wait_for_new_holder("ledger", holder)
    with connect_client(cluster, port) as client:
        assert request_total(client) == 1


def test_move_finishes_once_its_source_host_is_lost(cluster: Cluster) -> None:
    port = cluster.create_service("ledger", "tcp")["tcp"]
    agent = cluster.get_node(cluster.get_holder("ledger")["host"])
    with connect_client(cluster, port) as client:
        assert request_total(client) == 1
        agent.kill()
        move = cluster.run_json("move", "ledger")
        assert request_total(client) == 2
    assert not move["is_source_freed"]
    assert move["finished_at_ms"] - move["committed_at_ms"] < RETIRE_TIMEOUT_MS


def test_takeover_waits_for_a_silent_gateway_until_it_restarts(cluster: Cluster) -> None:
    port = cluster.create_service("ledger", "tcp")["tcp"]
    holder, gateway = cluster.get_holder("ledger"), cluster.gateways[1]
    with connect_client(cluster, port) as client:
        assert request_total(client) == 1
        gateway.kill()
        cluster.get_node(holder["host"]).kill()
        os.kill(holder["pid"], signal.SIGSTOP)
        wait_until(
            lambda: f"or gateway {gateway.name}" in cluster.run_command("status").stdout, "status"
        )
        service = cluster.run_json("service", "get", "ledger")
        assert (service["holder"], service["target"], service["generation"]) == (None, None, 1)

        cluster.restart_node(gateway)
        with pytest.raises(ConnectionResetError):
            request_total(client)
    cluster.wait_for_new_holder("ledger", holder)
    os.kill(holder["pid"], signal.SIGCONT)
    wait_until(lambda: not is_process_running(holder["pid"]), "the fenced holder to exit")


def test_connection_survives_the_loss_of_every_control_disk(
    cluster: Cluster, tmp_path: Path
) -> None:
    port = cluster.create_service("ledger", "tcp")["tcp"]
    cluster.create_service("deleted", "tcp")
    backup_file = str(tmp_path / "backup")
    cluster.run_command("backup", backup_file)
    cluster.run_command("move", "deleted")
    before = cluster.run_json("service", "get", "deleted")
    cluster.run_command("service", "delete", "deleted")

    with connect_client(cluster, port) as client:
        assert request_total(client) == 1
        for node in cluster.control_nodes:
            node.kill()
            assert Path(node.data_directory).is_relative_to(tmp_path)
            shutil.rmtree(node.data_directory)
        recovery = [
            *cluster.control_nodes[0].command,
            "--force-new-cluster",
            "--backup",
            backup_file,
        ]
        subprocess.run(recovery, check=True)
        for node in cluster.control_nodes:
            cluster.restart_node(node)
        cluster.run_command("move", "ledger")
        assert request_total(client) == 2

    wait_until(lambda: cluster.get_holder("deleted"), "a new generation of the deleted service")
    after = cluster.run_json("service", "get", "deleted")
    assert all(after[field] > before[field] for field in ("version", "generation", "epoch"))
    wait_until(lambda: not is_process_running(before["holder"]["pid"]), "its last holder to exit")
