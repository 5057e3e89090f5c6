"""A gateway's replaced processes are part of the node."""

import asyncio
import os
import signal
import socket
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from cluster import FIRST_PUBLIC_PORT, Cluster, wait_until
from gateway_upgrade import Upgrader, run_single_gateway_cluster
from ledger_clients import Ledger
from node_maintenance import reload_node
from test_gateway_upgrade_faults import open_client


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_single_gateway_cluster(tmp_path, "quic.inherit_connections=false") as running_cluster:
        yield running_cluster


@pytest.fixture
def ledger(cluster: Cluster) -> Ledger:
    return Ledger("ledger", cluster.create_service("ledger", "quic"), cluster.ca_file)


def test_control_hears_the_links_and_silent_holders_of_a_predecessor(
    cluster: Cluster, upgrader: Upgrader, ledger: Ledger
) -> None:
    def get_heartbeat() -> Any:
        return cluster.run_json("gateway", "list")[0]["load"]

    async def run_client() -> None:
        async with open_client(ledger, upgrader, "quic") as check_request:
            for _ in range(2):
                upgrader.upgrade_gateway()
            limit_bytes = upgrader.gateway.read_metrics()["splice_gateway_budget_limit_bytes"]
            wait_until(lambda: get_heartbeat()["budget_limit_bytes"] > limit_bytes, "a summary")
            assert get_heartbeat()["link_count"] >= 1
            pid = cluster.get_holder("ledger")["pid"]
            os.kill(pid, signal.SIGSTOP)
            try:
                wait_until(lambda: get_heartbeat()["silent_services"], "the silent holder")
            finally:
                os.kill(pid, signal.SIGCONT)
            await check_request()

    asyncio.run(run_client())


def test_predecessor_follows_a_reload_of_control_addresses(
    cluster: Cluster, upgrader: Upgrader, ledger: Ledger
) -> None:
    async def run_client() -> None:
        async with open_client(ledger, upgrader, "quic"):
            upgrader.upgrade_gateway()
            with upgrader.change_config({"control_addresses": [address]}):
                assert reload_node(upgrader.gateway).startswith("reloaded")
            message = (
                f'applied the newest process\'s settings settings={{"control_addresses":["{address}'
            )
            wait_until(lambda: message in upgrader.read_log(), "the predecessor's reload")

    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        asyncio.run(run_client())


def test_wildcard_and_specific_address_replace_each_other_beside_quic_clients(
    cluster: Cluster, upgrader: Upgrader
) -> None:
    # A wildcard socket conflicts with the UDP listeners that other clusters have on its port.
    port = FIRST_PUBLIC_PORT - 1
    cluster.create_ledger("ledger", f"quic://0.0.0.0:{port}")
    ledger = Ledger("ledger", {"quic": port}, cluster.ca_file)

    async def run_clients() -> None:
        async with open_client(ledger, upgrader, "quic") as check_first:
            with upgrader.change_config({"public_ips": []}):
                upgrader.upgrade_gateway()
            own_ip, upgrader.gateway.public_ip = upgrader.gateway.public_ip, "127.0.0.1"
            async with open_client(ledger, upgrader, "quic") as check_second:
                upgrader.gateway.public_ip = own_ip
                upgrader.upgrade_gateway()
                async with open_client(ledger, upgrader, "quic"):
                    await check_first()
                    await check_second()
            assert "cannot bind" not in upgrader.read_log()

    asyncio.run(run_clients())
