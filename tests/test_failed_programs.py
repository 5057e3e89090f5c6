"""Automatic starts on hosts where a failed program has overwritten the running one."""

import contextlib
import os
import signal
import socket
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from build_clients import SERVICE_COUNT, SERVICE_SOURCE, Rooms
from cluster import LEDGER_COMMAND, REPOSITORY_ROOT, Cluster, run_dev_cluster, wait_until
from forwarded_server import (
    SYSTEM_PYTHON,
    EvaluatingClient,
    build_evaluating_command,
    create_tcp_service,
    run_unprivileged_cluster,
)

NAMES = [f"room-{index}" for index in range(SERVICE_COUNT)]
OPTIONS = ["--control-nodes=1", "--set=control.scheduler.min_healthy_ms=600000"]


class SystemRooms(Rooms):
    """An unprivileged agent may not reach the interpreter of the tests."""

    def get_command(self) -> list[str]:
        return [SYSTEM_PYTHON if it == sys.executable else it for it in super().get_command()]


class DeclaredRooms(SystemRooms):
    """Declares its directory. A build is a file that no scan finds, and is read for each reply."""

    def __init__(self, cluster: Cluster, directory: Path, stack: contextlib.ExitStack) -> None:
        (directory / "assets").mkdir(parents=True)
        expression = f"{{open({str(directory / 'assets/build')!r}).read()}}"
        (directory / "room.py").write_text(SERVICE_SOURCE.replace("{BUILD}", expression))
        super().__init__(cluster, directory / "room.py", stack)
        wait_until(lambda: self.list_copies("*.json"), "the copy of the program")

    def get_command(self) -> list[str]:
        return [f"--env=SPLICE_PROGRAM_DIRECTORY={self.script.parent}", *super().get_command()]

    def install_build(self, build: str) -> None:
        (self.script.parent / "assets/build").write_text(build)

    def list_copies(self, pattern: str) -> list[Path]:
        return list(
            Path(self.cluster.get_node("host-1").data_directory).glob(f"programs/*/{pattern}")
        )


class UnkeptRooms(Rooms):
    """A build also replaces a program file of which agents keep no copy, as an interpreter is."""

    def get_command(self) -> list[str]:
        return [
            f"--env=SPLICE_PROGRAM_FILES={self.script.with_name('node')}",
            *super().get_command(),
        ]

    def install_build(self, build: str) -> None:
        super().install_build(build)
        self.script.with_name("node").write_text(build)
        self.script.with_name("node").chmod(0o755)


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_dev_cluster(tmp_path / "cluster", *OPTIONS) as cluster:
        yield cluster


@pytest.fixture
def rooms(cluster: Cluster, tmp_path: Path) -> Iterator[Rooms]:
    with contextlib.ExitStack() as stack:
        yield UnkeptRooms(cluster, tmp_path / "room.py", stack)


def fail_trial(rooms: Rooms) -> list[str]:
    """Install the build `failed`, and kill its canary. Return the names, the canary's first."""
    cluster = rooms.cluster
    rooms.install_build("failed")
    cluster.run_command("rollout", "start", "--no-wait", *[f"--service={it}" for it in NAMES])
    canary = wait_until(
        lambda: next((it for it in cluster.run_json("service", "list") if it["is_on_trial"]), None),
        "the canary",
    )
    os.kill(canary["holder"]["pid"], signal.SIGKILL)
    assert "halted" in cluster.run_command("rollout", "status", check=False).stderr
    return sorted(NAMES, key=lambda name: name != canary["name"])


def query_new_client(cluster: Cluster, name: str) -> str:
    """Return the build that answers a new client of the service `name`."""
    wait_until(lambda: cluster.get_holder(name), f"a holder of {name}")
    port = int(cluster.run_json("service", "get", name)["listen"][0].rsplit(":", 1)[1])
    with socket.create_connection((cluster.gateways[0].public_ip, port), timeout=30) as client:
        client.sendall(b"?")
        return client.recv(100).split()[0].decode()


def wait_for_kept_program(cluster: Cluster, host: str) -> None:
    directory = Path(cluster.get_node(host).data_directory)
    wait_until(
        lambda: list(directory.glob("programs/*/*.json")), f"a copy of the program on {host}"
    )


def wait_for_withheld_start(cluster: Cluster, name: str) -> None:
    expected = "has failed a trial: replace it, or deploy it with `splice rollout start --service"
    wait_until(
        lambda: f"{expected} {name}`" in cluster.run_command("status", check=False).stdout,
        f"the status to name the failed program of {name}",
    )


