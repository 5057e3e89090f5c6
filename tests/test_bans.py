"""Bans, and the limits on each client prefix."""

import contextlib
import ipaddress
import socket
import struct
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import Cluster, run_dev_cluster, wait_until
from gateway_upgrade import create_upgrader
from quic_client import LedgerStream, QuicClient
from udp_clients import Player

BALANCER_IP = "127.0.2.1"
OPTIONS = ["--control-nodes=1", f'--set=gateway.proxy_protocol_sources=["{BALANCER_IP}/32"]']


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_dev_cluster(tmp_path_factory.mktemp("cluster"), "--gateways=2", *OPTIONS) as cluster:
        yield cluster


def connect_from(
    cluster: Cluster, source_ip: str, port: int, gateway_index: int = 0
) -> socket.socket:
    """Connect from a loopback `source_ip`, or from any other through the balancer."""
    address = cluster.gateways[gateway_index].public_ip, port
    is_direct = ipaddress.ip_address(source_ip).is_loopback
    client = socket.socket()
    client.settimeout(30)
    client.bind((source_ip if is_direct else BALANCER_IP, 0))
    if client.connect_ex(address) == 0 and not is_direct:
        family, public_ip = ("TCP6", "::1") if ":" in source_ip else ("TCP4", address[0])
        client.sendall(f"PROXY {family} {source_ip} {public_ip} 1 {port}\r\n".encode())
    return client


def is_served(client: socket.socket) -> bool:
    try:
        client.sendall(b"ping\n")
        return client.recv(1000).endswith(b" ping\n")
    except ConnectionError:
        return False


def is_admitted(cluster: Cluster, source_ip: str, port: int, gateway_index: int = 0) -> bool:
    with connect_from(cluster, source_ip, port, gateway_index) as client:
        return is_served(client)


def connect_quic_from(cluster: Cluster, source_ip: str, port: int) -> QuicClient:
    client = QuicClient(cluster, (cluster.gateways[0].public_ip, port))
    client.rebind_socket(source_ip)
    client.run_until(lambda: client.is_connected or client.close_event)
    return client


def count_closes(cluster: Cluster, reason: str) -> float:
    return cluster.sum_gateway_metric(f'closes_total{{reason="{reason}"}}')


def test_ban_resets_and_refuses_its_prefix_on_every_gateway_until_removed(cluster: Cluster) -> None:
    ports = cluster.create_service("everywhere", "tcp", "tls", "quic")
    banned = [
        connect_from(cluster, source_ip, ports["tcp"], gateway_index)
        for source_ip in ("127.0.3.9", "198.51.100.7", "2001:db8::7")
        for gateway_index in range(2)
    ]
    tls_client = connect_from(cluster, "127.0.3.9", ports["tls"])
    banned.append(cluster.create_tls_context().wrap_socket(tls_client, server_hostname="localhost"))
    bystanders = [connect_from(cluster, ip, ports["tcp"]) for ip in ("127.0.4.9", "198.51.100.8")]
    quic_client, migrant = (
        connect_quic_from(cluster, ip, ports["quic"]) for ip in ("127.0.3.9", "127.0.4.9")
    )
    assert all(map(is_served, banned + bystanders))
    LedgerStream(quic_client).exchange_requests()
    close_count = count_closes(cluster, "banned")

    prefixes = ["127.0.3.0/24", "::ffff:198.51.100.7", "2001:db8::/32", BALANCER_IP]
    cluster.run_command("ban", "add", *prefixes)
    for client in banned[:-1]:
        with pytest.raises(ConnectionResetError):
            client.recv(1)
    quic_client.wait_for_close()
    wait_until(lambda: count_closes(cluster, "banned") == close_count + 8, "the close records")
    for source_ip in ("127.0.3.1", "198.51.100.7", "2001:db8:1::1"):
        assert not any(is_admitted(cluster, source_ip, ports["tcp"], index) for index in range(2))
    assert not connect_quic_from(cluster, "127.0.3.1", ports["quic"]).is_connected
    assert all(map(is_served, bystanders))
    assert is_admitted(cluster, "198.51.100.8", ports["tcp"])

    LedgerStream(migrant).exchange_requests()
    migrant.rebind_socket("127.0.3.2")
    migrant.send_datagram(b"ping")
    migrant.wait_for_close()

    assert "ban 127.0.2.1/32 127.0.3.0/24" in cluster.run_command("audit").stdout
    cluster.run_command("ban", "remove", *prefixes)
    wait_until(lambda: is_admitted(cluster, "127.0.3.1", ports["tcp"], 1), "the end of the ban")


