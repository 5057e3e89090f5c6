"""Runs an application on uvicorn if `$PORT` is set, and otherwise under the adapter."""

import contextlib
import os
from typing import Any

import uvicorn

from splice_sdk import asgi


def hold_snapshot() -> contextlib.AbstractContextManager[object]:
    return contextlib.nullcontext() if os.environ.get("PORT") else asgi.get_context().hold()


def serve_application(app: Any, state: object = None, **options: Any) -> None:
    if port := os.environ.get("PORT"):
        uvicorn.run(app, port=int(port), log_level="warning", **options)
    else:
        # With the option, a move whose image is refused could use the declared state instead.
        is_declared = os.environ.get("SPLICE_NAMESPACES") == "off"
        asgi.run(app, allows_rollouts=is_declared, state=state, **options)
