"""Records what Redis confirms while its service is moved, restarted and crashed, and checks it.

Redis syncs each entry of one list before it confirms it. Run `python -m history.files --seed=N` in
tests/, as root: for a power loss, each host keeps its working directories on a loop device.
"""

import argparse
import contextlib
import ctypes
import fcntl
import itertools
import json
import os
import random
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterable, Iterator
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

from cluster import Cluster, Node, is_process_running, run_dev_cluster, wait_until
from forwarded_server import list_descendants
from shutdowns import create_service
from sidecar_commands import wrap_in_sidecar

NAME = "store"
REDIS = ["redis-server", "--port", "{port}", "--protected-mode", "no", "--save", ""]
REDIS += ["--appendonly", "yes", "--appendfsync", "always"]
PROCESS_FAULTS = ["move", "abort", "restart", "rollout", "agent_restart", "crash", "crash_in_move"]
POWER_FAULTS = ["power_loss", "power_loss_in_move", "host_loss"]
CLUSTER_OPTIONS = ["--hosts=3", "--gateways=1", "--control-nodes=1"]
TIMEOUT_S = 120
CLONE_NEWNS, EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x20000, 0x8004587D, 2


@dataclass
class Read:
    """The whole list, after `fault`."""

    fault: str
    # The writes up to this index of `Record.confirmed` had been confirmed before the read began.
    confirmed_count: int
    values: list[int]
    # The host with the only copy did not return in time.
    is_host_lost: bool = False
    recorded_loss_count: int = 0


@dataclass
class Record:
    confirmed: list[int] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)


def check_record(record: Record) -> list[str]:
    """Return the violations. Values are written in rising order, and each only once."""
    violations, previous = [], Read("start", 0, [])
    first_index, last_ended_value = 0, -1
    for read in record.reads:
        expected = set(record.confirmed[first_index : read.confirmed_count]) | set(previous.values)
        missing = sorted(expected - set(read.values))
        is_recorded = read.recorded_loss_count > previous.recorded_loss_count
        if missing and read.is_host_lost and is_recorded:
            first_index, last_ended_value = read.confirmed_count, missing[-1]
        elif missing:
            violations.append(f"after {read.fault}, {len(missing)} writes are lost: {missing[:3]}")
        elif is_recorded and not read.is_host_lost:
            violations.append(f"after {read.fault}, a loss is recorded that did not happen")
        if read.values != sorted(set(read.values)):
            violations.append(f"after {read.fault}, writes are repeated or out of order")
        if any(value <= last_ended_value for value in read.values):
            violations.append(f"after {read.fault}, writes of an ended history have returned")
        previous = read
    return violations


