"""The copy of a moving server's files is exact, and durable before the source releases."""

import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import Cluster, run_dev_cluster, wait_until
from forwarded_server import EvaluatingClient, build_evaluating_command, create_tcp_service

CLUSTER_OPTIONS = "--control-nodes=1", "--gateways=1", "--hosts=2"
# On tmpfs, a write that follows a read of the page changes no time of the file.
INCREMENT_THROUGH_MAPPINGS = """
import mmap
file, count = open("counter", "w+b", 0), 0
file.truncate(8)
def run_writer():
    global count
    while not stop_event.wait(0.005):
        with mmap.mmap(file.fileno(), 8) as view:
            struct.pack_into("q", view, 0, struct.unpack_from("q", view)[0] + 1)
        count += 1
def count_lost_writes():
    return count - struct.unpack("q", os.pread(file.fileno(), 8, 0))[0]
"""
# On a disk, a write to a page that is dirty changes no time either.
FINISH_MAPPED_SEGMENTS = """
import itertools, mmap, pathlib
heap, views = b"x" * (32 << 20), []
def finish_segment():
    with views.pop(0) as view:
        view[0] = 2
def run_writer():
    for index in itertools.count():
        with open(f"segment-{index}", "w+b", 0) as file:
            file.truncate(1)
            views.append(mmap.mmap(file.fileno(), 1))
        views[-1][0] = 1
        if len(views) > 5:
            finish_segment()
        if stop_event.wait(0.02):
            break
    while views:
        finish_segment()
def count_lost_writes():
    return sum(path.read_bytes() != b"\\2" for path in pathlib.Path().glob("segment-*"))
"""
START_WRITER = """
stop_event = threading.Event()
writer = threading.Thread(target=run_writer)
writer.start()
"""
# Arguments: a directory for the disk's image, the mount point, and the agent's command. The file
# system accepts more than its image has room for, so its writeback fails.
MOUNT_FAILING_DISK = """
mount -t tmpfs -o size=8m tmpfs "$1" && mkfs.ext4 -q -O ^has_journal -N 256 "$1/image" 128M &&
mount -o loop "$1/image" "$2" && shift 2 && exec "$@"
"""


@pytest.fixture(name="cluster")
def run_cluster_in_memory() -> Iterator[Cluster]:
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
        run_dev_cluster(Path(directory, "cluster"), *CLUSTER_OPTIONS) as cluster,
    ):
        yield cluster


def check_writes_survive_moves(cluster: Cluster, definitions: str) -> None:
    address = create_tcp_service(cluster, "store", build_evaluating_command(startup=definitions))
    with EvaluatingClient(address) as client:
        assert client.execute(START_WRITER) is None
        for _ in range(3):
            cluster.run_command("move", "store")
        assert client.execute("stop_event.set(); writer.join()") is None
        assert client.evaluate("count_lost_writes()") == 0


def test_writes_through_brief_mappings_on_tmpfs_survive(cluster: Cluster) -> None:
    check_writes_survive_moves(cluster, INCREMENT_THROUGH_MAPPINGS)


def test_writes_through_mappings_that_end_in_a_move_survive(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", *CLUSTER_OPTIONS) as cluster:
        check_writes_survive_moves(cluster, FINISH_MAPPED_SEGMENTS)


@pytest.mark.skipif(os.geteuid() != 0, reason="a loop device needs root")
def test_failed_sync_on_the_target_aborts_the_move(cluster: Cluster, tmp_path: Path) -> None:
    address = create_tcp_service(cluster, "store", build_evaluating_command())
    holder = cluster.get_holder("store")
    (agent,) = (it for it in cluster.agents if it.name != holder["host"])
    directory = Path(agent.data_directory, "services")
    directory.mkdir(exist_ok=True)
    agent.kill()
    paths = str(tmp_path), str(directory)
    agent.command[:0] = ["unshare", "--mount", "sh", "-c", MOUNT_FAILING_DISK, "sh", *paths]
    cluster.restart_node(agent)
    wait_until(agent.is_ready, f"the readiness of {agent.name}")
    with EvaluatingClient(address) as client:
        assert client.evaluate("open('records', 'wb').write(b'x' * (16 << 20))") == 16 << 20
        assert cluster.run_command("move", "store", check=False).returncode != 0
        # A second attempt may have failed for another cause, because the file system is damaged.
        files = [it for it in Path(agent.data_directory, "logs").rglob("*") if it.is_file()]
        logs = [it.read_text() for it in [*files, Path(cluster.control_nodes[0].log_file)]]
        assert any("sync the working directory" in it for it in logs)
        assert cluster.get_holder("store")["pid"] == holder["pid"]
        assert client.evaluate("os.path.getsize('records')") == 16 << 20
