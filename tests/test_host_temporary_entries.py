"""A call on a link in a private temporary directory has its effect on the host's entry."""

import os
import socket
import tempfile
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import Cluster, run_dev_cluster, wait_until
from forwarded_server import EvaluatingClient, build_evaluating_command, create_tcp_service
from separate_hosts import (
    STARTUP,
    SeparateHosts,
    allocate_service_name,  # noqa: F401
    start_separate_hosts,
)

IS_ROOT = os.geteuid() == 0
USER_ID = 12345 if IS_ROOT else os.geteuid()
DROP_ROOT = f"os.setgroups([]); os.setgid({USER_ID}); os.setuid({USER_ID})" if IS_ROOT else "pass"


@pytest.fixture(scope="module", name="hosts")
def run_hosts() -> Iterator[SeparateHosts]:
    with start_separate_hosts(is_root=IS_ROOT) as hosts:
        for agent in hosts.cluster.agents:
            hosts.translate_path(agent.name, "/tmp").chmod(0o1777)
        yield hosts


@pytest.fixture(scope="module", name="plain_cluster")
def run_plain_cluster() -> Iterator[Cluster]:
    """Its private directories are on the mount of `/var/tmp`, which no Landlock rule protects."""
    with (
        tempfile.TemporaryDirectory(dir="/var/tmp") as directory,
        run_dev_cluster(Path(directory), "--control-nodes=1", "--gateways=1", "--hosts=2") as it,
    ):
        yield it


@pytest.fixture(name="unique_name")
def allocate_unique_name() -> Iterator[str]:
    """A prefix for entries of `/var/tmp` and `/dev/shm`, which are the test machine's."""
    name = f"splice-test-{uuid.uuid4().hex}"
    yield name
    for directory in "/var/tmp", "/dev/shm":
        for path in Path(directory).glob(f"{name}*"):
            path.unlink()


def create_file(path: Path, text: str = "outdated") -> Path:
    path.write_text(text)
    os.chown(path, USER_ID, -1)
    return path


def get_host_path(hosts: SeparateHosts, name: str, path: str) -> Path:
    return hosts.translate_path(hosts.list_host_names(name)[0], path)


def wait_for_link(client: EvaluatingClient, path: str) -> None:
    wait_until(lambda: client.evaluate(f"os.path.islink('{path}')"), f"the link {path}")


def build_save_statements(path: str) -> str:
    return f"Path('{path}.new').write_text('current'); os.rename('{path}.new', '{path}')"


def test_replaced_file_is_current_after_a_restart(plain_cluster: Cluster, unique_name: str) -> None:
    path = str(create_file(Path("/var/tmp", unique_name)))
    address = create_tcp_service(plain_cluster, "saver", build_evaluating_command(startup=STARTUP))
    with EvaluatingClient(address) as client:
        assert client.execute(f"{DROP_ROOT}; {build_save_statements(path)}") is None
    holder = plain_cluster.get_holder("saver")
    plain_cluster.run_command("service", "restart", "saver")
    plain_cluster.wait_for_new_holder("saver", holder)
    with EvaluatingClient(address) as client:
        assert client.evaluate(f"Path('{path}').read_text()") == "current"


def test_closed_file_replaces_an_entry_on_another_mount(hosts: SeparateHosts, name: str) -> None:
    path = f"/tmp/{name}"
    with hosts.connect_to_new_server(name) as client:
        host_path = create_file(get_host_path(hosts, name, path))
        wait_for_link(client, path)
        assert client.execute(f"{DROP_ROOT}; {build_save_statements(path)}") is None
        assert client.evaluate(f"os.path.lexists('{path}.new')") is False
        assert (host_path.read_text(), host_path.stat().st_uid) == ("current", USER_ID)
        assert f"has written {path}," in hosts.attempt_refused_move(name)


def test_open_file_replaces_an_entry_on_another_mount(hosts: SeparateHosts, name: str) -> None:
    path = f"/tmp/{name}"
    with hosts.connect_to_new_server(name) as client:
        host_path = create_file(get_host_path(hosts, name, path))
        wait_for_link(client, path)
        replace = f"file = open('{path}.new', 'wb', 0); os.rename('{path}.new', '{path}')"
        assert client.execute(f"{DROP_ROOT}; {replace}; file.write(b'first')") is None
        assert not host_path.exists()
        hosts.move_service(name)
        client.execute("file.write(b' second')")
        assert client.evaluate(f"Path('{path}').read_text()") == "first second"


def test_renamed_and_linked_entries_are_the_files_of_the_host(
    plain_cluster: Cluster, unique_name: str
) -> None:
    path = create_file(Path("/var/tmp", unique_name), "content")
    address = create_tcp_service(plain_cluster, "spool", build_evaluating_command(startup=STARTUP))
    with EvaluatingClient(address) as client:
        assert client.execute(f"os.rename('{path}', '{path}.old')") is None
        assert Path(f"{path}.old").read_text() == "content"
        assert client.execute(f"os.link('{path}.old', '/splice-service/link')") is None
        assert client.execute(f"os.rename('{path}.old', '/splice-service/upload')") is None
        assert client.evaluate("os.lstat('/splice-service/upload').st_nlink") == 2
        assert client.evaluate(f"list(Path('/var/tmp').glob('{unique_name}*'))") == []
        assert list(Path("/var/tmp").glob(f"{unique_name}*")) == []
        result = plain_cluster.run_command("move", "spool", check=False)
        assert f"has removed {path}," in result.stdout + result.stderr


