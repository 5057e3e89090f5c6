"""Gives the target's objects the content of the source's.

Objects change in place, because restarted endpoints and tasks already refer to them.
"""

import asyncio
import itertools
import pickle
import re
import uuid
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from typing import Any, cast

from ._anchors import Anchors
from ._nodes import (
    MISSING,
    SCALAR_TYPES,
    Node,
    find_stream,
    get_attributes,
    get_kind,
    list_items,
    pickle_data,
    summarize_state,
)
from ._websocket import WebSocket

COUNTER_PATTERN = re.compile(r"count\((-?\d+)(?:, (-?\d+))?\)")
MAX_COUNTER_STEP_COUNT = 10_000_000


class MergeError(Exception):
    """The value cannot be rebuilt in this process."""


class Merger:
    def __init__(
        self, anchors: dict[str, Any], constants: Anchors, websockets: dict[int, WebSocket]
    ) -> None:
        # The identifiers that restarted endpoints have generated, by those that they replace.
        self.identifiers: dict[object, object] = {}
        self._anchors: dict[Any, Any] = dict(anchors)
        self._constants = constants
        self._websockets = websockets
        # By the id of a node: the object that must get its content, and the one that has got it.
        self._bound: dict[int, Any] = {}
        self._results: dict[int, Any] = {}
        self._claimed_ids = set(map(id, anchors.values()))

    def bind_node(self, node: Node, value: object) -> bool:
        """Make `value` the counterpart of `node`. Return False if either has another one."""
        if node.kind in ("shared", "data", "resource", "tuple", "method"):
            return True
        if self._has_anchor(node):
            return self._anchors[node.anchor] is value
        is_free = id(node) not in self._bound and id(value) not in self._claimed_ids
        if is_free and type(value).__qualname__ == node.type_name:
            self._bound[id(node)] = value
            self._claimed_ids.add(id(value))
        return self._bound.get(id(node), MISSING) is value

    def _has_anchor(self, node: Node) -> bool:
        is_new_path = type(path := cast(Any, node.anchor)) is tuple and path not in self._anchors
        if is_new_path and (value := self._constants.find_constant(path)) is not MISSING:
            self._anchors[path] = value
        return node.anchor in self._anchors

    def _is_claimed(self, value: object) -> bool:
        """An object of an unchanged variable must not get the content of another."""
        return id(value) in self._claimed_ids or self._constants.is_constant(value)

    def omit_node(self, node: Node) -> None:
        self._results[id(node)] = MISSING

    def merge_value(self, node: Any, existing: Any = MISSING) -> Any:
        """Return the value of `node`, or MISSING if its container must omit it."""
        if type(node) is tuple:
            return self._find_connection(node[0], node[1], existing)
        if type(node) is not Node:
            return self.identifiers.get(node, node)
        if id(node) in self._results:
            return self._results[id(node)]
        if type(node.anchor) is tuple and node.kind != "shared" and self._has_anchor(node):
            return self._anchors[node.anchor]
        if node.anchor in self._anchors or id(node) in self._bound:
            existing = self._bound.get(id(node), self._anchors.get(node.anchor or ""))
        elif self._is_claimed(existing) and node.kind != "resource":
            existing = MISSING
        if type(existing).__qualname__ != node.type_name:
            existing = MISSING
        self._claimed_ids.add(id(existing))
        result = self._results[id(node)] = self._merge_node(node, existing)
        return result

    def _merge_node(self, node: Node, value: Any) -> Any:
        if node.kind == "shared":
            return node.payload
        if node.kind == "data":
            value = merge_data(node.payload, value)
            return self.identifiers.get(value, value) if type(value) is uuid.UUID else value
        if node.kind == "resource":
            is_unused = value is MISSING and node.payload == 0
            if node.payload != summarize_state(value) and not is_unused:
                raise MergeError(f"the state of its {node.type_name} cannot move")
            return value
        if node.kind == "method":
            owner = self.merge_value(node.items[0], getattr(value, "__self__", MISSING))
            return owner if owner is MISSING else getattr(owner, node.payload)
        if node.kind == "tuple":
            items = self._merge_items(node.items, () if value is MISSING else value)
            value_type = load_class(node) if value is MISSING else type(value)
            base: Any = tuple if issubclass(value_type, tuple) else frozenset
            is_complete = all(it is not MISSING for it in items)
            return base.__new__(value_type, items) if is_complete else MISSING
        if value is MISSING:
            value = create_object(node)
        self._results[id(node)] = value
        if node.kind != "reference":
            self._merge_attributes(node, value)
            self._merge_content(node, value)
        return value

    def _merge_attributes(self, node: Node, value: Any) -> None:
        attributes = get_attributes(value)
        for name, child in node.attributes.items():
            if name.endswith("="):
                continue
            merged = self.merge_value(child, attributes.get(name, MISSING))
            if merged is MISSING and name not in attributes:
                # Pending tasks are compared by name.
                if getattr(child, "type_name", "") not in ("Task", "TimerHandle"):
                    raise MergeError(f"`{name}` of its {node.type_name} cannot move")
                merged = None
            if merged is MISSING or merged is attributes.get(name, MISSING):
                continue
            if node.kind == "function":
                value.__closure__[value.__code__.co_freevars.index(name)].cell_contents = merged
            else:
                object.__setattr__(value, name, merged)

    def _merge_content(self, node: Node, value: Any) -> None:
        if node.kind == "mapping":
            keys = self._merge_items(node.items[::2], value)
            entries = [
                (key, self.merge_value(child, value.get(key, MISSING)))
                for key, child in zip(keys, node.items[1::2], strict=True)
                if key is not MISSING and not self._is_added_later(child)
            ]
            value.clear()
            for key, item in entries:
                if item is not MISSING:
                    value[key] = item
        elif isinstance(value, asyncio.Event):
            value.set() if node.items[0] else value.clear()
        elif node.kind in ("list", "set", "queue"):
            items = self._merge_items(node.items, list_items(value, node.kind))
            items = [it for it in items if it is not MISSING]
            if node.kind != "queue":
                value.clear()
                (value.extend if node.kind == "list" else value.update)(items)
                return
            while not value.empty():
                value.get_nowait()
                value.task_done()
            for item in items:
                value.put_nowait(item)

    def _merge_items(self, nodes: list[Any], existing: Iterable[Any]) -> list[Any]:
        """Pair items by their type and connection, and then by their order."""
        candidates: defaultdict[tuple[str, int], deque[Any]] = defaultdict(deque)
        for item in existing:
            if type(item) not in SCALAR_TYPES and id(item) not in self._claimed_ids:
                name = "" if get_kind(type(item)) == "connection" else type(item).__qualname__
                candidates[name, find_stream(item)].append(item)
        items = []
        for node in nodes:
            matches = None
            if type(node) is tuple:
                matches = candidates.get(("", node[0]))
            elif type(node) is Node and not (id(node) in self._bound or id(node) in self._results):
                matches = candidates.get((node.type_name, node.stream))
            if self._is_added_later(node):
                items.append(MISSING)
            else:
                items.append(self.merge_value(node, matches.popleft() if matches else MISSING))
        return items

    def _is_added_later(self, node: Any) -> bool:
        """An endpoint that only sends restarts after the merge, and then registers itself."""
        websocket = self._websockets.get(node.stream) if type(node) is Node else None
        return bool(websocket and not websocket.is_started and id(node) not in self._bound)

    def _find_connection(self, stream: int, is_wrapped: bool, existing: Any) -> Any:
        if not (websocket := self._websockets.get(stream)) or not websocket.is_started:
            return MISSING
        if not is_wrapped:
            return websocket
        if find_stream(existing, 0) == stream:
            return existing
        for frame in reversed(websocket.list_all_frames()):
            for value in frame.f_locals.values():
                is_wrapper = value is not websocket and get_kind(type(value)) == "connection"
                if is_wrapper and find_stream(value) == stream:
                    return value
        raise MergeError(f"it refers to {websocket.describe()}, whose object is not found")


