"""Moves the variables outside `state` that have changed since the startup.

The target restarts its endpoints first, and then gives each such variable the source's value. A
value that cannot be rebuilt refuses the move. See journal/undeclared-state.md.
"""

import asyncio
import contextlib
import functools
import inspect
import marshal
import os
import pickle
import re
import sys
import time
import zlib
from collections.abc import Collection, Container, Iterable, Iterator
from types import CodeType
from typing import Any, NamedTuple, cast

from .._blockers import POLL_INTERVAL_S
from .._state import MoveRefusedError, logger
from ._anchors import Anchors
from ._bindings import (
    collect_locals,
    encode_bindings,
    has_identifier,
    is_identifier,
    is_regenerated,
)
from ._changes import (
    Changes,
    ChangeTracker,
    describe_large_variable,
    list_object_ids,
    record_baseline,
)
from ._code import list_stored_names
from ._connection_values import MAX_RESTART_AGE_S, ValueReader, find_lost_value
from ._dead_values import DeadValues
from ._exclusions import Exclusions
from ._flow import Await, list_source_names
from ._hooks import Hooks
from ._host import Host
from ._merge import Merger, list_streams, rebase_node
from ._namespaces import (
    CONTAINER_KINDS,
    Key,
    Namespaces,
    delete_variable,
    describe_variable,
    import_late_module,
    list_cached_results,
    read_variables,
    write_variable,
)
from ._nodes import (
    MISSING,
    SCALAR_TYPES,
    Encoder,
    Node,
    dump_value,
    get_attributes,
    get_kind,
    list_items,
)
from ._permits import Permits, list_lost_permits, read_permits
from ._random_values import RandomChecksums, RandomValues, has_cached_token
from ._randomness import ENVIRONMENT_NAMES
from ._usage import RANDOM_NAMES
from ._waits import Wait, is_in_loop, list_awaits
from ._websocket import WebSocket

ADDRESS_PATTERN = re.compile(rb"\bid\(")
# The key in a connection's bindings that has its `ValueReader.read_values`.
VALUES_KEY = "(values)"
# How long the last merge waits for the endpoints that only send to reach their loops.
SENDER_TIMEOUT_S = 1
FILE_NAMES = {"open", "read_text", "read_bytes"}
OMITTED = Node("resource", "value", None, "omitted", 0, [], {})
DELETED = Node("deleted", "deleted variable", None, None, 0, [], {})


class Capture(NamedTuple):
    # Tells a move from a rollout, in which a local variable may get another value.
    program_checksum: int
    # The checksum and the node of each changed variable.
    variables: dict[Key, tuple[int, Any]]
    # By stream: the endpoint's local variables that are scalars or parts of `variables`.
    bindings: dict[int, dict[str, Any]]
    # The names in both the setup and the cleanup of endpoints that only send, which restart last.
    late_names: set[str]
    # The numbers that those endpoints may change, but only outside their loops.
    counter_keys: set[Key]
    # The `marshal` dumps of the initial values of `variables`.
    initial_dumps: dict[Key, bytes]
    # Caches, which stay behind if they cannot be rebuilt.
    cache_keys: set[Key]


