"""Blocking calls that stops must not end. Each case checks the results that Linux gives."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import select
import signal
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

libc = ctypes.CDLL(None, use_errno=True)
Case = Iterator[None]
CONTENT_LENGTH = 4 << 20
CALL_TIMEOUT_S = 2
# The number of further threads in the process of each call.
IDLE_THREAD_COUNT = 0
# The numbers of `poll` and `epoll_wait`, and of the reads and writes in which the cases block.
BLOCKING_CALLS = (
    "0",
    "1",
    "7",
    "20",
    "40",
    "43",
    "44",
    "45",
    "46",
    "47",
    "232",
    "275",
    "299",
    "307",
)


class Call:
    """Runs `function` in a process whose only descriptors are `files`, or else in a thread.

    Its result is a negated `errno` if a C function has failed.
    """

    def __init__(self, function: Callable[[], int], *files: int | socket.socket) -> None:
        self.function, self.shared_state = function, create_shared_buffer(24)
        CALLS.append(self)
        if not files:
            thread = threading.Thread(target=self.run, daemon=True)
            thread.start()
            self.pid, self.tid = os.getpid(), thread.native_id
        elif pid := os.fork():
            self.pid = self.tid = pid
        else:
            kept_fds = [it if isinstance(it, int) else it.fileno() for it in files]
            for fd in set(range(3, 256)).difference(kept_fds):
                libc.close(fd)
            for _ in range(IDLE_THREAD_COUNT):
                threading.Thread(target=threading.Event().wait, daemon=True).start()
            self.run()
            os._exit(0)

    def run(self) -> None:
        start_time = time.monotonic()
        try:
            result = self.function()
        except OSError as error:
            result = -(error.errno or 0)
        else:
            result = -ctypes.get_errno() if result == -1 else result
        self.shared_state[8:] = struct.pack("qd", result, time.monotonic() - start_time)
        self.shared_state[0] = 1

    def is_alive(self) -> bool:
        return not self.shared_state[0]

    def get_outcome(self) -> tuple[int, float]:
        """Wait for the call's end, and return its result and its duration in seconds."""
        while self.is_alive():
            time.sleep(0.001)
        return struct.unpack("qd", self.shared_state[8:])

    def get_result(self) -> int:
        return self.get_outcome()[0]

    def is_blocked_or_finished(self) -> bool:
        with contextlib.suppress(OSError):
            task = Path(f"/proc/{self.pid}/task/{self.tid}")
            call = (task / "syscall").read_text()
            if call.split()[0] in BLOCKING_CALLS and "State:\tS" in (task / "status").read_text():
                return True
        return not self.is_alive()


CALLS: list[Call] = []


def create_shared_buffer(length: int) -> memoryview:
    return memoryview(mmap.mmap(-1, length))


def wait_for_calls() -> None:
    while not all(call.is_blocked_or_finished() for call in CALLS):
        time.sleep(0.001)


def signal_calls(number: int) -> None:
    for call in CALLS:
        libc.tgkill(call.pid, call.tid, number)
    wait_for_calls()


def create_tcp_pair() -> tuple[socket.socket, socket.socket]:
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        client = socket.create_connection(server.getsockname())
        client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
        return server.accept()[0], client


def list_stream_pairs() -> list[tuple[int, int]]:
    pairs = create_tcp_pair(), socket.socketpair()
    return [(reader.detach(), writer.detach()) for reader, writer in pairs]


def read_exactly(fd: int, length: int) -> bytes:
    content = bytearray()
    while len(content) < length and (part := os.read(fd, length - len(content))):
        content += part
    return bytes(content)


