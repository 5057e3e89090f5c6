"""Preferred gateways on a running cluster: endpoints, their reassignment, and balanced load."""

import contextlib
import json
import socket
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from websockets.sync.client import connect

from cluster import LEDGER_COMMAND, Cluster, run_dev_cluster, run_splice, wait_until

GATEWAY_COUNT = 8
WORKLOAD = """
name = "steered"
seed = 1
[profile.echo]
protocols = { tcp = 1 }
flows = [{ kind = "echo", arrival = "periodic", per_s = 10, bytes = 64 }]
[small]
ramp_s = 1
duration_s = 3
drain_s = 2
gateways = 6
hosts = 2
control_nodes = 1
services = 1
connections = 24
groups = [{ name = "all", profile = "echo", services = 1, connections = 24 }]
moves = [{ at_s = 1, select = "all", deadline_s = 10 }]
"""


@pytest.fixture
def wide_cluster(tmp_path: Path) -> Iterator[Cluster]:
    options = [f"--gateways={GATEWAY_COUNT}", "--hosts=2", "--control-nodes=1"]
    with run_dev_cluster(tmp_path / "cluster", *options, "--set=gateway.worker_count=1") as cluster:
        yield cluster


def list_gateways(cluster: Cluster, service: str) -> list[Any]:
    return list(json.loads(cluster.call_api(f"/v1/services/{service}/endpoints"))["gateways"])


def list_names(cluster: Cluster, service: str) -> list[str]:
    return [gateway["name"] for gateway in list_gateways(cluster, service)]


def get_load(cluster: Cluster, service: str) -> Any:
    loads = json.loads(cluster.call_api("/v1/service-loads"))
    return next(load for load in loads if load["service"] == service)


def send_request(connection: socket.socket) -> int:
    """Return the sequence number of the ledger's reply."""
    connection.sendall(b"request\n")
    return int(connection.recv(1024).split()[0])


def test_created_match_is_reachable_at_each_returned_url(wide_cluster: Cluster) -> None:
    port = wide_cluster.allocate_port()
    for name in ["match-1", "match-2"]:
        listen = f"--listen=ws://0.0.0.0:{port}/{name}?server_name=play.test"
        arguments = ["service", "create", name, listen, "--json", "--"]
        created = wide_cluster.run_command(*arguments, *LEDGER_COMMAND)
        endpoints = json.loads(created.stdout)["endpoints"]
        assert endpoints == wide_cluster.run_json("service", "endpoints", name)
        assert len({gateway["name"] for gateway in endpoints["gateways"]}) == 4
        for gateway in endpoints["gateways"]:
            ip = wide_cluster.get_node(gateway["name"]).public_ip
            url = f"ws://via--{gateway['name']}.play.test:{port}/{name}"
            assert (gateway["public_ips"], gateway["urls"]) == ([ip], [url])
            with connect(url, sock=socket.create_connection((ip, port)), proxy=None) as client:
                client.send("request")
                assert client.recv(30).split()[3] == name

    listen = f"--listen=tcp://0.0.0.0:{wide_cluster.allocate_port()}"
    response = wide_cluster.run_json("service", "create", "external", "--external", listen)
    assert response["endpoints"]["gateways"] == list_gateways(wide_cluster, "external")


def test_drain_and_crash_change_the_endpoints_and_a_move_does_not(wide_cluster: Cluster) -> None:
    port = wide_cluster.create_service("chat", "tcp")["tcp"]
    original = list_names(wide_cluster, "chat")
    drained, crashed = map(wide_cluster.get_node, original[:2])
    with socket.create_connection((drained.public_ip, port), 30) as connection:
        assert send_request(connection) == 1
        wide_cluster.run_command("move", "chat")
        assert list_names(wide_cluster, "chat") == original

        wide_cluster.run_command("gateway", "drain", drained.name, "--no-wait")
        assert drained.name not in list_names(wide_cluster, "chat")
        crashed.kill()
        wait_until(lambda: crashed.name not in list_names(wide_cluster, "chat"), "a substitute")
        current = set(list_names(wide_cluster, "chat"))
        assert len(current) == 4
        assert current & set(original) == set(original[2:])
        assert send_request(connection) == 2

    wide_cluster.restart_node(crashed)
    wait_until(lambda: crashed.name in list_names(wide_cluster, "chat"), "the gateway's return")


def test_skewed_clients_load_the_gateways_evenly(wide_cluster: Cluster) -> None:
    # On four gateways, the first service alone would be 1.5 times the mean load of each.
    arrival_counts = {"large": 36, "medium": 8, "small": 4}
    ports = {name: wide_cluster.create_service(name, "tcp")["tcp"] for name in arrival_counts}
    service_totals: Counter[str] = Counter()
    gateway_totals: Counter[str] = Counter()
    with contextlib.ExitStack() as stack:
        for _ in range(18):
            for name, arrival_count in arrival_counts.items():
                ips = [gateway["public_ips"][0] for gateway in list_gateways(wide_cluster, name)]
                for index in range(arrival_count):
                    ip = ips[index % len(ips)]
                    connection = socket.create_connection((ip, ports[name]), 30)
                    assert send_request(stack.enter_context(connection)) == 1
                    gateway_totals[ip] += 1
                service_totals[name] += arrival_count
            wait_until(
                lambda: (
                    get_load(wide_cluster, "large")["connection_count"] == service_totals["large"]
                ),
                "the gateways' reports",
            )
        load = get_load(wide_cluster, "large")
        assert min(load["messages_per_s"], load["packets_per_s"]) > 0
        assert max(gateway_totals.values()) <= 1.25 * gateway_totals.total() / GATEWAY_COUNT
        assert len(list_names(wide_cluster, "large")) > len(list_names(wide_cluster, "small")) == 4


@pytest.mark.exclusive
def test_steered_benchmark_clients_use_four_gateways(tmp_path: Path) -> None:
    workload_file = tmp_path / "workload.toml"
    workload_file.write_text(WORKLOAD)
    options = ["--quick", "--steering=affinity", f"--directory={tmp_path}"]
    run_splice("bench", "run", str(workload_file), *options, "--set=gateway.worker_count=1")
    logs = [path.read_text() for path in tmp_path.rglob("*.log") if "gateway-" in str(path)]
    assert sorted("load-0" in log for log in logs) == [False] * 2 + [True] * 4
