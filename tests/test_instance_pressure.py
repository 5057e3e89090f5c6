"""An instance whose service or clients stop reading, measured from outside across a move."""

import contextlib
import os
import re
import signal
import socket
import subprocess
import sys
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

import pressure_service
from cluster import SPLICE_BINARY, Cluster, run_dev_cluster, wait_until
from pressure import fill_sockets, raise_descriptor_limit, read_heap_bytes
from pressure_service import BROADCAST_BYTES, build_broadcast
from quic_client import QuicClient, run_clients_until
from scripted_client import SMALL_CLUSTER_OPTIONS, SOCKET_TIMEOUT_S, read_exactly, read_to_end

BUDGET_BYTES = int(os.environ.get("SPLICE_TEST_BUDGET_MIB", "16")) << 20
STREAM_COUNT = int(os.environ.get("SPLICE_TEST_STREAM_COUNT", "400"))
BACKLOG_POOL_BYTES = BUDGET_BYTES * 3 // 8
REASSEMBLY_POOL_BYTES = BUDGET_BYTES * 7 // 32
MESSAGE_LIMIT_BYTES = 1 << 20
STALL_TIMEOUT_S = 2
STREAMS_PER_QUIC_CONNECTION = 100
CLIENT_BUFFER_BYTES = 4096
# The bounds of docs/memory.md.
FIXED_HEAP_BYTES = 4 << 20
HEAP_BYTES_PER_STREAM = 2 << 10
BYTES_PER_RECIPIENT = 32
KERNEL_BYTES = BUDGET_BYTES // 2
UPGRADE_REQUEST = (
    b"GET / HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n"
)


def encode_frame_header(payload_bytes: int) -> bytes:
    """Return the header of a binary WebSocket message whose mask is zero."""
    if payload_bytes < 126:
        return bytes([0x82, 0x80 | payload_bytes]) + bytes(4)
    return b"\x82\xff" + payload_bytes.to_bytes(8) + bytes(4)


