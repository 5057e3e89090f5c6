"""Starts `$SPLICE_BINARY dev` in a temporary directory."""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BINARY = os.environ["SPLICE_BINARY"]


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        manifest = json.loads((directory / "cluster/cluster.json").read_text())
        self.config = manifest["operator_config"]
        self.gateway_ip = next(n["public_ip"] for n in manifest["nodes"] if n.get("public_ip"))

    def run_command(self, *arguments, check=True):
        command = [BINARY, "--config", self.config, "--timeout", "40", *arguments]
        return subprocess.run(command, capture_output=True, text=True, check=check)

    def create_service(self, name, port, source):
        """Runs the Python `source` under the sidecar, and returns its WebSocket URL."""
        path = self.directory / f"{name}.py"
        path.write_text(source)
        self.run_command(
            "service",
            "create",
            name,
            "--listen",
            f"ws://0.0.0.0:{port}",
            "--",
            BINARY,
            "sidecar",
            "--",
            sys.executable,
            str(path),
        )
        return f"ws://{self.gateway_ip}:{port}"


@contextlib.contextmanager
def start_cluster():
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        command = [BINARY, "dev", "--control-nodes", "1", "--directory", directory / "cluster"]
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            deadline = time.monotonic() + 30
            while not (directory / "cluster/cluster.json").exists():
                if time.monotonic() > deadline:
                    raise TimeoutError("cluster.json did not appear within 30 s")
                time.sleep(0.05)
            yield Cluster(directory)
        finally:
            process.terminate()
            process.wait()
