"""Moves the variables outside `state` that have changed since the startup.

The target restarts its endpoints first, and then gives each such variable the source's value. A
value that cannot be rebuilt refuses the move. See journal/undeclared-state.md.
"""

import contextlib
import inspect
import marshal
import os
import pickle
import re
import sys
import time
import uuid
import zlib
from collections.abc import Collection, Container, Iterator
from types import CodeType
from typing import Any, NamedTuple

from .._state import MoveRefusedError, logger
from ._changes import Changes, ChangeTracker, describe_large_variable
from ._code import list_names, list_stored_names
from ._flow import Await
from ._hooks import Hooks
from ._host import Host
from ._merge import Merger, list_streams, rebase_node
from ._namespaces import (
    CONTAINER_KINDS,
    Key,
    Namespaces,
    describe_variable,
    read_variables,
    write_variable,
)
from ._nodes import MISSING, SCALAR_TYPES, Encoder, Node, get_attributes, get_kind
from ._variables import MAX_COUNTER
from ._waits import is_in_loop, list_awaits
from ._websocket import WebSocket

TOKEN_PATTERN = re.compile(r"[0-9a-f]{6}|[\w-]{11}")
ADDRESS_PATTERN = re.compile(rb"\bid\(")
WORDS_PATTERN = re.compile(r"(?:[A-Z]?[a-z]++(?![A-Z])|[\W_])*+|[A-Z_]*")
# An integer this close to the current Unix time is a timestamp.
MAX_RESTART_AGE_S = 60


class Capture(NamedTuple):
    # Tells a move from a rollout, in which a local variable may get another value.
    program_checksum: int
    # The checksum and the node of each changed variable.
    variables: dict[Key, tuple[int, Any]]
    # By stream: the endpoint's local variables that are scalars or parts of `variables`.
    bindings: dict[int, dict[str, Any]]
    # The names in the cleanup code of endpoints that only send, whose restart follows the merge.
    late_names: set[str]
    # The numbers that those endpoints may change, but only outside their loops.
    counter_keys: set[Key]
    # The `marshal` dumps of the initial values of `variables`.
    initial_dumps: dict[Key, bytes]
    # Caches, which stay behind if they cannot be rebuilt.
    cache_keys: set[Key]


