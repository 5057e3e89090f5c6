"""Names the objects that each process creates at its startup, so that no move copies one."""

import enum
import zlib
from collections.abc import Callable, Iterable, Mapping
from typing import Any

from .._state import MoveRefusedError
from ._namespaces import CONTAINER_KINDS, Key
from ._nodes import MISSING, SCALAR_TYPES, Encoder, dump_value, get_attributes, get_kind
from ._variables import encode_plain_value

# Whether it is an attribute, and its name, key or index.
Step = tuple[bool, Any]
# A variable, the steps from its initial value to an object, and the checksum of that object.
Path = tuple[Key, tuple[Step, ...], int]


class Anchors:
    """A root's content moves by itself. A constant is an object in an unchanged variable."""

    def __init__(self, state: object, hooks: object) -> None:
        self.roots = {"<state>": state, "<hooks>": hooks}
        self.initial_values: dict[Key, Any] = {}
        # The variables whose content the current move carries.
        self.moved_keys: set[Key] = set()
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

    def is_constant(self, value: object) -> bool:
        return not self.moved_keys.issuperset(self._keys.get(id(value), ()))

    def select_constants(self, memo: Mapping[int, tuple[int, object]]) -> dict[Path, object]:
        values = (memo[it][1] for it in self._keys.keys() & memo.keys())
        return {path: value for value in values if (path := self.find_path(value))}

    def find_path(self, value: object) -> Path | None:
        for key in self._keys.get(id(value), ()):
            if key in self.moved_keys or get_kind(type(value)) not in CONTAINER_KINDS:
                continue
            if key not in self._parents:
                self._parents[key] = self._index_objects(key)
            parents, steps = self._parents[key], []
            if (object_id := id(value)) in parents:
                while parent := parents[object_id]:
                    object_id = parent[0]
                    steps.append(parent[1])
                return key, tuple(reversed(steps)), self._compute_checksum(value)
        return None

    def find_constant(self, path: Path, default: object = MISSING) -> Any:
        """Return `default` unless this process has an equal object at `path`."""
        key, steps, checksum = path
        self.import_module(key[0])
        try:
            value = self.initial_values[key]
            for is_attribute, name in steps:
                if not is_attribute and isinstance(value, dict) and name not in value:
                    return default
                value = get_attributes(value)[name] if is_attribute else value[name]
        except (LookupError, TypeError):
            return default
        return value if self._compute_checksum(value) == checksum else default

    def _compute_checksum(self, value: object) -> int:
        # Unlike a dump, the text does not depend on the order of a set.
        text = encode_plain_value(value)
        content = text.encode() if text else dump_value(value, self.create_encoder())
        return zlib.crc32(type(value).__qualname__.encode() + content)

    def _index_objects(self, key: Key) -> dict[int, tuple[int, Step] | None]:
        values = [self.initial_values[key]]
        parents: dict[int, tuple[int, Step] | None] = {id(values[0]): None}
        for value in values:
            for step, member in list_members(value):
                if id(member) in self._keys and id(member) not in parents:
                    parents[id(member)] = id(value), step
                    values.append(member)
        return parents


def list_members(value: Any) -> Iterable[tuple[Step, object]]:
    if isinstance(value, dict):
        items = value.items()
        return (
            ((False, k), it)
            for k, it in items
            if type(k) in SCALAR_TYPES or isinstance(k, enum.Enum)
        )
    if isinstance(value, tuple) or get_kind(type(value)) == "list":
        return (((False, index), it) for index, it in enumerate(value))
    is_object = get_kind(type(value)) == "object"
    return (((True, name), it) for name, it in get_attributes(value).items()) if is_object else ()
