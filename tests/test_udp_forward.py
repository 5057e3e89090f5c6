"""Unmodified UDP servers behind `splice sidecar --forward`."""

import ast
import contextlib
import os
import signal
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from cluster import Cluster, run_dev_cluster, wait_until
from forwarded_server import (
    NO_NAMESPACES,
    SYSTEM_PYTHON,
    EvaluatingClient,
    build_evaluating_command,
    find_server_pid,
    run_unprivileged_cluster,
)
from lab import Lab
from sidecar_commands import wrap_in_sidecar
from udp_clients import TIMEOUT_S, Player, run_players

SERVER_SOURCE = (Path(__file__).parent / "udp_server.py").read_text()
PORT = 7000


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_unprivileged_cluster("--control-nodes=1") as running_cluster:
        yield running_cluster


def build_command(ip: str = "0.0.0.0", startup: str = "") -> list[str]:
    server = [SYSTEM_PYTHON, "-c", SERVER_SOURCE, ip, startup]
    return wrap_in_sidecar(server, "--forward=127.0.0.1:0")


def create_server(cluster: Cluster, name: str, command: list[str]) -> list[tuple[str, int]]:
    port = cluster.create_service(name, "udp", command=command)["udp"]
    return [(gateway.public_ip, port) for gateway in cluster.gateways]


def evaluate(player: Player, expression: str) -> Any:
    player.socket.settimeout(TIMEOUT_S)
    player.socket.send(b"=" + expression.encode())
    return ast.literal_eval(player.socket.recv(65536).decode())


def test_image_moves_lose_and_repeat_no_datagram(cluster: Cluster) -> None:
    # The datagrams of one pause would overflow this buffer many times.
    startup = "server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)"
    with run_players(3 * create_server(cluster, "moving", build_command(startup=startup))):
        for _ in range(3):
            assert cluster.run_json("move", "moving")["mode"] == "move"


def test_unread_datagrams_move_with_a_busy_server(cluster: Cluster) -> None:
    with Player(*create_server(cluster, "busy", build_command())[0]) as player:
        player.exchange()
        player.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        # These fill the server's socket, and the rest waits in the sidecar.
        requests = [b"", *(b"%d" % index * 200 for index in range(150))]
        for request in b"=time.sleep(3)", *requests:
            player.socket.send(request)
        cluster.run_command("move", "busy")
        assert player.socket.recv(100) == b"None"
        for request in requests:
            player.check_reply(request)


def test_server_sees_real_addresses_across_moves_and_gateways(lab: Lab) -> None:
    url = f"--listen=udp://0.0.0.0:{PORT}"
    lab.run_command("service", "create", "game", url, "--", *build_command("::"))
    with lab.enter_namespace("clients-1"), Player(lab.gateways[0].public_ip, PORT) as player:
        ip, port = player.socket.getsockname()
        assert evaluate(player, "client")[:2] == (f"::ffff:{ip}", port)
        with lab.enter_namespace("operator"):
            lab.run_command("move", "game")
        player.exchange()
        # As after a change of its anycast route, the player continues through another gateway.
        player.socket.connect((lab.gateways[1].public_ip, PORT))
        player.exchange()


def test_only_other_peers_get_datagrams_from_the_host(tmp_path: Path) -> None:
    options = "--control-nodes=1", "--gateways=1", "--set=gateway.udp.idle_timeout_ms=1000"
    with (
        run_dev_cluster(tmp_path / "cluster", *options) as cluster,
        socket.socket(type=socket.SOCK_DGRAM) as former_player,
        socket.socket(type=socket.SOCK_DGRAM) as master,
    ):
        [address] = create_server(cluster, "game", build_command())
        for peer in former_player, master:
            peer.bind(("127.0.0.1", 0))
            peer.settimeout(TIMEOUT_S)
        # Even a former player in this list gets nothing.
        cluster.run_command("service", "update", "game", "--outbound-resettable=127.0.0.0/8")
        former_player.sendto(b"request", address)
        assert former_player.recvfrom(100)[1] == address
        wait_until(
            lambda: cluster.sum_gateway_metric('closes_total{reason="idle_timeout"}'), "a close"
        )
        with Player(*address) as player:
            for peer in former_player, master:
                evaluate(player, f"server.sendto(b'update', {peer.getsockname()})")
        assert master.recv(100) == b"update"
        former_player.setblocking(False)
        with pytest.raises(BlockingIOError):
            former_player.recv(100)


def test_peer_without_a_flow_gets_datagrams_of_the_port_only_if_listed(cluster: Cluster) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as player, socket.socket(type=player.type) as master:
        for peer in player, master:
            peer.bind(("127.0.0.1", 0))
            peer.settimeout(TIMEOUT_S)
        # As after a restart of a server that stores its players.
        addresses = [player.getsockname(), master.getsockname()]
        command = build_command(startup=f"for it in {addresses}: server.sendto(b'news', it)")
        options = [
            f"--listen=udp://0.0.0.0:{cluster.allocate_port()}",
            "--outbound-resettable={}:{}".format(*master.getsockname()),
        ]
        cluster.run_command("service", "create", "stored", *options, "--", *command)
        assert master.recv(100) == b"news"
        player.setblocking(False)
        with pytest.raises(BlockingIOError):
            player.recv(100)


