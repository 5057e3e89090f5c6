"""P9: a host of a replicated service fails under load, alone and beside other faults.

No takeover is allowed, so every session must complete with exact replies from one counter.
"""

import contextlib
import os
import random
import signal
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

from cluster import wait_until
from faults.checks import check_replies
from faults.handover import Handover
from faults.io_paths import IO_PATH_OPTIONS, wait_for_io_path
from faults.load import Load, run_checked_load, run_load
from faults.matrix import DURATIONS_S, NETWORK_FAULTS, PROCESS_FAULTS, Cell, Injector
from faults.scenario import LAB_OPTIONS, check_nodes_running, restore_new_cluster
from faults.service import LedgerService
from gateway_upgrade import Upgrader, create_upgrader
from lab import Lab, run_lab

# `source` is the holder and `target` the replica. A network fault affects the whole host.
HOST_FAULTS = [
    *(f"{role}_host-{fault}" for role in ("source", "target") for fault in PROCESS_FAULTS),
    *(f"{role}-{fault}" for role in ("source", "target") for fault in NETWORK_FAULTS),
]
INSTANCE_FAULTS = [f"{role}-{fault}" for role in ("source", "target") for fault in PROCESS_FAULTS]
OTHER_FAULTS = [
    *(f"{victim}-{fault}" for victim in ("leader", "gateway") for fault in PROCESS_FAULTS),
    "leader-partition",
    "control-kill",
    "control-partition",
]
QUICK_CELLS = [("source-drop_inbound", "none"), ("source_host-pause", "leader-pause")]
CELL_PARAMETERS = [
    pytest.param(
        fault, other, marks=[] if (fault, other) in QUICK_CELLS else pytest.mark.full_matrix
    )
    for fault in HOST_FAULTS + INSTANCE_FAULTS
    for other in ["none", *OTHER_FAULTS]
]
OPERATIONS = ["reshuffle", "evacuate_holder", "evacuate_replica", "rollout", "upgrade", "restore"]
# Longer than the timeouts after which both instances ask control to decide.
CONTROL_OUTAGE_S = 2
SEED_COUNT = 20
ROUNDS_PER_SEED = 5


@dataclass
class ReplicaScenario:
    """A replicated ledger under checked load. `upgrader` and faults act on the first gateway."""

    lab: Lab
    service: LedgerService
    load: Load
    upgrader: Upgrader

    def wait_for_protection(self) -> Any:
        def read_protected_route() -> Any:
            route = self.service.read_route()
            return None if route["unprotected_reason"] else route

        return wait_until(read_protected_route, "a replica in sync")

    def run_faults(self, *names: str, delays_s: tuple[float, ...] = (0, 0, 0)) -> None:
        """Inject each "VICTIM-FAULT" in turn. Require replies while a quorum remains."""
        cells = [Cell._make(["", *name.split("-"), ""]) for name in names if name != "none"]
        injectors = [Injector(self.lab, cell) for cell in cells]
        route = self.wait_for_protection()
        handover = Handover({"source": route["holder"], "target": route["replicas"][0]})
        with contextlib.ExitStack() as stack, contextlib.ExitStack() as control_stack:
            for injector, delay_s in zip(injectors, delays_s, strict=False):
                time.sleep(delay_s)
                is_outage = injector.cell.victim == "control"
                (control_stack if is_outage else stack).enter_context(
                    injector.inject_fault(handover)
                )
            start_time = time.monotonic()
            if any(cell.victim == "control" for cell in cells):
                time.sleep(CONTROL_OUTAGE_S)
                control_stack.close()
            if not is_healed_with_control(cells):
                self.load.wait_for_progress(gateway=self.lab.gateways[-1])
                print(*names, f"replies after {time.monotonic() - start_time:.2f} s")
                self.wait_for_protection()
                print(*names, f"protected after {time.monotonic() - start_time:.2f} s")
        for injector in injectors:
            self.service.history.gateway_outages += injector.gateway_outages
        self.load.wait_for_progress()

    def run_operation(self, operation: str) -> None:
        lab, route = self.lab, self.wait_for_protection()
        if operation == "reshuffle":
            lab.run_command("reshuffle")
            self.wait_for_protection()
            lab.run_command("reshuffle", "--mode=readdress")
        elif operation.startswith("evacuate"):
            host = (route["holder"] if "holder" in operation else route["replicas"][0])["host"]
            lab.run_command("host", "evacuate", host)
            route = self.wait_for_protection()
            assert host not in (route["holder"]["host"], route["replicas"][0]["host"])
            lab.run_command("host", "uncordon", host)
        elif operation == "upgrade":
            self.upgrader.upgrade_gateway()
        elif operation == "rollout":
            lab.run_command("service", "update", "ledger", "--set-env=BUILD=second")
            lab.run_command("rollout", "start")
            environment = Path(f"/proc/{self.wait_for_protection()['replicas'][0]['pid']}/environ")
            assert b"BUILD=second" in environment.read_bytes().split(b"\0")
        else:
            # The backup names a holder and a replica that a failover then replaces.
            lab.run_command("backup", str(lab.directory / "backup"))
            self.run_faults("source_host-kill")
            restore_new_cluster(lab)


