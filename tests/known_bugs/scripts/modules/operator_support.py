"""Clusters, servers and clients for the scripts of the operator's tools. Each script runs in a private network namespace."""

import contextlib
import ctypes
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

BINARY = os.path.abspath(os.environ["SPLICE_BINARY"])
BASE_PORT = int(os.environ.get("SPLICE_BASE_PORT", "18000"))
CLONE_NEWNET = 0x40000000

# Answers each line with a request count that is only in memory. "dial IP PORT" opens an outbound
# connection, and "relay" sends one line over it.
COUNTER_SERVER = r"""
import os, socket, sys, threading
version, count, upstream = (sys.argv[1:] or ["v1"])[0], 0, None
def serve_client(client):
    global count, upstream
    for line in client.makefile("rb"):
        words, result = line.split(), b"ok"
        count += 1
        try:
            if words[0] == b"dial":
                upstream = socket.create_connection((words[1].decode(), int(words[2])), 10)
            elif words[0] == b"relay":
                upstream.sendall(b"x")
                result = b"ok" if upstream.recv(1) == b"x" else b"eof"
        except OSError as error:
            result = type(error).__name__.encode()
        client.sendall(b"%d %s %s\n" % (count, version.encode(), result))
listener = socket.create_server(("0.0.0.0", int(os.environ["PORT"])))
while True:
    threading.Thread(target=serve_client, args=(listener.accept()[0],), daemon=True).start()
"""

# Answers each datagram with its name.


