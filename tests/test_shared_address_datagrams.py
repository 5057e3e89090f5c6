"""QUIC connections and UDP flows on an address that gateways share behind ECMP."""

import contextlib
from pathlib import Path

from cluster import Node
from gateway_evacuation import repeat_in_thread
from gateway_upgrade import create_upgrader
from quic_client import LedgerStream, QuicClient
from quic_load import QUIC_SCHEMES, run_quic_load
from shared_addresses import NO_OWN_ADDRESSES, SHARED_IP, run_shared_lab, set_next_hops
from udp_clients import Player, ReroutedPlayer, run_players

LONG_KEEPALIVE = "--set=gateway.timeouts.keepalive_ms=120000"


def test_quic_connections_and_udp_flows_outlive_every_gateway(tmp_path: Path) -> None:
    """A ledger's replies show a second flow, and each lost or repeated datagram.

    The silent client's connection IDs name a gateway process that has long been killed.
    """

    def open_short_connection() -> None:
        stream = LedgerStream(QuicClient(lab, (SHARED_IP, ledger.ports["quic"])))
        stream.exchange_requests()
        stream.client.close()

    def start_flow() -> None:
        with lab.enter_namespace("clients-1"):
            newcomers.append(stack.enter_context(Player(SHARED_IP, ports[len(newcomers) % 2])))
        newcomers[-1].exchange()

    options = NO_OWN_ADDRESSES, LONG_KEEPALIVE, "--set=gateway.udp.idle_timeout_ms=600000"
    with (
        run_shared_lab(tmp_path, "--hosts=1", *options) as machines,
        contextlib.ExitStack() as stack,
    ):
        lab, (ledger,) = machines.lab, machines.create_ledgers(1, schemes=QUIC_SCHEMES)
        ports = [lab.create_service(f"game-{index}", "udp")["udp"] for index in range(2)]
        newcomers = list[Player]()
        silent = LedgerStream(QuicClient(lab, (SHARED_IP, ledger.ports["quic"]), idle_timeout=300))
        silent.exchange_requests()
        with (
            run_quic_load(lab, [ledger], SHARED_IP, 3) as load,
            run_players([(SHARED_IP, port) for port in ports] * 2, ReroutedPlayer),
            repeat_in_thread(open_short_connection, 0.1),
            repeat_in_thread(start_flow, 0.05),
        ):
            for gateway in lab.gateways:
                lab.run_command("gateway", "evacuate", gateway.name)
                gateway.kill()
                load.wait_for_progress()
                machines.start_gateway(gateway)
                lab.run_command("gateway", "uncordon", gateway.name)
            load.wait_for_progress()
        for gateway in lab.gateways:
            set_next_hops(machines, [gateway])
            silent.exchange_requests()
            for player in newcomers:
                player.exchange()


def test_predecessor_of_a_third_gateway_resets_no_moved_connection(tmp_path: Path) -> None:
    """The silent client's connection IDs have the process index of that predecessor."""

    def open_stream(gateway: Node) -> LedgerStream:
        set_next_hops(machines, [gateway])
        stream = LedgerStream(QuicClient(lab, (SHARED_IP, port), idle_timeout=300))
        stream.exchange_requests()
        return stream

    with (
        run_shared_lab(tmp_path, "--hosts=1", NO_OWN_ADDRESSES, LONG_KEEPALIVE) as machines,
        create_upgrader(machines.lab.gateways[2]) as upgrader,
    ):
        lab, (source, target, third) = machines.lab, machines.lab.gateways
        port = machines.create_ledgers(1, schemes=["quic"])[0].ports["quic"]
        remaining, silent = open_stream(third), open_stream(source)
        set_next_hops(machines, lab.gateways)
        lab.run_command("gateway", "evacuate", source.name, f"--to={target.name}")
        source.kill()
        machines.start_gateway(source)
        upgrader.upgrade_without_quic()
        set_next_hops(machines, [third])
        # The packets that are already sent would give the client new IDs.
        silent.client.rebind_socket()
        for stream in [remaining, silent]:
            stream.exchange_requests()
