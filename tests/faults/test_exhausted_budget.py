"""A storm while clients that read nothing hold so much of the budget that new ones are refused."""

import contextlib
import itertools
import random
import socket
from pathlib import Path

from faults.load import run_load
from faults.service import LedgerService, RecordedService
from lab import run_lab
from ledger_clients import ReplyChecker
from pressure import raise_descriptor_limit

SOCKET_BUFFER_BYTES = 4096
# A large reply exceeds its socket buffers and window. The small ones take the remaining windows.
LARGE_REQUEST_BYTES, LARGE_REQUEST_COUNT = 64 << 10, 200
SMALL_REQUEST_BYTES, MAX_SMALL_REQUEST_COUNT = 16, 10_000
SERVICE_COUNT = 20
LAB_OPTIONS = [
    "--gateways=1",
    "--set=gateway.buffer_mib=1",
    "--set=gateway.timeouts.connect_ms=1000",
    f"--set=gateway.limits.client_socket_buffer_bytes={SOCKET_BUFFER_BYTES}",
]


class StalledClient:
    """Sends one request, and reads the reply only in `check_reply`."""

    def __init__(self, service: LedgerService, size: int, seed: int) -> None:
        self.checker = ReplyChecker(service.endpoint)
        self.request = random.Random(seed).randbytes(size // 2).hex().encode()
        self.socket = socket.socket()
        self.socket.settimeout(30)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SOCKET_BUFFER_BYTES)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2 * size)
        self.socket.connect((service.cluster.gateways[0].public_ip, service.endpoint.ports["tcp"]))
        self.socket.sendall(self.request + b"\n")

    def wait_for_reply(self) -> None:
        self.socket.recv(1, socket.MSG_PEEK)

    def check_reply(self) -> None:
        with self.socket, self.socket.makefile("rb") as lines:
            self.checker.check_reply(self.request, lines.readline().removesuffix(b"\n"))


def exhaust_budget(ledgers: list[LedgerService]) -> list[StalledClient]:
    """Connect stalled clients until the gateway refuses one, and return the accepted ones."""
    services = itertools.cycle(ledgers)
    seeds = range(LARGE_REQUEST_COUNT)
    clients = [StalledClient(next(services), LARGE_REQUEST_BYTES, seed) for seed in seeds]
    for client in clients:
        client.wait_for_reply()
    with contextlib.suppress(ConnectionError):
        for seed in range(MAX_SMALL_REQUEST_COUNT):
            client = StalledClient(next(services), SMALL_REQUEST_BYTES, seed)
            client.wait_for_reply()
            clients.append(client)
    return clients


def test_storm_at_an_exhausted_budget_loses_nothing(tmp_path: Path) -> None:
    raise_descriptor_limit()
    with run_lab(tmp_path, *LAB_OPTIONS) as lab:
        gateway, recorded = lab.gateways[0], RecordedService(lab, "recorded")
        ledgers = [LedgerService(lab, f"ledger-{index}") for index in range(SERVICE_COUNT)]
        with run_load(recorded, ledgers[0], has_short_lived_clients=False) as load:
            load.wait_for_progress()
            clients = exhaust_budget(ledgers)
            metrics = gateway.read_metrics()
            assert metrics['splice_gateway_closes_total{reason="budget_exhausted"}'] == 1

            lab.run_command("reshuffle")
            load.wait_for_progress()
            for client in clients:
                client.check_reply()
        for service in (recorded, ledgers[0]):
            service.check_history()
            print(service.history.format_summary())
        for service in (recorded, *ledgers):
            assert service.read_route()["epoch"] > service.history.routes[0].epoch
        assert gateway.read_metrics()["splice_gateway_budget_peak_bytes"] <= 1 << 20
