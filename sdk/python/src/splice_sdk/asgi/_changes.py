"""Decides which variables have changed.

See journal/bounded-checks.md.
"""

import asyncio
import itertools
from collections.abc import Callable, Container, Iterable, Iterator
from time import monotonic
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from .._handover import SLICE_DURATION_S
from .._state import logger
from ._baseline import SIZED_TYPES, Baseline
from ._namespaces import Key, Namespaces, describe_variable, is_settings
from ._nodes import SCALAR_TYPES, get_attributes, get_kind
from ._usage import CACHE_PATTERN, Usage

# What a target spends on comparing unchanged variables, the smallest first.
MAX_COMPARED_COST = 100_000
# What the pause spends on moving changed ones, and on those of them that are caches.
MAX_MOVED_COST = 200_000
MOVED_COST_PER_CONNECTION = 100
MAX_CACHE_COST = 10_000
SAMPLE_COUNT = 100


class Changes(NamedTuple):
    values: dict[Key, Any]
    # The variables that are too large to move.
    lost_keys: list[Key]
    # The ids of the initial values that cost more to copy than to name, and have not changed.
    constant_ids: set[int]


class ChangeTracker:
    def __init__(
        self,
        namespaces: Namespaces,
        list_variables: Callable[[], Iterable[tuple[Key, Any]]],
        leaf_ids: set[int],
        is_lazy: Callable[[Key], bool],
    ) -> None:
        self._list_variables = list_variables
        self._leaf_ids = leaf_ids
        self._is_lazy = is_lazy
        # The variables that were empty at the startup, and have since been set.
        self._loaded_keys: set[Key] = set()
        self._namespaces = namespaces
        self.usage = Usage(namespaces.sources, namespaces.expand_names)
        self._baselines: dict[Key, Baseline] = {}
        # Caches whose entries a new revision may compute differently.
        self.memo_keys: set[Key] = set()
        # Caches and metrics, which move only if that is cheap.
        self._disposable_keys: set[Key] = set()
        self._local_keys: set[Key] = set()
        # Stores with deadlines of this host's clock, which can neither move nor stay.
        self._expiring_keys: set[Key] = set()
        # From the last scan: the cost of each changed variable.
        self._costs: dict[Key, int] = {}

    def add_variable(self, key: Key, value: Any) -> set[int]:
        """Record an initial value, and return the ids of its objects."""
        self._classify_variable(key, value, self.usage, self._namespaces)
        if key in self._local_keys:
            return set()
        baseline = self._baselines[key] = record_baseline(value, self._leaf_ids)
        object_ids, baseline.object_ids = baseline.object_ids, set()
        return object_ids

    def may_change(self, key: Key) -> bool:
        return self.usage.may_change(get_source_name(key), includes_container=True)

    def may_change_results(self, path: str, results: Iterable[object]) -> bool:
        """`results` are those of the cached function at `path`."""
        pending, names = [it for it in results if type(it) is not tuple], set()
        if any(isinstance(it, SIZED_TYPES) for it in pending):
            return self.may_change((path, "()"))
        visited_ids = set(self._leaf_ids)
        for value in pending:
            if get_kind(type(value)) == "object" and id(value) not in visited_ids:
                visited_ids.add(id(value))
                attributes = get_attributes(value)
                pending += attributes.values()
                names |= {(name, isinstance(it, SIZED_TYPES)) for name, it in attributes.items()}
        # Any call of a method counts for `may_change`, so an attribute must be changeable too.
        return any(
            self.usage.may_change_attribute(name)
            or (is_container and self.usage.may_change(name, includes_container=True))
            for name, is_container in names
        ) and self.may_change((path, "()"))

    def get_cost(self, key: Key) -> int:
        """Return that of the variable's initial value."""
        return self._baselines[key].cost if key in self._baselines else 0

    def is_small(self, key: Key) -> bool:
        """Return whether the initial value of a variable could move."""
        return key in self._baselines and self._baselines[key].cost <= MAX_MOVED_COST

    def is_cache(self, key: Key, value: Any) -> bool:
        """A memo with mutable entries may be a table of lazily created state."""
        if key in self._disposable_keys:
            return True
        is_memo = key in self.memo_keys and isinstance(value, dict)
        entries = itertools.islice(value.values(), SAMPLE_COUNT) if is_memo else [[]]
        return all(map(is_immutable, entries))

    def record_lazy_tables(self) -> None:
        """A value that is large as soon as its getter has loaded it counts as an initial one."""
        for key, value in self._list_variables():
            initial = self._baselines.get(key)
            if value is None or (initial and initial.value is not None) or key in self._loaded_keys:
                continue
            self._loaded_keys.add(key)
            if self._is_lazy(key) and not self.may_change(key):
                baseline = record_baseline(value, self._leaf_ids)
                if baseline.cost > MAX_MOVED_COST:
                    self._baselines[key] = baseline

    async def scan_variables(self, connection_count: int) -> list[Key]:
        """Compare everything while clients are served. Return what is too large to move."""
        self.record_lazy_tables()
        costs: dict[Key, int] = {}
        deadline = monotonic() + SLICE_DURATION_S
        for _ in self._scan_slices(costs, compute_max_cost(connection_count)):
            if monotonic() > deadline:
                await asyncio.sleep(0)
                deadline = monotonic() + SLICE_DURATION_S
        self._costs = costs
        values = {key: value for key, value in self._list_variables() if key in costs}
        return self._drop_large_values(values, connection_count)

    def find_changes(self, connection_count: int, is_source: bool) -> Changes:
        """A target compares only the length of a large variable."""
        values, unchanged = {}, []
        for key, value in self._list_candidates():
            baseline = self._baselines.get(key)
            if key in self._costs or not baseline or baseline.value is not value:
                values[key] = value
            else:
                unchanged.append((baseline.cost, key))
        remaining_cost = MAX_COMPARED_COST
        constant_ids = set()
        for cost, key in sorted(unchanged):
            baseline = self._baselines[key]
            remaining_cost -= cost
            is_compared = is_source or remaining_cost >= 0
            if any(baseline.compare_slices()) if is_compared else baseline.has_other_length():
                values[key] = baseline.value
            elif cost > MOVED_COST_PER_CONNECTION and key not in self._loaded_keys:
                constant_ids.add(id(baseline.value))
        leaf_ids, max_cost = self._leaf_ids | constant_ids, compute_max_cost(connection_count)
        for key in values.keys() - self._costs.keys():
            for _ in measure_slices(key, values[key], self._costs, leaf_ids, max_cost):
                pass
        lost_keys = self._drop_large_values(values, connection_count)
        return Changes(values, lost_keys, constant_ids)

    def forget_scan(self) -> None:
        self._costs = {}

    def _classify_variable(
        self, key: Key, value: Any, usage: Usage, namespaces: Namespaces
    ) -> None:
        path, name = key
        kind = get_kind(type(value))
        is_data = type(value) in SCALAR_TYPES or kind in ("mapping", "list", "set")
        is_global = isinstance(namespaces.holders[path], ModuleType)
        if is_data and is_global and usage.is_write_only(name):
            self._disposable_keys.add(key)
        elif kind == "library" and CACHE_PATTERN.search(type(value).__name__):
            is_store = usage.is_accessed(name) and (
                not usage.is_memo(name, is_pure=False)
                or usage.may_change(name, includes_container=False)
            )
            if not is_store:
                self._disposable_keys.add(key)
            if "TTL" in type(value).__name__:
                (self._expiring_keys if is_store else self._local_keys).add(key)
        elif kind == "mapping":
            is_declared = usage.is_declared_cache(name)
            if not usage.is_memo(name, is_pure=not is_declared):
                return
            self.memo_keys.add(key)
            # A write-back cache has the only copy of its changed entries.
            if is_declared and not usage.may_change(name, includes_container=False):
                self._disposable_keys.add(key)
                # Its deadlines would be meaningless on another host.
                if usage.uses_host_clock(name):
                    self._local_keys.add(key)

    def _list_candidates(self) -> Iterator[tuple[Key, Any]]:
        for key, value in list(self._list_variables()):
            baseline = self._baselines.get(key)
            if key in self._local_keys or (
                baseline and baseline.value is value and not baseline.cost
            ):
                continue
            # Each process loads its own settings.
            if not ((not baseline or baseline.value is None) and is_settings(value)):
                yield key, value

    def _scan_slices(self, costs: dict[Key, int], max_cost: int) -> Iterator[None]:
        changed, leaf_ids = {}, set(self._leaf_ids)
        for key, value in self._list_candidates():
            baseline = self._baselines.get(key)
            slices = baseline.compare_slices() if baseline and baseline.value is value else [True]
            for is_changed in slices:
                if is_changed:
                    changed[key] = value
                    break
                yield
            else:
                leaf_ids.update(() if key in self._loaded_keys else [id(value)])
        for key, value in changed.items():
            yield from measure_slices(key, value, costs, leaf_ids, max_cost)

    def _drop_large_values(self, values: dict[Key, Any], connection_count: int) -> list[Key]:
        """Keep the smallest values that fit into the pause. Return the others, but for caches."""
        remaining_cost, lost_keys, counted_ids = compute_max_cost(connection_count), [], set()
        for key in sorted(values, key=self._costs.__getitem__):
            cost = 0 if id(values[key]) in counted_ids else self._costs[key]
            if cost > min(MAX_CACHE_COST, remaining_cost) and self.is_cache(key, values[key]):
                logger.info("the cache `%s` stays in this process", describe_variable(key))
                del values[key]
            elif cost > remaining_cost or key in self._expiring_keys:
                lost_keys.append(key)
                del values[key]
            else:
                remaining_cost -= cost
                counted_ids.add(id(values[key]))
        return lost_keys


