"""Each unmodified server has its own temporary directories, with links to the host's entries."""

import os
import socket
from pathlib import Path

import pytest

from cluster import wait_until
from forwarded_server import EvaluatingClient, get_service_directory
from separate_hosts import (
    SeparateHosts,
    allocate_service_name,  # noqa: F401
    create_public_directory,
    run_separate_hosts,  # noqa: F401
)

DIRECTORIES = ["/tmp", "/var/tmp", "/dev/shm"]


def test_services_on_one_host_keep_their_own_files(hosts: SeparateHosts, name: str) -> None:
    paths = f"[Path(it, '{name}', str(os.getpid())) for it in {DIRECTORIES}]"
    with (
        hosts.connect_to_new_server(name) as first,
        hosts.connect_to_neighbor(name) as second,
    ):
        for client, text in (first, "first"), (second, "second"):
            statements = f"for it in {paths}: it.parent.mkdir(); it.write_text('{text}')"
            assert client.execute(statements) is None
        for _ in range(2):
            hosts.move_service(name)
            for client, text in (first, "first"), (second, "second"):
                assert client.evaluate(f"[it.read_text() for it in {paths}]") == [text] * 3


def test_restart_leaves_no_file_that_refuses_a_move(hosts: SeparateHosts, name: str) -> None:
    open_log = f"log = open('/tmp/{name}.log', 'a')"
    with hosts.connect_to_new_server(name) as client:
        address, holder = client.socket.getpeername(), hosts.cluster.get_holder(name)
        assert client.execute(open_log) is None
    hosts.cluster.run_command("service", "restart", name)
    hosts.cluster.wait_for_new_holder(name, holder)
    with EvaluatingClient(address) as client:
        assert client.execute(open_log) is None
        for _ in range(2):
            hosts.move_service(name)


def test_socket_of_the_host_is_reachable_whenever_it_is_created(
    hosts: SeparateHosts, name: str
) -> None:
    path = f"/tmp/{name}.sock"
    connect = f"socket.socket(socket.AF_UNIX).connect('{path}')"
    with hosts.connect_to_new_server(name) as client:
        for host in hosts.list_host_names(name):
            host_path = hosts.translate_path(host, path)
            with socket.create_server(str(host_path), family=socket.AF_UNIX):
                host_path.chmod(0o777)
                wait_until(lambda: client.execute(connect) is None, "a connection")
            host_path.unlink()
            wait_until(lambda: not client.evaluate(f"os.path.lexists('{path}')"), "the removal")
            hosts.move_service(name)


def test_own_file_hides_the_entry_of_the_target(hosts: SeparateHosts, name: str) -> None:
    with hosts.connect_to_new_server(name) as client:
        (_, target), path = hosts.list_host_names(name), f"/tmp/{name}"
        client.execute(f"Path('{path}').write_text('own')")
        client.execute(f"server = socket.create_server('{path}.sock', family=socket.AF_UNIX)")
        for suffix in "", ".sock":
            hosts.translate_path(target, path + suffix).write_text("foreign")
        hosts.move_service(name)
        assert client.evaluate(f"Path('{path}').read_text()") == "own"
        assert client.execute(f"socket.socket(socket.AF_UNIX).connect('{path}.sock')") is None
        assert hosts.translate_path(target, path).read_text() == "foreign"


def test_files_in_a_directory_of_the_host_move(hosts: SeparateHosts, name: str) -> None:
    """The target lacks the directory, which must have its link when the server resumes."""
    path = Path(f"/tmp/{name}/upload")
    observe_path = f"""
stop_event, observations = threading.Event(), set()
def run_observer():
    while not stop_event.wait(0.002):
        observations.add(os.path.exists('{path}'))
observer = threading.Thread(target=run_observer)
observer.start()
"""
    with hosts.connect_to_new_server(name) as client:
        source, target = hosts.list_host_names(name)
        create_public_directory(hosts.translate_path(source, path.parent))
        wait_until(lambda: client.evaluate(f"os.path.isdir('{path.parent}')"), "the link")
        assert client.execute(f"file = open('{path}', 'wb', 0)") is None
        client.execute(f"file.write(b'first')\n{observe_path}")
        hosts.move_service(name)
        client.execute("file.write(b' second'); stop_event.set(); observer.join()")
        assert client.evaluate("observations") == {True}
        assert hosts.translate_path(target, path).read_text() == "first second"


def test_open_file_is_renamed_between_private_and_working_directories(
    hosts: SeparateHosts, name: str
) -> None:
    with hosts.connect_to_new_server(name) as client:
        client.execute("file = open('/tmp/upload', 'wb', 0); file.write(b'first')")
        for paths in (
            ("/tmp/upload", "/var/tmp/upload"),
            ("/var/tmp/upload", "/splice-service/upload"),
        ):
            assert client.execute(f"os.rename{paths}") is None
            hosts.move_service(name)
            client.execute("file.write(b'+')")
        assert client.evaluate("Path('/splice-service/upload').read_text()") == "first++"


def test_more_files_than_the_limit_of_written_paths_do_not_refuse(
    hosts: SeparateHosts, name: str
) -> None:
    with hosts.connect_to_new_server(name) as client:
        client.execute("import shutil; directory = tempfile.mkdtemp(dir='/dev/shm')")
        assert client.execute("for it in range(50100): os.mknod(f'{directory}/{it}')") is None
        assert client.execute("shutil.rmtree(directory)") is None
        hosts.move_service(name)


def test_socket_in_the_directory_of_another_service_is_unreachable(
    hosts: SeparateHosts, name: str
) -> None:
    with (
        hosts.connect_to_new_server(name) as owner,
        hosts.connect_to_neighbor(name) as other,
    ):
        owner.execute("server = socket.create_server('/splice-service/db', family=socket.AF_UNIX)")
        connect = f"os.chdir('{get_service_directory(hosts.cluster, name)}');"
        connect += "socket.socket(socket.AF_UNIX).connect('db'); os.chdir('/')"
        assert owner.execute(connect) is None
        assert other.execute(connect) == "FileNotFoundError"


@pytest.mark.parametrize("file_name", [".nfs" + "0" * 24, ".fuse_hidden" + "0" * 16])
def test_open_file_that_a_network_file_system_has_renamed_moves_as_content(
    hosts: SeparateHosts, name: str, file_name: str
) -> None:
    """The test removes that name as the file system does at the source's last `close`."""
    path = hosts.shared_path / file_name
    with hosts.connect_to_new_server(name, f"--shared-path={hosts.shared_path}") as client:
        client.execute(f"file = open('{path}', 'w+b', 0); file.write(b'first')")
        client.execute("view = mmap.mmap(file.fileno(), 5)")
        hosts.move_service(name)
        os.truncate(path, 0)
        path.unlink()
        assert client.evaluate("os.pread(file.fileno(), 5, 0)") == b"first"
        client.execute("view[0] = ord('F')")
        hosts.move_service(name)
        assert client.evaluate("os.pread(file.fileno(), 5, 0)") == b"First"
