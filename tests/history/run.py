"""Records clients' traffic while random nodes fail, and checks the record against the guarantees.

Run it as root, with .venv/bin/python. It exits with status 1 on a violation.
"""

import argparse
import asyncio
import collections
import contextlib
import functools
import itertools
import pickle
import resource
import socket
import sys
import tempfile
import traceback
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

from faults.history import Event
from faults.scenario import check_nodes_running
from faults.service import RecordedService
from gateway_evacuation import EvacuationLab, repeat_in_thread
from history.checks import (
    accept_overtaking_datagrams,
    list_losses,
    list_unexplained_stalls,
    list_violations,
)
from history.mutations import run_mutations
from history.nemesis import HARMLESS_FAULTS, MAJOR_FAULTS, Nemesis
from history.outbound import RecordingDestination
from history.record import Record
from history.workload import ReusedPort, Workload
from lab import Lab, run_lab
from test_zones import CLUSTER_OPTIONS, get_zone

# A fourth gateway is the target of the next evacuation. The small pool forces address reuse.
LAB_OPTIONS = [
    *(it for it in CLUSTER_OPTIONS if not it.startswith(("--gateways", "--set=gateway."))),
    *("--gateways=4", f"--set=gateway-4.failure_domain={get_zone('gateway-4')}"),
    *("--evacuation", "--outbound-addresses", "--pool-size=20", "--set=gateway.worker_count=2"),
]
MAX_PRINTED_VIOLATIONS = 40


def find_private_ip(lab: Lab) -> str:
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect((lab.gateways[0].ip, 1))
        return str(probe.getsockname()[0])


def read_instance_events(service: RecordedService) -> list[Event]:
    """Replace each pid by a number, because the kernel reuses pids within a run."""
    events, numbers, instance_numbers = service.read_events(), itertools.count(), {}
    for event in events:
        if event.kind == "start":
            instance_numbers[event.pid] = next(numbers)
        event.pid = instance_numbers[event.pid]
    return events


def record_history(directory: Path, seed: int, duration_s: float, names: Sequence[str]) -> Record:
    record = Record()
    with (
        run_lab(directory, *LAB_OPTIONS) as lab,
        RecordingDestination(find_private_ip(lab)) as destination,
        ThreadPoolExecutor() as executor,
    ):
        lab.run_command("gateway", "evacuate", "gateway-4", "--to=gateway-1")
        workload = Workload(lab, record, destination, seed)
        port = ReusedPort(lab, record, [address.public_ip for address in workload.addresses])
        clients = executor.submit(asyncio.run, workload.load.run_clients())
        try:
            with contextlib.ExitStack() as stack:
                workload.wait_for_recovery()
                actions = [workload.request_move, workload.write_label, port.exchange_datagrams]
                for action in actions:
                    stack.enter_context(repeat_in_thread(action, 0.4))
                for node in lab.control_nodes:
                    read_services = functools.partial(workload.read_services, node)
                    stack.enter_context(repeat_in_thread(read_services, 0.3))
                Nemesis(EvacuationLab(lab), workload, port).run_rounds(seed, duration_s, names)
            check_nodes_running(lab)
            for move in lab.run_json("moves", "list", "--limit=10000"):
                kind = "image " if move["service"].startswith("image") else ""
                record.add_count(f"{kind}{move['mode']} {move['outcome'] or 'unfinished'}")
        except (AssertionError, TimeoutError):
            record.failures.append(traceback.format_exc(limit=-3))
            (directory / "status.txt").write_text(lab.run_command("status", check=False).stdout)
        finally:
            for client in workload.load.clients:
                client.is_stopping = True
        clients.result()
        for service in workload.read_services(lab.control_nodes[0]):
            record.add_count("failovers", service.get("failover_count") or 0)
        destination.is_recording = False
        record.outbound_connections = list(destination.connections)
    for service in workload.services:
        if isinstance(service, RecordedService):
            service.history.events = read_instance_events(service)
    return record


def print_counts(record: Record) -> None:
    def print_counter(title: str, counts: dict[str, int]) -> None:
        print(f"{title}:", ", ".join(f"{name} {count}" for name, count in sorted(counts.items())))

    services = record.services.values()
    sessions = [session for service in services for session in service.history.sessions]
    messages = collections.Counter[str]()
    for session in sessions:
        messages[session.kind] += len(session.received)
    messages["outbound"] = sum(len(it.lines) for it in record.outbound_connections)
    stalls = list_unexplained_stalls(record)
    print_counter(
        f"{len(record.faults)} faults", collections.Counter(i.name for i in record.faults)
    )
    print_counter("operations", record.counts)
    print_counter(f"{messages.total()} messages", messages)
    print_counter("sessions", collections.Counter(session.end for session in sessions))
    print_counter("outbound", collections.Counter(it.end for it in record.outbound_connections))
    print("takeovers:", sum(len(list_losses(record, service)) for service in services))
    print(f"unexplained stalls: {len(stalls)}, the longest {max(stalls, default=0):.1f} s")


def main() -> int:
    names = sorted({*HARMLESS_FAULTS, *MAJOR_FAULTS})
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=180, help="no round starts after this")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", nargs="+", choices=names, default=names, metavar="FAULT")
    parser.add_argument("--directory", type=Path, help="for logs and the record; must be new")
    parser.add_argument("--recheck", action="store_true", help="check the record in --directory")
    arguments = parser.parse_args()
    directory = (arguments.directory or Path(tempfile.mkdtemp(prefix="history-"))).resolve()
    record_file = directory / "record.pickle"
    print(f"logs and the record are in {directory}", flush=True)
    if arguments.recheck:
        record = pickle.loads(record_file.read_bytes())
    else:
        _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
        record = record_history(directory, arguments.seed, arguments.seconds, arguments.faults)
        record_file.write_bytes(pickle.dumps(record))
    accept_overtaking_datagrams(record)
    print_counts(record)
    violations = list_violations(record)
    print(*violations[:MAX_PRINTED_VIOLATIONS], f"violations: {len(violations)}", sep="\n")
    return int(bool(violations) or not run_mutations(record))


if __name__ == "__main__":
    sys.exit(main())
