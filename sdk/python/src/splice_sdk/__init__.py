"""Write a movable service in Python, and run it with `splice sidecar -- python3 service.py`."""

from ._context import Context
from ._runtime import run, serve
from ._service import Service
from ._state import Hold, NotActiveError
from ._types import (
    ClientInfo,
    CloseReason,
    ConnectionInfo,
    Headers,
    HttpRequest,
    InstanceInfo,
    Message,
    Payload,
    StopReason,
    StreamInfo,
    StreamStatus,
    UpgradeRequest,
)

__all__ = [
    "ClientInfo",
    "CloseReason",
    "ConnectionInfo",
    "Context",
    "Headers",
    "Hold",
    "HttpRequest",
    "InstanceInfo",
    "Message",
    "NotActiveError",
    "Payload",
    "Service",
    "StopReason",
    "StreamInfo",
    "StreamStatus",
    "UpgradeRequest",
    "run",
    "serve",
]
