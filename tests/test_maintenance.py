"""Every maintenance procedure in turn, on one loaded cluster in the namespace lab."""

import asyncio
import contextlib
from pathlib import Path

from build_clients import SERVICE_COUNT, Rooms
from gateway_upgrade import create_upgrader
from lab import run_lab
from ledger_clients import SCHEMES, Ledger
from ledger_load import run_clients
from node_maintenance import restart_node, rotate_authority


def test_upgrades_rotation_and_rollouts_lose_only_the_bad_canary(tmp_path: Path) -> None:
    with run_lab(tmp_path / "lab") as lab, contextlib.ExitStack() as stack:
        rooms = Rooms(lab, tmp_path / "room.py", stack)
        ledger = Ledger("ledger", lab.create_service("ledger", *SCHEMES), lab.ca_file)

        def run_procedures() -> None:
            for node in [*lab.control_nodes, *lab.agents]:
                restart_node(lab, node)
            for gateway in lab.gateways:
                stack.enter_context(create_upgrader(gateway)).upgrade_gateway()
            rotate_authority(lab)
            # The QUIC clients are in the replaced processes, which must follow this move too.
            lab.run_command("move", "ledger")
            assert rooms.query_builds() == ["first"] * SERVICE_COUNT

            rooms.update_commands("second")
            lab.run_command("rollout", "start", "--min-healthy=0.2")
            assert rooms.query_builds() == ["second"] * SERVICE_COUNT

            rooms.update_commands("dying")
            assert (
                "halted"
                in lab.run_command("rollout", "start", "--min-healthy=600", check=False).stderr
            )
            assert rooms.query_builds() == ["second"] * (SERVICE_COUNT - 1)

        async def run_under_load() -> None:
            first, second = lab.gateways
            async with run_clients([ledger], first), run_clients([ledger], second):
                await asyncio.to_thread(run_procedures)

        asyncio.run(run_under_load())
        assert sorted(ledger.totals) == list(range(1, len(ledger.totals) + 1))
        assert len(ledger.pids) == 2
