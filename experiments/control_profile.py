#!/usr/bin/env python3
"""Runs `splice bench control`, and shows where its CPU time goes. See journal/control-zone-loss.md.

Usage: control_profile.py SPLICE [--commands] [--control-cores LIST] [ARGUMENTS OF THE BENCHMARK]

It prints the cores that control and the simulated fleet use, and the calls that control serves in
the five seconds after the zone's loss. `--commands` also times an operator's commands.
"""

import argparse
import contextlib
import os
import re
import ssl
import statistics
import subprocess
import tempfile
import threading
import time
import tomllib
import urllib.request
from collections import Counter
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from pathlib import Path

COMMANDS = ["status", "service list", "service get service-7", "host list", "top", "move service-9"]
DIRECT_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def list_processes(directory: Path) -> dict[Path, str]:
    """Returns `fleet` or the node's name for each running process of the cluster in `directory`."""
    processes = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            command = (process / "cmdline").read_text(errors="replace")
            if str(directory) in command and ") T " not in (process / "stat").read_text():
                if "control-worker" in command:
                    processes[process] = "fleet"
                elif match := re.search(r"(control-\d)/control.toml", command):
                    processes[process] = match[1]
    return processes


def read_cpu_ticks(processes: dict[Path, str]) -> Counter[str]:
    ticks: Counter[str] = Counter()
    for process, name in processes.items():
        with contextlib.suppress(OSError):
            fields = (process / "stat").read_text().rpartition(")")[2].split()
            ticks[name] += int(fields[11]) + int(fields[12])
    return ticks


def print_cores(label: str, directory: Path, interval_s: float, sample_count: int) -> None:
    processes = list_processes(directory)
    samples = [(time.monotonic(), read_cpu_ticks(processes))]
    for _ in range(sample_count):
        time.sleep(interval_s)
        samples.append((time.monotonic(), read_cpu_ticks(processes)))
    for name in sorted(set(processes.values())):
        cores = (
            (end[1][name] - start[1][name]) / os.sysconf("SC_CLK_TCK") / (end[0] - start[0])
            for start, end in pairwise(samples)
        )
        print(f"{label}, cores of {name}:", *(f"{count:.1f}" for count in cores))


def fetch_metrics(directory: Path, node: str) -> str:
    config = tomllib.loads(next(directory.rglob(f"{node}/control.toml")).read_text())
    with DIRECT_OPENER.open(f"http://{config['metrics_address']}/metrics", timeout=5) as response:
        return str(response.read().decode())


def count_calls(directory: Path) -> Counter[str]:
    counts: Counter[str] = Counter()
    for node in set(list_processes(directory).values()) - {"fleet"}:
        metrics = fetch_metrics(directory, node)
        for path, count in re.findall(r'requests_total\{.*path="/v1/(.*?)".*\} (\d+)', metrics):
            counts[path] += int(count)
    return counts


def profile_loss(directory: Path) -> None:
    sampler = threading.Thread(target=print_cores, args=("loss", directory, 0.5, 10))
    sampler.start()
    time.sleep(0.7)
    initial_counts = count_calls(directory)
    sampler.join()
    print("calls:", dict((count_calls(directory) - initial_counts).most_common(4)))


def time_commands(binary: str, directory: Path) -> None:
    config_file = next(directory.rglob("operator.toml"))
    address = tomllib.loads(config_file.read_text())["control_addresses"][0]
    context = ssl.create_default_context(cafile=config_file.with_name("ca.pem"))
    context.load_cert_chain(
        config_file.with_name("certificate.pem"), config_file.with_name("key.pem")
    )
    handlers = [urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)]

    def run_command(command: str) -> None:
        arguments = [binary, *command.split(), "--config", str(config_file)]
        subprocess.run(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=True)

    def fetch_overview(query: str) -> None:
        url = f"https://{address}/dashboard/overview{query}"
        with urllib.request.build_opener(*handlers).open(url, timeout=30) as response:
            response.read()

    actions: dict[str, Callable[[], object]] = {it: partial(run_command, it) for it in COMMANDS}
    actions["dashboard"] = partial(fetch_overview, "")
    actions["dashboard search"] = partial(fetch_overview, "?search=service-1")
    actions["metrics"] = partial(fetch_metrics, directory, "control-1")
    for name, action in actions.items():
        durations_ms = []
        for _ in range(3):
            start_time = time.monotonic()
            action()
            durations_ms.append(1_000 * (time.monotonic() - start_time))
        print(
            f"{name}: median {statistics.median(durations_ms):.0f}, max {max(durations_ms):.0f} ms"
        )


def pin_control(directory: Path, cores: set[int]) -> None:
    """Gives `cores` to the control nodes, and the other cores to the fleet."""
    for process, name in list_processes(directory).items():
        for thread in (process / "task").iterdir():
            with contextlib.suppress(OSError):
                mask = os.sched_getaffinity(0) - cores if name == "fleet" else cores
                os.sched_setaffinity(int(thread.name), mask)


def main() -> int:
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("binary")
    parser.add_argument("--commands", action="store_true")
    parser.add_argument("--control-cores", type=lambda text: set(map(int, text.split(","))))
    options, arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        command = [options.binary, "bench", "control", "--directory", name, *arguments]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as benchmark:
            assert benchmark.stderr
            for line in benchmark.stderr:
                if line.startswith("Moving") and options.commands:
                    threading.Timer(1, time_commands, (options.binary, directory)).start()
                elif line.startswith("Stopping"):
                    if options.control_cores:
                        pin_control(directory, options.control_cores)
                    threading.Thread(target=profile_loss, args=(directory,)).start()
                elif line.startswith("error"):
                    print(line[:300].strip())
        return benchmark.returncode


if __name__ == "__main__":
    raise SystemExit(main())