class Globals:
    def __init__(
        self, host: Host, state: object, hooks: Hooks, local_names: Collection[str]
    ) -> None:
        """Call it once the lifespan has started."""
        self._host = host
        roots: dict[str, object] = {"<app>": {"app": host.app}, "<lifespan>": host.lifespan_state}
        self.namespaces = namespaces = Namespaces(roots, [state, hooks])
        restore_codes = (type(hooks).restore.__code__, type(hooks).restore_part.__code__)
        hook_names = namespaces.expand_names(
            it for code in restore_codes for it in list_names(code)
        )
        self._excluded_names = {*local_names, *hook_names}
        self._local_paths = tuple(f":{it.replace('.', ':')}:" for it in local_names)
        self._anchors = namespaces.holders | {"<state>": state, "<hooks>": hooks}
        self._anchor_names = {id(it): name for name, it in self._anchors.items()}
        self._reference_ids = set(self._anchor_names)
        for key, value in self._list_variables():
            if type(value) not in SCALAR_TYPES and id(value) not in self._anchor_names:
                self._add_anchor(":".join(key) + ":", value)
        self._initial_values = dict(self._list_variables())
        self._tracker = ChangeTracker(
            namespaces, self._list_variables, self._reference_ids, self._is_lazy_table
        )
        self._initial_dumps = {
            key: dump_value(value, self._create_encoder())
            for key, value in self._initial_values.items()
            if self._tracker.is_small(key)
        }
        # With `id(websocket)` as a key, even a parameter has another value after a restart.
        self._uses_addresses = any(ADDRESS_PATTERN.search(it) for it in namespaces.sources)
        self._counters: dict[Key, Any] = {}
        self._senders: list[WebSocket] = []
        self._program_checksum = compute_program_checksum(namespaces)

    async def prepare_capture(self) -> None:
        """Call it before the pause."""
        self._check_lost_keys(await self._tracker.scan_variables(len(self._host.websockets)))

    def record_lazy_tables(self) -> None:
        self._tracker.record_lazy_tables()

    def report_late_changes(self) -> None:
        self._tracker.report_late_changes()

    def list_container_names(self) -> set[str]:
        """Return the variables through which other code could reach a connection."""
        holders = self.namespaces.holders.values()
        return {
            name
            for holder in holders
            for name, value in read_variables(holder).items()
            if get_kind(type(value)) in (*CONTAINER_KINDS, "primitive")
        }

    def capture_changes(self, shared_ids: Container[int]) -> Capture:
        """`shared_ids` are those of the objects that the snapshot already has."""
        changes = self._tracker.find_changes(len(self._host.websockets), is_source=True)
        self._check_lost_keys(changes.lost_keys)
        aliases = {
            key: value
            for key, value in self._list_variables()
            if id(value) in shared_ids and get_kind(type(value)) in CONTAINER_KINDS
        }
        changes.constant_ids.difference_update(map(id, aliases.values()))
        encoder = self._create_encoder(shared_ids, changes.constant_ids)
        variables = {
            key: (zlib.crc32(dump), encode_variable(value, dump, encoder))
            for key, value, dump in self._list_changes(changes, encoder, aliases)
        }
        bindings = {
            stream: encode_bindings(websocket, encoder, self._anchor_names)
            for stream, websocket in self._host.websockets.items()
            if self._uses_addresses
            or not websocket.reads_only_parameters()
            or has_identifier(websocket.state)
        }
        senders = (it for it in self._host.websockets.values() if not it.is_reader)
        awaits = {
            id(it): it for sender in senders for it in list_awaits(sender.list_all_frames())
        }.values()
        late_names = self.namespaces.expand_names({n for it in awaits for n in it.cleanup_names})
        return Capture(
            self._program_checksum,
            variables,
            bindings,
            late_names,
            self._select_counters(variables, awaits),
            {key: dump for key in variables if (dump := self._get_plain_dump(key))},
            {key for key in variables if self._tracker.is_cache(key, changes.values.get(key))},
        )

    def apply_changes(self, capture: Capture, is_forced: bool) -> list[tuple[int, str]]:
        """Return the stream and the cause of each loss. Stream 0 stands for all."""
        merger = Merger(self._anchors, self._host.websockets)
        faults = self._bind_locals(capture, merger)
        changes = self._tracker.find_changes(len(self._host.websockets), is_source=False)
        self._tracker.forget_scan()
        own_changes = self._list_changes(
            changes, self._create_encoder((), changes.constant_ids), {}
        )
        checksums = {key: zlib.crc32(dump) for key, _, dump in own_changes}
        expected_checksums = {key: it[0] for key, it in capture.variables.items()}
        # An unreadable variable has checksum 0.
        if checksums == expected_checksums and all(checksums.values()):
            return faults
        nodes = {key: it[1] for key, it in capture.variables.items()}
        # What only the restarts have changed still has its initial value on the source.
        for key in (checksums.keys() - nodes.keys()) & self._initial_dumps.keys():
            if dump := self._initial_dumps[key]:
                nodes[key] = load_dump(dump)
        if capture.program_checksum != self._program_checksum:
            self._keep_new_configuration(nodes, capture)
        self._counters = {key: nodes[key] for key in capture.counter_keys & nodes.keys()}
        self._senders = [it for it in self._host.websockets.values() if not it.is_started]
        skipped_names = set(capture.late_names)
        # Flags come last, because one may only say that a resource is open.
        for key, node in sorted(nodes.items(), key=lambda it: type(it[1]) is bool):
            if key[1] in skipped_names and is_flat(node):
                continue
            try:
                if not self._merge_variable(key, node, merger):
                    flags = {name for (_, name), it in nodes.items() if type(it) is bool}
                    skipped_names |= flags & self._list_names_stored_with(key[1])
            except Exception as error:
                cause = (
                    f"the variable `{describe_variable(key)}` would be lost: {error}; "
                    "move it in `hooks`, or name it in `local_variables`"
                )
                if is_forced or key in capture.cache_keys:
                    logger.warning("%s", cause)
                if key not in capture.cache_keys:
                    faults += ((it, cause) for it in (list_streams(node) if is_forced else [0]))
        return faults

    def restore_counters(self) -> None:
        """Undo what the restarts of endpoints that only send have counted a second time."""
        if self._counters and all(is_in_loop(it.list_all_frames()) for it in self._senders):
            merger = Merger(self._anchors, self._host.websockets)
            for key, node in self._counters.items():
                self._merge_variable(key, node, merger)
        self._counters, self._senders = {}, []

    def _check_lost_keys(self, keys: list[Key]) -> None:
        for key in keys:
            if not self._host.instance.is_move_forced:
                raise MoveRefusedError(describe_large_variable(key))
            logger.warning("a forced move loses state: %s", describe_large_variable(key))

    def _select_counters(
        self, variables: dict[Key, tuple[int, Any]], awaits: Collection[Await]
    ) -> set[Key]:
        outer_names = self.namespaces.expand_names(n for it in awaits for n in it.outer_names)
        loop_names = self.namespaces.expand_names(n for it in awaits for n in it.loop_names)
        loop_codes = (code for it in loop_names for code in self.namespaces.codes.get(it, ()))
        stored_names = {name for it in awaits for name in it.loop_stored_names}
        stored_names.update(*map(list_stored_names, loop_codes))
        return {
            key
            for key, (_, node) in variables.items()
            if key[1] in outer_names
            and key[1] not in (loop_names if type(node) is Node else stored_names)
            and is_counter(node)
        }

    def _keep_new_configuration(self, nodes: dict[Key, Any], capture: Capture) -> None:
        for key in list(nodes):
            is_memo = key in capture.cache_keys and key in self._tracker.memo_keys
            if is_memo or self._is_lazy_configuration(key):
                del nodes[key]
            elif (dump := self._get_plain_dump(key)) and capture.initial_dumps.get(
                key, dump
            ) != dump:
                old_base = load_dump(capture.initial_dumps[key])
                nodes[key] = rebase_node(nodes[key], old_base, load_dump(dump))

    def _is_lazy_configuration(self, key: Key) -> bool:
        """Return whether only getters that read the environment replace the initial None."""
        if self._initial_values.get(key, MISSING) is not None:
            return False
        codes = self._list_storing_codes(key[1])
        return bool(codes) and all(
            not it.co_argcount
            and not it.co_flags & inspect.CO_COROUTINE
            and {"environ", "getenv"} & set(it.co_names)
            for it in codes
        )

    def _is_lazy_table(self, key: Key) -> bool:
        """Return whether only getters without parameters set it, and they set no flag beside it."""
        codes = self._list_storing_codes(key[1])
        return key[1] == "()" or (
            bool(codes)
            and all(not it.co_argcount and list_stored_names(it) == {key[1]} for it in codes)
        )

    def _get_plain_dump(self, key: Key) -> bytes:
        """Return no bytes unless the initial value has only built-in types."""
        dump = self._initial_dumps.get(key, b"")
        return b"" if dump.startswith(pickle.PROTO) else dump

    def _merge_variable(self, key: Key, node: Any, merger: Merger) -> bool:
        """Return False if the variable holds a resource that this process has yet to open."""
        path, name = key
        if (holder := self.namespaces.holders.get(path)) is None or self._is_excluded(key):
            return True
        existing = holder() if name == "()" else read_variables(holder).get(name, MISSING)
        value = merger.merge_value(node, existing)
        if value is not MISSING and value is not existing:
            write_variable(holder, name, value)
        return value is not MISSING or type(node) is not Node

    def _bind_locals(self, capture: Capture, merger: Merger) -> list[tuple[int, str]]:
        faults = []
        is_rollout = capture.program_checksum != self._program_checksum
        for stream, bindings in capture.bindings.items():
            if not (websocket := self._host.websockets.get(stream)) or websocket.is_closed:
                continue
            if not websocket.is_started:
                for node in bindings.values():
                    if type(node) is Node and node.kind == "queue" and not node.anchor:
                        merger.omit_node(node)
                continue
            for name, actual in collect_locals(websocket).items():
                expected = bindings.get(name, MISSING)
                if type(expected) is Node:
                    is_kept = merger.bind_node(expected, actual)
                elif expected is MISSING or (type(actual) is type(expected) and actual == expected):
                    continue
                elif type(actual) is int and abs(actual - int(time.time())) < MAX_RESTART_AGE_S:
                    continue  # Unrelated data may have the same second, so it is not replaced.
                elif is_kept := is_regenerated(expected, actual):
                    merger.identifiers[expected] = actual
                else:
                    is_kept = is_rollout or "." in name or type(expected) is float
                if not is_kept:
                    faults.append((stream, websocket.describe_lost_variable(name.split()[-1])))
        return faults

    def _list_names_stored_with(self, name: str) -> set[str]:
        return {it for code in self._list_storing_codes(name) for it in list_stored_names(code)}

    def _list_storing_codes(self, name: str) -> list[CodeType]:
        codes = (code for it in self.namespaces.codes.values() for code in it)
        return [it for it in codes if name in list_stored_names(it)]

    def _add_anchor(self, name: str, value: object) -> None:
        self._anchors[name], self._anchor_names[id(value)] = value, name
        if get_kind(type(value)) in ("library", "function"):
            node = self._create_encoder().encode_value(value)
            if node.payload is None or (callable(value) and node.kind == "data"):
                self._reference_ids.add(id(value))

    def _create_encoder(
        self, shared_ids: Container[int] = (), constant_ids: Collection[int] = ()
    ) -> Encoder:
        reference_ids = self._reference_ids.union(constant_ids) if constant_ids else None
        return Encoder(self._anchor_names, reference_ids or self._reference_ids, shared_ids)

    def _is_excluded(self, key: Key) -> bool:
        return key[1] in self._excluded_names or any(
            it in f"{key[0]}:{key[1]}:" for it in self._local_paths
        )

    def _list_variables(self) -> Iterator[tuple[Key, Any]]:
        for path, holder in self.namespaces.holders.items():
            for name, value in read_variables(holder).items():
                if not self._is_excluded((path, name)):
                    yield (path, name), value

    def _list_changes(
        self, changes: Changes, encoder: Encoder, aliases: dict[Key, Any]
    ) -> Iterator[tuple[Key, Any, bytes]]:
        """Omit a value whose objects were replaced by equal ones, unless it is in `aliases`."""
        for key, value in sorted((changes.values | aliases).items(), key=lambda it: it[0]):
            dump = dump_value(value, encoder)
            if not dump or dump != self._initial_dumps.get(key) or key in aliases:
                yield key, value, dump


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


