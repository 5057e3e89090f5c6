"""Replicas of services behind the sidecar."""

import asyncio
import sys
from pathlib import Path

import pytest

from cluster import Cluster, wait_until
from ledger_clients import Ledger, open_channel
from sidecar_commands import LANGUAGES, build_example_command, build_python_command, wrap_in_sidecar
from test_failover import SERVICE, exchange_requests, fail_host, wait_for_protection

HOST_FAILURE_COUNT = 10


@pytest.mark.parametrize("language", LANGUAGES)
def test_clients_stay_exact_through_host_failures(isolated_cluster: Cluster, language: str) -> None:
    cluster, schemes = isolated_cluster, ("ws", "wss")
    command = wrap_in_sidecar(build_example_command(language, "ledger"))
    ports = cluster.create_service(SERVICE, *schemes, command=command)
    ledger = Ledger(SERVICE, ports, cluster.ca_file)
    cluster.run_command("service", "update", SERVICE, "--replicas=1")

    def fail_hosts() -> None:
        failure_count = 0
        while failure_count < HOST_FAILURE_COUNT:
            role = "replica" if failure_count % 5 == 4 else "holder"
            failure_count += fail_host(cluster, role, should_kill=failure_count % 3 == 0)
            if failure_count % 4 == 0:
                wait_for_protection(cluster)
                cluster.run_command("move", SERVICE)

    async def run_client(scheme: str, is_stopping: asyncio.Event) -> None:
        async with open_channel(ledger, cluster.gateways[0].public_ip, scheme) as channel:
            await exchange_requests(channel, ledger, is_stopping)

    async def run_scenario() -> None:
        is_stopping = asyncio.Event()
        async with asyncio.TaskGroup() as tasks:
            for scheme in schemes * 2:
                tasks.create_task(run_client(scheme, is_stopping))
            await asyncio.to_thread(fail_hosts)
            is_stopping.set()

    asyncio.run(run_scenario())
    assert sorted(ledger.totals) == list(range(1, len(ledger.totals) + 1))
    assert cluster.run_json("service", "get", SERVICE)["failover_count"] >= HOST_FAILURE_COUNT // 2


def build_test_command(name: str) -> list[str]:
    return wrap_in_sidecar(build_python_command(Path(__file__).with_name(name)))


UNMODIFIED_SERVER = [sys.executable, "-m", "http.server", "--bind=127.0.0.1", "{port}"]
REFUSED_COMMANDS = {
    "adapter": build_test_command("transfers_service.py"),
    "version-3": build_test_command("version_3_service.py"),
    "unmodified": wrap_in_sidecar(UNMODIFIED_SERVER, "--forward=127.0.0.1:0"),
}


@pytest.mark.parametrize("name", REFUSED_COMMANDS)
def test_program_without_checkpoints_gets_no_replica(cluster: Cluster, name: str) -> None:
    cluster.create_service(name, "ws", command=REFUSED_COMMANDS[name])
    cluster.run_command("service", "update", name, "--replicas=1", check=False)
    refusal = wait_until(
        lambda: cluster.run_json("service", "get", name).get("replica_refusal"), "the refusal"
    )
    assert "takes no checkpoints" in refusal
    assert cluster.run_json("service", "get", name)["replicas"] == []
