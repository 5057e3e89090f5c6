"""Write a movable service in Python, and run it with `splice sidecar -- python3 service.py`."""

from ._context import Context
from ._runtime import run, serve
from ._service import Service
from ._state import Hold, MoveRefusedError, NotActiveError
from ._types import (
    ClientInfo,
    CloseReason,
    ConnectionInfo,
    Headers,
    HttpRequest,
    InstanceInfo,
    Message,
    Payload,
    Settings,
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
    "MoveRefusedError",
    "NotActiveError",
    "Payload",
    "Service",
    "Settings",
    "StopReason",
    "StreamInfo",
    "StreamStatus",
    "UpgradeRequest",
    "run",
    "serve",
]
