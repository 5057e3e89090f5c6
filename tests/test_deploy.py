"""The files under deploy/, installed into a temporary root directory."""

import contextlib
import json
import os
import re
import shlex
import shutil
import signal
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import REPOSITORY_ROOT, SPLICE_BINARY, is_process_running, run_splice, wait_until
from forwarded_server import EvaluatingClient, build_evaluating_command

IP = "127.9.0.1"
NODE_NAMES = {"control": "control-1", "gateway": "gateway-1", "agent": "host-1"}

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("systemd-analyze"), reason="needs root and systemd"
)


def install_node(root: Path, role: str) -> subprocess.CompletedProcess[str]:
    command = [str(REPOSITORY_ROOT / "deploy/install-node"), role]
    command.append(f"{root}/cluster/nodes/{NODE_NAMES[role]}")
    environment = os.environ | {"DESTDIR": str(root)}
    return subprocess.run(command, env=environment, capture_output=True, text=True)


@pytest.fixture(scope="module")
def root() -> Iterator[Path]:
    """A root with one node of each role. The nodes' users could not enter pytest's directories."""
    with tempfile.TemporaryDirectory() as directory:
        root = Path(directory)
        root.chmod(0o755)
        subprocess.run(["install", "-D", SPLICE_BINARY, root / "usr/local/bin/splice"], check=True)
        subprocess.run(["install", "-D", "-t", root / "bin", "/bin/sh"], check=True)
        options = [f"--{role}={IP}" for role in ("control", "gateway", "host")]
        options += [f"--directory={root}/cluster", "--set=control.mark_directory=run"]
        run_splice("init", *options)
        for role in NODE_NAMES:
            result = install_node(root, role)
            assert result.returncode == 0, result.stderr
        (root / "etc/systemd/system/sysinit.target").write_text("[Unit]\n")
        yield root


@contextlib.contextmanager
def run_unit(root: Path, role: str, key: str = "ExecStart") -> Iterator[subprocess.Popen[bytes]]:
    """Run a unit's command with its user, capabilities, environment and working directory."""
    lines = (root / f"etc/systemd/system/splice-{role}.service").read_text().splitlines()
    settings = dict(line.split("=", 1) for line in lines if "=" in line)
    users = [line.split(":") for line in (root / "etc/passwd").read_text().splitlines()]
    [(uid, gid)] = [fields[2:4] for fields in users if fields[0] == settings["User"]]
    names = settings.get("AmbientCapabilities", "").lower().replace("cap_", "+").split()
    capabilities = ",".join(["-all", *names])
    command = ["setpriv", f"--reuid={uid}", f"--regid={gid}", "--clear-groups", "--no-new-privs"]
    command += [f"--inh-caps={capabilities}", f"--ambient-caps={capabilities}"]
    command += ["env", settings["Environment"]]
    command += shlex.split(re.sub("/(usr/local|var/lib)/", rf"{root}\g<0>", settings[key]))
    with subprocess.Popen(command, cwd=f"{root}{settings['WorkingDirectory']}") as process:
        try:
            yield process
        finally:
            process.kill()


def list_unit_errors(root: Path, unit: str) -> list[str]:
    command = ["systemd-analyze", "verify", f"--root={root}", unit]
    return subprocess.run(command, capture_output=True, text=True).stderr.splitlines()


@pytest.mark.parametrize("role", [*NODE_NAMES, "agent-shutdown"])
def test_unit_is_valid_and_enabled(root: Path, role: str) -> None:
    unit = f"splice-{role}.service"
    assert list_unit_errors(root, unit) == []
    assert (root / "etc/systemd/system/multi-user.target.wants" / unit).is_symlink()


def test_instances_run_only_while_remote_file_systems_are_mounted(root: Path) -> None:
    """systemd stops a unit before those that it starts after."""

    def list_predecessors(role: str) -> list[str]:
        text = (root / f"etc/systemd/system/splice-{role}.service").read_text()
        return " ".join(re.findall("^After=(.*)", text, re.MULTILINE)).split()

    assert "remote-fs.target" in list_predecessors("agent")
    assert {"remote-fs.target", "multi-user.target"} <= set(list_predecessors("agent-shutdown"))


