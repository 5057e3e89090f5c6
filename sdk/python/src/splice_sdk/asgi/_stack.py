"""Reads the progress of `for` loops and comprehensions, which no variable of a frame holds."""

import functools
import gc
import inspect
import itertools
import operator
from collections.abc import Iterator
from types import CodeType, FrameType, GeneratorType
from typing import Any

from ._code import is_application_file, list_for_loops
from ._flow import build_graph

COMPREHENSION_OPNAMES = ("LIST_APPEND", "SET_ADD", "MAP_ADD")
MAX_DEPTH = 4


def has_loop_progress(frame: FrameType) -> bool:
    return is_in_iteration(frame.f_code, frame.f_lasti)


@functools.cache
def is_in_iteration(code: CodeType, offset: int) -> bool:
    if not is_application_file(code.co_filename):
        return False
    if any(offset in loop for loop in list_for_loops(code)):
        return True
    # A comprehension with `async for` adds its item, and then jumps back to its await.
    instructions = build_graph(code).instructions
    return any(
        it.opname in COMPREHENSION_OPNAMES
        and following.opname == "JUMP_BACKWARD"
        and following.argval <= offset < it.offset
        for it, following in itertools.pairwise(instructions)
    )


def describe_loop_progress(frame: FrameType, coroutine: object) -> list[object]:
    """The collector lists a suspended `coroutine`'s variables and its evaluation stack."""
    variables = frame.f_locals
    named_ids = {id(variables), *(id(it) for name, it in variables.items() if name != ".0")}
    values = (it for it in gc.get_referents(coroutine) if id(it) not in named_ids)
    return [
        describe_iterator(it) if is_iterator(it) else len(it)
        for it in values
        if is_iterator(it) or type(it) in (list, set, dict)
    ]


def is_iterator(value: object) -> bool:
    """What a coroutine awaits can be an iterator too."""
    return isinstance(value, Iterator) and (
        type(value) is GeneratorType or not hasattr(value, "send")
    )


def describe_iterator(iterator: Any, depth: int = MAX_DEPTH) -> object:
    """Only what remains counts, so that a restart may skip the items that it has finished."""
    if type(iterator) is itertools.count:
        return repr(iterator)
    if (remaining_count := operator.length_hint(iterator, -1)) >= 0:
        return remaining_count
    if (
        type(iterator) is GeneratorType
        and iterator.gi_code.co_flags & inspect.CO_ITERABLE_COROUTINE
    ):
        return None
    members = [*gc.get_referents(iterator), *getattr(iterator, "__dict__", {}).values()]
    return [
        getattr(getattr(iterator, "gi_frame", None), "f_lasti", None),
        *(it for it in members if type(it) is int),
        *(describe_iterator(it, depth - 1) for it in members if depth and is_iterator(it)),
    ]
