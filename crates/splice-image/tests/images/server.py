"""Evaluates one expression per line, and describes what only a process can see of itself."""

import contextlib
import ctypes
import fcntl
import os
import socket
import stat
import termios
import traceback

libc = ctypes.CDLL(None, use_errno=True)

LEVELS = (socket.SOL_SOCKET, socket.SOL_IP, socket.SOL_TCP, socket.SOL_UDP, socket.IPPROTO_IPV6)
# Reading SO_ERROR clears it. The others are statistics, the host's ids, or the kernel's tuning.
IGNORED_OPTIONS = {
    socket.SOL_SOCKET: {4, 17, 49, 55, 57, 59, 71, 77},
    socket.SOL_TCP: {2, 10, 11, 12, 24, 26, 35},
    socket.SOL_IP: {9, 52},
}
PRCTL_RESULT_QUERIES = (3, 7, 13, 21, 27, 30, 34, 39, 42, 66, 68)
PRCTL_OUTPUT_QUERIES = (2, 16, 25, 37, 40)


def is_connected(fd: int) -> bool:
    address, length = ctypes.create_string_buffer(16), ctypes.c_int(16)
    return libc.getsockopt(fd, socket.SOL_SOCKET, 28, address, ctypes.byref(length)) == 0


def read_socket_options(fd: int) -> dict[tuple[int, int], bytes]:
    options, value, length = {}, ctypes.create_string_buffer(128), ctypes.c_int()
    for level in LEVELS:
        for name in set(range(128)) - IGNORED_OPTIONS.get(level, set()):
            length.value = len(value)
            if libc.getsockopt(fd, level, name, value, ctypes.byref(length)) == 0:
                options[level, name] = value.raw[: length.value]
    # The kernel tunes a buffer's size until the program sets it.
    for bit, name in (1, socket.SO_SNDBUF), (2, socket.SO_RCVBUF):
        if not options[socket.SOL_SOCKET, 72][0] & bit:
            del options[socket.SOL_SOCKET, name]
    # `accept` and `bind` set these, which have no effect on a TCP connection.
    if options[socket.SOL_SOCKET, socket.SO_TYPE][0] == socket.SOCK_STREAM and is_connected(fd):
        for key in (socket.SOL_IP, 33), *((socket.IPPROTO_IPV6, name) for name in (17, 18, 26)):
            options.pop(key, None)
    return options


def describe_descriptor(fd: int) -> list[str]:
    mode = os.fstat(fd).st_mode
    lines = [f"owner {fcntl.fcntl(fd, fcntl.F_GETOWN)} {fcntl.fcntl(fd, fcntl.F_GETSIG)}"]
    if stat.S_ISFIFO(mode):
        lines.append(f"capacity {fcntl.fcntl(fd, fcntl.F_GETPIPE_SZ)}")
    if stat.S_ISSOCK(mode):
        lines += [f"option {name} {value!r}" for name, value in read_socket_options(fd).items()]
        for query in libc.getsockname, libc.getpeername:
            address, length = ctypes.create_string_buffer(128), ctypes.c_int(128)
            query(fd, address, ctypes.byref(length))
            lines.append(f"{query.__name__} {address.raw.rstrip(bytes(1))!r}")
    with contextlib.suppress(OSError):
        lines.append(f"unread {fcntl.ioctl(fd, termios.FIONREAD, bytes(4))!r}")
    request = (ctypes.c_short * 4)(fd, 0, 0x2003, 0)
    libc.poll(request, 1, 0)
    return [*lines, f"events {request[3]:#x}"]


def describe_process() -> str:
    lines = [f"prctl {name} {libc.prctl(name, 0, 0, 0, 0)}" for name in PRCTL_RESULT_QUERIES]
    queries = [(libc.prctl, name) for name in PRCTL_OUTPUT_QUERIES] + [(libc.sigaltstack, 0)]
    for query, argument in queries:
        output = ctypes.create_string_buffer(32)
        query(argument, output, 0, 0, 0)
        lines.append(f"{query.__name__} {argument} {output.raw!r}")
    for number in range(1, 65):
        action = ctypes.create_string_buffer(32)
        libc.syscall(13, number, None, action, 8)
        lines.append(f"sigaction {number} {action.raw!r}")
    for index in range(3):
        timer = (ctypes.c_long * 4)()
        libc.getitimer(index, timer)
        lines.append(f"itimer {index} {timer[:2]} {any(timer[2:])}")
    robust_list = (ctypes.c_long * 2)()
    libc.syscall(274, 0, robust_list, ctypes.byref(robust_list, 8))
    lines.append(f"robust list {robust_list[:]}")
    lines.append(f"membarrier {libc.syscall(324, 512, 0, 0)} ioprio {libc.syscall(252, 1, 0)}")
    lines.append(f"break {libc.syscall(12, 0) == libc.sbrk(0)}")
    with contextlib.suppress(OSError), open("/proc/loadavg") as file:
        lines.append(f"last pid {file.read().split()[-1]}")
    # The keys, ids, modes, sizes, counts and owners, but neither pids nor times.
    for name, columns in (
        ("shm", (0, 1, 2, 3, 6, 7, 8)),
        ("sem", range(6)),
        ("msg", (*range(5), 7, 8)),
    ):
        with contextlib.suppress(OSError), open(f"/proc/sysvipc/{name}") as file:
            lines += [f"{name} {[row.split()[index] for index in columns]}" for row in file]
    mode = ctypes.c_int()
    libc.syscall(239, ctypes.byref(mode), None, 0, None, 0)
    lines.append(f"memory policy {mode.value}")
    for fd in range(3, 256):
        with contextlib.suppress(OSError):
            lines += [f"descriptor {fd} {line}" for line in describe_descriptor(fd)]
    return "\t".join(lines)


def serve(namespace: dict[str, object]) -> None:
    listener = namespace["listener"] = socket.create_server(("", 7000))
    control = namespace["control_connection"] = listener.accept()[0]
    for line in control.makefile():
        try:
            reply = str(eval(line, namespace))
        except BaseException:
            reply = "ERROR " + traceback.format_exc().replace("\n", "\t")
        control.sendall(reply.encode() + b"\n")
