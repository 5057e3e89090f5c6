"""Faults that must cost no state, and recovery without an operator."""

import os
import re
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

from cluster import SPLICE_BINARY, Cluster, is_process_running, run_dev_cluster, wait_until
from lab import run_lab

TIMEOUT_S = 1.5
SHORT_TIMEOUTS = [
    f"--set=control.scheduler.{key}={int(factor * TIMEOUT_S * 1000)}"
    for key, factor in [
        ("node_timeout_ms", 1),
        ("holder_timeout_ms", 1),
        ("outage_timeout_ms", 4),
        ("unreachable_timeout_ms", 3),
        ("gateway_removal_timeout_ms", 6),
    ]
]


class LedgerClient:
    """One connection, which checks that it is never reset and loses no request."""

    def __init__(self, cluster: Cluster, port: int, gateway_index: int = 0) -> None:
        address = (cluster.gateways[gateway_index].public_ip, port)
        self._socket = socket.create_connection(address, 30)
        self._sequence = 0
        self.verify_request()

    def __del__(self) -> None:
        self._socket.close()

    def verify_request(self, timeout_s: float = 30) -> None:
        self._socket.settimeout(timeout_s)
        self._sequence += 1
        self._socket.sendall(b"request\n")
        assert self._socket.recv(200).startswith(b"%d " % self._sequence)


def connect_to_new_service(cluster: Cluster, name: str) -> LedgerClient:
    return LedgerClient(cluster, cluster.create_service(name, "tcp")["tcp"])


def wait_for_unavailable_count(cluster: Cluster, count: int) -> None:
    wait_until(
        lambda: cluster.run_json("status")["unavailable_service_count"] == count,
        f"{count} unavailable services",
    )


def test_partition_of_every_host_costs_no_state(tmp_path: Path) -> None:
    with run_lab(tmp_path, *SHORT_TIMEOUTS) as lab:
        clients = [connect_to_new_service(lab, f"ledger-{index}") for index in range(3)]
        lab.add_partition("--from=agent", "--to=gateway,control")
        wait_for_unavailable_count(lab, len(clients))
        wait_until(lambda: lab.get_holder("ledger-0") is None, "the end of the outage timeout")
        lab.heal_partitions()
        wait_for_unavailable_count(lab, 0)
        for client in clients:
            client.verify_request()


def test_idle_gateway_that_is_cut_off_only_from_control_never_expires(tmp_path: Path) -> None:
    with run_lab(tmp_path, "--gateways=3", *SHORT_TIMEOUTS) as lab:
        port = lab.create_service("ledger", "tcp")["tcp"]
        isolated, dead, _ = lab.gateways
        lab.add_partition(f"--from={isolated.name}", "--to=control")
        wait_until(lambda: isolated.read_metrics()["splice_gateway_map_stale"], "a stale map")
        dead.kill()
        wait_until(lambda: dead.name not in lab.run_command("gateway", "list").stdout, "an expiry")
        assert isolated.name in lab.run_command("gateway", "list").stdout
        LedgerClient(lab, port)


def test_holder_that_gateways_cannot_reach_is_reported_and_moved(tmp_path: Path) -> None:
    with run_lab(tmp_path, *SHORT_TIMEOUTS) as lab:
        client = connect_to_new_service(lab, "ledger")
        host = lab.get_holder("ledger")["host"]
        lab.add_partition(f"--from={host}", "--to=gateway")
        expected = f"unreachable holder on host {host}"
        wait_until(lambda: expected in lab.run_command("status").stdout, "the report")
        client.verify_request()
        assert "quarantined" in lab.run_command("host", "list").stdout
        wait_for_unavailable_count(lab, 0)


def test_cleanly_stopped_gateway_blocks_no_takeover(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path, *SHORT_TIMEOUTS) as cluster:
        port = cluster.create_service("ledger", "tcp")["tcp"]
        holder, gateway = cluster.get_holder("ledger"), cluster.gateways[1]
        os.kill(gateway.pid, signal.SIGTERM)
        wait_until(lambda: not is_process_running(gateway.pid), "the gateway's exit")
        cluster.get_node(holder["host"]).kill()
        os.kill(holder["pid"], signal.SIGKILL)
        cluster.wait_for_new_holder("ledger", holder)
        LedgerClient(cluster, port)


