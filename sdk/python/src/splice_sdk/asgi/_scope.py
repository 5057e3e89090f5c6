"""The types of ASGI 3, and the scope of a request."""

from collections.abc import Awaitable, Callable, MutableMapping
from typing import Any, cast
from urllib.parse import unquote

from .._types import HttpRequest

RECOVERED_KEY = "splice.is_recovered"
# In the request of an accepted WebSocket. Release 0.5.0 omits it.
NEGOTIATED_SUBPROTOCOL_KEY = "negotiated_subprotocol"

Scope = MutableMapping[str, Any]
AsgiEvent = MutableMapping[str, Any]
Application = Callable[
    [Scope, Callable[[], Awaitable[AsgiEvent]], Callable[[AsgiEvent], Awaitable[None]]],
    Awaitable[None],
]


class ClientDisconnectedError(OSError):
    """The application has sent an event on a closed connection."""


def build_scope(scope_type: str, request: HttpRequest, state: dict[str, Any]) -> Scope:
    path, _, query = request["path"].partition("?")
    scheme = "ws" if scope_type == "websocket" else "http"
    scope = {
        "type": scope_type,
        # As in uvicorn. With 2.4, Starlette would not stop an idle response whose client has left.
        "asgi": {"version": "3.0", "spec_version": "2.3" if scope_type == "http" else "2.4"},
        "http_version": "1.1",
        "scheme": scheme + "s" if request["protocol"] == "wss" else scheme,
        "path": unquote(path),
        "raw_path": path.encode(),
        "query_string": query.encode(),
        "root_path": "",
        "headers": [
            (name.lower().encode("latin-1"), value.encode("latin-1"))
            for name, value in request["raw_headers"]
        ],
        "client": parse_address(request["client_address"]),
        "server": parse_address(request["public_address"]),
        "state": state,
    }
    if scope_type == "http":
        return scope | {"method": request["method"]}
    extensions: dict[str, Any] = {"websocket.http.response": {}}
    return scope | {"subprotocols": request["subprotocols"], "extensions": extensions}


def record_subprotocol(request: HttpRequest, subprotocol: str | None) -> HttpRequest:
    """The offer stays whole, because clients also pass tokens in it."""
    return cast(HttpRequest, {**request, NEGOTIATED_SUBPROTOCOL_KEY: subprotocol})


def parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)
