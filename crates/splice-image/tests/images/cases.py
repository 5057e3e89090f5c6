"""Kernel state that must move exactly. Each case creates it, yields, and then uses it."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import resource
import select
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator

libc = ctypes.CDLL(None, use_errno=True)
Case = Iterator[None]
PAGE = 4096


def start_thread(function: Callable[[], object]) -> Callable[[], object]:
    """Return a function that joins the thread and returns its result."""
    results: list[object] = []
    thread = threading.Thread(target=lambda: results.append(function()), daemon=True)
    thread.start()
    return lambda: thread.join() or results[0]  # type: ignore[func-returns-value]


def fork_child(function: Callable[[], int | None]) -> int:
    if (pid := os.fork()) == 0:
        try:
            os._exit(function() or 0)
        finally:
            os._exit(1)
    return pid


def wait_for_status(pid: int) -> int:
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])


def connect_pair(
    family: int = socket.AF_INET, host: str = "127.0.0.1"
) -> tuple[socket.socket, socket.socket]:
    with socket.create_server((host, 0), family=family) as server:
        return socket.create_connection(server.getsockname()[:2]), server.accept()[0]


def expect_errno(expected: int, function: Callable[[], object]) -> None:
    try:
        function()
    except OSError as error:
        if error.errno != expected:
            raise
    else:
        raise AssertionError(f"no error {expected}")


def case_mapping_flags() -> Case:
    regions = []
    for advice in ["RANDOM", "SEQUENTIAL", "DONTFORK", "DONTDUMP", "HUGEPAGE", "NOHUGEPAGE"]:
        regions.append(mmap.mmap(-1, 4 * PAGE, mmap.MAP_PRIVATE))
        regions[-1].madvise(getattr(mmap, f"MADV_{advice}"))
    regions[0].madvise(18)  # MADV_WIPEONFORK
    for flags in 0x4000, 0x2000, 0x100, mmap.MAP_STACK:  # NORESERVE, LOCKED and GROWSDOWN
        regions.append(mmap.mmap(-1, 4 * PAGE, mmap.MAP_PRIVATE | flags))
    for region in regions:
        region[:5] = b"value"
    yield
    assert wait_for_status(fork_child(lambda: regions[0][0])) == 0


def case_large_mappings() -> Case:
    regions = create_large_regions()
    regions[0].madvise(mmap.MADV_DONTDUMP)
    yield
    assert all(region[:] == b"x" * len(region) for region in regions)


def create_large_regions() -> list[mmap.mmap]:
    """The pause reads the flags of such mappings from their first page alone."""
    regions = [mmap.mmap(-1, 6 << 20, mmap.MAP_PRIVATE) for _ in range(3)]
    for region, advice in zip(regions, ["RANDOM", "SEQUENTIAL", "NOHUGEPAGE"], strict=True):
        region.madvise(getattr(mmap, f"MADV_{advice}"))
        region[:] = b"x" * len(region)
    return regions


def change_large_regions(regions: list[mmap.mmap], step: int) -> None:
    for index, region in enumerate(regions, step):
        region.madvise([mmap.MADV_RANDOM, mmap.MADV_SEQUENTIAL, mmap.MADV_NORMAL][index % 3])
        region.madvise([mmap.MADV_DONTDUMP, mmap.MADV_DODUMP][index % 2])
        for page_index in range(3):
            region[page_index * PAGE] = index


def describe_large_regions(regions: list[mmap.mmap]) -> list[object]:
    with open("/proc/self/smaps") as file:
        records = [record.split("\n") for record in file.read().split("\nSize:")]
    flags = [lines[-2].replace(" uw", "") for lines in records if lines[0].strip() == "6144 kB"]
    assert len(flags) == len(regions), flags
    return [*flags, *(region[: 3 * PAGE : PAGE] for region in regions)]


PolledConnections = tuple[select.epoll, list[socket.socket]]


def create_polled_connections() -> PolledConnections:
    poller, connections = select.epoll(), [globals()["control_connection"]]
    with socket.create_server(("127.0.0.1", 0)) as server:
        for _ in range(75):
            connections += [socket.create_connection(server.getsockname()), server.accept()[0]]
    for connection in connections:
        poller.register(connection, select.EPOLLIN)
    return poller, connections


def change_polled_connections(subject: PolledConnections, step: int) -> None:
    poller, connections = subject
    poller.modify(connections[step], select.EPOLLPRI)
    connections[0].setsockopt(socket.SOL_TCP, socket.TCP_KEEPCNT, step + 20)


def describe_polled_connections(subject: PolledConnections) -> list[object]:
    poller, connections = subject
    with open(f"/proc/self/fdinfo/{poller.fileno()}") as file:
        interests = sorted(line.split()[:4] for line in file if line.startswith("tfd:"))
    return [interests, connections[0].getsockopt(socket.SOL_TCP, socket.TCP_KEEPCNT)]


def case_pages_without_access() -> Case:
    libc.mmap.restype = ctypes.c_void_p
    with open(sys.executable, "rb") as file:
        addresses = [libc.mmap(None, 2 * PAGE, 3, flags, file.fileno(), 0) for flags in (0x22, 2)]
    for address in addresses:
        ctypes.memmove(address + PAGE, b"hidden", 6)
        libc.mprotect(ctypes.c_void_p(address), 2 * PAGE, 0)
    yield
    for address in addresses:
        libc.mprotect(ctypes.c_void_p(address), 2 * PAGE, 1)
        assert ctypes.string_at(address + PAGE, 6) == b"hidden"


def case_process_attributes() -> Case:
    os.umask(0o123)
    os.chdir("/usr")
    resource.setrlimit(resource.RLIMIT_NOFILE, (300, 400))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    # KEEPCAPS, TIMERSLACK, CHILD_SUBREAPER and THP_DISABLE.
    for option, value in (8, 1), (29, 12345), (36, 1), (41, 1):
        assert libc.prctl(option, value, 0, 0, 0) == 0
    assert libc.syscall(324, 16, 0, 0) == 0  # MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED
    for name, text in ("oom_score_adj", "777"), ("coredump_filter", "0x7"):
        with open(f"/proc/self/{name}", "w") as file:
            file.write(text)
    yield
    assert libc.syscall(324, 8, 0, 0) == 0


def case_thread_attributes() -> Case:
    is_configured, may_exit = threading.Event(), threading.Event()

    def run_worker() -> int:
        libc.prctl(15, b"worker\xff")
        libc.personality(0x0040000)
        libc.syscall(251, 1, 0, 3 << 13)  # The idle I/O class.
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        os.nice(3)
        is_configured.set()
        may_exit.wait()
        return libc.syscall(252, 1, 0)

    join = start_thread(run_worker)
    is_configured.wait()
    yield
    may_exit.set()
    assert join() == 3 << 13


def case_credentials() -> Case:
    def change_user() -> int:
        if os.geteuid() == 0:
            os.setgroups([5, 6])
            os.setresgid(7, 8, 9)
            os.setresuid(10, 11, 12)
        libc.prctl(1, signal.SIGTERM)
        os.write(ready_writer, b"!")
        os.read(reader, 1)
        death_signal = ctypes.c_int()
        libc.prctl(2, ctypes.byref(death_signal))
        return death_signal.value

    (reader, writer), (ready_reader, ready_writer) = os.pipe(), os.pipe()
    pid = fork_child(change_user)
    os.read(ready_reader, 1)
    yield
    os.write(writer, b"!")
    assert wait_for_status(pid) == signal.SIGTERM


def case_signals() -> Case:
    import faulthandler

    faulthandler.enable()  # It installs an alternate stack.
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    numbers = [signal.SIGUSR1, signal.SIGRTMIN + 1]
    signal.pthread_sigmask(signal.SIG_BLOCK, numbers)
    signal.pthread_kill(threading.get_ident(), signal.SIGUSR1)
    for value in 7, 8:
        libc.sigqueue(os.getpid(), signal.SIGRTMIN + 1, ctypes.c_long(value))
    descriptor = libc.syscall(
        289, -1, struct.pack("Q", sum(1 << number - 1 for number in numbers)), 8, 0
    )
    yield
    received = [struct.unpack_from("I40xi", os.read(descriptor, 128)) for _ in range(3)]
    assert received == [(numbers[0], 0), (numbers[1], 7), (numbers[1], 8)], received


def case_timers() -> Case:
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
    timer_id, setting = ctypes.c_int(), (ctypes.c_long * 4)(5, 0, 1000, 0)
    event = struct.pack("qiii44x", 99, signal.SIGUSR2, 4, threading.get_native_id())
    for _ in range(3):
        assert libc.syscall(222, time.CLOCK_MONOTONIC, event, ctypes.byref(timer_id)) == 0
    libc.syscall(226, 1)
    armed, expired = libc.timerfd_create(time.CLOCK_BOOTTIME, 0), libc.timerfd_create(0, 0)
    start = time.monotonic()
    signal.setitimer(signal.ITIMER_REAL, 1000, 5)
    libc.syscall(223, timer_id, 0, setting, None)
    libc.timerfd_settime(armed, 0, setting, None)
    end = time.monotonic()
    libc.timerfd_settime(expired, 0, (ctypes.c_long * 4)(0, 0, 0, 1), None)
    select.select([expired], [], [])
    yield
    before = time.monotonic()
    remaining = [signal.getitimer(signal.ITIMER_REAL)[0]]
    for query in (
        lambda: libc.syscall(224, timer_id, setting),
        lambda: libc.timerfd_gettime(armed, setting),
    ):
        assert query() == 0
        remaining.append(setting[2] + setting[3] / 1e9)
    after = time.monotonic()
    # A move may delay a timer by the time that it takes to read and to set it, but by no more.
    assert all(start - after < value - 1000 < end - before + 1 for value in remaining), remaining
    assert min(remaining) < 1000
    assert os.read(expired, 8) == struct.pack("Q", 1)


def case_blocked_calls() -> Case:
    reader, writer = os.pipe()
    poller = select.epoll()
    poller.register(reader, select.EPOLLIN)
    buffer, word = ctypes.create_string_buffer(128), ctypes.c_int()
    timeout = (ctypes.c_long * 2)(1000, 0)
    # Python would hide EINTR, so these call the C library.
    joins = [
        start_thread(lambda: libc.epoll_wait(poller.fileno(), buffer, 1, -1)),
        start_thread(lambda: libc.poll((ctypes.c_int * 2)(reader, 1), 1, -1)),
        start_thread(lambda: libc.poll((ctypes.c_int * 2)(reader, 1), 1, 1_000_000)),
        start_thread(lambda: libc.syscall(202, ctypes.byref(word), 128, 0, timeout) + 1),
    ]
    yield
    os.write(writer, b"!")
    # The thread may not have restarted its wait yet.
    while libc.syscall(202, ctypes.byref(word), 129, 1) != 1:
        time.sleep(0.001)
    assert [join() for join in joins] == [1] * len(joins)


def case_pipes_and_event_descriptors() -> Case:
    (reader, writer), (lone_reader, closed_writer) = os.pipe(), os.pipe2(os.O_NONBLOCK)
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 1 << 18)
    content = os.urandom(200_000)
    os.write(writer, content)
    os.write(closed_writer, b"last")
    os.close(closed_writer)
    second_reader = os.open(f"/proc/self/fd/{reader}", os.O_RDONLY | os.O_NONBLOCK)
    semaphore = os.eventfd(2, os.EFD_SEMAPHORE | os.EFD_NONBLOCK)
    libc.inotify_init1(0)
    yield
    assert os.read(reader, 5) + os.read(second_reader, 1 << 18) == content
    assert [os.read(lone_reader, 9) for _ in range(2)] == [b"last", b""]
    assert [os.eventfd_read(semaphore) for _ in range(2)] == [1, 1]


def case_open_files() -> Case:
    first, separate = (os.open(sys.executable, os.O_RDONLY) for _ in range(2))
    os.lseek(first, 100, os.SEEK_SET)
    os.dup2(first, 200, inheritable=True)
    for path, flags in ("/usr", os.O_DIRECTORY), ("/etc", os.O_PATH), ("/dev/null", os.O_RDWR):
        os.open(path, flags)
    status = os.open("/proc/self/status", os.O_RDONLY)
    yield
    os.read(200, 1)
    assert [os.lseek(fd, 0, os.SEEK_CUR) for fd in (first, separate)] == [101, 0]
    assert b"\nPid:\t2\n" in os.read(status, PAGE)


def case_all_descriptors_in_use() -> Case:
    resource.setrlimit(resource.RLIMIT_NOFILE, (20, 20))
    expect_errno(errno.EMFILE, lambda: [os.eventfd(1) for _ in range(20)])
    yield
    assert os.eventfd_read(19) == 1


def case_files_and_locks() -> Case:
    names = "flock", "posix", "description"
    files = [os.open(name, os.O_RDWR | os.O_CREAT | os.O_APPEND) for name in names]
    os.write(files[1], bytes(PAGE))
    mapping = mmap.mmap(files[1], PAGE)
    mapping[:6] = b"mapped"
    fcntl.flock(files[0], fcntl.LOCK_EX)
    fcntl.lockf(files[1], fcntl.LOCK_EX, 10, 5)
    fcntl.lockf(files[1], fcntl.LOCK_SH, 0, 100)
    fcntl.fcntl(files[2], fcntl.F_OFD_SETLK, struct.pack("4q", fcntl.F_WRLCK, 0, 0, 0))
    yield

    def take_locks() -> None:
        others = [os.open(name, os.O_RDWR) for name in names]
        expect_errno(errno.EAGAIN, lambda: fcntl.flock(others[0], fcntl.LOCK_SH | fcntl.LOCK_NB))
        shared = fcntl.LOCK_SH | fcntl.LOCK_NB
        expect_errno(errno.EAGAIN, lambda: fcntl.lockf(others[1], shared, 1, 14))
        expect_errno(errno.EAGAIN, lambda: fcntl.lockf(others[2], shared))
        fcntl.lockf(others[1], fcntl.LOCK_EX | fcntl.LOCK_NB, 85, 15)

    assert wait_for_status(fork_child(take_locks)) == 0
    mapping[0] = ord("M")
    assert os.pread(files[1], 6, 0) == b"Mapped"


def case_closed_and_in_memory_sqlite_databases() -> Case:
    import sqlite3

    memory, stored = sqlite3.connect(":memory:"), sqlite3.connect("data.db")
    stored.executescript("pragma journal_mode=wal; create table t(v); insert into t values(7)")
    stored.backup(memory)
    stored.close()
    yield
    for database in memory, sqlite3.connect("data.db"):
        database.executescript("insert into t values(8)")
        assert database.execute("select v from t").fetchall() == [(7,), (8,)]


def list_identities(directory: str, fds: list[int]) -> list[object]:
    """Ask in every way: through the C library's wrappers, and with raw system calls."""
    results: list[object] = []
    for entry in sorted(os.scandir(directory), key=lambda it: it.name):
        path, status = entry.path.encode(), os.lstat(entry.path)
        raw, wrapped, extended = ((ctypes.c_uint64 * 32)() for _ in range(3))
        assert libc.syscall(6, path, raw) == 0
        assert libc.statx(-100, path, 0x100, 0x7FF, wrapped) == 0
        assert libc.syscall(332, -100, path, 0x100, 0x7FF, extended) == 0
        answers = {(status.st_dev, status.st_ino), (raw[0], raw[1]), (raw[0], entry.inode())}
        answers |= {
            (os.makedev(it[17] & 0xFFFFFFFF, it[17] >> 32), it[4]) for it in (wrapped, extended)
        }
        assert len(answers) == 1, answers
        results.append((entry.name, answers))
    return [*results, *(os.fstat(fd)[1:3] for fd in fds), os.stat(directory)[1:3]]


