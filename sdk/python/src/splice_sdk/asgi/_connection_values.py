"""The values of a connection outside its state, which a restart must reproduce.

They are in its framework's object, its scope, its context variables, and the objects that only its
endpoint refers to. See journal/bugs/asgi-connection-values-are-lost.md.
"""

import datetime
import time
import uuid
import zlib
from collections.abc import Callable, Collection, Container, Iterator
from typing import Any

from .._owner import OWNER
from ._bindings import is_regenerated
from ._dead_values import DeadValues
from ._nodes import MISSING, SCALAR_TYPES, get_attributes, get_kind, pickle_data, read_digest
from ._scope import RECOVERED_KEY, STREAM_KEY
from ._stack import describe_iterator, is_iterator
from ._variables import encode_plain_value
from ._websocket import WebSocket

# A number this close to the current time of a clock is a timestamp of the restart.
MAX_RESTART_AGE_S = 60
MAX_DEPTH = 3
# A larger container is compared as one value.
MAX_ITEM_COUNT = 100
CLASS_SUFFIX = ".__class__"
# Its entry is True for a deadline, and False for a timestamp.
DEADLINE_SUFFIX = ".(is ahead)"
# A deadline is this far ahead of a clock.
MIN_DEADLINE_S, MAX_DEADLINE_S = 1, 10**9
# Seconds, milliseconds and nanoseconds.
WALL_CLOCK_SCALES = (1, 1000, 10**9)
EPOCH = datetime.datetime.fromtimestamp(0, datetime.UTC)
DATA_PACKAGES = ("decimal", "fractions", "datetime", "array", "io", "numpy")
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
        bound_ids: Container[int] = (),
        dead_values: DeadValues | None = None,
    ) -> None:
        """A shared object moves in another way. `may_change` gets an attribute and its value.

        The merge checks the identity of the objects in `bound_ids`.
        """
        self._is_shared = is_shared
        self._may_change = may_change
        self._bound_ids = bound_ids
        self._dead_values = dead_values

    def read_values(self, websocket: WebSocket, names: Collection[str] | None = None) -> Values:
        """`names` selects the local variables that the keys of another process's result name."""
        values: Values = {}
        for name, value in list_attached_values(websocket, self._dead_values):
            self._add_value(values, name, value, MAX_DEPTH)
        if names is None and websocket.reads_only_parameters():
            return values
        reassigned_names = websocket.list_reassigned_names() if names is None else names
        for name, value in websocket.get_live_variables().items():
            dead_values = self._dead_values if name in reassigned_names else None
            if dead_values and dead_values.is_dead_local(websocket.list_frames(), name, value):
                continue
            if type(value) in SCALAR_TYPES:
                # `compute_checksums` compares all but timestamps and deadlines.
                if name in reassigned_names:
                    values |= {name: (bool(value),)} | classify_time(name, value)
            elif name in reassigned_names:
                values[name + CLASS_SUFFIX] = (
                    getattr(value, "__qualname__", type(value).__name__),
                )
                if id(value) not in self._bound_ids:
                    self._add_content(values, name, value, MAX_DEPTH, is_replaced=True)
            elif names is None and (
                is_iterator(value) or self._may_change(name.split()[-1], value)
            ):
                self._add_value(values, name, value, MAX_DEPTH)
        return values

    def _add_value(
        self, values: Values, name: str, value: Any, depth: int, is_replaced: bool = False
    ) -> None:
        is_connection = get_kind(type(value)) == "connection"
        if type(value) in SCALAR_TYPES or not (
            depth < 0 or is_connection or self._is_shared(value)
        ):
            self._add_content(values, name, value, depth, is_replaced)

    def _add_content(
        self, values: Values, name: str, value: Any, depth: int, is_replaced: bool
    ) -> None:
        """`is_replaced` means that a restart may have another object, with any attribute."""
        kind = get_kind(type(value))
        members: dict[str, object] = {}
        if type(value) in SCALAR_TYPES:
            values |= {name: value} | classify_time(name, value)
        elif kind == "object":
            attributes = get_attributes(value).items()
            members = {f".{key}": it for key, it in attributes}
            if not is_replaced:
                members = {key: it for key, it in members.items() if self._may_change(key, it)}
        elif kind in ("mapping", "list", "tuple") and (items := list_named_items(value)):
            values[name] = (len(value),)
            members = {f"[{key!r}]": it for key, it in items}
        elif (summary := summarize_value(value)) is not None:
            values |= {name: summary} | classify_time(name, value)
        for key, member in members.items():
            self._add_value(values, name + key, member, depth - 1, is_replaced)