def enter_private_network():
    """Moves this process into new network and mount namespaces, so that no port or namespace name is shared."""
    if "OPERATOR_PRIVATE_NETWORK" not in os.environ:
        environment = os.environ | {"OPERATOR_PRIVATE_NETWORK": "1"}
        os.execvpe(
            "unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], environment
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    os.makedirs("/run/netns", exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run/netns"], check=True)


def wait_until(predicate, timeout_s=30, interval_s=0.1):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if result := predicate():
                return result
        time.sleep(interval_s)
    return None


def report_result(is_correct, text):
    print(text)
    sys.exit(0 if is_correct else 1)


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


class Cluster:
    """A `splice dev` cluster in a temporary directory."""

    def __init__(self, *options, binary=BINARY):
        self.options, self.binary, self.processes = options, binary, []

    def __enter__(self):
        self.root = Path(tempfile.mkdtemp(prefix="operator-"))
        self.directory = self.root / "cluster"
        self.start_process(
            [self.binary, "dev", "--directory", self.directory, *self.options],
            self.root / "dev.log",
        )
        manifest = self.directory / "cluster.json"
        if not wait_until(manifest.exists, 60):
            log = (self.root / "dev.log").read_text()
            self.__exit__()
            raise AssertionError(f"cluster.json did not appear within 60 s: {log}")
        self.load_manifest()
        return self

    def load_manifest(self):
        self.manifest = json.loads((self.directory / "cluster.json").read_text())
        self.nodes = {node["name"]: node for node in self.manifest["nodes"]}
        self.config = self.manifest["operator_config"]

    def __exit__(self, *_):
        for process in reversed(self.processes[1:]):
            process.kill()
            process.wait()
        self.processes[0].terminate()
        self.processes[0].wait()
        self.remove_files()

    def remove_files(self):
        if destination := os.environ.get("OPERATOR_LOG_DIRECTORY"):
            for log in self.root.rglob("*.log"):
                copy = Path(destination) / log.relative_to(self.root)
                copy.parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(log, copy)
        shutil.rmtree(self.root, ignore_errors=True)

    def start_process(self, command, log_file):
        with open(log_file, "ab") as log:
            process = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        self.processes.append(process)
        return process

    def build_command(self, *arguments, config=None):
        return [self.binary, "--config", str(config or self.config), *map(str, arguments)]

    def run_command(self, *arguments, check=True, config=None):
        result = subprocess.run(
            self.build_command(*arguments, config=config), capture_output=True, text=True
        )
        result.text = (result.stdout + result.stderr).strip()
        assert not check or result.returncode == 0, f"{arguments}: {result.text}"
        return result

    def start_command(self, *arguments):
        process = subprocess.Popen(
            self.build_command(*arguments),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        self.processes.append(process)
        return process

    def get_json(self, *arguments):
        return json.loads(self.run_command("--json", *arguments, check=False).stdout)

    def get_holder(self, name):
        return self.get_json("service", "get", name).get("holder")

    def list_names(self, role):
        return [name for name, node in self.nodes.items() if node["role"] == role]

    def create_ledger(self, name, port, *options):
        self.run_command(
            "service",
            "create",
            name,
            "--listen",
            f"tcp://0.0.0.0:{port}",
            *options,
            "--",
            self.binary,
            "example",
            "ledger",
        )

    def build_server_command(self, *arguments):
        script = self.root / "counter_server.py"
        if not script.exists():
            script.write_text(COUNTER_SERVER)
        return [
            self.binary,
            "sidecar",
            "--forward",
            "127.0.0.1:0",
            "--",
            sys.executable,
            script,
            *arguments,
        ]

    def create_server(self, name, port, *options):
        self.run_command(
            "service",
            "create",
            name,
            "--listen",
            f"tcp://0.0.0.0:{port}",
            *options,
            "--",
            *self.build_server_command("v1"),
        )

    def stop_node(self, name, signal_number=signal.SIGKILL):
        pid = self.nodes[name]["pid"]
        if is_running(pid):
            os.kill(pid, signal_number)
        assert wait_until(lambda: not is_running(pid), 60, 0.01), f"{name} did not exit"

    def start_node(self, name, wait=True):
        node = self.nodes[name]
        node["pid"] = self.start_process(node["command"], node["log_file"]).pid
        assert not wait or wait_until(lambda: self.read_endpoint(name, "ready") is not None), (
            f"{name} is not ready"
        )

    def read_endpoint(self, name, path="metrics"):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return (
            opener.open(f"http://{self.nodes[name]['metrics_address']}/{path}", timeout=5)
            .read()
            .decode()
        )

    def take_backup(self, name="backup"):
        self.run_command("backup", self.root / name)
        return self.root / name

    def destroy_control_disks(self):
        for name in self.list_names("control"):
            self.stop_node(name)
        for name in self.list_names("control"):
            data_directory = Path(self.nodes[name]["data_directory"])
            shutil.rmtree(data_directory)
            data_directory.mkdir(mode=0o700)

    def force_new_cluster(self, backup_file):
        """Runs the override for "All disks are lost" of docs/control.md on control-1, and starts that node."""
        override = [
            *self.nodes["control-1"]["command"],
            "--force-new-cluster",
            "--backup",
            str(backup_file),
        ]
        subprocess.run(override, check=True, capture_output=True)
        self.start_node("control-1")

    def restore_after_disaster(self, backup_file, timeout_s=40):
        self.destroy_control_disks()
        self.force_new_cluster(backup_file)
        assert self.wait_for_adoption(timeout_s), (
            f"the restore did not finish: {self.run_command('status', check=False).text}"
        )

    def wait_for_adoption(self, timeout_s=40):
        def is_finished():
            status = self.get_json("--timeout=2", "status")
            return status.get("unavailable_service_count") == 0 and "message" not in self.get_json(
                "--timeout=2", "service", "list"
            )

        return wait_until(is_finished, timeout_s)

    def connect_client(self, port, gateway="gateway-1", source_ip=None):
        return LineClient((self.nodes[gateway]["public_ip"], port), source_ip)


class Lab(Cluster):
    """A `splice lab` cluster. This process joins the operator's network namespace."""

    def __enter__(self):
        self.root = Path(tempfile.mkdtemp(prefix="operator-"))
        self.directory = self.root / "cluster"
        self.run_lab_command("up", *self.options)
        self.load_manifest()
        with open("/run/netns/" + self.manifest["lab"]["operator_namespace"]) as namespace:
            if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET):
                raise OSError(ctypes.get_errno(), "setns failed")
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
            process.wait()
        self.run_lab_command("down")
        self.remove_files()

    def run_lab_command(self, *arguments):
        result = subprocess.run(
            [self.binary, "lab", *arguments, f"--directory={self.directory}"],
            capture_output=True,
            text=True,
        )
        assert result.returncode == 0, f"lab {arguments}: {result.stderr}"


class LineClient:
    def __init__(self, address, source_ip=None):
        self.connection = socket.create_connection(address, 15, source_ip and (source_ip, 0))
        self.reader = self.connection.makefile("rb")

    def send_request(self, line="ping"):
        """Returns the reply line, or the name of the error that ended the connection."""
        try:
            self.connection.sendall(line.encode() + b"\n")
            return self.reader.readline().decode().strip() or "EOF"
        except OSError as error:
            return type(error).__name__


class EchoDestination:
    """Stands in for a database. It echoes each byte, and counts its open connections."""

    def __init__(self, ip, port):
        self.listener, self.open_count = socket.create_server((ip, port)), 0
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(
                    target=self.echo_bytes, args=(self.listener.accept()[0],), daemon=True
                ).start()

    def echo_bytes(self, connection):
        self.open_count += 1
        with contextlib.suppress(OSError), connection:
            while data := connection.recv(4096):
                connection.sendall(data)
        self.open_count -= 1