def case_file_identities() -> Case:
    os.mkdir("directory")
    os.symlink("directory", "link")
    fds = [os.open(name, os.O_RDWR | os.O_CREAT) for name in ("open", "deleted")]
    os.link("open", "second name")
    os.unlink("deleted")
    expected = list_identities(".", fds)
    yield
    assert list_identities(".", fds) == expected
    assert subprocess.check_output(["stat", "-c%d %i", "open"]).split() == [
        b"%d" % number for number in (os.fstat(fds[0]).st_dev, os.fstat(fds[0]).st_ino)
    ]
    # On one machine, new files get the numbers that the source's files had.
    for index in range(50):
        os.mkdir(f"new {index}")
    statuses = [*map(os.lstat, os.listdir()), os.stat(".")]
    assert {it.st_dev for it in statuses} == {statuses[-1].st_dev}
    assert len({it.st_ino for it in statuses}) == len(statuses) - 1  # One file has two names.


def case_open_sqlite_databases() -> Case:
    import sqlite3

    def connect(name: str) -> sqlite3.Connection:
        return sqlite3.connect(name, timeout=0, isolation_level=None)

    connections = {mode: connect(mode) for mode in ("wal", "delete")}
    for mode, first in connections.items():
        first.executescript(f"pragma journal_mode={mode}; create table t(v)")
        first.executescript("begin immediate; insert into t values(1)")
    yield
    for mode, first in connections.items():
        second = connect(mode)
        with contextlib.suppress(sqlite3.OperationalError):  # The database is locked.
            second.execute("insert into t values(0)")
        first.execute("commit")
        second.execute("insert into t values(2)")
        second.close()
        first.execute("insert into t values(3)")
        assert connect(mode).execute("select v from t").fetchall() == [(1,), (2,), (3,)]