def summarize_value(value: Any) -> object:
    """Return None for an identifier, a resource, and an object of a third-party library."""
    if isinstance(value, datetime.datetime):
        return (value.replace(tzinfo=value.tzinfo or datetime.UTC) - EPOCH).total_seconds()
    if type(value) is uuid.UUID:
        return None
    if text := encode_plain_value(value):
        return (zlib.crc32(text.encode()),)
    if get_kind(type(value)) in ("mapping", "list", "set", "tuple"):
        return (len(value),)
    package = type(value).__module__.partition(".")[0].lstrip("_")
    if digest := read_digest(value):
        return (digest,)
    if package in DATA_PACKAGES and (data := pickle_data(value)):
        return (zlib.crc32(data),)
    is_countable = package in ("builtins", "itertools") and is_iterator(value)
    return (describe_iterator(value),) if is_countable else None


def find_lost_value(websocket: WebSocket, expected: Values, is_rollout: bool) -> str | None:
    """Return a value that the restart has not reproduced. A new revision may drop a variable."""
    roots = {name: name.partition(".")[0].partition("[")[0] for name in expected}
    actual = ValueReader().read_values(websocket, set(roots.values()))
    live_names = websocket.get_live_variables().keys() if is_rollout else ()
    for name, value in expected.items():
        other = actual.get(name, MISSING)
        if is_rollout and " " in roots[name] and roots[name] not in live_names:
            continue
        if not is_reproduced(name, value, other):
            path = name.removeprefix(roots[name]).removesuffix(CLASS_SUFFIX)
            return roots[name].split()[-1] + path.removesuffix(DEADLINE_SUFFIX)
    return None


def is_reproduced(name: str, expected: object, actual: object) -> bool:
    if name.endswith(DEADLINE_SUFFIX):
        return not (expected is True and actual is False)
    is_equal = actual == expected or (actual != actual and expected != expected)
    return is_equal or is_timestamp(actual) or is_regenerated(expected, actual)


def list_attached_values(
    websocket: WebSocket, dead_values: DeadValues | None
) -> Iterator[tuple[str, object]]:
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
        if variable is not OWNER and not (
            dead_values and dead_values.is_dead_context_variable(websocket.list_frames(), variable)
        ):
            yield f"{variable.name}.get()", value


def list_named_items(container: Any) -> list[tuple[object, object]]:
    if len(container) > MAX_ITEM_COUNT:
        return []
    items = list(container.items() if hasattr(container, "items") else enumerate(container))
    return items if all(type(key) in (str, int) for key, _ in items) else []


def is_timestamp(value: object) -> bool:
    if not isinstance(value, int | float):
        return False
    clocks = [(time.time(), scale) for scale in WALL_CLOCK_SCALES]
    if type(value) is float and value:
        local_time = time.time() + time.localtime().tm_gmtoff
        clocks += [(time.monotonic(), 1), (local_time, 1)]
    return any((now - MAX_RESTART_AGE_S) * scale < value <= now * scale for now, scale in clocks)


def classify_time(name: str, value: object) -> Values:
    """Each process compares `value` with its own clocks, as those of two machines differ."""
    if isinstance(value, datetime.datetime):
        offsets_s = [(value - datetime.datetime.now(value.tzinfo)).total_seconds()]
    elif isinstance(value, int | float) and 0 < value < 1 << 64:
        offsets_s = [value / scale - time.time() for scale in WALL_CLOCK_SCALES]
        offsets_s += [value - time.monotonic()] if type(value) is float else []
    else:
        return {}
    if any(-MAX_RESTART_AGE_S < it <= 0 for it in offsets_s):
        return {name + DEADLINE_SUFFIX: False}
    is_deadline = any(MIN_DEADLINE_S < it < MAX_DEADLINE_S for it in offsets_s)
    return {name + DEADLINE_SUFFIX: True} if is_deadline else {}
