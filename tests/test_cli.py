"""Operator commands against a running cluster."""

import json
import os
import shutil
import signal
import socket
import stat
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from cluster import (
    LEDGER_COMMAND,
    REPOSITORY_ROOT,
    SPLICE_BINARY,
    Cluster,
    is_process_running,
    run_splice,
    wait_until,
)

LEDGER = ["--", *LEDGER_COMMAND]


@pytest.fixture
def cluster(cluster: Cluster) -> Iterator[Cluster]:
    """A cluster without services, because these commands act on all of them."""
    yield cluster
    for service in cluster.run_json("service", "list"):
        cluster.run_command("service", "delete", service["name"])


def create_ledger(cluster: Cluster, name: str, *options: str) -> int:
    port = cluster.allocate_port()
    cluster.run_command(
        "service", "create", name, f"--listen=tcp://0.0.0.0:{port}", *options, *LEDGER
    )
    return port


def get_holders(cluster: Cluster) -> dict[str, Any]:
    return {service["name"]: service["holder"] for service in cluster.run_json("service", "list")}


def assert_fails(cluster: Cluster, expected_message: str, *arguments: str) -> str:
    """Return the stdout of a command that must fail with `expected_message`."""
    result = cluster.run_command(*arguments, check=False)
    assert result.returncode != 0
    assert expected_message in result.stderr
    return result.stdout


def test_created_service_accepts_clients_on_every_gateway_at_once(cluster: Cluster) -> None:
    port = create_ledger(cluster, "a")
    for gateway in cluster.gateways:
        with socket.create_connection((gateway.public_ip, port), 10) as client:
            client.sendall(b"hello\n")
            assert client.recv(100).endswith(b" hello\n")


def test_move_returns_after_the_old_process_has_exited(cluster: Cluster) -> None:
    create_ledger(cluster, "a", "--host=host-1")
    move = cluster.run_json("move", "a", "--to", "host-3")
    assert (move["outcome"], move["source"]["host"]) == ("completed", "host-1")
    assert not is_process_running(move["source"]["pid"])
    assert get_holders(cluster)["a"] == move["target"]
    assert move["target"]["host"] == "host-3"

    target = cluster.run_json("readdress", "a")["target"]
    assert target["pid"] == move["target"]["pid"]
    assert target["private_address"] != move["target"]["private_address"]
    actions = [entry["action"] for entry in cluster.run_json("audit", "--limit=2")]
    assert actions == ["move service a to host host-3", "readdress service a"]


def test_refusals_give_the_reason_and_one_json_document(cluster: Cluster) -> None:
    listen = f"--listen=tcp://0.0.0.0:{create_ledger(cluster, 'a')}"
    for arguments, code, message in [
        (["move", "b"], "not_found", "service b does not exist"),
        (["move", "a", "--to=nowhere"], "not_found", "host nowhere does not exist"),
        (["service", "create", "b", listen, *LEDGER], "conflict", "conflicts with service a"),
        (["service", "delete", "a", "--expected-version=1"], "version_mismatch", "current version"),
        (["reshuffle", "--concurrency=0"], "invalid_request", "max_concurrent_moves is 0"),
    ]:
        assert json.loads(assert_fails(cluster, message, "--json", *arguments))["code"] == code
    assert_fails(
        cluster, "x has no gateway", "service", "create", "b", "--group=x", listen, *LEDGER
    )
    assert_fails(cluster, "ASCII letters", "service", "get", "../status")
    assert_fails(cluster, "the scheme must be", "service", "create", "b", "--listen=x://", *LEDGER)


def test_broken_command_is_reported_and_leaves_no_service(cluster: Cluster) -> None:
    listen = f"--listen=tcp://0.0.0.0:{cluster.allocate_port()}"
    assert_fails(
        cluster, "no-such-program", "service", "create", "a", listen, "--", "no-such-program"
    )
    assert cluster.run_json("service", "list") == []


def test_occupied_public_port_is_reported_and_can_be_corrected(cluster: Cluster) -> None:
    port = cluster.allocate_port()
    with socket.create_server((cluster.gateways[1].public_ip, port)):
        listen = f"--listen=tcp://0.0.0.0:{port}"
        assert_fails(cluster, "gateway-2: cannot bind", "service", "create", "a", listen, *LEDGER)
        listen = f"--listen=tcp://0.0.0.0:{cluster.allocate_port()}"
        cluster.run_command("service", "update", "a", listen)