def case_epoll_modes() -> Case:
    outer, inner = select.epoll(), select.epoll()
    (fired, closed), (armed, peer) = socket.socketpair(), socket.socketpair()
    closed.close()
    inner.register(fired, select.EPOLLIN | select.EPOLLONESHOT)
    assert inner.poll(0)
    inner.register(armed, select.EPOLLIN | select.EPOLLET)
    inner.register(event := os.eventfd(1), select.EPOLLIN | select.EPOLLONESHOT)
    outer.register(inner, select.EPOLLIN)
    peer.send(b"!")
    yield
    assert outer.poll(0)
    assert (events := sorted(inner.poll(0))) == sorted([(armed.fileno(), 1), (event, 1)]), events
    assert not inner.poll(0)


def case_socket_options() -> Case:
    sockets = [
        *connect_pair(),
        socket.socket(socket.AF_INET6),
        socket.socket(type=socket.SOCK_DGRAM),
    ]
    values = {
        socket.SOL_SOCKET: {
            2: 1,
            6: 1,
            7: 30_000,
            8: 40_000,
            9: 1,
            10: 1,
            12: 3,
            15: 1,
            18: 2,
            29: 1,
        },
        socket.SOL_TCP: {1: 1, 3: 1, 4: 11, 5: 12, 6: 13, 7: 3, 8: 9, 9: 4, 18: 900, 25: 5000},
        socket.SOL_IP: {1: 0x10, 2: 33, 8: 1, 10: 0, 11: 1, 15: 1, 33: 4},
        socket.IPPROTO_IPV6: {16: 44, 26: 1, 49: 1, 67: 0x20},
    }
    for each in sockets:
        each.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("2i", 1, 7))
        for level, options in values.items():
            for name, value in options.items():
                libc.setsockopt(each.fileno(), level, name, struct.pack("i", value), 4)
    sockets[0].setsockopt(socket.SOL_TCP, socket.TCP_CONGESTION, b"reno")
    sockets[2].bind(("::", 7001))
    fcntl.fcntl(sockets[3], fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(sockets[3], fcntl.F_SETFL, os.O_ASYNC)
    yield


def case_local_tcp_connections() -> Case:
    (left, right), (finished, open_end) = connect_pair(), connect_pair(socket.AF_INET6, "::1")
    (survivor, closed), (victim, aborted) = connect_pair(), connect_pair()
    for each in left, right, finished, closed, aborted:
        each.send(b"unread")
    finished.shutdown(socket.SHUT_WR)
    aborted.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("2i", 1, 0))
    closed.close()
    aborted.close()
    yield
    assert [each.recv(9) for each in (left, right, open_end, survivor, victim)] == [b"unread"] * 5
    assert open_end.recv(9) == survivor.recv(9) == b""
    expect_errno(errno.ECONNRESET, lambda: victim.recv(9))
    open_end.send(b"reply")
    assert finished.recv(9) == b"reply"