def test_restart_waits_for_the_old_files_or_a_rollout(rooms: Rooms) -> None:
    cluster = rooms.cluster
    canary, crashed, _ = fail_trial(rooms)
    os.kill(cluster.get_holder(crashed)["pid"], signal.SIGKILL)
    for name in [canary, crashed]:
        wait_for_withheld_start(cluster, name)

    cluster.run_command("rollout", "start", "--no-wait", f"--service={canary}")
    assert query_new_client(cluster, canary) == "failed"
    assert cluster.get_holder(crashed) is None

    rooms.install_build("first")
    assert query_new_client(cluster, crashed) == "first"
    assert not any(host["quarantine_reason"] for host in cluster.run_json("host", "list"))


def test_terminated_holder_moves_once_the_old_files_are_back(rooms: Rooms) -> None:
    cluster = rooms.cluster
    _, name, _ = fail_trial(rooms)
    holder = cluster.get_holder(name)
    os.kill(holder["pid"], signal.SIGTERM)
    wait_for_withheld_start(cluster, name)
    assert cluster.get_holder(name) == holder
    rooms.install_build("first")
    cluster.wait_for_new_holder(name, holder)
    assert rooms.query_builds() == ["first"] * (SERVICE_COUNT - 1)


def test_update_applies_at_once_to_a_withheld_service(rooms: Rooms, tmp_path: Path) -> None:
    cluster = rooms.cluster
    canary, _, _ = fail_trial(rooms)
    wait_for_withheld_start(cluster, canary)
    rooms.script = tmp_path / "fixed.py"
    rooms.install_build("fixed")
    cluster.run_command("service", "update", canary, *Rooms.get_command(rooms))
    assert query_new_client(cluster, canary) == "fixed"


def test_declaring_its_directory_starts_no_failed_program(cluster: Cluster, tmp_path: Path) -> None:
    directory = tmp_path / "program"
    directory.mkdir()
    with contextlib.ExitStack() as stack:
        canary = fail_trial(UnkeptRooms(cluster, directory / "room.py", stack))[0]
        wait_for_withheld_start(cluster, canary)
        variable = f"--set-env=SPLICE_PROGRAM_DIRECTORY={directory}"
        cluster.run_command("service", "update", canary, variable)
        # Control tries a start each second.
        time.sleep(4)
        assert not cluster.get_holder(canary)


@pytest.mark.parametrize("is_confined", [False, True])
def test_declared_directory_restarts_and_moves_with_its_kept_copy(
    is_confined: bool, tmp_path: Path
) -> None:
    with contextlib.ExitStack() as stack:
        if is_confined:
            cluster = stack.enter_context(run_unprivileged_cluster(*OPTIONS))
        else:
            cluster = stack.enter_context(run_dev_cluster(tmp_path / "cluster", *OPTIONS))
        # Landlock grants a sibling of the agent's directory by its inode, which the copy lacks.
        rooms = DeclaredRooms(cluster, cluster.directory / "program", stack)
        canary, crashed, terminated = fail_trial(rooms)
        holders = {name: cluster.get_holder(name) for name in [crashed, terminated]}
        assert query_new_client(cluster, canary) == "first"

        os.kill(holders[crashed]["pid"], signal.SIGKILL)
        os.kill(holders[terminated]["pid"], signal.SIGTERM)
        for name, holder in holders.items():
            cluster.wait_for_new_holder(name, holder)
        assert rooms.query_builds() == ["first"]
        assert query_new_client(cluster, crashed) == "first"
        assert (rooms.script.parent / "assets/build").read_text() == "failed"

        cluster.run_command("rollout", "start", "--min-healthy=0")
        assert [query_new_client(cluster, name) for name in NAMES] == ["failed"] * SERVICE_COUNT


