"""Rebalancing by the CPU time that agents measure."""

import contextlib
import socket
from pathlib import Path

from cluster import SPLICE_BINARY, run_dev_cluster, wait_until

# The work is in a child process, as it is for a service behind the sidecar.
SCRIPT = """
while :; do i=0; while [ $i -lt 20000 ]; do i=$((i + 1)); done; sleep 0.1; done &
exec "$0" example ledger
"""


def test_busy_host_gives_up_a_service_with_its_state_and_revision(tmp_path: Path) -> None:
    settings = ["rebalance_delay_ms=2000", "rebalance_min_cpu_percent=1"]
    options = ["--hosts=2", "--gateways=1", *(f"--set=control.scheduler.{it}" for it in settings)]
    with (
        run_dev_cluster(tmp_path / "cluster", *options) as cluster,
        contextlib.ExitStack() as stack,
    ):
        cluster.run_command("host", "cordon", cluster.agents[1].name)
        connections = []
        for name in ["first", "second"]:
            ports = cluster.create_service(name, "tcp", command=["sh", "-c", SCRIPT, SPLICE_BINARY])
            cluster.run_command("service", "update", name, "--", "false")
            connection = socket.create_connection((cluster.gateways[0].public_ip, ports["tcp"]), 30)
            connections.append(stack.enter_context(connection))
            connection.sendall(b"before\n")
            assert connection.recv(1024).split()[2] == b"1"
        cluster.run_command("host", "uncordon", cluster.agents[1].name)

        def count_hosts() -> int:
            return len({cluster.get_holder(name)["host"] for name in ["first", "second"]})

        wait_until(lambda: count_hosts() == 2, "a rebalancing move", 60)
        for connection in connections:
            connection.sendall(b"after\n")
            assert connection.recv(1024).split()[2] == b"2"
        [operation] = cluster.run_json("operation", "list")
        assert (operation["kind"], operation["total_count"]) == ("rebalance", 1)
