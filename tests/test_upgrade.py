"""A cluster of release 0.4.0 or 0.5.0 upgrades under load as the changelog says."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path

import pytest

from chat_servers import run_chat_clients
from cluster import (
    RELEASES_DIRECTORY,
    REPOSITORY_ROOT,
    SPLICE_BINARY,
    Cluster,
    Node,
    get_release_binary,
    run_dev_cluster,
    wait_until,
)
from gateway_upgrade import create_upgrader
from ledger_clients import SCHEMES, Ledger
from ledger_load import run_clients
from node_maintenance import restart_node

pytestmark = pytest.mark.upgrade

RELEASES = ["0.4.0", "0.5.0"]
REPLICATED_SERVICES = {"replicated-rust": "rust", "replicated-python": "python"}
CHAT_TRAFFIC = {"clientCount": 3, "roomSize": 3, "senderCount": 1, "windowSize": 1}


class Programs:
    """The services' programs, behind links that lead to the previous release at first."""

    def __init__(self, directory: Path, release: str) -> None:
        directory.mkdir()
        self.binary, self.sdk, self.go_chat = (directory / it for it in ["splice", "sdk", "chat"])
        self.install_binary(get_release_binary(release))
        self.install_libraries(RELEASES_DIRECTORY / release / "sdk")

    def install_binary(self, binary: str) -> None:
        """Replace the sidecar and the Rust service."""
        self.binary.unlink(missing_ok=True)
        self.binary.symlink_to(binary)

    def install_libraries(self, sdk_directory: Path) -> None:
        self.sdk.unlink(missing_ok=True)
        self.sdk.symlink_to(sdk_directory)
        command = ["go", "build", "-buildvcs=false", f"-o={self.go_chat}", "./examples/chat"]
        subprocess.run(command, cwd=sdk_directory / "go", check=True)

    def build_sidecar_command(self, *command: str) -> list[str]:
        return [str(self.binary), "sidecar", "--", *command]

    def build_python_command(self, name: str) -> list[str]:
        path, script = self.sdk / "python/src", self.sdk / f"python/examples/{name}.py"
        return self.build_sidecar_command("env", f"PYTHONPATH={path}", sys.executable, str(script))

    def build_node_command(self, name: str) -> list[str]:
        script = self.sdk / f"typescript/dist/examples/adapters/{name}.js"
        return self.build_sidecar_command("node", str(script))


def create_ledgers(cluster: Cluster, programs: Programs) -> list[Ledger]:
    commands = {
        "rust": (SCHEMES, [str(programs.binary), "example", "ledger"]),
        # The Python example does not answer a half-close, which the line clients expect.
        "python": (("ws", "wss"), programs.build_python_command("ledger")),
    }
    commands |= {name: commands[original] for name, original in REPLICATED_SERVICES.items()}
    ledgers = [
        Ledger(name, cluster.create_service(name, *schemes, command=command), cluster.ca_file)
        for name, (schemes, command) in commands.items()
    ]
    for name in REPLICATED_SERVICES:
        cluster.run_command("service", "update", name, "--replicas=1")
    return ledgers


def start_adapter_services(
    cluster: Cluster, programs: Programs, stack: contextlib.ExitStack
) -> None:
    """Create a chat on each adapter. Closing `stack` fails unless its clients got every line."""
    for name, client_kind, command in [
        ("ws", "ws", programs.build_node_command("ws-chat")),
        ("socket-io", "socket.io", programs.build_node_command("socket-io-chat")),
        ("fastapi", "ws", programs.build_python_command("fastapi_chat")),
        ("go", "tcp", programs.build_sidecar_command(str(programs.go_chat))),
    ]:
        scheme = "tcp" if client_kind == "tcp" else "ws"
        port = cluster.create_service(name, scheme, command=command)[scheme]
        address = f"{cluster.gateways[0].public_ip}:{port}"
        stack.enter_context(run_chat_clients(client_kind, address, CHAT_TRAFFIC))


