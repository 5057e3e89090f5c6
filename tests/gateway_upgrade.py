"""Replaces a running gateway's process."""

import contextlib
import json
import subprocess
import tomllib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from cluster import COMMAND_TIMEOUT_S, Cluster, Node, run_dev_cluster

# The successor's third message is its commit.
COMMIT_NUMBER = 3


class Upgrader:
    """Starts successors of `gateway`, whose `pid` always names the newest process."""

    def __init__(self, gateway: Node) -> None:
        self.gateway = gateway
        self.processes: list[subprocess.Popen[bytes]] = []

    def start_successor(self, wrapper: Sequence[str] = ()) -> subprocess.Popen[bytes]:
        with open(self.gateway.log_file, "ab") as log:
            command = [*wrapper, *self.gateway.command, "--upgrade"]
            self.processes.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log))
        return self.processes[-1]

    def upgrade_gateway(self) -> int:
        """Wait for a successor's commit, and return the pid of the process that it replaced."""
        successor = self.start_successor()
        assert successor.stdout
        assert successor.stdout.readline().startswith(b"took over"), self.read_log()[-2000:]
        previous_pid, self.gateway.pid = self.gateway.pid, successor.pid
        return previous_pid

    def upgrade_without_quic(self) -> int:
        """Like `upgrade_gateway`, but the QUIC clients stay in the replaced process."""
        with self.change_config({"quic.inherit_connections": False}):
            return self.upgrade_gateway()

    def expect_failure(self, wrapper: Sequence[str] = ()) -> str:
        """Run a successor that must not commit, and return what both processes logged."""
        log_length = len(self.read_log())
        successor = self.start_successor(wrapper)
        assert successor.wait(COMMAND_TIMEOUT_S) != 0
        assert successor.communicate()[0] == b""
        return self.read_log()[log_length:]

    def read_log(self) -> str:
        return Path(self.gateway.log_file).read_text()

    @contextlib.contextmanager
    def change_config(self, changes: dict[str, Any]) -> Iterator[None]:
        """Set the dotted keys of `changes` in the gateway's file, within the context."""
        path = Path(self.gateway.config_file)
        text = path.read_text()
        settings = dict(flatten_table(tomllib.loads(text))) | changes
        path.write_text("".join(f"{key} = {format_value(it)}\n" for key, it in settings.items()))
        try:
            yield
        finally:
            path.write_text(text)


def run_single_gateway_cluster(
    directory: Path, *gateway_settings: str
) -> contextlib.AbstractContextManager[Cluster]:
    """Run a cluster with one gateway, whose `gateway_settings` each have the form KEY=VALUE."""
    options = [f"--set=gateway.{it}" for it in ["reuse_port=false", *gateway_settings]]
    return run_dev_cluster(directory / "cluster", "--gateways=1", "--control-nodes=1", *options)


@contextlib.contextmanager
def create_upgrader(gateway: Node) -> Iterator[Upgrader]:
    upgrader = Upgrader(gateway)
    try:
        yield upgrader
    finally:
        for process in upgrader.processes:
            with process:
                process.kill()


def flatten_table(table: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, Any]]:
    for key, value in table.items():
        if isinstance(value, dict):
            yield from flatten_table(value, f"{prefix}{key}.")
        else:
            yield prefix + key, value


def format_value(value: Any) -> str:
    """Return `value` in TOML's inline syntax."""
    return json.dumps(value, separators=(", ", " = "))


def inject_fault(system_call: str, number: int, effect: str) -> list[str]:
    """Return a wrapper that replaces the main thread's call `number` of `system_call`."""
    rule = f"--inject={system_call}:{effect}:when={number}"
    return ["strace", "--output=/dev/null", f"--trace={system_call}", rule]