def check_output(pairs: list[tuple[int, int]], send: Callable[[int, bytes], int]) -> Case:
    content = os.urandom(CONTENT_LENGTH)

    calls = [Call(lambda fd=fd: send(fd, content), fd) for _, fd in pairs]  # type: ignore[misc]
    for _, writer in pairs:
        os.close(writer)
    yield
    starts = [read_exactly(reader, CONTENT_LENGTH // 2) for reader, _ in pairs]
    yield
    for call, start, (reader, _) in zip(calls, starts, pairs, strict=True):
        received = start + read_exactly(reader, CONTENT_LENGTH)
        assert call.get_result() == CONTENT_LENGTH, call.get_result()
        assert received == content


def split_content(content: bytes) -> list[bytes]:
    return [content[:1000], b"", content[1000 : 3 << 20], content[3 << 20 :]]


def blocked_write() -> Case:
    return check_output([os.pipe(), *list_stream_pairs()], os.write)


def blocked_writev() -> Case:
    pairs = [os.pipe(), *list_stream_pairs()]
    return check_output(pairs, lambda fd, content: os.writev(fd, split_content(content)))


def blocked_send() -> Case:
    return check_output(list_stream_pairs(), lambda fd, data: libc.send(fd, data, len(data), 0))


def blocked_sendmsg() -> Case:
    def send(fd: int, content: bytes) -> int:
        with socket.socket(fileno=os.dup(fd)) as sender:
            return sender.sendmsg(split_content(content))

    return check_output(list_stream_pairs(), send)


def blocked_sendfile() -> Case:
    def send(fd: int, content: bytes, offset: int | None) -> int:
        file = os.memfd_create("content")
        os.pwrite(file, content, 0)
        return os.sendfile(fd, file, offset, 2 * len(content))

    yield from check_output(list_stream_pairs(), lambda fd, content: send(fd, content, 0))
    yield from check_output(list_stream_pairs(), lambda fd, content: send(fd, content, None))


def blocked_splice() -> Case:
    (reader, writer), (receiver, sender) = os.pipe(), create_tcp_pair()
    content = os.urandom(libc.fcntl(writer, 1031, 1 << 20))  # F_SETPIPE_SZ
    os.write(writer, content)
    # The call ends with the pipe's content, although it may transfer more.
    call = Call(lambda: os.splice(reader, sender.fileno(), 2 * len(content)), reader, sender)
    yield
    receiver.settimeout(60)
    assert receiver.makefile("rb").read(len(content)) == content
    assert call.get_result() == len(content), call.get_result()


def blocked_receive_of_all_bytes() -> Case:
    pairs = [create_tcp_pair(), socket.socketpair(), create_tcp_pair(), create_tcp_pair()]
    buffers = [create_shared_buffer(9) for _ in pairs]
    vector = [buffers[2][:4], buffers[2][4:]]
    pairs[3][0].setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 9)
    pairs[3][1].send(b"abc")
    calls = [
        Call(lambda: pairs[0][0].recv_into(buffers[0], 9, socket.MSG_WAITALL), pairs[0][0]),
        Call(lambda: pairs[1][0].recv_into(buffers[1], 9, socket.MSG_WAITALL), pairs[1][0]),
        Call(lambda: pairs[2][0].recvmsg_into(vector, 0, socket.MSG_WAITALL)[0], pairs[2][0]),
        Call(lambda: pairs[3][0].recv_into(buffers[3]), pairs[3][0]),
    ]
    for part in b"abc", b"def":
        for _, sender in pairs[:3]:
            sender.send(part)
        yield
    for _, sender in pairs:
        sender.send(b"defghi" if sender is pairs[3][1] else b"ghi")
        sender.close()
    assert [call.get_result() for call in calls] == [9] * len(calls)
    assert buffers == [b"abcdefghi"] * len(calls), buffers


def blocked_peek_of_all_bytes() -> Case:
    receiver, sender = create_tcp_pair()
    sender.send(b"abc")
    call = Call(lambda: len(receiver.recv(6, socket.MSG_WAITALL | socket.MSG_PEEK)), receiver)
    yield
    sender.send(b"def")
    assert call.get_result() == 6, call.get_result()
    assert receiver.recv(9) == b"abcdef"


def blocked_calls_before_a_close() -> Case:
    """A call returns its count, and only the next one reports the reset or the end."""
    pairs = [create_tcp_pair() for _ in range(3)]
    (reset_input, _), (finished_input, _), (reset_output, _) = pairs
    for _, peer in pairs[:2]:
        peer.send(b"abc")
    calls = [
        Call(lambda: len(reset_input.recv(9, socket.MSG_WAITALL)), reset_input),
        Call(lambda: len(finished_input.recv(9, socket.MSG_WAITALL)), finished_input),
        Call(lambda: reset_output.send(bytes(4 * CONTENT_LENGTH)), reset_output),
    ]
    yield
    assert all(call.is_alive() for call in calls)
    pairs[0][1].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("2i", 1, 0))
    for _, peer in pairs:
        peer.close()
    assert [call.get_result() for call in calls[:2]] == [3, 3]
    assert 0 < calls[2].get_result() < 4 * CONTENT_LENGTH
    errors = [own.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) for own, _ in pairs]
    assert errors == [errno.ECONNRESET, 0, errno.ECONNRESET], errors


