"""System calls of a forwarded server behave as on a host, although the sidecar traces some."""

import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import Cluster, run_dev_cluster, wait_until
from forwarded_server import (
    NOBODY_ID,
    EvaluatingClient,
    build_evaluating_command,
    create_tcp_service,
)

STARTUP = """
import ctypes, errno, select, signal, subprocess, sys, tempfile, time
from pathlib import Path
libc = ctypes.CDLL(None, use_errno=True)
signal.signal(signal.SIGALRM, lambda *_: None)
# Only the thread that unblocks a signal receives it.
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM, signal.SIGWINCH])
def get_error_name(function):
    try:
        function()
    except OSError as error:
        return errno.errorcode[error.errno]
def count_failed_calls():
    # Python installs its handlers without SA_RESTART, and ctypes does not repeat a call.
    results = []
    for _ in range(1000):
        results += [fd := libc.open(b"file", os.O_WRONLY | os.O_CREAT, 0o600), libc.close(fd)]
        results += [libc.rename(b"file", b"renamed"), libc.mkdir(b"d", 0o700), libc.rmdir(b"d")]
        results.append(libc.stat(b"renamed", ctypes.create_string_buffer(256)))
    return results.count(-1)
def run_as_user(user_id, function):
    if (pid := os.fork()) == 0:
        os.setgroups([]), os.setgid(user_id), os.setuid(user_id)
        os._exit(getattr(errno, get_error_name(function) or "", 0))
    return errno.errorcode.get(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))
"""


@pytest.fixture(scope="module")
def directory() -> Iterator[Path]:
    """A directory on the disk of the servers' working directories."""
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o755)
        yield Path(name)


@pytest.fixture(scope="module")
def cluster(directory: Path) -> Iterator[Cluster]:
    options = "--control-nodes=1", "--gateways=1"
    with run_dev_cluster(directory / "cluster", *options) as running_cluster:
        yield running_cluster


def connect_to_new_server(cluster: Cluster, name: str, *options: str) -> EvaluatingClient:
    command = build_evaluating_command(*options, startup=STARTUP)
    return EvaluatingClient(create_tcp_service(cluster, name, command))


def test_signals_do_not_fail_file_calls(cluster: Cluster) -> None:
    with connect_to_new_server(cluster, "signals") as client:
        client.execute("signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGALRM])")
        client.execute("signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)")
        assert client.evaluate("count_failed_calls()") == 0
        cluster.run_command("move", "signals")
        assert client.evaluate("count_failed_calls()") == 0


def test_ignored_signal_does_not_end_a_wait(cluster: Cluster) -> None:
    with connect_to_new_server(cluster, "ignored") as client:
        client.execute("signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGWINCH])")
        script = "sleep 0.1; kill -WINCH $PPID; sleep 0.1; echo"
        client.execute(f"child = subprocess.Popen(['sh', '-c', {script!r}], stdout=-1)")
        client.execute("poller = select.epoll(); poller.register(child.stdout, select.EPOLLIN)")
        events = "ctypes.create_string_buffer(12)"
        assert client.evaluate(f"libc.epoll_wait(poller.fileno(), {events}, 1, -1)") == 1


def test_blocking_write_is_complete_after_an_ignored_signal_and_a_move(cluster: Cluster) -> None:
    script = "import os, sys; sys.exit(os.write(1, bytes(1 << 20)) != 1 << 20)"
    with connect_to_new_server(cluster, "write") as client:
        client.execute(f"child = subprocess.Popen([sys.executable, '-c', {script!r}], stdout=-1)")
        client.execute("select.select([child.stdout], [], []); child.send_signal(signal.SIGURG)")
        cluster.run_command("move", "write")
        assert client.evaluate("len(child.stdout.read()), child.wait()") == (1 << 20, 0)


