"""What a move of a process image does with files outside the working directory."""

import socket
from pathlib import Path

import pytest
import redis

from cluster import run_dev_cluster, wait_until
from forwarded_server import (
    TIMEOUT_S,
    EvaluatingClient,
    build_evaluating_command,
    create_tcp_service,
)
from separate_hosts import (
    SHARED_TEMPORARY_OPTION,
    SeparateHosts,
    allocate_service_name,  # noqa: F401
    create_public_directory,
    run_separate_hosts,  # noqa: F401
)
from sidecar_commands import wrap_in_sidecar

COUNTING_SERVER = """
import java.io.*;
import java.net.*;
class Server {
    public static void main(String[] arguments) throws IOException {
        var listener = new ServerSocket(Integer.parseInt(System.getenv("PORT")));
        for (int count = 0; ; ) {
            try (var client = listener.accept()) {
                while (client.getInputStream().read() >= 0) client.getOutputStream().write(++count);
            }
        }
    }
}
"""


def wait_for_refusal(hosts: SeparateHosts, name: str, expected: str | None) -> None:
    def has_expected_refusal() -> bool:
        refusal = hosts.cluster.run_json("service", "get", name).get("move_refusal")
        return refusal is None if expected is None else expected in (refusal or "")

    wait_until(has_expected_refusal, f"the refusal {expected!r}")


def write_on_all_hosts(hosts: SeparateHosts, path: Path, content: str) -> None:
    for agent in hosts.cluster.agents:
        hosts.translate_path(agent.name, path).write_text(content)
        hosts.translate_path(agent.name, path).chmod(0o666)


@pytest.mark.parametrize(
    ("statements", "cause"),
    [
        ("Path('new').write_text('saved')", "written {}/new"),
        ("Path('old').write_text('other')", "written {}/old"),
        ("os.truncate('old', 1)", "written {}/old"),
        ("os.utime('old')", "written {}/old"),
        ("os.rename('old', 'new')", "removed {}/old"),
        ("os.unlink('old', dir_fd=os.open('.', 0))", "removed {}/old"),
        ("os.makedirs('new/nested')", "written {}/new,"),
        ("os.symlink('old', 'new')", "written {}/new"),
        (
            "with open('old', 'r+b') as file, mmap.mmap(file.fileno(), 1) as view: view[0] = 0",
            "written {}/old",
        ),
        (
            "link = tempfile.mktemp(); os.symlink(os.getcwd(), link); open(link + '/new', 'w')",
            "written {}/new",
        ),
        ("Path(f'/proc/self/fd/{os.open(\"old\", 0)}').write_text('other')", "written {}/old"),
        ("os.system('echo saved > new')", "written {}/new"),
    ],
)
def test_closed_write_refuses_with_its_path(
    hosts: SeparateHosts, name: str, statements: str, cause: str
) -> None:
    write_on_all_hosts(hosts, hosts.disk_path / name / "old", "first")
    with hosts.connect_to_new_server(name) as client:
        assert client.execute(statements) is None
        assert cause.format(hosts.disk_path / name) in hosts.attempt_refused_move(name)
        assert client.evaluate("6 * 7") == 42


def test_calls_without_a_lasting_effect_do_not_refuse(hosts: SeparateHosts, name: str) -> None:
    with hosts.connect_to_new_server(name) as client:
        assert client.execute("open('/etc/passwd', 'a')") == "PermissionError"
        assert client.execute("os.mkdir('/usr')") == "FileExistsError"
        assert client.execute("os.unlink('absent')") == "FileNotFoundError"
        assert client.execute("open('/dev/null', 'w'); os.mkdir('__pycache__')") is None
        # This is more than the limit of paths, unless the removed ones are forgotten.
        assert (
            client.execute("for it in map(str, range(51000)): os.mknod(it); os.unlink(it)") is None
        )
        assert client.execute("Path('new').touch()") is None
        wait_for_refusal(hosts, name, f"has written {hosts.disk_path / name}/new")
        assert client.execute("os.unlink('new')") is None
        wait_for_refusal(hosts, name, None)
        hosts.move_service(name)
        assert client.execute("Path('later').touch()") is None
        assert "/later" in hosts.attempt_refused_move(name)


