"""A service's TCP and QUIC clients share one link, which an upgrade separates."""

import asyncio
import contextlib
import os
import signal
import socket
import subprocess
import time
from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import pytest

from cluster import OLDEST_BINARY, SPLICE_BINARY, Cluster, run_dev_cluster, wait_until
from gateway_upgrade import COMMIT_NUMBER, Upgrader, create_upgrader, inject_fault
from ledger_clients import Ledger
from ledger_load import run_clients
from quic_client import LedgerStream, QuicClient
from scripted_client import SMALL_CLUSTER_OPTIONS


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    options = [*SMALL_CLUSTER_OPTIONS, "--set=gateway.worker_count=1"]
    with run_dev_cluster(tmp_path / "cluster", *options) as running_cluster:
        yield running_cluster


def create_ledgers(cluster: Cluster) -> tuple[Ledger, Ledger]:
    """Return one service's ledger for TLS clients, and its ledger for QUIC clients."""
    ports = cluster.create_service("ledger", "tls", "quic")
    tls, quic = (Ledger("ledger", {it: ports[it]}, cluster.ca_file) for it in ["tls", "quic"])
    return tls, quic


def list_links(cluster: Cluster) -> set[str]:
    """Return the gateway's address of each link to the holder."""
    address = cluster.get_holder("ledger")["private_address"]
    command = ["ss", "--tcp", "--numeric", "--no-header", "state", "established", "dst", address]
    return {line.split()[2] for line in subprocess.check_output(command, text=True).splitlines()}


def wait_for_links(cluster: Cluster, link_count: int) -> set[str]:
    wait_until(lambda: len(list_links(cluster)) == link_count, f"{link_count} links")
    return list_links(cluster)


def get_synced_replica(cluster: Cluster) -> Any:
    replicas = cluster.run_json("service", "get", "ledger")["replicas"]
    return next((replica for replica in replicas if replica["state"] == "in_sync"), None)


@contextlib.contextmanager
def stop_processes(*pids: int) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
            stack.callback(os.kill, pid, signal.SIGCONT)
        yield


def run_with_clients(
    cluster: Cluster, ledgers: tuple[Ledger, Ledger], run_steps: Callable[[], Awaitable[None]]
) -> None:
    """Keep a client of each ledger busy during `run_steps`. The first one dials the link."""

    async def run_all() -> None:
        first, second = (run_clients([ledger], cluster.gateways[0]) for ledger in ledgers)
        async with asyncio.timeout(120), first:
            await asyncio.to_thread(wait_for_links, cluster, 1)
            async with second:
                await run_steps()

    asyncio.run(run_all())
    totals = sorted(total for ledger in ledgers for total in ledger.totals)
    assert totals == list(range(1, len(totals) + 1))


def wrap_in_thread(run_steps: Callable[[], None]) -> Callable[[], Awaitable[None]]:
    return partial(asyncio.to_thread, run_steps)


@pytest.mark.parametrize("is_quic_first", [False, True])
def test_link_is_shared_again_after_moves_and_a_failed_upgrade(
    cluster: Cluster, upgrader: Upgrader, is_quic_first: bool
) -> None:
    def run_steps() -> None:
        wait_for_links(cluster, 1)
        upgrader.expect_failure(inject_fault("sendmsg", COMMIT_NUMBER, "error=EIO"))
        wait_for_links(cluster, 1)
        for command in [["move", "ledger"], ["reshuffle", "--mode=readdress"]]:
            cluster.run_command(*command)
            wait_for_links(cluster, 1)
        upgrader.upgrade_gateway()
        wait_for_links(cluster, 1)
        upgrader.upgrade_without_quic()
        cluster.run_command("move", "ledger")
        wait_for_links(cluster, 2)

    tls, quic = create_ledgers(cluster)
    run_with_clients(
        cluster, (quic, tls) if is_quic_first else (tls, quic), wrap_in_thread(run_steps)
    )


def test_successor_inherits_the_link_and_shares_it(cluster: Cluster, upgrader: Upgrader) -> None:
    tls, quic = create_ledgers(cluster)

    async def run_steps() -> None:
        shared_links = await asyncio.to_thread(wait_for_links, cluster, 1)
        await asyncio.to_thread(upgrader.upgrade_without_quic)
        assert shared_links < await asyncio.to_thread(wait_for_links, cluster, 2)
        async with run_clients([quic], upgrader.gateway):
            assert shared_links < await asyncio.to_thread(wait_for_links, cluster, 2)

    run_with_clients(cluster, (tls, quic), run_steps)


def test_stopped_holder_does_not_prevent_an_upgrade(cluster: Cluster, upgrader: Upgrader) -> None:
    def run_steps() -> None:
        wait_for_links(cluster, 1)
        with stop_processes(cluster.get_holder("ledger")["pid"]):
            upgrader.upgrade_gateway()
        cluster.run_command("move", "ledger")
        wait_for_links(cluster, 1)

    run_with_clients(cluster, create_ledgers(cluster), wrap_in_thread(run_steps))


@pytest.mark.upgrade
def test_gateway_rolls_back_to_the_previous_release(cluster: Cluster, upgrader: Upgrader) -> None:
    def run_steps() -> None:
        shared_links = wait_for_links(cluster, 1)
        # The first process keeps its QUIC clients until the newest one can import them.
        for binary, link_count in [(OLDEST_BINARY, 2), (SPLICE_BINARY, 1)]:
            upgrader.gateway.command[0] = binary
            upgrader.upgrade_gateway()
            assert shared_links <= wait_for_links(cluster, link_count)
        cluster.run_command("move", "ledger")

    run_with_clients(cluster, create_ledgers(cluster), wrap_in_thread(run_steps))


@pytest.mark.parametrize("should_upgrade", [False, True])
def test_redial_resets_no_client_of_a_holder_that_waits_for_its_replica(
    tmp_path: Path, should_upgrade: bool
) -> None:
    """Such a holder reads no input, so it attaches no new link and notices no new channel."""
    settings = ["worker_count=1", "timeouts.link_ms=3000", "timeouts.tunnel_ms=2000"]
    options = [*SMALL_CLUSTER_OPTIONS, *(f"--set=gateway.{it}" for it in settings)]
    with (
        run_dev_cluster(tmp_path / "cluster", *options) as cluster,
        create_upgrader(cluster.gateways[0]) as upgrader,
    ):
        ports, ip = cluster.create_service("ledger", "tcp", "quic"), upgrader.gateway.public_ip
        cluster.run_command("service", "update", "ledger", "--replicas=1")
        with socket.create_connection((ip, ports["tcp"]), 30) as client:
            client.sendall(b"first\n")
            assert client.recv(100).endswith(b" first\n")
            if should_upgrade:
                quic_stream = LedgerStream(QuicClient(cluster, (ip, ports["quic"])))
                quic_stream.exchange_requests()
            wait_for_links(cluster, 1)
            replica = wait_until(partial(get_synced_replica, cluster), "a replica in sync")
            with stop_processes(cluster.control_nodes[0].pid, replica["pid"]):
                client.sendall(b"second\n")
                time.sleep(1)
                if should_upgrade:
                    upgrader.upgrade_gateway()
                else:
                    QuicClient(cluster, (ip, ports["quic"])).run_for(0.5)
                # Longer than `link_ms` and `tunnel_ms` together.
                time.sleep(7)
            assert client.recv(100).endswith(b" second\n")
            if should_upgrade:
                quic_stream.exchange_requests()
