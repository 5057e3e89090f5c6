"""Finds where a coroutine waits, and whose code that is."""

import dis
import functools
import os
import sys
import sysconfig
import zlib
from types import CodeType, FrameType
from typing import NamedTuple

PACKAGE_DIRECTORY = os.path.dirname(os.path.dirname(__file__)) + os.sep
STANDARD_DIRECTORY = sysconfig.get_path("stdlib") + os.sep


class Position(NamedTuple):
    """A place in the application's code. Revisions may differ in all but `function_name`."""

    function_name: str
    checksum: int
    instruction_index: int
    description: str

    def matches(self, other: "Position") -> bool:
        is_comparable = self[:2] == other[:2]
        return not is_comparable or self.instruction_index == other.instruction_index


@functools.cache
def is_application_file(path: str) -> bool:
    """Libraries are the standard one, this one, and installed packages but that of `__main__`."""
    if path.startswith(PACKAGE_DIRECTORY) or path.startswith("<frozen"):
        return False
    for directory in ("site-packages", "dist-packages"):
        if installed_path := path.partition(f"{os.sep}{directory}{os.sep}")[2]:
            main_package = getattr(sys.modules["__main__"], "__package__", None) or ""
            return installed_path.split(os.sep)[0] == main_package.split(".")[0]
    return not path.startswith(STANDARD_DIRECTORY)


def list_frames(coroutine: object) -> list[FrameType]:
    """Return the frames of a suspended coroutine, innermost last."""
    frames = []
    while frame := getattr(coroutine, "cr_frame", None):
        frames.append(frame)
        coroutine = coroutine.cr_await  # type: ignore[attr-defined]
    return frames


def find_position(coroutine: object) -> Position | None:
    """Return the innermost place in the application's code at which `coroutine` waits."""
    for frame in reversed(list_frames(coroutine)):
        if is_application_file(frame.f_code.co_filename):
            return describe_position(frame.f_code, frame.f_lasti, frame.f_lineno)
    return None


def is_inside_for_loop(frames: list[FrameType]) -> bool:
    """Return whether the application's code has an iterator, whose progress a restart loses."""
    return any(
        is_application_file(frame.f_code.co_filename)
        and any(frame.f_lasti in loop for loop in list_for_loops(frame.f_code))
        for frame in frames
    )


@functools.cache
def list_for_loops(code: CodeType) -> list[range]:
    instructions = dis.get_instructions(code)
    return [range(it.offset, it.argval) for it in instructions if it.opname == "FOR_ITER"]


@functools.cache
def describe_position(code: CodeType, instruction_index: int, line_number: int) -> Position:
    description = f"{os.path.basename(code.co_filename)}:{line_number}"
    return Position(code.co_qualname, zlib.crc32(code.co_code), instruction_index, description)
