"""Runs the SDK's store example, and connects to it."""

import contextlib
import subprocess
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path

from websockets.sync.client import ClientConnection, connect

from cluster import SPLICE_BINARY, Cluster

# Built by `cargo build -p splice-sdk --example store`.
STORE_BINARY = str(Path(SPLICE_BINARY).parent / "examples" / "store")
REPLY_TIMEOUT_S = 30


class StoreClient:
    """One WebSocket connection that remembers which process replied last."""

    def __init__(self, connection: ClientConnection) -> None:
        self.connection = connection
        self.pid = 0
        self.call("hello")

    def call(self, command: str) -> str:
        self.connection.send(command)
        return self.receive_reply()

    def receive_reply(self) -> str:
        pid, _, text = str(self.connection.recv(REPLY_TIMEOUT_S)).partition(" ")
        self.pid = int(pid)
        return text


@contextlib.contextmanager
def connect_store(cluster: Cluster, port: int) -> Iterator[StoreClient]:
    with connect(f"ws://{cluster.gateways[0].public_ip}:{port}", proxy=None) as connection:
        yield StoreClient(connection)


@contextlib.contextmanager
def run_store(cluster: Cluster, name: str, *arguments: str) -> Iterator[StoreClient]:
    ports = cluster.create_service(name, "ws", command=[STORE_BINARY, *arguments])
    with connect_store(cluster, ports["ws"]) as client:
        yield client
    cluster.run_command("service", "delete", name)


def build_join_environment(
    cluster: Cluster, token: str, map_address: Callable[[str], str] = str
) -> dict[str, str]:
    """`map_address` replaces each control node's address."""
    config_file = Path(cluster.operator_config)
    config = tomllib.loads(config_file.read_text())
    return {
        "SPLICE_JOIN_TOKEN": token,
        "SPLICE_CONTROL_ADDRESSES": ",".join(map(map_address, config["control_addresses"])),
        "SPLICE_CA_FILE": str(config_file.parent / config["credentials"]["ca_file"]),
        "SPLICE_PRIVATE_ADDRESS": "127.0.0.1:0",
    }


@contextlib.contextmanager
def run_joined_store(
    cluster: Cluster, token: str, map_address: Callable[[str], str] = str, **variables: str
) -> Iterator[subprocess.Popen[bytes]]:
    """Run the store with a join token."""
    environment = build_join_environment(cluster, token, map_address)
    with subprocess.Popen([STORE_BINARY], env=environment | variables) as process:
        try:
            yield process
        finally:
            process.kill()
