"""aioquic clients that keep a ledger busy from one thread, and check every reply."""

import contextlib
import random
import select
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor

from cluster import Cluster, wait_until
from ledger_clients import Ledger, ReplyChecker
from quic_client import QuicClient, WebTransportClient

QUIC_SCHEMES = ("quic", "webtransport")
CLIENT_TYPES: dict[str, type[QuicClient]] = {"quic": QuicClient, "webtransport": WebTransportClient}
REQUEST_INTERVAL_S = 0.2
# The largest exceeds a stream's initial window.
REQUEST_SIZES = (10, 100, 3000, 10, 100, 40_000)


class BusyClient:
    """Has at most one request unanswered."""

    def __init__(self, client: QuicClient, ledger: Ledger, has_large_requests: bool) -> None:
        self.client, self.checker = client, ReplyChecker(ledger)
        self.sizes = REQUEST_SIZES if has_large_requests else REQUEST_SIZES[:2]
        self.stream_id: int | None = None
        self.request: bytes | None = None
        self.due_time = 0.0

    def advance(self) -> None:
        client = self.client
        if client.is_connected and not client.close_event:
            if self.stream_id is None:
                self.stream_id = client.open_stream()
            stream = client.streams[self.stream_id]
            if self.request is None and time.monotonic() > self.due_time:
                size = self.sizes[self.checker.sequence % len(self.sizes)]
                self.request = random.randbytes(size // 2).hex().encode()
                client.quic.send_stream_data(self.stream_id, self.request + b"\n")
            elif self.request is not None and b"\n" in stream.data:
                reply, _, stream.data = stream.data.partition(b"\n")
                self.checker.check_reply(self.request, bytes(reply))
                self.request, self.due_time = None, time.monotonic() + REQUEST_INTERVAL_S
        client.send_packets()


class QuicLoad:
    def __init__(self, clients: list[BusyClient]) -> None:
        self.clients = clients
        self.is_stopping = threading.Event()
        self.result: Future[None] = Future()

    def run_clients(self) -> None:
        while not self.is_stopping.is_set():
            for busy_client in self.clients:
                busy_client.advance()
            for client in select.select([it.client for it in self.clients], [], [], 0.01)[0]:
                client.receive_packets()
        for busy_client in self.clients:
            busy_client.client.close()

    def wait_for_progress(self, min_count: int | None = None) -> None:
        """Wait until each client, or `min_count` of them, has the reply to a new request."""
        start_counts = [it.checker.sequence for it in self.clients]

        def has_progressed() -> bool:
            assert not self.result.done(), self.result.result()
            if min_count is None:
                assert not any(events := [it.client.close_event for it in self.clients]), events
            pairs = zip(self.clients, start_counts, strict=True)
            count = sum(it.checker.sequence >= start + 2 for it, start in pairs)
            return count >= (len(self.clients) if min_count is None else min_count)

        wait_until(has_progressed, "the QUIC clients' replies", timeout_s=90)


@contextlib.contextmanager
def run_quic_load(
    cluster: Cluster, ledgers: list[Ledger], ip: str, count: int, loss_share: float = 0
) -> Iterator[QuicLoad]:
    """Run `count` clients of each QUIC scheme and service. One of each sends large requests."""
    clients = [
        BusyClient(
            CLIENT_TYPES[scheme](cluster, (ip, ledger.ports[scheme]), idle_timeout=300),
            ledger,
            has_large_requests=index == 0,
        )
        for ledger in ledgers
        for scheme in QUIC_SCHEMES
        for index in range(count)
    ]
    load = QuicLoad(clients)
    with ThreadPoolExecutor() as executor:
        load.result = executor.submit(load.run_clients)
        try:
            load.wait_for_progress()
            for busy_client in clients:
                busy_client.client.impair_path(loss_share)
            yield load
        finally:
            load.is_stopping.set()
        load.result.result()


def start_handshake(cluster: Cluster, ip: str, ledger: Ledger, scheme: str) -> QuicClient:
    """Return a client that has not read the gateway's answer to its Initial."""
    client = CLIENT_TYPES[scheme](cluster, (ip, ledger.ports[scheme]), idle_timeout=300)

    def is_answered() -> bool:
        client.send_packets()
        return bool(select.select([client], [], [], 0.1)[0])

    wait_until(is_answered, "the gateway's Initial")
    return client