def encode_variable(value: Any, dump: bytes, encoder: Encoder) -> Any:
    """An unreadable `value` becomes a resource whose state no target has."""
    if dump:
        with contextlib.suppress(RecursionError):
            return encoder.encode_value(value)
    return Node("resource", type(value).__qualname__, None, "unreadable", 0, [], {})


def load_dump(dump: bytes) -> Any:
    if dump.startswith(pickle.PROTO):
        return pickle.loads(dump)
    return Encoder({}, ()).encode_value(marshal.loads(dump))


def is_flat(node: Any) -> bool:
    members = [*node.items, *node.attributes.values()] if type(node) is Node else [node]
    return all(type(it) in SCALAR_TYPES or getattr(it, "kind", "") == "data" for it in members)


def is_identifier(value: object) -> bool:
    if type(value) is str:
        return bool(TOKEN_PATTERN.search(value))
    return type(value) is uuid.UUID or (type(value) is int and value > MAX_COUNTER)


def has_identifier(state: dict[str, Any]) -> bool:
    return any(map(is_identifier, state.values()))


def is_regenerated(old_value: object, new_value: object) -> bool:
    """One random token may resemble words, but hardly both."""
    values = (old_value, new_value)
    are_words = all(
        type(it) is str and WORDS_PATTERN.fullmatch(it) and it.strip("abcdef") for it in values
    )
    return not are_words and all(map(is_identifier, values))


