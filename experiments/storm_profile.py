#!/usr/bin/env python3
"""Shows where the time of a storm on several machines goes.

Run `sample` beside `splice bench machine` on every machine. Save
`splice moves list --json` after the last storm. Then pass both to `report`.
"""

import argparse
import gzip
import json
import os
import signal
import statistics
import time
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

SAMPLE_INTERVAL_S = 0.1
CPU_FIELDS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
# Each phase ends at this field of a move.
PHASES = {
    "queued": "admitted_at_ms",
    "target starts": "granted_at_ms",
    "copy and handover": "committed_at_ms",
    "source exits": "finished_at_ms",
}
# Moves that are requested within this time form one storm.
STORM_WINDOW_MS = 5000

Counters = dict[str, float]
Move = dict[str, Any]


@dataclass
class Machine:
    ip: str
    role: str
    processor: str
    core_count: int
    samples: list[Counters]

    def get_rates(self, start_s: float, end_s: float) -> Counters:
        """Return each counter's increase per second between the nearest samples."""
        first, last = (
            min(self.samples, key=lambda sample: abs(sample["time_s"] - time_s))
            for time_s in (start_s, end_s)
        )
        duration_s = last["time_s"] - first["time_s"]
        return {name: (last[name] - first[name]) / duration_s for name in first}


def read_counters(interface: str, tunnel_pid: int | None) -> Counters:
    ticks = Path("/proc/stat").read_text().split()[1 : 1 + len(CPU_FIELDS)]
    tick_rate = os.sysconf("SC_CLK_TCK")
    counters = {name: int(it) / tick_rate for name, it in zip(CPU_FIELDS, ticks, strict=True)}
    counters["time_s"] = time.time()
    counters["tunnel_user"] = counters["tunnel_system"] = 0
    if tunnel_pid:
        fields = Path(f"/proc/{tunnel_pid}/stat").read_text().rpartition(")")[2].split()
        counters["tunnel_user"] = int(fields[11]) / tick_rate
        counters["tunnel_system"] = int(fields[12]) / tick_rate
    for name in ["rx_bytes", "tx_bytes", "rx_packets", "tx_packets"]:
        counters[name] = int(Path(f"/sys/class/net/{interface}/statistics/{name}").read_text())
    snmp_lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in snmp_lines if line.startswith("Tcp:"))
    counters["retransmissions"] = int(values[names.index("RetransSegs")])
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    counters["disk_busy"] = sum(int(it[12]) for it in disks if it[2].startswith("vd")) / 1000
    return counters


def sample_machine(arguments: argparse.Namespace) -> None:
    processor_lines = Path("/proc/cpuinfo").read_text().splitlines()
    processor = next(it for it in processor_lines if it.startswith("model name")).partition(": ")[2]
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    samples = []
    while not signal.sigtimedwait([signal.SIGTERM], SAMPLE_INTERVAL_S):
        samples.append(read_counters(arguments.interface, arguments.tunnel_pid))
    machine = Machine(arguments.ip, arguments.role, processor, os.cpu_count() or 1, samples)
    arguments.output.write_bytes(gzip.compress(json.dumps(vars(machine)).encode()))


def get_percentile(values: Sequence[float], share: float) -> float:
    return sorted(values)[min(int(share * len(values)), len(values) - 1)]


def format_percentiles(values: Sequence[float], shares: Sequence[float]) -> str:
    return ", ".join(f"{get_percentile(values, share):.0f}" for share in shares)


def print_table(header: Sequence[str], rows: Sequence[Sequence[object]]) -> None:
    for row in [header, ["---"] * len(header), *rows]:
        print("| " + " | ".join(map(str, row)) + " |")
    print()


def get_ip(move: Move, side: str) -> str:
    return str(move[side]["private_address"]).rpartition(":")[0]


def print_phases(moves: list[Move], start_ms: int) -> None:
    rows, previous_field = [], "requested_at_ms"
    for phase, field in PHASES.items():
        side = "source" if field == "finished_at_ms" else "target"
        ends_by_ip: dict[str, float] = defaultdict(float)
        for move in moves:
            ip = get_ip(move, side)
            ends_by_ip[ip] = max(ends_by_ip[ip], move[field] - start_ms)
        durations = [move[field] - move[previous_field] for move in moves]
        rows.append(
            [
                phase,
                format_percentiles(list(ends_by_ip.values()), [0.5, 0.9, 1]),
                format_percentiles([move[field] - start_ms for move in moves], [0.5, 0.9, 1]),
                format_percentiles(durations, [0.5, 0.99]),
            ]
        )
        previous_field = field
    pauses_ms = [move["statistics"]["stall_us"] / 1000 for move in moves]
    rows.append(["the pause alone", "", "", format_percentiles(pauses_ms, [0.5, 0.99])])
    header = ["host machines done: 50%, 90%, last", "moves done", "one move: p50, p99"]
    print_table(["phase, ms", *header], rows)


