"""Cases of shared memory, deleted files and timers."""

import ctypes
import mmap
import os
from collections.abc import Iterator

libc = ctypes.CDLL(None, use_errno=True)
Case = Iterator[None]
PAGE = 4096


def call_kernel(number: int, *arguments: int) -> int:
    """Pass and return all 64 bits."""
    function = ctypes.CDLL(None).syscall
    function.restype = ctypes.c_long
    result: int = function(number, *map(ctypes.c_long, arguments))
    assert result != -1, number
    return result


def map_memory(length: int, flags: int, fd: int = -1) -> int:
    return call_kernel(9, 0, length, mmap.PROT_READ | mmap.PROT_WRITE, flags, fd, 0)


def case_locked_shared_memory() -> Case:
    address = map_memory(4 * PAGE, mmap.MAP_SHARED | mmap.MAP_ANONYMOUS)
    call_kernel(149, address, 4 * PAGE)  # mlock
    ctypes.memset(address, 7, PAGE)
    yield
    assert ctypes.string_at(address + PAGE - 1, 2) == b"\7\0"


def case_partly_unmapped_shared_memory() -> Case:
    address = map_memory(99 * PAGE, mmap.MAP_SHARED | mmap.MAP_ANONYMOUS)
    for index in 0, 2, 90:
        ctypes.memset(address + index * PAGE, index + 1, 1)
    call_kernel(11, address + PAGE, 3 * PAGE)  # munmap
    call_kernel(11, address + 8 * PAGE, 91 * PAGE)
    yield
    address = call_kernel(25, address, PAGE, 99 * PAGE, 1)  # mremap
    assert ctypes.string_at(address, 99 * PAGE)[::PAGE].replace(b"\0", b"") == bytes([1, 3, 91])


def create_sparse_memory() -> mmap.mmap:
    memory = mmap.mmap(-1, 256 << 20)
    memory[100 << 20] = 1
    return memory


def map_deleted_file_twice() -> None:
    fd = os.open("deleted", os.O_RDWR | os.O_CREAT)
    os.write(fd, b"x")
    for flags in mmap.MAP_SHARED, mmap.MAP_PRIVATE:
        map_memory(PAGE, flags, fd)
    os.unlink("deleted")
    os.close(fd)