def test_entry_that_leaves_for_another_mount_keeps_its_content(
    hosts: SeparateHosts, name: str
) -> None:
    paths = moved, copied = f"/tmp/{name}.moved", f"/tmp/{name}.copied"
    with hosts.connect_to_new_server(name) as client:
        host_paths = [create_file(get_host_path(hosts, name, it), "content") for it in paths]
        for path in paths:
            wait_for_link(client, path)
        assert client.evaluate(f"os.system('mv {moved} /splice-service/moved')") == 0
        assert client.evaluate(f"os.system('cp -a {copied} /splice-service/copied')") == 0
        assert client.execute(f"os.unlink('{copied}')") == "OSError"
        assert [it.exists() for it in host_paths] == [False, True]
        for file_name in "moved", "copied":
            assert client.evaluate(f"Path('/splice-service/{file_name}').read_text()") == "content"


def test_entry_that_the_host_creates_again_is_visible(hosts: SeparateHosts, name: str) -> None:
    path = f"/tmp/{name}"
    with hosts.connect_to_new_server(name) as client:
        host_path = get_host_path(hosts, name, path)
        for _ in range(3):
            create_file(host_path)
            wait_for_link(client, path)
            assert client.execute(f"os.unlink('{path}')") is None
            assert not host_path.exists()


def test_server_that_has_replaced_its_leftovers_moves(
    hosts: SeparateHosts, name: str, unique_name: str
) -> None:
    paths = lock, directory, address = [f"/tmp/{name}.{it}" for it in ("lock", "cache", "sock")]
    create_file(Path("/dev/shm", unique_name))
    replace_leftovers = f"""
{DROP_ROOT}
os.unlink('{lock}'); open('{lock}', 'x').close()
os.rmdir('{directory}'); os.mkdir('{directory}')
os.unlink('{address}'); server = socket.create_server('{address}', family=socket.AF_UNIX)
segment = os.open('/dev/shm/{unique_name}', os.O_CREAT | os.O_RDWR | os.O_NOFOLLOW)
"""
    with hosts.connect_to_new_server(name) as client:
        host_paths = [get_host_path(hosts, name, it) for it in paths]
        host_paths[0].touch()
        host_paths[1].mkdir()
        socket.create_server(str(host_paths[2]), family=socket.AF_UNIX).close()
        for path, host_path in zip(paths, host_paths, strict=True):
            os.chown(host_path, USER_ID, -1)
            wait_for_link(client, path)
        assert client.execute(replace_leftovers) is None
        assert not any(it.exists() for it in host_paths)
        hosts.move_service(name)
        assert client.evaluate(f"[os.lstat(it).st_uid for it in {paths}]") == [USER_ID] * 3


@pytest.mark.skipif(not IS_ROOT, reason="a second user needs root")
def test_call_has_only_the_rights_of_its_thread(hosts: SeparateHosts, name: str) -> None:
    foreign, own = f"/tmp/{name}", f"/tmp/{name}.own"
    with hosts.connect_to_new_server(name) as client:
        foreign_path = get_host_path(hosts, name, foreign)
        foreign_path.write_text("foreign")
        create_file(get_host_path(hosts, name, own))
        wait_for_link(client, foreign)
        wait_for_link(client, own)
        client.execute("os.mkdir('/tmp/closed', 0o700); os.mkdir('/tmp/closed/open')")
        client.execute(f"os.chmod('/tmp/closed/open', 0o777); {DROP_ROOT}")
        client.execute("Path('/tmp/new').write_text('new')")
        for call in (
            f"os.unlink('{foreign}')",
            f"os.rename('{foreign}', '/tmp/other')",
            f"os.rename('/tmp/new', '{foreign}')",
            f"file = open('/tmp/new', 'a'); os.rename('/tmp/new', '{foreign}')",
            f"os.rename('{own}', '/tmp/closed/open/file')",
        ):
            assert client.execute(call) == "PermissionError", call
        assert foreign_path.read_text() == "foreign"
        assert not list(foreign_path.parent.glob(".splice-rename-*"))
        assert client.evaluate("Path('/tmp/new').read_text()") == "new"
        hosts.move_service(name)


@pytest.mark.skipif(not IS_ROOT, reason="chroot needs root")
def test_forced_move_restarts_a_server_in_another_root_directory(
    hosts: SeparateHosts, name: str
) -> None:
    with hosts.connect_to_new_server(name) as client:
        assert client.execute("os.mkdir('jail'); os.chroot('jail'); os.chdir('/')") is None
        assert "has changed its root directory" in hosts.attempt_refused_move(name)
        assert hosts.cluster.run_json("move", name, "--force")["is_state_lost"]
