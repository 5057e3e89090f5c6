"""The cells of the fault matrix: what each injects, and what it may cost."""

import contextlib
import itertools
import signal
import time
from collections.abc import Iterator
from typing import NamedTuple

from cluster import Node, wait_until
from faults.handover import STEP_BREAKPOINTS, Handover, signal_group
from faults.history import Outage
from lab import Lab

PROCESS_FAULTS = ("kill", "pause")
NETWORK_FAULTS = ("partition", "drop_outbound", "drop_inbound")
# A host is an agent and its instance. `control` is every control node.
VICTIM_FAULTS = {
    **dict.fromkeys(
        ["source", "target", "gateway", "source_agent", "target_agent", "leader", "control"],
        PROCESS_FAULTS + NETWORK_FAULTS,
    ),
    **dict.fromkeys(["source_host", "target_host", "source_and_target"], PROCESS_FAULTS),
}
# A long fault outlasts the freeze, dial, node, holder and link timeouts.
DURATIONS_S = {"short": 0.5, "long": 8}


class Cell(NamedTuple):
    step: str
    victim: str
    fault: str
    duration: str

    def list_victim_instances(self) -> list[str]:
        roles = [role for role in ("source", "target") if role in self.victim]
        return [] if self.victim.endswith("_agent") else roles

    def is_holder_affected(self) -> bool:
        """Return whether a victim holds the service, or gets it although the fault has begun."""
        if self.step in ("release", "resume", "complete"):
            holders = {"target"}
        elif self.step == "staged" or (self.step, self.fault) == ("stage", "drop_inbound"):
            holders = {"source", "target"}
        else:
            holders = {"source"}
        return not holders.isdisjoint(self.list_victim_instances())

    def is_instance_lost(self) -> bool:
        """Return whether control may consider a victim lost. A live agent prevents that."""
        is_supervised_pause = self.fault == "pause" and not self.victim.endswith("_host")
        return bool(self.list_victim_instances()) and not is_supervised_pause

    def is_permanent(self) -> bool:
        """Return whether the fault has nothing to undo, and so no duration."""
        return self.fault == "kill" and self.victim in ("source", "target", "source_and_target")


def list_cells() -> list[Cell]:
    cells = [
        Cell(step, victim, fault, duration)
        for duration, step, victim in itertools.product(
            DURATIONS_S, STEP_BREAKPOINTS, VICTIM_FAULTS
        )
        for fault in VICTIM_FAULTS[victim]
    ]
    return [cell for cell in cells if not (cell.is_permanent() and cell.duration == "long")]


class Injector:
    """Injects the fault of `cell`. Create it before the move, because it queries the leader."""

    def __init__(self, lab: Lab, cell: Cell) -> None:
        self.lab = lab
        self.cell = cell
        self.gateway_outages: list[Outage] = []
        self._leader = lab.get_leader()

    @contextlib.contextmanager
    def inject_fault(self, handover: Handover) -> Iterator[None]:
        instances = [handover.instances[role] for role in self.cell.list_victim_instances()]
        instance_pids = [instance["pid"] for instance in instances]
        nodes = self._select_nodes(handover)
        with contextlib.ExitStack() as stack:
            if self.cell.fault == "pause":
                for pid in [*(node.pid for node in nodes), *instance_pids]:
                    stack.enter_context(handover.pause_process(pid))
            elif self.cell.fault == "kill":
                stack.callback(self._restart_nodes, nodes, time.monotonic())
                for node in nodes:
                    node.kill()
                for pid in instance_pids:
                    signal_group(pid, signal.SIGKILL)
            else:
                stack.callback(self.lab.heal_partitions)
                hosts = [instance["host"] for instance in instances]
                self._add_partition([*hosts, *(node.name for node in nodes)])
            yield

    def _select_nodes(self, handover: Handover) -> list[Node]:
        role, _, part = self.cell.victim.partition("_")
        if part in ("agent", "host"):
            return [self.lab.get_node(handover.instances[role]["host"])]
        nodes = {
            "gateway": self.lab.gateways[:1],
            "leader": [self._leader],
            "control": self.lab.control_nodes,
        }
        return nodes.get(role, [])

    def _add_partition(self, members: list[str]) -> None:
        """Cut each member off from all nodes. An agent's host is cut off only from control."""
        peers = self.lab.control_nodes if self.cell.victim.endswith("_agent") else self.lab.nodes
        for member in members:
            sides = [member, ",".join(peer.name for peer in peers if peer.name != member)]
            sender, receiver = sides[::-1] if self.cell.fault == "drop_inbound" else sides
            options = [] if self.cell.fault == "partition" else ["--one-way"]
            self.lab.add_partition(f"--from={sender}", f"--to={receiver}", *options)

    def _restart_nodes(self, nodes: list[Node], kill_time: float) -> None:
        for node in nodes:
            self.lab.restart_node(node)
        for node in nodes:
            wait_until(node.is_ready, f"{node.name} to be ready")
            if node.role == "gateway":
                self.gateway_outages.append(Outage(node.name, kill_time, time.monotonic()))
