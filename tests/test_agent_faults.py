"""Faults of an instance's log and files cost its service nothing."""

import contextlib
import fcntl
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import SPLICE_BINARY, Cluster, Node, is_process_running, run_dev_cluster, wait_until
from test_instance_environment import create_service, wrap_ledger


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_dev_cluster(tmp_path / "cluster", "--hosts=2", "--control-nodes=1") as running_cluster:
        yield running_cluster


@pytest.fixture
def full_pipe(tmp_path: Path) -> Iterator[Path]:
    path = tmp_path / "pipe"
    os.mkfifo(path)
    with open(path, "r+b", buffering=0) as pipe:
        pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        yield path


def find_relay(log_file: Path) -> int | None:
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "fd/1").readlink() == log_file:
                return int(process.name)
    return None


def restart_agent(cluster: Cluster, agent: Node) -> None:
    agent.kill()
    cluster.restart_node(agent)
    wait_until(
        lambda: agent.is_ready() and agent.read_metrics()["splice_agent_instances"], "the adoption"
    )


@pytest.mark.parametrize("is_adopted", [False, True])
def test_output_survives_the_death_of_its_relay(cluster: Cluster, is_adopted: bool) -> None:
    script = "(until [ -e go ]; do sleep 0.01; done; seq 100000) &"
    directory = create_service(cluster, "printer", *wrap_ledger(script))
    agent = cluster.get_node("host-1")
    if is_adopted:
        restart_agent(cluster, agent)
    (log_file,) = Path(agent.data_directory, "logs").glob("printer.*.log")
    os.kill(wait_until(lambda: find_relay(log_file), "the relay"), signal.SIGKILL)
    (directory / "go").touch()
    wait_until(lambda: "\n100000\n" in log_file.read_text(), "the last line")


def test_full_log_pipes_block_neither_an_agent_nor_an_instance(
    cluster: Cluster, full_pipe: Path
) -> None:
    script = f'exec "$0" example ledger 2>{full_pipe}'
    create_service(cluster, "blocked", "--", "sh", "-c", script, SPLICE_BINARY)
    agent = cluster.get_node("host-2")
    agent.kill()
    with full_pipe.open("wb") as pipe, subprocess.Popen(agent.command, stderr=pipe) as process:
        try:
            wait_until(agent.is_ready, "the agent")
            cluster.run_command("move", "blocked", "--to=host-2")
        finally:
            process.kill()


def wait_for_replica(cluster: Cluster, host: str) -> int:
    def get_pid() -> int | None:
        replicas = cluster.run_json("service", "get", "files")["replicas"]
        return next(
            (it["pid"] for it in replicas if (it["host"], it["state"]) == (host, "in_sync")), None
        )

    return wait_until(get_pid, f"a replica on {host}")


@pytest.mark.parametrize("departure", ["failover", "move"])
def test_replica_finds_no_files_of_an_earlier_holder(cluster: Cluster, departure: str) -> None:
    directory = create_service(cluster, "files", "--replicas=1", *wrap_ledger("echo $$ > pid"))
    (directory / "price").write_text("10")
    holder = cluster.get_holder("files")
    wait_for_replica(cluster, "host-2")
    if departure == "failover":
        os.kill(holder["pid"], signal.SIGKILL)
    else:
        cluster.run_command("move", "files")
    pid = wait_for_replica(cluster, "host-1")
    wait_until(lambda: not is_process_running(holder["pid"]), "the exit of the first holder")
    wait_until(lambda: Path(f"/proc/{pid}/cwd").readlink() == directory, "the replica's directory")
    assert {path.name: path.read_text() for path in directory.iterdir()} == {"pid": f"{pid}\n"}
    previous = directory.with_name(directory.name.replace(".", ".previous."))
    assert (previous / "price").read_text() == "10"

    (directory / "price").write_text("the replica's default")
    (directory / "extra").touch()
    cluster.run_command("service", "update", "files", "--replicas=0")
    wait_until(lambda: not is_process_running(pid), "the exit of the replica")
    cluster.run_command("service", "update", "files", "--replicas=1")
    wait_until(lambda: any(directory.parent.glob("files.standby-*/extra")), "the replica's archive")
    assert (previous / "price").read_text() == "10"
