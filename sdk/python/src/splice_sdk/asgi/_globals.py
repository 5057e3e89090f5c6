"""Moves the variables outside `state` that have changed since the startup.

The target restarts its endpoints first, and then gives each such variable the source's value. A
value that cannot be rebuilt refuses the move. See journal/undeclared-state.md.
"""

import contextlib
import marshal
import os
import pickle
import re
import sys
import uuid
import zlib
from collections.abc import Collection, Container, Iterator
from pathlib import Path
from types import ModuleType
from typing import Any, NamedTuple

from ._code import list_names, list_stored_names
from ._hooks import Hooks
from ._host import Host
from ._merge import Merger
from ._namespaces import CONTAINER_KINDS, Namespaces, read_variables, write_variable
from ._nodes import MISSING, SCALAR_TYPES, Encoder, Node, get_attributes, get_kind
from ._variables import MAX_COUNTER
from ._waits import list_awaits
from ._websocket import WebSocket

TOKEN_PATTERN = re.compile(r"[0-9a-f]{6}|[\w-]{11}")

# The path of a namespace, and a name in it.
Key = tuple[str, str]


class Capture(NamedTuple):
    # Tells a move from a rollout, in which a local variable may get another value.
    program_checksum: int
    # The checksum and the node of each changed variable.
    variables: dict[Key, tuple[int, Any]]
    # By stream: the endpoint's local variables that are scalars or parts of `variables`.
    bindings: dict[int, dict[str, Any]]
    # The names in the cleanup code of endpoints that only send, whose restart follows the merge.
    late_names: set[str]


class Globals:
    def __init__(
        self, host: Host, state: object, hooks: Hooks, local_names: Collection[str]
    ) -> None:
        """Call it once the lifespan has started."""
        self._host = host
        roots: dict[str, object] = {"<app>": {"app": host.app}, "<lifespan>": host.lifespan_state}
        self._namespaces = namespaces = Namespaces(roots, [state, hooks])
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
        encoder = self._create_encoder()
        self._initial_dumps = {key: dump_value(it, encoder) for key, it in self._list_variables()}
        self._program_checksum = compute_program_checksum(namespaces)

    def capture_changes(self, shared_ids: Container[int]) -> Capture:
        """`shared_ids` are those of the objects that the snapshot already has."""
        encoder = self._create_encoder(shared_ids)
        variables = {
            key: (zlib.crc32(dump), encoder.encode_value(value))
            for key, value, dump in self._list_changes(encoder, shared_ids)
        }
        bindings = {
            stream: encode_bindings(websocket, encoder)
            for stream, websocket in self._host.websockets.items()
        }
        senders = (it for it in self._host.websockets.values() if not it.is_reader)
        awaits = (it for sender in senders for it in list_awaits(sender.list_all_frames()))
        late_names = self._namespaces.expand_names({n for it in awaits for n in it.cleanup_names})
        return Capture(self._program_checksum, variables, bindings, late_names)

    def apply_changes(self, capture: Capture) -> list[tuple[int, str]]:
        """Return the stream and the cause of each loss. Stream 0 stands for all."""
        merger = Merger(self._anchors, self._host.websockets)
        faults = self._bind_locals(capture, merger)
        own_changes = self._list_changes(self._create_encoder())
        checksums = {key: zlib.crc32(dump) for key, _, dump in own_changes}
        if checksums == {key: it[0] for key, it in capture.variables.items()}:
            return faults
        nodes = {key: it[1] for key, it in capture.variables.items()}
        # What only the restarts have changed still has its initial value on the source.
        for key in (checksums.keys() - nodes.keys()) & self._initial_dumps.keys():
            nodes[key] = load_dump(self._initial_dumps[key])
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
                name = ".".join([*key[0].split(":")[1:], key[1]])
                advice = "move it in `hooks`, or name it in `local_variables`"
                faults.append((0, f"the variable `{name}` would be lost: {error}; {advice}"))
        return faults

    def _merge_variable(self, key: Key, node: Any, merger: Merger) -> bool:
        """Return False if the variable holds a resource that this process has yet to open."""
        path, name = key
        if (holder := self._namespaces.holders.get(path)) is None or self._is_excluded(key):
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
                elif is_kept := is_identifier(expected) and is_identifier(actual):
                    merger.identifiers[expected] = actual
                else:
                    is_kept = is_rollout or "." in name or type(expected) is float
                if not is_kept:
                    faults.append((stream, websocket.describe_lost_variable(name.split()[-1])))
        return faults

    def _list_names_stored_with(self, name: str) -> set[str]:
        codes = (code for it in self._namespaces.codes.values() for code in it)
        return {
            it
            for code in codes
            if name in list_stored_names(code)
            for it in list_stored_names(code)
        }

    def _add_anchor(self, name: str, value: object) -> None:
        self._anchors[name], self._anchor_names[id(value)] = value, name
        if get_kind(type(value)) in ("library", "function"):
            node = self._create_encoder().encode_value(value)
            if node.payload is None or (callable(value) and node.kind == "data"):
                self._reference_ids.add(id(value))

    def _create_encoder(self, shared_ids: Container[int] = ()) -> Encoder:
        return Encoder(self._anchor_names, self._reference_ids, shared_ids)

    def _is_excluded(self, key: Key) -> bool:
        return key[1] in self._excluded_names or any(
            it in f"{key[0]}:{key[1]}:" for it in self._local_paths
        )

    def _list_variables(self) -> Iterator[tuple[Key, Any]]:
        for path, holder in self._namespaces.holders.items():
            for name, value in read_variables(holder).items():
                if not self._is_excluded((path, name)):
                    yield (path, name), value

    def _list_changes(
        self, encoder: Encoder, shared_ids: Container[int] = ()
    ) -> Iterator[tuple[Key, Any, bytes]]:
        for key, value in self._list_variables():
            is_constant = type(value) in SCALAR_TYPES or id(value) in self._reference_ids
            if is_constant and value is self._initial_values.get(key, MISSING):
                continue
            is_alias = id(value) in shared_ids and get_kind(type(value)) in CONTAINER_KINDS
            if (dump := dump_value(value, encoder)) != self._initial_dumps.get(key) or is_alias:
                yield key, value, dump


def dump_value(value: Any, encoder: Encoder) -> bytes:
    """Return bytes that change with `value`. `marshal` is faster, but only for built-in types."""
    if type(value) in SCALAR_TYPES or type(value) in (dict, list, set, tuple):
        with contextlib.suppress(ValueError):
            # Later versions depend on reference counts.
            return marshal.dumps(value, 2)
    return pickle.dumps(encoder.encode_value(value))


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


def encode_bindings(websocket: WebSocket, encoder: Encoder) -> dict[str, Any]:
    bindings = {}
    for name, value in collect_locals(websocket, encoder.nodes).items():
        if type(value) in SCALAR_TYPES or type(value) is uuid.UUID:
            bindings[name] = value
        elif known := encoder.nodes.get(id(value)):
            bindings[name] = known[1]
    return bindings


def compute_program_checksum(namespaces: Namespaces) -> int:
    """Cover the source files, the arguments, and the environment variables that the files name."""
    source = b""
    for holder in namespaces.holders.values():
        if isinstance(holder, ModuleType):
            with contextlib.suppress(OSError):
                source += Path(holder.__file__ or "").read_bytes()
    words = set(re.findall(rb"\w+", source))
    environment = sorted(it for it in os.environb.items() if it[0] in words)
    return zlib.crc32(source + repr((sys.argv, environment)).encode())