def is_healed_with_control(cells: list[Cell]) -> bool:
    """The lab heals all partitions together."""
    return any((cell.victim, cell.fault) == ("control", "partition") for cell in cells) and any(
        cell.victim != "control" and cell.fault in NETWORK_FAULTS for cell in cells
    )


@contextlib.contextmanager
def run_replica_scenario(directory: Path, io_path: str) -> Iterator[ReplicaScenario]:
    options = [
        *LAB_OPTIONS,
        *IO_PATH_OPTIONS[io_path],
        "--set=control.scheduler.min_healthy_ms=2000",
    ]
    with run_lab(directory, *options) as lab, create_upgrader(lab.gateways[0]) as upgrader:
        service = LedgerService(lab, "ledger")
        lab.run_command("service", "update", "ledger", "--replicas=1")
        with run_checked_load(service) as load:
            scenario = ReplicaScenario(lab, service, load, upgrader)
            wait_for_io_path(lab, io_path)
            yield scenario
            service.run_move()
            scenario.wait_for_protection()
        check_nodes_running(lab)
        print(io_path, scenario.service.history.format_summary())


@pytest.mark.parametrize(("fault", "other_fault"), CELL_PARAMETERS)
def test_replicated_service_survives_a_fault(
    fault: str, other_fault: str, io_path: str, tmp_path: Path
) -> None:
    with run_replica_scenario(tmp_path, io_path) as scenario:
        scenario.run_faults(other_fault, fault)
        if other_fault == "none":
            assert scenario.service.read_route()["failover_count"] >= fault.startswith("source")


@pytest.mark.full_matrix
@pytest.mark.parametrize("fault", ["source_host-kill", "source-partition"])
@pytest.mark.parametrize("operation", OPERATIONS)
def test_replicated_service_survives_a_fault_after_an_operation(
    operation: str, fault: str, io_path: str, tmp_path: Path
) -> None:
    with run_replica_scenario(tmp_path, io_path) as scenario:
        scenario.run_operation(operation)
        scenario.run_faults(fault)


@pytest.mark.full_matrix
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_replicated_service_survives_overlapping_faults(
    seed: int, io_path: str, tmp_path: Path
) -> None:
    """A host, a gateway and control fail in any order, with a move between the rounds."""
    generator = random.Random(seed)
    groups = [
        HOST_FAULTS,
        [name for name in OTHER_FAULTS if name.startswith("gateway")],
        [name for name in OTHER_FAULTS if not name.startswith("gateway")],
    ]
    with run_replica_scenario(tmp_path, io_path) as scenario:
        for _ in range(ROUNDS_PER_SEED):
            names = generator.sample([generator.choice(group) for group in groups], len(groups))
            scenario.run_faults(*names, delays_s=tuple(generator.uniform(0, 0.4) for _ in names))
            scenario.lab.run_command(generator.choice(["move", "readdress"]), "ledger")


