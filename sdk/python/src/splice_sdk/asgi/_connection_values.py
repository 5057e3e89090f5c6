"""The values of a connection outside its state, which a restart must reproduce.

They are in its framework's object, its scope, its context variables, and the objects that only its
endpoint refers to. See journal/bug-asgi-connection-values-are-lost.md.
"""

import time
import uuid
import zlib
from collections.abc import Callable, Collection, Iterator
from typing import Any

from .._owner import OWNER
from ._bindings import is_regenerated
from ._nodes import MISSING, SCALAR_TYPES, get_attributes, get_kind
from ._scope import RECOVERED_KEY, STREAM_KEY
from ._variables import encode_plain_value
from ._websocket import WebSocket

# A number this close to the current time of a clock is a timestamp of the restart.
MAX_RESTART_AGE_S = 60
MAX_DEPTH = 3
# A larger dict is compared as one value.
MAX_ITEM_COUNT = 100
FRAMEWORK_ATTRIBUTES = {
    *("scope", "client_state", "application_state", "_receive", "_send", "_state", "_url"),
    *("_base_url", "_headers", "_query_params", "_cookies", "__orig_class__"),
}
FRAMEWORK_SCOPE_KEYS = {
    *("type", "asgi", "http_version", "scheme", "path", "raw_path", "query_string", "root_path"),
    *("headers", "client", "server", "state", "subprotocols", "extensions", "app", "router"),
    *("route", "endpoint", "path_params", "app_root_path", "starlette.exception_handlers"),
    *("fastapi", "fastapi_astack", "fastapi_inner_astack", "fastapi_function_astack"),
    *("fastapi_middleware_astack", RECOVERED_KEY, STREAM_KEY),
}

# By the expression that names each: a scalar, or a checksum in a tuple.
Values = dict[str, object]


class ValueReader:
    def __init__(
        self,
        is_shared: Callable[[object], bool] = lambda _: False,
        may_change: Callable[[str, object], bool] = lambda *_: True,
    ) -> None:
        """A shared object moves in another way. `may_change` gets an attribute and its value."""
        self._is_shared = is_shared
        self._may_change = may_change

    def read_values(self, websocket: WebSocket, names: Collection[str] | None = None) -> Values:
        """`names` selects the local variables that the keys of another process's result name."""
        values: Values = {}
        for name, value in list_attached_values(websocket):
            self._add_value(values, name, value, MAX_DEPTH)
        if names is not None or not websocket.reads_only_parameters():
            for name, value in websocket.get_live_variables().items():
                if (
                    get_kind(type(value)) in ("mapping", "list", "set", "object")
                    and (names is None or name in names)
                    and self._may_change(name.split()[-1], value)
                ):
                    self._add_value(values, name, value, MAX_DEPTH)
        return values

    def _add_value(self, values: Values, name: str, value: Any, depth: int) -> None:
        kind = get_kind(type(value))
        if type(value) in SCALAR_TYPES:
            values[name] = value
        elif kind == "connection" or depth < 0 or self._is_shared(value):
            return
        elif kind == "object":
            for key, member in get_attributes(value).items():
                if self._may_change(f".{key}", member):
                    self._add_value(values, f"{name}.{key}", member, depth - 1)
        elif kind == "mapping" and has_named_items(value):
            values[name] = (len(value),)
            for key, member in value.items():
                self._add_value(values, f"{name}[{key!r}]", member, depth - 1)
        elif type(value) is not uuid.UUID and (text := encode_plain_value(value)):
            values[name] = (zlib.crc32(text.encode()),)
        elif kind in ("mapping", "list", "set"):
            values[name] = (len(value),)


def find_lost_value(websocket: WebSocket, expected: Values, is_rollout: bool) -> str | None:
    """Return a value that the restart has not reproduced. A new revision may drop a variable."""
    roots = {name: name.partition(".")[0].partition("[")[0] for name in expected}
    actual = ValueReader().read_values(websocket, set(roots.values()))
    live_names = websocket.get_live_variables().keys() if is_rollout else ()
    for name, value in expected.items():
        other = actual.get(name, MISSING)
        if is_rollout and " " in roots[name] and roots[name] not in live_names:
            continue
        is_equal = other == value or (other != other and value != value)
        if not (is_equal or is_timestamp(other) or is_regenerated(value, other)):
            return roots[name].split()[-1] + name.removeprefix(roots[name])
    return None


def list_attached_values(websocket: WebSocket) -> Iterator[tuple[str, object]]:
    variables = (it for frame in websocket.list_frames() for it in frame.f_locals.values())
    wrapper: Any = next((it for it in variables if get_kind(type(it)) == "connection"), None)
    scope = websocket.scope
    if wrapper is not None and wrapper is not websocket:
        scope, attributes = wrapper.scope, vars(wrapper)
        for name in attributes.keys() - FRAMEWORK_ATTRIBUTES:
            yield f"websocket.{name}", attributes[name]
    for key in scope.keys() - FRAMEWORK_SCOPE_KEYS:
        yield f"websocket.scope[{key!r}]", scope[key]
    for variable, value in websocket.context_variables.items():
        if variable is not OWNER:
            yield f"{variable.name}.get()", value


def has_named_items(mapping: Any) -> bool:
    return len(mapping) <= MAX_ITEM_COUNT and all(type(it) in (str, int) for it in mapping)


def is_timestamp(value: object) -> bool:
    if not isinstance(value, int | float):
        return False
    # In seconds, milliseconds or nanoseconds.
    clocks = [(time.time(), scale) for scale in (1, 1000, 10**9)]
    if type(value) is float and value:
        clocks.append((time.monotonic(), 1))
    return any((now - MAX_RESTART_AGE_S) * scale < value <= now * scale for now, scale in clocks)
