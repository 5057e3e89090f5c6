"""A move keeps the replica however large or slow the state is, or else it does not happen."""

import contextlib
import os
import signal
import socket
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from cluster import Cluster, run_dev_cluster, wait_until
from sidecar_commands import build_python_command, wrap_in_sidecar
from store_client import run_store

SERVICE = "parts"


@contextlib.contextmanager
def run_service(
    cluster: Cluster, part_count: int, part_bytes: int, part_duration_s: float
) -> Iterator[Callable[[], None]]:
    """Create the replicated service, and yield a function that checks one reply of one client."""
    command = build_python_command(Path(__file__).with_name("large_parts_service.py"))
    command = wrap_in_sidecar([*command, str(part_count), str(part_bytes), str(part_duration_s)])
    address = (
        cluster.gateways[0].public_ip,
        cluster.create_service(SERVICE, "tcp", command=command)["tcp"],
    )
    cluster.run_command("service", "update", SERVICE, "--replicas=1")
    replies: list[list[bytes]] = []
    with socket.create_connection(address, 60) as client, client.makefile("rb") as lines:

        def check_reply() -> None:
            client.sendall(b"x")
            replies.append(lines.readline().split())
            assert replies[-1] == [b"%d" % len(replies), replies[0][1]]

        check_reply()
        yield check_reply


def get_service(cluster: Cluster) -> Any:
    return cluster.run_json("service", "get", SERVICE)


def check_move_keeps_replica(
    cluster: Cluster, check_reply: Callable[[], None], *options: str
) -> None:
    """Move, and fail over to the replica that started with the target."""
    cluster.run_command("move", SERVICE, *options)
    service = get_service(cluster)
    check_reply()
    assert [it["state"] for it in service["replicas"]] == ["in_sync"]
    assert get_service(cluster)["replicas"] == service["replicas"]
    os.kill(service["holder"]["pid"], signal.SIGKILL)
    cluster.wait_for_new_holder(SERVICE, service["holder"])
    check_reply()
    wait_until(lambda: not get_service(cluster)["unprotected_reason"], "a new replica")


def test_large_state_keeps_its_replica(isolated_cluster: Cluster) -> None:
    with run_service(isolated_cluster, 280, 256 << 10, 0) as check_reply:
        # Control knows the size from the first move. `--force` lifts only the limit on the stall,
        # which a loaded machine could reach.
        for _ in range(2):
            check_move_keeps_replica(isolated_cluster, check_reply, "--force")


def test_failover_right_after_a_move_restores_a_part_that_was_wrongly_declared_stable(
    isolated_cluster: Cluster,
) -> None:
    def check_state() -> None:
        assert client.call("verify") == "ok"

    cluster = isolated_cluster
    with run_store(cluster, SERVICE, "--state-mib=16", "--dirty-share=0") as client:
        cluster.run_command("service", "update", SERVICE, "--replicas=1")
        check_move_keeps_replica(cluster, check_state, "--force")

        client.call("fault rewrite")
        source_pid = client.pid
        cluster.run_command("move", SERVICE, "--force", "--no-wait")
        wait_until(lambda: client.call("ping") and client.pid != source_pid, "the target's reply")
        os.kill(client.pid, signal.SIGKILL)
        check_state()


def test_slow_parts_abort_a_move_and_a_forced_one_keeps_the_replica(
    isolated_cluster: Cluster,
) -> None:
    cluster = isolated_cluster
    with run_service(cluster, 20, 100, 0.08) as check_reply:
        before = get_service(cluster)
        result = cluster.run_command("move", SERVICE, "--max-attempts=1", check=False)
        assert result.returncode != 0
        assert "to serialize" in result.stdout + result.stderr
        assert get_service(cluster)["replicas"] == before["replicas"]
        check_reply()
        check_move_keeps_replica(cluster, check_reply, "--force")


def test_move_without_room_for_the_next_replica_waits_and_says_why(tmp_path: Path) -> None:
    options = ["--control-nodes=1", "--gateways=1", "--hosts=3", "--set=agent.max_instances=1"]
    options.append("--set=control.scheduler.queue_timeout_ms=2000")
    with (
        run_dev_cluster(tmp_path, *options) as cluster,
        run_service(cluster, 2, 1, 0) as check_reply,
    ):
        before = get_service(cluster)
        result = cluster.run_command("move", SERVICE, check=False)
        assert result.returncode != 0
        assert "for the target's replica" in result.stdout + result.stderr
        assert get_service(cluster)["replicas"] == before["replicas"]
        check_reply()