def test_job_control_stops_and_continues_a_child(cluster: Cluster) -> None:
    with connect_to_new_server(cluster, "jobs") as client:
        client.execute("child = subprocess.Popen(['cat'], stdin=-1, stdout=-1, bufsize=0)")
        client.execute("child.send_signal(signal.SIGSTOP)")
        assert client.evaluate("os.WIFSTOPPED(os.waitpid(child.pid, os.WUNTRACED)[1])")
        client.execute("child.stdin.write(b'text')")
        assert client.evaluate("select.select([child.stdout], [], [], 0.2)[0]") == []
        client.execute("child.send_signal(signal.SIGCONT)")
        assert client.evaluate("child.stdout.read(4)") == b"text"
        cluster.run_command("move", "jobs")


def test_files_are_renamed_and_linked_across_directories(cluster: Cluster, directory: Path) -> None:
    with connect_to_new_server(cluster, "uploads") as client:
        client.execute(f"upload = Path({str(directory)!r}, 'upload'); upload.write_text('text')")
        client.execute("os.link(upload, 'linked'); os.rename(upload, 'renamed')")
        assert client.evaluate("upload.exists(), os.stat('renamed').st_nlink") == (False, 2)
        assert client.evaluate("get_error_name(lambda: os.rename(upload, 'other'))") == "ENOENT"
        assert client.evaluate("get_error_name(lambda: os.rename('renamed', '/dev/shm/x'))") == (
            "EXDEV"
        )
        client.execute("os.rename('linked', upload); upload.unlink()")
        cluster.run_command("move", "uploads")
        assert client.evaluate("Path('renamed').read_text()") == "text"


def test_link_from_a_temporary_file_to_the_working_directory_refuses(
    cluster: Cluster, directory: Path
) -> None:
    with connect_to_new_server(cluster, "links") as client:
        client.execute(f"first = Path({str(directory)!r}, 'first'); first.touch()")
        client.execute("os.link(first, first.with_name('second')); os.link(first, 'linked')")
        result = cluster.run_command("move", "links", check=False)
        assert "/first, which has a hard link" in result.stderr
        client.execute("os.unlink('linked')")
        cluster.run_command("move", "links")
        assert client.evaluate("first.samefile(first.with_name('second'))")


@pytest.mark.parametrize("kind", ["shared", "disposable"])
def test_link_between_the_working_directory_and_a_declared_path_refuses(
    cluster: Cluster, directory: Path, kind: str
) -> None:
    (declared := directory / kind).mkdir()
    (declared / "old").touch()
    with connect_to_new_server(cluster, kind, f"--{kind}-path={declared}") as client:
        client.execute(f"declared = Path({str(declared)!r}); Path('own').touch()")
        for source, destination in ("'own'", "declared / 'new'"), ("declared / 'old'", "'linked'"):
            client.execute(f"os.link({source}, {destination})")
            result = cluster.run_command("move", kind, check=False)
            assert ", which has a hard link outside the working directory" in result.stderr
            client.execute(f"os.unlink({destination})")
        client.execute("os.link('own', 'linked')")
        cluster.run_command("move", kind)
        assert client.evaluate("os.path.samefile('own', 'linked')")


def test_rename_across_mounts_checks_its_last_components(cluster: Cluster, directory: Path) -> None:
    """Each rename must end as the same one does within the working directory."""
    startup = """
def list_results(*directories):
    results = []
    for source, destination in [
        ("file/", "new"), ("file", "new/"), ("link/", "new"), ("tree/.", "new"), ("tree/..", "new"),
        ("tree", "empty/."), ("tree", "empty/.."), ("tree//", "new/"), ("link", "empty/../new"),
    ]:
        first, second = (tempfile.mkdtemp(dir=it) for it in directories)
        Path(first, "file").touch(), os.mkdir(f"{first}/tree"), os.symlink("tree", f"{first}/link")
        os.mkdir(f"{second}/empty")
        error = get_error_name(lambda: os.rename(f"{first}/{source}", f"{second}/{destination}"))
        results.append((source, destination, error, os.path.lexists(f"{second}/new")))
    return results
"""
    with connect_to_new_server(cluster, "slashes") as client:
        client.execute(startup)
        expected = client.evaluate("list_results('.', '.')")
        assert ("file/", "new", "ENOTDIR", False) in expected
        assert client.evaluate(f"list_results({str(directory)!r}, '.')") == expected
        assert client.evaluate(f"list_results('.', {str(directory)!r})") == expected


