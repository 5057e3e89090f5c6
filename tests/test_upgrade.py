"""Released data opens, and a cluster of 0.3.0 upgrades under load as the changelog says."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import tarfile
from functools import partial
from pathlib import Path
from typing import Any

import pytest

from cluster import (
    PREVIOUS_RELEASE_DIRECTORY,
    REPOSITORY_ROOT,
    SPLICE_BINARY,
    Cluster,
    Node,
    run_dev_cluster,
    run_splice,
    wait_until,
)
from gateway_upgrade import create_upgrader
from ledger_clients import SCHEMES, Ledger
from ledger_load import run_clients
from node_maintenance import restart_node
from sidecar_commands import build_example_command

GOLDEN_DIRECTORY = REPOSITORY_ROOT / "tests/golden"
DEFINITION_KEYS = ["name", "service_id", "listen", "command", "labels", "group"]
REPLICATED_SERVICES = {"replicated-rust": "rust", "replicated-python": "python"}


@pytest.mark.parametrize("version", [1, 2, 3, 4])
def test_released_control_disk_opens_whole(tmp_path: Path, version: int) -> None:
    with tarfile.open(GOLDEN_DIRECTORY / f"control-v{version}.tar.xz") as archive:
        archive.extractall(tmp_path / "golden", filter="data")
    with run_dev_cluster(tmp_path / "cluster", "--control-nodes=1") as cluster:
        for node in cluster.nodes:
            node.kill()
        [control] = cluster.control_nodes
        shutil.rmtree(control.data_directory)
        (tmp_path / "golden/data").rename(control.data_directory)
        # The disk names another address, so this replays its snapshot and log into a new cluster.
        run_splice("control", f"--config={control.config_file}", "--force-new-cluster")
        [replayed_file] = Path(control.data_directory).glob("replaced-*.backup")
        assert replayed_file.read_bytes() == (tmp_path / "golden/backup").read_bytes()

        cluster.restart_node(control)
        wait_until(control.is_ready, "the control node")
        # No node is left that could list the revoked keys, so only a new key works.
        key = cluster.run_json("key", "issue", "operator/new", f"--directory={cluster.directory}")
        config = f"--config={key['config_file']}"
        for gateway in cluster.gateways:
            run_splice(config, "gateway", "remove", gateway.name)
        services = json.loads(run_splice(config, "--json", "service", "list").stdout)
        expected = json.loads((tmp_path / "golden/services.json").read_text())
        assert list_definitions(services) == list_definitions(expected)


def list_definitions(services: list[dict[str, Any]]) -> list[list[Any]]:
    return [[service[key] for key in DEFINITION_KEYS] for service in services]


def upgrade_node(cluster: Cluster, node: Node) -> None:
    node.command[0] = SPLICE_BINARY
    restart_node(cluster, node)


def fail_over_services(cluster: Cluster) -> None:
    def is_protected(name: str) -> bool:
        replicas = cluster.run_json("service", "get", name)["replicas"]
        return [replica["state"] for replica in replicas] == ["in_sync"]

    for name in REPLICATED_SERVICES:
        wait_until(partial(is_protected, name), f"a replica of {name} in sync")
        holder = cluster.get_holder(name)
        os.kill(holder["pid"], signal.SIGSTOP)
        try:
            cluster.wait_for_new_holder(name, holder)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(holder["pid"], signal.SIGCONT)


def move_services(cluster: Cluster) -> None:
    cluster.run_command("reshuffle")
    cluster.run_command("reshuffle", "--mode=readdress")


def read_format_version(cluster: Cluster) -> int:
    cluster.run_command("backup", str(cluster.directory / "backup"))
    return (cluster.directory / "backup").read_bytes()[len("SPLICEMAP")]


def upgrade_control_and_agents(cluster: Cluster) -> None:
    leader = cluster.get_leader()
    for follower in (node for node in cluster.control_nodes if node is not leader):
        upgrade_node(cluster, follower)
        move_services(cluster)
    # The last old node now follows a new leader, and catches up from that leader's snapshot.
    restart_node(cluster, leader, should_erase_disk=True)
    move_services(cluster)
    assert leader.is_ready()
    assert read_format_version(cluster) == 3

    upgrade_node(cluster, leader)
    wait_until(lambda: read_format_version(cluster) == 5, "the upgrade of the format")
    move_services(cluster)
    for agent in cluster.agents:
        upgrade_node(cluster, agent)
    move_services(cluster)


def upgrade_gateway(cluster: Cluster, gateway: Node, stack: contextlib.ExitStack) -> None:
    """The old process keeps its QUIC clients."""
    gateway.command[0] = SPLICE_BINARY
    stack.enter_context(create_upgrader(gateway)).upgrade_gateway()
    move_services(cluster)


def upgrade_program(cluster: Cluster, program: Path) -> None:
    program.unlink()
    program.symlink_to(SPLICE_BINARY)
    # From old instances to new ones, and on.
    for _ in range(2):
        move_services(cluster)


async def upgrade_under_load(
    cluster: Cluster, ledgers: list[Ledger], program: Path, old_gateway_count: int
) -> None:
    """`old_gateway_count` gateways are upgraded only after the services' program."""
    first, second = cluster.gateways
    with contextlib.ExitStack() as stack:
        steps = [partial(upgrade_gateway, cluster, gateway, stack) for gateway in (first, second)]
        steps.insert(len(steps) - old_gateway_count, partial(upgrade_program, cluster, program))
        async with run_clients(ledgers, first), run_clients(ledgers, second):
            for step in [partial(upgrade_control_and_agents, cluster), *steps]:
                await asyncio.to_thread(step)
                await asyncio.to_thread(fail_over_services, cluster)
                async with run_clients(ledgers, first), run_clients(ledgers, second):
                    pass


