"""Cases of shared memory, deleted files and timers."""

import ctypes
import mmap
import os
import signal
import struct
import time
from collections.abc import Callable, Iterator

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


def create_timer(clock: int, number: int) -> int:
    signal.pthread_sigmask(signal.SIG_BLOCK, [number])
    timer_id, event = ctypes.c_int(), struct.pack("qii48x", 0, number, 0)
    assert libc.syscall(222, clock, event, ctypes.byref(timer_id)) == 0
    return timer_id.value


def start_counted_timer(clock: int) -> Callable[[], int]:
    """Return a function that counts the expiries for which no signal has come."""
    number, interval_ns, tick_count = signal.SIGRTMIN + 1 + clock, 2_000_000, 0
    timer_id, start_ns = create_timer(clock, number), time.clock_gettime_ns(clock)
    setting = struct.pack("4q", 0, interval_ns, *divmod(start_ns + interval_ns, 10**9))
    assert libc.syscall(223, timer_id, 1, setting, None) == 0

    def take_signal() -> int:
        nonlocal tick_count
        signal.sigwait([number])
        tick_count += 1 + libc.syscall(225, timer_id)
        return (time.clock_gettime_ns(clock) - start_ns) // interval_ns - tick_count

    # A delay after a signal only raises a result.
    return lambda: min(take_signal() for _ in range(100))


def case_pending_timer_signals() -> Case:
    """Since Linux 6.13, the signal of a deleted timer is discarded instead of delivered."""
    numbers = [signal.SIGRTMIN + index for index in range(3)]
    timer_ids = [create_timer(time.CLOCK_MONOTONIC, number) for number in numbers]
    for timer_id in timer_ids:
        assert libc.syscall(223, timer_id, 0, struct.pack("4q", 0, 0, 0, 1), None) == 0
    while not signal.sigpending() >= set(numbers):
        time.sleep(0.001)
    libc.syscall(226, timer_ids[0])
    is_delivered = signal.sigtimedwait(numbers[:1], 0) is not None
    yield
    libc.syscall(226, timer_ids[1])
    assert (signal.sigtimedwait(numbers[1:2], 0) is not None) == is_delivered
    assert signal.sigtimedwait(numbers[2:], 0)
    assert not signal.sigtimedwait(numbers[2:], 0)


def lock_robust_mutex(path: str) -> "ctypes.Array[ctypes.c_char]":
    fd, attributes = os.open(path, os.O_RDWR | os.O_CREAT), ctypes.create_string_buffer(8)
    os.ftruncate(fd, PAGE)
    mutex = (ctypes.c_char * 64).from_address(map_memory(PAGE, mmap.MAP_SHARED, fd))
    libc.pthread_mutexattr_setpshared(attributes, 1)
    libc.pthread_mutexattr_setrobust(attributes, 1)
    assert libc.pthread_mutex_init(mutex, attributes) == libc.pthread_mutex_lock(mutex) == 0
    return mutex


def use_large_sparse_memfd() -> Case:
    fd = os.memfd_create("sparse")
    os.ftruncate(fd, 2 << 40)
    os.pwrite(fd, b"data", 1 << 40)
    yield
    assert (os.fstat(fd).st_size, os.pread(fd, 5, 1 << 40)) == (2 << 40, b"data\0")
