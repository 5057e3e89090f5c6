"""Pickles a snapshot. An object that each process has since its startup stays that object."""

import gc
import io
import pickle
from collections.abc import Callable, Container, Sequence
from typing import Any

from ._anchors import Anchors
from ._nodes import SCALAR_TYPES, get_kind

# The version of a snapshot with references. Release 0.3.0 can read only one without.
REFERENCES_VERSION = 3


class ReferenceUnpickler(pickle.Unpickler):
    """Its memo starts with `references`, as that of `dump_fields`'s pickler does."""

    def __init__(self, data: bytes, references: Sequence[object]) -> None:
        suffix = b"\n" + pickle.MEMOIZE + pickle.POP
        prefix = b"".join(pickle.PERSID + b"%d" % it + suffix for it in range(len(references)))
        super().__init__(io.BytesIO(prefix + data))
        self._references = references

    def persistent_load(self, index: str) -> object:
        return self._references[int(index)]


def dump_fields(
    fields: dict[str, Any], references: Sequence[object]
) -> tuple[pickle.Pickler, io.BytesIO]:
    """Unlike `persistent_id`, a filled memo costs no call for each object."""
    pickler = pickle.Pickler(output := io.BytesIO())
    pickler.memo = {id(it): (index, it) for index, it in enumerate(references)}
    try:
        pickler.dump(fields)
    except RecursionError:
        if "containers" in fields:
            raise
        # `json` accepts deeper values than `pickle`, which stops at each object in its memo.
        return dump_fields({"containers": list_plain_containers(fields), **fields}, references)
    return pickler, output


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
        elif get_kind(type(value)) in ("mapping", "list", "tuple", "object"):
            pending += [(value, True), *((it, False) for it in members)]
    return list(containers.values())


def encode_snapshot(
    fields: dict[str, Any], anchors: Anchors, capture: Callable[[Container[int]], object] | None
) -> bytes:
    """`capture` gets the ids of the objects in `fields`, and its result may refer to those."""
    roots: dict[str, object] = {}
    try:
        pickler, output = dump_fields(fields, [])
        memo = pickler.memo.copy()
        needs_roots = any(id(it) in memo for it in anchors.list_roots().values())
    except Exception:  # The content of a root need not be picklable.
        needs_roots = True
    if needs_roots:
        roots = anchors.list_roots()
        pickler, output = dump_fields(fields, [*roots.values()])
        memo = pickler.memo.copy()
    constants = anchors.select_constants(memo)
    if constants:
        pickler, output = dump_fields(fields, [*roots.values(), *constants.values()])
        memo = pickler.memo.copy()
    if capture:
        pickler.dump(capture(memo))
    if not roots and not constants:
        return output.getvalue()
    copies = dump_fields({"constants": constants}, [*roots.values()])[1].getvalue()
    envelope = {"version": REFERENCES_VERSION, "roots": list(roots), "copies": copies}
    return pickle.dumps(envelope | {"fields": output.getvalue()})


def decode_snapshot(data: bytes, anchors: Anchors) -> tuple[dict[str, Any], pickle.Unpickler]:
    """Return the fields, and an unpickler for the result of `capture`."""
    unpickler = pickle.Unpickler(io.BytesIO(data))
    fields = unpickler.load()
    if fields["version"] != REFERENCES_VERSION:
        return fields, unpickler
    references = [anchors.get_root(name) for name in fields["roots"]]
    copies = ReferenceUnpickler(fields["copies"], references).load()["constants"]
    references += (anchors.find_constant(path, copy) for path, copy in copies.items())
    unpickler = ReferenceUnpickler(fields["fields"], references)
    return unpickler.load(), unpickler