def test_temporary_files_move_and_leave_the_source(hosts: SeparateHosts, name: str) -> None:
    with hosts.connect_to_new_server(name, SHARED_TEMPORARY_OPTION) as client:
        source, target = hosts.list_host_names(name)
        directory = Path(f"/tmp/{name}")
        setup = f"""
directory, staged = Path('{directory}'), Path(tempfile.mkdtemp())
(staged / 'closed').write_text('saved'); (staged / 'link').symlink_to('closed')
staged.rename(directory)
file = open(directory / 'open', 'w+b', 0); file.write(b'first')
view = mmap.mmap(file.fileno(), 5); os.chdir(directory)
"""
        assert client.execute(setup) is None
        hosts.translate_path(source, directory / "foreign").write_text("of another program")
        assert client.evaluate("Path('foreign').read_text()") == "of another program"
        for count, (old_host, new_host) in enumerate([(source, target), (target, source)], 1):
            client.execute(f"view[0] = ord('{count}'); file.write(b'+')")
            hosts.move_service(name)
            assert client.evaluate("Path('link').read_text(), os.getcwd(), file.tell()") == (
                "saved",
                str(directory),
                5 + count,
            )
            content = hosts.translate_path(new_host, directory / "open").read_text()
            assert content == f"{count}irst" + "+" * count
            old_path = hosts.translate_path(old_host, directory / "closed")
            wait_until(lambda path=old_path: not path.exists(), "the removal")  # type: ignore[misc]
        assert hosts.translate_path(source, directory / "foreign").exists()
        wait_until(lambda: not hosts.translate_path(target, directory).exists(), "the removal")
        wait_until(lambda: not list(hosts.directory.glob("*/tmp/.splice*")), "the cleanup")


def test_temporary_file_never_replaces_one_of_the_target(hosts: SeparateHosts, name: str) -> None:
    with hosts.connect_to_new_server(name, SHARED_TEMPORARY_OPTION) as client:
        (source, target), path = hosts.list_host_names(name), f"/tmp/{name}"
        client.execute(f"for suffix in '', '-a', '-z': Path('{path}' + suffix).write_text('own')")
        hosts.translate_path(target, path).write_text("foreign")
        assert f"the target host has another {path}" in hosts.attempt_refused_move(name)
        assert hosts.translate_path(target, path).read_text() == "foreign"
        assert hosts.translate_path(source, path).read_text() == "own"
        target_directory = hosts.translate_path(target, "/tmp")
        wait_until(lambda: not list(target_directory.glob(f"{name}-*")), "the cleanup")


def test_contended_lock_file_in_the_hosts_directory_moves(hosts: SeparateHosts, name: str) -> None:
    setup = f"""
path = '/tmp/{name}.lock'
def run_worker():
    for _ in range(300):
        try:
            os.close(os.open(path, os.O_CREAT | os.O_EXCL))
            os.unlink(path)
        except FileExistsError:
            pass
workers = [threading.Thread(target=run_worker) for _ in range(8)]
for it in workers: it.start()
for it in workers: it.join()
Path(path).write_text('held')
"""
    with hosts.connect_to_new_server(name, SHARED_TEMPORARY_OPTION) as client:
        assert client.execute(setup) is None
        hosts.move_service(name)
        assert client.evaluate("Path(path).read_text()") == "held"


def test_read_only_temporary_directory_moves_and_an_unreadable_one_refuses(
    hosts: SeparateHosts, name: str
) -> None:
    with hosts.connect_to_new_server(name, SHARED_TEMPORARY_OPTION) as client:
        source, _ = hosts.list_host_names(name)
        client.execute(f"cache = Path('/tmp/{name}'); cache.mkdir(); (cache / 'module').touch()")
        client.execute("cache.chmod(0o600)")
        assert "module, which cannot be read" in hosts.attempt_refused_move(name)
        client.execute("cache.chmod(0o555)")
        hosts.move_service(name)
        assert client.evaluate("os.listdir(cache), cache.stat().st_mode & 0o777") == (
            ["module"],
            0o555,
        )
        wait_until(lambda: not hosts.translate_path(source, f"/tmp/{name}").exists(), "the removal")


def test_descriptor_of_read_only_file_stays_writable(hosts: SeparateHosts, name: str) -> None:
    with hosts.connect_to_new_server(name) as client:
        client.execute(f"fd = os.open('/tmp/{name}', os.O_WRONLY | os.O_CREAT, 0o400)")
        hosts.move_service(name)
        assert client.evaluate("os.write(fd, b'saved'), os.fstat(fd).st_mode & 0o777") == (5, 0o400)
        assert client.evaluate(f"Path('/tmp/{name}').read_text()") == "saved"