def test_ban_ends_a_udp_flow_and_opens_no_other(cluster: Cluster) -> None:
    address = cluster.gateways[0].public_ip, cluster.create_service("arena", "udp")["udp"]
    with Player(*address, "127.0.10.1") as abuser, Player(*address, "127.0.10.2") as bystander:
        abuser.exchange()
        bystander.exchange()
        close_count = count_closes(cluster, "banned")
        cluster.run_command("ban", "add", "127.0.10.1", "--service=arena")
        wait_until(lambda: count_closes(cluster, "banned") == close_count + 1, "the flow's end")
        assert abuser.probe(0.5) is None
        assert count_closes(cluster, "banned") == close_count + 1
        bystander.exchange()


def test_ban_from_a_service_spares_the_others_and_ends_with_it(cluster: Cluster) -> None:
    ports = [cluster.create_service(name, "tcp")["tcp"] for name in ("strict", "open")]
    clients = [connect_from(cluster, "127.0.5.1", port) for port in ports]
    assert all(map(is_served, clients))
    cluster.run_command("ban", "add", "127.0.5.1", "--service=strict")
    with pytest.raises(ConnectionResetError):
        clients[0].recv(1)
    assert is_served(clients[1])
    assert [is_admitted(cluster, "127.0.5.1", port) for port in ports] == [False, True]
    expected = {"prefix": "127.0.5.1/32", "service": "strict", "expires_at_ms": None}
    assert expected in cluster.run_json("ban", "list")
    assert (
        "no ban from every" in cluster.run_command("ban", "remove", "127.0.5.1", check=False).stderr
    )

    cluster.run_command("service", "delete", "strict")
    port = cluster.create_service("strict", "tcp")["tcp"]
    assert is_admitted(cluster, "127.0.5.1", port)
    assert expected not in cluster.run_json("ban", "list")


def test_restore_of_a_deleted_service_brings_back_only_its_bans(
    cluster: Cluster, tmp_path: Path
) -> None:
    backup_file, port = str(tmp_path / "backup"), cluster.create_service("lost", "tcp")["tcp"]
    cluster.run_command("ban", "add", "127.0.9.1", "--service=lost")
    cluster.run_command("ban", "add", "127.0.9.2")
    cluster.run_command("backup", backup_file)
    cluster.run_command("ban", "remove", "127.0.9.2")
    cluster.run_command("service", "delete", "lost")
    cluster.run_command("restore", backup_file, "--force")
    wait_until(lambda: is_admitted(cluster, "127.0.9.2", port), "the restored service")
    assert not is_admitted(cluster, "127.0.9.1", port)


def test_ban_ends_after_its_latest_duration(cluster: Cluster) -> None:
    port = cluster.create_service("timed", "tcp")["tcp"]
    cluster.run_command("ban", "add", "127.0.6.1", "127.0.6.2", "--duration=600")
    wait_until(lambda: not is_admitted(cluster, "127.0.6.1", port), "the ban")
    cluster.run_command("ban", "add", "127.0.6.1", "--duration=0.2")
    wait_until(lambda: is_admitted(cluster, "127.0.6.1", port), "the expiry")
    assert not is_admitted(cluster, "127.0.6.2", port)


def test_invalid_ban_is_refused_with_its_cause(cluster: Cluster, tmp_path: Path) -> None:
    file = tmp_path / "bans.txt"
    file.write_text("192.0.2.1\n192.0.2\n")
    for arguments, cause in [
        (["192.0.2.1/24"], "use 192.0.2.0/24"),
        (["192.0.2.1", "--service=missing"], "missing"),
        (["192.0.2.1", "--duration=0"], "duration_ms"),
        (["--file", str(file)], "line 2"),
    ]:
        result = cluster.run_command("ban", "add", *arguments, check=False)
        assert result.returncode != 0
        assert cause in result.stderr
    assert "192.0.2" not in cluster.run_command("ban", "list").stdout


