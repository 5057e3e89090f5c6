"""Rounds of overlapping faults. The seed fixes their kinds, delays and durations."""

import contextlib
import itertools
import os
import random
import re
import signal
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from cluster import Node, is_process_running, wait_until
from gateway_evacuation import EvacuationLab
from gateway_upgrade import Upgrader
from history.record import Crash, Fault
from history.workload import RECOVERY_TIMEOUT_S, ReusedPort, Workload
from test_zones import ZONES, get_zone

# These may cost no state and no connection, in any combination. A round has three.
HARMLESS_FAULTS = (
    *("kill_agent", "pause_agent", "cut_host_from_control"),
    *("kill_leader", "pause_leader", "isolate_leader", "kill_control", "isolate_control"),
    *("pause_gateway", "isolate_gateway", "cut_gateway_from_control", "change_port_owner"),
    *("upgrade_gateways", "evacuate_gateway") * 3,
)
# A round has at most one of these, so a replicated service never loses both instances.
MAJOR_FAULTS = (
    *("kill_host", "pause_host", "isolate_host", "kill_holder"),
    *("kill_gateway", "crash_in_evacuation", "kill_zone", "pause_zone", "isolate_zone"),
)
DURATIONS_S = (0.5, 2, 4, 8)


class Nemesis:
    def __init__(self, machines: EvacuationLab, workload: Workload, port: ReusedPort) -> None:
        self.machines, self.lab = machines, machines.lab
        self.workload, self.record, self.port = workload, workload.record, port
        self.upgraders = [Upgrader(gateway) for gateway in self.lab.gateways]
        self.leader = self.lab.control_nodes[0]
        self.partitions: list[list[str]] = []
        # A lock is held while the process of that node is replaced. All gateways share one.
        self.locks = defaultdict[str, threading.RLock](threading.RLock)

    def run_rounds(self, seed: int, duration_s: float, names: Sequence[str]) -> None:
        generator, deadline = random.Random(seed), time.monotonic() + duration_s
        harmless = cycle_shuffled([it for it in HARMLESS_FAULTS if it in names], generator)
        major = cycle_shuffled([it for it in MAJOR_FAULTS if it in names], generator)
        while time.monotonic() < deadline:
            self.port.add_clients()
            self.leader = self.lab.get_leader()
            plan = [*itertools.islice(major, 1), *itertools.islice(harmless, 3)]
            injections = [Injection(self, name, generator.random()) for name in plan]
            print(f"{time.monotonic():.1f}", *plan, flush=True)
            with ThreadPoolExecutor(len(injections)) as executor:
                list(executor.map(Injection.run_fault, injections))
            if exited := [it.name for it in self.lab.nodes if not is_process_running(it.pid)]:
                raise AssertionError(f"{exited} exited without a fault")
            self.workload.wait_for_recovery()
            recovery_time = time.monotonic()
            for injection in injections:
                injection.fault.recovery_time = recovery_time

    @contextlib.contextmanager
    def lock_nodes(self, nodes: Sequence[Node]) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for name in sorted({"gateway" if it.role == "gateway" else it.name for it in nodes}):
                stack.enter_context(self.locks[name])
            yield

    def list_ips(self, gateway: Node) -> list[str]:
        return re.findall(r"inet ([\d.]+)/", self.machines.run_ip(gateway.name, "-o", "address"))

    def list_addresses(self, ips: Sequence[str]) -> list[Node]:
        return [it for it in self.workload.addresses if it.public_ip in ips]

    def count_addresses(self, gateway: Node) -> int:
        return len(self.list_addresses(self.list_ips(gateway)))

    def list_host_pids(self, nodes: Sequence[Node]) -> list[int]:
        """Return the nodes' processes and their instances. An image ends with its sidecar."""
        pids = {node.pid for node in nodes}
        for node in nodes:
            if node.role == "agent":
                command = ["ip", "netns", "pids", node.namespace]
                pids.update(map(int, subprocess.check_output(command).split()))
        return list(pids)


