"""Plain UDP flows in `splice gateway evacuate`. A ledger's replies show a new flow, and each lost
or repeated datagram."""

import contextlib
import os
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import LEDGER_COMMAND, wait_until
from gateway_evacuation import EvacuationLab, repeat_in_thread, run_evacuation_lab
from test_gateway_evacuation_faults import BATCH, Phase, intercept_helper
from udp_clients import Player, ReroutedPlayer, run_players


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[EvacuationLab]:
    options = "--hosts=2", "--set=gateway.udp.idle_timeout_ms=600000"
    with run_evacuation_lab(tmp_path, *options) as machines:
        yield machines


def test_flows_continue_through_evacuations_and_moves(machines: EvacuationLab) -> None:
    def start_flow() -> None:
        with lab.enter_namespace("clients-1"):
            newcomers.append(stack.enter_context(Player(public_ip, ports[len(newcomers) % 3])))
        newcomers[-1].exchange()

    lab, (source, target) = machines.lab, machines.lab.gateways
    public_ip, newcomers = source.public_ip, list[Player]()
    ports = [lab.create_service(f"game-{index}", "udp")["udp"] for index in range(3)]
    with contextlib.ExitStack() as stack:
        with (
            run_players([(public_ip, port) for port in ports] * 2, ReroutedPlayer),
            repeat_in_thread(start_flow, 0.02),
            repeat_in_thread(lambda: lab.run_command("move", "game-0"), 0.2),
        ):
            for _ in range(2):
                evacuation = lab.run_json("gateway", "evacuate", source.name)
                assert evacuation["moved_connection_count"] >= 6
                source.kill()
                machines.start_gateway(source)
                source, target = target, source
        for player in newcomers:
            player.exchange()


def test_datagrams_of_a_frozen_port_arrive_in_order_and_reassembled(
    machines: EvacuationLab,
) -> None:
    """They are sent while the route is stable: its change could separate a datagram's fragments."""

    def send_requests() -> None:
        for request in requests:
            player.socket.send(request)

    lab, source = machines.lab, machines.lab.gateways[0]
    requests = [os.urandom(length) for length in (10, 16_000, 0, 3000, 10)]
    with Player(source.public_ip, lab.create_service("game", "udp")["udp"]) as player:
        player.exchange()
        with intercept_helper(source, Phase(True, BATCH, 1), send_requests):
            lab.run_command("gateway", "evacuate", source.name)
        player.check_replies(requests)


def test_abandoned_evacuation_loses_no_datagram(machines: EvacuationLab) -> None:
    lab, (source, target) = machines.lab, machines.lab.gateways
    address = source.public_ip, lab.create_service("game", "udp")["udp"]
    with (
        run_players([address] * 3, ReroutedPlayer),
        intercept_helper(source, Phase(True, BATCH, 1), lambda: machines.kill_helper(target)),
    ):
        result = lab.run_command("gateway", "evacuate", source.name, check=False)
    assert "the target has not taken a batch" in result.stderr


def test_target_without_the_socket_of_a_port_is_a_blocker(machines: EvacuationLab) -> None:
    lab, (source, target) = machines.lab, machines.lab.gateways
    port = lab.allocate_port()
    with lab.enter_namespace(target.name):
        occupant = socket.socket(type=socket.SOCK_DGRAM)
    with occupant, Player(source.public_ip, port) as player:
        occupant.bind(("0.0.0.0", port))
        listen = f"--listen=udp://0.0.0.0:{port}"
        lab.run_command("service", "create", "game", listen, "--", *LEDGER_COMMAND, check=False)
        wait_until(player.probe, "the first reply")
        result = lab.run_command("gateway", "evacuate", source.name, check=False)
        assert f"it has not bound UDP port {port}" in result.stderr


def test_ended_flow_never_reaches_the_next_owner_of_its_port(machines: EvacuationLab) -> None:
    lab, source = machines.lab, machines.lab.gateways[0]
    port = lab.create_service("first", "udp")["udp"]
    with Player(source.public_ip, port) as former, Player(source.public_ip, port) as current:
        former.exchange()
        lab.run_command("service", "delete", "first")
        lab.create_ledger("second", f"udp://0.0.0.0:{port}")
        lab.run_command("gateway", "evacuate", source.name)
        source.kill()
        former.socket.send(b"late")
        assert current.exchange().total == 1


def test_port_passes_on_after_an_evacuated_gateway_is_killed(machines: EvacuationLab) -> None:
    """A quarantine would last for the idle timeout of 10 minutes."""
    lab, source = machines.lab, machines.lab.gateways[0]
    port = lab.create_service("first", "udp")["udp"]
    with Player(source.public_ip, port) as former, Player(source.public_ip, port) as current:
        former.exchange()
        lab.run_command("gateway", "evacuate", source.name)
        source.kill()
        lab.run_command("service", "delete", "first")
        lab.create_ledger("second", f"udp://0.0.0.0:{port}")
        former.socket.send(b"late")
        assert current.exchange().total == 1


def test_evacuated_gateway_admits_flows_as_a_target(machines: EvacuationLab) -> None:
    lab, (source, target) = machines.lab, machines.lab.gateways
    port = lab.create_service("game", "udp")["udp"]
    for gateway in source, target:
        lab.run_command("gateway", "evacuate", gateway.name)
    with Player(source.public_ip, port) as player:
        player.exchange()
