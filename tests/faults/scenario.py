"""A lab with two services under checked load, and the faults that overlap with operations on it."""

import contextlib
import shutil
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from cluster import is_process_running
from faults.handover import Handover
from faults.history import Outage
from faults.io_paths import IO_PATH_OPTIONS, wait_for_io_path
from faults.load import Load, run_checked_load
from faults.matrix import DURATIONS_S, NETWORK_FAULTS, Cell, Injector
from faults.service import LedgerService, RecordedService
from gateway_upgrade import Upgrader, create_upgrader
from lab import Lab, run_lab

LAB_OPTIONS = ["--pool-size=8", "--set=gateway.worker_count=2"]
# The options of partitions that must cost no state and no connection (P7).
PARTITIONS = {
    "stale_gateway": "--from=gateway-1 --to=control",
    "stale_gateway_and_host": "--from=gateway-1,{host} --to=control",
    "isolated_gateway_and_host": (
        "--from=gateway-1,{host} --to=control,gateway-2,{others[0]},{others[1]}"
    ),
    "two_isolated_hosts": "--from={host},{others[0]} --to=control,gateway",
    "isolated_hosts": "--from=agent --to=control,gateway",
    "isolated_gateways": "--from=gateway --to=control,agent",
}


@dataclass
class Scenario:
    """`ledger` moves continually. `upgrader` and all faults act on the first gateway."""

    lab: Lab
    service: RecordedService
    ledger: LedgerService
    load: Load
    upgrader: Upgrader

    def record_outages(self, *outages: Outage) -> None:
        for service in (self.service, self.ledger):
            service.history.gateway_outages += outages

    @contextlib.contextmanager
    def inject_fault(self, name: str) -> Iterator[None]:
        """Inject a long fault. `name` is "none", a key of `PARTITIONS` or "VICTIM-FAULT"."""
        holder = self.service.read_route()["holder"]
        injector = None
        with contextlib.ExitStack() as stack:
            if name in PARTITIONS:
                hosts = [node.name for node in self.lab.agents if node.name != holder["host"]]
                options = PARTITIONS[name].format(host=holder["host"], others=hosts)
                stack.callback(self.lab.heal_partitions)
                self.lab.add_partition(*options.split())
            elif name != "none":
                victim, fault = name.split("-")
                injector = Injector(self.lab, Cell("", victim, fault, "long"))
                if injector.cell.is_instance_lost():
                    self.service.history.is_takeover_allowed = True
                    self.ledger.history.is_takeover_allowed |= fault in NETWORK_FAULTS
                stack.enter_context(injector.inject_fault(Handover({"source": holder})))
            end_time = time.monotonic() + DURATIONS_S["long"]
            yield
            time.sleep(max(0, end_time - time.monotonic()))
        if injector:
            self.record_outages(*injector.gateway_outages)

    def run_fault(self, name: str) -> None:
        with self.inject_fault(name):
            pass

    def save_backup(self) -> str:
        backup_file = str(self.lab.directory / "backup")
        self.lab.run_command("backup", backup_file)
        return backup_file

    def restore_new_cluster(self) -> None:
        restore_new_cluster(self.lab)


def restore_new_cluster(lab: Lab) -> None:
    """Delete the data of every control node, and start a new cluster from the saved backup."""
    for node in lab.control_nodes:
        node.kill()
        shutil.rmtree(node.data_directory)
    options = ["--force-new-cluster", f"--backup={lab.directory / 'backup'}"]
    subprocess.run([*lab.control_nodes[0].command, *options], check=True)
    for node in lab.control_nodes:
        lab.restart_node(node)


@contextlib.contextmanager
def run_scenario(
    directory: Path, io_path: str, *options: str, is_udp: bool = False
) -> Iterator[Scenario]:
    """After the context, require progress and a move, and check the histories."""
    with (
        run_lab(directory, *LAB_OPTIONS, *IO_PATH_OPTIONS[io_path], *options) as lab,
        create_upgrader(lab.gateways[0]) as upgrader,
    ):
        service = RecordedService(lab, "recorded", is_udp=is_udp)
        ledger = LedgerService(lab, "ledger", is_udp=is_udp)
        with run_checked_load(service, ledger) as load:
            wait_for_io_path(lab, io_path)
            lab.run_command("reshuffle", "policy", "--interval=1", "--service=ledger")
            yield Scenario(lab, service, ledger, load, upgrader)
            load.wait_for_progress()
            service.run_move()
        check_nodes_running(lab)
        print(io_path, service.history.format_summary(), ledger.history.format_summary())


def check_nodes_running(lab: Lab) -> None:
    """Require that no process has crashed by itself, which redundancy would hide from clients."""
    assert not [node.name for node in lab.nodes if not is_process_running(node.pid)]
    command = ["grep", "--recursive", "--include=*.log", "panicked", str(lab.directory)]
    assert not subprocess.run(command, capture_output=True).stdout
