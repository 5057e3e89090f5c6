"""Run workloads/zone-loss.toml with one kind of loss, and print the figures of docs/performance.md.

Usage: SPLICE_BINARY=target/release/splice python3 scripts/measure_zone_loss.py CASE [SEED]

CASE is crash, pause or unreplicated. The runs need root.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

REPOSITORY_ROOT = Path(__file__).resolve().parent.parent
WORKLOAD_FILE = Path(os.environ.get("WORKLOAD", REPOSITORY_ROOT / "workloads/zone-loss.toml"))
# The text that each case replaces in the workload.
REPLACEMENTS = {
    "crash": {},
    "pause": {"zone_crash": "zone_pause"},
    "unreplicated": {"zipf = 0.3, replicas = 1": "zipf = 0.3", "for_s = 30": "for_s = 36"},
}
MAX_DIAGNOSTIC_COUNT = 3
MAX_DIAGNOSTIC_LENGTH = 330


def run_workload(case: str, seed: str, directory: Path) -> Any:
    text = WORKLOAD_FILE.read_text()
    for old, new in REPLACEMENTS[case].items():
        assert old in text, f"{WORKLOAD_FILE} lacks {old!r}"
        text = text.replace(old, new)
    (directory / "workload.toml").write_text(text)
    command = [os.environ["SPLICE_BINARY"], "bench", "run", str(directory / "workload.toml")]
    options = ["--quick", "--json", f"--seed={seed}", *sys.argv[3:]]
    output = subprocess.run([*command, *options], stdout=subprocess.PIPE, check=False).stdout
    return json.loads(output)["runs"][0]


def sum_instance_memory_gib(run: Any, at_s: int) -> float:
    total_bytes = 0
    for node in run["nodes"].values():
        samples = [sample for sample in node["series"] if sample["at_s"] <= at_s]
        total_bytes += samples[-1].get("instance_resident_bytes", 0) if samples else 0
    return round(total_bytes / 2**30, 1)


def print_figures(run: Any) -> None:
    traffic = run["traffic"]
    print("invalid:", run["invalid_reasons"])
    print("gates:", [failure for gate in run["gates"] for failure in gate["failures"]])
    print("resets:", traffic["resets"], "wrong bytes:", run["wrong_bytes"])
    print("protection:", run["protection"])
    for name in ["failover", "recovery_from_retry"]:
        values = [traffic[name][key] for key in ["p50_ms", "p99_ms", "max_ms", "sample_count"]]
        print(f"{name} p50, p99, max, samples:", values)
    restarts = [fault for fault in run["faults"] if fault["kind"] == "source_crash"]
    durations_s = [(it["end_s"] or float("inf")) - it["start_s"] for it in restarts]
    print(f"restarts: {len(restarts)}, the last after {max(durations_s, default=0):.1f} s")
    print("stall p99:", run["stall_p99_ms"], "ms, moves:", run["completion_s"], "s")
    memory_gib = [sum_instance_memory_gib(run, at_s) for at_s in range(0, 56, 5)]
    print("instances' GiB every 5 s:", memory_gib)
    for diagnostic in traffic["diagnostics"][:MAX_DIAGNOSTIC_COUNT]:
        print(diagnostic[:MAX_DIAGNOSTIC_LENGTH])


if __name__ == "__main__":
    case_name, seed_text = sys.argv[1], sys.argv[2] if len(sys.argv) > 2 else "1"
    with tempfile.TemporaryDirectory() as temporary_directory:
        measured_run = run_workload(case_name, seed_text, Path(temporary_directory))
    print(f"{case_name}, seed {seed_text}")
    print_figures(measured_run)
