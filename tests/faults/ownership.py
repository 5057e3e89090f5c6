"""Records which service answers the new clients of an endpoint, and checks that against P1."""

import asyncio
import contextlib
import itertools
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import NamedTuple

from websockets.exceptions import InvalidStatus

from cluster import Cluster, Node
from faults.transports import TRANSPORT_OPENERS
from ledger_clients import Ledger

PROBE_INTERVAL_S = 0.4
PROBE_TIMEOUT_S = 10


class Assignment(NamedTuple):
    """A change of owner, which may take effect at any time after `request_time`."""

    request_time: float
    owner: str | None


class Probe(NamedTuple):
    """One new client. `service_name` is None if it got no reply."""

    gateway: str
    start_time: float
    end_time: float
    service_name: str | None


@dataclass
class Endpoint:
    """What a client dials. `suffixes` has the listen URLs that match it, most specific first."""

    scheme: str
    port: int
    suffixes: list[str]
    assignments: list[Assignment] = field(default_factory=list)
    probes: list[Probe] = field(default_factory=list)

    def list_urls(self) -> list[str]:
        return [f"{self.scheme}://0.0.0.0:{self.port}{suffix}" for suffix in self.suffixes]

    def record_owner(self, request_time: float, url_owners: dict[str, str]) -> None:
        owners = (url_owners[url] for url in self.list_urls() if url in url_owners)
        self.assignments.append(Assignment(request_time, next(owners, None)))

    def is_current(self, gateway: Node) -> bool:
        """Return whether a client of `gateway` has observed the last assignment."""
        request_time, owner = self.assignments[-1]
        return any(
            (probe.gateway, probe.service_name) == (gateway.name, owner)
            for probe in self.probes
            if probe.start_time > request_time
        )


def check_single_owner(endpoint: Endpoint) -> None:
    """P1: only an owner answers, and no former one once a client has reached a later one."""
    observations: list[tuple[float, int]] = []
    for probe in sorted(endpoint.probes, key=lambda probe: probe.start_time):
        if probe.service_name is None:
            continue
        earlier_indexes = (index for end_time, index in observations if end_time < probe.start_time)
        min_index = max(earlier_indexes, default=0)
        indexes = [
            index
            for index, (request_time, owner) in enumerate(endpoint.assignments)
            if index >= min_index and owner == probe.service_name and request_time < probe.end_time
        ]
        assert indexes, f"{endpoint.scheme}: {probe}, expected {endpoint.assignments[min_index:]}"
        observations.append((probe.end_time, indexes[0]))


async def fetch_service_name(ledger: Ledger, gateway: Node, scheme: str) -> str | None:
    with contextlib.suppress(OSError, EOFError, InvalidStatus):
        async with (
            asyncio.timeout(PROBE_TIMEOUT_S),
            TRANSPORT_OPENERS[scheme](ledger, gateway.public_ip, scheme) as transport,
        ):
            await transport.send_message(b"probe")
            return (await transport.receive_message()).split()[3].decode()
    return None


@contextlib.contextmanager
def run_probes(cluster: Cluster, endpoints: list[Endpoint]) -> Iterator[None]:
    """Dial each endpoint on each gateway continually, and check the record after the context."""
    is_stopping = threading.Event()
    ledger = Ledger("", {it.scheme: it.port for it in endpoints}, cluster.ca_file)

    async def probe_endpoint(endpoint: Endpoint, gateway: Node) -> None:
        start_time = time.monotonic()
        name = await fetch_service_name(ledger, gateway, endpoint.scheme)
        endpoint.probes.append(Probe(gateway.name, start_time, time.monotonic(), name))

    async def probe_endpoints() -> None:
        # Open loop, because a probe of an unreachable owner can block for a whole fault.
        async with asyncio.TaskGroup() as tasks:
            while not is_stopping.is_set():
                for endpoint, gateway in itertools.product(endpoints, cluster.gateways):
                    tasks.create_task(probe_endpoint(endpoint, gateway))
                await asyncio.sleep(PROBE_INTERVAL_S)

    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(asyncio.run, probe_endpoints())
        try:
            yield
        finally:
            is_stopping.set()
            result.result()
    for endpoint in endpoints:
        check_single_owner(endpoint)
