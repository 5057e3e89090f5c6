"""Cases like those of `cases.py`, for watches, named sockets and System V IPC."""

import ctypes
import fcntl
import mmap
import os
import select
import signal
import socket
import struct
import tempfile
import termios
import time
from collections.abc import Iterator

libc = ctypes.CDLL(None, use_errno=True)
Case = Iterator[None]
IN_MODIFY, IN_CREATE, IN_ONESHOT = 2, 0x100, 1 << 31


def read_events(fd: int) -> list[tuple[int, int, bytes]]:
    events, buffer = [], os.read(fd, 4096)
    while buffer:
        watch, mask, _, length = struct.unpack_from("iIII", buffer)
        events.append((watch, mask, buffer[16 : 16 + length].rstrip(b"\0")))
        buffer = buffer[16 + length :]
    return events


def case_inotify_watches() -> Case:
    os.mkdir("before")
    file, instance = os.open("file", os.O_WRONLY | os.O_CREAT), libc.inotify_init1(os.O_NONBLOCK)
    requests = [
        (b"/usr", IN_CREATE),
        (b"/etc", IN_CREATE),
        (b"/etc/passwd", IN_MODIFY),
        (b"before", IN_CREATE),
        (b"file", IN_MODIFY | IN_ONESHOT),
    ]
    watches = [libc.inotify_add_watch(instance, path, mask) for path, mask in requests]
    libc.inotify_rm_watch(instance, watches[1])
    read_events(instance)
    os.rename("before", "after")
    yield
    os.close(os.open("after/new", os.O_CREAT))
    os.write(file, b"!")
    expected = [(4, IN_CREATE, b"new"), (5, IN_MODIFY, b""), (5, 0x8000, b"")]
    assert (events := read_events(instance)) == expected, events
    assert libc.inotify_add_watch(instance, b"/usr", IN_MODIFY) == 1
    assert libc.inotify_add_watch(instance, b"/var", IN_MODIFY) == 6


def case_named_unix_connections() -> Case:
    # The test's hosts share this directory, so an aborted move must leave the source's file.
    with tempfile.TemporaryDirectory() as directory:
        os.mkdir("run")
        names = [f"{directory}/socket", "run/../run/socket", "\0abstract"]
        listeners = [socket.create_server(name, family=socket.AF_UNIX) for name in names]

        def connect(listener: socket.socket, name: str = "") -> tuple[socket.socket, socket.socket]:
            client = socket.socket(socket.AF_UNIX)
            if name:
                client.bind(name)
            client.connect(listener.getsockname())
            return client, listener.accept()[0]

        pairs = [*map(connect, listeners), connect(listeners[2], "\0client")]
        (survivor, closed), inode = connect(listeners[0]), os.stat(names[0]).st_ino
        for each in *(end for pair in pairs for end in pair), closed:
            each.send(b"unread")
        closed.close()
        yield
        assert [end.recv(9) for pair in pairs for end in pair] == [b"unread"] * 8
        assert [survivor.recv(9), survivor.recv(9)] == [b"unread", b""]
        for client, server in *pairs, *map(connect, listeners):
            client.send(b"new")
            assert server.recv(9) == b"new"
        assert (os.listdir(directory), os.stat(names[0]).st_ino) == (["socket"], inode)


