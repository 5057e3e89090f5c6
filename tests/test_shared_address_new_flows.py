"""UDP flows on a shared address that begin just before their gateway's evacuation."""

import contextlib
from pathlib import Path

from gateway_evacuation import repeat_in_thread
from shared_addresses import NO_OWN_ADDRESSES, SHARED_IP, run_shared_lab
from udp_clients import Player

MAX_PLAYER_COUNT = 40


def test_new_flows_lose_no_datagram_in_an_evacuation(tmp_path: Path) -> None:
    def start_flow() -> None:
        if len(players) < MAX_PLAYER_COUNT:
            with lab.enter_namespace("clients-1"):
                player = stack.enter_context(Player(SHARED_IP, port))
            player.exchange()
            players.append(player)

    def exchange_requests() -> None:
        for player in players[:]:
            player.exchange()

    with (
        run_shared_lab(tmp_path, "--hosts=1", NO_OWN_ADDRESSES) as machines,
        contextlib.ExitStack() as stack,
    ):
        lab, players = machines.lab, list[Player]()
        port = lab.create_service("game", "udp")["udp"]
        for _ in range(MAX_PLAYER_COUNT // 2):
            start_flow()
        with repeat_in_thread(start_flow, 0.01), repeat_in_thread(exchange_requests, 0.001):
            lab.run_command("gateway", "evacuate", lab.gateways[0].name)
        exchange_requests()
