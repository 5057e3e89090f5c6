"""Ends the process as the interpreter would, except that no suspended coroutine is closed."""

import atexit
import contextlib
import gc
import io
import os
from functools import partial
from typing import NoReturn


def close_writer(file: io.IOBase) -> None:
    # A reader, such as an `HTTPResponse`, would close the buffered file that it wraps.
    if file.writable():
        file.close()


def exit_without_unwinding(status: int) -> NoReturn:
    atexit._run_exitfuncs()
    gc.unfreeze()  # `get_objects` skips frozen objects.
    # `isinstance` would read `__class__`, which runs the code of a proxy.
    files = [it for it in gc.get_objects() if issubclass(type(it), io.IOBase)]
    # A wrapper, such as a `GzipFile`, writes its end into the file that it wraps.
    # Closing a buffered file would wait for a thread that is blocked in its `read`.
    buffer_types = (io.BufferedReader, io.BufferedWriter, io.BufferedRandom, io.BufferedRWPair)
    file_types = (io.TextIOWrapper, io.FileIO, *buffer_types)
    flushes = [file.flush for file in files]
    closes = [partial(close_writer, file) for file in files if not isinstance(file, file_types)]
    for finish_file in [*flushes, *closes, *flushes]:
        with contextlib.suppress(Exception):  # It may be closed already, or not be writable.
            finish_file()
    os._exit(status)
