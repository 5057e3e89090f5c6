"""Flows of `udp://` listeners, through moves, failovers, upgrades and changes of a port's owner."""

import os
import signal
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import (
    LEDGER_COMMAND,
    Cluster,
    is_process_running,
    run_dev_cluster,
    wait_until,
)
from gateway_upgrade import COMMIT_NUMBER, create_upgrader, inject_fault
from go_programs import build_go_program
from quic_client import QuicClient
from sidecar_commands import LANGUAGES, build_example_command, wrap_in_sidecar
from udp_clients import Player, run_players

IDLE_TIMEOUT_S = 4
MAX_DATAGRAM_BYTES = 16_352
OPTIONS = "--control-nodes=1", "--set=gateway.reuse_port=false"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_dev_cluster(tmp_path_factory.mktemp("cluster"), *OPTIONS) as running_cluster:
        yield running_cluster


@pytest.fixture
def short_timeout_cluster(tmp_path: Path) -> Iterator[Cluster]:
    """One gateway with a short idle timeout."""
    option = f"--set=gateway.udp.idle_timeout_ms={IDLE_TIMEOUT_S * 1000}"
    with run_dev_cluster(tmp_path / "cluster", *OPTIONS, "--gateways=1", option) as running_cluster:
        yield running_cluster


def create_addresses(cluster: Cluster, name: str) -> list[tuple[str, int]]:
    port = cluster.create_service(name, "udp")["udp"]
    return [(gateway.public_ip, port) for gateway in cluster.gateways]


def count_drops(cluster: Cluster, reason: str) -> float:
    return cluster.sum_gateway_metric(f'udp_dropped_datagrams_total{{reason="{reason}"}}')


def test_each_datagram_reaches_exactly_one_instance_during_moves(cluster: Cluster) -> None:
    with run_players(2 * create_addresses(cluster, "moving")) as players:
        for command in ["move", "readdress", "move", "move"]:
            cluster.run_command(command, "moving")
            pid = cluster.get_holder("moving")["pid"]
            wait_until(lambda: all(pid in it.pids for it in players), "replies")  # noqa: B023
    # The last instance has counted nothing but what the players sent.
    with Player(*fetch_endpoint(cluster, "moving")) as player:
        assert player.exchange().total == 1 + sum(it.sequence for it in players)


def fetch_endpoint(cluster: Cluster, name: str) -> tuple[str, int]:
    """Return the first endpoint of the service."""
    [url] = cluster.run_json("service", "endpoints", name)["gateways"][0]["urls"]
    ip, port = url.removeprefix("udp://").split(":")
    return ip, int(port)


@pytest.mark.parametrize("language", [*LANGUAGES, "go"])
def test_library_keeps_its_flows_in_a_move(cluster: Cluster, tmp_path: Path, language: str) -> None:
    if language == "go":
        command = [build_go_program(tmp_path, "flows")]
    else:
        command = build_example_command(language, "ledger")
    port = cluster.create_service(language, "udp", command=wrap_in_sidecar(command))["udp"]
    with run_players([(gateway.public_ip, port) for gateway in cluster.gateways]) as players:
        cluster.run_command("move", language)
    assert all(len(player.pids) == 2 for player in players)


def test_flows_survive_a_failover(cluster: Cluster) -> None:
    addresses = create_addresses(cluster, "replicated")
    cluster.run_command("service", "update", "replicated", "--replicas=1")

    def is_protected() -> bool:
        replicas = cluster.run_json("service", "get", "replicated")["replicas"]
        return [replica["state"] for replica in replicas] == ["in_sync"]

    with run_players(addresses) as players:
        wait_until(is_protected, "a replica")
        holder = cluster.get_holder("replicated")
        os.kill(holder["pid"], signal.SIGKILL)
        cluster.wait_for_new_holder("replicated", holder)
    assert all(len(player.pids) == 2 for player in players)


def test_takeover_starts_a_new_flow(cluster: Cluster) -> None:
    with Player(*create_addresses(cluster, "crashing")[0]) as player:
        pid = [player.exchange() for _ in range(3)][-1].pid
        os.kill(pid, signal.SIGKILL)
        reply = wait_until(player.probe, "a reply of the next generation")
        assert reply.sequence == 1
        assert reply.pid != pid


def test_oversized_datagram_is_dropped_and_counted(cluster: Cluster) -> None:
    with Player(*create_addresses(cluster, "sizes")[0]) as player:
        player.exchange(b"")
        for size in MAX_DATAGRAM_BYTES + 1, 65_507:
            player.socket.send(bytes(size))
        player.exchange(bytes(MAX_DATAGRAM_BYTES - 100))
    wait_until(lambda: count_drops(cluster, "oversized") == 2, "the metric")


def test_port_is_shared_with_tcp_but_not_with_quic(cluster: Cluster) -> None:
    port = cluster.allocate_port()
    cluster.create_ledger("both", f"udp://0.0.0.0:{port}", f"tcp://0.0.0.0:{port}")
    arguments = "service", "create", "quic", f"--listen=quic://0.0.0.0:{port}?server_name=a.test"
    result = cluster.run_command(*arguments, "--", *LEDGER_COMMAND, check=False)
    assert result.returncode != 0
    assert "both" in result.stderr


