"""`splice dev` and `splice init`."""

import contextlib
import fcntl
import json
import shutil
import socket
import subprocess
import time
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from cluster import (
    LEDGER_COMMAND,
    SPLICE_BINARY,
    Cluster,
    is_process_running,
    run_dev_cluster,
    run_splice,
    wait_until,
)

SMALL_CLUSTER = ["--control-nodes=1", "--gateways=1", "--hosts=1"]
CONTROL_PORT = 7400


def get_holder_pid(cluster: Cluster) -> int:
    """Return the process id of the holder of the service `a`, or 0 if it has none."""
    holder = cluster.get_holder("a")
    return int(holder["pid"]) if holder else 0


def test_dev_stops_restarted_nodes_and_instances_and_resumes_later(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path, *SMALL_CLUSTER) as cluster:
        cluster.create_service("a", "tcp")
        pids = [get_holder_pid(cluster), *(node.pid for node in cluster.nodes)]
        cluster.agents[0].kill()
        restarted_agent = subprocess.Popen(cluster.agents[0].command)
        second_start = run_splice("dev", f"--directory={tmp_path}", check=False)
        assert "already running" in second_start.stderr
        assert is_process_running(pids[0])

    assert restarted_agent.wait(30) != 0
    assert not any(map(is_process_running, pids))
    with run_dev_cluster(tmp_path, *SMALL_CLUSTER) as cluster:
        wait_until(lambda: is_process_running(get_holder_pid(cluster)), "a new instance")


def test_killing_dev_stops_its_cluster(tmp_path: Path) -> None:
    with subprocess.Popen([SPLICE_BINARY, "dev", "--directory", tmp_path, *SMALL_CLUSTER]) as dev:
        try:
            wait_until((tmp_path / "cluster.json").exists, "cluster.json")
            pids = [node.pid for node in Cluster(tmp_path).nodes]
        finally:
            dev.kill()

    wait_until(lambda: not any(map(is_process_running, pids)), "the nodes to exit")


def test_restarted_nodes_wait_for_their_predecessors_descriptors(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path, *SMALL_CLUSTER) as cluster:
        for node in cluster.nodes:
            node.kill()
        agent, lock_path = cluster.agents[0], f"{cluster.gateways[0].data_directory}/gateway.lock"
        addresses = [(agent.ip, urlsplit(agent.metrics_url).port)]
        addresses.append((cluster.control_nodes[0].ip, CONTROL_PORT))
        with contextlib.ExitStack() as stack:
            fcntl.flock(stack.enter_context(open(lock_path)), fcntl.LOCK_EX)
            for address in addresses:
                # The killed process may still hold it, which serves the same purpose.
                with contextlib.suppress(OSError):
                    stack.enter_context(socket.create_server(address))
            for node in cluster.nodes:
                cluster.restart_node(node)
            time.sleep(0.3)
        for node in cluster.nodes:
            wait_until(node.is_ready, f"{node.name} to be ready")


def test_init_writes_relocatable_nodes_and_adds_one_later(tmp_path: Path) -> None:
    directory = tmp_path / "cluster"
    init = ["init", f"--directory={directory}", "--control=127.8.0.1", "--gateway=127.8.0.1"]
    init += ["--set=control.mark_directory=run"]
    operator_options = [f"--config={directory}/operator/operator.toml", "--json"]

    with contextlib.ExitStack() as stack:

        def start_node(name: str, role: str) -> None:
            copy = shutil.copytree(directory / "nodes" / name, tmp_path / name)
            command = [role, f"--config={copy}/{role}.toml"]
            run_splice(*command, "--check")
            stack.callback(stack.enter_context(subprocess.Popen([SPLICE_BINARY, *command])).kill)

        run_splice(*init)
        start_node("control-1", "control")
        start_node("gateway-1", "gateway")
        assert "kept 2" in run_splice(*init, "--host=127.8.0.2").stdout
        assert "original order" in run_splice(*init, "--host=127.8.0.3", check=False).stderr
        start_node("host-1", "agent")

        service = ["a", "--listen=tcp://127.8.0.1:10000", "--", *LEDGER_COMMAND]
        created = json.loads(run_splice("service", "create", *operator_options, *service).stdout)
        run_splice("service", "delete", *operator_options, "a")
        wait_until(lambda: not is_process_running(created["holder"]["pid"]), "the instance to exit")

    assert created["holder"]["private_address"].startswith("127.8.0.2:")
    assert not list(directory.glob("nodes/*/root*"))
    shutil.rmtree(directory / "authority")
    assert "root.pem is missing" in run_splice(*init, check=False).stderr