def test_updated_environment_applies_from_the_next_move(cluster: Cluster) -> None:
    create_ledger(cluster, "a", "--env=RELEASE=1")
    cluster.run_command("service", "update", "a", "--env=RELEASE=2")
    pid = cluster.run_json("move", "a")["target"]["pid"]
    assert b"RELEASE=2" in Path(f"/proc/{pid}/environ").read_bytes().split(b"\0")


def test_reshuffle_moves_only_the_selection(cluster: Cluster) -> None:
    create_ledger(cluster, "a", "--label=tier=game")
    create_ledger(cluster, "b")
    before = get_holders(cluster)
    assert len(cluster.run_json("reshuffle", "--dry-run")["moves"]) == 2
    assert cluster.run_json("reshuffle", "--label=tier=game")["completed_count"] == 1
    after = get_holders(cluster)
    assert after["a"]["host"] != before["a"]["host"]
    assert after["b"] == before["b"]


def test_policy_recurs_until_it_is_disabled(cluster: Cluster) -> None:
    create_ledger(cluster, "a")
    pid = get_holders(cluster)["a"]["pid"]
    cluster.run_command("reshuffle", "policy", "--interval=0.2", "--mode=readdress")
    wait_until(lambda: cluster.run_json("service", "get", "a")["epoch"] > 3, "three rounds")
    assert cluster.run_json("reshuffle", "policy", "--disable")["policy"] is None
    assert get_holders(cluster)["a"]["pid"] == pid


def test_evacuated_host_stays_empty_until_it_is_uncordoned(cluster: Cluster) -> None:
    for name in "abc":
        create_ledger(cluster, name, "--host=host-1")
    assert "3 of 3" in cluster.run_command("host", "evacuate", "host-1", "--dry-run").stdout
    assert cluster.run_json("host", "evacuate", "host-1", "--concurrency=1")["completed_count"] == 3
    assert cluster.run_json("host", "list")[0]["instance_count"] == 0
    assert_fails(cluster, "host host-1 is cordoned", "move", "a", "--to=host-1")
    cluster.run_command("host", "uncordon", "host-1")
    cluster.run_command("move", "a", "--to=host-1")


def test_timeout_names_the_wait_and_sigint_cancels(cluster: Cluster) -> None:
    create_ledger(cluster, "a")
    assert_fails(cluster, "operation cancel", "reshuffle", "--spread=9999999", "--timeout=1")
    operation_id = cluster.run_json("status")["operations"][0]["operation_id"]
    assert cluster.run_json("operation", "cancel", str(operation_id))["cancelled_count"] == 1

    holder = get_holders(cluster)["a"]
    os.kill(holder["pid"], signal.SIGSTOP)
    with subprocess.Popen(
        [SPLICE_BINARY, "move", "a", "--config", cluster.operator_config]
    ) as move:
        wait_until(lambda: "to release or abort" in cluster.run_command("status").stdout, "a grant")
        move.send_signal(signal.SIGINT)
    assert move.returncode == 1
    os.kill(holder["pid"], signal.SIGCONT)
    wait_until(lambda: not cluster.run_json("status")["moves"], "the end of the move")
    # The source may read the grant and release before it reads the cancellation.
    [record] = cluster.run_json("moves", "list", "--limit=1")
    expected_holder = {"cancelled": holder, "completed": record["target"]}[record["outcome"]]
    assert get_holders(cluster)["a"] == expected_holder


def test_restart_replaces_a_hung_holder(cluster: Cluster) -> None:
    create_ledger(cluster, "a")
    pid = get_holders(cluster)["a"]["pid"]
    os.kill(pid, signal.SIGSTOP)
    assert cluster.run_json("service", "restart", "a")["generation"] == 2
    wait_until(lambda: not is_process_running(pid), "the hung process to be killed")


def test_drain_waits_for_the_last_connection(cluster: Cluster) -> None:
    def count_connections() -> Any:
        return cluster.run_json("gateway", "list")[0]["load"]["connection_count"]

    gateway = cluster.gateways[0]
    with socket.create_connection((gateway.public_ip, create_ledger(cluster, "a")), 10) as client:
        client.sendall(b"first\n")
        assert client.recv(100).startswith(b"1 ")
        wait_until(lambda: count_connections() == 1, "a heartbeat with the connection")
        assert_fails(cluster, "1 connections", "gateway", "drain", gateway.name, "--timeout=1.5")
        cluster.run_command("move", "a")
        client.sendall(b"second\n")
        assert client.recv(100).startswith(b"2 ")
    assert cluster.run_json("gateway", "drain", gateway.name)["load"]["connection_count"] == 0
    assert not cluster.run_json("gateway", "uncordon", gateway.name)["is_draining"]