def test_many_bans_survive_restarts_and_an_upgrade_without_control(tmp_path: Path) -> None:
    ips = [socket.inet_ntoa(struct.pack(">I", 0xC6120000 + index)) for index in range(25_000)]
    file = tmp_path / "bans.txt"
    file.write_bytes("\r\n".join(["\ufeff# abusers", "", *ips, "127.0.7.1  # spam"]).encode())
    with run_dev_cluster(tmp_path / "cluster", "--gateways=1", *OPTIONS) as cluster:
        port, control = cluster.create_service("game", "tcp")["tcp"], cluster.get_leader()

        def list_admissions() -> list[bool]:
            source_ips = ips[0], ips[-1], "127.0.7.1", "127.0.7.2"
            return [is_admitted(cluster, source_ip, port) for source_ip in source_ips]

        expected = [False, False, False, True]
        cluster.run_command("ban", "add", "--file", str(file))
        wait_until(lambda: list_admissions() == expected, "the bans")
        control.kill()
        with create_upgrader(cluster.gateways[0]) as upgrader:
            upgrader.upgrade_gateway()
            assert list_admissions() == expected
            cluster.restart_node(control)
            assert len(cluster.run_json("ban", "list")) == len(ips) + 1
            cluster.run_command("ban", "remove", ips[0])
            wait_until(lambda: list_admissions() == [True, *expected[1:]], "the removal")


def test_prefix_has_a_limited_number_of_connections(tmp_path: Path) -> None:
    settings = "max_connections_per_prefix=4", "ipv4_prefix_length=24"
    options = [f"--set=gateway.limits.{setting}" for setting in settings]
    with run_dev_cluster(tmp_path / "cluster", "--gateways=1", *OPTIONS, *options) as cluster:
        ports = cluster.create_service("game", "tcp", "quic")
        for prefix in ("127.0.8", "198.51.100", "203.0.113"):
            clients = [connect_from(cluster, f"{prefix}.{host}", ports["tcp"]) for host in (1, 2)]
            clients += [connect_from(cluster, f"{prefix}.3", ports["tcp"]) for _ in range(2)]
            assert all(map(is_served, clients))
            assert not is_admitted(cluster, f"{prefix}.4", ports["tcp"])
        assert count_closes(cluster, "prefix_limit") == 3

        quic_clients = [connect_quic_from(cluster, "127.0.9.1", ports["quic"]) for _ in range(5)]
        assert [client.is_connected for client in quic_clients] == [True] * 4 + [False]
        assert not is_admitted(cluster, "127.0.9.2", ports["tcp"])

        with create_upgrader(cluster.gateways[0]) as upgrader:
            upgrader.upgrade_gateway()
            assert not is_admitted(cluster, "203.0.113.4", ports["tcp"])
            clients.pop().close()
            wait_until(lambda: is_admitted(cluster, "203.0.113.4", ports["tcp"]), "the free slot")


def test_prefix_limit_counts_udp_flows(tmp_path: Path) -> None:
    settings = "max_connections_per_prefix=4", "ipv4_prefix_length=24"
    options = [f"--set=gateway.limits.{setting}" for setting in settings]
    with (
        run_dev_cluster(tmp_path / "cluster", "--gateways=1", *OPTIONS, *options) as cluster,
        contextlib.ExitStack() as stack,
    ):
        ports, gateway = cluster.create_service("game", "tcp", "udp"), cluster.gateways[0]

        def create_player(source_ip: str) -> Player:
            return stack.enter_context(Player(gateway.public_ip, ports["udp"], source_ip))

        def check_refusal() -> None:
            assert not create_player("127.0.8.9").probe()
            metric = 'udp_dropped_datagrams_total{reason="prefix_limit"}'
            wait_until(lambda: gateway.read_gateway_metric(metric), "the refusal")

        assert is_served(stack.enter_context(connect_from(cluster, "127.0.8.1", ports["tcp"])))
        for source_ip in "127.0.8.2", "127.0.8.3", "127.0.8.3", "127.0.9.1":
            create_player(source_ip).exchange()
        check_refusal()
        with create_upgrader(gateway) as upgrader:
            upgrader.upgrade_gateway()
            check_refusal()
            # Flows, which anyone can forge, take at most half of the limit from connections.
            assert is_served(stack.enter_context(connect_from(cluster, "127.0.8.1", ports["tcp"])))
            assert not is_admitted(cluster, "127.0.8.1", ports["tcp"])


def test_prefix_has_a_limited_rate_of_new_connections(tmp_path: Path) -> None:
    option = "--set=gateway.limits.max_new_connections_per_prefix_per_s=2"
    with run_dev_cluster(tmp_path / "cluster", "--gateways=1", *OPTIONS, option) as cluster:
        port = cluster.create_service("game", "tcp")["tcp"]
        clients = [connect_from(cluster, "127.0.8.1", port) for _ in range(50)]
        served_count = sum(map(is_served, clients))
        assert 2 <= served_count < 25
        assert count_closes(cluster, "prefix_limit") == 50 - served_count
        assert is_admitted(cluster, "127.0.8.2", port)
        wait_until(lambda: is_admitted(cluster, "127.0.8.1", port), "the next second")
