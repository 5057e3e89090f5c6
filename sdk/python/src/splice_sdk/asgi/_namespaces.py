"""Finds the variables that outlive a connection: in modules, classes, closures and objects."""

import contextlib
import functools
import gc
import importlib
import inspect
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

from ._baseline import SIZED_TYPES
from ._code import is_application_file, is_application_module, list_names, list_stored_names
from ._nodes import MISSING, get_attributes, get_kind

CACHE_TYPE = type(functools.cache(int))
LATE_MODULE_PREFIX = "+"
CONTAINER_KINDS = ("mapping", "list", "set", "queue", "object")

# The path of a namespace, and a name in it.
Key = tuple[str, str]


class ImportWatcher:
    def __init__(self, handle_import: Callable[[ModuleType], None]) -> None:
        self._handle_import = handle_import

    def find_spec(self, name: str, path: Any, target: Any = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path, target)
        loader: Any = spec and spec.loader
        if isinstance(loader, SourceFileLoader) and is_application_file(loader.path):
            execute_module = loader.exec_module

            def execute_and_report(module: ModuleType) -> None:
                execute_module(module)
                self._handle_import(module)

            loader.exec_module = execute_and_report  # type: ignore[method-assign]
        return spec


def import_late_module(path: str) -> None:
    """Import the module of a namespace that the source has imported after its startup."""
    if path.startswith(LATE_MODULE_PREFIX):
        with contextlib.suppress(ModuleNotFoundError):
            importlib.import_module(path.removeprefix(LATE_MODULE_PREFIX).partition(":")[0])


class Namespaces:
    def __init__(self, roots: dict[str, object], excluded: Iterable[object]) -> None:
        # By a path that is the same in each process.
        self.holders: dict[str, Any] = {}
        self.codes: defaultdict[str, set[CodeType]] = defaultdict(set)
        self._visited_ids = set(map(id, excluded))
        for name in sorted(filter(is_application_module, list(sys.modules))):
            self._add_holder(name, sys.modules[name])
        for name, root in roots.items():
            self._add_holder(name, root)
        modules = (it for it in self.holders.values() if isinstance(it, ModuleType))
        self.sources = list(map(read_source, modules))
        self._expansions: dict[frozenset[str], set[str]] = {}

    def watch_imports(self, handle_import: Callable[[bytes], None]) -> None:
        """Add each module that the application imports from now on, and pass on its source."""

        def add_module(module: ModuleType) -> None:
            # Another thread may import while the event loop iterates.
            self.holders = dict(self.holders)
            self._add_holder(LATE_MODULE_PREFIX + module.__name__, module)
            self._expansions.clear()
            handle_import(read_source(module))

        sys.meta_path.insert(sys.meta_path.index(PathFinder), ImportWatcher(add_module))

    def expand_names(self, names: Iterable[str]) -> set[str]:
        """Add the names that the application's functions of these names use, recursively."""
        if (key := frozenset(names)) in self._expansions:
            return self._expansions[key]
        pending, result = list(key), set()
        while pending:
            if (name := pending.pop()) not in result:
                result.add(name)
                pending += (it for code in self.codes.get(name, ()) for it in list_names(code))
        self._expansions[key] = result
        return result

    def _add_holder(self, path: str, holder: Any) -> None:
        if id(holder) not in self._visited_ids:
            self._visited_ids.add(id(holder))
            self.holders[path] = holder
            for name, value in read_variables(holder).items():
                self._visit_value(f"{path}:{name}", value)

    def _visit_value(self, path: str, value: Any) -> None:
        value_type = type(value)
        if value_type is FunctionType and is_application_file(value.__code__.co_filename):
            self.codes[value.__name__].add(value.__code__)
            self._add_holder(path, value)
        elif value_type in (CACHE_TYPE, FunctionType, staticmethod, classmethod):
            if value_type is CACHE_TYPE and is_application_module(value.__module__):
                self._add_holder(path, value)
            self._visit_value(f"{path}:__wrapped__", getattr(value, "__wrapped__", None))
        elif issubclass(value_type, type):
            if is_application_module(value.__module__):
                self._add_holder(path, value)
        elif get_kind(value_type) == "object":
            self._add_holder(path, value)
        elif get_kind(value_type) == "method":
            self._visit_value(f"{path}:__self__", value.__self__)
        elif any(it.__name__ in ("Starlette", "Router", "Mount") for it in value_type.__mro__):
            if list_framework_attributes(value_type):
                self._add_holder(path, value)
            # The endpoints of an application factory are reachable only through its routes.
            self._visit_value(f"{path}:state", getattr(value, "state", None))
            for route in getattr(value, "routes", ()):
                name = f"{path}:{getattr(route, 'path', '')} {getattr(route, 'name', '')}"
                for attribute in ("endpoint", "app", "original_router"):
                    if hasattr(route, attribute):
                        self._visit_value(name, getattr(route, attribute))
                        break