class FileHistory:
    """One writer, and the faults. Each fault is a method `inject_NAME`."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.random, self.record = cluster, random.Random(seed), Record()
        command = wrap_in_sidecar(REDIS, "--forward=127.0.0.1:0")
        self.address = cluster.gateways[0].public_ip, create_service(cluster, NAME, "--", *command)
        self.stop_event, self.revisions = threading.Event(), itertools.count()

    def run_faults(self, faults: Iterable[str]) -> Record:
        writer = threading.Thread(target=self.write_values)
        writer.start()
        try:
            for fault in faults:
                self.wait_for_write()
                getattr(self, f"inject_{fault}")()
                wait_until(self.is_settled, f"a holder after {fault}", TIMEOUT_S)
                self.wait_for_write()
                self.record.reads.append(wait_until(lambda: self.read_values(fault), "a read"))  # noqa: B023
                if check_record(self.record):
                    break
        finally:
            self.stop_event.set()
            writer.join()
        return self.record

    def write_values(self) -> None:
        values = itertools.count()
        while not self.stop_event.wait(0.01):
            with contextlib.suppress(OSError), self.connect() as stream:
                while not self.stop_event.wait(0.002):
                    stream.write(b"RPUSH values %d\r\n" % (value := next(values)))
                    stream.flush()
                    if not stream.readline().startswith(b":"):
                        break
                    self.record.confirmed.append(value)

    def read_values(self, fault: str) -> Read | None:
        confirmed_count = len(self.record.confirmed)
        with contextlib.suppress(OSError, ValueError), self.connect() as stream:
            stream.write(b"LRANGE values 0 -1\r\n")
            stream.flush()
            lines = [stream.readline() for _ in range(2 * int(stream.readline()[1:]))]
            loss_count = self.cluster.run_command("audit", "--limit=10000").stdout.count(
                "without its files"
            )
            values = list(map(int, lines[1::2]))
            return Read(fault, confirmed_count, values, fault == "host_loss", loss_count)
        return None

    @contextlib.contextmanager
    def connect(self) -> Iterator[Any]:
        with socket.create_connection(self.address, 10) as client, client.makefile("rwb") as stream:
            yield stream

    def wait_for_write(self) -> None:
        count = len(self.record.confirmed)
        wait_until(lambda: len(self.record.confirmed) > count + 1, "a confirmed write", TIMEOUT_S)

    def is_settled(self) -> bool:
        service = self.cluster.run_json("service", "get", NAME)
        return bool(service["holder"]) and not service["move_id"] and not service["waiting_for"]

    def get_holder(self) -> Any:
        return wait_until(lambda: self.cluster.get_holder(NAME), "a holder", TIMEOUT_S)

    def wait_for_replacement(self, holder: Any) -> None:
        def is_replaced() -> bool:
            return bool(self.get_holder()["instance_id"] != holder["instance_id"])

        wait_until(is_replaced, "another holder", TIMEOUT_S)

    def start_move(self) -> tuple[Any, Node, str]:
        """Return the source, the target's agent and the id, at a random step of the move."""
        source = self.get_holder()
        target = self.random.choice([it for it in self.cluster.agents if it.name != source["host"]])
        options = "--no-wait", "--max-attempts=1", f"--to={target.name}"
        move_id = self.cluster.run_json("move", NAME, *options)["move_id"]
        time.sleep(self.random.uniform(0, 0.4))
        return source, target, str(move_id)

    def inject_move(self) -> None:
        self.cluster.run_command("move", NAME, check=False)

    def inject_abort(self) -> None:
        self.cluster.run_command("moves", "cancel", self.start_move()[2], check=False)

    def inject_restart(self) -> None:
        self.cluster.run_command("service", "restart", NAME)

    def inject_rollout(self) -> None:
        holder = self.get_holder()
        self.cluster.run_command("service", "update", NAME, f"--set-env=V={next(self.revisions)}")
        self.cluster.run_command("rollout", "start", f"--service={NAME}", "--force", "--no-wait")
        self.wait_for_replacement(holder)

    def inject_agent_restart(self) -> None:
        agent = self.cluster.get_node(self.get_holder()["host"])
        os.kill(agent.pid, self.random.choice([signal.SIGTERM, signal.SIGKILL]))
        wait_until(lambda: not is_process_running(agent.pid), "the agent's exit", TIMEOUT_S)
        self.start_agent(agent)

    def inject_crash(self) -> None:
        holder = self.get_holder()
        kill_processes([holder["pid"], *list_descendants(holder["pid"])])
        self.wait_for_replacement(holder)

    def inject_crash_in_move(self) -> None:
        source, target, _ = self.start_move()
        self.kill_instances(self.random.choice([target, self.cluster.get_node(source["host"])]))

    def inject_power_loss(self) -> None:
        holder = self.get_holder()
        agent = self.cluster.get_node(holder["host"])
        self.cut_power([agent])
        time.sleep(self.random.uniform(0, 6))
        self.boot_host(agent)
        self.wait_for_replacement(holder)

    def inject_power_loss_in_move(self) -> None:
        holder, target, _ = self.start_move()
        source = self.cluster.get_node(holder["host"])
        agents = self.random.choice([[source], [target], [source, target]])
        self.cut_power(agents)
        for agent in self.random.sample(agents, len(agents)):
            time.sleep(self.random.uniform(0, 4))
            self.boot_host(agent)

    def inject_host_loss(self) -> None:
        holder = self.get_holder()
        agent = self.cluster.get_node(holder["host"])
        self.cut_power([agent])
        self.wait_for_replacement(holder)
        self.boot_host(agent)

    def start_agent(self, agent: Node) -> None:
        self.cluster.restart_node(agent)
        wait_until(agent.is_ready, f"the readiness of {agent.name}", TIMEOUT_S)

    def kill_instances(self, agent: Node) -> None:
        """Kill the processes that `agent` has started, also in an earlier run."""
        pids = []
        for path in Path(agent.data_directory).glob("instances/*/process.v1.json"):
            with contextlib.suppress(OSError, ValueError):
                pid = json.loads(path.read_text())["pid"]
                if str(path.parent).encode() in Path(f"/proc/{pid}/environ").read_bytes():
                    pids += [pid, *list_descendants(pid)]
        kill_processes(pids)

    def cut_power(self, agents: list[Node]) -> None:
        """Discard what the hosts have not synced, and kill their processes."""
        for agent in agents:
            os.kill(agent.pid, signal.SIGSTOP)
            descriptor = os.open(get_mount_point(agent), os.O_RDONLY)
            fcntl.ioctl(
                descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            )
            os.close(descriptor)
        for agent in agents:
            self.kill_instances(agent)
            kill_processes([*list_descendants(agent.pid), agent.pid])
            unmount_disk(agent)

    def boot_host(self, agent: Node) -> None:
        # Other hosts' mount namespaces may still have the old mount, so the host gets a copy.
        image = get_disk_image(agent)
        subprocess.run(["cp", "--sparse=always", image, f"{image}.copy"], check=True)
        Path(f"{image}.copy").replace(image)
        subprocess.run(["mount", "-o", "loop", image, get_mount_point(agent)], check=True)
        self.start_agent(agent)


