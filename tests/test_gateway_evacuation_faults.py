"""Either gateway of an evacuation is killed, paused or cut off in each phase, while services move.

Each connection must stay exact, unless the gateway that had it was killed. A relay in front of a
network helper's socket runs the fault after the helper has answered a chosen call.
"""

import asyncio
import contextlib
import os
import signal
import socket
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import pytest

from cluster import Node, wait_until
from gateway_evacuation import EvacuationLab, Ports, run_evacuation_lab, run_load
from ledger_clients import Ledger
from test_bans import is_served

# The indexes of these variants in the helper's `Call`.
RUN_HOOK, BATCH = 4, 5
# Longer than the timeout of a batch.
FAULT_DURATION_S = 1.5
MAX_PACKET_BYTES = 1 << 16
MAX_DESCRIPTOR_COUNT = 253


@dataclass(frozen=True)
class Phase:
    """The moment after the `number`th call of `kind`, at the helper of the source or the target."""

    is_source: bool
    kind: int
    number: int


# Each batch takes two calls on each side, so these concern the second batch.
PHASES = {
    "exported": Phase(True, BATCH, 3),
    "staged": Phase(False, BATCH, 3),
    "committed": Phase(False, BATCH, 4),
    "address added": Phase(False, RUN_HOOK, 1),
    "address removed": Phase(True, RUN_HOOK, 1),
}


def relay_message(sender: socket.socket, receiver: socket.socket, is_held: bool = False) -> bytes:
    """Relay the packets of one message, and return the first. With `is_held`, only wait for it."""
    if is_held:
        return sender.recv(1, socket.MSG_PEEK)
    packets: list[bytes] = []
    while not packets or packets[-1][:1] == b"\0":
        packet, descriptors, _, _ = socket.recv_fds(sender, MAX_PACKET_BYTES, MAX_DESCRIPTOR_COUNT)
        try:
            socket.send_fds(receiver, [packet], descriptors)
        finally:
            for descriptor in descriptors:
                os.close(descriptor)
        packets.append(packet)
    return packets[0]


def get_call_kind(packet: bytes) -> int:
    """Skip the packet's flag, two versions, and the variable-length size of the call."""
    return packet[4 + next(index for index, byte in enumerate(packet[3:]) if byte < 0x80)]


@contextlib.contextmanager
def intercept_helper(gateway: Node, phase: Phase, action: Callable[[], None]) -> Iterator[None]:
    directory = os.open(gateway.data_directory, os.O_RDONLY)
    path, real_path = (f"/proc/self/fd/{directory}/{it}.sock" for it in ["network-helper", "real"])
    os.rename(path, real_path)

    def relay_calls() -> None:
        remaining_count = phase.number
        while not is_finished.is_set():
            with (
                contextlib.suppress(TimeoutError, ConnectionError),
                listener.accept()[0] as caller,
                socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as helper,
            ):
                helper.connect(real_path)
                is_counted = get_call_kind(relay_message(caller, helper)) == phase.kind
                remaining_count -= is_counted
                if is_counted and remaining_count == 0:
                    relay_message(helper, caller, is_held=True)
                    os.rename(real_path, path)
                    is_finished.set()
                    action()
                relay_message(helper, caller)
        assert remaining_count == 0, f"the evacuation has not reached {phase}"

    is_finished = threading.Event()
    with (
        socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener,
        ThreadPoolExecutor() as pool,
    ):
        listener.bind(path)
        listener.listen()
        listener.settimeout(0.1)
        relay = pool.submit(relay_calls)
        try:
            yield
        finally:
            is_finished.set()
        relay.result()
    os.close(directory)


