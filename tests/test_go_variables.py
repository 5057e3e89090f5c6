"""What a move of a Go server would lose refuses that move."""

import socket
import subprocess
from pathlib import Path

import pytest

from cluster import Cluster, wait_until
from sidecar_commands import SDK_DIRECTORY, wrap_in_sidecar


def build_program(directory: Path, name: str, mode: str = "exe") -> str:
    program = str(directory / name)
    command = ["go", "build", f"-buildmode={mode}", "-o", program, f"./testdata/{name}"]
    subprocess.run(command, cwd=SDK_DIRECTORY / "go", check=True)
    return program


@pytest.mark.parametrize(("mode", "local_names"), [("exe", []), ("pie", []), ("exe", ["history"])])
def test_changed_variable_refuses_moves_unless_it_is_local(
    cluster: Cluster, tmp_path: Path, mode: str, local_names: list[str]
) -> None:
    name, program = "-".join([mode, *local_names]), build_program(tmp_path, "history", mode)
    ports = cluster.create_service(name, "tcp", command=wrap_in_sidecar([program, *local_names]))
    address = (cluster.gateways[0].public_ip, ports["tcp"])
    with socket.create_connection(address, 60) as client, client.makefile() as lines:
        assert lines.readline() == "recovered false\n"
        cluster.run_command("move", name)
        assert lines.readline() == "recovered true\n"
        client.sendall(b"a\n")
        assert lines.readline() == "1 [a]\n"
        result = cluster.run_command("move", name, check=bool(local_names))
        if local_names:
            return
        assert "`main.chat.history` would be lost" in result.stderr
        client.sendall(b"b\n")
        assert lines.readline() == "1 [a b]\n"
        cluster.run_command("move", name, "--force")
        # The client has seen the lost history. The restart's greeting may precede the reset.
        with pytest.raises(ConnectionResetError):
            lines.read()
    with socket.create_connection(address, 60) as client, client.makefile() as lines:
        assert lines.readline() == "recovered false\n"
        client.sendall(b"c\n")
        # The registry has the restart of the reset client, which it never removes, and this client.
        assert lines.readline() == "2 [c]\n"


@pytest.mark.parametrize(
    ("mode", "command", "cause"),
    [
        ("exe", "subscribe", "`main.topics` would be lost"),
        ("pie", "subscribe", "`main.topics` would be lost"),
        ("exe", "remind", "`main.sendReminder` is unfinished"),
        ("exe", "view", "`main.relayFeed` reads a feed"),
    ],
)
def test_forced_move_resets_only_the_blocking_connection(
    cluster: Cluster, tmp_path: Path, mode: str, command: str, cause: str
) -> None:
    name, program = f"{mode}-{command}", build_program(tmp_path, "undeclared", mode)
    ports = cluster.create_service(name, "tcp", command=wrap_in_sidecar([program, "plain"]))
    address = (cluster.gateways[0].public_ip, ports["tcp"])
    with (
        socket.create_connection(address, 60) as blocker,
        socket.create_connection(address, 60) as bystander,
    ):
        bystander.sendall(b"count\n")
        bystander.recv(100)
        cluster.run_command("move", name)
        blocker.sendall(f"{command}\n".encode())
        assert blocker.recv(7) == b"2 2 2 \n"
        if command == "view":
            assert blocker.recv(100) == b"news\n"
        assert cause in cluster.run_command("move", name, check=False).stderr
        cluster.run_command("move", name, "--force")
        with pytest.raises(ConnectionResetError):
            blocker.recv(100)

        def is_only_client() -> bool:
            bystander.sendall(b"count\n")
            return bystander.recv(100).endswith(b" 1 \n")

        # The reset can reach the client before its handler's goroutine has run.
        wait_until(is_only_client, "the end of the blocker's handler")


def test_concurrent_writes_do_not_crash_the_check(tmp_path: Path) -> None:
    subprocess.run([build_program(tmp_path, "concurrent")], check=True)
