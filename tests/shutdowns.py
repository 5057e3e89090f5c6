"""Services and commands for the tests of a host's shutdown."""

import contextlib
import itertools
import os
import signal
import socket
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from cluster import LEDGER_COMMAND, REPOSITORY_ROOT, Cluster, run_splice
from sidecar_commands import wrap_in_sidecar

DEPARTURE_CAUSES = ["evacuation", "shutdown", "sigterm", "policy"]
# Files in its directory make it wait for a lock of its host, or make its hooks fail.
COUNTER_SERVICE = """
import fcntl, os, re, sys
from splice_sdk import Service, run
directory, host = sys.argv[1], re.search(r"host-\\d", os.getcwd())[0]
if os.path.exists(f"{directory}/exclusive"):
    lock_file = open(f"{directory}/{host}.lock", "w")
    fcntl.flock(lock_file, fcntl.LOCK_EX)
class Counter(Service):
    count = 0
    def snapshot(self):
        if os.path.exists(f"{directory}/busy"):
            raise OSError("the service is busy")
        return str(self.count).encode()
    def restore(self, snapshot):
        if os.path.exists(f"{directory}/{host}.fault"):
            raise OSError("this host cannot reach the database")
        self.count = int(snapshot)
    def handle_data(self, stream, data):
        self.count += 1
        self.context.send(stream, b"%d \\n" % self.count)
run(Counter)
"""


def build_counter_command(directory: Path) -> list[str]:
    python = ["env", f"PYTHONPATH={REPOSITORY_ROOT / 'sdk/python/src'}", sys.executable]
    return wrap_in_sidecar([*python, "-c", COUNTER_SERVICE, str(directory)])


def wrap_ledger(script: str) -> list[str]:
    """Return a command that runs `script` before it starts the ledger."""
    return ["sh", "-c", f'{script}; exec "$@"', "sh", *LEDGER_COMMAND]


def create_service(cluster: Cluster, name: str, *arguments: str, host: str = "host-1") -> int:
    port = cluster.allocate_port()
    listen = f"--listen=tcp://0.0.0.0:{port}"
    cluster.run_command("service", "create", name, listen, f"--host={host}", *arguments)
    return port


def build_stop_arguments(cluster: Cluster, host: str) -> list[str]:
    return ["agent", f"--config={cluster.get_node(host).config_file}", "--stop-instances"]


def cause_departure(cluster: Cluster, holder: Any, cause: str) -> None:
    """Make `holder` leave its host for one of `DEPARTURE_CAUSES`."""
    if cause == "evacuation":
        cluster.run_command("host", "evacuate", holder["host"])
    elif cause == "shutdown":
        run_splice(*build_stop_arguments(cluster, holder["host"]))
    elif cause == "sigterm":
        os.killpg(holder["pid"], signal.SIGTERM)
    else:
        cluster.run_command("reshuffle", "policy", "--interval=0.5")


def count_signals(cluster: Cluster) -> int:
    """Count the running instances of host-1 to which `--stop-instances` has sent SIGTERM."""
    directory = Path(cluster.get_node("host-1").data_directory)
    return len(list(directory.glob("*/*/reports/termination")))


@contextlib.contextmanager
def connect_counter(cluster: Cluster, port: int) -> Iterator[Callable[[], None]]:
    """Connect to a counter or ledger. The function checks the number of its next reply."""
    numbers = itertools.count(1)
    address = (cluster.gateways[0].public_ip, port)
    with socket.create_connection(address, 30) as client, client.makefile("rb") as reader:

        def check_reply() -> None:
            client.sendall(b"request\n")
            assert reader.readline().startswith(b"%d " % next(numbers))

        check_reply()
        yield check_reply
