"""A wrapper, a signal, a hang or a long error costs a service neither its replica nor its moves."""

import os
import signal
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import LEDGER_COMMAND, Cluster, run_dev_cluster, run_splice, wait_until
from forwarded_server import TIMEOUT_S, create_tcp_service, list_descendants
from node_maintenance import set_key
from shutdowns import build_counter_command, build_stop_arguments
from sidecar_commands import build_node_command, wrap_in_sidecar
from test_failover import SERVICE, create_service, get_protected_service, wait_for_protection
from test_takeover import connect_client, request_total


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_dev_cluster(tmp_path / "cluster", "--control-nodes=1", "--gateways=1") as running:
        yield running


def wrap_ledger(script: str) -> list[str]:
    return ["sh", "-c", script, "sh", *LEDGER_COMMAND]


def find_python_pid(cluster: Cluster) -> int:
    pids = list_descendants(cluster.get_holder(SERVICE)["pid"])
    return next(it for it in pids if "python" in Path(f"/proc/{it}/comm").read_text())


def request_count(client: socket.socket) -> int:
    client.sendall(b"count")
    return int(client.recv(100))


@pytest.mark.parametrize("script", ['"$@"; exit $?', 'until "$@"; do sleep 0.1; done'])
def test_each_kill_behind_a_wrapper_is_a_failover(cluster: Cluster, script: str) -> None:
    port = create_service(cluster, "tcp", command=wrap_ledger(script))["tcp"]
    with connect_client(cluster, port) as client:
        for expected in (1, 2):
            assert request_total(client) == expected
            holder = wait_for_protection(cluster)["holder"]
            os.kill(holder["pid"], signal.SIGKILL)
            cluster.wait_for_new_holder(SERVICE, holder)
        assert request_total(client) == 3


def test_killed_program_restarts_although_its_wrapper_runs(cluster: Cluster) -> None:
    _, port = create_tcp_service(cluster, "ledger", wrap_ledger('sleep 600 & "$@"; wait'))
    holder = cluster.get_holder("ledger")
    os.kill(holder["pid"], signal.SIGKILL)
    cluster.wait_for_new_holder("ledger", holder)
    with connect_client(cluster, port) as client:
        assert request_total(client) == 1


def test_each_sigterm_of_the_sidecars_child_is_a_failover(cluster: Cluster, tmp_path: Path) -> None:
    port = create_service(cluster, "tcp", command=build_counter_command(tmp_path))["tcp"]
    with connect_client(cluster, port) as client:
        for expected in (1, 2):
            assert request_count(client) == expected
            holder = wait_for_protection(cluster)["holder"]
            os.kill(find_python_pid(cluster), signal.SIGTERM)
            cluster.wait_for_new_holder(SERVICE, holder)
        assert request_count(client) == 3


def test_hung_child_keeps_its_replica_for_the_restart(cluster: Cluster, tmp_path: Path) -> None:
    port = create_service(cluster, "tcp", command=build_counter_command(tmp_path))["tcp"]
    with connect_client(cluster, port) as client:
        assert request_count(client) == 1
        os.kill(find_python_pid(cluster), signal.SIGSTOP)
        client.sendall(b"count")
        # That takes 10 s, and a checkpoint's timeout is 5 s.
        wait_until(lambda: cluster.run_json("service", "get", SERVICE)["is_hung"], "the hang", 60)
        assert get_protected_service(cluster)
        cluster.run_command("service", "restart", SERVICE)
        assert int(client.recv(100)) == 2


def test_long_error_aborts_its_move(cluster: Cluster, tmp_path: Path) -> None:
    library = build_node_command("dist/src/index.js")[1]
    (tmp_path / "service.mjs").write_text(
        f"""
import {{ existsSync }} from "node:fs";
import {{ serve }} from "{library}";
await serve(() => ({{
  snapshot: () => "",
  restore() {{ if (existsSync("{tmp_path}/fault")) throw new Error("schema ".repeat(20_000)); }},
}}));
"""
    )
    create_tcp_service(cluster, "game", wrap_in_sidecar(["node", str(tmp_path / "service.mjs")]))
    (tmp_path / "fault").touch()
    result = cluster.run_command("move", "game", f"--timeout={TIMEOUT_S}", check=False)
    assert "schema schema" in result.stderr
    (tmp_path / "fault").unlink()
    cluster.run_command("move", "game")


@pytest.mark.parametrize(("key", "value"), [("data_directory", "new"), ("max_instancez", 5)])
def test_shutdown_moves_services_after_a_refused_reload(
    cluster: Cluster, key: str, value: object
) -> None:
    cluster.create_service("ledger", "tcp")
    holder = cluster.get_holder("ledger")
    set_key(cluster.get_node(holder["host"]).config_file, key, value)
    run_splice(*build_stop_arguments(cluster, holder["host"]))
    assert cluster.get_holder("ledger")["host"] != holder["host"]
