"""Runs short variants of the stall workloads, and prints one line for each. See journal/stall.md.

python3 experiments/stall_table.py BINARY CASE...

A case is a workload name plus any of `:light`, `:small`, `:lab`, `:no-moves` and `:NODE.KEY=VALUE`.
"""

import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

WORKLOAD_DIRECTORY = Path(__file__).parent.parent / "workloads"

# One round of moves, with the first fault.
SHORTEN = {
    r"duration_s = \d+": "duration_s = 11",
    r"drain_s = \d+": "drain_s = 4",
    r".*at_s = 24.*\n": "",
    r"at_s = (9.9|10)\b": "at_s = 3",
    r"at_s = [459],": "at_s = 2,",
    r"for_s = 32": "for_s = 8",
    r"repeat = 2, every_s = 15": "repeat = 1",
    r"repeat = 10, every_s = 3.5": "repeat = 3, every_s = 2.5",
}
VARIANTS = {
    # The same connections and state with a third of the messages.
    "light": {
        r"per_s = 0.5,": "per_s = 0.2,",
        r"per_s = 2.0,": "per_s = 0.4,",
        r"probe_share = 0.004": "probe_share = 0.002",
    },
    # Five services of 2,000 connections, and 10,000 bystanders, with the full traffic.
    "small": {
        r"ramp_s = \d+": "ramp_s = 4",
        r"100_000": "20_000",
        r"50_000": "10_000",
        r"= 200\n": "= 40\n",
        r"= 175": "= 35",
        r"(services|count) = 25": r"\1 = 5",
    },
}


def read_cpu_ticks() -> list[int]:
    return [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]


def run_case(binary: str, case: str) -> str:
    name, *options = case.split(":")
    workload = (WORKLOAD_DIRECTORY / f"{name}.toml").read_text()
    for edits in [SHORTEN, *(VARIANTS.get(option, {}) for option in options)]:
        for pattern, replacement in edits.items():
            workload = re.sub(pattern, replacement, workload)
    arguments = ["--json", "--no-moves" if "no-moves" in options else "--quick"]
    arguments += [f"--set={option}" for option in options if "=" in option]
    arguments += ["--lab"] if "lab" in options else []
    ticks_before = read_cpu_ticks()
    with tempfile.NamedTemporaryFile("w") as file:
        Path(file.name).write_text(workload)
        command = [binary, "bench", "run", file.name, *arguments]
        result = subprocess.run(command, capture_output=True, text=True)
    ticks = [after - before for before, after in zip(ticks_before, read_cpu_ticks(), strict=True)]
    if not result.stdout:
        return f"failed: {result.stderr[-200:]}"
    report = json.loads(result.stdout)
    frozen = report["runs"][0]["moves"][0]["phases"].get("frozen", {}) if report["runs"] else {}
    return (
        f"stall {report['stall_p50_ms']:.1f}/{report['stall_p99_ms']:.1f}"
        f"/{report['stall_p999_ms']:.1f} bystander {report['bystander_p99_ms']:.1f}"
        f" frozen {frozen.get('median_ms', 0):.1f}/{frozen.get('max_ms', 0):.1f}"
        f" {report['completion_s']:.1f}s steal {100 * ticks[7] / sum(ticks):.1f}%"
        f"{'' if report['valid'] else ' INVALID'}{'' if report['gates_passed'] else ' GATE FAILED'}"
    )


if __name__ == "__main__":
    for case_name in sys.argv[2:]:
        print(case_name, run_case(sys.argv[1], case_name), flush=True)
