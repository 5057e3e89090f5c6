"""Under a root agent, the engine gives a server no right of root, and takes none of its own."""

import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from separate_hosts import (
    SHARED_TEMPORARY_OPTION,
    SeparateHosts,
    allocate_service_name,  # noqa: F401
    start_separate_hosts,
)

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a root agent needs root")

USER_ID = 12345
DROP_ROOT = f"os.setgroups([]); os.setgid({USER_ID}); os.setuid({USER_ID})"


@pytest.fixture(scope="module", name="hosts")
def run_root_hosts() -> Iterator[SeparateHosts]:
    with start_separate_hosts(is_root=True) as hosts:
        yield hosts


def create_root_file(hosts: SeparateHosts, host: str, path: Path, mode: int) -> Path:
    own_path = hosts.translate_path(host, path)
    own_path.write_text("root's")
    own_path.chmod(mode)
    return own_path


def test_working_directory_keeps_its_owner(hosts: SeparateHosts, name: str) -> None:
    with hosts.connect_to_new_server(name) as client:
        client.execute(f"os.chdir('/splice-service'); os.chown('.', {USER_ID}, {USER_ID})")
        assert (
            client.execute(f"{DROP_ROOT}; Path('tool').touch(); os.chmod('tool', 0o4755)") is None
        )
        hosts.move_service(name)
        owners = client.evaluate("[os.stat(it)[4:6] for it in ['.', 'tool']]")
        assert owners == [(USER_ID, USER_ID)] * 2
        assert client.evaluate("os.stat('tool').st_mode & 0o7777") == 0o4755


def test_log_and_its_directory_are_created_for_their_owner(hosts: SeparateHosts, name: str) -> None:
    with hosts.connect_to_new_server(name, "--disposable-path=logs") as client:
        client.execute(f"{DROP_ROOT}; os.mkdir('logs', 0o700); log = open('logs/log', 'a')")
        hosts.move_service(name)
        assert client.execute("open('logs/log', 'a').close(); Path('logs/next').touch()") is None
        assert client.evaluate("os.stat('logs').st_mode & 0o777") == 0o700


@pytest.mark.parametrize("is_link", [False, True])
def test_log_never_continues_in_a_file_of_root(
    hosts: SeparateHosts, name: str, is_link: bool
) -> None:
    with hosts.connect_to_new_server(name, "--disposable-path=.") as client:
        (_, target), directory = hosts.list_host_names(name), hosts.disk_path / name
        path = create_root_file(hosts, target, directory / ("secret" if is_link else "log"), 0o600)
        if is_link:
            path.with_name("log").symlink_to("secret")
            os.lchown(path.with_name("log"), USER_ID, USER_ID)
        client.execute(f"{DROP_ROOT}; log = open('log', 'a')")
        assert f"cannot open {directory}/log" in hosts.attempt_refused_move(name)


def test_denied_open_does_not_refuse(hosts: SeparateHosts, name: str) -> None:
    with hosts.connect_to_new_server(name) as client:
        source, _ = hosts.list_host_names(name)
        create_root_file(hosts, source, hosts.disk_path / name / "levels", 0o644)
        assert client.execute(f"{DROP_ROOT}; open('levels', 'r+')") == "PermissionError"
        hosts.move_service(name)
        assert client.execute("open('own', 'w').close()") is None
        assert "/own, which is neither" in hosts.attempt_refused_move(name)


def test_rename_between_mounts_lacks_dropped_capabilities(hosts: SeparateHosts, name: str) -> None:
    drop_capabilities = "ctypes.CDLL(None).capset(struct.pack('II', 0x20080522, 0), bytes(24))"
    with hosts.connect_to_new_server(name) as client:
        client.execute(f"foreign = tempfile.mkdtemp(dir='{hosts.shared_path}')")
        client.execute(f"os.chmod(foreign, 0o755); os.chown(foreign, {USER_ID}, {USER_ID})")
        client.execute("Path('/splice-service/file').touch()")
        assert client.evaluate(drop_capabilities) == 0
        rename = "os.rename('/splice-service/file', foreign + '/file')"
        assert client.execute(rename) == "PermissionError"


def test_shared_temporary_directory_is_not_merged_into_a_foreign_one(
    hosts: SeparateHosts, name: str
) -> None:
    with hosts.connect_to_new_server(name, SHARED_TEMPORARY_OPTION) as client:
        (_, target), path = hosts.list_host_names(name), f"/tmp/{name}"
        client.execute(f"{DROP_ROOT}; os.mkdir('{path}', 0o700); Path('{path}/token').touch()")
        hosts.translate_path(target, path).mkdir(0o755)
        assert f"has another {path}" in hosts.attempt_refused_move(name)


def test_former_path_of_a_shared_temporary_file_stays_behind(
    hosts: SeparateHosts, name: str
) -> None:
    with hosts.connect_to_new_server(name, SHARED_TEMPORARY_OPTION) as client:
        (source, _), path = hosts.list_host_names(name), f"/tmp/{name}"
        client.execute(f"os.mkdir('{path}'); Path('{path}/upload').touch()")
        assert client.execute(f"os.rename('{path}', '{path}.done')") is None
        hosts.translate_path(source, path).mkdir()
        create_root_file(hosts, source, Path(path, "upload"), 0o644)
        hosts.move_service(name)
        assert client.evaluate(f"os.path.exists('{path}'), os.listdir('{path}.done')") == (
            False,
            ["upload"],
        )


def test_host_name_stays(hosts: SeparateHosts, name: str) -> None:
    with hosts.connect_to_new_server(name) as client:
        expected, _ = hosts.list_host_names(name)
        for _ in range(3):
            assert client.evaluate("socket.gethostname()") == expected
            hosts.move_service(name)
