"""Names the objects that each process creates at its startup, so that no move copies one."""

import contextlib
import enum
import uuid
import zlib
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from typing import Any

from .._state import MoveRefusedError
from ._namespaces import CONTAINER_KINDS, Key
from ._nodes import MISSING, SCALAR_TYPES, Encoder, Node, get_attributes, get_kind
from ._variables import encode_plain_value

# Whether it is an attribute, and its name, key or index. A member that has none of these, as in
# a set, has None, and then its checksum and its index among the members with that checksum.
Step = tuple[bool | None, Any]
# A variable, the steps from its initial value to an object, and the checksum of that object.
Path = tuple[Key, tuple[Step, ...], int]


class Anchors:
    """A root's content moves by itself. A constant is an object in an unchanged variable."""

    def __init__(self, state: object, hooks: object) -> None:
        self.roots = {"<state>": state, "<hooks>": hooks}
        self.initial_values: dict[Key, Any] = {}
        # The variables whose content the current move carries.
        self.moved_keys: set[Key] = set()
        # The variables in which `find_constant` has not found the source's object.
        self.differing_keys: set[Key] = set()
        # By the id of a container, which is kept: its members whose `Step` has a checksum.
        self._unnamed_members: dict[int, tuple[object, dict[Step, object]]] = {}
        # By the id of an object: the variables whose initial values contain it.
        self._keys: dict[int, tuple[Key, ...]] = {}
        # Gets the path of a namespace, which may be in a module that this process has not imported.
        self.import_module: Callable[[str], None] = lambda _: None
        self.create_encoder: Callable[[], Encoder] = lambda: Encoder({}, ())
        # By variable and id: the id of the object's container, and the step from that.
        self._parents: dict[Key, dict[int, tuple[int, Step] | None]] = {}

    def add_variable(self, key: Key, value: object, object_ids: Iterable[int]) -> None:
        self.initial_values[key] = value
        keys = (key,)
        for object_id in object_ids:
            self._keys[object_id] = self._keys.get(object_id, ()) + keys

    def list_roots(self) -> dict[str, object]:
        names = {id(it): name for name, it in self.roots.items() if it is not None}
        return {name: self.roots[name] for name in names.values()}

    def get_root(self, name: str) -> object:
        self.import_module(name)
        if self.roots.get(name) is None:
            raise MoveRefusedError(f"the state refers to `{name}`, which this revision lacks")
        return self.roots[name]

    def is_initial(self, value: object) -> bool:
        return id(value) in self._keys

    def is_constant(self, value: object) -> bool:
        return not self.moved_keys.issuperset(self._keys.get(id(value), ()))

    def select_constants(self, memo: Mapping[int, tuple[int, object]]) -> dict[Path, object]:
        values = (memo[it][1] for it in self._keys.keys() & memo.keys())
        return {path: value for value in values if (path := self.find_path(value))}

    def find_path(self, value: object) -> Path | None:
        for key in self._keys.get(id(value), ()):
            has_identity = get_kind(type(value)) in CONTAINER_KINDS or type(value) is object
            if key in self.moved_keys or not has_identity:
                continue
            if key not in self._parents:
                self._parents[key] = self._index_objects(key)
            parents, steps = self._parents[key], []
            if (object_id := id(value)) in parents:
                while parent := parents[object_id]:
                    object_id = parent[0]
                    steps.append(parent[1])
                return key, tuple(reversed(steps)), self.compute_checksum(value)
        return None

    def find_constant(self, path: Path, default: object = MISSING) -> Any:
        """Return `default` unless this process has an equal object at `path`."""
        key, steps, checksum = path
        self.import_module(key[0])
        with contextlib.suppress(LookupError, TypeError):
            value = self.initial_values[key]
            for step in steps:
                value = self._find_member(value, step)
            if self.compute_checksum(value) == checksum:
                return value
        self.differing_keys.add(key)
        return default

    def compute_checksum(self, value: object) -> int:
        """Unlike a dump, it does not depend on the order of a set."""
        text = encode_plain_value(value)
        with contextlib.suppress(Exception):  # As in `dump_value`.
            text = text or describe_node(self.create_encoder().encode_value(value), {})
        return zlib.crc32(f"{type(value).__qualname__}{text}".encode())

    def _find_member(self, value: Any, step: Step) -> object:
        is_attribute, name = step
        if is_attribute is None:
            return self._index_unnamed_members(value)[step]
        if is_attribute:
            return get_attributes(value)[name]
        if isinstance(value, dict) and name not in value:
            raise KeyError(name)  # A `defaultdict` would add it.
        return value[name]

    def _index_unnamed_members(self, container: object) -> dict[Step, object]:
        if id(container) not in self._unnamed_members:
            members: dict[Step, object] = {}
            counts: Counter[int] = Counter()
            for member in list_unnamed_members(container):
                counts[checksum := self.compute_checksum(member)] += 1
                members[None, (checksum, counts[checksum])] = member
            if not members:
                return members
            self._unnamed_members[id(container)] = container, members
        return self._unnamed_members[id(container)][1]

    def _index_objects(self, key: Key) -> dict[int, tuple[int, Step] | None]:
        values = [self.initial_values[key]]
        parents: dict[int, tuple[int, Step] | None] = {id(values[0]): None}
        for value in values:
            for step, member in (*list_members(value), *self._index_unnamed_members(value).items()):
                if id(member) in self._keys and id(member) not in parents:
                    parents[id(member)] = id(value), step
                    values.append(member)
        return parents


def is_plain_key(key: object) -> bool:
    if type(key) is tuple:
        return all(map(is_plain_key, key))
    return type(key) in SCALAR_TYPES or isinstance(key, enum.Enum | uuid.UUID)


def list_unnamed_members(container: Any) -> Iterable[object]:
    if isinstance(container, dict):
        members = [it for item in container.items() if not is_plain_key(item[0]) for it in item]
    else:
        members = list(container) if isinstance(container, set | frozenset) else []
    return (it for it in members if not is_plain_key(it))


def describe_node(node: Any, texts: dict[int, str]) -> str:
    """`texts` has the results by the id of a node, and ends a cycle."""
    if type(node) is not Node:
        return f"{node:x}" if type(node) is int else ascii(node)
    if id(node) not in texts:
        texts[id(node)] = node.type_name
        items = [describe_node(it, texts) for it in node.items]
        if node.kind == "set" or node.type_name == "frozenset":
            items.sort()
        attributes = {name: describe_node(it, texts) for name, it in node.attributes.items()}
        content = ascii((node.type_name, node.anchor, node.payload, items, attributes))
        texts[id(node)] = f"#{zlib.crc32(content.encode())}"
    return texts[id(node)]


def list_members(value: Any) -> Iterable[tuple[Step, object]]:
    if isinstance(value, dict):
        items = value.items()
        return (((False, key), it) for key, it in items if is_plain_key(key))
    if isinstance(value, tuple) or get_kind(type(value)) == "list":
        return (((False, index), it) for index, it in enumerate(value))
    is_object = get_kind(type(value)) == "object"
    return (((True, name), it) for name, it in get_attributes(value).items()) if is_object else ()
