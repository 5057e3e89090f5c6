"""Finds whether the rest of a lifespan's startup reads something that one of its loops sets."""

import dis
import inspect
from collections.abc import Iterable, Iterator, Mapping
from types import CodeType, FrameType, FunctionType
from typing import Any

from ._code import has_application_class, is_application_file, list_stored_names
from ._flow import LOAD_PREFIXES, build_graph, find_await_index

ATTRIBUTE_LOAD_OPNAMES = ("LOAD_ATTR", "LOAD_METHOD")
MUTABLE_PACKAGES = ("builtins", "collections", "asyncio", "types")


class Accesses:
    """What some code and the application's functions that it names refer to."""

    def __init__(self, includes_stores: bool) -> None:
        self.object_ids: set[int] = set()
        self.loaded_names: set[str] = set()
        self.stored_names: set[str] = set()
        self._includes_stores = includes_stores
        self._visited_codes: set[CodeType] = set()

    def add_code(
        self, code: CodeType, variables: Mapping[str, Any], indexes: Iterable[int] | None = None
    ) -> None:
        """`indexes` selects instructions of `code`, by default all."""
        if code in self._visited_codes or not is_application_file(code.co_filename):
            return
        self._visited_codes.add(code)
        self.stored_names |= list_stored_names(code)
        graph = build_graph(code)
        for index in range(len(graph.instructions)) if indexes is None else indexes:
            instruction = graph.instructions[index]
            is_global = instruction.opname == "LOAD_GLOBAL"
            names = (
                [instruction.argval] if is_global else graph.list_variables(index, LOAD_PREFIXES)
            )
            for name in names:
                self._add_expression(name, variables.get(name), graph.instructions[index + 1 :])

    def _add_expression(self, name: str, value: Any, rest: list[dis.Instruction]) -> None:
        """`rest` follows the load of `name`, and may start with loads of attributes."""
        names, values = [name], [value]
        while (instruction := rest[len(names) - 1]).opname in ATTRIBUTE_LOAD_OPNAMES:
            names.append(instruction.argval)
            values.append(get_static_attribute(values[-1], instruction.argval))
        opnames = [it.opname for it in rest[len(names) - 1 : len(names) + 1]]
        is_store = opnames[0] == "STORE_ATTR" or opnames[1:] == ["STORE_SUBSCR"]
        if is_store and not self._includes_stores:
            return
        self.loaded_names.update(names)
        self.object_ids.update(id(it) for it in values if is_mutable(it))
        for function in (it for it in values if type(it) is FunctionType):
            variables = function.__globals__ | dict(list_cells(function))
            self.add_code(function.__code__, variables)


def is_result_read(startup_frames: list[FrameType], loop_frames: list[FrameType]) -> bool:
    """Both arguments are the frames of a suspended task."""
    reads, writes = Accesses(includes_stores=False), Accesses(includes_stores=True)
    for frame in startup_frames:
        if is_application_file(frame.f_code.co_filename):
            reads.add_code(frame.f_code, read_variables(frame), list_startup_indexes(frame))
    for frame in loop_frames:
        writes.add_code(frame.f_code, read_variables(frame))
    return bool(reads.object_ids & writes.object_ids or reads.loaded_names & writes.stored_names)


def list_startup_indexes(frame: FrameType) -> set[int]:
    """Return the instructions that follow the current await, up to the lifespan's `yield`."""
    graph = build_graph(frame.f_code)

    def list_edges(index: int) -> list[int]:
        instruction = graph.instructions[index]
        is_yield = "ASYNC_GEN_WRAP" in instruction.opname + instruction.argrepr
        return [] if is_yield else graph.successors[index]

    return graph.find_reachable(find_await_index(frame.f_code, frame.f_lasti), list_edges)


def read_variables(frame: FrameType) -> dict[str, Any]:
    return frame.f_globals | dict(frame.f_locals)


def list_cells(function: FunctionType) -> Iterator[tuple[str, Any]]:
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        try:
            yield name, cell.cell_contents
        except ValueError:  # The variable is not assigned yet.
            continue


def get_static_attribute(value: Any, name: str) -> Any:
    """No property runs."""
    if type(value).__module__ == "starlette.datastructures":
        return getattr(value, name, None)
    return inspect.getattr_static(value, name, None)


def is_mutable(value: object) -> bool:
    """A library's client or logger carries no result from a loop to the startup."""
    if callable(value) or inspect.ismodule(value):
        return False
    hash_method: object = type(value).__hash__
    is_plain = type(value).__module__.lstrip("_").partition(".")[0] in MUTABLE_PACKAGES
    is_container = is_plain and value is not None and hash_method in (None, object.__hash__)
    return is_container or has_application_class(value)