def upgrade_node(cluster: Cluster, node: Node) -> None:
    node.command[0] = SPLICE_BINARY
    if node.role != "agent":
        restart_node(cluster, node)
        return
    # After SIGTERM, a released agent would remove the empty working directories of its instances.
    node.kill()
    cluster.restart_node(node)
    wait_until(node.is_ready, f"the upgraded {node.name}")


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
    leader, old_version = cluster.get_leader(), read_format_version(cluster)
    for follower in (node for node in cluster.control_nodes if node is not leader):
        upgrade_node(cluster, follower)
        move_services(cluster)
    # The last old node now follows a new leader, and catches up from that leader's snapshot.
    restart_node(cluster, leader, should_erase_disk=True)
    move_services(cluster)
    assert leader.is_ready()
    assert read_format_version(cluster) == old_version < 6

    upgrade_node(cluster, leader)
    wait_until(lambda: read_format_version(cluster) == 6, "the upgrade of the format")
    move_services(cluster)
    for agent in cluster.agents:
        upgrade_node(cluster, agent)
    move_services(cluster)


def upgrade_gateway(cluster: Cluster, gateway: Node, stack: contextlib.ExitStack) -> None:
    """The old process keeps its QUIC clients."""
    gateway.command[0] = SPLICE_BINARY
    stack.enter_context(create_upgrader(gateway)).upgrade_gateway()
    move_services(cluster)


def replace_binary(cluster: Cluster, programs: Programs, binary: str) -> None:
    programs.install_binary(binary)
    # The second failover promotes a replica of one release after a holder of the other.
    for _ in range(2):
        fail_over_services(cluster)
    move_services(cluster)
    for service in cluster.run_json("service", "list"):
        assert Path(f"/proc/{service['holder']['pid']}/exe").samefile(binary), service["name"]


def upgrade_libraries(cluster: Cluster, programs: Programs) -> None:
    programs.install_libraries(REPOSITORY_ROOT / "sdk")
    # From old instances to new ones, and on.
    for _ in range(2):
        move_services(cluster)


async def run_steps_under_load(
    cluster: Cluster, ledgers: list[Ledger], steps: list[Callable[[], None]]
) -> None:
    first, second = cluster.gateways
    async with run_clients(ledgers, first), run_clients(ledgers, second):
        for step in steps:
            await asyncio.to_thread(step)
            await asyncio.to_thread(fail_over_services, cluster)
            async with run_clients(ledgers, first), run_clients(ledgers, second):
                pass


@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("are_gateways_last", [False, True])
def test_rolling_upgrade_from_the_previous_release_keeps_every_connection(
    tmp_path: Path, are_gateways_last: bool, release: str
) -> None:
    programs, old_binary = Programs(tmp_path / "bin", release), get_release_binary(release)
    setting = "--set=control.snapshot_interval_entries=20"
    with (
        run_dev_cluster(tmp_path / "cluster", setting, binary=old_binary) as cluster,
        contextlib.ExitStack() as successors,
        contextlib.ExitStack() as chats,
    ):
        ledgers = create_ledgers(cluster, programs)
        start_adapter_services(cluster, programs, chats)
        gateway_steps: list[Callable[[], None]] = [
            partial(upgrade_gateway, cluster, gateway, successors) for gateway in cluster.gateways
        ]
        program_steps: list[Callable[[], None]] = [
            # The services also move back once, as after a failed rollout.
            *(
                partial(replace_binary, cluster, programs, binary)
                for binary in [SPLICE_BINARY, old_binary, SPLICE_BINARY]
            ),
            partial(upgrade_libraries, cluster, programs),
        ]
        steps = (
            program_steps + gateway_steps if are_gateways_last else gateway_steps + program_steps
        )
        steps.insert(0, partial(upgrade_control_and_agents, cluster))
        asyncio.run(run_steps_under_load(cluster, ledgers, steps))
    for ledger in ledgers:
        assert sorted(ledger.totals) == list(range(1, len(ledger.totals) + 1))


@pytest.mark.parametrize("release", RELEASES)
def test_dashboard_works_on_each_control_node_of_a_mixed_cluster(
    tmp_path: Path, release: str
) -> None:
    with run_dev_cluster(
        tmp_path, "--gateways=1", "--hosts=1", binary=get_release_binary(release)
    ) as cluster:
        leader = cluster.get_leader()
        first, second = (node for node in cluster.control_nodes if node is not leader)

        def read_overviews() -> None:
            for node in cluster.control_nodes:
                assert "measurements" in cluster.call_api("/dashboard/overview", node=node)

        upgrade_node(cluster, first)
        read_overviews()
        upgrade_node(cluster, second)
        # The old node now follows a new leader.
        restart_node(cluster, leader, should_erase_disk=True)
        read_overviews()
