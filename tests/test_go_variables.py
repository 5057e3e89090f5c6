"""A Go package variable that a move would lose refuses that move."""

import socket
import subprocess
from pathlib import Path

import pytest

from cluster import Cluster
from sidecar_commands import SDK_DIRECTORY, wrap_in_sidecar


@pytest.mark.parametrize(("mode", "local_names"), [("exe", []), ("pie", []), ("exe", ["history"])])
def test_changed_variable_refuses_moves_unless_it_is_local(
    cluster: Cluster, tmp_path: Path, mode: str, local_names: list[str]
) -> None:
    name, program = "-".join([mode, *local_names]), str(tmp_path / "history")
    build_command = ["go", "build", f"-buildmode={mode}", "-o", program, "./testdata/history"]
    subprocess.run(build_command, cwd=SDK_DIRECTORY / "go", check=True)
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
        with pytest.raises(ConnectionResetError):
            lines.read()


def test_concurrent_writes_do_not_crash_the_check(tmp_path: Path) -> None:
    program = str(tmp_path / "concurrent")
    build_command = ["go", "build", "-o", program, "./testdata/concurrent"]
    subprocess.run(build_command, cwd=SDK_DIRECTORY / "go", check=True)
    subprocess.run([program], check=True)
