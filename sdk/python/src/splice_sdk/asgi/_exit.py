"""Ends the process as the interpreter would, except that no suspended coroutine is closed."""

import atexit
import contextlib
import gc
import io
import os
from typing import NoReturn


def exit_without_unwinding(status: int) -> NoReturn:
    atexit._run_exitfuncs()
    gc.unfreeze()  # `get_objects` skips frozen objects.
    # `isinstance` would read `__class__`, which runs the code of a proxy.
    files = [it for it in gc.get_objects() if issubclass(type(it), io.IOBase)]
    # A wrapper, such as a `GzipFile`, writes its end into the file that it wraps.
    file_types = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom, io.FileIO)
    flushes = [file.flush for file in files]
    closes = [file.close for file in files if not isinstance(file, file_types)]
    for finish_file in [*flushes, *closes, *flushes]:
        with contextlib.suppress(Exception):  # It may be closed already, or not be writable.
            finish_file()
    os._exit(status)