@pytest.mark.parametrize("failure", ["trial", "start", "untried_start"])
def test_undeclared_program_restarts_and_moves_with_its_kept_files(failure: str) -> None:
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(run_unprivileged_cluster(*OPTIONS))
        # Landlock grants a sibling of the agent's directory by its inode, which the copy lacks.
        rooms = SystemRooms(cluster, cluster.directory / "room.py", stack)
        wait_for_kept_program(cluster, "host-1")
        crashed, terminated = NAMES[:2]
        if failure == "trial":
            canary, crashed, terminated = fail_trial(rooms)
            assert query_new_client(cluster, canary) == "first"
        else:
            # Every host gets a copy, because a start that has not failed a trial tries no others.
            for host in cluster.run_json("host", "list")[1:]:
                cluster.run_command("move", NAMES[2], f"--to={host['name']}")
                wait_for_kept_program(cluster, host["name"])
            rooms.script.write_text("raise SystemExit(1)")
        if failure == "start":
            assert "halted" in cluster.run_command("rollout", "start", check=False).stderr
        for name, number in [(crashed, signal.SIGKILL), (terminated, signal.SIGTERM)]:
            holder = cluster.get_holder(name)
            os.kill(holder["pid"], number)
            cluster.wait_for_new_holder(name, holder)
        assert rooms.query_builds() == ["first"] * (1 if failure == "trial" else 2)
        assert query_new_client(cluster, crashed) == "first"


def test_failed_directory_does_not_start_under_another_entry_script(
    cluster: Cluster, tmp_path: Path
) -> None:
    with contextlib.ExitStack() as stack:
        (tmp_path / "program").mkdir()
        (entry_script := tmp_path / "program/lobby.py").write_text("")
        rooms = DeclaredRooms(cluster, tmp_path / "program", stack)
        options = [f"--listen=tcp://0.0.0.0:{cluster.allocate_port()}", "--host=host-1"]
        options += [f"--env=PYTHONPATH={REPOSITORY_ROOT}/sdk/python/src", *rooms.get_command()]
        cluster.run_command("service", "create", "lobby", *options, str(entry_script))
        wait_until(lambda: len(rooms.list_copies("*.json")) == 2, "the manifest of lobby")
        fail_trial(rooms)
        holder = cluster.get_holder("lobby")
        os.kill(holder["pid"], signal.SIGKILL)
        cluster.wait_for_new_holder("lobby", holder)
        assert query_new_client(cluster, "lobby") == "first"


@pytest.mark.parametrize("changed_file", ["copy", "external"])
def test_kept_copy_does_not_start_unless_it_is_the_whole_program(
    cluster: Cluster, changed_file: str, tmp_path: Path
) -> None:
    library = tmp_path / "library"
    library.write_text("first")

    class RoomsWithLibrary(DeclaredRooms):
        def get_command(self) -> list[str]:
            return [f"--env=SPLICE_PROGRAM_FILES={library}", *super().get_command()]

    with contextlib.ExitStack() as stack:
        rooms = RoomsWithLibrary(cluster, tmp_path / "program", stack)
        [copy] = rooms.list_copies("files/assets/build")
        copy.chmod(0o600)
        (copy if changed_file == "copy" else library).write_text("other")
        canary, _, _ = fail_trial(rooms)
        wait_for_withheld_start(cluster, canary)
        log_file = Path(cluster.get_node("host-1").log_file)
        wait_until(
            lambda: "cannot start a kept program" in log_file.read_text(),
            "the agent to reject its copy",
        )
        assert cluster.get_holder(canary) is None


def test_unusable_program_directory_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "large").mkdir()
    with (tmp_path / "large/file").open("w") as file:
        file.truncate(3 << 30)
    for host in cluster.run_json("host", "list")[1:]:
        cluster.run_command("host", "cordon", host["name"])
    for directory, expected in [
        ("relative", "needs a working directory"),
        (tmp_path / "large", "more than 2147483648 bytes"),
        (cluster.get_node("host-1").data_directory, "overlaps the agent's files"),
    ]:
        listen = f"--listen=tcp://0.0.0.0:{cluster.allocate_port()}"
        variable = f"--env=SPLICE_PROGRAM_DIRECTORY={directory}"
        arguments = ["service", "create", "ledger", listen, variable, "--", *LEDGER_COMMAND]
        assert expected in cluster.run_command(*arguments, check=False).stderr


def test_policy_moves_an_image_whose_program_file_has_changed(
    cluster: Cluster, tmp_path: Path
) -> None:
    script = tmp_path / "server.py"
    script.write_text("first")
    # The server ignores this argument, but the agent counts it as a program file.
    address = create_tcp_service(cluster, "server", [*build_evaluating_command(), str(script)])
    with EvaluatingClient(address) as client:
        assert client.evaluate("1") == 1
        holder = cluster.get_holder("server")
        script.write_text("second")
        cluster.run_command("reshuffle", "policy", "--interval=0.5")
        wait_until(lambda: cluster.get_holder("server")["pid"] != holder["pid"], "the move")
        assert client.evaluate("2") == 2
