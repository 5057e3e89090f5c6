"""Compares checkpoint triggers for a Node chat. See journal/image-replicas.md.

Usage: compare.py chat|game

Runs each case once, eight at a time, and prints a CSV row for each. It needs Linux 6.7, about
20 idle cores, a C compiler, 4,096 descriptors, and the packages of sdk/typescript.
"""

import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
CONCURRENT_CASE_COUNT = 8
DESIGNS = [
    *([trigger, "in-pause", "0"] for trigger in ["off", "20", "50", "100", "output", "paced"]),
    *([trigger, "after-resume", "0"] for trigger in ["10", "20", "50", "paced"]),
    *([trigger, "in-pause", "10"] for trigger in ["20", "50"]),
]
FIGURES = [
    "checkpoints_per_s",
    "pause_ms_p50",
    "pause_ms_p99",
    "scan_ms_p50",
    "commit_ms_p50",
    "size_mb_p50",
    "size_mb_p99",
    "size_mb_per_s",
    "latency_ms_p50",
    "latency_ms_p99",
    "messages_per_s",
]


def build_programs(build_directory: Path) -> None:
    for name, option in [("checkpoints", "-pthread"), ("create_userfaultfd", "-shared")]:
        source, output = DIRECTORY / f"{name}.c", build_directory / name
        subprocess.run(["cc", "-O2", "-Wall", option, source, "-o", output], check=True)


def run_case(build_directory: Path, arguments: list[str]) -> str:
    paths = [build_directory / "checkpoints", build_directory / "create_userfaultfd"]
    result = subprocess.run(
        [*paths, DIRECTORY / "chat_server.js", *arguments],
        env={**os.environ, "NODE_PATH": str(DIRECTORY / "../../sdk/typescript/node_modules")},
        stdout=subprocess.PIPE,
    )
    if result.returncode:
        return ",".join([*arguments, f"exit status {result.returncode}"])
    figures = json.loads(result.stdout)
    if figures.get("different_page_count"):
        return ",".join([*arguments, f"{figures['different_page_count']} replica pages differ"])
    return ",".join([*arguments, *(f"{round(figures[name], 1):g}" for name in FIGURES)])


def main() -> None:
    cases = [[sys.argv[1], load, *design] for design in DESIGNS for load in ["steady", "peak"]]
    print("traffic,load,trigger,copy,extra_pause_ms", *FIGURES, sep=",")
    with (
        tempfile.TemporaryDirectory() as build_directory,
        ThreadPoolExecutor(CONCURRENT_CASE_COUNT) as pool,
    ):
        build_programs(Path(build_directory))
        for row in pool.map(partial(run_case, Path(build_directory)), cases):
            print(row)


if __name__ == "__main__":
    main()
