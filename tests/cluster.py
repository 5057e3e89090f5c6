"""Starts Splice clusters for end-to-end tests and runs operator commands against them."""

from __future__ import annotations

import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Any, TypeVar

REPOSITORY_ROOT = Path(__file__).resolve().parent.parent
RELEASES_DIRECTORY = REPOSITORY_ROOT / "target/releases"
SPLICE_BINARY = str(
    Path(os.environ.get("SPLICE_BINARY", REPOSITORY_ROOT / "target/debug/splice")).resolve()
)
LEDGER_COMMAND = [SPLICE_BINARY, "example", "ledger"]
COMMAND_TIMEOUT_S = 90
FIRST_PUBLIC_PORT = 10_000
# Above every cluster's public ports, and below the kernel's ephemeral ports.
MACHINE_PORTS = range(30_000, 32_768)

T = TypeVar("T")
_port_reservations: list[socket.socket] = []


def get_release_binary(release: str) -> str:
    return str(RELEASES_DIRECTORY / release / "target/debug/splice")


OLDEST_RELEASE_DIRECTORY = RELEASES_DIRECTORY / "0.4.0"
OLDEST_BINARY = get_release_binary("0.4.0")


def reserve_machine_port() -> int:
    """Return a port that no other test uses on any IP, for TCP or UDP, until this process exits."""
    reservation = socket.socket(socket.AF_UNIX)
    for port in random.SystemRandom().sample(MACHINE_PORTS, len(MACHINE_PORTS)):
        with contextlib.suppress(OSError):
            reservation.bind(f"\0splice-test-port-{port}")
            _port_reservations.append(reservation)
            return port
    raise RuntimeError(f"every port in {MACHINE_PORTS} is reserved")


def wait_until(predicate: Callable[[], T | None], description: str, timeout_s: float = 30) -> T:
    """Poll `predicate` until it returns a truthy value, and return that value."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_s} s waiting for {description}")
        time.sleep(0.02)
    return result


def read_process_state(pid: int) -> str | None:
    """Return the state letter of proc(5), or None if `pid` does not exist."""
    try:
        stat = Path(f"/proc/{pid}/stat").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return None
    return stat.rpartition(")")[2].split()[0]


def is_process_running(pid: int) -> bool:
    """Return whether `pid` exists and is not a zombie."""
    return read_process_state(pid) not in (None, "Z")


def run_splice(
    *arguments: str, check: bool = True, environment: dict[str, str] | None = None
) -> subprocess.CompletedProcess[str]:
    """Run the binary. With `check`, a non-zero exit status fails the test and shows the output."""
    result = subprocess.run(
        [SPLICE_BINARY, *arguments],
        env=os.environ | (environment or {}),
        capture_output=True,
        text=True,
        timeout=COMMAND_TIMEOUT_S,
    )
    if check:
        assert result.returncode == 0, f"{arguments} failed:\n{result.stdout}{result.stderr}"
    return result


@dataclass
class Node:
    """One entry of `nodes` in cluster.json."""

    name: str
    role: str
    pid: int
    command: list[str]
    data_directory: str
    metrics_url: str
    config_file: str
    log_file: str
    ip: str
    public_ip: str = ""
    namespace: str = ""
    restart_count: int = 0
    helper_pid: int = 0

    def kill(self) -> None:
        """Send SIGKILL and wait for the process to exit."""
        os.kill(self.pid, signal.SIGKILL)
        wait_until(lambda: not is_process_running(self.pid), f"{self.name} to exit")

    def fetch_page(self, path: str) -> str:
        """Return the body of `path` on the node's metrics listener."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(self.metrics_url.removesuffix("/metrics") + path, timeout=10) as response:
            return str(response.read().decode())

    def is_ready(self) -> bool:
        with contextlib.suppress(OSError):
            return bool(self.fetch_page("/ready"))
        return False

    def read_metrics(self) -> dict[str, float]:
        """Return each Prometheus sample, keyed by its name with labels."""
        lines = self.fetch_page("/metrics").splitlines()
        samples = (line.rpartition(" ") for line in lines if line and not line.startswith("#"))
        return {name: float(value) for name, _, value in samples}

    def read_gateway_metric(self, name: str) -> float:
        return self.read_metrics().get(f"splice_gateway_{name}", 0)