def blocked_output_before_a_broken_pipe() -> Case:
    """Each attempt to transfer the rest raises `SIGPIPE`, which Python ignores."""
    (reader, writer), (receiver, sender) = os.pipe(), socket.socketpair()
    file = os.memfd_create("content")
    os.pwrite(file, bytes(CONTENT_LENGTH), 0)
    calls = [
        Call(lambda: os.write(writer, bytes(CONTENT_LENGTH)), writer),
        Call(lambda: os.sendfile(sender.fileno(), file, 0, CONTENT_LENGTH), sender, file),
    ]
    yield
    assert all(call.is_alive() for call in calls)
    os.close(reader)
    sender.shutdown(socket.SHUT_WR)
    read_exactly(receiver.fileno(), CONTENT_LENGTH)
    results = [call.get_result() for call in calls]
    assert all(0 < result < CONTENT_LENGTH for result in results), results


def transfer_messages(
    function: Callable[..., int], fd: int, buffer: ctypes.Array[ctypes.c_char]
) -> int:
    """Give `sendmmsg` or `recvmmsg` one message for each byte of `buffer`."""
    vectors = [(ctypes.c_long * 2)(ctypes.addressof(buffer) + it, 1) for it in range(len(buffer))]
    headers = b"".join(struct.pack("16xPq32x", ctypes.addressof(it), 1) for it in vectors)
    return function(fd, ctypes.create_string_buffer(headers), len(buffer), 0, None)


def blocked_messages() -> Case:
    outgoing, incoming = (socket.socketpair(type=socket.SOCK_SEQPACKET) for _ in range(2))
    content, buffer = os.urandom(1000), (ctypes.c_char * 3).from_buffer(create_shared_buffer(3))
    output = ctypes.create_string_buffer(content, len(content))
    calls = [
        Call(lambda: transfer_messages(libc.sendmmsg, outgoing[0].fileno(), output), outgoing[0]),
        Call(lambda: transfer_messages(libc.recvmmsg, incoming[0].fileno(), buffer), incoming[0]),
    ]
    for message in b"a", b"b":
        incoming[1].send(message)
        yield
    assert all(call.is_alive() for call in calls)
    incoming[1].send(b"c")
    assert b"".join(outgoing[1].recv(9) for _ in content) == content
    assert [call.get_result() for call in calls] == [len(content), 3]
    assert buffer.raw == b"abc"


def set_timeouts(sock: socket.socket, timeout_s: int) -> int:
    for option in socket.SO_RCVTIMEO, socket.SO_SNDTIMEO:
        sock.setsockopt(socket.SOL_SOCKET, option, struct.pack("2q", timeout_s, 0))
    return sock.fileno()


def blocked_write_with_a_timeout() -> Case:
    pairs = list_stream_pairs()
    for _, writer in pairs:
        with socket.socket(fileno=os.dup(writer)) as sock:
            set_timeouts(sock, 1000)
    return check_output(pairs, os.write)


