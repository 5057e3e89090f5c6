"""Instances reach control through their agent, and directly while it is dead or paused."""

import contextlib
import json
import os
import resource
import signal
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import LEDGER_COMMAND, Cluster, Node, run_dev_cluster, run_splice, wait_until

SERVICE_COUNT = 4
TIMEOUT_S = 60
CONTROL_PORT = 7400
TCP_ESTABLISHED = "01"


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_dev_cluster(tmp_path, "--control-nodes=1", "--gateways=1", "--hosts=2") as cluster:
        yield cluster


def count_control_connections(pid: int) -> int:
    """Count the connections that the process itself has to a control node."""
    targets = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.add(os.readlink(path))
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    return sum(
        row[2].endswith(f":{CONTROL_PORT:04X}")
        and row[3] == TCP_ESTABLISHED
        and f"socket:[{row[9]}]" in targets
        for row in rows
    )


def list_instance_pids(cluster: Cluster, host: str) -> list[int]:
    services = cluster.run_json("service", "list")
    instances = (it for service in services for it in [service["holder"], *service["replicas"]])
    return [instance["pid"] for instance in instances if instance["host"] == host]


def wait_for_path(pids: list[int], is_direct: bool) -> None:
    def have_expected_path() -> bool:
        return all((count_control_connections(pid) > 0) == is_direct for pid in pids)

    wait_until(have_expected_path, f"is_direct={is_direct} in {pids}", TIMEOUT_S)


def create_replicated_ledger(cluster: Cluster, name: str, host: str) -> int:
    port = cluster.allocate_port()
    options = [f"--listen=tcp://0.0.0.0:{port}", f"--host={host}", "--replicas=1"]
    cluster.run_command("service", "create", name, *options, "--", *LEDGER_COMMAND)
    return port


def is_host_live(cluster: Cluster, agent: Node) -> bool:
    hosts = cluster.run_json("host", "list")
    return any(host["name"] == agent.name and host["is_live"] for host in hosts)


@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "paused"])
def test_instances_bypass_a_lost_agent_and_return_to_it(cluster: Cluster, is_killed: bool) -> None:
    agent, other_agent = cluster.agents
    for index in range(SERVICE_COUNT):
        cluster.create_service(f"ledger-{index}", "tcp")
    port = create_replicated_ledger(cluster, "replicated", other_agent.name)
    holder_pid = cluster.get_holder("replicated")["pid"]
    pids = list_instance_pids(cluster, agent.name)
    assert len(pids) > 1
    wait_for_path(pids, is_direct=False)

    with socket.create_connection((cluster.gateways[0].public_ip, port), TIMEOUT_S) as client:
        client.sendall(b"request\n")
        assert client.recv(200).startswith(b"1 ")
        if is_killed:
            agent.kill()
        else:
            os.kill(agent.pid, signal.SIGSTOP)
        try:
            # No agent reports a paused holder, so its replica must reach control by itself.
            os.kill(holder_pid, signal.SIGSTOP)
            client.sendall(b"request\n")
            assert client.recv(200).startswith(b"2 ")
            wait_for_path(pids, is_direct=True)
            wait_until(lambda: not is_host_live(cluster, agent), "a silent host", TIMEOUT_S)
        finally:
            if is_killed:
                cluster.restart_node(agent)
            else:
                os.kill(agent.pid, signal.SIGCONT)
        wait_for_path(pids, is_direct=False)
        client.sendall(b"request\n")
        assert client.recv(200).startswith(b"3 ")
    assert {service["generation"] for service in cluster.run_json("service", "list")} == {1}


def test_instances_bypass_an_agent_without_a_free_descriptor(cluster: Cluster) -> None:
    [agent, other_agent], [control_node] = cluster.agents, cluster.control_nodes
    port = create_replicated_ledger(cluster, "replicated", other_agent.name)
    holder_pid = cluster.get_holder("replicated")["pid"]
    replica_pids = wait_until(lambda: list_instance_pids(cluster, agent.name), "the replica")
    wait_for_path(replica_pids, is_direct=False)

    with socket.create_connection((cluster.gateways[0].public_ip, port), TIMEOUT_S) as client:
        client.sendall(b"request\n")
        assert client.recv(200).startswith(b"1 ")
        # The agent still answers its instances, but cannot replace its connections to control.
        hard_limit = resource.prlimit(agent.pid, resource.RLIMIT_NOFILE)[1]
        limits = resource.prlimit(agent.pid, resource.RLIMIT_NOFILE, (0, hard_limit))
        try:
            control_node.kill()
            cluster.restart_node(control_node)
            wait_for_path(replica_pids, is_direct=True)
            os.kill(holder_pid, signal.SIGKILL)
            client.sendall(b"request\n")
            assert client.recv(200).startswith(b"2 ")
        finally:
            resource.prlimit(agent.pid, resource.RLIMIT_NOFILE, limits)


def test_control_benchmark_survives_an_election_and_the_loss_of_a_zone(tmp_path: Path) -> None:
    # The timeouts keep a busy test machine from failing a gate.
    options = ["--services=30", "--duration=2", "--set=control.scheduler.node_timeout_ms=20000"]
    result = run_splice("bench", "control", *options, "--json", f"--directory={tmp_path}")
    report = json.loads(result.stdout)
    assert report["failed_gates"] == []
    assert report["failover"]["sample_count"] > 0
    assert report["write_pause_ms"] > 0