def rebase_node(node: Any, old_base: Any, new_base: Any) -> Any:
    """Return `node` with `new_base`'s content wherever it still has that of `old_base`.

    The bases are a variable's initial values in two revisions. They have no cycles.
    """
    if old_base == new_base:
        return node
    kinds = {getattr(it, "kind", None) for it in (node, old_base, new_base)}
    if kinds == {"list"} and node.items[: len(old_base.items)] == old_base.items:
        node.items[: len(old_base.items)] = new_base.items
        return node
    if kinds not in ({"mapping"}, {"set"}):
        return new_base if node == old_base else node
    step = 2 if node.kind == "mapping" else 1
    versions = [it.items for it in (node, old_base, new_base)]
    if any(type(key) not in SCALAR_TYPES for items in versions for key in items[::step]):
        return node
    current, old, new = (
        dict(zip(it[::step], it[step - 1 :: step], strict=True)) for it in versions
    )
    node.items.clear()
    for key in current | new:
        value = rebase_node(*(it.get(key, MISSING) for it in (current, old, new)))
        if value is not MISSING:
            node.items.extend((key, value)[:step])
    return node


def list_streams(root: Any) -> set[int]:
    """Return the connections that a value refers to."""
    streams, pending, visited_ids = set(), [root], set()
    while pending:
        if type(node := pending.pop()) is tuple:
            streams.add(node[0])
        elif type(node) is Node and id(node) not in visited_ids:
            visited_ids.add(id(node))
            pending += [*node.items, *node.attributes.values()]
    return streams - {0}


