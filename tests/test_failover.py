"""Clients of a replicated service stay exact while its hosts fail."""

import asyncio
import contextlib
import os
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from cluster import Cluster, run_dev_cluster, wait_until
from ledger_clients import Channel, Ledger, ReplyChecker, open_channel

SCHEMES = ("tcp", "tls", "ws", "wss", "quic")
HOST_FAILURE_COUNT = 100
SERVICE = "ledger"
# Requests that each client keeps unanswered, so that every failure finds uncommitted input.
PIPELINE_DEPTH = 4


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_dev_cluster(tmp_path / "cluster") as running_cluster:
        yield running_cluster


def create_ledger(cluster: Cluster, *schemes: str) -> Ledger:
    ledger = Ledger(SERVICE, cluster.create_service(SERVICE, *schemes), cluster.ca_file)
    cluster.run_command("service", "update", SERVICE, "--replicas=1")
    return ledger


def get_protected_service(cluster: Cluster) -> Any:
    """Return the service if its replica is in sync, or None."""
    service = cluster.run_json("service", "get", SERVICE)
    return service if [it["state"] for it in service["replicas"]] == ["in_sync"] else None


def wait_for_protection(cluster: Cluster) -> Any:
    return wait_until(lambda: get_protected_service(cluster), "a replica in sync")


def send_signal(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def fail_host(cluster: Cluster, role: str, should_kill: bool) -> bool:
    """Pause or kill the host of the holder or the replica, until the service has left it.

    Returns False, having killed nothing, if the replica was no longer in sync at that moment.
    """
    service = wait_for_protection(cluster)
    instance = service["holder"] if role == "holder" else service["replicas"][0]
    agent = cluster.get_node(instance["host"])
    pids = [agent.pid, instance["pid"]]

    def get_outcome() -> str | None:
        current = cluster.run_json("service", "get", SERVICE)
        assert current["generation"] == 1, "the service was taken over"
        ids = [it["instance_id"] for it in [current["holder"], *current["replicas"]]]
        if instance["instance_id"] not in ids:
            return "replaced"
        return None if service["replicas"][0]["instance_id"] in ids else "unprotected"

    send_signal(pids, signal.SIGSTOP)
    try:
        if should_kill and get_outcome() != "unprotected":
            send_signal(pids[1:], signal.SIGKILL)
            agent.kill()
            outcome = wait_until(get_outcome, f"the replacement of the {role}")
            cluster.restart_node(agent)
            return outcome == "replaced"
        return wait_until(get_outcome, f"the replacement of the {role}") == "replaced"
    finally:
        send_signal(pids, signal.SIGCONT)


def fail_hosts(cluster: Cluster) -> None:
    failure_count = 0
    while failure_count < HOST_FAILURE_COUNT:
        role = "replica" if failure_count % 5 == 4 else "holder"
        failure_count += fail_host(cluster, role, should_kill=failure_count % 3 == 0)
        if failure_count % 4 == 0:
            wait_for_protection(cluster)
            cluster.run_command("readdress" if failure_count % 12 == 0 else "move", SERVICE)


async def exchange_requests(channel: Channel, ledger: Ledger, is_stopping: asyncio.Event) -> None:
    checker, requests = ReplyChecker(ledger), list[bytes]()
    while requests or not is_stopping.is_set():
        while len(requests) < PIPELINE_DEPTH and not is_stopping.is_set():
            index = checker.sequence + len(requests)
            requests.append(b"%d." % index * (1 + index * 37 % 150))
            await channel.send_request(requests[-1])
        async with asyncio.timeout(30):
            checker.check_reply(requests.pop(0), await channel.receive_reply())
    await channel.close_cleanly(checker.sequence)


def test_every_protocol_stays_exact_through_host_failures_and_moves(cluster: Cluster) -> None:
    ledger = create_ledger(cluster, *SCHEMES)

    async def run_client(gateway_ip: str, scheme: str, is_stopping: asyncio.Event) -> None:
        async with open_channel(ledger, gateway_ip, scheme) as channel:
            await exchange_requests(channel, ledger, is_stopping)

    async def run_short_clients(gateway_ip: str, is_stopping: asyncio.Event) -> None:
        while not is_stopping.is_set():
            should_close = asyncio.Event()
            asyncio.get_running_loop().call_later(0.05, should_close.set)
            await run_client(gateway_ip, "ws", should_close)

    async def run_scenario() -> None:
        is_stopping = asyncio.Event()
        async with asyncio.TaskGroup() as tasks:
            for gateway in cluster.gateways:
                for kind in SCHEMES:
                    tasks.create_task(run_client(gateway.public_ip, kind, is_stopping))
                tasks.create_task(run_short_clients(gateway.public_ip, is_stopping))
            await asyncio.to_thread(fail_hosts, cluster)
            is_stopping.set()

    asyncio.run(run_scenario())
    assert sorted(ledger.totals) == list(range(1, len(ledger.totals) + 1))
    failover_count = cluster.run_json("service", "get", SERVICE)["failover_count"]
    assert failover_count >= HOST_FAILURE_COUNT * 4 // 5
    assert len(ledger.pids) > failover_count