def test_restore_recreates_a_deleted_service(cluster: Cluster, tmp_path: Path) -> None:
    create_ledger(cluster, "a")
    backup_file = tmp_path / "backup"
    cluster.run_command("backup", str(backup_file))
    assert stat.S_IMODE(backup_file.stat().st_mode) == 0o600
    cluster.run_command("move", "a")
    before = cluster.run_json("service", "get", "a")
    cluster.run_command("service", "delete", "a")
    cluster.run_command("restore", str(backup_file))
    after = cluster.run_json("service", "get", "a")
    assert all(after[field] > before[field] for field in ("version", "generation", "epoch"))

    backup_file.write_bytes(backup_file.read_bytes()[:-1])
    assert_fails(cluster, "truncated or corrupt", "restore", str(backup_file))


def test_dev_cluster_finds_its_own_binary_by_name(cluster: Cluster) -> None:
    cluster.create_service("a", "tcp", command=[Path(SPLICE_BINARY).name, "example", "ledger"])


def test_operation_started_without_waiting_can_be_followed(cluster: Cluster) -> None:
    create_ledger(cluster, "a")
    operation_id = str(cluster.run_json("reshuffle", "--no-wait")["operation_id"])
    operation = cluster.run_json("operation", "wait", operation_id)
    assert operation["completed_count"] == 1
    assert operation == cluster.run_json("operation", "get", operation_id)
    assert operation in cluster.run_json("operation", "list")
    [move] = cluster.run_json("moves", "list", "--operation", operation_id)
    assert move == cluster.run_json("moves", "get", str(move["move_id"]))
    assert_fails(cluster, "not cancelled", "moves", "cancel", str(move["move_id"]))


def test_queued_move_of_an_external_service_can_be_cancelled(cluster: Cluster) -> None:
    listen = f"--listen=tcp://0.0.0.0:{cluster.allocate_port()}"
    assert cluster.run_json("service", "create", "a", listen, "--external")["holder"] is None
    move_id = str(cluster.run_json("move", "a", "--no-wait")["move_id"])
    assert cluster.run_json("moves", "cancel", move_id)["outcome"] == "cancelled"


def test_nodes_of_each_role_can_be_removed(isolated_cluster: Cluster) -> None:
    cluster = isolated_cluster
    assert_fails(cluster, "control-9 is not a member", "member", "remove", "control-9")
    for role, name in [("host", "host-1"), ("gateway", "gateway-1"), ("member", "control-3")]:
        cluster.get_node(name).kill()
        cluster.run_command(role, "remove", name)
        assert name not in [node["name"] for node in cluster.run_json(role, "list")]

    node = cluster.get_node("control-3")
    shutil.rmtree(node.data_directory)
    cluster.reissue_key(node)
    cluster.restart_node(node)
    add = ["member", "add", node.name, f"{node.ip}:7400"]
    wait_until(lambda: cluster.run_command(*add, check=False).returncode == 0, "the addition")
    assert [member["is_voter"] for member in cluster.run_json("member", "list")] == [True] * 3

    cluster.run_command("host", "cordon", "host-2")
    create_ledger(cluster, "a")
    assert get_holders(cluster)["a"]["host"] == "host-3"


def test_commands_without_a_cluster() -> None:
    assert "evacuate" in run_splice("completions", "bash").stdout
    assert "/v1/moves" in json.loads(run_splice("openapi").stdout)["paths"]
    result = run_splice("--config=/nonexistent.toml", "status", "--json", check=False)
    assert result.returncode == 1
    assert "/nonexistent.toml" in json.loads(result.stdout)["message"]
    assert "/nonexistent.toml" in result.stderr


def test_cargo_run_selects_the_splice_binary() -> None:
    command = ["cargo", "metadata", "--no-deps", "--format-version=1"]
    packages = json.loads(subprocess.check_output(command, cwd=REPOSITORY_ROOT))["packages"]
    assert [package["default_run"] for package in packages if package["default_run"]] == ["splice"]


@pytest.mark.parametrize("arguments", [["--json", "move"], ["service", "lsit", "--json"]])
def test_malformed_command_line_gives_one_json_document(arguments: list[str]) -> None:
    result = run_splice(*arguments, check=False)
    assert result.returncode == 2
    assert json.loads(result.stdout) == {"code": None, "message": result.stderr.strip()}
