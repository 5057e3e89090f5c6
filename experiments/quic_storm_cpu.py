"""Prints the cores that quic-storm.toml keeps busy after its ramp. See journal/quic-cost.md.

python3 experiments/quic_storm_cpu.py BINARY
"""

import subprocess
import sys
import time
from pathlib import Path

WORKLOAD_FILE = Path(__file__).with_name("quic-storm.toml")
OPTIONS = ["--no-moves", "--set=gateway.worker_count=1", "--client-processes=2"]
START_S, DURATION_S = 8, 6


def list_descendants(pid: str) -> list[str]:
    children = subprocess.run(["pgrep", "-P", pid], capture_output=True, text=True).stdout.split()
    return children + [descendant for child in children for descendant in list_descendants(child)]


def has_argument(pid: str, argument: str) -> bool:
    return argument in Path(f"/proc/{pid}/cmdline").read_text().split("\0")


def read_cpu_seconds(pids: list[str]) -> float:
    files = (file for pid in pids for file in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    return sum(int(file.read_text().split()[0]) for file in files) / 1e9


def main() -> None:
    command = [sys.argv[1], "bench", "run", str(WORKLOAD_FILE), *OPTIONS]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        time.sleep(START_S)
        descendants = list_descendants(str(process.pid))
        role_pids = {
            role: [pid for pid in descendants if has_argument(pid, role)]
            for role in ["gateway", "client"]
        }
        initial_seconds = {role: read_cpu_seconds(pids) for role, pids in role_pids.items()}
        time.sleep(DURATION_S)
        core_counts = {
            role: round((read_cpu_seconds(pids) - initial_seconds[role]) / DURATION_S, 3)
            for role, pids in role_pids.items()
        }
    print(core_counts)
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()
