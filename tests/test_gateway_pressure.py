"""The gateway under slow readers, slow services and saturated sockets, measured from outside."""

import random
import re
import selectors
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Cluster, run_dev_cluster, wait_until
from pressure import fill_sockets, raise_descriptor_limit, read_heap_bytes
from scripted_client import SMALL_CLUSTER_OPTIONS, ScriptedEndpoint, check_echo, read_exactly

BUDGET_MIB = 16
LINK_TIMEOUT_MS = 1500
CLIENT_BUFFER_BYTES = 4096
# The bounds of docs/memory.md, for each connection.
HEAP_BYTES = {"tcp": 1 << 10, "tls": 24 << 10}
KERNEL_BYTES = 192 << 10


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    raise_descriptor_limit()
    settings = [f"buffer_mib={BUDGET_MIB}", f"timeouts.link_ms={LINK_TIMEOUT_MS}", "worker_count=2"]
    options = [*SMALL_CLUSTER_OPTIONS, *(f"--set=gateway.{setting}" for setting in settings)]
    with run_dev_cluster(tmp_path_factory.mktemp("pressure"), *options) as cluster:
        yield cluster


@pytest.fixture
def endpoint(small_cluster: Cluster) -> Iterator[ScriptedEndpoint]:
    endpoint = ScriptedEndpoint(small_cluster)
    yield endpoint
    small_cluster.run_command("service", "delete", endpoint.name)
    wait_until(lambda: endpoint.read_metric("budget_used_bytes") == 0, "the budget to be free")


def read_socket_bytes(endpoint: ScriptedEndpoint, scheme: str, fields: str = "r|w") -> int:
    """Sum `fields` of `ss --memory`, by default both queues, over the gateway's client sockets."""
    address = f"{endpoint.gateway.public_ip}:{endpoint.ports[scheme]}"
    table = subprocess.check_output(["ss", "--tcp", "--memory", "-n", "src", address], text=True)
    return sum(map(int, re.findall(rf"[(,](?:{fields})(\d+)", table)))


@pytest.mark.parametrize(("scheme", "client_count"), [("tcp", 2000), ("tls", 300)])
@pytest.mark.parametrize("command", ["flood", "pause"])
def test_memory_levels_off_when_one_side_stops_reading(
    endpoint: ScriptedEndpoint, command: str, scheme: str, client_count: int
) -> None:
    initial_heap_bytes = read_heap_bytes(endpoint.gateway.pid)
    clients = [endpoint.connect(command, scheme, CLIENT_BUFFER_BYTES) for _ in range(client_count)]
    if command == "pause":
        fill_sockets(clients)
    samples = [0]

    def has_levelled_off() -> bool:
        time.sleep(0.2)
        samples.append(read_socket_bytes(endpoint, scheme))
        return 0 < samples[-1] <= samples[-2]

    wait_until(has_levelled_off, "socket memory to level off")
    endpoint.move_service()
    wait_until(has_levelled_off, "socket memory to level off after the move")
    heap_bytes = read_heap_bytes(endpoint.gateway.pid) - initial_heap_bytes
    print(f"heap {heap_bytes >> 10} KiB, kernel {max(samples) // client_count} bytes per client")
    assert heap_bytes <= (BUDGET_MIB << 20) + client_count * HEAP_BYTES[scheme]
    assert max(samples) <= client_count * KERNEL_BYTES
    assert endpoint.read_metric("budget_peak_bytes") <= BUDGET_MIB << 20
    assert endpoint.read_metric("connections") == client_count


def test_socket_buffers_grow_only_during_a_bulk_transfer(endpoint: ScriptedEndpoint) -> None:
    with endpoint.connect(f"reset {4 << 20}") as client:
        read_exactly(client, 4 << 20)
        assert read_socket_bytes(endpoint, "tcp", "tb") > 128 << 10
        wait_until(lambda: read_socket_bytes(endpoint, "tcp", "tb") == 128 << 10, "the base size")


def test_stalled_readers_block_neither_other_clients_nor_a_move(endpoint: ScriptedEndpoint) -> None:
    stalled = [endpoint.connect("flood", buffer_bytes=CLIENT_BUFFER_BYTES) for _ in range(900)]
    healthy = [endpoint.connect("echo") for _ in range(100)]
    with ThreadPoolExecutor() as executor:
        move = executor.submit(endpoint.move_service)
        while not move.done():
            check_echo(*healthy)
        move.result()
    check_echo(*healthy)
    assert read_exactly(stalled[0], 1 << 19) == bytes(1 << 19)


class SaturatingClient:
    """Writes a repeating pattern whenever it can, and verifies the echo in small reads."""

    PERIOD = 65_521

    def __init__(self, endpoint: ScriptedEndpoint) -> None:
        self.socket = endpoint.connect("echo", buffer_bytes=CLIENT_BUFFER_BYTES)
        self.socket.setblocking(False)
        self.pattern = memoryview(2 * random.randbytes(self.PERIOD))
        self.sent_count = self.received_count = 0

    def handle_events(self, events: int) -> None:
        if events & selectors.EVENT_WRITE:
            self.sent_count += self.socket.send(self.pattern[self.sent_count % self.PERIOD :])
        if events & selectors.EVENT_READ:
            data = self.socket.recv(CLIENT_BUFFER_BYTES)
            assert data, "the gateway closed the connection"
            assert data == self.pattern[self.received_count % self.PERIOD :][: len(data)]
            self.received_count += len(data)


def test_saturation_in_both_directions_does_not_deadlock(endpoint: ScriptedEndpoint) -> None:
    clients = [SaturatingClient(endpoint) for _ in range(500)]
    selector = selectors.DefaultSelector()
    for client in clients:
        selector.register(client.socket, selectors.EVENT_READ | selectors.EVENT_WRITE, client)

    def move_and_wait_for_progress() -> None:
        time.sleep(1.2 * LINK_TIMEOUT_MS / 1000)
        endpoint.move_service()
        targets = [(client, client.sent_count) for client in clients]
        wait_until(
            lambda: all(client.received_count > target for client, target in targets),
            "every stream to echo bytes that it sent after the move",
            timeout_s=60,
        )

    with ThreadPoolExecutor() as executor:
        progress = executor.submit(move_and_wait_for_progress)
        while not progress.done():
            for key, events in selector.select(0.1):
                key.data.handle_events(events)
        progress.result()
    assert endpoint.read_metric('link_failures_total{reason="timeout"}') == 0


def test_pause_of_a_slow_service_takes_effect_before_its_backlog_overflows(
    small_cluster: Cluster,
) -> None:
    endpoint = ScriptedEndpoint(small_cluster, f"--backlog-limit-bytes={64 << 10}")
    payload = random.randbytes(2 << 20)
    with endpoint.connect("slow_echo") as client, ThreadPoolExecutor() as executor:
        upload = executor.submit(client.sendall, payload)
        time.sleep(1.5)
        assert read_exactly(client, len(payload)) == payload
        upload.result()
    small_cluster.run_command("service", "delete", endpoint.name)