class Instance:
    """A new pressure service, with clients that do not read, and the peaks of its memory."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.name = f"pressure-{uuid.uuid4().hex[:8]}"
        sidecar = [SPLICE_BINARY, "sidecar", f"--memory-budget-bytes={BUDGET_BYTES}"]
        command = [*sidecar, "--", sys.executable, pressure_service.__file__]
        ports = cluster.create_service(self.name, "tcp", "ws", "quic", command=command)
        self.addresses = {key: (cluster.gateways[0].public_ip, port) for key, port in ports.items()}
        self.holder = cluster.get_holder(self.name)
        self.idle_heap_bytes = read_heap_bytes(self.holder["pid"])
        self.peak_heap_bytes = self.peak_kernel_bytes = 0
        self.sockets: list[socket.socket] = []
        self.quic_clients: list[QuicClient] = []

    def connect(self, command: str, scheme: str = "tcp") -> socket.socket:
        client = socket.socket()
        client.settimeout(SOCKET_TIMEOUT_S)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, CLIENT_BUFFER_BYTES)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, CLIENT_BUFFER_BYTES)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # With fewer than two segments in a buffer, each would wait for a delayed acknowledgement.
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, CLIENT_BUFFER_BYTES // 4)
        client.connect(self.addresses[scheme])
        if scheme == "ws":
            client.sendall(UPGRADE_REQUEST)
            assert client.recv(1024).startswith(b"HTTP/1.1 101")
            client.sendall(encode_frame_header(len(command)))
        client.sendall(command.encode())
        return client

    def open_streams(self, command: str, scheme: str) -> None:
        """Open `STREAM_COUNT` streams, and wait until the service has each one's command."""
        expected_count = self.count_streams() + STREAM_COUNT
        if scheme != "quic":
            self.sockets += [self.connect(command, scheme) for _ in range(STREAM_COUNT)]
        else:
            for _ in range(STREAM_COUNT // STREAMS_PER_QUIC_CONNECTION):
                self.open_quic_connection(command)
        run_clients_until(self.quic_clients, lambda: self.count_streams() == expected_count)

    def open_quic_connection(self, command: str) -> None:
        client = QuicClient(self.cluster, self.addresses["quic"], max_stream_data=1024)
        # aioquic has no read call, so the client withholds MAX_STREAM_DATA instead.
        client.quic._write_stream_limits = lambda *_, **__: None  # type: ignore[method-assign]
        for _ in range(STREAMS_PER_QUIC_CONNECTION):
            client.quic.send_stream_data(client.open_stream(), command.encode())
        self.quic_clients.append(client)

    def fill_reassembly_pool(self) -> list[socket.socket]:
        """Return WebSocket clients that have each sent all but one byte of a largest message."""
        client_count = REASSEMBLY_POOL_BYTES // MESSAGE_LIMIT_BYTES
        clients = [self.connect("read", "ws") for _ in range(client_count)]
        data = encode_frame_header(MESSAGE_LIMIT_BYTES) + bytes(MESSAGE_LIMIT_BYTES - 1)
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda client: client.sendall(data), clients))
        return clients

    def send_until_blocked(self) -> None:
        """Write on every stream until flow control stops all of them."""
        fill_sockets(self.sockets)
        streams = [it for client in self.quic_clients for it in client.quic._streams.values()]
        queued_offsets: dict[object, int] = {}
        while drained := [
            it for it in streams if it.sender.highest_offset >= queued_offsets.get(it, 0)
        ]:
            for stream in drained:
                stream.sender.write(bytes(16 << 10))
                queued_offsets[stream] = stream.sender.highest_offset + 1
            for client in self.quic_clients:
                client.run_for(0.05)
        self.sample_memory()

    def send_broadcasts(self, message_count: int) -> int:
        """Return the number of open streams."""
        with self.connect(f"broadcast {message_count}") as client:
            return int(read_to_end(client))

    def count_streams(self) -> int:
        return self.send_broadcasts(0)

    def sample_heap(self) -> None:
        heap_bytes = read_heap_bytes(self.holder["pid"]) - self.idle_heap_bytes
        self.peak_heap_bytes = max(self.peak_heap_bytes, heap_bytes)

    def sample_memory(self) -> None:
        self.sample_heap()
        command = ["ss", "--tcp", "--memory", "-n", "src", self.holder["private_address"]]
        queues = re.findall(r"[(,][rw](\d+)", subprocess.check_output(command, text=True))
        self.peak_kernel_bytes = max(self.peak_kernel_bytes, sum(map(int, queues)))

    def check_memory_across_move(self) -> None:
        """Move the service, and check the bounds on its source and its target."""
        self.sample_memory()
        resting_bytes = self.peak_heap_bytes
        with ThreadPoolExecutor() as executor:
            move = executor.submit(self.cluster.run_json, "move", self.name)
            # These errors mean that the source has exited.
            with contextlib.suppress(OSError, IndexError):
                while not move.done():
                    self.sample_heap()
                    time.sleep(0.002)
            statistics = move.result()["statistics"]
        source_bytes, self.peak_heap_bytes = self.peak_heap_bytes, 0
        self.holder = self.cluster.get_holder(self.name)
        self.sample_memory()
        print(
            f"KiB of heap: {resting_bytes >> 10} at rest, {source_bytes >> 10} on the source, "
            f"{self.peak_heap_bytes >> 10} on the target; kernel {self.peak_kernel_bytes >> 10}; "
            f"frozen for {statistics['stall_us'] // 1000} ms; {self.count_streams()} streams"
        )
        overhead_bytes = FIXED_HEAP_BYTES + STREAM_COUNT * HEAP_BYTES_PER_STREAM
        assert resting_bytes <= BUDGET_BYTES + overhead_bytes
        assert max(source_bytes, self.peak_heap_bytes) <= 2 * BUDGET_BYTES + overhead_bytes
        assert self.peak_kernel_bytes <= KERNEL_BYTES


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    raise_descriptor_limit()
    setting = f"--set=gateway.limits.client_socket_buffer_bytes={CLIENT_BUFFER_BYTES}"
    directory = tmp_path_factory.mktemp("instance-pressure")
    with run_dev_cluster(directory, *SMALL_CLUSTER_OPTIONS, setting) as cluster:
        yield cluster


