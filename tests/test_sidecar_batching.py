"""Clients stay exact while a sidecar batches its input at the request of a full gateway."""

import asyncio
import contextlib
import os
import platform
import socket
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import Cluster, run_dev_cluster, wait_until
from ledger_clients import Ledger, open_channel
from sidecar_commands import build_example_command, wrap_in_sidecar
from test_failover import SERVICE, exchange_requests, fail_host, wait_for_protection

# A worker batches from about 300 streams with replies in 100 ms.
LOAD_STREAM_COUNT = 500
PPOLL_NUMBERS = {"x86_64": "271", "aarch64": "73"}


@contextlib.contextmanager
def compete_for_cpu(pid: int) -> Iterator[None]:
    """Confine the threads of `pid` to one CPU, which they share with a busy loop."""
    cpus = sorted(os.sched_getaffinity(0))
    with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as busy_loop:
        try:
            for thread_id in [busy_loop.pid, *map(int, os.listdir(f"/proc/{pid}/task"))]:
                os.sched_setaffinity(thread_id, [cpus[pid % len(cpus)]])
            yield
        finally:
            busy_loop.kill()


async def generate_load(address: tuple[str, int], is_stopping: asyncio.Event) -> None:
    """Request a reply on each of many streams, without waiting for the earlier ones."""
    with contextlib.ExitStack() as stack:
        clients = [
            stack.enter_context(socket.create_connection(address)) for _ in range(LOAD_STREAM_COUNT)
        ]
        while not is_stopping.is_set():
            for client in clients:
                client.sendall(b".\n")
                with contextlib.suppress(BlockingIOError):
                    client.recv(1 << 16, socket.MSG_DONTWAIT)
            await asyncio.sleep(0.03)


def wait_for_batching(cluster: Cluster) -> None:
    """Wait until the holder's event loop is in `ppoll`, which it calls only to wait for a batch."""
    syscall_file = Path(f"/proc/{cluster.get_holder(SERVICE)['pid']}/syscall")
    expected_number = PPOLL_NUMBERS[platform.machine()]
    wait_until(lambda: syscall_file.read_text().split()[0] == expected_number, "a batch", 60)


@pytest.mark.parametrize("has_replica", [False, True])
def test_batching_sidecar_stays_exact_through_moves_and_failovers(
    tmp_path: Path, has_replica: bool
) -> None:
    options = ["--gateways=1", "--set=gateway.worker_count=1", "--set=gateway.pin_workers=false"]
    with run_dev_cluster(tmp_path, *options) as cluster, compete_for_cpu(cluster.gateways[0].pid):
        gateway_ip = cluster.gateways[0].public_ip
        load_port = cluster.create_service("load", "tcp")["tcp"]
        command = wrap_in_sidecar(build_example_command("python", "ledger"))
        ports = cluster.create_service(SERVICE, "ws", command=command)
        ledger = Ledger(SERVICE, ports, cluster.ca_file)
        if has_replica:
            cluster.run_command("service", "update", SERVICE, "--replicas=1")

        def replace_holders() -> None:
            for _ in range(3):
                if has_replica:
                    wait_for_protection(cluster)
                    wait_for_batching(cluster)
                    fail_host(cluster, "holder", should_kill=False)
                    wait_for_protection(cluster)
                wait_for_batching(cluster)
                cluster.run_command("move", SERVICE)
            wait_for_batching(cluster)

        async def run_client(is_stopping: asyncio.Event) -> None:
            async with open_channel(ledger, gateway_ip, "ws") as channel:
                await exchange_requests(channel, ledger, is_stopping)

        async def run_scenario() -> None:
            is_stopping = asyncio.Event()
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(generate_load((gateway_ip, load_port), is_stopping))
                for _ in range(4):
                    tasks.create_task(run_client(is_stopping))
                await asyncio.to_thread(replace_holders)
                is_stopping.set()

        asyncio.run(run_scenario())
        assert sorted(ledger.totals) == list(range(1, len(ledger.totals) + 1))
        assert len(ledger.pids) >= (7 if has_replica else 4)
