"""Describes a graph of objects that may hold connections and resources, which `pickle` rejects."""

import array
import asyncio
import contextlib
import copyreg
import functools
import io
import itertools
import marshal
import pickle
import queue
import sys
import weakref
import zlib
from collections import defaultdict, deque
from collections.abc import Callable, Container, Hashable
from types import FunctionType, GeneratorType, MethodType
from typing import Any, NamedTuple

from ._code import is_application_module
from ._scope import STREAM_KEY
from ._variables import encode_plain_value
from ._websocket import WebSocket

SCALAR_TYPES = {int, float, bool, str, bytes, type(None)}
# Classes of these packages add no resource to an application's subclass.
PLAIN_PACKAGES = {"builtins", "abc", "typing", "collections", "pydantic", "pydantic_settings"}
RESOURCE_PACKAGES = {"asyncio", "_asyncio", "anyio", "threading", "logging", "os"}
HASH_MODULES = {"hashlib", "hmac", "blake2"}
# A larger object of a library, such as a model, counts as a resource.
MAX_DATA_BYTES = 16 << 20
# Deeper plain data, such as a client's JSON, is one node, which keeps the recursion short.
MAX_NODE_DEPTH = 32
KINDS: list[tuple[Any, str]] = [
    (WebSocket, "connection"),
    (dict | weakref.WeakKeyDictionary | weakref.WeakValueDictionary, "mapping"),
    (list | deque, "list"),
    (set | weakref.WeakSet, "set"),
    (tuple | frozenset, "tuple"),
    (asyncio.Queue | queue.Queue, "queue"),
    (asyncio.Event | asyncio.Lock | asyncio.Condition, "primitive"),
    (MethodType, "method"),
    (FunctionType, "function"),
    (int | float | str | bytes | type | BaseException, "library"),
]
MISSING: Any = object()


class Node(NamedTuple):
    """A value that is no scalar or connection. A connection is a plain `(stream, is_wrapped)`."""

    kind: str
    type_name: str
    # The name or path under which each process has had the object since its startup.
    anchor: Hashable
    # The pickled class or data, a resource's summary, a method's name, or an object of `state`.
    payload: Any
    stream: int
    # For a mapping, each key is followed by its value.
    items: list[Any]
    attributes: dict[str, Any]


def select_kind(value_type: type) -> str:
    names = {f"{it.__module__}.{it.__name__}" for it in value_type.__mro__}
    if "starlette.websockets.WebSocket" in names:
        return "connection"
    if kind := next((kind for types, kind in KINDS if issubclass(value_type, types)), None):
        return kind
    is_plain = is_application_module(value_type.__module__) and all(
        is_application_module(it.__module__) or it.__module__.split(".")[0] in PLAIN_PACKAGES
        for it in value_type.__mro__
    )
    is_namespace = names & {"types.SimpleNamespace", "starlette.datastructures.State"}
    return "object" if is_plain or is_namespace else "library"


get_kind: Callable[[type], str] = functools.cache(select_kind)


def get_attributes(value: Any) -> dict[str, Any]:
    if isinstance(value, FunctionType):
        cells = zip(value.__code__.co_freevars, value.__closure__ or (), strict=True)
        attributes = {name: read_cell(cell) for name, cell in cells}
    elif get_kind(type(value)) == "object" or is_application_module(type(value).__module__):
        names = copyreg._slotnames(type(value))  # type: ignore[attr-defined]
        slots = {name: getattr(value, name, MISSING) for name in names}
        attributes = getattr(value, "__dict__", {}) | slots
    else:
        return {"default_factory": value.default_factory} if type(value) is defaultdict else {}
    return {name: it for name, it in attributes.items() if it is not MISSING}


def read_cell(cell: Any) -> Any:
    try:
        return cell.cell_contents
    except ValueError:
        return MISSING


def find_stream(value: Any, depth: int = 1) -> int:
    """Return the stream of the connection that `value` is or directly holds, or else 0."""
    kind = get_kind(type(value))
    if kind == "connection":
        return int(value.scope.get(STREAM_KEY, 0))
    if kind == "method":
        return find_stream(value.__self__, depth)
    if depth == 0 or kind not in ("object", "function", "tuple", "mapping"):
        return 0
    members = value if kind in ("tuple", "mapping") else get_attributes(value)
    members = members if kind == "tuple" else members.values()
    streams = {find_stream(it, 0) for it in members if type(it) not in SCALAR_TYPES} - {0}
    return streams.pop() if len(streams) == 1 else 0