def case_direct_io() -> Case:
    buffer = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE)
    fd = os.open("direct", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    buffer[:5] = b"first"
    os.write(fd, buffer)
    buffer[:5] = b"other"
    yield
    assert fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_DIRECT
    assert (os.preadv(fd, [buffer], 0), buffer[:5]) == (4096, b"first")


def case_memory_policy() -> Case:
    # MPOL_PREFERRED fails on a kernel without NUMA, so the mask gives the observer a change too.
    libc.syscall(238, 1, struct.pack("Q", 1), 64)
    os.umask(0o17)
    yield


def case_system_v_objects() -> Case:
    libc.shmat.restype = ctypes.c_void_p
    # The first ids are given up, so that the others are not those of a new namespace.
    libc.shmctl(libc.shmget(0, 1, 0o600), 0, None)
    libc.semctl(libc.semget(0, 1, 0o600), 0, 0)
    kept, removed, detached = (libc.shmget(key, 5000, 0o1640) for key in (11, 0, 13))
    addresses = [libc.shmat(each, None, 0) for each in (kept, removed, detached)]
    for index, address in enumerate(addresses):
        ctypes.memmove(address + 4096, b"text %d" % index, 6)
    read_only = libc.shmat(kept, None, 0o10000)
    libc.shmctl(removed, 0, None)
    libc.shmdt(ctypes.c_void_p(addresses[2]))
    semaphores, queue = libc.semget(21, 2, 0o1600), libc.msgget(31, 0o1620)
    libc.semop(semaphores, struct.pack("3h", 1, 7, 0), 1)
    for kind, text in (5, b"first"), (4, b""):
        libc.msgsnd(queue, struct.pack("q", kind) + text, len(text), 0)
    if (pid := os.fork()) == 0:
        result = libc.semop(semaphores, struct.pack("3h", 0, -1, 0), 1)
        ctypes.memmove(addresses[0], b"child", 5)
        os._exit(result)
    yield
    assert libc.semctl(semaphores, 1, 12) == 7
    libc.semop(semaphores, struct.pack("3h", 0, 1, 0), 1)
    assert os.waitpid(pid, 0)[1] == 0
    assert ctypes.string_at(read_only, 5) == b"child"
    addresses[2] = libc.shmat(libc.shmget(13, 0, 0), None, 0)
    assert [ctypes.string_at(it + 4096) for it in addresses] == [b"text 0", b"text 1", b"text 2"]
    message = ctypes.create_string_buffer(16)
    for expected in struct.pack("q", 5) + b"first", struct.pack("q", 4):
        length = libc.msgrcv(queue, message, 8, ctypes.c_long(0), 0o4000)
        assert message.raw[: 8 + length] == expected


def case_udp_sockets_that_share_a_port() -> Case:
    def bind_socket(address: tuple[str, int], option: int) -> socket.socket:
        member = socket.socket(socket.AF_INET6 if ":" in address[0] else socket.AF_INET, 2)
        member.setsockopt(socket.SOL_SOCKET, option, 1)
        member.bind(address)
        return member

    def list_receivers(members: list[socket.socket], client: socket.socket) -> list[socket.socket]:
        client.send(b"?")
        receivers: list[socket.socket] = select.select(members, [], [])[0]
        assert receivers[0].recv(9) == b"?"
        return receivers

    groups, flows = [], []
    for port, option in (7010, socket.SO_REUSEPORT), (7011, socket.SO_REUSEADDR):
        for ip, client_ip in ("0.0.0.0", "127.0.0.1"), ("::1", "::1"):
            members = [bind_socket((ip, port), option) for _ in range(4)]
            # The kernel's order is then neither that of the descriptors nor that of the binds.
            members.pop(0).close()
            groups.append(([*members, bind_socket((ip, port), option)], (client_ip, port)))
    for members, address in groups:
        for _ in range(12):
            client = socket.socket(members[0].family, socket.SOCK_DGRAM)
            client.bind((address[0], 0))
            client.connect(address)
            flows.append((members, client, list_receivers(members, client)))
    assert len({receivers[0] for _, _, receivers in flows[:24]}) > 2
    for _, client, _ in flows:
        client.send(b"queued")
    yield
    for _, client, receivers in flows:
        assert select.select(receivers, [], [], 0)[0], receivers
        assert receivers[0].recvfrom(9) == (b"queued", client.getsockname()), receivers
    assert all(list_receivers(members, client) == it for members, client, it in flows)


def case_unread_input_of_ended_connections() -> Case:
    content, receivers = os.urandom(300_000), []
    for is_reset in False, True:
        with socket.create_server(("127.0.0.1", 0)) as server:
            # This makes the kernel grow the buffer.
            server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1 << 20)
            sender = socket.create_connection(server.getsockname())
            receiver = server.accept()[0]
        receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 2 * len(content))
        sender.sendall(content)
        while fcntl.ioctl(sender, termios.TIOCOUTQ, bytes(4)) != bytes(4):
            time.sleep(0.001)
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("2i", is_reset, 0))
        sender.close()
        receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
        receivers.append(receiver)
    yield
    # The closed peer answers with a reset, which must not discard input either.
    receivers[0].send(b"late")
    assert all(it.recv(len(content), socket.MSG_WAITALL) == content for it in receivers)
    assert receivers[0].recv(1) == b""
    try:
        receivers[1].recv(1)
    except ConnectionResetError:
        return
    raise AssertionError("the reset is lost")


def case_owners_of_sockets_and_pipes() -> Case:
    def describe_owners() -> list[object]:
        peers = [it.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)[4:] for it in unix]
        return [*peers, *(os.fstat(fd)[4:6] for fd in [*pipe, *(it.fileno() for it in sockets)])]

    def set_effective_ids(user_id: int) -> None:
        if os.getuid() == 0:
            os.seteuid(0)
            os.setegid(user_id and user_id + 1)
            os.seteuid(user_id)

    set_effective_ids(12345)
    pipe, tcp = os.pipe(), socket.create_server(("127.0.0.1", 7012), reuse_port=True)
    listener, client = socket.create_server("\0owners", family=1), socket.socket(socket.AF_UNIX)
    pair = socket.socketpair()
    set_effective_ids(23456)
    client.connect("\0owners")
    unix = [*pair, listener, client, listener.accept()[0]]
    sockets = [*unix, tcp, socket.socket(type=socket.SOCK_DGRAM)]
    set_effective_ids(0)
    libc.prctl(4, 1)  # PR_SET_DUMPABLE
    expected = describe_owners()
    yield
    assert describe_owners() == expected, (describe_owners(), expected)
    set_effective_ids(12345)
    socket.create_server(("127.0.0.1", 7012), reuse_port=True).close()


def case_signals_of_descriptors_and_pending_continuation() -> Case:
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGRTMIN, signal.SIGCONT])
    os.kill(os.getpid(), signal.SIGCONT)
    reader, writer = os.pipe()
    fcntl.fcntl(reader, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(reader, fcntl.F_SETSIG, signal.SIGRTMIN)
    fcntl.fcntl(reader, fcntl.F_SETFL, os.O_ASYNC)
    yield
    assert signal.sigpending() == {signal.SIGCONT}
    os.write(writer, b"!")
    mask, info = struct.pack("Q", 1 << signal.SIGRTMIN - 1), ctypes.create_string_buffer(128)
    libc.syscall(128, mask, info, None, 8)  # rt_sigtimedwait
    assert struct.unpack_from("24xi", info.raw) == (reader,)


def case_fired_entry_of_an_empty_pipe() -> Case:
    (reader, writer), poller = os.pipe(), select.epoll()
    poller.register(reader, select.EPOLLIN | select.EPOLLONESHOT)
    os.write(writer, b"!")
    assert poller.poll(0)
    os.read(reader, 1)
    yield
    os.close(writer)
    assert poller.poll(0) == []
    assert os.read(reader, 1) == b""
