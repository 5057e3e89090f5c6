"""Makes an ASGI application, such as FastAPI or Starlette, movable. See docs/adapters.md."""

import asyncio
import logging
import os
import sys
from collections.abc import Mapping
from typing import Any, NoReturn

from .._context import Context
from .._runtime import serve
from ._lifespan import CONTEXT_VARIABLE, Lifespan
from ._scope import RECOVERED_KEY, Application
from ._service import AsgiService

__all__ = ["create_service", "get_context", "is_recovered", "run"]


def run(app: Application, *, state: object = None, restarts_ahead: bool = False) -> NoReturn:
    """Serve `app` in place of `uvicorn.run`, with the options of `create_service`, and then exit.

    The process ends without unwinding the endpoints. Their clients are still connected after a
    move, so the cleanup in their `finally` blocks must not run.
    """

    async def serve_and_exit() -> NoReturn:
        await serve(
            lambda context: create_service(context, app, state=state, restarts_ahead=restarts_ahead)
        )
        logging.shutdown()
        sys.stdout.flush()
        os._exit(0)

    asyncio.run(serve_and_exit())


async def create_service(
    context: Context, app: Application, *, state: object = None, restarts_ahead: bool = False
) -> AsgiService:
    """Run the startup of `app`, and return its service.

    `state` is a dict or an object whose items or attributes move.

    `restarts_ahead` starts the endpoints on the target before the pause, which removes the
    framework's time for each connection from the pause. It is off because the code before an
    endpoint's first `receive` then sees old state, and because a client that leaves during the move
    is reported on both hosts. Turn it on for thousands of clients if that code only registers the
    connection in memory. See journal/adapters.md.
    """
    service = AsgiService(context, app, Lifespan(app), state, restarts_ahead)
    await service.lifespan.run_startup(context)
    return service


def is_recovered(connection: Mapping[str, Any]) -> bool:
    """Return whether a scope or Starlette `WebSocket` was opened in an earlier process."""
    return bool(connection.get(RECOVERED_KEY))


def get_context() -> Context:
    """Return the context of the service, in an endpoint, the lifespan or a task of either."""
    return CONTEXT_VARIABLE.get()