def is_counter(node: Any) -> bool:
    """Return whether `node` is a number, or a mapping of names to numbers."""
    if type(node) is Node and node.kind == "mapping":
        has_names = all(type(it) is str and not is_regenerated(it, it) for it in node.items[::2])
        return has_names and all(type(it) in (int, float) for it in node.items[1::2])
    return type(node) in (int, float) and not is_identifier(node)


def collect_locals(websocket: WebSocket, opaque_ids: Container[int] = ()) -> dict[str, Any]:
    """Return what the endpoint reads later, with the attributes of objects outside `opaque_ids`."""
    values = websocket.get_live_variables()
    for name, value in websocket.state.items():
        if is_identifier(value):
            values[f".{name}"] = value
    for name, value in list(values.items()):
        if type(value) in SCALAR_TYPES:
            continue
        kind = get_kind(type(value))
        values[name] = id(value) if kind == "connection" else value
        if kind == "object" and id(value) not in opaque_ids:
            values |= {f"{name}.{key}": it for key, it in get_attributes(value).items()}
    return values


def encode_bindings(
    websocket: WebSocket, encoder: Encoder, anchor_ids: Container[int]
) -> dict[str, Any]:
    bindings = {}
    for name, value in collect_locals(websocket, encoder.nodes).items():
        if type(value) in SCALAR_TYPES or type(value) is uuid.UUID:
            bindings[name] = value
        elif known := encoder.nodes.get(id(value)):
            bindings[name] = known[1]
        elif id(value) in anchor_ids:
            bindings[name] = encoder.encode_reference(value)
    return bindings


def compute_program_checksum(namespaces: Namespaces) -> int:
    """Cover the source files, the arguments, and the environment variables that the files name."""
    source = b"".join(namespaces.sources)
    words = set(re.findall(rb"\w+", source))
    environment = sorted(it for it in os.environb.items() if it[0] in words)
    return zlib.crc32(source + repr((sys.argv, environment)).encode())