def get_source_name(key: Key) -> str:
    """The result of a cached getter has the name of that function."""
    path, name = key
    return path.rpartition(":")[2] if name == "()" else name


def is_immutable(value: object) -> bool:
    if type(value) is tuple:
        return all(map(is_immutable, value))
    return type(value) in SCALAR_TYPES or type(value) is FunctionType


def compute_max_cost(connection_count: int) -> int:
    return MAX_MOVED_COST + MOVED_COST_PER_CONNECTION * connection_count


def record_baseline(value: object, leaf_ids: Container[int]) -> Baseline:
    baseline = Baseline(value, leaf_ids)
    for _ in baseline.record_slices():
        pass
    return baseline


def list_object_ids(values: Iterable[object], leaf_ids: Container[int]) -> set[int]:
    """Return the objects in `values`, as far as a pause has time to find them."""
    object_ids = set()
    for value in values:
        baseline = Baseline(value, leaf_ids)
        for _ in baseline.record_slices(MAX_COMPARED_COST):
            pass
        object_ids |= baseline.object_ids
    return object_ids


def measure_slices(
    key: Key, value: object, costs: dict[Key, int], leaf_ids: Container[int], max_cost: int
) -> Iterator[None]:
    baseline = Baseline(value, leaf_ids)
    yield from baseline.record_slices(max_cost)
    costs[key] = baseline.cost


def describe_large_variable(key: Key) -> str:
    return (
        f"the variable `{describe_variable(key)}` has changed, and is too large for the pause "
        "or expires by this host's clock; move it as parts in `hooks`, "
        "or name it in `local_variables`"
    )
