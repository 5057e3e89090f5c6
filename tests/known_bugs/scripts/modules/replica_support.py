"""Programs, clients and operator commands that the scripts of this directory share."""

import contextlib
import os
import subprocess
import sys
import urllib.request
from pathlib import Path

from support import SPLICE_BINARY, wait_until

BASE_PORT = int(os.environ.get("SPLICE_BASE_PORT", "16000"))


def write_program(cluster, name, source, *sidecar_options):
    """Write the Python `source` into the cluster's directory, and return the service's command."""
    path = cluster.directory / f"{name}.py"
    path.write_text(source)
    return [SPLICE_BINARY, "sidecar", *sidecar_options, "--", sys.executable, str(path)]


def get_service(cluster, name):
    return cluster.run_command("service", "get", name)


def is_protected(cluster, name):
    return [it["state"] for it in get_service(cluster, name).get("replicas") or []] == ["in_sync"]


def wait_for_replica(cluster, name):
    assert wait_until(lambda: is_protected(cluster, name), 30), f"{name} has no replica in sync"
    return get_service(cluster, name)


def run_operator(cluster, *arguments, timeout_s=60):
    """Return the exit status and the output of an operator command."""
    options = [f"--timeout={timeout_s}", "--config", cluster.manifest["operator_config"]]
    result = subprocess.run([SPLICE_BINARY, *options, *arguments], capture_output=True, text=True)
    return result.returncode, (result.stdout + result.stderr).strip()


def shut_down_host(cluster, host, timeout_s):
    """Run the command of the unit splice-agent-shutdown, and return its status and last line."""
    command = [*cluster.nodes[host]["command"], "--stop-instances", f"--timeout-s={timeout_s}"]
    result = subprocess.run(command, capture_output=True, text=True)
    return result.returncode, (result.stderr.strip().splitlines() or [""])[-1]


def list_child_pids(pid):
    paths = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(it) for path in paths for it in path.read_text().split()]


def send_signals(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


class LineClient:
    def __init__(self, cluster, port, gateway_name="gateway-1"):
        self.socket = cluster.connect_client(gateway_name, port, 10)
        self.pending_bytes = b""

    def send_line(self, line):
        self.socket.sendall(line.encode() + b"\n")

    def read_line(self, timeout_s=10):
        """Return the next line, "EOF", or the name of the error."""
        self.socket.settimeout(timeout_s)
        while b"\n" not in self.pending_bytes:
            try:
                data = self.socket.recv(65536)
            except OSError as error:
                return type(error).__name__
            if not data:
                return "EOF"
            self.pending_bytes += data
        line, self.pending_bytes = self.pending_bytes.split(b"\n", 1)
        return line.decode()

    def send_request(self, line="count", timeout_s=10):
        try:
            self.send_line(line)
        except OSError as error:
            return type(error).__name__
        return self.read_line(timeout_s)


def is_ready(cluster, name):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError):
        return opener.open(f"http://{cluster.nodes[name]['metrics_address']}/ready", timeout=2)
    return False