def get_usage(machine: Machine, start_s: float, end_s: float) -> list[float]:
    """Return the columns of `print_usage`."""
    rates = machine.get_rates(start_s, end_s)
    total = sum(rates[name] for name in CPU_FIELDS)
    user = rates["user"] + rates["nice"] - rates["tunnel_user"]
    system = rates["system"] - rates["tunnel_system"]
    network = sum(rates[name] for name in ["irq", "softirq", "tunnel_user", "tunnel_system"])
    shares = [user, system, network, rates["iowait"], rates["steal"]]
    return [
        *(100 * share / total for share in [*shares, rates["idle"]]),
        100 * rates["disk_busy"],
        (rates["rx_packets"] + rates["tx_packets"]) / 1000,
        rates["tx_bytes"] / 1e6,
        rates["retransmissions"],
    ]


def print_usage(machines: list[Machine], start_s: float, end_s: float) -> None:
    rows = []
    for role in sorted({machine.role for machine in machines}):
        usages = [get_usage(it, start_s, end_s) for it in machines if it.role == role]
        columns = zip(*usages, strict=True)
        rows.append([role, *(f"{statistics.mean(it):.0f} ({max(it):.0f})" for it in columns)])
    shares = ["user", "system", "network", "I/O wait", "steal", "idle", "disk busy"]
    rates = ["1,000 packets/s", "MB/s sent", "retransmissions/s"]
    print_table(["mean (maximum)", *(f"{name}, %" for name in shares), *rates], rows)


def print_targets(moves: list[Move], machines: list[Machine], start_ms: int) -> None:
    """Print the three target machines that finished last, and the median one."""
    moves_by_ip = defaultdict(list)
    for move in moves:
        moves_by_ip[get_ip(move, "target")].append(move)
    rows = []
    for machine in (it for it in machines if it.ip in moves_by_ip):
        own_moves = moves_by_ip[machine.ip]
        last = max(own_moves, key=lambda move: move["committed_at_ms"])
        times = [last[field] for field in ["requested_at_ms", *PHASES.values()]][:-1]
        usage = get_usage(machine, start_ms / 1000, times[-1] / 1000)
        rows.append(
            [
                times[-1] - start_ms,
                machine.processor,
                len(own_moves),
                sum(move["attempt_count"] - 1 for move in own_moves),
                ", ".join(str(end - start) for start, end in pairwise(times)),
                ", ".join(f"{share:.0f}" for share in [sum(usage[:3]), usage[4]]),
                f"{usage[-1]:.0f}",
            ]
        )
    rows.sort(reverse=True)
    header = ["last commit, ms", "processor", "moves", "retries", "its last move's phases, ms"]
    print_table([*header, "busy, steal, %", "retransmissions/s"], [*rows[:3], rows[len(rows) // 2]])


def print_report(arguments: argparse.Namespace) -> None:
    machines = [Machine(**json.loads(gzip.decompress(it.read_bytes()))) for it in arguments.samples]
    moves = sorted(json.loads(arguments.moves.read_text()), key=lambda it: it["requested_at_ms"])
    storms: list[list[Move]] = []
    for move in moves:
        if (
            not storms
            or move["requested_at_ms"] > storms[-1][0]["requested_at_ms"] + STORM_WINDOW_MS
        ):
            storms.append([])
        storms[-1].append(move)
    first_start_s = moves[0]["requested_at_ms"] / 1000
    print("## The three seconds before the first storm\n")
    print_usage(machines, first_start_s - 3.2, first_start_s - 0.2)
    for storm in storms:
        start_ms = storm[0]["requested_at_ms"]
        completed = [move for move in storm if move["outcome"] == "completed"]
        state_mb = sum(move["statistics"]["state_bytes"] for move in completed) / 1e6
        print(f"## {len(completed)} of {len(storm)} moves completed, with {state_mb:.0f} MB\n")
        print_phases(completed, start_ms)
        end_ms = get_percentile([move["committed_at_ms"] for move in completed], 0.9)
        print(f"Until 90% of the moves were committed, after {end_ms - start_ms} ms:\n")
        print_usage(machines, start_ms / 1000, end_ms / 1000)
        print_targets(completed, machines, start_ms)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    sample = commands.add_parser("sample", help="record this machine's counters until SIGTERM")
    for name in ["--ip", "--role", "--interface"]:
        sample.add_argument(name, required=True)
    sample.add_argument("--tunnel-pid", type=int, help="a process that carries all packets")
    sample.add_argument("--output", type=Path, required=True)
    sample.set_defaults(run=sample_machine)
    report = commands.add_parser("report", help="print the tables in Markdown")
    report.add_argument("--moves", type=Path, required=True)
    report.add_argument("samples", type=Path, nargs="+")
    report.set_defaults(run=print_report)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