def test_fence_command_recovers_from_the_loss_of_a_host_a_gateway_and_the_leader(
    tmp_path: Path,
) -> None:
    script, calls_file = tmp_path / "power-off", tmp_path / "calls"
    script.write_text(f'echo "$1" >> {calls_file}\necho off\n')
    setting = f'--set=control.scheduler.fence_command=["sh", "{script}"]'
    with run_dev_cluster(tmp_path / "cluster", setting) as cluster:
        port = cluster.create_service("ledger", "tcp")["tcp"]
        holder, leader = cluster.get_holder("ledger"), cluster.get_leader()
        fault_time = time.monotonic()
        for node in (leader, cluster.gateways[1], cluster.get_node(holder["host"])):
            node.kill()
        os.kill(holder["pid"], signal.SIGKILL)
        cluster.wait_for_new_holder("ledger", holder)
        LedgerClient(cluster, port)
        print(f"the service answered {time.monotonic() - fault_time:.1f} s after the fault")
    assert calls_file.read_text().split() == [holder["host"]]


@pytest.mark.parametrize(
    ("role", "expected_error"),
    [
        ("gateway", "is running on another machine"),
        ("agent", "is running on another machine"),
        ("control", "data_directory belongs to control node"),
    ],
)
def test_copy_of_a_live_node_is_refused(
    cluster: Cluster, tmp_path: Path, role: str, expected_error: str
) -> None:
    client = connect_to_new_service(cluster, role)
    agent = cluster.get_node(cluster.get_holder(role)["host"])
    node = next(node for node in (agent, *cluster.nodes) if node.role == role)
    ignore_sockets = shutil.ignore_patterns("*.sock")
    shutil.copytree(Path(node.config_file).parent, tmp_path / "copy", ignore=ignore_sockets)
    config_file = tmp_path / "copy" / Path(node.config_file).name
    other_ip = node.ip.rpartition(".")[0] + ".250"
    config_file.write_text(re.sub(rf"{re.escape(node.ip)}\b", other_ip, config_file.read_text()))
    command = [SPLICE_BINARY, role, f"--config={config_file}"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert result.returncode != 0
    assert expected_error in result.stderr
    cluster.run_command("move", role)
    client.verify_request()


def test_restore_adopts_the_holders_that_moved_or_started_after_the_backup(tmp_path: Path) -> None:
    """The lab's hosts share one pool, so only their agents can tell where a holder is."""
    with run_lab(tmp_path / "lab") as lab:
        clients = [connect_to_new_service(lab, name) for name in ("moved", "readdressed")]
        port = lab.create_service("restarted", "tcp")["tcp"]
        lab.run_command("backup", str(tmp_path / "backup"))
        lab.run_command("move", "moved")
        lab.run_command("readdress", "readdressed")
        lab.run_command("service", "restart", "restarted")
        clients += [LedgerClient(lab, port), connect_to_new_service(lab, "created")]
        before = lab.run_json("service", "list")
        agent = lab.get_node(lab.get_holder("moved")["host"])
        if lab.get_holder("created")["host"] == agent.name:
            lab.run_command("move", "created")

        for node in (*lab.control_nodes, agent):
            node.kill()
        survivor = lab.control_nodes[0]
        shutil.rmtree(survivor.data_directory)
        override = ["--force-new-cluster", f"--backup={tmp_path / 'backup'}"]
        subprocess.run([*survivor.command, *override], check=True)
        for node in (survivor, agent):
            lab.restart_node(node)
        for service in before:
            lab.run_command("move", service["name"])
            after = lab.run_json("service", "get", service["name"])
            assert after["generation"] == service["generation"]
            assert all(after[field] > service[field] for field in ("version", "epoch"))
        for client in clients:
            client.verify_request()
