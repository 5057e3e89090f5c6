"""Local variables do not move. These checks find those whose loss a client could notice."""

import enum
import itertools
import re
import sys
import uuid
import zlib
from collections import deque
from collections.abc import Callable, Collection, Iterable
from types import FrameType, FunctionType

from ._code import has_application_class, is_application_file
from ._flow import (
    analyze_await,
    is_stored_in_state,
    list_callee_names,
    list_source_names,
    returns_formatted_parameter,
)
from ._stack import describe_loop_progress, has_loop_progress

LOOP_PROGRESS_NAME = "(the position of a for loop)"
MAX_DEPTH = 6
SCALAR_TYPES = (int, float, str, bytes, bytearray, type(None), enum.Enum, uuid.UUID)
IDENTIFIER_PATTERN = re.compile(r"[0-9a-f-]{8,}")
# A larger attribute is an address or a timestamp.
MAX_COUNTER = 1 << 30

# By the name of a function: the checksum of its code, and of each of its variables.
Checksums = dict[str, tuple[int, dict[str, int]]]


class OpaqueValueError(Exception):
    """The value has a resource of this process, such as a connection."""


def find_reset_variable(frames: Iterable[FrameType], is_silent: bool = False) -> str | None:
    """Return a variable that has left the constant to which a restart would reset it.

    If the task `is_silent`, only a variable that it copies into the state counts.
    """
    for frame in frames:
        if not is_application_file(frame.f_code.co_filename):
            continue
        for name, constants in analyze_await(frame.f_code, frame.f_lasti).initial_values.items():
            if is_silent and not is_stored_in_state(frame.f_code, name):
                continue
            value = frame.f_locals.get(name, constants[0])
            if () in constants and isinstance(value, Collection):
                # This runs at each step, so the first item stands for all.
                items = value.items() if isinstance(value, dict) else value
                value = list(itertools.islice(items, 1))
            text = encode_plain_value(value)
            if text and text not in map(encode_plain_value, constants):
                return name
    return None


def read_private_objects(frames: Iterable[FrameType]) -> dict[str, str | None]:
    """Return the attributes of the objects that a loop's function has created only for itself."""
    values: dict[str, object] = {}
    for frame in frames:
        if not is_application_file(frame.f_code.co_filename):
            continue
        analysis = analyze_await(frame.f_code, frame.f_lasti)
        for name in analysis.private_names:
            value = frame.f_locals.get(name)
            is_created_here = type(value).__name__ in (list_source_names(frame.f_code, name) or ())
            # The frame, its `f_locals` before Python 3.13, `value` and the argument refer to it.
            if is_created_here and has_application_class(value) and sys.getrefcount(value) <= 4:
                values |= collect_attributes(name, value)
        if analysis.is_in_loop:
            return {name: encode_plain_value(it) for name, it in values.items()}
    return {}


def compute_checksums(
    frames: Iterable[FrameType], find_owner: Callable[[FrameType], object]
) -> Checksums:
    """`find_owner` returns the coroutine of a frame."""
    checksums: Checksums = {}
    for frame in frames:
        values = collect_values(frame)
        if has_loop_progress(frame):
            values[LOOP_PROGRESS_NAME] = describe_loop_progress(frame, find_owner(frame))
        if values:
            texts = {name: encode_plain_value(value) for name, value in values.items()}
            checksums[frame.f_code.co_qualname] = (
                zlib.crc32(frame.f_code.co_code),
                {name: zlib.crc32(text.encode()) for name, text in texts.items() if text},
            )
    return checksums


def find_difference(
    expected: Checksums, frames: list[FrameType], find_owner: Callable[[FrameType], object]
) -> str | None:
    """Return a variable that differs. A revision that changes a function may drop its variables."""
    actual = compute_checksums(frames, find_owner)
    for code in (frame.f_code for frame in frames if frame.f_code.co_qualname in expected):
        code_checksum, checksums = expected[code.co_qualname]
        actual_checksums = actual.get(code.co_qualname, (0, {}))[1]
        is_same_code = code_checksum == zlib.crc32(code.co_code)
        for name, checksum in checksums.items():
            if actual_checksums.get(name, None if is_same_code else checksum) != checksum:
                return name
    return None


def collect_values(frame: FrameType) -> dict[str, object]:
    code = frame.f_code
    if code.co_qualname == "WebSocketEndpoint.dispatch":
        return collect_attributes("self", frame.f_locals["self"])
    if not is_application_file(code.co_filename):
        return {}
    analysis = analyze_await(code, frame.f_lasti)
    if not analysis.changing_names and not analysis.object_names:
        return {}
    variables = frame.f_locals
    values = {name: variables[name] for name in analysis.changing_names if name in variables}
    for name, is_literal in analysis.object_names.items():
        value = variables.get(name)
        is_created_here = is_literal or type(value).__name__ in code.co_names
        if is_created_here and not isinstance(value, SCALAR_TYPES):
            values |= collect_attributes(name, value)
        elif isinstance(value, SCALAR_TYPES) and is_formatted_by_callee(frame, name):
            values[name] = value
    return values


def is_formatted_by_callee(frame: FrameType, name: str) -> bool:
    callees = map(frame.f_globals.get, list_callee_names(frame.f_code, name))
    codes = (it.__code__ for it in callees if isinstance(it, FunctionType))
    return any(
        is_application_file(it.co_filename) and returns_formatted_parameter(it) for it in codes
    )


def is_created_by(member: object, owner: object) -> bool:
    """Return whether the constructor of `owner` creates an object of the class of `member`."""
    if not has_application_class(member) or isinstance(member, SCALAR_TYPES):
        return False
    fields = getattr(type(owner), "__dataclass_fields__", {}).values()
    code = getattr(type(owner).__init__, "__code__", None)
    is_named = code is not None and type(member).__name__ in code.co_names
    return is_named or any(it.default_factory is type(member) for it in fields)


def collect_attributes(name: str, value: object, depth: int = MAX_DEPTH) -> dict[str, object]:
    """Identifiers and timestamps are left out, since each restart generates its own."""
    if type(value) is dict:
        items = {f"{name}[{key!r}]": it for key, it in value.items() if type(key) in (str, int)}
    elif has_application_class(value):
        items = {f"{name}.{key}": it for key, it in getattr(value, "__dict__", {}).items()}
        for key, member in list(items.items()):
            if depth and is_created_by(member, value):
                items |= collect_attributes(key, member, depth - 1)
    else:
        return {name: value}
    return {key: it for key, it in items.items() if not is_generated(it)}


def is_generated(value: object) -> bool:
    if isinstance(value, str):
        return bool(IDENTIFIER_PATTERN.fullmatch(value))
    return isinstance(value, float | uuid.UUID) or (type(value) is int and value > MAX_COUNTER)


def encode_plain_value(value: object) -> str | None:
    try:
        return encode_value(value, MAX_DEPTH)
    except OpaqueValueError:
        return None


def encode_value(value: object, depth: int) -> str:
    if isinstance(value, SCALAR_TYPES):
        return f"{value:x}" if type(value) is int else ascii(value)
    if depth == 0 or not isinstance(value, dict | list | tuple | deque | set | frozenset):
        raise OpaqueValueError
    items = [
        encode_value(it, depth - 1) for it in (value.items() if isinstance(value, dict) else value)
    ]
    return f"[{','.join(sorted(items) if isinstance(value, set | frozenset) else items)}]"
