"""Pickles a snapshot. A reference to a root, which is `state` or `hooks`, stays a reference."""

import gc
import importlib.util
import io
import pickle
from collections.abc import Mapping, Sequence
from types import FunctionType, ModuleType
from typing import Any

from ._previous_release import MissingRoot, RemovedRecord, resolve_root

# The version of the envelope around the fields.
REFERENCES_VERSION = 3
SCALAR_TYPES = {int, float, bool, str, bytes, type(None)}


class ReferenceUnpickler(pickle.Unpickler):
    """Its memo starts with `references`, as that of `dump_fields`'s pickler does."""

    def __init__(self, data: bytes, references: Sequence[object] = ()) -> None:
        suffix = b"\n" + pickle.MEMOIZE + pickle.POP
        prefix = b"".join(pickle.PERSID + b"%d" % it + suffix for it in range(len(references)))
        super().__init__(io.BytesIO(prefix + data))
        self._references = references

    def persistent_load(self, index: str) -> object:
        return self._references[int(index)]

    def find_class(self, module_name: str, name: str) -> Any:
        if module_name.startswith(f"{__package__}.") and not importlib.util.find_spec(module_name):
            return RemovedRecord
        return super().find_class(module_name, name)


def encode_snapshot(fields: dict[str, Any], roots: Mapping[str, object]) -> bytes:
    names = {id(it): name for name, it in roots.items() if it is not None}
    references = [roots[name] for name in names.values()]
    try:
        data = dump_fields(fields, references)
    except RecursionError:
        # `json` accepts deeper values than `pickle`, which stops at each object in its memo.
        data = dump_fields({"containers": list_plain_containers(fields), **fields}, references)
    envelope = {"version": REFERENCES_VERSION, "roots": list(names.values()), "fields": data}
    return pickle.dumps(envelope | {"copies": pickle.dumps({"constants": {}})})


def decode_snapshot(
    data: bytes, roots: Mapping[str, object]
) -> tuple[dict[str, Any], pickle.Unpickler]:
    """Return the fields, and an unpickler for what release 0.4.0 appends to them."""
    unpickler = ReferenceUnpickler(data)
    if (envelope := unpickler.load())["version"] != REFERENCES_VERSION:
        return envelope, unpickler
    references = [resolve_root(name, roots) for name in envelope["roots"]]
    # Release 0.4.0 adds copies of the module constants to which the fields refer.
    references += ReferenceUnpickler(envelope["copies"], references).load()["constants"].values()
    unpickler = ReferenceUnpickler(envelope["fields"], references)
    fields = unpickler.load()
    existing_references = [it for it in references if not isinstance(it, MissingRoot)]
    if len(existing_references) < len(references):
        dump_fields(fields, existing_references)  # Fails if the fields refer to a missing one.
    return fields, unpickler


def dump_fields(fields: dict[str, Any], references: Sequence[object]) -> bytes:
    """Unlike `persistent_id`, a filled memo costs no call for each object."""
    pickler = pickle.Pickler(output := io.BytesIO())
    pickler.memo = {id(it): (index, it) for index, it in enumerate(references)}
    pickler.dump(fields)
    return output.getvalue()


def list_plain_containers(root: object) -> list[object]:
    """Return the lists and dicts that hold only scalars and each other, innermost first."""
    containers: dict[int, object] = {}
    visited_ids: set[int] = set()
    pending = [(root, False)]
    while pending:
        value, is_expanded = pending.pop()
        if not is_expanded and id(value) in visited_ids:
            continue
        visited_ids.add(id(value))
        members = [it for it in gc.get_referents(value) if type(it) not in SCALAR_TYPES]
        if is_expanded:
            if type(value) in (list, dict) and all(id(it) in containers for it in members):
                containers[id(value)] = value
        elif not isinstance(value, type | FunctionType | ModuleType):  # These are pickled by name.
            pending += [(value, True), *((it, False) for it in members)]
    return list(containers.values())
