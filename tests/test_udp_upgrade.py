"""`udp://` and bans beside the nodes and instances of release 0.4.0, which lacks them."""

import os
import signal
from pathlib import Path

import pytest

from cluster import OLDEST_BINARY, SPLICE_BINARY, run_dev_cluster, wait_until
from node_maintenance import restart_node
from test_bans import is_admitted
from udp_clients import Player

pytestmark = pytest.mark.upgrade


def test_url_is_refused_until_every_node_is_upgraded(tmp_path: Path) -> None:
    options = "--gateways=1", "--hosts=2", "--set=gateway.timeouts.connect_ms=2000"
    with run_dev_cluster(tmp_path / "cluster", *options, binary=OLDEST_BINARY) as cluster:
        program = tmp_path / "splice"
        program.symlink_to(OLDEST_BINARY)
        port = cluster.create_service("game", "tcp", command=[str(program), "example", "ledger"])
        update = "service", "update", "game", f"--listen=udp://0.0.0.0:{port['tcp']}"

        def read_refusal() -> str:
            result = cluster.run_command(*update, check=False)
            return result.stderr if result.returncode else ""

        assert "udp://" in read_refusal()
        for nodes, next_role in [
            (cluster.control_nodes, "gateway gateway-1"),
            (cluster.gateways, "host host-1"),
            (cluster.agents, None),
        ]:
            for node in nodes:
                node.command[0] = SPLICE_BINARY
                restart_node(cluster, node)
            if next_role:
                wait_until(lambda: next_role in read_refusal(), next_role)  # noqa: B023
        wait_until(lambda: not read_refusal(), "the update")

        # The holder still runs the old release, which never gets a frame that it cannot read.
        gateway, holder = cluster.gateways[0], cluster.get_holder("game")
        with Player(gateway.public_ip, port["tcp"]) as player:
            assert not player.probe()
            metric = 'closes_total{reason="outdated_instance"}'
            wait_until(lambda: gateway.read_gateway_metric(metric), "the close of the flow")
            assert cluster.get_holder("game") == holder
            # The holder cannot parse the record of a removed URL either.
            cluster.run_command(
                "service", "update", "game", f"--listen=tcp://0.0.0.0:{port['tcp']}"
            )
            cluster.run_command(*update)
            program.unlink()
            program.symlink_to(SPLICE_BINARY)
            cluster.run_command("move", "game")
            player.exchange()


def test_old_gateway_gets_no_routes_while_a_ban_exists(tmp_path: Path) -> None:
    banned_ip = "127.0.3.1"
    with run_dev_cluster(tmp_path / "cluster", "--gateways=1", "--hosts=1") as cluster:
        [gateway], port = cluster.gateways, cluster.create_service("game", "tcp")["tcp"]
        cluster.run_command("ban", "add", banned_ip)
        gateway.kill()
        gateway.command[0] = OLDEST_BINARY
        cluster.restart_node(gateway)
        log_file = Path(gateway.log_file)
        wait_until(lambda: "would ignore the cluster's bans" in log_file.read_text(), "the refusal")
        assert not is_admitted(cluster, banned_ip, port)
        cluster.run_command("ban", "remove", banned_ip)
        wait_until(lambda: is_admitted(cluster, banned_ip, port), "the routes")


def test_new_leader_accepts_no_ban_before_it_has_heard_an_old_gateway(tmp_path: Path) -> None:
    options = "--control-nodes=1", "--gateways=1", "--set=control.scheduler.node_timeout_ms=60000"
    with run_dev_cluster(tmp_path / "cluster", *options) as cluster:
        [control], [gateway] = cluster.control_nodes, cluster.gateways
        gateway.kill()
        gateway.command[0] = OLDEST_BINARY
        cluster.restart_node(gateway)
        wait_until(gateway.is_ready, "the old gateway")
        os.kill(gateway.pid, signal.SIGSTOP)
        try:
            restart_node(cluster, control)
            result = cluster.run_command("ban", "add", "127.0.3.1", "--timeout=5", check=False)
        finally:
            os.kill(gateway.pid, signal.SIGCONT)
        assert result.returncode != 0
        assert "127.0.3.1" not in cluster.run_command("ban", "list").stdout
