"""Serves an ASGI application, such as FastAPI or Starlette. See docs/adapters.md."""

import asyncio
import importlib.util
import traceback
from collections.abc import Awaitable, Callable, Collection, Mapping
from typing import Any, NoReturn, TypedDict, TypeVar, Unpack

from .._context import Context
from .._owner import OWNER
from .._runtime import request_namespaces, serve
from .._types import Settings
from ._exit import exit_without_unwinding
from ._hooks import Hooks
from ._host import Host, HostedOwner, get_owner
from ._scope import RECOVERED_KEY, Application
from ._service import AsgiService
from ._transfer import Transfer

__all__ = [
    "Hooks",
    "Options",
    "call_later",
    "cancel_call",
    "create_service",
    "get_context",
    "is_recovered",
    "run",
    "wait_restartable",
]

T = TypeVar("T")

# uvicorn limits neither a request's body nor a connection's unsent output.
UNLIMITED_BYTES = 64 << 20

# At the import, so that as little of the program as possible runs twice.
request_namespaces()


class Options(TypedDict, total=False):
    # Accepts the connections of another program, with only the state that is declared.
    allows_rollouts: bool
    # A dict or an object, whose items or attributes are declared.
    state: object
    hooks: Hooks
    # As in uvicorn, and with its defaults.
    ws_max_size: int
    ws_ping_interval: float | None
    ws_ping_timeout: float | None
    # Starts the endpoints on a rollout's target before the pause, which removes the framework's
    # time for each connection from the pause. It is off because the code before an endpoint's first
    # `receive` then sees old state, and because a client that leaves during the rollout is reported
    # on both hosts. Turn it on for thousands of clients if that code only registers the connection
    # in memory. See journal/adapters.md.
    restarts_ahead: bool
    # Deprecated, and without effect.
    local_variables: Collection[str]
    ignored_feeds: Collection[str]


def run(app: Application, **options: Unpack[Options]) -> NoReturn:
    """Serve `app` in place of `uvicorn.run`, and then exit.

    The process ends without unwinding the endpoints. Their clients are still connected after a
    rollout, so the cleanup in their `finally` blocks must not run.
    """

    async def create_only_service(context: Context) -> AsgiService:
        service = await create_service(context, app, **options)
        service.host.owns_process = True
        return service

    status = 0
    runner = asyncio.Runner()  # Closing it would cancel the endpoints.
    try:
        runner.run(serve(create_only_service))
    except SystemExit as error:
        status = error.code if isinstance(error.code, int) else int(error.code is not None)
    except BaseException:
        traceback.print_exc()
        status = 1
    exit_without_unwinding(status)


async def create_service(
    context: Context, app: Application, **options: Unpack[Options]
) -> AsgiService:
    """Run the startup of `app`, and return its service."""
    if unknown_names := options.keys() - Options.__optional_keys__:
        raise TypeError(f"unknown options: {', '.join(sorted(unknown_names))}")
    # Without the option, the program keeps its libraries unchanged: its image carries everything.
    allows_rollouts = options.get("allows_rollouts", False)
    if (
        allows_rollouts
        and importlib.util.find_spec("redis")
        and importlib.util.find_spec("redis.asyncio")
    ):
        from ..redis import hand_over_subscriptions

        hand_over_subscriptions(context)
    settings = Settings(
        message_limit_bytes=options.get("ws_max_size", 16 << 20),
        request_body_limit_bytes=UNLIMITED_BYTES,
        backlog_limit_bytes=UNLIMITED_BYTES,
        ping_interval_ms=round(1000 * (options.get("ws_ping_interval", 20) or 0)),
        pong_timeout_ms=round(1000 * (options.get("ws_ping_timeout", 20) or 0)),
    )
    transfer = Transfer(
        Host(context, app),
        options.get("state"),
        options.get("hooks") or Hooks(),
        allows_rollouts=allows_rollouts,
        restarts_ahead=options.get("restarts_ahead", False),
    )
    service = AsgiService(transfer, settings)
    await service.start_application()
    return service


def is_recovered(connection: Mapping[str, Any]) -> bool:
    """Return whether a scope or Starlette `WebSocket` was opened before a rollout."""
    return bool(connection.get(RECOVERED_KEY))


def get_context() -> Context:
    """Return the context of the service, in an endpoint, the lifespan or a task of either."""
    return get_owner().host.context


async def wait_restartable(awaitable: Awaitable[T]) -> T:
    """Await `awaitable` without delaying a rollout, which restarts the endpoint or the request.

    It returns only in the process that holds the service. A rollout then waits for the calling task
    until that waits here or in `receive` again, or ends. Under another server it is `await`.
    """
    owner = OWNER.get()
    return await (
        owner.wait_restartable(awaitable) if isinstance(owner, HostedOwner) else awaitable
    )


def call_later(delay_s: float, function: Callable[..., object], *arguments: object) -> int:
    """Call `function` once, in whichever process then holds the service. Return the call's key.

    `function` is found by its module and name, and may be `async`. `arguments` must be picklable.
    """
    return get_owner().host.timers.add_call(delay_s, function, arguments)


def cancel_call(key: int) -> None:
    """Cancel a call of `call_later`, unless it has started."""
    get_owner().host.timers.cancel_call(key)
