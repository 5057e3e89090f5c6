"""Clients of a replicated service stay exact while its hosts fail."""

import asyncio
import contextlib
import os
import signal
import socket
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
import websockets.asyncio.client
from websockets.sync.client import connect

from cluster import SPLICE_BINARY, Cluster, is_process_running, run_dev_cluster, wait_until
from ledger_clients import Channel, Ledger, ReplyChecker, open_channel, open_stream
from quic_client import LedgerStream, WebTransportClient
from sidecar_commands import build_python_command, wrap_in_sidecar

SCHEMES = ("tcp", "tls", "ws", "wss", "quic")
HOST_FAILURE_COUNT = 100
SERVICE = "replicated"
TIMEOUT_S = 60
# Requests that each client keeps unanswered, so that every failure finds uncommitted input.
PIPELINE_DEPTH = 4


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_dev_cluster(tmp_path / "cluster") as running_cluster:
        yield running_cluster


def create_service(
    cluster: Cluster, *schemes: str, command: list[str] | None = None
) -> dict[str, int]:
    ports = cluster.create_service(SERVICE, *schemes, command=command)
    cluster.run_command("service", "update", SERVICE, "--replicas=1")
    wait_for_protection(cluster)
    return ports


def create_ledger(cluster: Cluster, *schemes: str) -> Ledger:
    return Ledger(SERVICE, create_service(cluster, *schemes), cluster.ca_file)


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
        if failure_count % 2 == 0:
            wait_for_protection(cluster)
            cluster.run_command("readdress" if failure_count % 12 == 0 else "move", SERVICE)


async def exchange_requests(channel: Channel, ledger: Ledger, is_stopping: asyncio.Event) -> None:
    checker, requests = ReplyChecker(ledger), list[bytes]()
    while requests or not is_stopping.is_set():
        while len(requests) < PIPELINE_DEPTH and not is_stopping.is_set():
            index = checker.sequence + len(requests)
            requests.append(b"%d." % index * (1 + index * 37 % 120))
            await channel.send_request(requests[-1])
        async with asyncio.timeout(30):
            checker.check_reply(requests.pop(0), await channel.receive_reply())
    await channel.close_cleanly(checker.sequence)


def test_every_protocol_stays_exact_through_host_failures_and_moves(cluster: Cluster) -> None:
    ledger = create_ledger(cluster, *SCHEMES, "webtransport")

    async def run_client(gateway_ip: str, scheme: str, is_stopping: asyncio.Event) -> None:
        async with open_channel(ledger, gateway_ip, scheme) as channel:
            await exchange_requests(channel, ledger, is_stopping)

    async def run_short_clients(gateway_ip: str, is_stopping: asyncio.Event) -> None:
        while not is_stopping.is_set():
            should_close = asyncio.Event()
            asyncio.get_running_loop().call_later(0.05, should_close.set)
            await run_client(gateway_ip, "ws", should_close)

    def run_webtransport_client(gateway_ip: str, is_stopping: asyncio.Event) -> int:
        client = WebTransportClient(cluster, (gateway_ip, ledger.ports["webtransport"]))
        stream, request_count = LedgerStream(client), 0
        while not is_stopping.is_set():
            stream.exchange_requests(PIPELINE_DEPTH)
            request_count += PIPELINE_DEPTH
        return request_count

    async def run_scenario() -> int:
        is_stopping = asyncio.Event()
        async with asyncio.TaskGroup() as tasks:
            for gateway in cluster.gateways:
                for kind in (*SCHEMES, "datagram"):
                    tasks.create_task(run_client(gateway.public_ip, kind, is_stopping))
                tasks.create_task(run_short_clients(gateway.public_ip, is_stopping))
            gateway_ip = cluster.gateways[0].public_ip
            session = tasks.create_task(
                asyncio.to_thread(run_webtransport_client, gateway_ip, is_stopping)
            )
            try:
                await asyncio.to_thread(fail_hosts, cluster)
            finally:
                is_stopping.set()
        return session.result()

    request_count = asyncio.run(run_scenario()) + len(ledger.totals)
    # A lost or repeated request, or an answer from an uncommitted state, would show in the totals.
    assert len(set(ledger.totals)) == len(ledger.totals)
    with socket.create_connection((cluster.gateways[0].public_ip, ledger.ports["tcp"]), 30) as last:
        last.sendall(b"request\n")
        assert int(last.recv(100).split()[2]) == request_count + 1
    failover_count = cluster.run_json("service", "get", SERVICE)["failover_count"]
    assert failover_count >= HOST_FAILURE_COUNT * 4 // 5
    assert len(ledger.pids) > failover_count


