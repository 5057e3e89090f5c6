"""Either gateway is killed, paused or cut off in each phase of an evacuation of QUIC clients."""

from pathlib import Path

import pytest

from cluster import Node, wait_until
from gateway_evacuation import EvacuationLab, run_evacuation_lab
from ledger_clients import Ledger
from quic_load import QUIC_SCHEMES, run_quic_load
from test_gateway_evacuation_faults import PHASES, Round
from test_quic_evacuation import count_connections


class QuicRound(Round):
    """Counts the connections of the gateway that is not killed. Those must continue."""

    min_survivor_count: int | None = None

    def end_fault(self, fault: str, victim: Node) -> None:
        # The gauge is sampled, so it is read when no connection has moved for a while.
        if fault == "kill":
            other = self.target if victim is self.source else self.source
            self.min_survivor_count = count_connections(other)
        super().end_fault(fault, victim)


def run_fault_round(
    machines: EvacuationLab,
    ledgers: list[Ledger],
    gateways: list[Node],
    fault: str,
    side: str,
    phase_name: str,
) -> None:
    (source, target), ip = gateways, machines.lab.gateways[0].public_ip
    attempt = QuicRound(machines, source, target, ip)
    # Two such tunnels exceed one batch.
    with run_quic_load(machines.lab, ledgers, ip, 13) as load:
        attempt.run_evacuation(
            fault, source if side == "source" else target, phase_name, ledgers[0]
        )
        source.kill()
        assert attempt.min_survivor_count != 0 or "address" in phase_name
        load.wait_for_progress(attempt.min_survivor_count)
    machines.start_gateway(source)
    wait_until(lambda: count_connections(target) == 0, "the clients to close")


@pytest.mark.full_matrix
@pytest.mark.parametrize("side", ["source", "target"])
@pytest.mark.parametrize("fault", ["kill", "kill helper", "pause", "cut off"])
def test_promises_hold_during_an_evacuation_of_quic_clients(
    tmp_path: Path, fault: str, side: str
) -> None:
    with run_evacuation_lab(tmp_path, "--hosts=2") as machines:
        ledgers, gateways = machines.create_ledgers(3, schemes=QUIC_SCHEMES), machines.lab.gateways
        for phase_name in PHASES:
            run_fault_round(machines, ledgers, gateways, fault, side, phase_name)
            gateways = gateways[::-1]
