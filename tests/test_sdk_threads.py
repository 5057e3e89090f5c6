"""Holds, mailbox closures and panics of a Rust service, on a running cluster."""

from pathlib import Path

import pytest
from websockets.exceptions import ConnectionClosedError
from websockets.sync.client import connect

from cluster import SPLICE_BINARY, Cluster

TIMEOUT_S = 60


def create_counter(cluster: Cluster, name: str) -> str:
    """Return the URL of a new instance of the SDK's `worker_thread` example."""
    command = [str(Path(SPLICE_BINARY).parent / "examples/worker_thread")]
    port = cluster.create_service(name, "ws", command=command)["ws"]
    return f"ws://{cluster.gateways[0].public_ip}:{port}"


def test_move_waits_for_a_hold_until_the_freeze_timeout(cluster: Cluster) -> None:
    with connect(create_counter(cluster, "held"), proxy=None) as client:
        client.send("1000")
        assert client.recv(TIMEOUT_S) == "started"
        cluster.run_command("move", "held")
        assert client.recv(TIMEOUT_S) == "1"

        client.send("600000")
        assert client.recv(TIMEOUT_S) == "started"
        result = cluster.run_command("move", "held", "--max-attempts=1", check=False)
        assert "freeze timeout" in result.stderr
        client.send("0")
        assert [client.recv(TIMEOUT_S) for _ in range(2)] == ["started", "2"]


def test_panic_resets_only_its_client(cluster: Cluster) -> None:
    url = create_counter(cluster, "panicking")
    with connect(url, proxy=None) as client, connect(url, proxy=None) as faulty_client:
        faulty_client.send("no number")
        with pytest.raises(ConnectionClosedError):
            faulty_client.recv(TIMEOUT_S)
        client.send("0")
        assert [client.recv(TIMEOUT_S) for _ in range(2)] == ["started", "1"]
