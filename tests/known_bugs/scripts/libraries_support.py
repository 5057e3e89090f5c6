"""Runs Python and Go services on a temporary `splice dev` cluster. Run the scripts in the project's root."""

import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect

BINARY = os.path.abspath(os.environ["SPLICE_BINARY"])
BASE_PORT = int(os.environ.get("SPLICE_BASE_PORT", "28000"))
# It has FastAPI and redis.
SERVICE_PYTHON = Path.cwd() / ".venv/bin/python"


def wait_until(predicate, timeout_s=30):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if result := predicate():
                return result
        time.sleep(0.05)
    return None


def check_control(expected, observed):
    assert observed == expected, f"control case: expected {expected}; observed {observed}"
    print(f"control case: {observed}", flush=True)


def report_result(is_correct, expected, observed):
    print(f"expected {expected}; observed {observed}")
    sys.exit(0 if is_correct else 1)


def connect_websocket(url):
    return connect(url, proxy=None, ping_interval=None, close_timeout=0.2).__enter__()


def receive_message(client, timeout_s=3):
    """Returns the next message, None after `timeout_s`, or "closed CODE"."""
    try:
        return client.recv(timeout_s)
    except TimeoutError:
        return None
    except ConnectionClosed as error:
        return f"closed {error.rcvd.code if error.rcvd else 1006}"


def send_request(client, message):
    with contextlib.suppress(ConnectionClosed):
        client.send(message)
    return receive_message(client)


class LineClient:
    def __init__(self, address):
        self.connection = socket.create_connection(address, 5)
        self.reader = self.connection.makefile("r")

    def send_request(self, line):
        try:
            self.connection.sendall(f"{line}\n".encode())
            return self.reader.readline().strip() or "EOF"
        except OSError as error:
            return repr(error)


class Cluster:
    def __init__(self, *options):
        self.options = options
        self.processes = []
        self.last_port = BASE_PORT

    def __enter__(self):
        self.temporary_directory = tempfile.TemporaryDirectory()
        self.directory = Path(self.temporary_directory.name)
        self.start_process(
            [
                BINARY,
                "dev",
                "--control-nodes",
                "1",
                "--directory",
                self.directory / "cluster",
                *self.options,
            ]
        )
        manifest_path = self.directory / "cluster/cluster.json"
        if not wait_until(manifest_path.exists, 60):
            self.__exit__()
            raise TimeoutError("cluster.json did not appear within 60 s")
        self.manifest = json.loads(manifest_path.read_text())
        self.gateway_ip = next(
            node["public_ip"] for node in self.manifest["nodes"] if node.get("public_ip")
        )
        return self

    def __exit__(self, *_):
        for process in reversed(self.processes[1:]):
            process.kill()
            process.wait()
        self.processes[0].terminate()
        self.processes[0].wait()
        self.temporary_directory.cleanup()

    def start_process(self, command, **options):
        with open(self.directory / "processes.log", "ab") as log:
            process = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log, **options
            )
        self.processes.append(process)
        return process

    def allocate_port(self):
        self.last_port += 1
        return self.last_port

    def start_redis(self, *options):
        port = self.allocate_port()
        self.start_process(
            [
                "redis-server",
                "--bind",
                "127.0.0.1",
                "--port",
                port,
                "--save",
                "",
                "--dir",
                self.directory,
                *options,
            ]
        )
        assert wait_until(lambda: socket.create_connection(("127.0.0.1", port)).close() is None)
        return port

    def run_command(self, *arguments, check=True):
        command = [
            BINARY,
            "--config",
            self.manifest["operator_config"],
            "--timeout",
            "60",
            *map(str, arguments),
        ]
        result = subprocess.run(command, capture_output=True, text=True)
        assert not check or result.returncode == 0, f"{arguments}: {result.stderr}"
        return result

    def create_service(self, name, scheme, command, sidecar_options=()):
        """Returns the service's public IP address and port."""
        port = self.allocate_port()
        self.run_command(
            "service",
            "create",
            name,
            "--listen",
            f"{scheme}://0.0.0.0:{port}",
            "--",
            BINARY,
            "sidecar",
            *sidecar_options,
            "--",
            *command,
        )
        return self.gateway_ip, port

    def write_python_program(self, name, source):
        """Returns the command that runs `source` with the project's library."""
        path = self.directory / f"{name.replace('-', '_')}_service.py"
        path.write_text(source)
        return ["env", f"PYTHONPATH={Path.cwd() / 'sdk/python/src'}", SERVICE_PYTHON, "-B", path]

    def create_python_service(self, name, source, *arguments):
        """Returns the service's WebSocket URL."""
        return "ws://%s:%d" % self.create_service(
            name, "ws", [*self.write_python_program(name, source), *arguments]
        )

    def build_go_program(self, name, source, *build_options):
        module_directory = self.directory / f"{name}-module"
        module_directory.mkdir()
        (module_directory / "main.go").write_text(source)
        (module_directory / "go.mod").write_text(
            f"module {name}\ngo 1.19\nrequire splice v0.0.0\nreplace splice => {Path.cwd()}/sdk/go\n"
        )
        subprocess.run(
            ["go", "build", *build_options, "-o", name, "."], cwd=module_directory, check=True
        )
        return module_directory / name

    def move_service(self, name, *options):
        """Returns whether the move has completed."""
        result = self.run_command("move", name, *options, check=False)
        if result.returncode:
            print(
                f"the move of {name} failed: {result.stderr.strip().splitlines()[-1]}", flush=True
            )
        return result.returncode == 0

    def read_logs(self, name):
        return self.run_command("service", "logs", name, check=False).stdout

    def deploy_python_revision(self, name, source):
        command = self.write_python_program(f"{name}-next", source)
        self.run_command("service", "update", name, "--", BINARY, "sidecar", "--", *command)
        result = self.run_command("rollout", "start", "--service", name, check=False)
        print(f"the rollout of {name} exited with status {result.returncode}", flush=True)

    def terminate_holder(self, name):
        """Sends SIGTERM to the service's sidecar, and returns whether that has exited within 40 s."""
        pid = int(
            re.search(r'"pid": ?(\d+)', self.run_command("--json", "service", "get", name).stdout)[
                1
            ]
        )
        os.kill(pid, signal.SIGTERM)
        return wait_until(lambda: not os.path.exists(f"/proc/{pid}"), 40)


STEP_SERVICE_SOURCE = """
from fastapi import FastAPI, WebSocket
from splice_sdk import asgi

app, state, hooks = FastAPI(), None, asgi.Hooks()
%s
@app.websocket("/")
async def serve_client(websocket: WebSocket):
    await websocket.accept()
    async for _ in websocket.iter_text():
        await websocket.send_text(str(run_step()))

asgi.run(app, state=state, hooks=hooks)
"""


def find_wrong_cases(cluster, cases, has_move):
    """Each case has code that defines `run_step`, and its three expected results. The move precedes the third."""
    wrong_cases = {}
    for case, (source, expected) in cases.items():
        name = f"{case}-{int(has_move)}"
        client = connect_websocket(
            cluster.create_python_service(name, STEP_SERVICE_SOURCE % source)
        )
        replies = [send_request(client, "step") for _ in range(2)]
        if has_move:
            cluster.move_service(name)
        replies.append(send_request(client, "step"))
        if replies != expected.split():
            wrong_cases[case] = f"{replies[-1]} in place of {expected.split()[-1]}"
    return wrong_cases
