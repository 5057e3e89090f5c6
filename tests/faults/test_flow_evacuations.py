"""Either gateway of an evacuation is killed, paused or cut off in each phase of a batch of UDP
flows or of outbound connections, while their service moves."""

import contextlib
import os
import signal
from dataclasses import replace
from pathlib import Path

import pytest

from cluster import Node, wait_until
from databases import (
    DATABASE_CLIENTS,
    DATABASE_IP,
    commit_transaction,
    query_postgres,
    run_databases,
    wait_for_progress,
)
from forwarded_server import EvaluatingClient, build_evaluating_command
from gateway_evacuation import EvacuationLab, run_evacuation_lab
from ledger_clients import Ledger
from outbound_support import Destination, create_server, find_carrier
from test_gateway_evacuation_faults import BATCH, PHASES, Round, intercept_helper
from udp_clients import Player, ReroutedPlayer, run_players

pytestmark = pytest.mark.full_matrix
each_fault = pytest.mark.parametrize("fault", ["kill", "kill helper", "pause", "cut off"])
each_side = pytest.mark.parametrize("side", ["source", "target"])

FREEZE_TIMEOUT_OPTION = "--freeze-timeout-ms=1000"
NAME = "server"
UNCOMMITTED_PHASES = "exported", "staged"
FIRST_BATCH_PHASES = {
    name: replace(phase, number=phase.number - 2) if phase.kind == BATCH else phase
    for name, phase in PHASES.items()
}


class FirstBatchRound(Round):
    phases = FIRST_BATCH_PHASES

    def may_fail(self, fault: str, phase_name: str) -> bool:
        """An evacuation whose first batch aborts is abandoned."""
        return fault == "kill" or phase_name in UNCOMMITTED_PHASES


def run_round(
    machines: EvacuationLab, gateways: tuple[Node, Node], fault: str, side: str, phase_name: str
) -> None:
    """Evacuate the first of `gateways` with one fault, and then restart it."""
    source, target = gateways
    attempt = FirstBatchRound(machines, source, target, source.public_ip)
    victim = source if side == "source" else target
    attempt.run_evacuation(fault, victim, phase_name, Ledger(NAME, {}, machines.lab.ca_file))
    source.kill()
    machines.start_gateway(source)


def is_batch_lost(fault: str, side: str, phase_name: str) -> bool:
    owner = "source" if phase_name in UNCOMMITTED_PHASES else "target"
    return fault == "kill" and side == owner


@each_side
@each_fault
def test_promises_hold_during_an_evacuation_of_udp_flows(
    tmp_path: Path, fault: str, side: str
) -> None:
    """Only a kill loses datagrams. A flow continues unless the killed gateway had it."""

    def fail_over() -> None:
        def is_protected() -> bool:
            replicas = lab.run_json("service", "get", NAME)["replicas"]
            return [replica["state"] for replica in replicas] == ["in_sync"]

        wait_until(is_protected, "the replica")
        holder = lab.get_holder(NAME)
        os.kill(holder["pid"], signal.SIGKILL)
        lab.wait_for_new_holder(NAME, holder)

    with run_evacuation_lab(tmp_path, "--hosts=3") as machines:
        lab, (source, target) = machines.lab, machines.lab.gateways
        address = source.public_ip, lab.create_service(NAME, "udp")["udp"]
        lab.run_command("service", "update", NAME, "--replicas=1")
        for phase_name in PHASES:
            busy_addresses = [] if fault == "kill" else [address] * 3
            with contextlib.ExitStack() as stack:
                idle = stack.enter_context(Player(*address))
                idle.exchange()
                if busy_addresses:
                    stack.enter_context(run_players(busy_addresses, ReroutedPlayer))
                run_round(machines, (source, target), fault, side, phase_name)
                fail_over()
                if is_batch_lost(fault, side, phase_name):
                    idle.sequence, idle.checksum = 0, 0
                idle.exchange()
            source, target = target, source


@each_side
@each_fault
def test_promises_hold_during_an_evacuation_of_outbound_connections(
    tmp_path: Path, fault: str, side: str
) -> None:
    """They continue, unless the gateway that has them is killed. Both ends then see a reset."""
    options = "--gateways=3", "--hosts=2", "--outbound-addresses"
    with run_evacuation_lab(tmp_path, *options) as machines, run_databases():
        lab = machines.lab
        _, port = create_server(
            lab, NAME, build_evaluating_command(FREEZE_TIMEOUT_OPTION, startup=DATABASE_CLIENTS)
        )
        for phase_name in PHASES:
            source = find_carrier(lab, NAME)
            # The client's gateway takes no part, and needs a public address.
            others = [it for it in lab.gateways if it is not source]
            target, bystander = sorted(
                others, key=lambda it: len(machines.get_advertised_ips(it) or [])
            )
            public_ips = machines.get_advertised_ips(bystander)
            assert public_ips
            with EvaluatingClient((public_ips[0], port)) as client:
                run_round(machines, (source, target), fault, side, phase_name)
                if is_batch_lost(fault, side, phase_name):
                    restart_clients(client)
                wait_for_progress(client)
                if phase_name == "address removed":
                    commit_transaction(client)


@pytest.mark.parametrize("phase_name", ["exported", "staged", "committed"])
def test_promises_hold_during_a_takeover_of_a_session_between_two_gateways(
    tmp_path: Path, phase_name: str
) -> None:
    """Both gateways confirm the fence while neither runs the session, which must still be reset."""

    def replace_holder() -> None:
        holder = lab.get_holder(NAME)
        os.kill(holder["pid"], signal.SIGKILL)
        lab.wait_for_new_holder(NAME, holder)

    options = "--hosts=2", "--outbound-addresses"
    with run_evacuation_lab(tmp_path, *options) as machines, Destination(DATABASE_IP) as database:
        lab, phase = machines.lab, FIRST_BATCH_PHASES[phase_name]
        _, port = create_server(lab, NAME, build_evaluating_command(FREEZE_TIMEOUT_OPTION))
        with EvaluatingClient((lab.gateways[0].public_ip, port)) as client:
            peer = database.open_connection(client)
        source = find_carrier(lab, NAME)
        target = next(it for it in lab.gateways if it is not source)
        with intercept_helper(source if phase.is_source else target, phase, replace_holder):
            lab.run_command("gateway", "evacuate", source.name, check=False)
        # Far shorter than `timeouts.tunnel_ms`, after which the leg would end anyway.
        peer.settimeout(10)
        with pytest.raises(ConnectionResetError):
            peer.recv(1)
        fenced = 'outbound_closes_total{reason="fenced"}'
        wait_until(
            lambda: sum(it.read_gateway_metric(fenced) for it in lab.gateways) == 1, "a fence"
        )


def restart_clients(client: EvaluatingClient) -> None:
    """Both waits are far shorter than `timeouts.tunnel_ms`."""
    wait_until(lambda: client.evaluate("len(errors)") == 2, "both resets", 20)
    query = f"SELECT count(*) FROM pg_stat_activity WHERE pid = {client.evaluate('backend_pid')}"
    wait_until(lambda: query_postgres(query) == "0", "the end of the old backend", 20)
    client.execute(DATABASE_CLIENTS)