def test_file_stays_open_and_mapped_through_a_rename_and_a_move(
    cluster: Cluster, directory: Path
) -> None:
    with connect_to_new_server(cluster, "open") as client:
        client.execute(f"file = open({str(directory / 'open')!r}, 'w+b', 0); file.write(b'ab')")
        client.execute("import mmap; mapping = mmap.mmap(file.fileno(), 2)")
        client.execute("os.rename(file.name, 'renamed')")
        client.execute(
            f"other = open('other', 'wb', 0); os.rename('other', {str(directory / 'other')!r})"
        )
        cluster.run_command("move", "open")
        client.execute("file.write(b'c'); mapping[:1] = b'A'; other.write(b'text')")
        assert (directory / "other").read_text() == "text"
        assert client.evaluate("Path('renamed').read_text()") == "Abc"


@pytest.mark.skipif(os.geteuid() != 0, reason="only a root agent's server can change its user")
def test_rename_has_the_rights_of_its_caller(cluster: Cluster, directory: Path) -> None:
    with connect_to_new_server(cluster, "rights") as client:
        client.execute(f"spool = Path({str(directory)!r}, 'spool'); spool.mkdir(0o755)")
        client.execute("(spool / 'file').touch(); os.chmod('.', 0o777)")
        rename = f"run_as_user({NOBODY_ID}, lambda: os.rename(spool / 'file', 'file'))"
        assert client.evaluate(rename) == "EACCES"
        client.execute("spool.chmod(0o777)")
        assert client.evaluate(rename) is None


def test_sleep_moves_after_an_ignored_signal(cluster: Cluster) -> None:
    script = """
import ctypes, sys
libc = ctypes.CDLL(None)
print(flush=True)
eval(sys.argv[1])
"""
    calls = "libc.poll(0, 0, -1)", "libc.poll(0, 0, 10**6)", "libc.usleep(10**9)", "libc.sleep(999)"
    with connect_to_new_server(cluster, "sleeps") as client:
        command = f"[sys.executable, '-c', {script!r}, call]"
        client.execute(f"children = [subprocess.Popen({command}, stdout=-1) for call in {calls}]")
        client.execute("for child in children: child.stdout.readline()")
        states = "{Path(f'/proc/{it.pid}/stat').read_text().split()[2] for it in children}"
        for _ in range(2):
            wait_until(lambda: client.evaluate(states) == {"S"}, "the children's sleep")
            client.execute("for child in children: child.send_signal(signal.SIGURG)")
            wait_until(lambda: client.evaluate(states) == {"S"}, "the restart of the sleep")
            cluster.run_command("move", "sleeps")
            client.execute("time.sleep(0.3)")
            assert client.evaluate("[child.poll() for child in children]") == [None] * len(calls)


def test_server_moves_while_threads_call_execve(cluster: Cluster) -> None:
    script = """
import _thread, ctypes, os, select, struct, sys
libc, entry = ctypes.CDLL(None), ctypes.create_string_buffer(1)
arguments = (ctypes.c_char_p * 4)(*map(str.encode, sys.orig_argv))
# With so many entries, the thread spends much of its time in the call.
environment = struct.pack("P", ctypes.addressof(entry)) * 200_000 + bytes(8)
if os.path.exists("run"):
    _thread.start_new_thread(libc.execve, (arguments[0], arguments, environment))
    select.select([], [], [])
"""
    # Each call replaces all memory, so the pause has to copy it.
    with connect_to_new_server(cluster, "execve", "--freeze-timeout-ms=20000") as client:
        client.execute(f"Path('run').touch(); command = [sys.executable, '-Sc', {script!r}]")
        client.execute("children = [subprocess.Popen(command) for _ in range(3)]")
        for _ in range(4):
            cluster.run_command("move", "execve")
        client.execute("os.unlink('run')")
        assert client.evaluate("[child.wait() for child in children]") == [0] * 3
