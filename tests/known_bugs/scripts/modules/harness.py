"""Starts a temporary cluster and provides clients that verify each ledger reply."""

import contextlib
import json
import os
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
import zlib
from pathlib import Path

BINARY = os.path.abspath(os.environ["SPLICE_BINARY"])
BASE_PORT = int(os.environ.get("SPLICE_BASE_PORT", "23100"))


def wait_until(predicate, timeout_s=30):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if result := predicate():
                return result
        time.sleep(0.1)
    return None


def report_result(is_correct, figure):
    print(figure)
    sys.exit(0 if is_correct else 1)


class Cluster:
    """A `splice dev` cluster in a temporary directory."""

    def __init__(self, *options):
        self.options = options
        self.processes = []

    def __enter__(self):
        self.temporary_directory = tempfile.TemporaryDirectory()
        self.root = Path(self.temporary_directory.name)
        self.directory = self.root / "cluster"
        self.start_process([BINARY, "dev", "--directory", self.directory, *self.options], "dev")
        manifest = self.directory / "cluster.json"
        assert wait_until(manifest.exists, 60), "cluster.json did not appear within 60 s"
        self.manifest = json.loads(manifest.read_text())
        self.nodes = {node["name"]: node for node in self.manifest["nodes"]}
        return self

    def __exit__(self, *_):
        for process in reversed(self.processes[1:]):
            process.kill()
            process.wait()
        self.processes[0].terminate()
        self.processes[0].wait()
        self.temporary_directory.cleanup()

    def start_process(self, command, log_name):
        with open(self.root / f"{log_name}.log", "ab") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.processes.append(process)
        return process

    def run_command(self, *arguments, check=True):
        command = [BINARY, "--config", self.manifest["operator_config"], *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True)
        assert not check or result.returncode == 0, f"{arguments}: {result.stderr}"
        return result

    def get_json(self, *arguments):
        return json.loads(self.run_command("--json", *arguments, check=False).stdout)

    def create_ledger(self, name, port, *options, scheme="tcp"):
        listen_url = f"{scheme}://0.0.0.0:{port}"
        self.run_command(
            "service",
            "create",
            name,
            "--listen",
            listen_url,
            *options,
            "--",
            BINARY,
            "example",
            "ledger",
        )

    def stop_node(self, name, signal_number=signal.SIGTERM):
        pid = self.nodes[name]["pid"]
        os.kill(pid, signal_number)
        stat = Path(f"/proc/{pid}/stat")
        assert wait_until(lambda: not stat.exists() or ") Z " in stat.read_text(), 60)

    def start_node(self, name):
        self.nodes[name]["pid"] = self.start_process(self.nodes[name]["command"], name).pid

    def read_endpoint(self, name, path="metrics"):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return (
            opener.open(f"http://{self.nodes[name]['metrics_address']}/{path}", timeout=5)
            .read()
            .decode()
        )

    def wait_for_node(self, name, timeout_s=30):
        return wait_until(lambda: self.read_endpoint(name, "ready") is not None, timeout_s)

    def connect_client(self, port, gateway="gateway-1", use_tls=False):
        connection = socket.create_connection((self.nodes[gateway]["public_ip"], port), timeout=5)
        if use_tls:
            context = ssl.create_default_context(cafile=self.manifest["ca_file"])
            connection = context.wrap_socket(connection, server_hostname="localhost")
        return LedgerClient(connection)


class LedgerClient:
    def __init__(self, connection):
        self.connection = connection
        self.reader = connection.makefile("rb")
        self.address = "%s:%d" % connection.getsockname()
        self.sequence = self.checksum = 0
        self.error = self.total = self.pid = None

    def verify_request(self, request=b"ping"):
        """Returns False if the connection has failed, and raises AssertionError on a wrong reply."""
        if self.error:
            return False
        try:
            self.connection.sendall(request + b"\n")
            reply = self.reader.readline()
            if not reply:
                raise ConnectionError("EOF")
        except OSError as error:
            self.error = error
            return False
        self.sequence += 1
        self.checksum = zlib.crc32(request, self.checksum)
        sequence, checksum, total, _, pid, echo = reply[:-1].split(b" ", 5)
        assert (int(sequence), int(checksum, 16), echo) == (
            self.sequence,
            self.checksum,
            request,
        ), reply
        self.total, self.pid = int(total), int(pid)
        return True