class Globals:
    def __init__(
        self, host: Host, constants: Anchors, hooks: Hooks, local_names: Collection[str]
    ) -> None:
        """Call it once the lifespan has started."""
        self._host = host
        self._constants = constants
        state = constants.roots["<state>"]
        roots: dict[str, object] = {"<app>": {"app": host.app}, "<lifespan>": host.lifespan_state}
        self.namespaces = namespaces = Namespaces(roots, [state, hooks])
        self._exclusions = Exclusions(namespaces, hooks, local_names)
        self._anchors: dict[str, Any] = dict(constants.roots)
        self._anchor_names = {id(it): name for name, it in self._anchors.items()}
        self._reference_ids = set(self._anchor_names)
        self._state_ids = record_baseline(state, ()).object_ids
        self._initial_values = constants.initial_values
        self._initial_dumps: dict[Key, bytes] = {}
        self._tracker = ChangeTracker(
            namespaces, self._list_variables, self._reference_ids, self._is_lazy_table
        )
        self._random_values = RandomValues(namespaces, constants)
        constants.import_module, constants.create_encoder = import_late_module, self._create_encoder
        self._record_initial_values()
        self._state_ids.clear()
        namespaces.watch_imports(self._handle_import)
        # With `id(websocket)` as a key, even a parameter has another value after a restart.
        self._uses_addresses = any(ADDRESS_PATTERN.search(it) for it in namespaces.sources)
        self._changes = Changes({}, [], set())
        self._lost_keys: list[Key] = []
        # What is merged after the restarts of the endpoints that only send.
        self._counters: dict[Key, Any] = {}
        self._late_nodes: dict[Key, Any] = {}
        self._sender_bindings: dict[WebSocket, dict[str, Any]] = {}
        self._identifiers: dict[object, object] = {}
        self._program_checksum = compute_program_checksum(namespaces)

    def _handle_import(self, source: bytes) -> None:
        self._tracker.usage.add_source(source)
        self._record_initial_values()

    def _record_initial_values(self) -> None:
        """Cover the namespaces that were added since the last call."""
        holders = self.namespaces.holders
        holders = {path: it for path, it in holders.items() if path not in self._anchors}
        self._anchors |= holders
        self._anchor_names |= {id(it): path for path, it in holders.items()}
        self._reference_ids.update(map(id, holders.values()))
        for path, holder in holders.items():
            # The restarts may read an object of `state`, so that moves with it.
            if get_kind(type(holder)) == "object" and id(holder) not in self._state_ids:
                self._constants.roots[path] = holder
        variables = {key: value for key, value in self._list_variables() if key[0] in holders}
        for key, value in variables.items():
            if type(value) not in SCALAR_TYPES and id(value) not in self._anchor_names:
                self._add_anchor(":".join(key) + ":", value)
        for key, value in variables.items():
            self._constants.add_variable(key, value, self._tracker.add_variable(key, value))
            if self._tracker.is_small(key):
                self._initial_dumps[key] = dump_value(value, self._create_encoder())
        self._random_values.classify_variables(
            self._tracker.usage.trees, self._tracker.get_cost, self._reference_ids
        )

    async def prepare_capture(self) -> None:
        """Call it before the pause."""
        self._check_lost_keys(await self._tracker.scan_variables(len(self._host.websockets)))

    def record_lazy_tables(self) -> None:
        self._tracker.record_lazy_tables()

    def list_container_names(self) -> set[str]:
        """Return the variables through which other code could reach a connection."""
        holders = self.namespaces.holders.values()
        return {
            name
            for holder in holders
            for name, value in read_variables(holder).items()
            if get_kind(type(value)) in (*CONTAINER_KINDS, "primitive")
        }

    def find_changes(self, state_values: Iterable[object]) -> RandomChecksums:
        """Call it in the pause, before `capture_changes`. The result is for `apply_changes`."""
        self._changes = self._tracker.find_changes(len(self._host.websockets), is_source=True)
        self._check_lost_keys(self._changes.lost_keys)
        self._constants.moved_keys = self._changes.values.keys() | self._random_values.moving_keys
        for object_id in self._anchor_names.keys() & map(id, state_values):
            if (path := self._anchor_names[object_id]) in self.namespaces.holders:
                self._constants.roots.pop(path, None)
        return self._random_values.export_checksums(self._changes.values)

    def capture_changes(self, shared_ids: Container[int]) -> Capture:
        """`shared_ids` are those of the objects that the snapshot already has."""
        changes, values = self._changes, dict(self._list_variables())
        root_ids = set(map(id, self._constants.roots.values()))
        aliases = {
            key: value
            for key, value in values.items()
            if id(value) in shared_ids and get_kind(type(value)) in CONTAINER_KINDS
            if id(value) not in root_ids and not self._constants.is_constant(value)
        }
        # These move even if they equal their initial values.
        random_keys = self._random_values.moving_keys & values.keys()
        aliases |= {key: values[key] for key in random_keys - set(self._lost_keys)}
        changes.constant_ids.difference_update(map(id, aliases.values()))
        aliases |= {
            key: it for key, it in changes.values.items() if self._may_share_objects(key, it)
        }
        encoder = self._create_encoder(shared_ids, changes.constant_ids)
        encoder.find_path = self._constants.find_path
        variables = {
            key: (zlib.crc32(dump), encode_variable(value, dump, encoder))
            for key, value, dump in self._list_changes(changes, encoder, aliases)
        }
        deleted_keys = self._initial_values.keys() - values.keys()
        variables |= {key: (0, DELETED) for key in deleted_keys if key[1].isidentifier()}
        variables |= dict.fromkeys(self._lost_keys, (0, OMITTED))
        initial_dumps = {key: dump for key in variables if (dump := self._get_plain_dump(key))}
        for key in random_keys & initial_dumps.keys():
            initial_dumps[key] = dump_value(values[key], encoder)
        bindings = {
            stream: encode_bindings(websocket, encoder, self._anchor_names)
            for stream, websocket in self._host.websockets.items()
            if self._uses_addresses
            or not websocket.reads_only_parameters()
            or has_identifier(websocket.state)
        }
        reader = self._create_value_reader(shared_ids, encoder)
        for stream, websocket in self._host.websockets.items():
            if websocket.is_reader and (connection_values := reader.read_values(websocket)):
                bindings.setdefault(stream, {})[VALUES_KEY] = connection_values
        senders = (it for it in self._host.websockets.values() if not it.is_reader)
        awaits = {
            id(it): it for sender in senders for it in list_awaits(sender.list_all_frames())
        }.values()
        late_names = self.namespaces.expand_names({n for it in awaits for n in it.cleanup_names})
        setup_names = self.namespaces.expand_names({n for it in awaits for n in it.setup_names})
        return Capture(
            self._program_checksum,
            variables,
            bindings,
            late_names & setup_names,
            self._select_counters(variables, awaits),
            initial_dumps,
            {key for key in variables if self._tracker.is_cache(key, changes.values.get(key))},
        )

    def _create_value_reader(self, shared_ids: Container[int], encoder: Encoder) -> ValueReader:
        @functools.cache
        def list_excluded_ids() -> set[int]:
            values = [
                value
                for path, holder in self.namespaces.holders.items()
                for name, value in read_variables(holder).items()
                if self._exclusions.is_excluded((path, name))
            ]
            hook_values = get_attributes(self._anchors["<hooks>"]).values()
            return list_object_ids([*values, *hook_values], self._reference_ids)

        def is_shared(value: object) -> bool:
            tables = (shared_ids, encoder.nodes, self._anchor_names)
            return (
                any(id(value) in it for it in tables)
                or self._constants.is_initial(value)
                or id(value) in list_excluded_ids()
            )

        @functools.cache
        def may_change(name: str, is_scalar: bool) -> bool:
            usage, attribute = self._tracker.usage, name.removeprefix(".")
            is_assigned = attribute != name and usage.may_change_attribute(attribute)
            return is_assigned or (not is_scalar and usage.may_change(attribute, True))

        return ValueReader(
            is_shared,
            lambda name, it: may_change(name, type(it) in SCALAR_TYPES),
            encoder.nodes,
            DeadValues(self._tracker.usage.list_uses, self.namespaces.expand_names),
        )

    def read_permits(self) -> Permits:
        return read_permits(self._list_variables(), self._tracker.usage.is_acquired)

    def list_lost_permits(self, expected: Permits) -> list[tuple[int, str]]:
        return [
            (
                0,
                f"the variable `{describe_variable(key)}` is acquired, and no restart acquires "
                "it again; keep the count in `state`, or name it in `local_variables`",
            )
            for key in list_lost_permits(expected, self.read_permits() if expected else {})
        ]

    def _may_share_objects(self, key: Key, value: Any) -> bool:
        if type(value) not in SCALAR_TYPES and self._get_plain_dump(key):
            return True
        members = list_items(value, get_kind(type(value)))
        return any(map(self._constants.is_constant, [value, *members]))

    def apply_changes(
        self,
        capture: Capture,
        unpickler: pickle.Unpickler,
        is_forced: bool,
        random_checksums: RandomChecksums,
    ) -> list[tuple[int, str]]:
        """Return the stream and the cause of each loss. Stream 0 stands for all."""
        for path, _ in [*capture.variables, *random_checksums]:
            import_late_module(path)
        is_rollout = capture.program_checksum != self._program_checksum
        causes = self._random_values.list_losses(random_checksums, is_rollout)
        for key in self._random_values.list_fixed_keys(random_checksums):
            capture.variables.pop(key, None)
        faults = self._merge_changes(capture, unpickler, is_forced)
        if not is_rollout:
            causes += (
                f"the state refers to an object of `{describe_variable(key)}`, which differs in "
                "each process; keep that variable in `state`, or name it in `local_variables`"
                for key in sorted(self._constants.differing_keys - capture.variables.keys())
            )
        return faults + [(0, cause) for cause in causes]

    def _merge_changes(
        self, capture: Capture, unpickler: pickle.Unpickler, is_forced: bool
    ) -> list[tuple[int, str]]:
        merger = Merger(self._anchors, self._constants, self._host.websockets)
        faults = self._bind_locals(capture, unpickler, merger)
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
        self._constants.moved_keys, self._identifiers = set(nodes), merger.identifiers
        self._sender_bindings = {
            it: capture.bindings.get(stream, {})
            for stream, it in self._host.websockets.items()
            if not it.is_started
        }
        skipped_names: set[str] = set()
        # Flags come last, because one may only say that a resource is open.
        for key, node in sorted(nodes.items(), key=lambda it: type(it[1]) is bool):
            if key[1] in skipped_names and is_flat(node):
                continue
            if key[1] in capture.late_names and is_flat(node):
                self._late_nodes[key] = node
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
                    streams = list_streams(node) if is_forced else set()
                    faults += ((it, cause) for it in streams or [0])
        return faults

    async def merge_late_variables(self) -> None:
        """Undo what the restarts of endpoints that only send have registered a second time."""
        senders, nodes, counters = self._sender_bindings, self._late_nodes, self._counters
        self._sender_bindings, self._late_nodes, self._counters = {}, {}, {}
        if not nodes and not counters:
            return
        deadline = time.monotonic() + SENDER_TIMEOUT_S
        while nodes and time.monotonic() < deadline and any(map(self._is_registering, senders)):
            await asyncio.sleep(POLL_INTERVAL_S)
        if all(is_in_loop(it.list_all_frames()) for it in senders):
            nodes |= counters
        merger = Merger(self._anchors, self._constants, self._host.websockets)
        merger.identifiers = self._identifiers
        for websocket, bindings in senders.items():
            for name, actual in collect_locals(websocket).items() if bindings else ():
                if is_regenerated(bindings.get(name), actual):
                    merger.identifiers[bindings[name]] = actual
        for key, node in nodes.items():
            self._merge_variable(key, node, merger)

    def _is_registering(self, sender: WebSocket) -> bool:
        if not sender.task or sender.task.done() or is_in_loop(sender.list_all_frames()):
            return False
        return self._host.tasks.classify_task(sender.task) is Wait.WORK

    def _check_lost_keys(self, large_keys: list[Key]) -> None:
        causes = {key: describe_large_variable(key) for key in large_keys}
        for path, holder in self.namespaces.holders.items():
            key = path, "(results)"
            results = list_cached_results(holder)
            is_candidate = results and not self._exclusions.is_excluded(key)
            if is_candidate and self._tracker.may_change_results(path, results):
                causes[key] = (
                    f"the cached results of `{path.rpartition(':')[2]}` may have changed, and "
                    "cannot move; keep them in a dict, or name the function in `local_variables`"
                )
            elif has_cached_token(holder) and not self._exclusions.is_excluded(key):
                causes[key] = (
                    f"the cached result of `{path.rpartition(':')[2]}` is random, and cannot "
                    "move; keep it in a variable, or name the function in `local_variables`"
                )
        for cause in causes.values():
            if not self._host.instance.is_move_forced:
                raise MoveRefusedError(cause)
            logger.warning("a forced move loses state: %s", cause)
        self._lost_keys = list(causes)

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
        random_keys = self._random_values.moving_keys
        for key in list(nodes):
            is_memo = key in capture.cache_keys and key in self._tracker.memo_keys
            if key in random_keys:
                continue
            if is_memo or self._is_lazy_configuration(key):
                del nodes[key]
            elif (dump := self._get_plain_dump(key)) and capture.initial_dumps.get(
                key, dump
            ) != dump:
                old_base = load_dump(capture.initial_dumps[key])
                nodes[key] = rebase_node(nodes[key], old_base, load_dump(dump))

    def _is_lazy_configuration(self, key: Key) -> bool:
        """Return whether only getters that read the environment or a file replace its None."""
        if self._initial_values.get(key, MISSING) is not None:
            return False
        codes = self._list_storing_codes(key[1])
        # What the application changes after loading it from a file is state.
        source_names = ENVIRONMENT_NAMES | (set() if self._tracker.may_change(key) else FILE_NAMES)
        return bool(codes) and all(
            not it.co_argcount
            and not it.co_flags & inspect.CO_COROUTINE
            and source_names & set(it.co_names)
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
        if (holder := self.namespaces.holders.get(path)) is None or self._exclusions.is_excluded(
            key
        ):
            return True
        existing = holder() if name == "()" else read_variables(holder).get(name, MISSING)
        if type(node) is Node and node.kind == DELETED.kind:
            if existing is not MISSING:
                delete_variable(holder, name)
            return True
        value = merger.merge_value(node, existing)
        if value is not MISSING and value is not existing:
            write_variable(holder, name, value)
        return value is not MISSING or type(node) is not Node

    def _bind_locals(
        self, capture: Capture, unpickler: pickle.Unpickler, merger: Merger
    ) -> list[tuple[int, str]]:
        faults = []
        # A restart has read such a string from the state, and so has not generated it.
        list_moved_strings = functools.cache(
            lambda: {it for it in cast(Any, unpickler.memo).copy().values() if type(it) is str}
        )
        is_rollout = capture.program_checksum != self._program_checksum
        state = self._anchors["<state>"]
        state_names = {name for _, name in capture.variables} | RANDOM_NAMES
        if state is not None:
            state_names.update(key[1] for key, it in self._initial_values.items() if it is state)
        for stream, bindings in capture.bindings.items():
            if not (websocket := self._host.websockets.get(stream)) or websocket.is_closed:
                continue
            if not websocket.is_started:
                for node in bindings.values():
                    if type(node) is Node and node.kind == "queue" and not node.anchor:
                        merger.omit_node(node)
                continue
            if (values := bindings.get(VALUES_KEY)) and (
                name := find_lost_value(websocket, values, is_rollout)
            ):
                faults.append((stream, websocket.describe_lost_variable(name)))
            for name, actual in collect_locals(websocket).items():
                expected = bindings.get(name, MISSING)
                if type(expected) is Node:
                    is_kept = merger.bind_node(expected, actual)
                elif expected is MISSING or (type(actual) is type(expected) and actual == expected):
                    continue
                elif type(actual) is int and abs(actual - int(time.time())) < MAX_RESTART_AGE_S:
                    continue  # Unrelated data may have the same second, so it is not replaced.
                elif (
                    is_kept := is_regenerated(expected, actual)
                    and actual not in list_moved_strings()
                ):
                    merger.identifiers[expected] = actual
                else:
                    is_kept = "." in name or type(expected) is float
                    is_kept = is_kept or (
                        is_rollout and self._is_configuration(websocket, name, state_names)
                    )
                if not is_kept:
                    faults.append((stream, websocket.describe_lost_variable(name.split()[-1])))
        return faults

    def _is_configuration(self, websocket: WebSocket, name: str, state_names: set[str]) -> bool:
        """Return whether the local variable `name` depends on nothing that changes."""
        function_name, variable = name.split()
        codes = (it.f_code for it in websocket.list_all_frames() + websocket.list_frames())
        code = next(it for it in codes if it.co_name == function_name)
        names = list_source_names(code, variable)
        return names is not None and state_names.isdisjoint(self.namespaces.expand_names(names))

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

    def _list_variables(self) -> Iterator[tuple[Key, Any]]:
        for path, holder in self.namespaces.holders.items():
            for name, value in read_variables(holder).items():
                if not self._exclusions.is_excluded((path, name)):
                    yield (path, name), value

    def _list_changes(
        self, changes: Changes, encoder: Encoder, aliases: dict[Key, Any]
    ) -> Iterator[tuple[Key, Any, bytes]]:
        """Omit a value whose objects were replaced by equal ones, unless it is in `aliases`."""
        for key, value in sorted((changes.values | aliases).items(), key=lambda it: it[0]):
            dump = dump_value(value, encoder)
            if not dump or dump != self._initial_dumps.get(key) or key in aliases:
                yield key, value, dump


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


def is_counter(node: Any) -> bool:
    """Return whether `node` is a number, or a mapping of names to numbers."""
    if type(node) is Node and node.kind == "mapping":
        has_names = all(type(it) is str and not is_regenerated(it, it) for it in node.items[::2])
        return has_names and all(type(it) in (int, float) for it in node.items[1::2])
    return type(node) in (int, float) and not is_identifier(node)


def compute_program_checksum(namespaces: Namespaces) -> int:
    """Cover the source files, the arguments, and the environment variables that the files name."""
    source = b"".join(namespaces.sources)
    words = set(re.findall(rb"\w+", source))
    environment = sorted(it for it in os.environb.items() if it[0] in words)
    return zlib.crc32(source + repr((sys.argv, environment)).encode())
