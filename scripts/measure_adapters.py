"""Measures each adapter's pause, and its message rate beside the framework's own server.

Usage: PYTHONPATH=tests SPLICE_BINARY=target/release/splice \
    python scripts/measure_adapters.py [pause|rate] [FRAMEWORK...]
"""

import contextlib
import os
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from chat_servers import (
    FRAMEWORKS,
    Framework,
    Project,
    create_chat_service,
    enable_restarts_ahead,
    run_chat_clients,
)
from cluster import Cluster, run_dev_cluster, wait_until

RUN_COUNT = 3
MOVE_COUNT = 10
WARM_UP_S = 1
MEASUREMENT_DURATION_S = 2
# Several processes, so that the server is the bottleneck.
CLIENT_PROCESS_COUNT = 3
ROOM_SIZES = (1, 10)
PAUSE_TRAFFIC = {"clientCount": 2000, "roomSize": 10, "senderCount": 1, "windowSize": 1}


@contextlib.contextmanager
def run_stock_server(command: list[str]) -> Iterator[str]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        host, port = listener.getsockname()

    def is_listening() -> bool:
        with socket.socket() as client:
            return client.connect_ex((host, port)) == 0

    with subprocess.Popen(command, env=os.environ | {"PORT": str(port)}) as process:
        try:
            wait_until(is_listening, "the stock server")
            yield f"{host}:{port}"
        finally:
            process.kill()


@contextlib.contextmanager
def run_movable_server(
    cluster: Cluster, kind: str, command: list[str], is_declared: bool = False
) -> Iterator[str]:
    yield create_chat_service(cluster, "chat", kind, command, is_declared)
    cluster.run_command("service", "delete", "chat")


def measure_rate(kind: str, address: str, room_size: int) -> float:
    """Return the messages per second that clients send, each of which reaches its whole room."""
    traffic = {"clientCount": 40, "roomSize": room_size, "senderCount": 40, "windowSize": 1}
    with contextlib.ExitStack() as stack:
        readers = [
            stack.enter_context(run_chat_clients(kind, address, traffic))
            for _ in range(CLIENT_PROCESS_COUNT)
        ]
        time.sleep(WARM_UP_S)
        for read_report in readers:
            read_report()
        start_time = time.monotonic()
        time.sleep(MEASUREMENT_DURATION_S)
        message_count = sum(read_report()["messageCount"] for read_report in readers)
        return message_count / (time.monotonic() - start_time)


def compare_rates(cluster: Cluster, project: Project, framework: Framework) -> None:
    kind = framework.client_kind
    stock_command = project.install_program(framework.stock_source)
    movable_command = project.install_program(framework.movable_source)
    for room_size in ROOM_SIZES:
        results = []
        for _ in range(RUN_COUNT):
            with run_stock_server(stock_command) as address:
                stock_rate = measure_rate(kind, address, room_size)
            with run_movable_server(cluster, kind, movable_command) as address:
                rate = measure_rate(kind, address, room_size)
            results.append(f"{rate:.0f}/{stock_rate:.0f} = {rate / stock_rate:.2f}x")
        print(
            f"{framework.name}, rooms of {room_size}, messages/s:", ", ".join(results), flush=True
        )


def measure_pause(
    cluster: Cluster, name: str, kind: str, command: list[str], is_declared: bool
) -> None:
    """Print the longest gap that a client sees in each move, with one message always in flight."""
    pauses_ms = []
    with (
        run_movable_server(cluster, kind, command, is_declared) as address,
        run_chat_clients(kind, address, PAUSE_TRAFFIC) as read_report,
    ):
        time.sleep(WARM_UP_S)
        for _ in range(MOVE_COUNT):
            read_report()
            cluster.run_command("move", "chat", "--max-attempts=1")
            time.sleep(WARM_UP_S)
            pauses_ms.append(read_report()["maxGapMs"])
    print(
        f"{name}, pause in ms: min {min(pauses_ms):.0f}, "
        f"median {statistics.median(pauses_ms):.0f}, max {max(pauses_ms):.0f}",
        flush=True,
    )


def measure_pauses(cluster: Cluster, project: Project, framework: Framework) -> None:
    command = project.install_program(framework.movable_source)
    for transfer in ("image", "declared"):
        name = f"{framework.name}, {transfer}"
        measure_pause(cluster, name, framework.client_kind, command, transfer == "declared")
    if framework.name == "fastapi":
        command = enable_restarts_ahead(command)
        measure_pause(cluster, "fastapi with restarts_ahead", framework.client_kind, command, True)


def main() -> None:
    measurements = {"pause": measure_pauses, "rate": compare_rates}
    names = [name for name in measurements if name in sys.argv] or list(measurements)
    frameworks = [framework for framework in FRAMEWORKS if framework.name in sys.argv]
    with (
        tempfile.TemporaryDirectory() as directory,
        run_dev_cluster(Path(directory, "cluster")) as cluster,
    ):
        project = Project(Path(directory))
        for name in names:
            for framework in frameworks or FRAMEWORKS:
                measurements[name](cluster, project, framework)


if __name__ == "__main__":
    main()
