"""Everything that one run observed. All times are from one monotonic clock."""

from dataclasses import dataclass, field
from typing import NamedTuple

from faults.history import History, RouteVersion

# A forwarded server's totals start at its start time in milliseconds, multiplied by this.
INCARNATION_FACTOR = 10**7


@dataclass
class Fault:
    name: str
    start_time: float
    end_time: float = float("inf")
    # When the cluster had recovered from the fault's round.
    recovery_time: float = float("inf")
    # The hosts whose instances control may consider dead, and the services whose holder was killed.
    lost_hosts: list[str] = field(default_factory=list)
    lost_services: list[str] = field(default_factory=list)


class Crash(NamedTuple):
    """The interval from a gateway's kill until it is ready, and the IPs that it had."""

    gateway: str
    ips: list[str]
    start_time: float
    end_time: float
    is_evacuation_source: bool = False


class View(NamedTuple):
    """One read of a service through the control API."""

    start_time: float
    end_time: float
    route: RouteVersion
    # Those of the holder and of a move's target.
    hosts: list[str]
    label: int


class OutboundLine(NamedTuple):
    sequence: int
    send_time: float
    # The CRC-32 of the payloads that the program has sent, and of those that have arrived.
    sent_crc32: int
    arrived_crc32: int
    # The number and CRC-32 of the bytes that the program has read.
    read_length: int
    read_crc32: int


@dataclass
class OutboundConnection:
    """A forwarded server's own connection, as its destination saw it."""

    peer_ip: str
    start_time: float
    service_name: str = ""
    incarnation: int = 0
    name: str = ""
    # How the program saw the end of its previous connection: "completed", "reset" or "truncated".
    previous_name: str = ""
    previous_end: str = ""
    lines: list[OutboundLine] = field(default_factory=list)
    output: bytearray = field(default_factory=bytearray)
    end: str = "open"
    end_time: float = float("inf")


@dataclass
class ServiceRecord:
    """`history.sessions[].gateway` is a public IP, because evacuations move those."""

    history: History
    is_udp: bool
    is_replicated: bool
    is_image: bool
    views: list[View] = field(default_factory=list)
    # The time at which each value of the label was acknowledged, starting with value 1.
    label_times: list[float] = field(default_factory=list)


@dataclass
class Record:
    services: dict[str, ServiceRecord] = field(default_factory=dict)
    faults: list[Fault] = field(default_factory=list)
    crashes: list[Crash] = field(default_factory=list)
    # The start and the end of each evacuation.
    evacuations: list[tuple[float, float]] = field(default_factory=list)
    outbound_connections: list[OutboundConnection] = field(default_factory=list)
    # For each UDP client of the port that changes its owner, the services that have answered it.
    port_owners: dict[str, list[str]] = field(default_factory=dict)
    # Nodes that exited by themselves, panics, and rounds without a recovery.
    failures: list[str] = field(default_factory=list)
    counts: dict[str, int] = field(default_factory=dict)

    def add_count(self, name: str, count: int = 1) -> None:
        self.counts[name] = self.counts.get(name, 0) + count
