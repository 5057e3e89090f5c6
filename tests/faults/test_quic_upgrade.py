"""The documented in-place upgrade of a gateway, while QUIC clients keep arriving.

A client runs only during its own requests, so it acknowledges seconds late. That raises the
gateway's round-trip estimate, and with it QUIC's draining period.
"""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import LEDGER_COMMAND, Cluster, is_process_running, run_dev_cluster
from gateway_upgrade import Upgrader, create_upgrader
from quic_client import TIMEOUT_S, Address, LedgerStream, QuicClient

HELD_CONNECTION_COUNT = 200
UPGRADE_COUNT = 5


def upgrade_gateway(
    cluster: Cluster, address: Address, upgrader: Upgrader, streams: list[LedgerStream]
) -> None:
    """Replace the gateway's process. `streams` ends up with the connections of the new one."""

    def connect_until(predicate: Callable[[], object]) -> None:
        deadline = time.monotonic() + TIMEOUT_S
        while not predicate():
            assert time.monotonic() < deadline, f"timed out after {TIMEOUT_S} s"
            streams.append(LedgerStream(QuicClient(cluster, address)))
            streams[-1].exchange_requests()

    connect_until(lambda: len(streams) >= HELD_CONNECTION_COUNT)
    with ThreadPoolExecutor() as executor:
        upgrade = executor.submit(upgrader.upgrade_gateway)
        connect_until(upgrade.done)
    old_count = len(streams)
    connect_until(lambda: len(streams) >= old_count + 20)
    for _ in range(old_count):
        streams[0].exchange_requests()
        streams.pop(0).client.close()
    connect_until(lambda: not is_process_running(upgrade.result()))


@pytest.mark.full_matrix
def test_every_handshake_completes_through_five_upgrades(tmp_path: Path) -> None:
    settings = ["--gateways=1", "--set=gateway.worker_count=4", "--set=gateway.reuse_port=false"]
    with (
        run_dev_cluster(tmp_path, *settings) as cluster,
        create_upgrader(cluster.gateways[0]) as upgrader,
    ):
        address = upgrader.gateway.public_ip, cluster.allocate_port()
        listen = "--listen=quic://{}:{}".format(*address)
        cluster.run_command("service", "create", "a", listen, "--", *LEDGER_COMMAND)
        streams: list[LedgerStream] = []
        for _ in range(UPGRADE_COUNT):
            upgrade_gateway(cluster, address, upgrader, streams)
