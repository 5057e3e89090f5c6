"""Lets FastAPI route a connection and parse its parameters ahead of a move's pause.

That is most of a restart's time. It is done only where no code of the application precedes the
endpoint, so nothing sees the target's state early. See journal/adapter-parity.md.
"""

import functools
import sys
import typing
import uuid
from collections.abc import Awaitable, Callable
from typing import Any

from .._owner import OWNER
from ._scope import Scope
from ._websocket import WebSocket

PLAIN_TYPES = (str, int, float, bool, uuid.UUID, type(None))
PLAIN_MIDDLEWARE_MODULES = {
    f"starlette.middleware.{name}" for name in ("cors", "gzip", "httpsredirect", "trustedhost")
}
GATE_ATTRIBUTE = "_splice_has_gate"


def can_route_ahead(app: Any, scope: Scope) -> bool:
    """If true, the endpoint of `scope` waits in `WebSocket.call_endpoint`."""
    fastapi = sys.modules.get("fastapi")
    if not fastapi or type(app) is not fastapi.FastAPI or app.root_path:
        return False
    if any(it.cls.__module__ not in PLAIN_MIDDLEWARE_MODULES for it in app.user_middleware):
        return False
    route = next(
        (it for it in app.router.routes if it.matches(dict(scope))[0].name == "FULL"), None
    )
    return type(route) is fastapi.routing.APIWebSocketRoute and install_gate(route)


def install_gate(route: Any) -> bool:
    if not hasattr(route, GATE_ATTRIBUTE):
        dependant = route.dependant
        fields = dependant.path_params + dependant.query_params + dependant.header_params
        fields += dependant.cookie_params + dependant.body_params
        is_plain = not dependant.dependencies and all(
            is_plain_field(it.field_info) for it in fields
        )
        if is_plain:
            dependant.call = add_gate(dependant.call)
        setattr(route, GATE_ATTRIBUTE, is_plain)
    return bool(getattr(route, GATE_ATTRIBUTE))


def is_plain_field(field: Any) -> bool:
    """A validator, a default factory or another type could be the application's code."""
    types = typing.get_args(field.annotation) or (field.annotation,)
    has_function = field.default_factory or any(hasattr(it, "func") for it in field.metadata)
    return not has_function and all(it in PLAIN_TYPES for it in types)


def add_gate(endpoint: Callable[..., Awaitable[None]]) -> Callable[..., Awaitable[None]]:
    @functools.wraps(endpoint)
    def call_endpoint(**arguments: object) -> Awaitable[None]:
        if isinstance(websocket := OWNER.get(), WebSocket) and not websocket.is_started:
            return websocket.call_endpoint(functools.partial(endpoint, **arguments))
        return endpoint(**arguments)

    return call_endpoint
