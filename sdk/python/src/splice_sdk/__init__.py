"""Write a movable service in Python, and run it with `splice sidecar -- python3 service.py`."""

from ._context import Context, NotActiveError
from ._runtime import run, serve
from ._service import Service
from ._types import (
    ClientInfo,
    CloseReason,
    InstanceInfo,
    Message,
    StopReason,
    StreamInfo,
    StreamStatus,
    UpgradeRequest,
)

__all__ = [
    "ClientInfo",
    "CloseReason",
    "Context",
    "InstanceInfo",
    "Message",
    "NotActiveError",
    "Service",
    "StopReason",
    "StreamInfo",
    "StreamStatus",
    "UpgradeRequest",
    "run",
    "serve",
]
