"""Starts a temporary cluster for a reproducer. The binary comes from $SPLICE_BINARY."""

import contextlib
import ctypes
import json
import os
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

SPLICE_BINARY = os.path.abspath(os.environ["SPLICE_BINARY"])
LEDGER_COMMAND = [SPLICE_BINARY, "example", "ledger"]
CLONE_NEWNET = 0x40000000


def wait_until(predicate, timeout_s, interval_s=0.1):
    """Return the first truthy result of `predicate`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval_s)
    return None


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


class Cluster:
    def __init__(self, directory):
        self.directory = Path(directory)
        self.manifest = json.loads((self.directory / "cluster.json").read_text())
        self.nodes = {node["name"]: node for node in self.manifest["nodes"]}
        self.processes = []

    def run_command(self, *arguments, timeout_s=60):
        """Return the JSON document of an operator command, also when the command fails."""
        options = ["--json", f"--timeout={timeout_s}", "--config", self.manifest["operator_config"]]
        result = subprocess.run([SPLICE_BINARY, *options, *arguments], capture_output=True)
        if not result.stdout:
            raise RuntimeError(f"{arguments} printed no JSON: {result.stderr.decode()}")
        return json.loads(result.stdout)

    def create_service(self, name, *options, command=LEDGER_COMMAND):
        service = self.run_command("service", "create", name, *options, "--", *command)
        assert "message" not in service, service
        return service

    def get_holder(self, name):
        return self.run_command("service", "get", name).get("holder")

    def stop_node(self, name, signal_number=signal.SIGKILL):
        pid = self.nodes[name]["pid"]
        if is_running(pid):
            os.kill(pid, signal_number)
        assert wait_until(lambda: not is_running(pid), 40, 0.01), f"{name} did not exit"

    def start_node(self, name, environment=None):
        node = self.nodes[name]
        with open(node["log_file"], "ab") as log:
            process = subprocess.Popen(
                node["command"], stdout=log, stderr=log, env=os.environ | (environment or {})
            )
        self.processes.append(process)
        node["pid"] = process.pid

    def run_lab_command(self, *arguments):
        command = [SPLICE_BINARY, "lab", *arguments, f"--directory={self.directory}"]
        subprocess.run(command, check=True, capture_output=True)

    def connect_client(self, gateway_name, port, timeout_s=2):
        return socket.create_connection((self.nodes[gateway_name]["public_ip"], port), timeout_s)

    def query_ledger(self, gateway_name, port):
        """Return the reply fields of one request on a new connection, or None after an error."""
        with contextlib.suppress(OSError), self.connect_client(gateway_name, port) as client:
            return send_request(client)
        return None

    def kill_restarted_nodes(self):
        for process in self.processes:
            process.kill()
            process.wait()


def send_request(client, line=b"request"):
    """Return the ledger's reply: sequence, checksum, total, service, pid and request."""
    client.sendall(line + b"\n")
    return client.recv(4096).decode().split()


@contextlib.contextmanager
def run_lab(*options, directory=None):
    """Run `splice lab`, and move this process into the operator's network namespace."""
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = directory or f"{temporary_directory}/lab"
        command = [SPLICE_BINARY, "lab", "up", f"--directory={directory}", *options]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        cluster = Cluster(directory)
        try:
            with open("/run/netns/" + cluster.manifest["lab"]["operator_namespace"]) as namespace:
                if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET):
                    raise OSError(ctypes.get_errno(), "setns failed")
            yield cluster
        finally:
            cluster.kill_restarted_nodes()
            cluster.run_lab_command("down")


@contextlib.contextmanager
def run_dev_cluster(*options):
    with tempfile.TemporaryDirectory() as directory:
        command = [SPLICE_BINARY, "dev", f"--directory={directory}", *options]
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        with contextlib.ExitStack() as stack:
            stack.callback(process.wait)
            stack.callback(process.terminate)
            assert wait_until(Path(directory, "cluster.json").exists, 60), "no cluster.json"
            cluster = Cluster(directory)
            stack.callback(cluster.kill_restarted_nodes)
            yield cluster