@pytest.mark.upgrade
@pytest.mark.parametrize("old_gateway_count", [0, 2])
def test_rolling_upgrade_from_the_previous_release_keeps_every_connection(
    tmp_path: Path, old_gateway_count: int
) -> None:
    previous_binary = PREVIOUS_RELEASE_DIRECTORY / "target/debug/splice"
    program = tmp_path / "bin/splice"
    program.parent.mkdir()
    program.symlink_to(previous_binary)
    old_library_service = [
        argument.replace(f"{REPOSITORY_ROOT}/sdk", f"{PREVIOUS_RELEASE_DIRECTORY}/sdk")
        for argument in build_example_command("python", "ledger")
    ]
    commands = {
        "rust": (SCHEMES, [str(program), "example", "ledger"]),
        # The Python example does not answer a half-close, which the line clients expect.
        "python": (("ws", "wss"), [str(program), "sidecar", "--", *old_library_service]),
    }
    commands |= {name: commands[original] for name, original in REPLICATED_SERVICES.items()}
    setting = "--set=control.snapshot_interval_entries=20"
    with run_dev_cluster(tmp_path / "cluster", setting, binary=str(previous_binary)) as cluster:
        ledgers = [
            Ledger(name, cluster.create_service(name, *schemes, command=command), cluster.ca_file)
            for name, (schemes, command) in commands.items()
        ]
        for name in REPLICATED_SERVICES:
            cluster.run_command("service", "update", name, "--replicas=1")
        asyncio.run(upgrade_under_load(cluster, ledgers, program, old_gateway_count))
        for ledger in ledgers:
            assert sorted(ledger.totals) == list(range(1, len(ledger.totals) + 1))
            executable = Path(f"/proc/{cluster.get_holder(ledger.name)['pid']}/exe")
            assert executable.samefile(SPLICE_BINARY)


@pytest.mark.upgrade
def test_cluster_in_format_2_refuses_what_that_format_cannot_do_safely(tmp_path: Path) -> None:
    """There, every restore applies as a forced one."""
    binary = PREVIOUS_RELEASE_DIRECTORY.with_name("release-0.2.0") / "target/debug/splice"
    with run_dev_cluster(tmp_path / "cluster", binary=str(binary)) as cluster:
        cluster.create_service("rust", "tcp", command=[str(binary), "example", "ledger"])
        old_node, *new_nodes = cluster.control_nodes
        for node in new_nodes:
            upgrade_node(cluster, node)
        restart_node(cluster, old_node)
        assert read_format_version(cluster) == 2
        cluster.run_command("service", "update", "rust", "--label=changed=yes")
        config = Path(cluster.operator_config)
        config.write_text(config.read_text().replace(old_node.ip, new_nodes[0].ip))
        assert cluster.run_command(
            "service", "update", "rust", "--replicas=1", check=False
        ).returncode
        restore = cluster.run_command("restore", str(cluster.directory / "backup"), check=False)
        assert "use force" in restore.stderr
