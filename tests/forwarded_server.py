"""An unmodified server that evaluates its clients' Python code, and what tests ask about it."""

import ast
import contextlib
import os
import socket
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Self

from cluster import Cluster, run_dev_cluster, wait_until
from sidecar_commands import wrap_in_sidecar

NO_NAMESPACES = "SPLICE_NAMESPACES=off"
NOBODY_ID = 65534
TIMEOUT_S = 60
# Every user can run it, unlike the interpreter of a virtual environment.
SYSTEM_PYTHON = "/usr/bin/python3"
# The pause of a debug build on a loaded machine can exceed the default of 1 s.
FREEZE_TIMEOUT_MS = 5000

# argv[1] is the address to listen on, and argv[2] runs before it does. Each request is a line.
EVALUATING_SERVER = """
import ctypes, os, socket, struct, sys, threading, time
def serve_client(client):
    for line in client.makefile():
        try:
            result = eval(line, globals(), {"client": client})
        except OSError as error:
            result = type(error).__name__
        client.sendall(repr(result).encode() + b"\\n")
    client.close()
exec(sys.argv[2])
family = socket.AF_INET6 if ":" in sys.argv[1] else socket.AF_INET
listener = socket.create_server((sys.argv[1], int(os.environ["PORT"])), family=family)
while True:
    threading.Thread(target=serve_client, args=[listener.accept()[0]]).start()
"""


class EvaluatingClient:
    """One connection to `EVALUATING_SERVER`."""

    def __init__(self, address: tuple[str, int]) -> None:
        self.socket = socket.create_connection(address, TIMEOUT_S)
        self.reader = self.socket.makefile()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.reader.close()
        self.socket.close()

    def evaluate(self, expression: str) -> Any:
        """Return the value of `expression`, or the name of its `OSError`."""
        self.socket.sendall(expression.encode() + b"\n")
        return ast.literal_eval(self.reader.readline())

    def execute(self, statements: str) -> Any:
        """Return None, or the name of the `OSError` of `statements`."""
        return self.evaluate(f"exec({statements!r}, globals())")


def build_evaluating_command(
    *options: str, listen_ip: str = "0.0.0.0", startup: str = "", has_namespaces: bool = True
) -> list[str]:
    server = [SYSTEM_PYTHON, "-c", EVALUATING_SERVER, listen_ip, startup]
    has_forward = any(option.startswith("--forward") for option in options)
    if not any(option.startswith("--freeze-timeout-ms") for option in options):
        options = (*options, f"--freeze-timeout-ms={FREEZE_TIMEOUT_MS}")
    command = wrap_in_sidecar(server, *options, *["--forward=127.0.0.1:0"] * (not has_forward))
    return command if has_namespaces else ["env", NO_NAMESPACES, *command]


def create_tcp_service(cluster: Cluster, name: str, command: list[str]) -> tuple[str, int]:
    port = cluster.create_service(name, "tcp", command=command)["tcp"]
    return cluster.gateways[0].public_ip, port


def connect_when_listening(address: tuple[str, int]) -> socket.socket:
    def connect() -> socket.socket | None:
        with contextlib.suppress(ConnectionRefusedError):
            return socket.create_connection(address, TIMEOUT_S)
        return None

    return wait_until(connect, f"a listener on {address}")


def get_service_directory(cluster: Cluster, name: str) -> Path:
    """Return the service's working directory on its holder's host."""
    service = cluster.run_json("service", "get", name)
    data_directory = cluster.get_node(service["holder"]["host"]).data_directory
    return Path(data_directory, f"services/{name}.{service['service_id']}")


def list_descendants(pid: int) -> list[int]:
    children: list[int] = []
    # The process, or one of its threads, may exit meanwhile.
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                children += map(int, path.read_text().split())
    return [it for child in children for it in [child, *list_descendants(child)]]


def find_server_pid(cluster: Cluster, name: str) -> int:
    """Return the host's pid of the server, which is the child of the sidecar's helper."""
    return list_descendants(cluster.get_holder(name)["pid"])[1]


@contextlib.contextmanager
def run_unprivileged_cluster(*options: str, user_id: int = NOBODY_ID) -> Iterator[Cluster]:
    """Run `splice dev` with Landlock, as `user_id`, or as the current user unless that is root."""
    with tempfile.TemporaryDirectory() as name:
        directory, prefix = Path(name), []
        if os.geteuid() == 0:
            os.chown(directory, user_id, user_id)
            prefix = ["setpriv", f"--reuid={user_id}", f"--regid={user_id}", "--clear-groups"]
            prefix += ["env", "PATH=/usr/local/bin:/usr/bin:/bin:/usr/sbin"]
        options = ("--set=agent.isolate_instances=true", *options)
        with run_dev_cluster(directory / "cluster", *options, prefix=prefix) as cluster:
            yield cluster
