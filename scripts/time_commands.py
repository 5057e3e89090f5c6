#!/usr/bin/env python3
"""Time each operator command against three control processes with 40,000 services.

The agents, instances and gateways are those of the control plane's throughput benchmark, which
also receives this script's arguments. Build first with `cargo build --release`.
"""

import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parent.parent
SPLICE_BINARY = REPOSITORY_ROOT / "target/release/splice"
ROUND_COUNT = 3
COMMANDS = [
    "service get moving-{round}",
    "service create new-{round} --group group-0 --listen tcp://0.0.0.0:9 -- server",
    "service delete new-{round}",
    "service list",
    "service list --json",
    "move moving-{round}",
    "status",
    "host list",
    "gateway list",
    "moves list",
    "audit",
    "host evacuate host-0 --dry-run",
    "reshuffle --dry-run",
    "reshuffle policy --interval 30000000",
    "status --json",
    "reshuffle policy --disable",
    "backup backup",
    "restore backup --no-wait",
]


def time_commands(directory: str) -> None:
    durations_ms: dict[str, list[float]] = {command: [] for command in COMMANDS}
    for round_index in range(ROUND_COUNT):
        for command in COMMANDS:
            arguments = ["--config=operator.toml", *command.format(round=round_index).split()]
            started_at = time.perf_counter()
            subprocess.run(
                [SPLICE_BINARY, *arguments], cwd=directory, stdout=subprocess.DEVNULL, check=True
            )
            durations_ms[command].append((time.perf_counter() - started_at) * 1000)
    print("median ms  max ms")
    for command, samples in durations_ms.items():
        print(f"{statistics.median(samples):9.0f} {max(samples):7.0f}  {command[:40]}")


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        command = ["cargo", "bench", "--quiet", "--bench=throughput", "--"]
        command += ["--seconds=2", "--keep-running", directory, *sys.argv[1:]]
        with subprocess.Popen(
            command, cwd=REPOSITORY_ROOT, stdout=subprocess.PIPE, text=True, process_group=0
        ) as fleet:
            try:
                if not any(line.startswith("SPLICE_CONFIG=") for line in fleet.stdout or []):
                    sys.exit("the throughput benchmark exited before its cluster was ready")
                # The benchmark has just restarted one control node.
                time.sleep(5)
                time_commands(directory)
            finally:
                os.killpg(fleet.pid, signal.SIGINT)


if __name__ == "__main__":
    main()
