"""Services that use no disk leave a host whose disk blocks every write."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import (
    LEDGER_COMMAND,
    SPLICE_BINARY,
    Cluster,
    Node,
    run_dev_cluster,
    wait_until,
)
from shutdowns import build_stop_arguments, create_service
from test_takeover import connect_client, request_total

HOST = "host-1"


@contextlib.contextmanager
def mount_own_disk(cluster: Cluster, agent: Node, image: Path) -> Iterator[None]:
    agent.kill()
    with image.open("wb") as file:
        file.truncate(128 << 20)
    subprocess.run(["mkfs.ext4", "-q", "-d", agent.data_directory, image], check=True)
    subprocess.run(["mount", "-o", "loop", image, agent.data_directory], check=True)
    try:
        cluster.restart_node(agent)
        wait_until(agent.is_ready, "the agent")
        yield
    finally:
        subprocess.run(["umount", "--lazy", agent.data_directory], check=True)


@contextlib.contextmanager
def stall_disk(directory: str) -> Iterator[None]:
    assert os.path.ismount(directory), "fsfreeze would freeze the machine's file system"
    subprocess.run(["fsfreeze", "--freeze", directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", directory], check=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a disk needs root")
@pytest.mark.parametrize("is_shutdown", [False, True])
def test_service_moves_off_a_stalled_disk(tmp_path: Path, is_shutdown: bool) -> None:
    with (
        run_dev_cluster(tmp_path / "cluster", "--control-nodes=1", "--gateways=1") as cluster,
        mount_own_disk(cluster, agent := cluster.get_node(HOST), tmp_path / "disk"),
        connect_client(cluster, create_service(cluster, "ledger", "--", *LEDGER_COMMAND)) as client,
    ):
        assert request_total(client) == 1
        holder = cluster.get_holder("ledger")
        assert holder["host"] == HOST
        with stall_disk(agent.data_directory):
            if is_shutdown:
                arguments = [SPLICE_BINARY, *build_stop_arguments(cluster, HOST)]
                shutdown = subprocess.Popen(arguments)
            else:
                cluster.run_command("move", "ledger", "--no-wait")
            cluster.wait_for_new_holder("ledger", holder)
            assert request_total(client) == 2
        if is_shutdown:
            assert shutdown.wait(90) == 0
