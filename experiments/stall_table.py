"""Runs workloads, and prints one line for each run. See journal/stall.md.

python3 experiments/stall_table.py BINARY CASE...

A case is a workload name plus any of `:light`, `:small`, `:quick`, `:lab`, `:NODE.KEY=VALUE`
and `:--OPTION=VALUE`.
"""

import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

WORKLOAD_DIRECTORY = Path(__file__).parent.parent / "workloads"

VARIANTS = {
    # The storm's connections and state with a third of the messages.
    "light": {
        r"per_s = 0.5,": "per_s = 0.2,",
        r"per_s = 2.0,": "per_s = 0.4,",
        r"probe_share = 0.004": "probe_share = 0.002",
    },
    # Five services of 2,000 connections, and 10,000 bystanders, with the storm's full traffic.
    "small": {
        r"ramp_s = \d+": "ramp_s = 4",
        r"100_000": "20_000",
        r"50_000": "10_000",
        r"= 200\n": "= 40\n",
        r"= 175": "= 35",
        r"(services|count) = 25": r"\1 = 5",
    },
}


def format_problems(run: Any) -> str:
    problems = [f"INVALID: {reason}" for reason in run["invalid_reasons"]]
    problems += [
        f"FAILED GATE {number}: {'; '.join(gate['failures'])}"
        for number, gate in enumerate(run["gates"], 1)
        if gate["failures"]
    ]
    return "".join(f"\n    {problem}" for problem in problems)


def format_run(run: Any) -> str:
    pause_ms = run["moves"][0]["phases"].get("frozen", {}).get("median_ms", 0)
    return (
        f"  {'moves' if run['has_moves'] else 'no moves'}:"
        f" stall {run['stall_p50_ms']:.1f}/{run['stall_p99_ms']:.1f}/{run['stall_p999_ms']:.1f}"
        f" bystander {run['bystander_p99_ms']:.1f} pause {pause_ms:.1f}"
        f" in {run['completion_s']:.1f}s{format_problems(run)}"
    )


def run_case(binary: str, case: str) -> str:
    name, *options = case.split(":")
    workload = (WORKLOAD_DIRECTORY / f"{name}.toml").read_text()
    for option in options:
        for pattern, replacement in VARIANTS.get(option, {}).items():
            workload = re.sub(pattern, replacement, workload)
    arguments = [re.sub("^(?!--)", "--set=", option) for option in options if "=" in option]
    arguments += [f"--{option}" for option in options if option in ("lab", "quick")]
    with tempfile.NamedTemporaryFile("w") as file:
        Path(file.name).write_text(workload)
        command = [binary, "bench", "run", file.name, "--json", *arguments]
        result = subprocess.run(command, capture_output=True, text=True)
    if not result.stdout:
        return f"  failed: {result.stderr[-200:]}"
    report = json.loads(result.stdout)
    lines = [format_run(run) for run in report["runs"] + report["no_move_runs"]]
    return "\n".join(lines + [f"  goal missed: {miss}" for miss in report["goal_misses"]])


if __name__ == "__main__":
    for case_name in sys.argv[2:]:
        print(case_name, run_case(sys.argv[1], case_name), sep="\n", flush=True)