def test_reply_leaves_from_the_port_that_the_client_has_dialled(cluster: Cluster) -> None:
    addresses = [(cluster.gateways[0].public_ip, cluster.allocate_port()) for _ in range(2)]
    urls = [f"--listen=udp://0.0.0.0:{port}" for _, port in addresses]
    cluster.run_command("service", "create", "ports", *urls, "--", *build_command())
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(TIMEOUT_S)
        for address in addresses:
            client.sendto(b"=time.sleep(0.3) or %d" % address[1], address)
        for _ in addresses:
            reply, (_, port) = client.recvfrom(100)
            assert int(reply) == port


def test_no_datagram_is_dropped_while_many_players_wait(cluster: Cluster) -> None:
    command = build_command(startup="sizes = []")
    address = create_server(cluster, "waiting", command)[0]
    with contextlib.ExitStack() as stack:
        players = [stack.enter_context(Player(*address)) for _ in range(300)]
        for player in players:
            player.exchange()
        pid = find_server_pid(cluster, "waiting")
        os.kill(pid, signal.SIGSTOP)
        stack.callback(os.kill, pid, signal.SIGCONT)
        with Player(*create_server(cluster, "witness", build_command())[0]) as witness:
            for player in players:
                player.socket.send(b"=sizes.append(len(request))".ljust(16_000))
                # The gateway has read that datagram, so its socket does not overflow.
                witness.exchange()
        os.kill(pid, signal.SIGCONT)
        with Player(*address) as reader:
            wait_until(lambda: evaluate(reader, "len(sizes)") == len(players), "all datagrams")


def test_unread_udp_socket_stalls_no_tcp_client(cluster: Cluster) -> None:
    port, ip = cluster.allocate_port(), cluster.gateways[0].public_ip
    startup = (
        "udp = socket.socket(type=socket.SOCK_DGRAM); "
        "udp.bind(('0.0.0.0', int(os.environ['PORT'])))"
    )
    urls = [f"--listen={scheme}://0.0.0.0:{port}" for scheme in ("tcp", "udp")]
    command = build_evaluating_command(startup=startup)
    cluster.run_command("service", "create", "lobby", *urls, "--", *command)
    with contextlib.ExitStack() as stack:
        client = stack.enter_context(EvaluatingClient((ip, port)))
        for _ in range(400):
            stack.enter_context(Player(ip, port)).socket.send(bytes(16_000))
            assert client.evaluate("1") == 1
        assert client.evaluate("len(udp.recv(65536))") == 16_000


def test_unread_socket_of_one_player_stalls_no_other(cluster: Cluster) -> None:
    startup = "server.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1); sockets = []"
    address = create_server(cluster, "unread", build_command(startup=startup))[0]
    with Player(*address) as blocked, Player(*address) as other:
        connect = (
            "sockets.append(it := socket.socket(type=server.type)), "
            "it.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1), "
            "it.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096), "
            "it.bind((ip, port)), it.connect(client)"
        )
        evaluate(blocked, connect)
        for _ in range(100):
            blocked.socket.send(bytes(1000))
            other.exchange()


def test_tcp_client_waits_for_a_server_that_binds_udp_first(cluster: Cluster) -> None:
    startup = "time.sleep(1); socket.create_server((ip, port)).accept()[0].sendall(b'welcome')"
    ports = cluster.create_service("both", "udp", "tcp", command=build_command(startup=startup))
    ip = cluster.gateways[0].public_ip
    with socket.create_connection((ip, ports["tcp"]), TIMEOUT_S) as client:
        assert client.recv(100) == b"welcome"
    with Player(ip, ports["udp"]) as player:
        player.exchange()


def test_server_without_namespaces_is_served_and_readdressed(cluster: Cluster) -> None:
    command = ["env", NO_NAMESPACES, *build_command("127.0.0.1")]
    with run_players(create_server(cluster, "shared", command)):
        cluster.run_command("readdress", "shared")


@pytest.mark.parametrize(("server_ip", "prefix"), [("::", "2001:db8::7"), ("0.0.0.0", "24")])
def test_ipv6_player_keeps_its_address_in_a_move(lab: Lab, server_ip: str, prefix: str) -> None:
    url = f"--listen=udp://[::]:{PORT}"
    lab.run_command("service", "create", "game", url, "--", *build_command(server_ip))
    with lab.enter_namespace(lab.gateways[0].name):
        subprocess.run(["ip", "address", "add", "2001:db8::7", "dev", "lo", "nodad"], check=True)
        # The kernel adds the address's route later, and drops datagrams until then.
        command = ["ip", "-6", "route", "show", "table", "local", "2001:db8::7"]
        wait_until(lambda: subprocess.check_output(command), "the local route")
        player = Player("2001:db8::7", PORT)
    with player:
        address = evaluate(player, "client")
        assert address[0].startswith(prefix)
        lab.run_command("move", "game")
        assert evaluate(player, "client") == address
