"""Replicas keep a finish, and cost a healthy holder neither its role nor repeated stalls."""

import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from websockets.sync.client import ClientConnection, connect

from cluster import SPLICE_BINARY, Cluster, run_dev_cluster, wait_until
from lab import run_lab
from test_failover import SERVICE, create_service, send_signal, wait_for_protection
from test_recovery import LedgerClient
from test_sidecar_replicas import build_test_command

TIMEOUT_S = 30
WORKER_COMMAND = [str(Path(SPLICE_BINARY).parent / "examples/worker_thread")]


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_dev_cluster(tmp_path / "cluster", "--control-nodes=1") as running_cluster:
        yield running_cluster


def connect_client(cluster: Cluster, port: int) -> ClientConnection:
    address = cluster.gateways[0].public_ip
    return connect(f"ws://{address}:{port}", proxy=None, open_timeout=TIMEOUT_S, ping_interval=None)


def create_expression_service(cluster: Cluster) -> int:
    return create_service(cluster, "ws", command=build_test_command("library_service.py"))["ws"]


@contextmanager
def pause_control(cluster: Cluster) -> Iterator[None]:
    pids = [cluster.get_leader().pid]
    send_signal(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(pids, signal.SIGCONT)


def wait_for_removal(cluster: Cluster) -> None:
    wait_until(lambda: cluster.run_json("service", "list") == [], "the service's removal")


def test_finish_needs_no_quorum(cluster: Cluster) -> None:
    with (
        connect_client(cluster, create_expression_service(cluster)) as client,
        pause_control(cluster),
    ):
        client.send("context.send(stream, 'result'), context.finish_service()")
        assert client.recv(TIMEOUT_S) == "result"
        assert (list(client), client.close_code) == ([], 1000)
    wait_for_removal(cluster)


def test_replica_delivers_the_output_of_a_finished_holder(cluster: Cluster) -> None:
    with connect_client(cluster, create_expression_service(cluster)) as client:
        client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        holder = wait_for_protection(cluster)["holder"]
        client.send(
            "[context.send(stream, bytes([index]) * 25000) for index in range(140)],"
            "context.finish_service()"
        )
        assert client.recv(TIMEOUT_S) == bytes(25000)
        send_signal([holder["pid"]], signal.SIGKILL)
        assert list(client) == [bytes([index]) * 25000 for index in range(1, 140)]
        assert client.close_code == 1000
    wait_for_removal(cluster)


def kill_finishing_holder(cluster: Cluster, result_file: Path, message: str) -> None:
    """Check that the client gets the whole output of match_service.py."""
    command = [*build_test_command("match_service.py"), str(result_file)]
    with connect_client(cluster, create_service(cluster, "ws", command=command)["ws"]) as client:
        client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        holder = wait_for_protection(cluster)["holder"]
        client.send(message)
        client.recv(TIMEOUT_S)
        send_signal([holder["pid"]], signal.SIGKILL)
        assert (len(list(client)), client.close_code) == (139, 1000)
    wait_for_removal(cluster)


def test_replica_runs_the_last_handlers(cluster: Cluster, tmp_path: Path) -> None:
    kill_finishing_holder(cluster, tmp_path / "result", "won")
    assert (tmp_path / "result").read_text() == "won closed finished"


@pytest.mark.parametrize(
    ("fault", "expected"), [("snapshot", "snapshot closed finished"), ("hang", "hang finished")]
)
def test_holder_runs_the_last_handlers_if_the_replica_gets_no_state(
    cluster: Cluster, tmp_path: Path, fault: str, expected: str
) -> None:
    kill_finishing_holder(cluster, tmp_path / "result", fault)
    assert (tmp_path / "result").read_text() == expected


@pytest.mark.parametrize("fault", ["restore", "exit"])
def test_last_output_needs_no_state(cluster: Cluster, tmp_path: Path, fault: str) -> None:
    result_file = tmp_path / "result"
    kill_finishing_holder(cluster, result_file, fault)
    assert not result_file.exists() or result_file.read_text().startswith(fault)


def test_promoted_replica_reports_a_finish_that_only_it_knows(cluster: Cluster) -> None:
    with connect_client(cluster, create_expression_service(cluster)) as client:
        holder, control = wait_for_protection(cluster)["holder"], cluster.get_leader()
        control.kill()
        client.send("context.send(stream, 'result'), context.finish_service()")
        assert list(client) == ["result"]
    for node in [cluster.get_node(holder["host"]), *cluster.gateways]:
        node.kill()
    send_signal([holder["pid"]], signal.SIGKILL)
    for node in [control, *cluster.gateways]:
        cluster.restart_node(node)
    wait_until(
        lambda: f"finish service {SERVICE}" in cluster.run_command("audit", check=False).stdout,
        "control to record the finish",
    )


def test_overdue_checkpoint_completes_without_a_quorum(cluster: Cluster) -> None:
    port = create_service(cluster, "ws", command=WORKER_COMMAND)["ws"]
    with connect_client(cluster, port) as client, pause_control(cluster):
        client.send("4000")
        assert [client.recv(TIMEOUT_S), client.recv(TIMEOUT_S)] == ["started", "1"]


def assert_next_replica_waits(cluster: Cluster, port: int, endless_request: str) -> None:
    """Check that the next replica starts no checkpoint, which would drop it too."""

    def list_replica_ids() -> list[str]:
        replicas = cluster.run_json("service", "get", SERVICE)["replicas"]
        return [it["instance_id"] for it in replicas if it["state"] == "syncing"]

    with connect_client(cluster, port) as client:
        client.send(endless_request)
        expected_ids = wait_until(lambda: list_replica_ids() or None, "the next replica")
        time.sleep(6)
        assert list_replica_ids() == expected_ids
        with connect_client(cluster, port) as other_client:
            assert other_client.ping().wait(TIMEOUT_S)


def test_long_hold_stalls_clients_once(cluster: Cluster) -> None:
    port = create_service(cluster, "ws", command=WORKER_COMMAND)["ws"]
    assert_next_replica_waits(cluster, port, "600000")


def test_long_handler_stalls_clients_once(cluster: Cluster) -> None:
    assert_next_replica_waits(cluster, create_expression_service(cluster), "increment_count(600)")


@pytest.mark.parametrize("role", ["holder", "replica"])
def test_instance_that_reaches_only_control_loses(tmp_path: Path, role: str) -> None:
    with run_lab(tmp_path) as lab:
        client = LedgerClient(lab, create_service(lab, "tcp")["tcp"])
        service = wait_for_protection(lab)
        host = (service["holder"] if role == "holder" else service["replicas"][0])["host"]
        lab.add_partition(f"--from={host}", "--to=gateway,agent")
        client.verify_request()
        assert lab.get_holder(SERVICE)["host"] != host


def test_holder_that_cannot_send_loses_despite_its_input(tmp_path: Path) -> None:
    with run_lab(tmp_path) as lab:
        port = create_service(lab, "tcp")["tcp"]
        with socket.create_connection((lab.gateways[0].public_ip, port), TIMEOUT_S) as client:
            client.sendall(b"request\n")
            assert client.recv(200).startswith(b"1 ")
            host = wait_for_protection(lab)["holder"]["host"]
            lab.add_partition(f"--from={host}", "--to=gateway,agent", "--one-way")

            def send_and_get_outcome() -> str | None:
                client.sendall(b"request\n")
                service = lab.run_json("service", "get", SERVICE)
                if service["holder"]["host"] != host:
                    return "promoted"
                return "dropped" if service.get("unprotected_reason") else None

            assert wait_until(send_and_get_outcome, "control's decision") == "promoted"
            assert client.recv(200).startswith(b"2 ")


def test_holder_whose_packets_are_rejected_loses(tmp_path: Path) -> None:
    with run_lab(tmp_path) as lab:
        client = LedgerClient(lab, create_service(lab, "tcp")["tcp"])
        host = wait_for_protection(lab)["holder"]["host"]
        nodes = lab.manifest["nodes"]
        control_ips = ",".join(node["ip"] for node in nodes if node["role"] == "control")
        selector = f"oifname private ip daddr != {{ {control_ips} }}"
        script = f"""table inet isolation {{
            chain output {{
                type filter hook output priority 0
                {selector} meta l4proto tcp reject with tcp reset
                {selector} reject
            }}
        }}"""
        with lab.enter_namespace(host):
            subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
        client.verify_request()
        assert lab.get_holder(SERVICE)["host"] != host


def test_holder_without_links_beats_a_replica_that_it_cannot_reach(tmp_path: Path) -> None:
    with run_lab(tmp_path) as lab:
        create_service(lab, "tcp")
        service = wait_for_protection(lab)
        holder, replica = service["holder"], service["replicas"][0]
        lab.add_partition(f"--from={holder['host']}", f"--to={replica['host']}")

        def is_replica_gone() -> bool:
            replicas = lab.run_json("service", "get", SERVICE)["replicas"]
            return all(it["instance_id"] != replica["instance_id"] for it in replicas)

        wait_until(is_replica_gone, "control's decision")
        assert lab.get_holder(SERVICE) == holder