def test_template_gives_each_match_its_own_port(cluster: Cluster) -> None:
    options = "--listen=udp://0.0.0.0:{port}", "--ports=12000-12009"
    cluster.run_command("template", "set", "match", *options, "--", *LEDGER_COMMAND)
    for name in "match-1", "match-2":
        cluster.run_command("service", "create", name, "--template=match")
        with Player(*fetch_endpoint(cluster, name)) as player:
            assert player.exchange().service == name


def test_flows_survive_upgrades_to_other_worker_counts(tmp_path: Path) -> None:
    with (
        run_dev_cluster(tmp_path / "cluster", *OPTIONS, "--gateways=1") as cluster,
        create_upgrader(cluster.gateways[0]) as upgrader,
    ):
        ports = [cluster.allocate_port() for _ in range(3)]
        cluster.create_ledger("ports", *[f"udp://0.0.0.0:{port}" for port in ports])
        with run_players([(upgrader.gateway.public_ip, port) for port in ports]):
            for worker_count in 1, 4, 2:
                with upgrader.change_config({"worker_count": worker_count}):
                    pid = upgrader.upgrade_gateway()
                cluster.run_command("move", "ports")
                wait_until(lambda: not is_process_running(pid), "the exit")  # noqa: B023


@pytest.mark.parametrize("change", ["delete", "update"])
def test_players_of_a_former_match_do_not_reach_the_next(
    short_timeout_cluster: Cluster, change: str
) -> None:
    cluster = short_timeout_cluster
    [(ip, port)] = create_addresses(cluster, "first")
    with Player(ip, port) as old_player, create_upgrader(cluster.gateways[0]) as upgrader:
        old_player.exchange()
        replies = []

        def keep_sending() -> None:
            replies.append(old_player.probe())

        options = [f"--listen=udp://0.0.0.0:{port + 1}"] if change == "update" else []
        cluster.repeat_during_command(keep_sending, "service", change, "first", *options)
        # The port has no owner for longer than the idle timeout, and the gateway is replaced.
        deadline = time.monotonic() + IDLE_TIMEOUT_S + 1
        while time.monotonic() < deadline:
            keep_sending()
        assert count_drops(cluster, "former_owner") > 0
        upgrader.upgrade_gateway()
        arguments = "service", "create", "second", f"--listen=udp://0.0.0.0:{port}"
        cluster.repeat_during_command(keep_sending, *arguments, "--", *LEDGER_COMMAND)
        with Player(ip, port) as new_player:
            for total in range(1, 10):
                keep_sending()
                assert new_player.exchange().total == total
        assert {reply.service for reply in replies if reply} <= {"first"}

        wait_until(lambda: cluster.sum_gateway_metric("udp_flows") == 0, "the flows to expire")
        assert reset_player(old_player).exchange().service == "second"


def reset_player(player: Player) -> Player:
    player.sequence, player.checksum = 0, 0
    return player


def test_idle_flow_is_logged_and_its_port_is_freed_for_quic(short_timeout_cluster: Cluster) -> None:
    cluster = short_timeout_cluster
    [(ip, port)] = create_addresses(cluster, "idle")
    log = Path(cluster.gateways[0].log_file)
    with Player(ip, port) as player:
        player.exchange(b"12345")
        wait_until(lambda: "idle_timeout" in log.read_text(), "the close log")
        [line] = [line for line in log.read_text().splitlines() if "idle_timeout" in line]
        assert "udp" in line
        assert "bytes_from_client=5 " in line
        reset_player(player).exchange()
    cluster.run_command("service", "update", "idle", f"--listen=quic://0.0.0.0:{port}")
    client = QuicClient(cluster, (ip, port))
    client.run_until(lambda: client.is_connected)


def test_port_with_remaining_quic_clients_is_not_reported_as_served(tmp_path: Path) -> None:
    options = "--control-nodes=1", "--gateways=1", "--set=gateway.reuse_port=true"
    with run_dev_cluster(tmp_path / "cluster", *options) as cluster:
        port = cluster.create_service("old", "quic")["quic"]
        client = QuicClient(cluster, (cluster.gateways[0].public_ip, port))
        client.run_until(lambda: client.is_connected)
        url = f"--listen=quic://0.0.0.0:{cluster.allocate_port()}"
        cluster.run_command("service", "update", "old", url)
        arguments = "service", "create", "new", f"--listen=udp://0.0.0.0:{port}"
        result = cluster.run_command(*arguments, "--", *LEDGER_COMMAND, check=False)
        assert "former QUIC URL" in result.stderr


def test_flows_outlast_a_failed_upgrade_and_a_drain(tmp_path: Path) -> None:
    options = [*OPTIONS, "--gateways=1", "--set=gateway.timeouts.shutdown_ms=60000"]
    with (
        run_dev_cluster(tmp_path / "cluster", *options) as cluster,
        create_upgrader(cluster.gateways[0]) as upgrader,
    ):
        [address], gateway = create_addresses(cluster, "draining"), upgrader.gateway
        with run_players([address]), Player(*address) as late_player:
            upgrader.expect_failure(inject_fault("sendmsg", COMMIT_NUMBER, "error=EIO"))
            os.kill(gateway.pid, signal.SIGTERM)
            wait_until(lambda: gateway.read_gateway_metric("draining"), "the drain")
            assert not late_player.probe()
            wait_until(lambda: count_drops(cluster, "draining"), "the refusal")