def case_receive_with_a_timeout() -> Case:
    (receiver, sender), buffer = socket.socketpair(), ctypes.create_string_buffer(1)
    call = Call(lambda: libc.recv(set_timeouts(receiver, 1000), buffer, 1, 0))
    # From its first interruption on, the call has the entry of a `poll` below its stack pointer.
    wait_for_calls()
    signal_calls(signal.SIGWINCH)
    yield
    sender.send(b"!")
    assert call.get_result() == 1, call.get_result()


def is_readable(fd: int | socket.socket) -> bool:
    return bool(select.select([fd], [], [], 0)[0])


def blocked_write_on_a_reused_descriptor() -> Case:
    (receiver, sender), (other_receiver, other_sender) = create_tcp_pair(), create_tcp_pair()
    call = Call(lambda: os.write(sender.fileno(), bytes(CONTENT_LENGTH)))
    wait_for_calls()
    original = sender.dup()
    os.dup2(other_sender.fileno(), sender.fileno())
    yield
    assert not is_readable(other_receiver)
    original.close()
    assert len(read_exactly(receiver.fileno(), CONTENT_LENGTH)) == call.get_result()


def blocked_receive_on_a_reused_descriptor() -> Case:
    (receiver, sender), (other_receiver, other_sender) = socket.socketpair(), socket.socketpair()
    sender.send(b"abc"), other_sender.send(b"other")
    call = Call(lambda: len(receiver.recv(8, socket.MSG_WAITALL)))
    wait_for_calls()
    os.dup2(other_receiver.fileno(), receiver.fileno())
    yield
    assert call.get_result() == 3, call.get_result()
    assert other_receiver.recv(9) == b"other"


def blocked_write_after_the_exit_of_the_closing_thread() -> Case:
    (reader, writer), (other_reader, other_writer) = os.pipe(), os.pipe()

    def reuse_descriptor() -> None:
        select.select([reader], [], [])
        os.dup2(other_writer, writer)

    def write_content() -> int:
        threading.Thread(target=reuse_descriptor).start()
        return os.write(writer, bytes(CONTENT_LENGTH))

    call = Call(write_content, reader, writer, other_writer)
    select.select([reader], [], [])
    while len(os.listdir(f"/proc/{call.pid}/task")) > 1:
        time.sleep(0.001)
    yield
    assert not is_readable(other_reader)
    assert call.get_result() == libc.fcntl(writer, 1032)  # F_GETPIPE_SZ


def blocked_timeout_before_a_reuse_of_its_descriptor() -> Case:
    """The engine's `poll` must not lead the call to the new socket."""
    (receiver, sender), (other_receiver, other_sender) = socket.socketpair(), socket.socketpair()
    buffer = ctypes.create_string_buffer(9)
    call = Call(lambda: libc.recv(set_timeouts(receiver, 1000), buffer, 9, 0))
    yield
    while not Path(f"/proc/self/task/{call.tid}/syscall").read_text().startswith("7 "):
        time.sleep(0.001)
    other_sender.send(b"other")
    # The thread may still be at the entry of the `poll`, which then does not hold the socket.
    with receiver.dup():
        os.dup2(other_receiver.fileno(), receiver.fileno())
        sender.send(b"abc")
        assert call.get_result() == -errno.EBADF, call.get_result()
    assert other_receiver.recv(9) == b"other"


def blocked_read_on_a_replaced_descriptor() -> Case:
    (receiver, _sender), (other_receiver, other_sender) = socket.socketpair(), socket.socketpair()
    call = Call(lambda: len(os.read(receiver.fileno(), 5)))
    wait_for_calls()
    os.dup2(other_receiver.fileno(), receiver.fileno())
    other_sender.send(b"other")
    yield
    assert call.get_result() == -errno.EBADF, call.get_result()
    assert other_receiver.recv(9) == b"other"


