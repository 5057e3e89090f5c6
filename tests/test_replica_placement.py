"""What operators can do with replicas, and what they see of them."""

import contextlib
import os
import signal
import socket
import sys
from pathlib import Path
from typing import Any

import pytest

from cluster import LEDGER_COMMAND, SPLICE_BINARY, Cluster, run_dev_cluster, wait_until


def wait_for_protection(cluster: Cluster, name: str) -> Any:
    def get_protected_service() -> Any:
        service = cluster.run_json("service", "get", name)
        return None if service["unprotected_reason"] else service

    return wait_until(get_protected_service, f"the replica of {name}")


def read_leader_metric(cluster: Cluster, name: str) -> float | None:
    return cluster.get_leader().read_metrics().get(f"splice_control_{name}")


def test_replica_uses_another_domain_and_is_reported_when_none_is_left(tmp_path: Path) -> None:
    domains = {"host-1": "east", "host-2": "east", "host-3": "west"}
    options = [f"--set={host}.failure_domain={domain}" for host, domain in domains.items()]
    with run_dev_cluster(tmp_path / "cluster", *options) as cluster:
        definition = ["--listen=tcp://0.0.0.0:10000", "--host=host-1", "--replicas=1"]
        command = ["service", "create", "game", *definition, "--", *LEDGER_COMMAND]
        assert "host-3 (pid" in cluster.run_command(*command).stdout

        cluster.run_command("host", "evacuate", "host-3")
        reason = "service game is unprotected: waiting for a live, uncordoned host in another"
        wait_until(lambda: reason in cluster.run_command("status").stdout, "the problem")
        wait_until(lambda: read_leader_metric(cluster, "unprotected_services") == 1, "the metric")
        cluster.run_command("host", "uncordon", "host-3")

        os.kill(wait_for_protection(cluster, "game")["holder"]["pid"], signal.SIGABRT)
        wait_until(lambda: read_leader_metric(cluster, "failovers_total") == 1, "the failover")
        service = wait_for_protection(cluster, "game")
        assert (service["holder"]["host"], service["generation"]) == ("host-3", 1)
        [failover] = cluster.run_json("status")["failovers"]
        assert (failover["source_host"], failover["target_host"]) == ("host-1", "host-3")

        os.kill(service["holder"]["pid"], signal.SIGABRT)
        wait_until(lambda: read_leader_metric(cluster, "takeovers_total") == 1, "the takeover")


def test_evacuation_keeps_a_replica_for_which_no_host_has_room(tmp_path: Path) -> None:
    options = ["--set=agent.max_instances=2", "--set=control.scheduler.queue_timeout_ms=3000"]
    with run_dev_cluster(tmp_path / "cluster", "--hosts=3", *options) as cluster:
        for index in range(3):
            definition = [f"--listen=tcp://0.0.0.0:{10000 + index}", f"--host=host-{index + 1}"]
            cluster.run_command(
                "service", "create", f"game-{index}", *definition, "--", *LEDGER_COMMAND
            )
        cluster.run_command("service", "update", "game-0", "--replicas=1")
        [replica] = wait_for_protection(cluster, "game-0")["replicas"]
        # The holder beside the replica leaves, and the last free slots are taken.
        cluster.run_command("service", "delete", f"game-{int(replica['host'][-1]) - 1}")
        for index, host in enumerate(sorted({"host-1", "host-2", "host-3"} - {replica["host"]})):
            definition = [f"--listen=tcp://0.0.0.0:{10003 + index}", f"--host={host}"]
            cluster.run_command(
                "service", "create", f"filler-{index}", *definition, "--", *LEDGER_COMMAND
            )

        result = cluster.run_command("host", "evacuate", replica["host"], check=False)
        assert result.returncode == 1
        assert "its replica stays on the host" in result.stdout + result.stderr
        [kept_replica] = wait_for_protection(cluster, "game-0")["replicas"]
        assert kept_replica["pid"] == replica["pid"]

        cluster.run_command("host", "evacuate", replica["host"], "--force")
        assert cluster.run_json("status")["unprotected_service_count"] == 1


def test_files_and_templates_ask_for_replicas(cluster: Cluster, tmp_path: Path) -> None:
    file = tmp_path / "services.yaml"
    listen = f"tcp://0.0.0.0:{cluster.allocate_port()}"
    definition = f"name: filed, listen: ['{listen}'], command: {LEDGER_COMMAND}"
    for count in (1, 0):
        file.write_text(f"services: [{{{definition}, replicas: {count}}}]")
        assert "replicas 1" in cluster.run_command("apply", "-f", str(file), "--wait").stdout
        service = wait_for_protection(cluster, "filed")
        assert [replica["state"] for replica in service["replicas"]] == ["in_sync"] * count
        assert (service["epoch"], service["pending_revision"]) == (1, None)

    settings = ["--listen=ws://0.0.0.0:20000/{name}", "--replicas=1", "--", *LEDGER_COMMAND]
    cluster.run_command("template", "set", "match", *settings)
    created = cluster.run_json("service", "create", "match-1", "--template=match")
    assert [replica["state"] for replica in created["replicas"]] == ["in_sync"]


def test_unmodified_server_is_refused_with_the_reason(cluster: Cluster) -> None:
    listen = f"--listen=tcp://0.0.0.0:{cluster.allocate_port()}"
    server = [sys.executable, "-m", "http.server", "--bind=127.0.0.1", "{port}"]
    command = [SPLICE_BINARY, "sidecar", "--forward=127.0.0.1:0", "--", *server]
    arguments = ["service", "create", "stock", listen, "--replicas=1", "--", *command]
    result = cluster.run_command(*arguments, check=False)
    service = cluster.run_json("service", "get", "stock")
    assert (result.returncode, service["replicas"]) == (1, [])
    assert service["replica_refusal"] in result.stderr


def test_status_and_metrics_name_the_release_of_each_node(cluster: Cluster) -> None:
    release = cluster.run_command("--version").stdout.split()[1]

    def count_listed_nodes() -> int:
        return cluster.run_command("status").stdout.count(f" {release}")

    wait_until(lambda: count_listed_nodes() == len(cluster.nodes), "each node's release")
    agents = f'nodes{{role="agent",release="{release}"}}'
    wait_until(lambda: read_leader_metric(cluster, agents) == len(cluster.agents), "the metric")
    for node in cluster.nodes:
        assert node.read_metrics()[f'splice_build_info{{release="{release}"}}'] == 1


@pytest.mark.parametrize("command", ["move", "readdress"])
def test_move_of_a_dead_holder_keeps_its_replica(command: str, tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster") as cluster:
        port = cluster.create_service("game", "tcp")["tcp"]
        cluster.run_command("service", "update", "game", "--replicas=1")
        with socket.create_connection((cluster.gateways[0].public_ip, port), 60) as client:
            client.sendall(b"request\n")
            assert client.recv(100).startswith(b"1 ")
            holder = wait_for_protection(cluster, "game")["holder"]
            os.kill(holder["pid"], signal.SIGSTOP)
            try:
                cluster.run_command(command, "game")
                client.sendall(b"request\n")
                assert client.recv(100).startswith(b"2 ")
            finally:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(holder["pid"], signal.SIGKILL)
