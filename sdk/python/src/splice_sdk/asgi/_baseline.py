"""Detects a change in a graph of objects, by the identity of what each object refers to.

The comparison runs in C, and in slices. See journal/bounded-checks.md.
"""

import functools
import gc
import itertools
import math
import operator
from collections import deque
from collections.abc import Callable, Container, Iterator
from types import CellType, FunctionType, ModuleType
from typing import Any

from ._nodes import RESOURCE_PACKAGES, SCALAR_TYPES, get_kind, pickle_data, summarize_state

# A cost of 1 is that of one reference.
OBJECT_COST = 10
BYTES_PER_COST = 256
SLICE_COST = 10_000
SIZED_TYPES = (dict, list, set, deque)


def select_traversal(value_type: type) -> str:
    kind = get_kind(value_type)
    if kind != "library" or value_type is CellType:
        return "leaf" if kind == "connection" else "container"
    hash_method: object = value_type.__hash__
    is_immutable = hash_method not in (None, object.__hash__)
    is_resource = value_type.__module__.split(".")[0] in RESOURCE_PACKAGES
    is_leaf = is_immutable or is_resource or issubclass(value_type, type | ModuleType)
    return "leaf" if is_leaf else "opaque"


get_traversal: Callable[[type], str] = functools.cache(select_traversal)


def list_references(objects: list[Any]) -> list[Any]:
    """The collector omits the keys of a dict if they are strings."""
    mappings = itertools.compress(objects, map(isinstance, objects, itertools.repeat(dict)))
    return [*gc.get_referents(*objects), *itertools.chain.from_iterable(map(dict.keys, mappings))]


def iterate_members(container: Any) -> Iterator[Any]:
    if isinstance(container, dict):
        return itertools.chain(dict.keys(container), dict.values(container))
    return itertools.chain(container)


def read_opaque(value: object) -> object:
    return pickle_data(value) or summarize_state(value)


class Baseline:
    """The references of `value` at one time. Objects with an id in `leaf_ids` have no content."""

    def __init__(self, value: object, leaf_ids: Container[int]) -> None:
        self.value = value
        self.cost = 0
        self.object_ids: set[int] = set()
        self._leaf_ids = leaf_ids
        # Each yields whether its slices have changed.
        self._checks: list[Callable[[], Iterator[bool]]] = []
        self._length = len(value) if isinstance(value, SIZED_TYPES) else None

    def record_slices(self, max_cost: float = math.inf) -> Iterator[None]:
        """The record is incomplete if `cost` exceeds `max_cost`."""
        visited_ids = self.object_ids
        pending: list[Iterator[Any]] = [iter([self.value])]
        group: list[Any] = []
        group_cost = 0
        while pending and self.cost <= max_cost:
            values = list(itertools.islice(pending[-1], SLICE_COST))
            if not values:
                pending.pop()
            for value in values:
                if (value_type := type(value)) in SCALAR_TYPES:
                    if value_type is str or value_type is bytes:
                        self.cost += len(value) // BYTES_PER_COST
                    continue
                traversal = get_traversal(value_type)
                if traversal == "leaf" or id(value) in visited_ids or id(value) in self._leaf_ids:
                    continue
                visited_ids.add(id(value))
                length = len(value) if isinstance(value, (*SIZED_TYPES, tuple, frozenset)) else 0
                if traversal == "opaque":
                    self._add_opaque(value)
                elif length > max_cost:
                    self.cost += length
                elif length > SLICE_COST:
                    pending.append(self._add_container(value))
                elif value_type is FunctionType:
                    group += value.__closure__ or ()
                else:
                    getattr(value, "__dict__", None)  # Creating it later would change a reference.
                    group.append(value)
                    group_cost += OBJECT_COST + length
                    if group_cost >= SLICE_COST:
                        pending.append(self._add_group(group))
                        group, group_cost = [], 0
            if group and not pending:
                pending.append(self._add_group(group))
                group, group_cost = [], 0
            if len(values) > OBJECT_COST:
                yield

    def compare_slices(self) -> Iterator[bool]:
        """Yield whether each slice has changed."""
        for check in self._checks:
            yield from check()

    def has_other_length(self) -> bool:
        return isinstance(self.value, SIZED_TYPES) and len(self.value) != self._length

    def _add_group(self, objects: list[Any]) -> Iterator[Any]:
        sized = [it for it in objects if isinstance(it, SIZED_TYPES)]
        lengths, expected = list(map(len, sized)), list_references(objects)

        def check_group() -> Iterator[bool]:
            actual = list_references(objects) if list(map(len, sized)) == lengths else None
            is_complete = actual is not None and len(actual) == len(expected)
            yield not (is_complete and all(map(operator.is_, expected, actual or ())))

        self._checks.append(check_group)
        self.cost += len(expected) + OBJECT_COST * len(objects)
        return iter(expected)

    def _add_container(self, container: Any) -> Iterator[Any]:
        length, expected = len(container), list(iterate_members(container))

        def check_container() -> Iterator[bool]:
            actual = iterate_members(container)
            for index in range(0, len(expected), SLICE_COST):
                members = expected[index : index + SLICE_COST]
                try:
                    yield len(container) != length or not all(map(operator.is_, members, actual))
                except RuntimeError:  # It has changed between two slices.
                    yield True

        self._checks.append(check_container)
        self.cost += len(expected)
        return iter(expected)

    def _add_opaque(self, value: object) -> None:
        expected = read_opaque(value)
        self._checks.append(lambda: iter([read_opaque(value) != expected]))
        self.cost += OBJECT_COST + (len(expected) // OBJECT_COST if type(expected) is bytes else 0)