def blocked_write_on_a_closed_and_reused_descriptor() -> Case:
    (receiver, sender), (other_receiver, other_sender) = create_tcp_pair(), create_tcp_pair()
    fd, original = os.dup(sender.fileno()), sender
    call = Call(lambda: os.write(fd, bytes(CONTENT_LENGTH)))
    wait_for_calls()
    os.close(fd)
    assert fcntl.fcntl(other_sender, fcntl.F_DUPFD, fd) == fd
    yield
    assert not is_readable(other_receiver)
    original.close()
    assert len(read_exactly(receiver.fileno(), CONTENT_LENGTH)) == call.get_result()


def blocked_timed_wait_for_events() -> Case:
    """It fails, as after `SIGSTOP`."""
    poller, buffer = select.epoll(), ctypes.create_string_buffer(12)
    call = Call(lambda: libc.epoll_wait(poller.fileno(), buffer, 1, 1_000_000))
    yield
    assert call.get_result() == -errno.EINTR, call.get_result()


def write_while_children_exit() -> None:
    """`SIGCHLD` wakes the writer, and a thread that changes its signal mask can dequeue it."""
    (reader, writer), content, is_finished = os.pipe(), bytes(128 << 10), threading.Event()

    def change_signal_mask() -> None:
        masks = [ctypes.create_string_buffer(byte * 128) for byte in (b"\0", b"\2")]
        while not is_finished.is_set():
            for mask in masks:
                libc.pthread_sigmask(signal.SIG_SETMASK, mask, None)

    def read_after_exit(pid: int) -> None:
        select.select([reader], [], [])
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
        read_exactly(reader, len(content))

    for _ in range(3):
        threading.Thread(target=change_signal_mask, daemon=True).start()
    for _ in range(100):
        pid = os.posix_spawnp("sleep", ["sleep", "1000"], os.environ)
        thread = threading.Thread(target=read_after_exit, args=[pid], daemon=True)
        thread.start()
        assert os.write(writer, content) == len(content)
        thread.join()
    is_finished.set()


def wait_for_events_while_children_exit() -> None:
    """The parent thread is running at each exit, so Linux gives it the `SIGCHLD`."""
    poller, buffer = select.epoll(), ctypes.create_string_buffer(12)
    call = Call(lambda: libc.epoll_wait(poller.fileno(), buffer, 1, 1_000_000))
    wait_for_calls()
    for _ in range(20):
        pid = os.posix_spawnp("sleep", ["sleep", "1000"], os.environ)
        os.kill(pid, signal.SIGKILL)
        while os.waitpid(pid, os.WNOHANG)[0] == 0:
            pass
    poller.register(os.eventfd(1), select.EPOLLIN)
    assert call.get_result() == 1, call.get_result()


def write_while_descriptor_is_replaced() -> None:
    """Linux completes each write on the pipe on which it has started."""
    pipes, content, is_finished = [os.pipe(), os.pipe()], bytes(1 << 20), threading.Event()
    for reader, _ in pipes:
        subprocess.Popen(["cat"], stdin=reader, stdout=subprocess.DEVNULL)
    fd = os.dup(pipes[0][1])

    def count_short_writes() -> int:
        return sum(os.write(fd, content) < len(content) for _ in iter(is_finished.is_set, True))

    call = Call(count_short_writes)
    for index in range(300):
        os.dup2(pipes[index % 2][1], fd)
    is_finished.set()
    assert call.get_result() == 0, call.get_result()


