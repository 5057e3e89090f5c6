"""Automatic starts on hosts where a failed program has overwritten the running one."""

import contextlib
import os
import signal
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest

from build_clients import SERVICE_COUNT, Rooms
from cluster import Cluster, run_dev_cluster, wait_until

NAMES = [f"room-{index}" for index in range(SERVICE_COUNT)]


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    options = ["--control-nodes=1", "--set=control.scheduler.min_healthy_ms=600000"]
    with run_dev_cluster(tmp_path / "cluster", *options) as cluster:
        yield cluster


@pytest.fixture
def rooms(cluster: Cluster, tmp_path: Path) -> Iterator[Rooms]:
    with contextlib.ExitStack() as stack:
        yield Rooms(cluster, tmp_path / "room.py", stack)


def fail_trial(rooms: Rooms) -> list[str]:
    """Install the build `failed`, and kill its canary. Return the names, the canary's first."""
    cluster = rooms.cluster
    rooms.install_build("failed")
    cluster.run_command("rollout", "start", "--no-wait")
    canary = wait_until(
        lambda: next((it for it in cluster.run_json("service", "list") if it["is_on_trial"]), None),
        "the canary",
    )
    os.kill(canary["holder"]["pid"], signal.SIGKILL)
    assert "halted" in cluster.run_command("rollout", "status", check=False).stderr
    return sorted(NAMES, key=lambda name: name != canary["name"])


def query_new_client(cluster: Cluster, name: str) -> str:
    """Return the build that answers a new client of the service `name`."""
    wait_until(lambda: cluster.get_holder(name), f"a holder of {name}")
    port = int(cluster.run_json("service", "get", name)["listen"][0].rsplit(":", 1)[1])
    with socket.create_connection((cluster.gateways[0].public_ip, port), timeout=30) as client:
        client.sendall(b"?")
        return client.recv(100).split()[0].decode()


def wait_for_withheld_start(cluster: Cluster, name: str) -> None:
    expected = "has failed a trial: replace it, or deploy it with `splice rollout start --service"
    wait_until(
        lambda: f"{expected} {name}`" in cluster.run_command("status", check=False).stdout,
        f"the status to name the failed program of {name}",
    )


def test_restart_waits_for_the_old_files_or_a_rollout(rooms: Rooms) -> None:
    cluster = rooms.cluster
    canary, crashed, _ = fail_trial(rooms)
    os.kill(cluster.get_holder(crashed)["pid"], signal.SIGKILL)
    for name in [canary, crashed]:
        wait_for_withheld_start(cluster, name)

    cluster.run_command("rollout", "start", "--no-wait", f"--service={canary}")
    assert query_new_client(cluster, canary) == "failed"
    assert cluster.get_holder(crashed) is None

    rooms.install_build("first")
    assert query_new_client(cluster, crashed) == "first"
    assert not any(host["quarantine_reason"] for host in cluster.run_json("host", "list"))


def test_terminated_holder_moves_once_the_old_files_are_back(rooms: Rooms) -> None:
    cluster = rooms.cluster
    _, name, _ = fail_trial(rooms)
    holder = cluster.get_holder(name)
    os.kill(holder["pid"], signal.SIGTERM)
    wait_for_withheld_start(cluster, name)
    assert cluster.get_holder(name) == holder
    rooms.install_build("first")
    cluster.wait_for_new_holder(name, holder)
    assert rooms.query_builds() == ["first"] * (SERVICE_COUNT - 1)


def test_update_applies_at_once_to_a_withheld_service(rooms: Rooms, tmp_path: Path) -> None:
    cluster = rooms.cluster
    canary, _, _ = fail_trial(rooms)
    wait_for_withheld_start(cluster, canary)
    rooms.script = tmp_path / "fixed.py"
    rooms.install_build("fixed")
    cluster.run_command("service", "update", canary, *rooms.get_command())
    assert query_new_client(cluster, canary) == "fixed"
