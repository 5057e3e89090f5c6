"""Reads the snapshots of release 0.4.0, which also describe what the program has not declared."""

import functools
import importlib
import pickle
from collections.abc import Mapping
from typing import Any, NoReturn, Self

from .._state import MoveRefusedError


class RemovedRecord(tuple[Any, ...]):
    """Stands for each named tuple of that release."""

    def __new__(cls, *fields: object) -> Self:
        return super().__new__(cls, fields)


def is_from_previous_release(fields: Mapping[str, Any]) -> bool:
    return "positions" in fields


def list_undeclared_names(fields: Mapping[str, Any], unpickler: pickle.Unpickler) -> list[str]:
    """Return the variables, tasks and callbacks that such a target would have moved or checked."""
    if not is_from_previous_release(fields):
        return []
    names = {name.split()[-1] for variables in fields["variables"].values() for name in variables}
    names |= {name for name, _ in fields["pending_work"]} | fields["task_names"]
    if fields["has_globals"]:
        _, changed_variables, *_ = unpickler.load()
        names |= {name for _, name in changed_variables}
    return [f"`{name}`" for name in sorted(names)]


def resolve_root(name: str, roots: Mapping[str, object]) -> object:
    """Besides `roots`, that release names each object of a module, as `MODULE:VARIABLE:FIELD`."""
    if roots.get(name) is not None:
        return roots[name]
    module_name, *attributes = name.removeprefix("+").split(":")
    try:
        return functools.reduce(getattr, attributes, importlib.import_module(module_name))
    except (ImportError, AttributeError):
        return MissingRoot(name)


class MissingRoot:
    def __init__(self, name: str) -> None:
        self._name = name

    def __reduce__(self) -> NoReturn:
        raise MoveRefusedError(f"the state refers to `{self._name}`, which this revision lacks")