class Injection:
    """One fault. Each name of a fault is a method, which returns once the fault has ended."""

    def __init__(self, nemesis: Nemesis, name: str, seed: float) -> None:
        self.nemesis, self.lab, self.record = nemesis, nemesis.lab, nemesis.record
        self.generator = generator = random.Random(seed)
        self.fault = Fault(name, 0)
        self.duration_s = generator.choice(DURATIONS_S[1:] if name in MAJOR_FAULTS else DURATIONS_S)
        self.host, self.gateway = map(generator.choice, (self.lab.agents, self.lab.gateways))
        zone = generator.choice(ZONES)
        self.zone = [node for node in self.lab.nodes if get_zone(node.name) == zone]

    def run_fault(self) -> None:
        time.sleep(self.generator.uniform(0, 2))
        self.fault.start_time = time.monotonic()
        self.record.faults.append(self.fault)
        getattr(self, self.fault.name)()
        self.fault.end_time = time.monotonic()

    def kill_agent(self) -> None:
        self._restart_nodes([self.host])

    def pause_agent(self) -> None:
        self._pause_processes([self.host.pid])

    def cut_host_from_control(self) -> None:
        self._hold_partition([self.host], self.lab.control_nodes)

    def kill_leader(self) -> None:
        self._restart_nodes([self.nemesis.leader])

    def pause_leader(self) -> None:
        self._pause_processes([self.nemesis.leader.pid])

    def isolate_leader(self) -> None:
        self._hold_partition([self.nemesis.leader])

    def kill_control(self) -> None:
        self._restart_nodes(self.lab.control_nodes)

    def isolate_control(self) -> None:
        self._hold_partition(self.lab.control_nodes)

    def pause_gateway(self) -> None:
        self._pause_processes([self.gateway.pid])

    def isolate_gateway(self) -> None:
        self._hold_partition([self.gateway])

    def cut_gateway_from_control(self) -> None:
        self._hold_partition([self.gateway], self.lab.control_nodes)

    def change_port_owner(self) -> None:
        with self.nemesis.locks["port"]:
            self.nemesis.port.change_owner()

    def upgrade_gateways(self) -> None:
        with self.nemesis.lock_nodes(self.lab.gateways):
            for upgrader in self.generator.sample(self.nemesis.upgraders, 2):
                try:
                    upgrader.upgrade_gateway()
                    self.record.add_count("upgrades completed")
                except AssertionError:  # Another fault may make the successor give up.
                    self.record.add_count("upgrades failed")

    def evacuate_gateway(self) -> None:
        """Evacuate a gateway and kill it. That is no crash, because it must have no connection."""
        with self.nemesis.lock_nodes(self.lab.gateways):
            source, target = self._choose_evacuation()
            if self._complete_evacuation(source, target):
                source.kill()
                self.lab.restart_node(source)
                wait_until(source.is_ready, f"{source.name} to be ready", RECOVERY_TIMEOUT_S)

    def crash_in_evacuation(self) -> None:
        with self.nemesis.lock_nodes(self.lab.gateways), ThreadPoolExecutor() as executor:
            source, target = self._choose_evacuation()
            ips = self.nemesis.list_ips(source)
            attempt = executor.submit(self._complete_evacuation, source, target)
            time.sleep(self.generator.uniform(0.1, 1))
            victim = self.generator.choice([source, target])
            self._restart_nodes([victim], ips, is_evacuation_source=victim is source)
            attempt.result()

    def kill_host(self) -> None:
        self.fault.lost_hosts = [self.host.name]
        self._restart_nodes([self.host], has_instances=True)

    def pause_host(self) -> None:
        self.fault.lost_hosts = [self.host.name]
        self._pause_processes(self.nemesis.list_host_pids([self.host]))

    def isolate_host(self) -> None:
        self.fault.lost_hosts = [self.host.name]
        self._hold_partition([self.host])

    def kill_holder(self) -> None:
        name = self.generator.choice(list(self.record.services))
        for service in self.nemesis.workload.last_services:
            if service["name"] == name and (holder := service["holder"]):
                self.fault.lost_services = [name]
                host_pids = self.nemesis.list_host_pids([self.lab.get_node(holder["host"])])
                kill_processes([pid for pid in host_pids if pid == holder["pid"]])

    def kill_gateway(self) -> None:
        self._restart_nodes([self.gateway])

    def kill_zone(self) -> None:
        self.fault.lost_hosts = [node.name for node in self.zone]
        self._restart_nodes(self.zone, has_instances=True)

    # docs/zones.md: "no timeout restarts these services", so the next two have no `lost_hosts`.
    def pause_zone(self) -> None:
        self.duration_s *= 2
        with self.nemesis.lock_nodes(self.zone):
            self._pause_processes(self.nemesis.list_host_pids(self.zone))

    def isolate_zone(self) -> None:
        self.duration_s *= 2
        self._hold_partition(self.zone)

    def _choose_evacuation(self) -> tuple[Node, Node]:
        """Return a gateway with clients, and the one without."""
        gateways = self.generator.sample(self.lab.gateways, len(self.lab.gateways))
        gateways.sort(key=self.nemesis.count_addresses)
        return gateways[-1], gateways[0]

    def _complete_evacuation(self, source: Node, target: Node) -> bool:
        """Repeat the command, as docs/gateway-evacuation.md asks. Return whether it succeeded."""
        arguments = ("gateway", "evacuate", source.name, f"--to={target.name}", "--timeout=60")
        start_time = time.monotonic()
        deadline = start_time + 20
        while (result := self.lab.run_command(*arguments, check=False)).returncode != 0:
            if time.monotonic() > deadline and not self.nemesis.count_addresses(target):
                print(f"evacuation of {source.name} refused: {result.stderr.strip()}")
                self.record.add_count("evacuations refused")
                return False
            assert time.monotonic() < deadline + RECOVERY_TIMEOUT_S, result.stderr
            time.sleep(0.5)
        self.record.add_count("evacuations completed")
        self.record.evacuations.append((start_time, time.monotonic()))
        return True

    def _restart_nodes(
        self,
        nodes: Sequence[Node],
        ips: Sequence[str] = (),
        has_instances: bool = False,
        is_evacuation_source: bool = False,
    ) -> None:
        """`ips` are in transit, so a gateway in `nodes` may have their connections too."""
        with self.nemesis.lock_nodes(nodes):
            gateways = [node for node in nodes if node.role == "gateway"]
            ips = [*ips, *itertools.chain(*map(self.nemesis.list_ips, gateways))]
            pids = self.nemesis.list_host_pids(nodes) if has_instances else []
            kill_time = time.monotonic()
            kill_processes([*pids, *(node.pid for node in nodes)])
            wait_until(lambda: not any(is_process_running(it.pid) for it in nodes), "the exits")
            time.sleep(self.duration_s)
            for node in nodes:
                self.lab.restart_node(node)
        for node in gateways:
            wait_until(node.is_ready, f"{node.name} to be ready", RECOVERY_TIMEOUT_S)
        for address in self.nemesis.list_addresses(ips):
            address.restart_count += 1
        self.record.crashes += [
            Crash(it.name, ips, kill_time, time.monotonic(), is_evacuation_source)
            for it in gateways
        ]

    def _pause_processes(self, pids: Sequence[int]) -> None:
        with contextlib.ExitStack() as stack:
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    descriptor = os.pidfd_open(pid)
                    stack.callback(os.close, descriptor)
                    stack.enter_context(contextlib.suppress(ProcessLookupError))
                    stack.callback(signal.pidfd_send_signal, descriptor, signal.SIGCONT)
                    signal.pidfd_send_signal(descriptor, signal.SIGSTOP)
            time.sleep(self.duration_s)

    def _hold_partition(self, members: Sequence[Node], peers: Sequence[Node] = ()) -> None:
        """Cut `members` off from `peers`, by default all others, in one direction or in both."""
        peers = peers or [node for node in self.lab.nodes if node not in members]
        sides = [",".join(node.name for node in side) for side in (members, peers)]
        self.generator.shuffle(sides)
        options = [f"--from={sides[0]}", f"--to={sides[1]}"]
        options += self.generator.choice([[], [], ["--one-way"]])
        with self.nemesis.locks["partitions"]:
            self.nemesis.partitions.append(options)
            self.lab.add_partition(*options)
        time.sleep(self.duration_s)
        with self.nemesis.locks["partitions"]:
            self.nemesis.partitions.remove(options)
            self.lab.heal_partitions()
            for other in self.nemesis.partitions:
                self.lab.add_partition(*other)


def kill_processes(pids: Sequence[int]) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


def cycle_shuffled(names: list[str], generator: random.Random) -> Iterator[str]:
    """Yield each of `names` once before any is repeated."""
    while names:
        yield from generator.sample(names, len(names))
