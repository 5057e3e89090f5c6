"""What clients, instances and the operator observed. All times are from one monotonic clock."""

from dataclasses import dataclass, field
from typing import Literal, NamedTuple

QUIC_KINDS = ("quic", "datagram")
WEBSOCKET_KINDS = ("ws", "wss")
SERVICE_RESTART_ERROR = "WebSocket status 1012"


class TimedMessage(NamedTuple):
    time: float
    data: bytes


@dataclass
class Session:
    """One client connection. Each of its requests starts with `name`."""

    name: str
    kind: str
    gateway: str
    start_time: float
    sent: list[TimedMessage] = field(default_factory=list)
    received: list[TimedMessage] = field(default_factory=list)
    # "truncated" is a clean end of the stream before the last reply.
    end: Literal["open", "completed", "reset", "truncated"] = "open"
    end_time: float = float("inf")
    error: str = ""

    def list_replies(self) -> list[TimedMessage]:
        return [message for message in self.received if is_reply(message.data)]


@dataclass
class Event:
    """One line of an instance's record: "input", "output" or the name of a breakpoint."""

    kind: str
    time: float
    pid: int
    generation: int = 0
    epoch: int = 0
    sessions: list[str] = field(default_factory=list)
    crc32: int = 0
    total: int = 0
    # The start time of the process `pid`, in clock ticks.
    start_ticks: int = 0


class RouteVersion(NamedTuple):
    version: int
    generation: int
    epoch: int


class Outage(NamedTuple):
    """The interval from a gateway's crash until it is ready again."""

    gateway: str
    start_time: float
    end_time: float
    # The kinds of session that the crashed process had, or None for all.
    kinds: tuple[str, ...] | None = None
    # It was the source of an evacuation, so it only forwarded the flows that had moved.
    is_evacuation_source: bool = False


@dataclass
class History:
    """The record of one service. `events` is empty for the ledger example."""

    service_name: str
    sessions: list[Session] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)
    # The results of sequential reads and acknowledged writes.
    routes: list[RouteVersion] = field(default_factory=list)
    gateway_outages: list[Outage] = field(default_factory=list)
    is_takeover_allowed: bool = False

    def select_events(self, *kinds: str) -> list[Event]:
        return [event for event in self.events if event.kind in kinds]

    def has_takeover(self) -> bool:
        return self.routes[0].generation != self.routes[-1].generation

    def list_latencies(self) -> list[float]:
        """Return the seconds from request to reply, for the clients that read promptly."""
        return [
            reply.time - request.time
            for session in self.sessions
            if session.kind != "small_buffer"
            for request, reply in zip(session.sent, session.list_replies(), strict=False)
        ]

    def format_summary(self) -> str:
        latencies = self.list_latencies()
        reset_count = sum(session.end == "reset" for session in self.sessions)
        return (
            f"{self.service_name}: sessions={len(self.sessions)} replies={len(latencies)} "
            f"resets={reset_count} takeover={self.has_takeover()} "
            f"max_latency_s={max(latencies):.2f}"
        )


def is_reply(message: bytes) -> bool:
    return not message.startswith(b"tick ")
