"""The documented in-place upgrade of a gateway, while QUIC clients keep arriving.

A client runs only during its own requests, so it acknowledges seconds late. That raises the
gateway's round-trip estimate, and with it QUIC's draining period.
"""

import os
import signal
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster import LEDGER_COMMAND, Cluster, Node, is_process_running, run_dev_cluster
from quic_client import TIMEOUT_S, Address, LedgerStream, QuicClient

HELD_CONNECTION_COUNT = 200
UPGRADE_COUNT = 5


def upgrade_gateway(
    cluster: Cluster, address: Address, old: Node, new: Node, streams: list[LedgerStream]
) -> None:
    """Replace `old` with `new`. `streams` ends up with the connections of `new`."""

    def connect_until(predicate: Callable[[], object]) -> None:
        deadline = time.monotonic() + TIMEOUT_S
        while not predicate():
            assert time.monotonic() < deadline, f"timed out after {TIMEOUT_S} s"
            streams.append(LedgerStream(QuicClient(cluster, address)))
            streams[-1].exchange_requests()

    connect_until(lambda: len(streams) >= HELD_CONNECTION_COUNT)
    cluster.restart_node(new)
    connect_until(new.is_ready)
    os.kill(old.pid, signal.SIGTERM)
    connect_until(lambda: old.read_metrics()["splice_gateway_draining"])
    old_count = len(streams)
    connect_until(lambda: len(streams) >= old_count + 20)
    for _ in range(old_count):
        streams[0].exchange_requests()
        streams.pop(0).client.close()
    connect_until(lambda: not is_process_running(old.pid))
    cluster.run_command("gateway", "remove", old.name)
    cluster.reissue_key(old)


@pytest.mark.full_matrix
def test_every_handshake_completes_through_five_upgrades(tmp_path: Path) -> None:
    settings = ["--set=gateway.worker_count=4", "--set=gateway.timeouts.shutdown_ms=120000"]
    with run_dev_cluster(tmp_path, *settings) as cluster:
        old, new = cluster.gateways
        address = old.public_ip, cluster.allocate_port()
        listen = "--listen=quic://{}:{}".format(*address)
        cluster.run_command("service", "create", "a", listen, "--", *LEDGER_COMMAND)
        new.kill()
        streams: list[LedgerStream] = []
        for _ in range(UPGRADE_COUNT):
            upgrade_gateway(cluster, address, old, new, streams)
            old, new = new, old
