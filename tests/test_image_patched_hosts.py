"""Moves of a process image whose mapped files or vDSO the target has in another version."""

import shutil
import subprocess
from pathlib import Path

import pytest
import redis

from forwarded_server import TIMEOUT_S
from separate_hosts import SeparateHosts, allocate_service_name, run_separate_hosts  # noqa: F401
from sidecar_commands import wrap_in_sidecar

LIBC_PATH = Path("/lib/x86_64-linux-gnu/libc.so.6")
# `pointer` is relocated and `count` is written, so the mappings have private pages.
LIBRARY_SOURCE = """
static int count, *pointer = &count;
int count_calls(void) { return STEP * ++*pointer; }
"""
CLOCK_REALTIME_COARSE = 5
# The last byte of the vDSO is padding. The process gets a private copy of its page.
CHANGE_VDSO = """
line = next(line for line in open('/proc/self/maps') if '[vdso]' in line)
with open('/proc/self/mem', 'r+b', 0) as memory:
    memory.seek(int(line.split()[0].split('-')[1], 16) - 1); memory.write(b'!')
"""


def install_file(hosts: SeparateHosts, host: str, path: Path, content: bytes) -> None:
    """Replace the file by a rename, as a package manager does."""
    host_path = hosts.translate_path(host, path)
    staged_path = host_path.with_name("staged")
    staged_path.write_bytes(content)
    staged_path.chmod(0o755)
    staged_path.rename(host_path)


def compile_library(directory: Path, step: int) -> bytes:
    command = [
        "gcc",
        "-shared",
        "-fPIC",
        f"-DSTEP={step}",
        "-xc",
        "-",
        "-o",
        str(directory / "library"),
    ]
    subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
    return (directory / "library").read_bytes()


def corrupt_code(content: bytes) -> bytes:
    """Return a version of an executable file that crashes a process that maps it instead."""
    return content[:4096] + b"\xcc" * (len(content) - 4096)


@pytest.mark.parametrize("patched_host", ["source", "target"])
def test_redis_keeps_its_executable_and_libc(
    hosts: SeparateHosts, name: str, patched_host: str
) -> None:
    directory = hosts.disk_path / name
    originals = [Path(shutil.which("redis-server") or ""), LIBC_PATH]
    for agent in hosts.cluster.agents:
        for path in originals:
            install_file(hosts, agent.name, directory / path.name, path.read_bytes())
    server = ["env", f"LD_LIBRARY_PATH={directory}", "./redis-server", "--port", "{port}"]
    ip, port = hosts.create_service(name, wrap_in_sidecar(server, "--forward=127.0.0.1:0"))
    with redis.Redis(ip, port, single_connection_client=True, socket_timeout=TIMEOUT_S) as client:
        client_id, host = client.client_id(), hosts.list_host_names(name)[patched_host == "target"]
        for path in originals:
            install_file(hosts, host, directory / path.name, corrupt_code(path.read_bytes()))
        for count in range(1, 4):
            hosts.move_service(name)
            assert (client.incr("count"), client.client_id()) == (count, client_id)
        assert client.eval("return string.format('%.2f', math.sqrt(2))", 0) == b"1.41"


@pytest.mark.parametrize("change", ["differs", "is-missing", "is-deleted"])
def test_library_travels_with_a_forked_child(
    hosts: SeparateHosts, name: str, tmp_path: Path, change: str
) -> None:
    with hosts.connect_to_new_server(name) as client:
        (source, target), path = hosts.list_host_names(name), hosts.disk_path / name / "library"
        install_file(hosts, source, path, compile_library(tmp_path, 1))
        setup = f"""
count_calls = ctypes.CDLL('{path}').count_calls
parent, child = socket.socketpair()
if os.fork() == 0:
    while child.recv(1): child.send(bytes([count_calls() and count_calls()]))
"""
        assert client.execute(setup) is None
        if change != "is-missing":
            install_file(hosts, target, path, compile_library(tmp_path, 100))
        if change == "is-deleted":
            hosts.translate_path(source, path).unlink()
        for count in range(1, 4):
            counts = client.evaluate("count_calls(), parent.send(b'?') and parent.recv(1)[0]")
            assert counts == (count, 2 * count)
            hosts.move_service(name)


