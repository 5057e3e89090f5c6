"""Blocking TCP and TLS clients of scripted_service.py."""

import contextlib
import json
import socket
import ssl
import sys
import uuid
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar

import pytest

import scripted_service
from cluster import SPLICE_BINARY, Cluster, run_dev_cluster

SOCKET_TIMEOUT_S = 30
SMALL_CLUSTER_OPTIONS = ("--gateways=1", "--hosts=2", "--control-nodes=1")
T = TypeVar("T")
for_each_scheme = pytest.mark.parametrize("scheme", ["tcp", "tls"])


class ScriptedEndpoint:
    """A new scripted service, reached through the cluster's first gateway."""

    def __init__(self, cluster: Cluster, *sidecar_options: str) -> None:
        self.cluster = cluster
        self.gateway = cluster.gateways[0]
        self.name = f"scripted-{uuid.uuid4().hex[:8]}"
        child_command = [sys.executable, scripted_service.__file__]
        command = [SPLICE_BINARY, "sidecar", *sidecar_options, "--", *child_command]
        self.ports = cluster.create_service(self.name, "tcp", "tls", command=command)
        self.tls_context = cluster.create_tls_context()
        self.tls_context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF

    def open_socket(self, scheme: str = "tcp", buffer_bytes: int | None = None) -> socket.socket:
        """Connect to the port of `scheme`, without a TLS handshake."""
        client = socket.socket()
        client.settimeout(SOCKET_TIMEOUT_S)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if buffer_bytes:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer_bytes)
            client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, buffer_bytes)
        client.connect((self.gateway.public_ip, self.ports[scheme]))
        return client

    def connect(
        self, command: str, scheme: str = "tcp", buffer_bytes: int | None = None
    ) -> socket.socket:
        client = self.open_socket(scheme, buffer_bytes)
        if scheme == "tls":
            client = self.tls_context.wrap_socket(
                client, server_hostname="localhost", suppress_ragged_eofs=False
            )
        client.sendall(f"{command}\n".encode())
        return client

    def move_service(self) -> None:
        self.cluster.run_command("move", self.name)

    def fetch_report(self) -> Any:
        with self.connect("report") as client:
            return json.loads(read_to_end(client))

    def read_metric(self, name: str) -> float:
        return self.gateway.read_gateway_metric(name)

    def count_closes(self, reason: str) -> float:
        return self.read_metric(f'closes_total{{reason="{reason}"}}')


def read_to_end(client: socket.socket) -> bytes:
    """Read until a clean end of stream. A reset or a missing close_notify raises an error."""
    return b"".join(iter(lambda: client.recv(1 << 16), b""))


def read_exactly(client: socket.socket, size: int) -> bytes:
    data = bytearray()
    while len(data) < size:
        chunk = client.recv(size - len(data))
        assert chunk, f"the stream ended after {len(data)} of {size} bytes"
        data += chunk
    return bytes(data)


def read_until_reset(client: socket.socket) -> bytes:
    """Return what arrives before a reset. A clean end of stream fails the test."""
    data = bytearray()
    try:
        while chunk := client.recv(1 << 16):
            data += chunk
    except (ConnectionResetError, ssl.SSLEOFError):
        return bytes(data)
    raise AssertionError(f"the stream ended cleanly after {len(data)} bytes")


def check_echo(*clients: socket.socket) -> None:
    for client in clients:
        message = uuid.uuid4().bytes
        client.sendall(message)
        assert read_exactly(client, len(message)) == message


class SegmentedTlsClient:
    """A TLS client that can half-close, and chooses how its output is split into writes."""

    def __init__(self, endpoint: ScriptedEndpoint, write_size: int) -> None:
        self.socket, self.write_size = endpoint.open_socket("tls"), write_size
        self.input, self.output = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = endpoint.tls_context.wrap_bio(self.input, self.output, False, "localhost")
        # The last handshake message stays in the output, and so shares a write with the first data.
        self.run_operation(self.tls.do_handshake)

    def flush_output(self) -> None:
        while segment := self.output.read(self.write_size):
            self.socket.sendall(segment)

    def run_operation(self, operation: Callable[[], T]) -> T:
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                return operation()
            self.flush_output()
            assert self.input.write(self.socket.recv(1 << 16)), "FIN without close_notify"

    def read_exactly(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            data += self.run_operation(lambda: self.tls.read(1 << 16))
        return data


@contextlib.contextmanager
def run_endpoint(
    directory: Path, *settings: str, sidecar_options: Sequence[str] = ()
) -> Iterator[ScriptedEndpoint]:
    options = [f"--set=gateway.{setting}" for setting in ("worker_count=2", *settings)]
    with run_dev_cluster(directory / "cluster", *SMALL_CLUSTER_OPTIONS, *options) as cluster:
        yield ScriptedEndpoint(cluster, *sidecar_options)