def sleep_under_taken_signals() -> Case:
    def run_sleeps(sleep: Callable[[], int]) -> None:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGWINCH])
        for _ in range(2):
            start_time = time.monotonic()
            outcomes.append((sleep(), time.monotonic() - start_time >= CALL_TIMEOUT_S))
            barrier.wait()

    def take_signals() -> None:
        # With one CPU, this thread usually dequeues the signal before the woken one runs.
        for thread in threads:
            path = Path(f"/proc/self/task/{thread.native_id}/syscall")
            while path.read_text().split()[0] not in ("7", "202", "219", "230"):
                time.sleep(0.001)
        for _ in range(3 * len(threads)):
            libc.kill(os.getpid(), signal.SIGWINCH)
            signal.sigtimedwait([signal.SIGWINCH], 0)
            time.sleep(0.002)

    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGWINCH])
    outcomes: list[tuple[int, bool]] = []
    for sleep in (
        lambda: libc.usleep(CALL_TIMEOUT_S * 1_000_000),
        lambda: libc.poll(None, 0, CALL_TIMEOUT_S * 1000),
    ):
        barrier, threads = threading.Barrier(2), [threading.Thread(target=run_sleeps, args=[sleep])]
        threads[0].start()
        os.sched_setscheduler(threads[0].native_id or 0, os.SCHED_BATCH, os.sched_param(0))
        for _ in range(2):
            take_signals()
            yield
            barrier.wait()
    assert outcomes == [(0, True)] * 4, outcomes


def end_calls_with_handler() -> Case:
    signal.signal(signal.SIGUSR1, lambda *_: None)
    pairs, (_, writer) = [create_tcp_pair() for _ in range(2)], os.pipe()
    buffer = ctypes.create_string_buffer(CONTENT_LENGTH)
    pairs[0][1].send(b"abc")
    calls = [
        Call(lambda: libc.recv(pairs[0][0].fileno(), buffer, 9, socket.MSG_WAITALL), pairs[0][0]),
        Call(lambda: libc.recv(set_timeouts(pairs[1][0], 1000), buffer, 9, 0)),
        Call(lambda: libc.write(writer, buffer, CONTENT_LENGTH), writer),
    ]
    yield
    assert all(call.is_alive() for call in calls)
    signal_calls(signal.SIGUSR1)
    results = [call.get_result() for call in calls]
    assert results == [3, -errno.EINTR, libc.fcntl(writer, 1032)], results  # F_GETPIPE_SZ


def start_calls_with_timeouts() -> Case:
    pairs, server = [create_tcp_pair() for _ in range(3)], socket.create_server(("127.0.0.1", 0))
    idle, partial, full = (set_timeouts(own, CALL_TIMEOUT_S) for own, _ in pairs)
    buffer = ctypes.create_string_buffer(4 * CONTENT_LENGTH)
    pairs[1][1].send(b"abc")
    calls = [
        Call(lambda: libc.read(idle, buffer, 9)),
        Call(lambda: libc.accept(set_timeouts(server, CALL_TIMEOUT_S), None, None)),
        Call(lambda: libc.recv(partial, buffer, 9, socket.MSG_WAITALL), partial),
        Call(lambda: libc.write(full, buffer, len(buffer)), full),
    ]
    yield
    *results, written_length = (call.get_result() for call in calls)
    assert results == [-errno.EAGAIN, -errno.EAGAIN, 3], results
    assert 0 < written_length < len(buffer), written_length
    # The kernel counts a socket's timeout in ticks.
    durations_s = [call.get_outcome()[1] for call in calls]
    assert min(durations_s) > CALL_TIMEOUT_S - 0.1, durations_s


def read_random_bytes_under_signals() -> None:
    buffer = (ctypes.c_char * (16 << 20)).from_buffer(create_shared_buffer(16 << 20))
    device = os.open("/dev/urandom", os.O_RDONLY)
    for function, fds in (
        (lambda: libc.syscall(318, buffer, len(buffer), 0), []),  # getrandom
        (lambda: libc.read(device, buffer, len(buffer)), [device]),
    ):
        call = Call(function, *fds)
        while call.is_alive():
            libc.tgkill(call.pid, call.tid, signal.SIGWINCH)
            time.sleep(0.001)
        assert call.get_result() == len(buffer), call.get_result()
        assert bytes(32) not in buffer.raw
