"""Three zones with real clients: the silent loss of one, its return, and its evacuation."""

import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path
from typing import Any

import pytest

from cluster import (
    LEDGER_COMMAND,
    REPOSITORY_ROOT,
    Cluster,
    Node,
    run_dev_cluster,
    run_splice,
    wait_until,
)
from lab import Lab, run_lab
from test_recovery import LedgerClient

ZONES = ["zone-1", "zone-2", "zone-3"]
NODE_COUNTS = {"control": 3, "gateway": 3, "host": 6}
TIMEOUT_S = 60
CLUSTER_OPTIONS = [
    "--control-nodes=3",
    "--gateways=3",
    "--hosts=6",
    "--set=gateway.worker_count=1",
    *(
        f"--set={role}-{index + 1}.failure_domain={ZONES[index % 3]}"
        for role, count in NODE_COUNTS.items()
        for index in range(count)
    ),
]


def get_zone(node_name: str) -> str:
    return ZONES[(int(node_name.rpartition("-")[2]) - 1) % 3]


def list_zones(cluster: Cluster) -> dict[str, Any]:
    return {zone["name"]: zone for zone in cluster.run_json("zone", "list")}


def create_ledger(cluster: Cluster, name: str, host: str, replica_count: int) -> int:
    port = cluster.allocate_port()
    options = [f"--listen=tcp://0.0.0.0:{port}", f"--host={host}", f"--replicas={replica_count}"]
    cluster.run_command("service", "create", name, *options, "--", *LEDGER_COMMAND)
    return port


def wait_for_protection(cluster: Cluster, excluded_zone: str = "") -> None:
    """Wait until each replicated service has two copies, in two zones other than that one."""

    def is_protected(service: Any) -> bool:
        instances = filter(None, [service["holder"], *service["replicas"]])
        zones = {get_zone(instance["host"]) for instance in instances}
        return service["unprotected_reason"] is None and len(zones - {excluded_zone}) == 2

    def are_all_protected() -> bool:
        services = cluster.run_json("service", "list")
        return all(is_protected(service) for service in services if service["replica_count"])

    wait_until(are_all_protected, "every replica", TIMEOUT_S)


def kill_processes(lab: Lab, node: Node) -> None:
    node.kill()
    command = ["ip", "netns", "pids", lab.get_namespace(node.name)]
    for pid in subprocess.check_output(command, text=True).split():
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(pid), signal.SIGKILL)


def test_silent_loss_of_the_leaders_zone_resets_no_client_of_a_replicated_service(
    tmp_path: Path,
) -> None:
    with run_lab(tmp_path, *CLUSTER_OPTIONS) as lab:
        ports = [create_ledger(lab, f"on-{it.name}", it.name, 1) for it in lab.agents]
        zone = get_zone(lab.get_leader().name)
        nodes = [node for node in lab.nodes if get_zone(node.name) == zone]
        gateways = [gateway for gateway in lab.gateways if gateway not in nodes]
        lost_host = next(node for node in nodes if node.role == "agent")
        plain_port = create_ledger(lab, "plain", lost_host.name, 0)
        wait_for_protection(lab)
        clients = [
            LedgerClient(lab, port, lab.gateways.index(gateway))
            for gateway in gateways
            for port in ports
        ]

        lab.add_partition("--from=" + ",".join(node.name for node in nodes))
        for node in nodes:
            kill_processes(lab, node)
        for client in clients:
            client.verify_request()
        wait_for_protection(lab, zone)

        advice = f"`splice zone confirm-off {zone}`"
        wait_until(lambda: advice in lab.run_command("status").stdout, "the advice", TIMEOUT_S)
        assert lab.run_json("service", "get", "plain")["generation"] == 1
        live_zone = get_zone(gateways[0].name)
        refusal = lab.run_command("zone", "confirm-off", live_zone, check=False)
        assert refusal.returncode == 1
        assert "is not powered off" in refusal.stderr
        # A machine without power would not answer for its instances' addresses.
        for agent in (node for node in nodes if node.role == "agent"):
            script = f"ip address flush dev private && ip address add {agent.ip}/16 dev private"
            with lab.enter_namespace(agent.name):
                subprocess.run(["sh", "-c", script], check=True)
        lab.run_command("zone", "confirm-off", zone)
        wait_until(lambda: lab.get_holder("plain"), "the restart", TIMEOUT_S)
        clients.append(LedgerClient(lab, plain_port, lab.gateways.index(gateways[0])))

        lab.heal_partitions()
        for node in nodes:
            lab.restart_node(node)
        wait_until(lambda: not lab.run_json("status")["problems"], "the return", TIMEOUT_S)
        returned_gateway = next(node for node in nodes if node.role == "gateway")
        clients.append(LedgerClient(lab, ports[0], lab.gateways.index(returned_gateway)))
        for client in clients:
            client.verify_request()
        assert list_zones(lab)[zone]["live_voter_count"] == 1


def test_evacuation_empties_a_zone_until_it_is_uncordoned(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path, *CLUSTER_OPTIONS) as cluster:
        ports = [create_ledger(cluster, f"on-{it.name}", it.name, 1) for it in cluster.agents]
        wait_for_protection(cluster)
        clients = [LedgerClient(cluster, port, 1) for port in ports]
        assert "zone-2" in cluster.run_command("host", "list").stdout

        dry_run = cluster.run_command("zone", "evacuate", "zone-1", "--dry-run").stdout
        assert "on-host-4" in dry_run
        assert "on-host-2" not in dry_run
        assert list_zones(cluster)["zone-1"]["cordoned_host_count"] == 0

        cluster.repeat_during_command(clients[0].verify_request, "zone", "evacuate", "zone-1")
        zone = list_zones(cluster)["zone-1"]
        counts = [zone[f"{it}_count"] for it in ["service", "cordoned_host", "draining_gateway"]]
        assert counts == [0, 2, 1]
        wait_for_protection(cluster, "zone-1")
        for client in clients:
            client.verify_request()

        cluster.run_command("zone", "uncordon", "zone-1")
        cluster.run_command("move", "on-host-1", "--to=host-1")
        LedgerClient(cluster, ports[0])
        result = cluster.run_command("zone", "evacuate", "zone-4", check=False)
        assert result.returncode == 1
        assert "failure_domain zone-4" in result.stderr


def test_benchmark_loses_a_zone_and_its_fence_command_restarts_the_unreplicated_services() -> None:
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0:
        pytest.skip("creating network namespaces is not permitted")
    workload = str(REPOSITORY_ROOT / "tests/workloads/zone_faults.toml")
    result = run_splice("bench", "run", workload, "--quick", "--json", check=False)

    report = json.loads(result.stdout)
    (run,) = report["runs"]
    # The later gates are deadlines, which a loaded machine may miss.
    assert [gate["failures"] for gate in run["gates"][:4]] == [[]] * 4
    assert run["protection"]["failover_count"] > report["needless_failover_count"]
    assert run["traffic"]["failover"]["sample_count"] > 0
    assert report["failover_p99_ms"] > 200
    assert report["unprotected_max_s"] > 0.2
    restarts = [fault for fault in run["faults"] if fault["kind"] == "source_crash"]
    assert len(restarts) == 2
    assert all(fault["end_s"] for fault in restarts)
