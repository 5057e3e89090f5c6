#!/usr/bin/env python3
"""Prints every run of the given result files as Markdown tables."""

import json
import statistics
import sys
from collections import defaultdict
from pathlib import Path

Runs = list[dict[str, float]]


def get_median(runs: Runs, key: str) -> float:
    return statistics.median(run[key] for run in runs)


def format_runs(runs: Runs, key: str, scale: float, digit_count: int) -> str:
    return ", ".join(f"{run[key] / scale:.{digit_count}f}" for run in runs)


def format_cells(runs: Runs, has_fixed_rate: bool) -> dict[str, str]:
    public_packets = f"{get_median(runs, 'public_packets'):.2f}"
    if has_fixed_rate:
        return {
            "private packets, each run": format_runs(runs, "private_packets", 1, 2),
            "public packets": public_packets,
            "process µs, each run": format_runs(runs, "process_us", 1, 0),
        }
    return {
        "k messages/s, each run": format_runs(runs, "rate", 1e3, 0),
        "µs (1/median)": f"{1e6 / get_median(runs, 'rate'):.1f}",
        "process µs": f"{get_median(runs, 'process_us'):.1f}",
        "private packets": f"{get_median(runs, 'private_packets'):.2f}",
        "public packets": public_packets,
    }


def print_table(case: str, designs: dict[str, Runs]) -> None:
    has_fixed_rate = "@" in case
    sort_key = "private_packets" if has_fixed_rate else "rate"
    entries = sorted(
        designs.items(), key=lambda entry: get_median(entry[1], sort_key), reverse=has_fixed_rate
    )
    rows = [
        {
            "design": name,
            **format_cells(runs, has_fixed_rate),
            "p50 ms": f"{get_median(runs, 'p50_ms'):.1f}",
        }
        for name, runs in entries
    ]
    print(f"\n`{case}`\n\n| {' | '.join(rows[0])} |\n{'|---' * len(rows[0])}|")
    for row in rows:
        print(f"| {' | '.join(row.values())} |")


def main() -> None:
    cases: dict[str, dict[str, Runs]] = defaultdict(lambda: defaultdict(list))
    for path in sys.argv[1:]:
        for run in map(json.loads, Path(path).read_text().splitlines()):
            cases[run["case"]][run["design"]].append(run)
    for case, designs in cases.items():
        print_table(case, designs)


if __name__ == "__main__":
    main()