def read_source(module: ModuleType) -> bytes:
    """An unreadable file gives bytes that do not parse."""
    try:
        return Path(module.__file__ or "").read_bytes()
    except OSError:
        return b"?"


def describe_variable(key: Key) -> str:
    return ".".join([*key[0].split(":")[1:], key[1]])


def get_items(holder: Any) -> dict[str, Any] | None:
    """Return the dict of a holder whose variables are its items."""
    if type(holder).__module__ == "starlette.datastructures":
        holder = holder._state
    return holder if type(holder) is dict else None


def read_variables(holder: Any) -> dict[str, Any]:
    if (items := get_items(holder)) is not None:
        return dict(items)
    if isinstance(holder, ModuleType | type):
        # Dunder and sunder names belong to Python and to base classes.
        return {name: it for name, it in vars(holder).items() if not name[0] == name[-1] == "_"}
    if type(holder) is CACHE_TYPE:
        return {"()": result} if (result := read_singleton(holder)) is not MISSING else {}
    if type(holder) is FunctionType:
        defaults = [*(holder.__defaults__ or ()), *(holder.__kwdefaults__ or {}).values()]
        mutable_defaults = {
            f"(default {index})": it
            for index, it in enumerate(defaults)
            if get_kind(type(it)) in CONTAINER_KINDS
        }
        return get_attributes(holder) | vars(holder) | mutable_defaults
    if framework_names := list_framework_attributes(type(holder)):
        return {name: it for name, it in vars(holder).items() if name not in framework_names}
    return get_attributes(holder)


def select_framework_attributes(value_type: type) -> set[str]:
    """Return the attributes that the classes of a Starlette application set, or else none."""
    if all(it.__name__ != "Starlette" for it in value_type.__mro__):
        return set()
    bases = (it for it in value_type.__mro__ if not is_application_module(it.__module__))
    methods = (it for base in bases for it in vars(base).values() if type(it) is FunctionType)
    codes = (inspect.unwrap(it).__code__ for it in methods)
    return {"middleware_stack"}.union(*map(list_stored_names, codes))


list_framework_attributes: Callable[[type], set[str]] = functools.cache(select_framework_attributes)


def list_cached_results(holder: Any) -> list[object]:
    """Return the results of a cached function with parameters, among them some of its keys."""
    code = getattr(holder.__wrapped__, "__code__", None) if type(holder) is CACHE_TYPE else None
    if not code or not code.co_argcount + code.co_kwonlyargcount:
        return []
    # The collector lists the keys and results of a bounded cache, and then the cache's own dict.
    *values, entries = (
        it
        for it in gc.get_referents(holder)
        if (isinstance(it, SIZED_TYPES) or get_kind(type(it)) == "object")
        and it is not vars(holder)
    )
    return values + gc.get_referents(entries)


def delete_variable(holder: Any, name: str) -> None:
    if (items := get_items(holder)) is not None:
        del items[name]
    elif type(holder) is FunctionType and name in holder.__code__.co_freevars:
        del (holder.__closure__ or ())[holder.__code__.co_freevars.index(name)].cell_contents
    else:
        delattr(holder, name)


def read_singleton(function: Any) -> Any:
    """Return the cached result of a function without parameters, unless it is configuration."""
    code = getattr(function.__wrapped__, "__code__", None)
    if not code or code.co_argcount or code.co_kwonlyargcount or not function.cache_info().currsize:
        return MISSING
    result = function()
    is_state = get_kind(type(result)) in CONTAINER_KINDS and not is_settings(result)
    return result if is_state else MISSING


def is_settings(value: object) -> bool:
    return any(it.__name__ == "BaseSettings" for it in type(value).__mro__)


def write_variable(holder: Any, name: str, value: object) -> None:
    if (items := get_items(holder)) is not None:
        items[name] = value
    elif (
        type(holder) is FunctionType and holder.__closure__ and name in holder.__code__.co_freevars
    ):
        holder.__closure__[holder.__code__.co_freevars.index(name)].cell_contents = value
    elif isinstance(holder, type):
        setattr(holder, name, value)
    else:
        object.__setattr__(holder, name, value)