@pytest.fixture
def instance(small_cluster: Cluster) -> Iterator[Instance]:
    instance = Instance(small_cluster)
    yield instance
    small_cluster.run_command("service", "delete", instance.name)
    for client in instance.sockets:
        client.close()


# On a loaded machine, the clients prolong the holder's pause, and control moves it as unreachable.
@pytest.mark.exclusive
@pytest.mark.parametrize("scheme", ["tcp", "ws", "quic"])
def test_memory_is_bounded_when_the_service_stops_reading(instance: Instance, scheme: str) -> None:
    def count_timeouts() -> float:
        """Count the WebSocket clients whose partial message has stalled."""
        metric = 'closes_total{reason="client_timeout"}'
        return instance.cluster.gateways[0].read_gateway_metric(metric) if scheme == "ws" else 0

    initial_timeout_count = count_timeouts()
    # Windows grow while the service reads.
    instance.open_streams(f"read {BUDGET_BYTES // 8 // STREAM_COUNT}", scheme)
    fill_time = time.monotonic()
    partial_senders = instance.fill_reassembly_pool() if scheme == "ws" else []
    if scheme == "ws":
        for client in instance.sockets:
            client.sendall(encode_frame_header(MESSAGE_LIMIT_BYTES))
    os.kill(instance.holder["pid"], signal.SIGSTOP)
    try:
        instance.send_until_blocked()
    finally:
        os.kill(instance.holder["pid"], signal.SIGCONT)
    for _ in range(3):
        # The reply follows the input that waits for the service.
        instance.count_streams()
        instance.send_until_blocked()
    instance.check_memory_across_move()
    expected_count = STREAM_COUNT + len(partial_senders) + initial_timeout_count
    wait_until(lambda: instance.count_streams() + count_timeouts() == expected_count, "all streams")
    # Only a message with a reservation can time out, and the pool has one for each partial sender.
    timeout_count = count_timeouts() - initial_timeout_count
    period_count = (time.monotonic() - fill_time) // STALL_TIMEOUT_S
    assert timeout_count <= len(partial_senders) * period_count


@pytest.mark.parametrize("scheme", ["tcp", "ws", "quic"])
def test_memory_is_bounded_when_clients_stop_reading(instance: Instance, scheme: str) -> None:
    instance.open_streams(f"flood {BACKLOG_POOL_BYTES * 9 // 10 // STREAM_COUNT}", scheme)
    instance.check_memory_across_move()
    assert instance.count_streams() == STREAM_COUNT


def test_broadcasts_beyond_the_budget_reset_only_stalled_clients(instance: Instance) -> None:
    instance.open_streams("subscribe", "tcp")
    # Within one batch, no client has had time to read.
    batch_size = min(250, BACKLOG_POOL_BYTES * 5 // 8 // (STREAM_COUNT * BYTES_PER_RECIPIENT))
    with instance.connect("subscribe") as reader:
        wait_until(lambda: instance.count_streams() > STREAM_COUNT, "the reader's subscription")
        # No backlog reaches its own limit of 4 MiB.
        for start_index in range(0, 16_000, batch_size):
            stream_count = instance.send_broadcasts(batch_size)
            messages = map(build_broadcast, range(start_index, start_index + batch_size))
            assert read_exactly(reader, batch_size * BROADCAST_BYTES) == b"".join(messages)
            if stream_count <= STREAM_COUNT:
                break
        instance.check_memory_across_move()
        assert instance.send_broadcasts(1) <= STREAM_COUNT
        assert read_exactly(reader, BROADCAST_BYTES) == build_broadcast(start_index + batch_size)
