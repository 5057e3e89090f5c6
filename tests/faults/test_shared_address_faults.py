"""The source, the target or a third gateway behind ECMP has a fault in each phase of an evacuation.

The source has every connection, and the router spreads their packets over all three gateways.
"""

import asyncio
from pathlib import Path

import pytest

from cluster import Node
from gateway_evacuation import run_load
from shared_addresses import (
    NO_OWN_ADDRESSES,
    SHARED_IP,
    run_shared_lab,
    set_next_hops,
    wait_for_route_state,
)
from test_gateway_evacuation_faults import PHASES, Phase, Round

# The index of this variant in the helper's `Call`.
RUN_ROUTE_HOOK = 7
SIDES = ["source", "target", "third"]


class SharedRound(Round):
    phases = {name: phase for name, phase in PHASES.items() if "address" not in name} | {
        "route withdrawn": Phase(True, RUN_ROUTE_HOOK, 1)
    }


@pytest.mark.full_matrix
@pytest.mark.parametrize("side", SIDES)
@pytest.mark.parametrize("fault", ["kill", "kill helper", "pause", "cut off"])
def test_promises_hold_during_an_evacuation_behind_ecmp(
    tmp_path: Path, fault: str, side: str
) -> None:
    async def run_round(gateways: list[Node], phase_name: str) -> None:
        source, target, _ = gateways
        attempt = SharedRound(machines, source, target, SHARED_IP)
        victim = gateways[SIDES.index(side)]
        set_next_hops(machines, [source])
        async with run_load(ledgers, SHARED_IP, 7) as load:
            set_next_hops(machines, gateways)
            await asyncio.to_thread(attempt.run_evacuation, fault, victim, phase_name, ledgers[0])
            assert machines.list_client_ports(source, SHARED_IP) == set()
            source.kill()
            await asyncio.to_thread(machines.start_gateway, source)
            await asyncio.to_thread(wait_for_route_state, machines, source, "withdrawn")
            await asyncio.to_thread(machines.lab.run_command, "gateway", "uncordon", source.name)
        assert load.reset_ports <= attempt.excused_ports, f"a reset in phase {phase_name}"
        assert load.open_ports != attempt.excused_ports or phase_name == "route withdrawn"
        for gateway in gateways:
            wait_for_route_state(machines, gateway, "announced")

    with run_shared_lab(tmp_path, "--hosts=2", NO_OWN_ADDRESSES) as machines:
        ledgers, gateways = machines.create_ledgers(3), machines.lab.gateways
        for phase_name in SharedRound.phases:
            asyncio.run(run_round(gateways, phase_name))
            gateways = [*gateways[1:], gateways[0]]