def test_existing_file_in_a_temporary_directory_refuses(hosts: SeparateHosts, name: str) -> None:
    write_on_all_hosts(hosts, Path(f"/tmp/{name}"), "first")
    with hosts.connect_to_new_server(name) as client:
        assert client.execute(f"Path('/tmp/{name}').write_text('other')") is None
        assert f"has written /tmp/{name}" in hosts.attempt_refused_move(name)


def test_temporary_file_stays_if_the_hosts_share_its_directory(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", "--control-nodes=1", "--gateways=1") as cluster:
        address = create_tcp_service(cluster, "files", build_evaluating_command())
        with EvaluatingClient(address) as client:
            client.execute(f"file = open('{tmp_path}/own', 'wb', 0)")
            for _ in range(3):
                cluster.run_command("move", "files")
                client.execute("file.write(b'+')")
    assert (tmp_path / "own").read_text() == "+++"


def test_shared_path_may_be_written_but_not_locked(hosts: SeparateHosts, name: str) -> None:
    path = hosts.shared_path / name
    with hosts.connect_to_new_server(name, f"--shared-path={hosts.shared_path}") as client:
        client.execute(f"file = open('{path}', 'w+b', 0); file.write(b'first')")
        client.execute("view = mmap.mmap(file.fileno(), 5)")
        hosts.move_service(name)
        client.execute("view[0] = ord('F'); file.write(b' second')")
        assert path.read_text() == "First second"
        client.execute("fcntl.flock(file, fcntl.LOCK_EX)")
        assert f"a lock on the shared file {path}" in hosts.attempt_refused_move(name)


def test_falsely_shared_path_refuses(hosts: SeparateHosts, name: str) -> None:
    with hosts.connect_to_new_server(name, "--shared-path=.") as client:
        client.execute("file = open('data', 'w')")
        assert f"cannot open {hosts.disk_path / name}/data" in hosts.attempt_refused_move(name)


def test_disposable_log_continues_on_the_target(hosts: SeparateHosts, name: str) -> None:
    with hosts.connect_to_new_server(name, "--disposable-path=logs") as client:
        host_names = hosts.list_host_names(name)
        client.execute("os.mkdir('logs'); log = open('logs/log', 'ab', 0); log.write(b'first')")
        hosts.move_service(name)
        client.execute("log.write(b'second'); cache = open('logs/cache', 'w+')")
        paths = [hosts.translate_path(it, hosts.disk_path / name / "logs/log") for it in host_names]
        assert [path.read_text() for path in paths] == ["first", "second"]
        assert "/logs/cache open for reading and writing" in hosts.attempt_refused_move(name)


def test_redis_refuses_once_it_has_saved_to_its_host(hosts: SeparateHosts, name: str) -> None:
    server = ["redis-server", "--port", "{port}", "--logfile", "redis.log"]
    command = wrap_in_sidecar(server, "--forward=127.0.0.1:0", "--disposable-path=redis.log")
    ip, port = hosts.create_service(name, command)
    with redis.Redis(ip, port, single_connection_client=True, socket_timeout=TIMEOUT_S) as client:
        client.set("key", "value")
        hosts.move_service(name)
        client.save()
        wait_for_refusal(hosts, name, f"has written {hosts.disk_path / name}/dump.rdb")
        assert "dump.rdb" in hosts.attempt_refused_move(name)
        assert client.get("key") == b"value"


@pytest.mark.parametrize("has_other_jvm", [False, True])
def test_jvm_moves_with_its_counters(hosts: SeparateHosts, name: str, has_other_jvm: bool) -> None:
    source_file = hosts.shared_path / f"{name}.java"
    source_file.write_text(COUNTING_SERVER)
    for path in hosts.directory.glob("*/tmp/hsperfdata_*/*"):
        path.unlink()
    command = wrap_in_sidecar(
        ["java", str(source_file)], "--forward=127.0.0.1:0", SHARED_TEMPORARY_OPTION
    )
    with socket.create_connection(hosts.create_service(name, command), TIMEOUT_S) as client:
        source, target = hosts.list_host_names(name)
        (source_path,) = hosts.translate_path(source, "/tmp").glob("hsperfdata_*/2")
        target_path = hosts.directory / target / source_path.relative_to(hosts.directory / source)
        if has_other_jvm:
            create_public_directory(target_path.parent)
            target_path.write_bytes(b"other")
        for count in range(1, 4):
            hosts.move_service(name)
            client.sendall(b"?")
            assert client.recv(1) == bytes([count])
        assert target_path.read_bytes().startswith(
            b"other" if has_other_jvm else b"\xca\xfe\xc0\xc0"
        )
