#!/usr/bin/env python3
"""Compares the CPU time of several builds of the test service, side by side in one cluster.

The services have equal traffic and take the variants in turn, so a machine's noise affects all
alike. A variant is a binary, optionally after `NAME=VALUE` words for its environment.
"""

import argparse
import pathlib
import statistics
import subprocess
import tempfile
import time

from storm_rounds import WORKLOAD_FILE, wait_for_ramp

RAMP_S = 8
CHAT_CONNECTION_COUNT, GAME_CONNECTION_COUNT = 500, 200


def build_workload(chat_count: int, game_count: int, duration_s: int) -> str:
    chat_total, game_total = chat_count * CHAT_CONNECTION_COUNT, game_count * GAME_CONNECTION_COUNT
    return f"""{WORKLOAD_FILE.read_text().split("[small]")[0]}
[small]
ramp_s = {RAMP_S}
duration_s = {duration_s + 3}
drain_s = 2
gateways = 4
hosts = 2
control_nodes = 1
services = {chat_count + game_count}
connections = {chat_total + game_total}
spare_addresses = 2
gateway_buffer_mib = 64
probe_share = 0.002
probe_interval_ms = 20
groups = [
  {{name = "chat", profile = "chat", services = {chat_count}, connections = {chat_total}}},
  {{name = "game", profile = "game", services = {game_count}, connections = {game_total}}},
]
moves = []
"""


def build_selector(variants: list[str], directory: str) -> str:
    """Returns a script that records its pid, and becomes the variant of its `--index`."""
    cases = "".join(f'{index}) exec env {it} "$@";;\n' for index, it in enumerate(variants))
    return (
        f"#!/bin/sh\nindex=${{4#*=}}\necho $$ > {directory}/$index.pid\n"
        f"case $((index % {len(variants)})) in\n{cases}esac\n"
    )


def read_usage(pid: str) -> tuple[int, int]:
    """Returns the run time in nanoseconds and the timeslice count of all threads of `pid`."""
    rows = [it.read_text().split() for it in pathlib.Path(f"/proc/{pid}/task").glob("*/schedstat")]
    return sum(int(row[0]) for row in rows), sum(int(row[2]) for row in rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("binary")
    parser.add_argument("--variant", action="append", required=True)
    parser.add_argument("--seconds", type=int, default=12)
    options, arguments = parser.parse_known_args()
    variant_count = len(options.variant)
    chat_count, game_count = (max(1, it // variant_count) * variant_count for it in (24, 6))
    with tempfile.TemporaryDirectory() as directory:
        workload, selector = (pathlib.Path(directory, name) for name in ("load.toml", "selector"))
        workload.write_text(build_workload(chat_count, game_count, options.seconds))
        selector.write_text(build_selector(options.variant, directory))
        selector.chmod(0o755)
        command = [options.binary, "bench", "run", str(workload), "--quick", "--steering=affinity"]
        command += [f"--service-binary={selector}", *arguments]
        process = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        wait_for_ramp(process.stdout)
        time.sleep(RAMP_S + 2)
        pids = [
            pathlib.Path(directory, f"{index}.pid").read_text().strip()
            for index in range(chat_count + game_count)
        ]
        first = [read_usage(pid) for pid in pids]
        time.sleep(options.seconds)
        last = [read_usage(pid) for pid in pids]
        process.communicate()
    rates = [
        [(end - start) / options.seconds for start, end in zip(*pair, strict=True)]
        for pair in zip(first, last, strict=True)
    ]
    for index, variant in enumerate(options.variant):
        for name, group in (("chat", rates[:chat_count]), ("game", rates[chat_count:])):
            run_ns, wakeups = map(statistics.mean, zip(*group[index::variant_count], strict=True))
            print(f"{name} {run_ns / 1e6:.2f} ms/s {wakeups:.0f} wake-ups/s", end="; ")
        print(variant)
    print(f"exit status {process.returncode}")


if __name__ == "__main__":
    main()