def case_udp_sockets() -> Case:
    receiver, sender = (
        socket.socket(socket.AF_INET6, socket.SOCK_DGRAM),
        socket.socket(type=socket.SOCK_DGRAM),
    )
    receiver.bind(("::", 7002))
    sender.connect(("127.0.0.1", 7002))
    for payload in b"first", b"x" * 5000:
        sender.send(payload)
    receiver.sendto(b"own", ("::1", 7002))
    yield
    source = ("::ffff:127.0.0.1", sender.getsockname()[1], 0, 0)
    expected = [(b"first", source), (b"x" * 5000, source), (b"own", ("::1", 7002, 0, 0))]
    assert [receiver.recvfrom(9000, socket.MSG_DONTWAIT) for _ in expected] == expected


def case_empty_udp_datagrams() -> Case:
    receiver, sender = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
    receiver.bind(("127.0.0.1", 7003))
    payloads = [b"", b"middle", b"", b""]
    for payload in payloads:
        sender.sendto(payload, ("127.0.0.1", 7003))
    # A peek with an offset skips an empty datagram that any earlier peek has returned.
    assert receiver.recv(9, socket.MSG_PEEK) == b""
    yield
    assert [receiver.recv(9, socket.MSG_DONTWAIT) for _ in payloads] == payloads
    expect_errno(errno.EAGAIN, lambda: receiver.recv(9, socket.MSG_DONTWAIT))