def test_missing_executable_refuses(hosts: SeparateHosts, name: str) -> None:
    with hosts.connect_to_new_server(name) as client:
        path = hosts.disk_path / name / "sleep"
        install_file(hosts, hosts.list_host_names(name)[0], path, Path("/bin/sleep").read_bytes())
        client.execute(f"import subprocess; child = subprocess.Popen(['{path}', '1000'])")
        assert f"cannot open {path}" in hosts.attempt_refused_move(name)


def test_open_file_that_differs_refuses(hosts: SeparateHosts, name: str) -> None:
    with hosts.connect_to_new_server(name) as client:
        path = hosts.disk_path / name / "data"
        for host in hosts.list_host_names(name):
            install_file(hosts, host, path, host.encode())
        client.execute("file = open('data')")
        assert f"another version of {path}" in hosts.attempt_refused_move(name)


def test_deleted_files_keep_their_content_and_mappings(hosts: SeparateHosts, name: str) -> None:
    setup = """
unlinked = open('unlinked', 'w+b', 0); os.unlink('unlinked')
linkable = open(os.open('/tmp', os.O_TMPFILE | os.O_RDWR), 'r+b', 0)
memfd = open(os.memfd_create(''), 'r+b', 0)
files = [unlinked, linkable, memfd, tempfile.TemporaryFile(buffering=0)]
for file in files: file.write(bytes(100_001)); os.fchmod(file.fileno(), 0o640)
views = [mmap.mmap(file.fileno(), 100) for file in files]
os.fchmod(unlinked.fileno(), 0)  # Gunicorn's workers do this as their heartbeat.
def describe_file(file):
    content, status = os.pread(file.fileno(), 3, 0), os.fstat(file.fileno())
    return content, file.tell(), status.st_size, status.st_mode, status.st_mtime_ns
"""
    with hosts.connect_to_new_server(name) as client:
        assert client.execute(setup) is None
        for index in range(3):
            client.execute(f"for view in views: view[{index}] = 7")
            descriptions = client.evaluate("list(map(describe_file, files))")
            assert {it[0] for it in descriptions} == {(b"\7" * (index + 1)).ljust(3, b"\0")}
            hosts.move_service(name)
            assert client.evaluate("list(map(describe_file, files))") == descriptions
        link = f"os.link(f'/proc/self/fd/{{linkable.fileno()}}', '/tmp/{name}', src_dir_fd=0)"
        assert client.execute(link) is None
        assert client.evaluate(f"Path('/tmp/{name}').read_bytes()[:3]") == b"\7\7\7"


def test_clocks_continue_under_another_vdso(hosts: SeparateHosts, name: str) -> None:
    """The old vDSO's coarse clock would be 0 without its data, so this proves the redirection."""
    setup = f"""
errors = []
def check_clocks():
    previous = 0
    while True:
        now = time.monotonic()
        if now < previous or abs(time.clock_gettime({CLOCK_REALTIME_COARSE}) - time.time()) > 600:
            errors.append(now)
        previous = now
checker = threading.Thread(target=check_clocks); checker.start()
"""
    find_vdso = "next(line for line in open('/proc/self/maps') if '[vdso]' in line)"
    with hosts.connect_to_new_server(name) as client:
        assert client.execute(setup) is None
        for has_other_vdso in True, False, True, True:
            if has_other_vdso:
                assert client.execute(CHANGE_VDSO) is None
            mapping, start_time = client.evaluate(f"{find_vdso}, time.monotonic()")
            hosts.move_service(name)
            assert (client.evaluate(find_vdso) != mapping) == has_other_vdso
            assert 0 < client.evaluate("time.monotonic()") - start_time < TIMEOUT_S
            assert client.evaluate("errors, checker.is_alive()") == ([], True)