class Round:
    """One evacuation with one fault."""

    phases = PHASES

    def __init__(self, machines: EvacuationLab, source: Node, target: Node, public_ip: str) -> None:
        self.machines, self.lab = machines, machines.lab
        self.source, self.target, self.public_ip = source, target, public_ip
        self.has_started = threading.Event()
        # The clients that the killed gateway had, or may have had.
        self.excused_ports: set[Ports] = set()

    def start_fault(self, fault: str, victim: Node, phase_name: str) -> None:
        if fault == "kill":
            # Until its commit, a batch belongs to the source.
            self.excused_ports = self.machines.list_client_ports(victim, self.public_ip)
            if victim is self.target and phase_name == "staged":
                self.excused_ports -= self.machines.list_client_ports(self.source, self.public_ip)
            victim.kill()
        elif fault == "kill helper":
            self.machines.kill_helper(victim)
        elif fault == "pause":
            os.kill(victim.pid, signal.SIGSTOP)
        else:
            self.lab.add_partition(f"--from={victim.name}", "--to=gateway,agent,control")
        self.has_started.set()

    def end_fault(self, fault: str, victim: Node) -> None:
        if fault == "kill":
            self.machines.start_gateway(victim)
        elif fault == "kill helper":
            self.machines.start_helper(victim)
        elif fault == "pause":
            os.kill(victim.pid, signal.SIGCONT)
        else:
            self.lab.heal_partitions()

    def may_fail(self, fault: str, phase_name: str) -> bool:
        return fault == "kill"

    def try_evacuation(self) -> bool:
        arguments = ["gateway", "evacuate", self.source.name, f"--to={self.target.name}"]
        result = self.lab.run_command(*arguments, "--timeout=60", check=False)
        print(result.stdout, result.stderr)
        return result.returncode == 0

    def run_evacuation(self, fault: str, victim: Node, phase_name: str, moved: Ledger) -> None:
        phase = self.phases[phase_name]
        observed = self.source if phase.is_source else self.target
        with (
            ThreadPoolExecutor() as executor,
            intercept_helper(observed, phase, lambda: self.start_fault(fault, victim, phase_name)),
        ):
            first_attempt: Future[bool] = executor.submit(self.try_evacuation)
            assert self.has_started.wait(60), "the fault has not started"
            move = executor.submit(self.lab.run_command, "move", moved.name)
            time.sleep(FAULT_DURATION_S)
            self.end_fault(fault, victim)
            move.result()
            is_evacuated = first_attempt.result()
        if not is_evacuated:
            assert self.may_fail(fault, phase_name), "a needless failure"
            wait_until(self.try_evacuation, "another evacuation to succeed")


@pytest.mark.parametrize("side", ["source", "target"])
@pytest.mark.parametrize("fault", ["kill", "kill helper", "pause", "cut off"])
def test_fault_in_each_phase_resets_only_the_clients_of_a_killed_gateway(
    tmp_path: Path, fault: str, side: str
) -> None:
    async def run_round(source: Node, target: Node, phase_name: str) -> None:
        attempt = Round(machines, source, target, public_ip)
        victim = source if side == "source" else target
        async with run_load(ledgers, public_ip, 7) as load:
            await asyncio.to_thread(attempt.run_evacuation, fault, victim, phase_name, ledgers[0])
            assert machines.list_client_ports(source, public_ip) == set()
            # The instances must attribute the tunnels to the target, even after a failover.
            source.kill()
            await asyncio.to_thread(fail_over, ledgers[1].name)
            await asyncio.to_thread(machines.start_gateway, source)
        assert load.reset_ports <= attempt.excused_ports, f"a reset in phase {phase_name}"
        assert load.open_ports != attempt.excused_ports or "address" in phase_name

    def fail_over(name: str) -> None:
        def is_protected() -> bool:
            replicas = lab.run_json("service", "get", name)["replicas"]
            return [replica["state"] for replica in replicas] == ["in_sync"]

        wait_until(is_protected, "the replica")
        holder = lab.get_holder(name)
        os.kill(holder["pid"], signal.SIGKILL)
        lab.wait_for_new_holder(name, holder)

    with run_evacuation_lab(tmp_path, "--hosts=3") as machines:
        lab, ledgers = machines.lab, machines.create_ledgers(3, "--replicas=1")
        source, target = lab.gateways
        public_ip = source.public_ip
        for phase_name in PHASES:
            asyncio.run(run_round(source, target, phase_name))
            source, target = target, source


def test_ban_resets_the_clients_that_are_between_two_gateways(tmp_path: Path) -> None:
    def add_ban() -> None:
        lab.run_command("ban", "add", client.getsockname()[0])
        with pytest.raises(ConnectionResetError):
            target_client.recv(1)

    with run_evacuation_lab(tmp_path, "--hosts=1") as machines:
        lab, (source, target) = machines.lab, machines.lab.gateways
        ports = [lab.create_service(name, "tcp")["tcp"] for name in ("moved", "resident")]
        with lab.enter_namespace("clients-1"):
            client, target_client = (
                socket.create_connection((gateway.public_ip, port), 30)
                for gateway, port in zip(lab.gateways, ports, strict=True)
            )
        with client, target_client:
            assert all(map(is_served, [client, target_client]))
            # The target has committed the first batch, and its workers do not have it yet.
            with intercept_helper(target, Phase(False, BATCH, 2), add_ban):
                lab.run_command("gateway", "evacuate", source.name)
            assert not is_served(client)
