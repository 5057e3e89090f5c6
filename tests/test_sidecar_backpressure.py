"""Input that a sidecar holds back still arrives exactly, across moves, aborts and closes."""

import random
import socket
import time
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import Cluster, run_dev_cluster, wait_until
from quic_client import QuicClient
from scripted_client import SMALL_CLUSTER_OPTIONS, SOCKET_TIMEOUT_S, read_to_end
from sidecar_commands import build_python_command, wrap_in_sidecar

SERVICE = "slow"
LINGER_MS = 2000
UPLOAD_COUNT = 4
DATAGRAM_BYTES = 1000
# Exceeds the sidecar's socket and buffer, and the gateway's queue, several times.
FLOOD_DATAGRAM_COUNT = 3000
BATCH_DATAGRAM_COUNT = 30


class SlowEndpoint:
    """A new slow_service.py, and the numbers that it has recorded."""

    def __init__(self, cluster: Cluster, directory: Path, freeze_timeout_ms: int = 20000) -> None:
        self.cluster, self.directory = cluster, directory
        child = [*build_python_command(Path(__file__).with_name("slow_service.py")), str(directory)]
        # This limit makes each stream's input quota 8 KiB.
        options = [f"--backlog-limit-bytes={64 << 10}", f"--freeze-timeout-ms={freeze_timeout_ms}"]
        command = wrap_in_sidecar(child, *options)
        ports = cluster.create_service(SERVICE, "tcp", "quic", command=command)
        self.addresses = {key: (cluster.gateways[0].public_ip, port) for key, port in ports.items()}

    def read_numbers(self, file_name: str) -> list[int]:
        path = self.directory / file_name
        return list(map(int, path.read_text().split("\n")[:-1])) if path.exists() else []

    def abort_move(self) -> None:
        (self.directory / "fail").touch()
        result = self.cluster.run_command("move", SERVICE, "--max-attempts=1", check=False)
        assert "scripted snapshot failure" in result.stderr
        (self.directory / "fail").unlink()

    def block_and_flood(self) -> QuicClient:
        """Return a client that has sent the blocked service enough datagrams to pause them."""
        (self.directory / "block").touch()
        client = QuicClient(self.cluster, self.addresses["quic"])
        client.run_until(lambda: client.is_connected)
        for start_index in range(0, FLOOD_DATAGRAM_COUNT, BATCH_DATAGRAM_COUNT):
            for index in range(start_index, start_index + BATCH_DATAGRAM_COUNT):
                client.send_datagram(index.to_bytes(DATAGRAM_BYTES))
            client.flush_datagrams()
        return client

    def unblock_service(self) -> None:
        (self.directory / "block").unlink(missing_ok=True)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    options = [*SMALL_CLUSTER_OPTIONS, f"--set=gateway.timeouts.linger_ms={LINGER_MS}"]
    with run_dev_cluster(tmp_path_factory.mktemp("backpressure"), *options) as running_cluster:
        yield running_cluster


@pytest.fixture
def endpoint(cluster: Cluster, tmp_path: Path) -> Iterator[SlowEndpoint]:
    endpoint = SlowEndpoint(cluster, tmp_path)
    yield endpoint
    endpoint.unblock_service()
    cluster.run_command("service", "delete", SERVICE)


def test_streams_held_by_their_quota_survive_moves_and_aborts(endpoint: SlowEndpoint) -> None:
    def run_handovers() -> None:
        for _ in range(2):
            endpoint.abort_move()
            endpoint.cluster.run_command("move", SERVICE)

    def upload_during_handovers(seed: int) -> int:
        generator, checksum = random.Random(seed), 0
        with socket.create_connection(endpoint.addresses["tcp"], SOCKET_TIMEOUT_S) as client:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 128 << 10)
            while not handovers.done():
                chunk = generator.randbytes(50_000)
                client.sendall(chunk)
                checksum = zlib.crc32(chunk, checksum)
            client.shutdown(socket.SHUT_WR)
            assert read_to_end(client) == b""
        return checksum

    with ThreadPoolExecutor(UPLOAD_COUNT + 1) as executor:
        handovers = executor.submit(run_handovers)
        expected_checksums = sorted(executor.map(upload_during_handovers, range(UPLOAD_COUNT)))
        handovers.result()
    assert sorted(endpoint.read_numbers("checksums")) == expected_checksums


def test_paused_datagrams_resume_in_order_after_a_readdress(endpoint: SlowEndpoint) -> None:
    client = endpoint.block_and_flood()
    endpoint.cluster.run_command("readdress", SERVICE)
    client.send_datagram(FLOOD_DATAGRAM_COUNT.to_bytes(DATAGRAM_BYTES))
    endpoint.unblock_service()
    client.run_until(lambda: FLOOD_DATAGRAM_COUNT in endpoint.read_numbers("datagrams"))
    indexes = endpoint.read_numbers("datagrams")
    assert indexes == sorted(set(indexes))
    assert len(indexes) < FLOOD_DATAGRAM_COUNT, "the gateway dropped no datagram"


def test_paused_datagrams_do_not_abort_a_finished_upload(endpoint: SlowEndpoint) -> None:
    client = endpoint.block_and_flood()
    client.upload_and_close(client.open_stream(is_unidirectional=True), bytes(50))
    time.sleep(LINGER_MS / 1000 + 0.5)
    endpoint.unblock_service()
    checksums = wait_until(lambda: endpoint.read_numbers("checksums"), "the end of the upload")
    assert checksums == [zlib.crc32(bytes(50))]


def test_pause_starts_after_the_target_has_applied_its_parts(
    cluster: Cluster, tmp_path: Path
) -> None:
    (tmp_path / "part").touch()
    endpoint = SlowEndpoint(cluster, tmp_path, freeze_timeout_ms=2000)
    cluster.run_command("move", SERVICE, "--max-attempts=1")
    assert endpoint.read_numbers("restored_parts") == [0]
    cluster.run_command("service", "delete", SERVICE)