class Cluster:
    """A running cluster, as described by `directory`/cluster.json."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.manifest: dict[str, Any] = json.loads((directory / "cluster.json").read_text())
        self.operator_config: str = self.manifest["operator_config"]
        self.ca_file: str = self.manifest["ca_file"]
        field_names = {field.name for field in fields(Node)}
        self.nodes = [
            Node(**{key: value for key, value in node.items() if key in field_names})
            for node in self.manifest["nodes"]
        ]
        self.control_nodes = [node for node in self.nodes if node.role == "control"]
        self.gateways = [node for node in self.nodes if node.role == "gateway"]
        self.agents = [node for node in self.nodes if node.role == "agent"]
        self._ports = itertools.count(FIRST_PUBLIC_PORT)
        self._restarted_processes: list[subprocess.Popen[bytes]] = []

    def run_command(self, *arguments: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        """Run an operator command against this cluster."""
        environment = {"SPLICE_CONFIG": self.operator_config}
        return run_splice(*arguments, check=check, environment=environment)

    def run_json(self, *arguments: str, check: bool = True) -> Any:
        """Run an operator command with `--json` and return the parsed document."""
        return json.loads(self.run_command(*arguments, "--json", check=check).stdout)

    def repeat_during_command(self, action: Callable[[], None], *arguments: str) -> None:
        """Repeat `action` while an operator command runs, and once more after it."""
        with ThreadPoolExecutor() as executor:
            command = executor.submit(self.run_command, *arguments)
            while not command.done():
                action()
            command.result()
        action()

    def sum_gateway_metric(self, name: str) -> float:
        return sum(gateway.read_gateway_metric(name) for gateway in self.gateways)

    def call_api(
        self,
        path: str,
        method: str = "GET",
        headers: dict[str, str] | None = None,
        node: Node | None = None,
    ) -> str:
        """Return the body of a request to a control node, made with the operator's key."""
        directory = Path(self.operator_config).parent
        context = ssl.create_default_context(cafile=directory / "ca.pem")
        context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        url = f"https://{(node or self.control_nodes[0]).ip}:7400{path}"
        request = urllib.request.Request(url, headers=headers or {}, method=method)
        with urllib.request.build_opener(*handlers).open(request, timeout=30) as response:
            return str(response.read().decode())

    def allocate_port(self) -> int:
        """Return a public port that no other service of this cluster uses."""
        return next(self._ports)

    def create_service(
        self, name: str, *schemes: str, command: list[str] | None = None
    ) -> dict[str, int]:
        """Create a service (by default the ledger) and return its public port for each scheme."""
        ports = {scheme: self.allocate_port() for scheme in schemes}
        listen = [f"--listen={scheme}://0.0.0.0:{port}" for scheme, port in ports.items()]
        command = command or LEDGER_COMMAND
        self.run_command("service", "create", name, *listen, "--", *command)
        return ports

    def create_ledger(self, name: str, *urls: str) -> None:
        listen = [f"--listen={url}" for url in urls]
        self.run_command("service", "create", name, *listen, "--", *LEDGER_COMMAND)

    def create_tls_context(self) -> ssl.SSLContext:
        """Return a client context that verifies the gateways' certificate for `localhost`."""
        return ssl.create_default_context(cafile=self.ca_file)

    def get_node(self, name: str) -> Node:
        return next(node for node in self.nodes if node.name == name)

    def get_leader(self) -> Node:
        return self.get_node(self.run_json("status")["leader"])

    def count_running_processes(self, pids: Iterable[int]) -> int:
        """Count the `pids` that run in this cluster. Other processes may have reused the rest."""
        process_count = 0
        for pid in pids:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
                path = Path(f"/proc/{pid}/cwd").readlink()
                process_count += path.is_relative_to(self.directory.resolve())
        return process_count

    def get_holder(self, service_name: str) -> Any:
        """Return the instance that holds the service, or None."""
        return self.run_json("service", "get", service_name)["holder"]

    def wait_for_new_holder(self, service_name: str, old_holder: Any) -> Any:
        """Return the holder of the service once there is one other than `old_holder`."""
        wait_until(lambda: self.get_holder(service_name) not in (None, old_holder), "a new holder")
        return self.get_holder(service_name)

    def restart_node(self, node: Node) -> None:
        """Start a killed node again from its recorded command."""
        with open(node.log_file, "ab") as log:
            process = subprocess.Popen(node.command, stdout=log, stderr=log)
        self._restarted_processes.append(process)
        node.pid = process.pid
        node.restart_count += 1

    def reissue_key(self, node: Node | None) -> None:
        """Have `splice init` issue a new key for `node`, or else for the operator."""
        with tempfile.TemporaryDirectory() as directory:
            shutil.copytree(self.directory / "authority", Path(directory, "authority"))
            roles = {"control": self.control_nodes, "gateway": self.gateways, "host": self.agents}
            options = [f"--{role}={member.ip}" for role in roles for member in roles[role]]
            run_splice("init", f"--directory={directory}", *options)
            subdirectory = f"nodes/{node.name}" if node else "operator"
            for name in ["certificate.pem", "key.pem"]:
                shutil.copy(Path(directory, subdirectory, name), self.directory / subdirectory)

    def stop_restarted_nodes(self) -> None:
        for process in self._restarted_processes:
            process.kill()
            process.wait()


@contextlib.contextmanager
def run_dev_cluster(
    directory: Path, *options: str, binary: str = SPLICE_BINARY, prefix: Iterable[str] = ()
) -> Iterator[Cluster]:
    """Run `splice dev` with `options` for the duration of the context, behind `prefix`."""
    process = subprocess.Popen([*prefix, binary, "dev", "--directory", directory, *options])

    def is_ready() -> bool:
        assert process.poll() is None, f"splice dev exited with status {process.returncode}"
        return (directory / "cluster.json").exists()

    with contextlib.ExitStack() as stack:
        stack.callback(process.wait, COMMAND_TIMEOUT_S)
        stack.callback(process.terminate)
        wait_until(is_ready, "cluster.json", COMMAND_TIMEOUT_S)
        cluster = Cluster(directory)
        stack.callback(cluster.stop_restarted_nodes)
        yield cluster