def test_repeated_commands_update_only_unedited_operator_files(tmp_path: Path) -> None:
    init = ["init", f"--directory={tmp_path}"]
    issue = ["key", "issue", "viewer/bob", f"--directory={tmp_path}"]
    files = [tmp_path / "operator/operator.toml", tmp_path / "users/viewer-bob/operator.toml"]
    run_splice(*init, "--control=127.8.1.1")
    run_splice(*issue)
    run_splice(*init, "--control=127.8.1.1,127.8.1.2")
    run_splice(*issue)
    assert all("127.8.1.2:7400" in file.read_text() for file in files)

    edits = {
        file: f'control_addresses = ["127.8.1.9:{port}"]\n' for port, file in enumerate(files, 1)
    }
    for file, text in edits.items():
        file.write_text(text)
    for arguments in [[*init, "--control=127.8.1.1,127.8.1.2,127.8.1.3"], issue] * 2:
        assert "operator.toml.generated" in run_splice(*arguments).stderr
    assert {file: file.read_text() for file in files} == edits


@pytest.mark.parametrize(
    ("setting", "expected"),
    [
        ("gateway.buffer_mb=512", "buffer_mb"),
        ("gateway.group=eu west", "eu west"),
        ("agent.failure_domain=rack one", "rack one"),
        ("control.election_timeout_ms=1", "election_timeout_ms"),
    ],
)
def test_init_writes_nothing_for_a_setting_that_a_node_refuses(
    tmp_path: Path, setting: str, expected: str
) -> None:
    result = run_splice("init", f"--directory={tmp_path}", f"--set={setting}", check=False)
    assert result.returncode == 1
    assert expected in result.stderr
    assert not list(tmp_path.iterdir())


def test_init_adds_a_control_node_to_an_operator_file_without_a_copy(tmp_path: Path) -> None:
    run_splice("init", f"--directory={tmp_path}", "--control=127.8.1.1")
    (tmp_path / "operator/operator.toml.generated").unlink()
    run_splice("init", f"--directory={tmp_path}", "--control=127.8.1.1,127.8.1.2")
    assert "127.8.1.2:7400" in (tmp_path / "operator/operator.toml").read_text()


@pytest.mark.parametrize(
    ("address", "expected"), [("127.8.1.1", "127.8.1.2:7400"), ("localhost", "localhost:7400")]
)
def test_init_replaces_every_control_node_in_an_unedited_operator_file_without_a_copy(
    tmp_path: Path, address: str, expected: str
) -> None:
    run_splice("init", f"--directory={tmp_path}", "--control=127.8.1.1")
    config_file = tmp_path / "operator/operator.toml"
    config_file.write_text(config_file.read_text().replace("127.8.1.1", address))
    (tmp_path / "operator/operator.toml.generated").unlink()
    shutil.rmtree(tmp_path / "nodes/control-1")
    run_splice("init", f"--directory={tmp_path}", "--control=127.8.1.2")
    assert expected in config_file.read_text()


def test_init_replaces_one_control_node_in_an_operator_file_without_a_copy(tmp_path: Path) -> None:
    run_splice("init", f"--directory={tmp_path}", "--control=127.8.1.1,127.8.1.2,127.8.1.3")
    (tmp_path / "operator/operator.toml.generated").unlink()
    shutil.rmtree(tmp_path / "nodes/control-1")
    run_splice("init", f"--directory={tmp_path}", "--control=127.8.2.1,127.8.1.2,127.8.1.3")
    assert "127.8.2.1:7400" in (tmp_path / "operator/operator.toml").read_text()