def load_class(node: Node) -> Any:
    if node.payload is None:
        raise MergeError(f"it holds a {node.type_name} that no restart creates again")
    return pickle.loads(node.payload)


def create_object(node: Node) -> Any:
    """No constructor of the application runs."""
    value_type = load_class(node)
    value = value_type.__new__(value_type)
    if node.kind != "object":
        packages = ("builtins", "collections", "asyncio", "queue", "weakref", "_weakrefset")
        base = next(it for it in value_type.__mro__ if it.__module__.split(".")[0] in packages)
        settings = {name[:-1]: it for name, it in node.attributes.items() if name.endswith("=")}
        base.__init__(value, **settings)
    return value


def advance_counter(counter: Any, expected: Any) -> bool:
    """Make an `itertools.count` equal `expected`, since its `__next__` may be bound elsewhere."""
    matches = [COUNTER_PATTERN.fullmatch(repr(it)) for it in (counter, expected)]
    if not matches[0] or not matches[1]:
        return False
    step_count = (int(matches[1][1]) - int(matches[0][1])) // (int(matches[0][2] or 1) or 1)
    if 0 <= step_count <= MAX_COUNTER_STEP_COUNT:
        deque(itertools.islice(counter, step_count), maxlen=0)
    return repr(counter) == repr(expected)


def merge_data(payload: bytes, existing: Any) -> Any:
    if existing is not MISSING and pickle_data(existing) == payload:
        return existing
    value = pickle.loads(payload)
    hash_method: object = type(value).__hash__
    is_mutable = hash_method in (None, object.__hash__) and not callable(value)
    if type(existing) is not type(value) or not is_mutable:
        return value
    if isinstance(value, Iterator) and not hasattr(value, "__dict__"):
        return existing if advance_counter(existing, value) else value
    reduction = value.__reduce_ex__(2)
    if hasattr(existing, "__setstate__") and len(reduction) > 2:
        existing.__setstate__(reduction[2])
    elif hasattr(existing, "__dict__"):
        vars(existing).update(vars(value))
    elif isinstance(existing, bytearray):
        existing[:] = value
    else:
        return value
    return existing
