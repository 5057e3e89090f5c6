"""The kernel buffers of TCP clients that stall."""

import random
import re
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from cluster import Cluster, run_dev_cluster, wait_until
from scripted_client import SMALL_CLUSTER_OPTIONS, SOCKET_TIMEOUT_S, ScriptedEndpoint
from sidecar_commands import wrap_in_sidecar

BUFFER_MIB = 16
STALLED_QUEUE_BYTES = 3 * 65536
BODY_LEN = 6 << 20
SERVER_SOURCE = f"""
const body = Buffer.alloc({BODY_LEN});
require("http").createServer((_, response) => response.end(body)).listen(process.env.PORT);
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    options = [*SMALL_CLUSTER_OPTIONS, f"--set=gateway.buffer_mib={BUFFER_MIB}"]
    with run_dev_cluster(tmp_path_factory.mktemp("cluster"), *options) as running_cluster:
        yield running_cluster


def list_sockets(ip: str, port: int) -> list[str]:
    """Return the line of `ss` for each connection to the address."""
    command = ["ss", "--no-header", "--oneline", "--tcp", "--numeric", "--memory"]
    return subprocess.check_output([*command, "src", f"{ip}:{port}"], text=True).splitlines()


def test_send_queues_of_persistent_connections_stay_within_the_pool(cluster: Cluster) -> None:
    command = wrap_in_sidecar(["node", "--eval", SERVER_SOURCE], "--forward=127.0.0.1:0")
    port = cluster.create_service("files", "ws", command=command)["ws"]
    address, client_count = (cluster.gateways[0].public_ip, port), 70
    with ExitStack() as stack:
        for _ in range(client_count):
            client = stack.enter_context(socket.socket())
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
            client.settimeout(SOCKET_TIMEOUT_S)
            client.connect(address)
            client.sendall(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
            # The rest of the response fits an enlarged buffer, so the exchange ends.
            missing_len = BODY_LEN - (3 << 18)
            while missing_len:
                data = client.recv(missing_len)
                assert data
                missing_len -= len(data)
        queued_len = sum(int(line.split()[2]) for line in list_sockets(*address))
        assert queued_len <= (BUFFER_MIB << 20) + client_count * STALLED_QUEUE_BYTES


def fill_paused_clients(
    endpoint: ScriptedEndpoint, client_count: int, stack: ExitStack
) -> list[socket.socket]:
    """Return clients of paused streams that have each sent 700 messages of mixed sizes."""
    generator = random.Random(1)
    clients = [stack.enter_context(endpoint.connect("pause")) for _ in range(client_count)]
    witness = stack.enter_context(endpoint.connect("echo"))
    for client in clients:
        client.setblocking(False)
    for _ in range(700):
        for client in clients:
            with suppress(BlockingIOError):
                client.send(bytes(1 + int(generator.lognormvariate(5.5, 1.3))))
        # The gateway sees each round before the next, however slowly it runs.
        witness.sendall(b"x")
        assert witness.recv(1) == b"x"
    return clients


def count_unacknowledged_segments(client: socket.socket) -> int:
    """Return `tcpi_unacked`."""
    info = client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 32)
    return int.from_bytes(info[24:28], sys.byteorder)


def test_gateway_accepts_every_segment_that_its_window_allows(tmp_path: Path) -> None:
    """A client whose segment is dropped backs off beyond the end of the pause."""
    with (
        run_dev_cluster(tmp_path / "cluster", *SMALL_CLUSTER_OPTIONS) as cluster,
        ExitStack() as stack,
    ):
        clients = fill_paused_clients(ScriptedEndpoint(cluster), 400, stack)
        wait_until(
            lambda: not any(map(count_unacknowledged_segments, clients)), "no client in backoff"
        )


def test_receive_buffer_of_a_paused_stream_makes_space_for_small_segments(cluster: Cluster) -> None:
    endpoint = ScriptedEndpoint(cluster)
    with ExitStack() as stack:
        fill_paused_clients(endpoint, 40, stack)
        text = "".join(list_sockets(endpoint.gateway.public_ip, endpoint.ports["tcp"]))
        buffer_sizes = map(int, re.findall(r",rb(\d+)", text))
        assert 2 * 65536 < max(buffer_sizes) < STALLED_QUEUE_BYTES


def test_receive_buffer_does_not_grow_for_a_queue_that_the_kernel_can_compact(
    cluster: Cluster,
) -> None:
    """Such growth would open a window, and leave no space for the segments that fill it."""
    endpoint = ScriptedEndpoint(cluster)
    with endpoint.connect("pause") as client, endpoint.connect("echo") as witness:
        for _ in range(2000):
            client.sendall(bytes(50))
            witness.sendall(b"x")
            assert witness.recv(1) == b"x"
        text = "".join(list_sockets(endpoint.gateway.public_ip, endpoint.ports["tcp"]))
        assert max(map(int, re.findall(r",rb(\d+)", text))) == 2 * 65536
