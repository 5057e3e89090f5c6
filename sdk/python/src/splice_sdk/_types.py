"""The values that handlers receive. They are plain JSON data, so a snapshot can hold them."""

from typing import Literal, TypedDict

Message = str | bytes
StopReason = Literal["moved", "retired", "terminated"]


class InstanceInfo(TypedDict):
    service_name: str
    host: str
    instance_id: str
    generation: int
    epoch: int
    activation: Literal["fresh", "moved"]


class ClientInfo(TypedDict):
    protocol: Literal["tcp", "tls", "ws", "wss", "quic", "webtransport"]
    client_address: str
    public_address: str


class UpgradeRequest(TypedDict):
    """The HTTP request that opened a WebSocket. Header names are in lower case."""

    path: str
    headers: dict[str, str]
    subprotocol: str | None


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
    """`name` is "finished" after a clean close. `code` is the client's QUIC error code, or 0."""

    name: str
    code: int
