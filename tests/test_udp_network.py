"""UDP flows in the namespace lab: dialled addresses, forged sources and a stale gateway."""

import contextlib
import ipaddress
import socket
import struct
import subprocess
from pathlib import Path

from cluster import LEDGER_COMMAND, Node, wait_until
from gateway_upgrade import create_upgrader
from lab import Lab, run_lab
from udp_clients import Player

PORT = 7000
FORGED_SOURCE_COUNT = 100_000
FIRST_FORGED_IP = int(ipaddress.IPv4Address("127.16.0.0"))
MAX_UNCONFIRMED_FLOW_COUNT = 500
IP_PKTINFO = 8


def count_drops(gateway: Node, reason: str) -> float:
    return gateway.read_gateway_metric(f'udp_dropped_datagrams_total{{reason="{reason}"}}')


def test_replies_come_from_the_dialled_address(lab: Lab) -> None:
    ips = [f"192.0.2.{index}" for index in (1, 2, 3)] + [f"2001:db8::{it}" for it in (1, 2, 3)]
    gateway = lab.gateways[0]
    with lab.enter_namespace(gateway.name):
        for ip in ips:
            subprocess.run(["ip", "address", "add", ip, "dev", "lo"], check=True)
    with create_upgrader(gateway) as upgrader, lab.enter_namespace(gateway.name):
        with upgrader.change_config({"public_ips": []}):
            upgrader.upgrade_gateway()
        with lab.enter_namespace("operator"):
            lab.create_ledger("any", f"udp://0.0.0.0:{PORT}", f"udp://[::]:{PORT}")
        for ip in ips:
            with Player(ip, PORT, "::1" if ":" in ip else "127.0.0.1") as player:
                player.exchange()


def test_forged_sources_displace_no_established_player(tmp_path: Path) -> None:
    options = f"--set=gateway.udp.max_unconfirmed_flows={MAX_UNCONFIRMED_FLOW_COUNT}"
    with run_lab(tmp_path / "lab", "--control-nodes=1", options) as lab:
        lab.create_ledger("flooded", f"udp://0.0.0.0:{PORT}")
        gateway = lab.gateways[0]
        address = gateway.public_ip, PORT
        with (
            lab.enter_namespace(gateway.name),
            Player(*address) as player,
            socket.socket(type=socket.SOCK_DGRAM) as forger,
        ):
            player.exchange()
            for index in range(FORGED_SOURCE_COUNT):
                source = struct.pack("!III", 0, FIRST_FORGED_IP + index, 0)
                forger.sendmsg([b"forged"], [(socket.IPPROTO_IP, IP_PKTINFO, source)], 0, address)
                # This paces the flood, so that the kernel drops none of it.
                if index % 100 == 0:
                    player.exchange()
            player.exchange()
        wait_until(lambda: count_drops(gateway, "service_rate"), "the limit on new flows")
        assert gateway.read_gateway_metric('closes_total{reason="flow_evicted"}') > 10_000
        assert gateway.read_gateway_metric("udp_flows") == MAX_UNCONFIRMED_FLOW_COUNT + 1


def test_stale_gateway_gives_no_former_player_to_the_next_match(tmp_path: Path) -> None:
    url = f"--listen=udp://0.0.0.0:{PORT}"
    # The second match gets the port after a quarantine of about this duration.
    idle_option = "--set=gateway.udp.idle_timeout_ms=5000"
    with run_lab(tmp_path, idle_option) as lab, contextlib.ExitStack() as stack:
        lab.run_command("service", "create", "first", "--host=host-2", url, "--", *LEDGER_COMMAND)

        def create_player(gateway_index: int) -> Player:
            with lab.enter_namespace("clients-1"):
                return stack.enter_context(Player(lab.gateways[gateway_index].public_ip, PORT))

        stale_player, player, late_player, unrecorded_player = map(create_player, (0, 1, 0, 0))
        stale_player.exchange(), player.exchange()
        lab.add_partition("--from=gateway-1", "--to=control")
        unrecorded_player.exchange()
        unrecorded_player.socket.connect((lab.gateways[1].public_ip, PORT))
        former_players = stale_player, player, late_player, unrecorded_player
        for it in stale_player, player:
            stack.enter_context(it.keep_sending())
        lab.run_command("service", "delete", "first")
        # `late_player` first dials while the stale map still names the first match.
        for it in late_player, unrecorded_player:
            stack.enter_context(it.keep_sending())
        lab.run_command("service", "create", "second", url, "--", *LEDGER_COMMAND)

        def join_second_match(gateway_index: int) -> bool:
            reply = create_player(gateway_index).probe(0.5)
            return reply is not None and reply.service == "second"

        def check_isolation() -> bool:
            # Replies of the first match are queued ahead of any of the second.
            replies = [
                reply for it in former_players for reply in (it.probe(), *it.drain_replies())
            ]
            assert {reply.service for reply in replies if reply} <= {"first"}
            wait_until(lambda: join_second_match(1), "a new player's reply")
            return count_drops(lab.gateways[0], "former_owner") >= 10

        for _ in range(5):
            assert not check_isolation()
        lab.heal_partitions()
        wait_until(check_isolation, "the gateway to catch up")
        wait_until(lambda: join_second_match(0), "a new player's reply at the first gateway")
        assert check_isolation()
