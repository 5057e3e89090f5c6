"""The host agent: restarts, supervision and start failures."""

import os
import shutil
import signal
import socket
from pathlib import Path

import pytest

from cluster import SPLICE_BINARY, Cluster, Node, is_process_running, run_splice, wait_until


def count_instances(agent: Node) -> float | None:
    try:
        return agent.read_metrics()["splice_agent_instances"]
    except OSError:
        return None


@pytest.mark.parametrize("redirection", ["", "</dev/null >/dev/null 2>&1"], ids=["plain", "null"])
def test_restarted_agent_adopts_its_instance(isolated_cluster: Cluster, redirection: str) -> None:
    cluster = isolated_cluster
    command = ["sh", "-c", f'exec "$0" example ledger {redirection}', SPLICE_BINARY]
    port = cluster.create_service("ledger", "tcp", command=command)["tcp"]
    with socket.create_connection((cluster.gateways[0].public_ip, port), 30) as client:
        for sequence, is_disk_lost in enumerate([False, True], 1):
            holder = cluster.get_holder("ledger")
            agent = cluster.get_node(holder["host"])
            agent.kill()
            if is_disk_lost:
                shutil.rmtree(agent.data_directory)
            cluster.restart_node(agent)
            wait_until(lambda: count_instances(agent) == 1, "the adoption")  # noqa: B023
            assert cluster.get_holder("ledger") == holder

            cluster.run_command("move", "ledger")
            client.sendall(b"request\n")
            assert client.recv(1000).startswith(b"%d " % sequence)
            wait_until(lambda: count_instances(agent) == 0, "the exit")  # noqa: B023

    holder = cluster.get_holder("ledger")
    agent = cluster.get_node(holder["host"])
    agent.kill()
    os.kill(holder["pid"], signal.SIGKILL)
    cluster.restart_node(agent)
    cluster.wait_for_new_holder("ledger", holder)
    directory = Path(agent.data_directory, "instances", holder["instance_id"])
    wait_until(lambda: not directory.exists(), "the removal of the launch file")


def test_instance_does_not_outlive_its_wrapper_or_its_service(cluster: Cluster) -> None:
    cluster.create_service(
        "wrapped", "tcp", command=["sh", "-c", '"$0" example ledger; :', SPLICE_BINARY]
    )
    first = cluster.get_holder("wrapped")
    os.kill(os.getpgid(first["pid"]), signal.SIGKILL)
    second = cluster.wait_for_new_holder("wrapped", first)
    assert not is_process_running(first["pid"])

    os.killpg(os.getpgid(second["pid"]), signal.SIGSTOP)
    cluster.run_command("service", "delete", "wrapped")
    wait_until(lambda: not is_process_running(second["pid"]), "the paused instance to be killed")


def test_start_failure_is_reported_with_its_reason(cluster: Cluster) -> None:
    for name, command, reasons in [
        ("missing", ["/missing"], ["/missing", "No such file"]),
        ("failing", ["sh", "-c", "echo bad setting >&2; exit 3"], ["status: 3", "bad setting"]),
    ]:
        listen = f"--listen=tcp://0.0.0.0:{cluster.allocate_port()}"
        result = cluster.run_command("service", "create", name, listen, "--", *command, check=False)
        cluster.run_command("service", "delete", name, check=False)
        assert result.returncode != 0
        assert all(reason in result.stderr for reason in reasons), result.stderr


def test_second_agent_on_a_data_directory_is_refused(cluster: Cluster) -> None:
    config = f"--config={cluster.agents[0].config_file}"
    run_splice("agent", config, "--check")
    assert "another agent" in run_splice("agent", config, check=False).stderr


def test_check_rejects_an_invalid_failure_domain(tmp_path: Path) -> None:
    config_file = tmp_path / "agent.toml"
    config_file.write_text(
        'control_addresses = ["127.0.0.1:1"]\nmetrics_address = "127.0.0.1:2"\n'
        'pool = "127.0.0.1:3-4"\nfailure_domain = "rack 1"'
    )
    result = run_splice("agent", f"--config={config_file}", "--check", check=False)
    assert 'failure domain name "rack 1"' in result.stderr
