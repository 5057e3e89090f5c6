"""An unmodified database keeps its client, memory and files through an upgrade from 0.5.0."""

import contextlib
import os
import signal
from pathlib import Path

import pytest
import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from cluster import SPLICE_BINARY, get_release_binary, run_dev_cluster
from forwarded_server import (
    TIMEOUT_S,
    EvaluatingClient,
    build_evaluating_command,
    create_tcp_service,
)
from gateway_upgrade import create_upgrader
from sidecar_commands import wrap_in_sidecar
from test_upgrade import upgrade_node

pytestmark = pytest.mark.upgrade

REDIS_COMMAND = [
    "redis-server",
    "--port",
    "{port}",
    "--appendonly",
    "yes",
    "--appendfsync",
    "always",
]


def connect_client(address: tuple[str, int]) -> redis.Redis:
    """Return a client that fails instead of connecting again."""
    return redis.Redis(
        *address,
        socket_timeout=TIMEOUT_S,
        single_connection_client=True,
        retry=Retry(NoBackoff(), 0),
    )


def test_database_survives_each_step_of_the_upgrade(tmp_path: Path) -> None:
    binary, released_binary = tmp_path / "splice", get_release_binary("0.5.0")
    binary.symlink_to(released_binary)
    with (
        run_dev_cluster(tmp_path / "cluster", "--gateways=1", binary=released_binary) as cluster,
        contextlib.ExitStack() as stack,
    ):
        command = [str(binary), *wrap_in_sidecar(REDIS_COMMAND, "--forward=127.0.0.1:0")[1:]]
        address = create_tcp_service(cluster, "store", command)
        client = stack.enter_context(connect_client(address))
        client_id, count = client.client_id(), 0

        def check_move() -> None:
            nonlocal count
            assert client.incr("count") == count + 1
            cluster.run_command("move", "store")
            assert client.incr("count") == count + 2
            assert client.client_id() == client_id
            count += 2

        check_move()
        for node in [*cluster.control_nodes, *cluster.agents]:
            upgrade_node(cluster, node)
            check_move()
        cluster.gateways[0].command[0] = SPLICE_BINARY
        stack.enter_context(create_upgrader(cluster.gateways[0])).upgrade_gateway()
        check_move()

        binary.unlink()
        binary.symlink_to(SPLICE_BINARY)
        # From the released sidecar to the current one, and on.
        for _ in range(2):
            check_move()
        holder = cluster.get_holder("store")
        assert Path(f"/proc/{holder['pid']}/exe").samefile(SPLICE_BINARY)

        os.kill(holder["pid"], signal.SIGKILL)
        cluster.wait_for_new_holder("store", holder)
        assert stack.enter_context(connect_client(address)).incr("count") == count + 1


def test_server_with_private_directories_stays_off_the_previous_release(tmp_path: Path) -> None:
    binary, released_binary = tmp_path / "splice", get_release_binary("0.5.0")
    binary.symlink_to(SPLICE_BINARY)
    options = "--control-nodes=1", "--gateways=1", "--hosts=2"
    with run_dev_cluster(tmp_path / "cluster", *options, binary=released_binary) as cluster:
        for node in cluster.control_nodes[0], cluster.agents[0]:
            upgrade_node(cluster, node)
        port, command = cluster.allocate_port(), [str(binary), *build_evaluating_command()[1:]]
        placement = f"--listen=tcp://0.0.0.0:{port}", f"--host={cluster.agents[0].name}"
        cluster.run_command("service", "create", "server", *placement, "--", *command)
        with EvaluatingClient((cluster.gateways[0].public_ip, port)) as client:
            for sidecar_binary, cause in (
                (SPLICE_BINARY, "has no private /tmp: upgrade its agent"),
                (released_binary, "cannot read images of version 2"),
            ):
                binary.unlink()
                binary.symlink_to(sidecar_binary)
                result = cluster.run_command("move", "server", check=False)
                assert cause in result.stderr
                assert client.evaluate("os.path.isdir('/splice-host/tmp')")