def lose_holder(cluster: Cluster) -> None:
    wait_until(lambda: fail_host(cluster, "holder", should_kill=True), "a failover")


def test_backlog_of_a_slow_reader_survives_failovers(cluster: Cluster) -> None:
    ledger = create_ledger(cluster, "tcp")
    requests = [bytes([ord("a") + index]) * 50_000 for index in range(25)] * 12

    async def run_client() -> None:
        async with open_stream(ledger, cluster.gateways[0].public_ip, "tcp") as channel:
            channel.write(b"".join(request + b"\n" for request in requests))
            checker = ReplyChecker(ledger)
            for index, request in enumerate(requests):
                if index % 75 == 1:
                    await asyncio.to_thread(lose_holder, cluster)
                async with asyncio.timeout(TIMEOUT_S):
                    checker.check_reply(request, await channel.receive_reply())
            await channel.close_cleanly(len(requests))

    asyncio.run(run_client())


def test_large_messages_of_a_slow_reader_survive_failovers(cluster: Cluster) -> None:
    ledger = create_ledger(cluster, "ws")
    url = f"ws://{cluster.gateways[0].public_ip}:{ledger.ports['ws']}"
    requests = [bytes([index]) * 900_000 for index in range(20)]

    async def send_requests(client: websockets.asyncio.client.ClientConnection) -> None:
        for request in requests:
            await client.send(request)

    async def run_client() -> None:
        connection = websockets.asyncio.client.connect(
            url, proxy=None, max_queue=1, ping_interval=None
        )
        async with connection as client, asyncio.TaskGroup() as tasks:
            tasks.create_task(send_requests(client))
            checker = ReplyChecker(ledger)
            for index, request in enumerate(requests):
                if index % 5 == 1:
                    await asyncio.to_thread(lose_holder, cluster)
                async with asyncio.timeout(TIMEOUT_S):
                    checker.check_reply(request, await client.recv(decode=False))

    asyncio.run(run_client())


def test_hold_defers_output_and_a_long_one_drops_the_replica(cluster: Cluster) -> None:
    command = [str(Path(SPLICE_BINARY).parent / "examples/worker_thread")]
    port = create_service(cluster, "ws", command=command)["ws"]
    with connect(f"ws://{cluster.gateways[0].public_ip}:{port}", proxy=None) as client:
        client.send("500")
        # Its checkpoint has waited for the thread's result, which the failover would else lose.
        assert client.recv(TIMEOUT_S) == "started"
        lose_holder(cluster)
        assert client.recv(TIMEOUT_S) == "1"

        replica = wait_for_protection(cluster)["replicas"][0]
        client.send("600000")
        assert client.recv(TIMEOUT_S) == "started"
        wait_until(lambda: not is_process_running(replica["pid"]), "the replica's exit")


def test_finish_delivers_the_last_output_and_ends_both_instances(cluster: Cluster) -> None:
    command = wrap_in_sidecar(build_python_command(Path(__file__).with_name("library_service.py")))
    port = create_service(cluster, "ws", command=command)["ws"]
    service = wait_for_protection(cluster)
    with connect(f"ws://{cluster.gateways[0].public_ip}:{port}", proxy=None) as client:
        client.send("context.send(stream, 'result'), context.finish_service()")
        assert (list(client), client.close_code) == (["result"], 1000)
    pids = [service["holder"]["pid"], service["replicas"][0]["pid"]]
    wait_until(lambda: not any(map(is_process_running, pids)), "the exits")
    wait_until(lambda: cluster.run_json("service", "list") == [], "the service's removal")


def test_deletion_resets_clients_and_ends_both_instances(cluster: Cluster) -> None:
    address = (cluster.gateways[0].public_ip, create_ledger(cluster, "tcp").ports["tcp"])
    service = wait_for_protection(cluster)
    with socket.create_connection(address, TIMEOUT_S) as client:
        client.sendall(b"request\n")
        assert client.recv(100).startswith(b"1 ")
        cluster.run_command("service", "delete", SERVICE)
        with pytest.raises(ConnectionResetError):
            client.recv(100)
    pids = [service["holder"]["pid"], service["replicas"][0]["pid"]]
    wait_until(lambda: not any(map(is_process_running, pids)), "the exits")
