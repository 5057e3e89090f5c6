"""Makes an ASGI application, such as FastAPI or Starlette, movable. See docs/adapters.md."""

import asyncio
import importlib.util
import logging
import os
import sys
from collections.abc import Callable, Collection, Mapping
from typing import Any, NoReturn, TypedDict, Unpack

from .._context import Context
from .._runtime import serve
from .._types import Settings
from ._hooks import Hooks
from ._host import Host, get_host
from ._scope import RECOVERED_KEY, Application
from ._service import AsgiService

__all__ = [
    "Hooks",
    "Options",
    "call_later",
    "cancel_call",
    "create_service",
    "get_context",
    "is_recovered",
    "run",
]

# uvicorn limits neither a request's body nor a connection's unsent output.
UNLIMITED_BYTES = 64 << 20


class Options(TypedDict, total=False):
    # A dict or an object, whose items or attributes move.
    state: object
    hooks: Hooks
    # As in uvicorn, and with its defaults.
    ws_max_size: int
    ws_ping_interval: float | None
    ws_ping_timeout: float | None
    # Starts the endpoints on the target before the pause, which removes the framework's time for
    # each connection from the pause. It is off because the code before an endpoint's first
    # `receive` then sees old state, and because a client that leaves during the move is reported on
    # both hosts. Turn it on for thousands of clients if that code only registers the connection in
    # memory. See journal/adapters.md.
    restarts_ahead: bool
    # Names of variables that each process keeps for itself, such as caches.
    local_variables: Collection[str]
    # Names of functions or classes whose tasks, threads and callbacks may miss or repeat events.
    ignored_feeds: Collection[str]


def run(app: Application, **options: Unpack[Options]) -> NoReturn:
    """Serve `app` in place of `uvicorn.run`, and then exit.

    The process ends without unwinding the endpoints. Their clients are still connected after a
    move, so the cleanup in their `finally` blocks must not run.
    """

    async def create_only_service(context: Context) -> AsgiService:
        service = await create_service(context, app, **options)
        service.track_process(options.get("local_variables", ()), options.get("ignored_feeds", ()))
        return service

    async def serve_and_exit() -> NoReturn:
        await serve(create_only_service)
        logging.shutdown()
        sys.stdout.flush()
        os._exit(0)

    asyncio.run(serve_and_exit())


async def create_service(
    context: Context, app: Application, **options: Unpack[Options]
) -> AsgiService:
    """Run the startup of `app`, and return its service."""
    if unknown_names := options.keys() - Options.__optional_keys__:
        raise TypeError(f"unknown options: {', '.join(sorted(unknown_names))}")
    if importlib.util.find_spec("redis") and importlib.util.find_spec("redis.asyncio"):
        from ..redis import hand_over_subscriptions

        hand_over_subscriptions(context)
    settings = Settings(
        message_limit_bytes=options.get("ws_max_size", 16 << 20),
        request_body_limit_bytes=UNLIMITED_BYTES,
        backlog_limit_bytes=UNLIMITED_BYTES,
        ping_interval_ms=round(1000 * (options.get("ws_ping_interval", 20) or 0)),
        pong_timeout_ms=round(1000 * (options.get("ws_ping_timeout", 20) or 0)),
    )
    host = Host(context, app)
    host.tasks.ignored_names.update(options.get("ignored_feeds", ()))
    service = AsgiService(
        host,
        settings,
        options.get("state"),
        options.get("hooks") or Hooks(),
        options.get("restarts_ahead", False),
    )
    await service.start_application()
    return service


def is_recovered(connection: Mapping[str, Any]) -> bool:
    """Return whether a scope or Starlette `WebSocket` was opened in an earlier process."""
    return bool(connection.get(RECOVERED_KEY))


def get_context() -> Context:
    """Return the context of the service, in an endpoint, the lifespan or a task of either."""
    return get_host().context


def call_later(delay_s: float, function: Callable[..., object], *arguments: object) -> int:
    """Call `function` once, in whichever process then holds the service. Return the call's key.

    `function` is found by its module and name, and may be `async`. `arguments` move by `pickle`.
    """
    return get_host().timers.add_call(delay_s, function, arguments)


def cancel_call(key: int) -> None:
    """Cancel a call of `call_later`, unless it has started."""
    get_host().timers.cancel_call(key)
