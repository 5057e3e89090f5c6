"""A finished match's player who keeps sending reaches the port's next owner through no gateway."""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import LEDGER_COMMAND, Cluster, Node, run_dev_cluster, wait_until
from gateway_upgrade import create_upgrader
from udp_clients import Player, Reply

IDLE_TIMEOUT_S = 3
# The map keeps a former flow for this long after its last renewal.
LEASE_S = 2 * IDLE_TIMEOUT_S + 10
OPTIONS = "--control-nodes=1", "--gateways=2", "--set=gateway.reuse_port=false"
IDLE_OPTION = f"--set=gateway.udp.idle_timeout_ms={IDLE_TIMEOUT_S * 1000}"
FORMER_OWNER_METRIC = 'udp_dropped_datagrams_total{reason="former_owner"}'


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_dev_cluster(tmp_path_factory.mktemp("cluster"), *OPTIONS) as running_cluster:
        yield running_cluster


def join_match(cluster: Cluster, name: str) -> tuple[Player, int]:
    """Return a player of a new service at the first gateway, once the map has its flow."""
    port, gateway = cluster.create_service(name, "udp")["udp"], cluster.gateways[0]
    # No earlier test's report is in flight in a process that has just started.
    restart_gateway(cluster, gateway)
    player = Player(gateway.public_ip, port)
    wait_until(player.probe, "the first reply")
    wait_until(lambda: gateway.read_gateway_metric("udp_flow_records_total"), "the flow's record")
    return player, port


def restart_gateway(cluster: Cluster, gateway: Node) -> None:
    gateway.kill()
    start_gateway(cluster, gateway)


def start_gateway(cluster: Cluster, gateway: Node) -> None:
    cluster.restart_node(gateway)
    wait_until(gateway.is_ready, "the gateway's restart")


def begin_match(cluster: Cluster, name: str, port: int) -> None:
    """Create a service, which may have to wait for its port."""
    options = f"--listen=udp://0.0.0.0:{port}", "--no-wait"
    cluster.run_command("service", "create", name, *options, "--", *LEDGER_COMMAND)


def wait_for_port(gateway: Node, port: int) -> Reply:
    """Return the first reply to a new player. A quarantine keeps out each that it has heard."""

    def join_as_new_player() -> Reply | None:
        with Player(gateway.public_ip, port) as new_player:
            return new_player.probe(0.5)

    return wait_until(join_as_new_player, "a new player's reply", 90)


def check_exclusion(player: Player, gateway: Node, port: int, next_owner: str) -> None:
    """Check that `gateway` serves a new player, and drops the datagrams of `player`."""
    assert wait_for_port(gateway, port).service == next_owner
    player.socket.connect((gateway.public_ip, port))
    drop_count = gateway.read_gateway_metric(FORMER_OWNER_METRIC)

    def is_dropped() -> bool:
        reply = player.probe()
        assert not reply or reply.service != next_owner
        return gateway.read_gateway_metric(FORMER_OWNER_METRIC) > drop_count

    wait_until(is_dropped, "a dropped datagram")


@pytest.mark.parametrize("crash", ["before", "after"])
def test_former_player_stays_out_after_a_crash_and_through_another_gateway(
    cluster: Cluster, crash: str
) -> None:
    player, port = join_match(cluster, f"first-{crash}")
    with player:
        if crash == "before":
            cluster.gateways[0].kill()
        cluster.run_command("service", "delete", f"first-{crash}")
        begin_match(cluster, f"second-{crash}", port)
        if crash == "after":
            wait_for_port(cluster.gateways[1], port)
            cluster.gateways[0].kill()
        start_gateway(cluster, cluster.gateways[0])
        for gateway in cluster.gateways:
            check_exclusion(player, gateway, port, f"second-{crash}")


def test_restarted_gateway_hears_a_former_player_until_its_silence(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", *OPTIONS, IDLE_OPTION) as cluster:
        (player, port), (gateway, other_gateway) = join_match(cluster, "first"), cluster.gateways
        with player, player.keep_sending():
            cluster.run_command("service", "delete", "first")
            restart_gateway(cluster, gateway)
            # The port has no owner for longer than the first record lasts.
            time.sleep(LEASE_S + 3)
            cluster.create_ledger("second", f"udp://0.0.0.0:{port}")
            for it in other_gateway, gateway:
                check_exclusion(player, it, port, "second")
            address = player.socket.getsockname()
        with Player(gateway.public_ip, port, *address) as returning_player:
            wait_until(lambda: not has_flows_or_records(cluster), "the flows to expire", 60)
            assert returning_player.exchange().service == "second"


def test_player_that_control_never_learned_of_stays_out(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", *OPTIONS, IDLE_OPTION) as cluster:
        port, (gateway, other_gateway) = (
            cluster.create_service("first", "udp")["udp"],
            cluster.gateways,
        )
        wait_for_port(gateway, port)
        wait_until(lambda: gateway.read_gateway_metric("udp_flow_records_total"), "a report")
        cluster.control_nodes[0].kill()
        with Player(gateway.public_ip, port) as player:
            wait_until(player.probe, "the first reply")
            gateway.kill()
            cluster.restart_node(cluster.control_nodes[0])
            wait_until(cluster.control_nodes[0].is_ready, "control's restart")
            cluster.run_command("service", "delete", "first")
            begin_match(cluster, "second", port)
            with player.keep_sending():
                start_gateway(cluster, gateway)
                for it in gateway, other_gateway:
                    check_exclusion(player, it, port, "second")


def test_former_players_fill_no_gateway_and_stay_out_after_an_upgrade(tmp_path: Path) -> None:
    """The matches have three times `udp.max_flows` players."""
    limits = "--set=gateway.udp.max_flows=8", "--set=gateway.udp.idle_timeout_ms=600000"
    with (
        run_dev_cluster(
            tmp_path / "cluster", "--control-nodes=1", "--gateways=1", *limits
        ) as cluster,
        create_upgrader(gateway := cluster.gateways[0]) as upgrader,
        contextlib.ExitStack() as stack,
    ):
        port, players = cluster.create_service("match-0", "udp")["udp"], []
        for index in range(4):
            for _ in range(6):
                players.append(stack.enter_context(Player(gateway.public_ip, port)))
                assert wait_until(players[-1].probe, "a reply").service == f"match-{index}"
            cluster.run_command("service", "delete", f"match-{index}")
            cluster.create_ledger(f"match-{index + 1}", f"udp://0.0.0.0:{port}")
        upgrader.upgrade_gateway()
        with Player(gateway.public_ip, port) as new_player:
            assert wait_until(new_player.probe, "a new player's reply").service == "match-4"
        for player in players:
            player.socket.send(b"late")
        wait_until(
            lambda: gateway.read_gateway_metric(FORMER_OWNER_METRIC) == len(players),
            "the drop of each former player's datagram",
        )


def has_flows_or_records(cluster: Cluster) -> bool:
    return any(cluster.sum_gateway_metric(name) for name in ("udp_flows", "udp_former_flows"))