@pytest.mark.full_matrix
def test_blocked_holder_is_heard_on_new_links(tmp_path: Path) -> None:
    """P7: a holder that cannot ask control to drop its replica keeps its state until it can."""
    with run_lab(tmp_path, *LAB_OPTIONS) as lab:
        service = LedgerService(lab, "ledger")
        lab.run_command("service", "update", "ledger", "--replicas=1")
        wait_until(lambda: not service.read_route()["unprotected_reason"], "a replica in sync")
        route = service.read_route()
        lab.add_partition(f"--from={route['holder']['host']}", "--to=control")
        os.kill(route["replicas"][0]["pid"], signal.SIGKILL)
        time.sleep(CONTROL_OUTAGE_S)
        with run_load(service) as load:
            time.sleep(2 * DURATIONS_S["long"])
            lab.heal_partitions()
            load.wait_for_progress()
        assert service.read_route()["generation"] == route["generation"]
        check_replies(service.history)


def drop_host_input(lab: Lab, host: str, condition: str | None) -> None:
    """Drop the packets to `host` that match the nftables `condition`, and no others."""
    rule = f"{condition} drop;" if condition else ""
    chain = f"chain input {{ type filter hook input priority 0; {rule} }}"
    script = f"flush ruleset\ntable ip test {{\n{chain}\n}}\n"
    with lab.enter_namespace(host):
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


@pytest.mark.full_matrix
def test_lost_segments_replace_no_instance(tmp_path: Path) -> None:
    with run_replica_scenario(tmp_path, "default") as scenario:
        route = scenario.wait_for_protection()
        host = route["replicas"][0]["host"]
        for _ in range(5):
            drop_host_input(scenario.lab, host, "ip protocol tcp")
            time.sleep(0.4)
            drop_host_input(scenario.lab, host, None)
            scenario.load.wait_for_progress()
        assert scenario.service.read_route()["replicas"] == route["replicas"]


@pytest.mark.full_matrix
def test_one_instance_is_replaced_if_both_reach_control_but_not_each_other(tmp_path: Path) -> None:
    with run_replica_scenario(tmp_path, "default") as scenario:
        route = scenario.wait_for_protection()
        holder, replica = route["holder"], route["replicas"][0]
        scenario.lab.add_partition(f"--from={holder['host']}", f"--to={replica['host']}")
        start_time = time.monotonic()
        scenario.load.wait_for_progress()
        print(f"pair-partition replies after {time.monotonic() - start_time:.2f} s")
        assert scenario.wait_for_protection()["replicas"] != [replica]
        scenario.lab.heal_partitions()


@pytest.mark.full_matrix
def test_replica_is_not_in_sync_if_a_firewall_drops_probes(tmp_path: Path) -> None:
    with run_lab(tmp_path, *LAB_OPTIONS) as lab:
        service = LedgerService(lab, "ledger")
        drop_host_input(lab, service.read_route()["holder"]["host"], "ip protocol udp")
        with run_checked_load(service):
            result = lab.run_command("service", "update", "ledger", "--replicas=1", check=False)
        assert "allow UDP" in result.stderr
        assert service.read_route()["failover_count"] == 0


def test_isolated_replica_does_not_replace_a_holder_without_control(tmp_path: Path) -> None:
    with run_replica_scenario(tmp_path, "default") as scenario:
        lab, route = scenario.lab, scenario.wait_for_protection()
        holder, replica = route["holder"], route["replicas"][0]
        lab.add_partition(f"--from={holder['host']}", "--to=control")
        lab.add_partition(f"--from={replica['host']}", f"--to=gateway,{holder['host']}")

        def list_replica_ids() -> list[str]:
            return [it["instance_id"] for it in scenario.service.read_route()["replicas"]]

        wait_until(lambda: replica["instance_id"] not in list_replica_ids(), "the query's end")
        assert scenario.service.read_route()["holder"]["instance_id"] == holder["instance_id"]
        scenario.load.wait_for_progress()
        lab.heal_partitions()
        scenario.wait_for_protection()
