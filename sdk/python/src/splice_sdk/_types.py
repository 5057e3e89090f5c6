"""The values that handlers receive. They are plain JSON data, so a snapshot can hold them."""

from array import array
from collections.abc import Awaitable
from typing import Any, Literal, TypeAlias, TypedDict, Union

Message = str | bytes
# Every other object with the buffer protocol works too. Python 3.11 has no type for that.
Payload: TypeAlias = Union[str, bytes, bytearray, "memoryview[Any]", "array[Any]"]
# The result of a method that may be defined with `def` or `async def`.
Completion = Awaitable[None] | None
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
    """The HTTP request that opened a WebSocket.

    `headers` has lower-case names, and joins repeated values. `raw_headers` has each name and value
    in the order received, decoded as Latin-1.
    """

    path: str
    headers: dict[str, str]
    raw_headers: list[list[str]]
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
    """`name` is "finished" after a clean close. `code` and `reason` are the client's."""

    name: str
    code: int
    reason: str
