"""Finds where a coroutine waits, and whose code that is."""

import dis
import functools
import gc
import os
import sys
import sysconfig
import zlib
from types import AsyncGeneratorType, CodeType, CoroutineType, FrameType, GeneratorType
from typing import Any, NamedTuple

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
    if path.startswith((PACKAGE_DIRECTORY, "<frozen")):
        return False
    for directory in ("site-packages", "dist-packages"):
        if installed_path := path.partition(f"{os.sep}{directory}{os.sep}")[2]:
            main_package = getattr(sys.modules["__main__"], "__package__", None) or ""
            return installed_path.split(os.sep)[0] == main_package.split(".")[0]
    return not path.startswith(STANDARD_DIRECTORY)


def is_application_module(name: str) -> bool:
    path = getattr(sys.modules.get(name), "__dict__", {}).get("__file__")
    return bool(path and is_application_file(path))


def has_application_class(value: object) -> bool:
    return is_application_module(type(value).__module__)


@functools.cache
def list_names(code: CodeType) -> list[str]:
    nested = (name for it in code.co_consts if isinstance(it, CodeType) for name in list_names(it))
    return [*code.co_names, *code.co_freevars, *nested]


@functools.cache
def list_stored_names(code: CodeType) -> set[str]:
    opnames = ("STORE_GLOBAL", "STORE_ATTR", "STORE_DEREF")
    return {it.argval for it in dis.get_instructions(code) if it.opname in opnames}


def find_application_code(coroutine: Any) -> CodeType | None:
    """Return the application's function that a new task runs, also inside anyio or Starlette."""
    code: CodeType | None = getattr(coroutine, "cr_code", None)
    if code and code.co_qualname == "TaskHandle._run_coro":
        return find_application_code(getattr(coroutine.cr_frame.f_locals["self"], "_coro", None))
    if code and code.co_qualname == "run_until_first_complete.<locals>.run":
        code = getattr(coroutine.cr_frame.f_locals["func"].func, "__code__", None)
    return code if code and is_application_file(code.co_filename) else None


def list_frames(
    awaitable: Any, skips_libraries: bool = False, owners: dict[FrameType, object] | None = None
) -> list[FrameType]:
    """Return the frames of a suspended coroutine, innermost last. Each costs an allocation.

    `owners` gets the coroutine or generator of each frame.
    """
    frames: list[FrameType] = []
    while True:
        frame: FrameType | None = None
        owner = awaitable
        if (awaitable_type := type(awaitable)) is CoroutineType:
            if not skips_libraries or has_application_variables(awaitable.cr_code):
                frame = awaitable.cr_frame
            awaitable = awaitable.cr_await
        # This and `coroutine_wrapper` have no attribute for what they wrap.
        elif awaitable_type.__name__ == "async_generator_asend":
            generator: AsyncGeneratorType[Any, Any] = gc.get_referents(awaitable)[0]
            if not skips_libraries or has_application_variables(generator.ag_code):
                frame = generator.ag_frame
            owner, awaitable = generator, generator.ag_await
        elif awaitable_type.__name__ == "coroutine_wrapper":
            awaitable = gc.get_referents(awaitable)[0]
        elif awaitable_type is GeneratorType and (frame := awaitable.gi_frame):
            # `Tasks.drive_coroutine` steps its coroutine, and does not delegate to it.
            if frame.f_code.co_qualname == "Tasks.drive_coroutine":
                awaitable = frame.f_locals["coroutine"]
            elif frame.f_code.co_qualname == "Delegation.__await__":
                awaitable = frame.f_locals["self"].coroutine
            else:
                awaitable = awaitable.gi_yieldfrom
            if skips_libraries and not has_application_variables(frame.f_code):
                continue
        elif awaitable_type.__name__ != "FutureIter" and hasattr(awaitable, "cr_frame"):
            frame, awaitable = awaitable.cr_frame, awaitable.cr_await
        else:
            return frames
        if frame:
            frames.append(frame)
            if owners is not None:
                owners[frame] = owner


def has_application_variables(code: CodeType) -> bool:
    return is_application_file(code.co_filename) or code.co_qualname == "WebSocketEndpoint.dispatch"


def find_position(frames: list[FrameType]) -> Position | None:
    """Return the innermost position in the application's code."""
    for frame in reversed(frames):
        if is_application_file(frame.f_code.co_filename):
            return describe_position(frame.f_code, frame.f_lasti)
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
def describe_position(code: CodeType, instruction_index: int) -> Position:
    # The compiler emits the condition of a `while` loop twice, and a restart reaches the first.
    instructions = [it for it in dis.get_instructions(code) if it.offset <= instruction_index]
    source = instructions[-1].opname, instructions[-1].positions
    if getattr(source[1], "col_offset", None) is not None:
        first_copy = next(it for it in instructions if (it.opname, it.positions) == source)
        instruction_index += first_copy.offset - instructions[-1].offset
    line_number = next(line for _, end, line in code.co_lines() if instruction_index < end)
    description = f"{os.path.basename(code.co_filename)}:{line_number}"
    return Position(code.co_qualname, zlib.crc32(code.co_code), instruction_index, description)
