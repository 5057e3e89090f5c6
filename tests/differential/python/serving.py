"""Runs an application on uvicorn if `$PORT` is set, and otherwise under the adapter."""

import os
from typing import Any

import uvicorn

from splice_sdk import asgi


def serve_application(app: Any, state: object = None, **options: Any) -> None:
    if port := os.environ.get("PORT"):
        uvicorn.run(app, port=int(port), log_level="warning", **options)
    else:
        asgi.run(app, state=state, **options)
