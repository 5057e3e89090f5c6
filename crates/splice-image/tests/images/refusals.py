"""Kernel state that cannot move. Each case creates it, and yields a part of the expected cause."""

import ctypes
import fcntl
import os
import select
import signal
import socket
import struct
import time
from collections.abc import Iterator

libc = ctypes.CDLL(None, use_errno=True)
Refusal = Iterator[str]


def refusal_of_unlisted_system_call() -> Refusal:
    libc.syscall(999)
    yield "called system call 999"


def refusal_of_own_seccomp_filter() -> Refusal:
    allow = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0x7FFF0000))
    assert libc.syscall(317, 1, 0, struct.pack("HP", 1, ctypes.addressof(allow))) == 0
    yield "called seccomp"


def refusal_of_unlisted_prctl() -> Refusal:
    assert libc.prctl(33, 1, 1, 0, 0) == 0
    yield "called prctl with 0x21"


def refusal_of_unlisted_socket_option() -> Refusal:
    with socket.socket() as tcp:
        tcp.setsockopt(socket.SOL_TCP, socket.TCP_MAXSEG, 1000)
        yield "called setsockopt with level 6 and option 2"


def refusal_of_netlink_socket() -> Refusal:
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW):
        yield "holds a NETLINK socket"


def refusal_of_unread_inotify_event() -> Refusal:
    assert libc.inotify_add_watch(libc.inotify_init(), b".", 0x100) >= 0
    os.mkdir("new")
    yield "holds an inotify instance with events that it has not read"


def refusal_of_semaphore_with_undo() -> Refusal:
    assert libc.semop(libc.semget(0, 1, 0o600), struct.pack("3h", 0, 1, 0x1000), 1) == 0
    yield "called semop with SEM_UNDO"


def refusal_of_large_system_v_segment() -> Refusal:
    assert libc.shmget(0, 1 << 27, 0o600) >= 0
    yield "bytes of System V shared memory"


def refusal_of_terminal() -> Refusal:
    os.openpty()
    yield "holds the special file /dev/"


def refusal_of_lock_on_host_file() -> Refusal:
    with open("/etc/passwd") as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        yield "a lock on /etc/passwd"


def refusal_of_stopped_child() -> Refusal:
    if (pid := os.fork()) == 0:
        time.sleep(1000)
    os.kill(pid, signal.SIGSTOP)
    os.waitpid(pid, os.WUNTRACED)
    yield "is stopped by a signal"


def refusal_of_descriptor_in_transit() -> Refusal:
    sender, _receiver = socket.socketpair()
    socket.send_fds(sender, [b"!"], [0])
    yield "a Unix socket with descriptors in its queue"


def refusal_of_urgent_data() -> Refusal:
    with socket.create_server(("127.0.0.1", 0)) as server:
        sender, receiver = socket.create_connection(server.getsockname()), server.accept()[0]
    sender.setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1)
    sender.send(b"before!", socket.MSG_OOB), sender.send(b"after"), sender.close()
    select.select([], [], [receiver])
    # The mark remains.
    assert receiver.recv(1, socket.MSG_OOB) == b"!"
    yield "a connection with unread urgent data"
    assert receiver.makefile("rb").read() == b"beforeafter"


def refusal_of_unfinished_datagram() -> Refusal:
    with socket.socket(type=socket.SOCK_DGRAM) as udp:
        udp.bind(("127.0.0.1", 0))
        udp.sendto(b"header:", socket.MSG_MORE, udp.getsockname())
        yield "a UDP socket with an unfinished datagram"
        udp.sendto(b"body", udp.getsockname())
        assert udp.recv(99) == b"header:body"


def refusal_of_packets_in_a_closed_pipe() -> Refusal:
    reader, writer = os.pipe2(os.O_DIRECT)
    os.write(writer, b"first"), os.write(writer, b"second"), os.close(writer)
    yield "a pipe in packet mode"
    assert os.read(reader, 99) == b"first"