def test_unit_check_rejects_an_unknown_key(root: Path) -> None:
    unit_file = root / "etc/systemd/system/splice-agent.service"
    unit_file.with_stem("broken").write_text(unit_file.read_text().replace("KillMode", "Killmode"))
    assert "Killmode" in str(list_unit_errors(root, "broken.service"))


def test_second_install_is_refused(root: Path) -> None:
    result = install_node(root, "control")
    assert result.returncode == 1
    assert "exists" in result.stderr


def test_unprivileged_nodes_move_a_service_on_a_privileged_port(root: Path) -> None:
    options = [f"--config={root}/cluster/operator/operator.toml", "--json"]
    command = ["--", f"{root}/usr/local/bin/splice", "example", "ledger"]
    with run_unit(root, "control"), run_unit(root, "gateway"), run_unit(root, "agent"):
        wait_until(lambda: json.loads(run_splice(*options, "gateway", "list").stdout), "a gateway")
        run_splice(*options, "service", "create", "a", f"--listen=tcp://{IP}:443", *command)
        try:
            with socket.create_connection((IP, 443), 30) as client, client.makefile() as replies:
                client.sendall(b"before\n")
                assert replies.readline().startswith("1 ")
                move = json.loads(run_splice(*options, "move", "a", "--to=host-1").stdout)
                client.sendall(b"after\n")
                assert replies.readline().startswith("2 ")
            pid = move["target"]["pid"]
            assert "CapEff:\t0000000000000000" in Path(f"/proc/{pid}/status").read_text()
        finally:
            run_splice(*options, "service", "delete", "a")
        wait_until(lambda: not is_process_running(pid), "the instance to exit")


def test_confined_agent_moves_an_unmodified_server(root: Path) -> None:
    options = [f"--config={root}/cluster/operator/operator.toml", "--json"]
    command = [f"{root}/usr/local/bin/splice", *build_evaluating_command()[1:]]
    with run_unit(root, "control"), run_unit(root, "gateway"), run_unit(root, "agent"):
        wait_until(lambda: json.loads(run_splice(*options, "gateway", "list").stdout), "a gateway")
        run_splice(*options, "service", "create", "b", f"--listen=tcp://{IP}:444", "--", *command)
        try:
            with EvaluatingClient((IP, 444)) as client:
                client.execute("state = 7")
                move = json.loads(run_splice(*options, "move", "b", "--to=host-1").stdout)
                assert client.evaluate("state") == 7
                key_file = f"{root}/var/lib/splice-agent/key.pem"
                assert client.evaluate(f"open({key_file!r})") == "PermissionError"
                assert "CapPrm:\t0000000000000000" in client.evaluate(
                    "open('/proc/2/status').read()"
                )
        finally:
            run_splice(*options, "service", "delete", "b")
        wait_until(lambda: not is_process_running(move["target"]["pid"]), "the instance to exit")


def test_gateway_reload_upgrades_and_names_the_new_main_process(
    root: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def run_reload() -> int:
        with run_unit(root, "gateway", "ExecReload") as process:
            return process.wait(60)

    assert run_reload() == 1, "no gateway runs"
    monkeypatch.setenv("NOTIFY_SOCKET", f"{root}/notify")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(f"{root}/notify")
        manager.settimeout(30)
        (root / "notify").chmod(0o777)
        with run_unit(root, "control"), run_unit(root, "gateway") as first_process:
            pids = [first_process.pid]
            try:
                for _ in range(2):
                    wait_until(lambda: run_reload() == 0, "the gateway to accept an upgrade")
                    pids.append(int(manager.recv(100).removeprefix(b"MAINPID=")))
                    wait_until(lambda: not is_process_running(pids[-2]), "the predecessor's exit")
                assert first_process.wait() == 0
                assert is_process_running(pids[-1])
            finally:
                os.kill(pids[-1], signal.SIGKILL)
