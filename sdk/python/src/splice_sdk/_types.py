"""The values that handlers receive. They are plain JSON data, so a snapshot can hold them."""

from array import array
from collections.abc import Awaitable, Iterable, Mapping
from typing import Any, Literal, TypeAlias, TypedDict, Union

Message = str | bytes
# Every other object with the buffer protocol works too. Python 3.11 has no type for that.
Payload: TypeAlias = Union[str, bytes, bytearray, "memoryview[Any]", "array[Any]"]
# The result of a method that may be defined with `def` or `async def`.
Completion = Awaitable[None] | None
# Pairs may repeat a name. Text is encoded as Latin-1.
Headers = Mapping[str, str | bytes] | Iterable[tuple[str | bytes, str | bytes]]
StopReason = Literal["moved", "retired", "terminated", "finished"]


class InstanceInfo(TypedDict):
    service_name: str
    host: str
    instance_id: str
    generation: int
    epoch: int
    activation: Literal["fresh", "moved"]


class Settings(TypedDict, total=False):
    """The service's own limits. An option of `splice sidecar` overrides each."""

    message_limit_bytes: int
    request_body_limit_bytes: int
    backlog_limit_bytes: int
    ping_interval_ms: int
    pong_timeout_ms: int


class ClientInfo(TypedDict):
    protocol: Literal["tcp", "tls", "ws", "wss", "quic", "webtransport", "udp"]
    client_address: str
    public_address: str


class ConnectionInfo(ClientInfo):
    """`path`, with its query, and `origin` are those of a WebTransport request, or None."""

    path: str | None
    origin: str | None


class UpgradeRequest(TypedDict):
    """The HTTP request that opened a WebSocket.

    `headers` has lower-case names, and joins repeated values. `raw_headers` has each name and value
    in the order received, decoded as Latin-1.
    """

    path: str
    headers: dict[str, str]
    raw_headers: list[list[str]]
    subprotocol: str | None


class HttpRequest(ClientInfo, UpgradeRequest):
    """`path` includes the query. `subprotocols` are the client's offers, and `subprotocol` is the
    one that the sidecar's `--subprotocol` options prefer.
    """

    method: str
    subprotocols: list[str]


class StreamInfo(ClientInfo):
    connection: int | None
    direction: Literal["bidirectional", "receive_only"]
    request: UpgradeRequest | None


class StreamStatus(TypedDict):
    """A stream's offsets, WebSocket framing included, and its unsent output, all in bytes."""

    received: int
    sent: int
    backlog: int


class CloseReason(TypedDict):
    """`name` is "finished" after a clean close. `code` and `reason` are the client's."""

    name: str
    code: int
    reason: str