def case_unix_sockets() -> Case:
    kinds = socket.SOCK_STREAM, socket.SOCK_DGRAM, socket.SOCK_SEQPACKET
    pairs = [socket.socketpair(type=kind) for kind in kinds]
    for left, _ in pairs:
        left.send(b"a")
        left.send(b"bc")
    pairs[0][0].shutdown(socket.SHUT_WR)
    pairs[2][0].close()
    listeners = [
        socket.create_server(name, family=socket.AF_UNIX, backlog=7)
        for name in ("\0abstract", "control.sock")
    ]
    os.chmod("control.sock", 0o640)
    yield
    expected = [[b"abc", b""], [b"a", b"bc"], [b"a", b"bc"]]
    assert [[right.recv(9), right.recv(9)] for _, right in pairs] == expected
    assert os.stat("control.sock").st_mode & 0o777 == 0o640
    for each in listeners:
        with socket.socket(socket.AF_UNIX) as client:
            client.connect(each.getsockname())
            each.accept()[0].close()


def case_process_tree() -> Case:
    shared, file = mmap.mmap(-1, PAGE), os.open(sys.executable, os.O_RDONLY)
    reader, writer = os.pipe()

    def run_worker() -> int:
        os.read(reader, 1)
        os.read(file, 10)
        shared[1] = shared[0] + 1
        return 3

    shared[0] = 41
    pid = fork_child(lambda: wait_for_status(fork_child(run_worker)))
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    session_leader = subprocess.Popen(["sh", "-c", "cat | cat"], start_new_session=True, **options)  # type: ignore[call-overload]
    group_leader = subprocess.Popen(["cat"], process_group=0, **options)  # type: ignore[call-overload]
    pidfd = os.pidfd_open(group_leader.pid)
    yield
    os.write(writer, b"!")
    assert (wait_for_status(pid), shared[1], os.lseek(file, 0, os.SEEK_CUR)) == (3, 42, 10)
    assert session_leader.communicate(b"echo")[0] == b"echo"
    signal.pidfd_send_signal(pidfd, signal.SIGTERM)
    assert group_leader.wait() == -signal.SIGTERM


def case_zombies_and_orphans() -> Case:
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
    zombies = [fork_child(lambda: 5), fork_child(lambda: os.kill(os.getpid(), signal.SIGTERM))]
    near, far = socket.socketpair()

    def start_daemon(has_own_session: bool) -> None:
        if has_own_session:
            os.setsid()
        fork_child(lambda: far.sendall(far.recv(1)))

    for has_own_session in False, True:
        wait_for_status(fork_child(lambda: start_daemon(has_own_session)))  # noqa: B023
    for pid in zombies:
        os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
    signal.sigwait([signal.SIGCHLD])
    yield
    assert [wait_for_status(pid) for pid in zombies] == [5, -signal.SIGTERM]
    near.send(b"!!")
    assert near.recv(2, socket.MSG_WAITALL) == b"!!"
