"""The variables whose initial value is random, and so differs between the processes of a move."""

import ast
import inspect
import os
import uuid
from collections.abc import Callable, Container, Iterable
from types import FunctionType
from typing import Any

from ._anchors import Anchors
from ._changes import MAX_MOVED_COST
from ._mutation import get_identifier
from ._namespaces import (
    CACHE_TYPE,
    CONTAINER_KINDS,
    Key,
    Namespaces,
    describe_variable,
    list_framework_attributes,
    read_variables,
)
from ._nodes import SCALAR_TYPES, get_kind, list_items
from ._randomness import GENERATOR_NAMES, OBJECT_ORIGIN, Origins, Randomness

TOKEN_TYPES = {*SCALAR_TYPES, uuid.UUID}
PINNED_CAUSE = "the startup has passed it on, or it is too large"
ROLLOUT_CAUSE = "a rollout cannot tell that from a new value"

# By variable: the checksum of its initial value, and whether that value cannot move.
RandomChecksums = dict[Key, tuple[int, bool]]


class RandomValues:
    def __init__(self, namespaces: Namespaces, anchors: Anchors) -> None:
        # The variables that move even if they have not changed.
        self.moving_keys: set[Key] = set()
        self._namespaces = namespaces
        self._anchors = anchors
        self._checksums: dict[Key, int] = {}
        self._pinned_keys: set[Key] = set()
        # Scalars straight from a generator. Any other value may be new in a new revision.
        self._token_keys: set[Key] = set()
        self._middleware_lines: list[int] = []

    def classify_variables(
        self,
        trees: list[ast.Module],
        get_cost: Callable[[Key], int],
        reference_ids: Container[int],
    ) -> None:
        """Call it whenever `initial_values` has grown. `reference_ids` are never copied."""
        values, environment = self._anchors.initial_values, set(os.environ.values())
        fixed_names = {
            key[1] for key, it in values.items() if type(it) is str and it in environment
        }
        randomness = Randomness(trees, fixed_names)
        origins = dict(self._list_origins(randomness))
        escaped_origins = set(randomness.escaped_origins)
        for target, stored_origins in randomness.stored_origins.items():
            if any(
                is_in_library
                for _, is_in_library in self._resolve_target(target, dict(randomness.sources))
            ):
                escaped_origins |= stored_origins
        large_keys, remaining_cost = set(), MAX_MOVED_COST
        for key in sorted(origins, key=get_cost):
            if key not in self._checksums:
                self._checksums[key] = self._anchors.compute_checksum(values[key])
            if (remaining_cost := remaining_cost - get_cost(key)) < 0:
                large_keys.add(key)
            if key in large_keys or id(values[key]) in reference_ids or self._has_resource(key):
                escaped_origins |= origins[key]
        escaped_origins.discard(OBJECT_ORIGIN)
        self._pinned_keys = large_keys | {k for k, it in origins.items() if it & escaped_origins}
        self.moving_keys = origins.keys() - self._pinned_keys
        self._token_keys = {
            key
            for key in origins
            if type(values[key]) in TOKEN_TYPES and key[1] in randomness.generated_names
        }
        self._middleware_lines = sorted(vars(it)["lineno"] for it in randomness.middleware_origins)

    def export_checksums(self, changed_keys: Container[Key]) -> RandomChecksums:
        """Return those that a target must compare with its own."""
        return {
            key: (self._checksums[key], False)
            for key in self.moving_keys - self._token_keys
            if key not in changed_keys
        } | {key: (self._checksums[key], True) for key in self._pinned_keys}

    def list_losses(self, checksums: RandomChecksums, is_rollout: bool) -> list[str]:
        """Return the cause for each value of the source that this process cannot take over."""
        causes = [
            f"the variable `{describe_variable(key)}` has another random value in each process, "
            f"and {PINNED_CAUSE if is_pinned else ROLLOUT_CAUSE}; "
            "take it from the environment, keep it in `state`, or name it in `local_variables`"
            for key, (checksum, is_pinned) in sorted(checksums.items())
            if (is_pinned or is_rollout) and self._checksums.get(key, checksum) != checksum
        ]
        return causes + [
            f"a middleware gets another random argument in each process, at line {line}; "
            "take it from the environment"
            for line in self._middleware_lines
        ]

    def list_fixed_keys(self, checksums: RandomChecksums) -> list[Key]:
        """Return the source's unchanged random variables that are not random in this revision."""
        return [key for key, it in checksums.items() if not it[1] and key not in self._checksums]

    def _list_origins(self, randomness: Randomness) -> Iterable[tuple[Key, Origins]]:
        tables = {it: randomness.list_origins(is_local=it) for it in (False, True)}
        holders = self._namespaces.holders
        # The content of these moves by itself, or is among the variables.
        skipped_ids = set(map(id, self._anchors.roots.values())) | {
            id(it) for it in holders.values() if get_kind(type(it)) in ("object", "function")
        }
        for key, value in self._anchors.initial_values.items():
            origins = tables[type(holders[key[0]]) is FunctionType].get(key[1])
            if origins and value is not None and id(value) not in skipped_ids:
                yield key, origins

    def _resolve_target(
        self, node: ast.AST, sources: dict[ast.AST, set[ast.AST]]
    ) -> list[tuple[Any, bool]]:
        """Return each value that `node` may have, and whether a library's object holds it.

        It removes the entries of `sources` that it follows.
        """
        expressions = sources.pop(node, ())
        if values := [it for source in expressions for it in self._resolve_target(source, sources)]:
            return values
        is_member = isinstance(node, ast.Attribute | ast.Subscript)
        parents = self._resolve_target(vars(node)["value"], sources) if is_member else []
        if not parents:
            variables, identifier = self._anchors.initial_values.items(), get_identifier(node)
            return [(it, False) for (_, name), it in variables if name == identifier]
        holder_ids = set(map(id, self._namespaces.holders.values()))
        root_ids = set(map(id, self._anchors.roots.values()))
        results: list[tuple[Any, bool]] = []
        for parent, is_in_library in parents:
            kind = get_kind(type(parent))
            if id(parent) in holder_ids:
                is_in_library = get_identifier(node) in list_framework_attributes(type(parent))
            elif kind not in (*CONTAINER_KINDS, "tuple") and type(parent) not in SCALAR_TYPES:
                is_in_library |= id(parent) not in root_ids
            if isinstance(node, ast.Attribute):
                variables_by_name = read_variables(parent) if id(parent) in holder_ids else {}
                member = inspect.getattr_static(parent, node.attr, None)
                results.append((variables_by_name.get(node.attr, member), is_in_library))
            else:
                # One item of each type stands for all.
                items = {type(it): it for it in list_items(parent, kind)}
                results += ((it, is_in_library) for it in (None, *items.values()))
        return results

    def _has_resource(self, key: Key) -> bool:
        encoder = self._anchors.create_encoder()
        try:
            encoder.encode_value(self._anchors.initial_values[key])
        except RecursionError:
            return True
        return any(node.kind == "resource" for _, node in encoder.nodes.values())


def has_cached_token(holder: Any) -> bool:
    """Return whether `holder` is a function without parameters that has cached a random scalar."""
    code = getattr(holder.__wrapped__, "__code__", None) if type(holder) is CACHE_TYPE else None
    if not code or code.co_argcount or code.co_kwonlyargcount or not holder.cache_info().currsize:
        return False
    return not GENERATOR_NAMES.isdisjoint(code.co_names) and type(holder()) in TOKEN_TYPES