def kill_processes(pids: list[int]) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


def get_mount_point(agent: Node) -> Path:
    return Path(agent.data_directory, "services")


def get_disk_image(agent: Node) -> Path:
    return Path(agent.config_file).with_name("disk.img")


def unmount_disk(agent: Node) -> None:
    subprocess.run(["umount", "--lazy", get_mount_point(agent)])


def mount_disks(cluster: Cluster, stack: contextlib.ExitStack) -> None:
    for agent in cluster.agents:
        image, mount_point = get_disk_image(agent), get_mount_point(agent)
        mount_point.mkdir(exist_ok=True)
        subprocess.run(["mkfs.ext4", "-q", image, "64M"], check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
        stack.callback(unmount_disk, agent)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 32))
    parser.add_argument("--fault-count", type=int, default=30)
    parser.add_argument("--fault", action="append", choices=PROCESS_FAULTS + POWER_FAULTS)
    parser.add_argument("--output", type=Path, help="keep the cluster's logs and the record here")
    arguments = parser.parse_args()
    kinds = arguments.fault or PROCESS_FAULTS + POWER_FAULTS
    faults = random.Random(arguments.seed).choices(kinds, k=arguments.fault_count)
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed: run as root"
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with contextlib.ExitStack() as stack:
        directory = arguments.output or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(run_dev_cluster(directory / "cluster", *CLUSTER_OPTIONS))
        mount_disks(cluster, stack)
        record = FileHistory(cluster, arguments.seed).run_faults(faults)
        (directory / "record.json").write_text(json.dumps(asdict(record)))
    violations = check_record(record)
    counts = f"{len(record.reads)} faults, {len(record.confirmed)} confirmed writes"
    print(f"seed {arguments.seed}: {counts}: {'; '.join(violations) or 'no violation'}")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
