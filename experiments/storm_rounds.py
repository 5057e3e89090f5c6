#!/usr/bin/env python3
"""Runs the storm of production.toml several times on one cluster, and prints each round's stall.

A stall is a maximum, so one figure for each run cannot separate two builds. Further arguments go to
`splice bench run`.
"""

import argparse
import collections
import json
import pathlib
import subprocess
import tempfile
import time
import tomllib
from typing import IO, Any

WORKLOAD_FILE = pathlib.Path(__file__).parent.parent / "workloads/production.toml"
RAMP_S, FIRST_ROUND_S, ROUND_INTERVAL_S = 14, 2, 6
ROLES = ("gateway", "service", "client")


def format_tables(tables: list[dict[str, Any]]) -> str:
    rows = (", ".join(f"{key} = {json.dumps(it[key])}" for key in it) for it in tables)
    return "[" + ", ".join("{" + row + "}" for row in rows) + "]"


def build_workload(scale: float, round_count: int) -> str:
    text = WORKLOAD_FILE.read_text()
    size = tomllib.loads(text)["small"]
    groups, moves = size.pop("groups"), size.pop("moves")
    for key in ("services", "connections"):
        for group in groups:
            group[key] = max(1, round(group[key] * scale))
        size[key] = sum(group[key] for group in groups)
    for key in ("gateways", "hosts"):
        size[key] = round(size[key] * scale)
    size.update(ramp_s=RAMP_S, duration_s=FIRST_ROUND_S + round_count * ROUND_INTERVAL_S, drain_s=6)
    rounds = [
        {"at_s": FIRST_ROUND_S + index * ROUND_INTERVAL_S}
        | {key: move[key] for key in ("select", "deadline_s", "address")}
        for index in range(round_count)
        for move in moves
    ]
    size.update(groups=format_tables(groups), moves=format_tables(rounds))
    fields = (f"{key} = {value}" for key, value in size.items())
    return "\n".join([text.split("[small]")[0], "[small]", *fields])


def read_scheduler_statistics() -> dict[tuple[str, str], list[int]]:
    """Returns the run time, run queue wait and timeslice count of each thread, by role and id."""
    statistics = {}
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            for role in set(ROLES) & set((process / "cmdline").read_text().split("\0")[1:3]):
                for task in (process / "task").iterdir():
                    fields = (task / "schedstat").read_text().split()
                    statistics[role, task.name] = [int(field) for field in fields]
        except OSError:
            pass
    return statistics


def read_cpu_seconds() -> tuple[float, float]:
    """Returns the idle and the stolen time of all CPUs."""
    fields = pathlib.Path("/proc/stat").read_text().split()
    return int(fields[4]) / 100, int(fields[8]) / 100


def measure_roles(duration_s: float) -> str:
    """Describes each role's running cores, waiting cores and thousands of wake-ups a second."""
    start_time, first = time.monotonic(), read_scheduler_statistics()
    time.sleep(duration_s)
    elapsed_s, totals = (
        time.monotonic() - start_time,
        collections.defaultdict[tuple[str, int], float](float),
    )
    for key, fields in read_scheduler_statistics().items():
        for index, unit in enumerate((1e9, 1e9, 1e3)):
            totals[key[0], index] += (fields[index] - first.get(key, fields)[index]) / unit
    return " ".join(
        f"{role}=" + "/".join(f"{totals[role, index] / elapsed_s:.1f}" for index in range(3))
        for role in ROLES
    )


def wait_for_ramp(progress: IO[str] | None) -> None:
    line = ""
    for line in progress or ():
        if line.startswith("Connecting clients"):
            break
    else:
        raise SystemExit(f"the benchmark ended before its ramp: {line}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("binary")
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--rounds", type=int, default=4)
    options, arguments = parser.parse_known_args()
    with tempfile.NamedTemporaryFile("w") as workload, tempfile.TemporaryFile() as output:
        print(build_workload(options.scale, options.rounds), file=workload, flush=True)
        command = [options.binary, "bench", "run", workload.name, "--quick", "--json"]
        command += ["--client-processes", str(round(12 * options.scale)), *arguments]
        process = subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True)
        wait_for_ramp(process.stderr)
        time.sleep(RAMP_S + 0.2)
        usage, first = measure_roles(FIRST_ROUND_S - 0.8), read_cpu_seconds()
        duration_s = options.rounds * ROUND_INTERVAL_S
        time.sleep(duration_s)
        idle_s, stolen_s = (
            end - start for start, end in zip(first, read_cpu_seconds(), strict=True)
        )
        process.communicate()
        output.seek(0)
        report = json.load(output)
    traffic = report["runs"][0]["traffic"]
    entries, probes = traffic["entries"], traffic["probe_lateness"]
    for label, first_index, key in (
        ("chat", 0, "stall"),
        ("game", 1, "stall"),
        ("bystander", 0, "bystander"),
    ):
        print(label, *(f"{it[key]['p99_ms']:.0f}" for it in entries[first_index::2]), end="; ")
    print("probes", "/".join(f"{probes[key]:.1f}" for key in ("p50_ms", "p99_ms", "p999_ms")))
    print(
        f"  valid={report['valid']} gates={report['gates_passed']}",
        f"us={report['gateway_cpu_us_per_message']:.1f}/{report['instance_cpu_us_per_message']:.2f}",
        f"packets={report['link_packets_per_message']:.2f} {usage}",
        f"idle={idle_s / duration_s:.1f} stolen_s={stolen_s:.1f}",
    )


if __name__ == "__main__":
    main()