class Encoder:
    def __init__(
        self, anchors: dict[int, str], references: Container[int], shared: Container[int] = ()
    ) -> None:
        """Each argument has ids of objects. `references` are the anchors that need no content."""
        # By id. The object is kept, so that its id is not reused.
        self.nodes: dict[int, tuple[object, Node]] = {}
        self._anchors = anchors
        self._references = references
        self._shared = shared
        self._depth = 0
        self.find_path: Callable[[object], Hashable] = lambda _: None

    def encode_reference(self, anchor: object) -> Node:
        return Node(
            "reference", type(anchor).__qualname__, self._anchors[id(anchor)], None, 0, [], {}
        )

    def encode_value(self, value: Any) -> Any:
        if (value_type := type(value)) in SCALAR_TYPES:
            return value
        if (kind := get_kind(value_type)) == "connection":
            return value.scope.get(STREAM_KEY, 0), value_type is not WebSocket
        if known := self.nodes.get(id(value)):
            return known[1]
        payload: object = None
        if id(value) in self._references:
            kind = "reference"
        elif id(value) in self._shared:
            kind, payload = "shared", value
        elif kind == "library" or (
            kind == "function" and not is_application_module(value.__module__)
        ):
            payload = pickle_data(value)
            kind, payload = ("data", payload) if payload else ("resource", summarize_state(value))
        elif self._depth >= MAX_NODE_DEPTH and (payload := pickle_data(MarshalledValue(value))):
            kind = "data"
        else:
            payload = value.__name__ if kind == "method" else pickle_class(value_type)
        anchor = self._anchors.get(id(value)) or self.find_path(value)
        node = Node(kind, value_type.__qualname__, anchor, payload, find_stream(value), [], {})
        self.nodes[id(value)] = value, node
        if kind not in ("reference", "shared", "data", "resource"):
            self._depth += 1
            try:
                node.items.extend(map(self.encode_value, list_items(value, kind)))
                for name, attribute in (get_attributes(value) | get_settings(value)).items():
                    node.attributes[name] = self.encode_value(attribute)
            finally:
                self._depth -= 1
        return node


def dump_value(value: Any, encoder: Encoder) -> bytes:
    """Return bytes that change with `value`, or no bytes if it is unreadable."""
    # `marshal` is faster, but only for built-in types.
    if type(value) in SCALAR_TYPES or type(value) in (dict, list, set, tuple):
        with contextlib.suppress(ValueError):
            # Later versions depend on reference counts.
            return marshal.dumps(value, 2)
    try:
        return pickle.dumps(encoder.encode_value(value))
    except Exception:  # It exceeds the recursion limit, or a method of its class has failed.
        return b""


class MarshalledValue:
    """Pickles a value that is too deep for `pickle`."""

    def __init__(self, value: Any) -> None:
        self._value = value

    def __reduce__(self) -> Any:
        return marshal.loads, (marshal.dumps(self._value),)


def list_items(value: Any, kind: str) -> list[Any]:
    if kind == "mapping":
        return list(itertools.chain.from_iterable(value.items()))
    if kind == "queue":
        return list(value.queue if isinstance(value, queue.Queue) else value._queue)
    if kind == "method":
        return [value.__self__]
    if isinstance(value, asyncio.Event):
        return [value.is_set()]
    return list(value) if kind in ("list", "set", "tuple") else []


def get_settings(value: Any) -> dict[str, Any]:
    """Return the arguments of the constructor, each with `=` after its name."""
    if isinstance(value, deque):
        return {"maxlen=": value.maxlen}
    return {"maxsize=": value.maxsize} if get_kind(type(value)) == "queue" else {}


def summarize_state(resource: Any) -> object:
    """Return what must be equal in the target's resource, or None if it has no known state."""
    if isinstance(resource, GeneratorType):
        frame = resource.gi_frame
        return [frame.f_lasti, *map(encode_plain_value, frame.f_locals.values())] if frame else []
    if isinstance(resource, itertools.count):
        return repr(resource)
    if isinstance(resource, queue.SimpleQueue):
        return resource.qsize()
    if isinstance(resource, bytearray | array.array):
        return zlib.crc32(resource)
    if (sqlite := sys.modules.get("sqlite3")) and isinstance(resource, sqlite.Connection):
        try:
            path = tuple(sqlite.Cursor(resource).execute("PRAGMA database_list").fetchone())[2]
            return None if path else resource.total_changes
        except sqlite.Error:  # It is closed, or belongs to another thread.
            return None
    return read_digest(resource)


def read_digest(value: Any) -> str | None:
    if type(value).__module__.lstrip("_") in HASH_MODULES and hasattr(value, "hexdigest"):
        with contextlib.suppress(TypeError):  # SHAKE needs a length.
            return str(value.hexdigest())
    return None


class DataPickler(pickle.Pickler):
    def reducer_override(self, value: object) -> Any:
        is_connection = get_kind(type(value)) == "connection"
        if is_connection or type(value).__module__.split(".")[0] in RESOURCE_PACKAGES:
            raise pickle.PicklingError(f"a {type(value).__name__} belongs to its process")
        return NotImplemented


class BoundedBuffer(io.BytesIO):
    def write(self, data: Any) -> int:
        if self.tell() + memoryview(data).nbytes > MAX_DATA_BYTES:
            raise pickle.PicklingError(f"the value exceeds {MAX_DATA_BYTES} bytes")
        return super().write(data)


def pickle_data(value: object) -> bytes | None:
    """Return None if `value` is a resource."""
    output = BoundedBuffer()
    try:
        DataPickler(output, protocol=5).dump(value)
    except Exception:
        return None
    return output.getvalue()


pickle_class: Callable[[type], bytes | None] = functools.cache(pickle_data)
