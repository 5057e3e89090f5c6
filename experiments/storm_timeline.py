"""Runs workloads, and prints the probes' lateness beside each role's CPU time in the first storm.

Usage: storm_timeline.py BINARY WORKLOAD... [-- OPTIONS OF `bench run`]

Each column is one second from the first move. A role's row has the cores that it used, and the
mean wait for a CPU in microseconds. See journal/gateway-loss.md.
"""

import json
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter, defaultdict
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import Any

ROLES = ("client", "service", "gateway", "control", "agent")
COLUMN_OFFSETS_S = range(-1, 8)

Threads = dict[tuple[str | None, str], list[int]]
Samples = list[tuple[float, Threads]]


def list_descendants(root_pid: int) -> list[str]:
    children = defaultdict(list)
    for path in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            children[path.read_text().rpartition(")")[2].split()[1]].append(path.parent.name)
    pids = [str(root_pid)]
    for pid in pids:
        pids.extend(children[pid])
    return pids


def sample_threads(root_pid: int) -> Threads:
    """Returns the run time, wait time and timeslice count of each thread, by role and ID."""
    threads = {}
    for pid in list_descendants(root_pid):
        with suppress(OSError):
            arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1:3]
            role = next((role for role in ROLES if role in arguments), None)
            for path in Path(f"/proc/{pid}/task").glob("*/schedstat") if role else []:
                threads[role, path.parent.name] = list(map(int, path.read_text().split()))
    return threads


def run_workload(binary: str, workload: str, options: list[str]) -> tuple[Any, Samples]:
    """Returns the run's report, and the samples of its threads with their times."""
    samples = []
    with tempfile.TemporaryFile() as output:
        command = [binary, "bench", "run", workload, "--quick", "--json", *options]
        process = subprocess.Popen(command, stdout=output, stderr=subprocess.DEVNULL)
        while process.poll() is None:
            samples.append((time.monotonic(), sample_threads(process.pid)))
            time.sleep(0.45)
        output.seek(0)
        return json.load(output)["runs"][0], samples


def find_storm_start(samples: Samples, ramp_s: float) -> float:
    """Returns the time of the last sample before the first move's instance was launched."""
    start_time = next(t for t, threads in samples if any(key[0] == "client" for key in threads))
    return next(
        t
        for (t, before), (_, after) in pairwise(samples)
        if t > start_time + ramp_s and sum(key[0] == "service" for key in after.keys() - before) > 4
    )


def format_usage(samples: Samples, role: str, start_time: float) -> str:
    (first_time, before), (last_time, after) = (
        min(samples, key=lambda sample: abs(sample[0] - start_time - offset)) for offset in (0, 1)
    )
    totals = Counter[int]()
    for key in filter(lambda key: key[0] == role, after):
        for index, value in enumerate(after[key]):
            totals[index] += value - before.get(key, [0, 0, 0])[index]
    cores = totals[0] / 1e9 / max(last_time - first_time, 1e-3)
    return f"{cores:.1f}/{totals[1] / 1e3 / max(totals[2], 1):.0f}"


def print_run(run: Any, samples: Samples, size: Any) -> None:
    traffic, storm_s = run["traffic"], size["moves"][0]["at_s"]
    failures = [failure for gate in run["gates"] for failure in gate["failures"]]
    stalls = [f"{entry['stall']['p99_ms']:.0f}" for entry in traffic["entries"]]
    print(
        f"{run['workload']}: stall {'/'.join(stalls)} bystander {run['bystander_p99_ms']:.0f}",
        f"retry {traffic['recovery_from_retry']['p99_ms']:.0f}",
        f"lag {traffic['scheduling_lag']['p99_ms']:.1f} done {run['completion_s']:.1f}",
        *failures,
        *run["invalid_reasons"],
    )
    for kind in ("moving", "stationary"):
        maxima = defaultdict[int, float](float)
        for point in traffic["timeline"]:
            second = int(point["time_s"] - storm_s + 1) - 1
            maxima[second] = max(maxima[second], point[kind]["p99_ms"])
        print(kind, *(f"{maxima[second]:.0f}" for second in range(-1, 22)))
    start_time = find_storm_start(samples, size["ramp_s"])
    for role in ROLES[:4]:
        print(role, *(format_usage(samples, role, start_time + it) for it in COLUMN_OFFSETS_S))


def main() -> None:
    arguments = sys.argv[1:] if "--" in sys.argv else [*sys.argv[1:], "--"]
    separator = arguments.index("--")
    binary, *workloads = arguments[:separator]
    for workload in workloads:
        size = tomllib.loads(Path(workload).read_text())["small"]
        run, samples = run_workload(binary, workload, arguments[separator + 1 :])
        print_run(run, samples, size)


if __name__ == "__main__":
    main()
