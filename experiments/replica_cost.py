"""Measure what a replica costs one service of 2,000 connections, and the stall of a failover.

Usage: replica_cost.py SPLICE_BINARY CASE...

A case is PROFILE[:OPTION,...]. PROFILE is `chat` or `game` of workloads/production.toml, or `idle`.
Options: `replica`; `busy` (eight cores shared with twelve busy loops); `crash` or `pause` (three
hosts fail in turn, under six services); `count` (also the instances' system calls and context
switches, which needs `perf` and root). It prints one line for each case.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PRODUCTION_FILE = Path(__file__).resolve().parent.parent / "workloads/production.toml"
IDLE_PROFILE = """[profile.idle]
protocols = { wss = 1.0 }
flows = [{ kind = "echo", arrival = "poisson", per_s = 0.001, bytes = 64 }]
"""
SAMPLE_DURATION_S = 8


def build_workload(profile: str, options: list[str]) -> str:
    kinds = [f"host_{kind}" for kind in ("crash", "pause") if kind in options]
    faults = [
        f'{{ kind = "{kind}", at_s = {at_s}, for_s = 2 }}' for kind in kinds for at_s in (1, 6, 11)
    ]
    service_count = 6 if faults else 1
    counts = [f"services = {service_count}", f"connections = {2000 * service_count}"]
    if profile == "idle":
        counts[1] = "connections = 4"
    group = ", ".join([*counts, *["replicas = 1"] * ("replica" in options)])
    head = PRODUCTION_FILE.read_text().split("[small]")[0]
    return f"""{head}{IDLE_PROFILE}
[small]
ramp_s = {6 if faults else 3}
duration_s = {15 if faults else SAMPLE_DURATION_S + 1}
drain_s = 2
gateways = 4
hosts = 3
control_nodes = 3
{counts[0]}
{counts[1]}
spare_addresses = 20
gateway_buffer_mib = 64
probe_share = {0 if profile == "idle" else 0.01}
probe_interval_ms = 20
groups = [{{ name = "main", profile = "{profile}", {group} }}]
faults = [{", ".join(faults)}]
"""


def read_instance_cpu_ns(binary: str) -> dict[int, int]:
    """Return the CPU time of all threads of each instance of `binary`, oldest process first."""
    pids = subprocess.check_output(["pgrep", "-f", f"^{binary} bench service"], text=True).split()
    files = {int(pid): Path("/proc", pid).glob("task/*/schedstat") for pid in pids}
    return {pid: sum(int(it.read_text().split()[0]) for it in files[pid]) for pid in files}


def count_events(pids: list[int], duration_s: int) -> str:
    """Return the system calls and context switches per second of `pids` together."""
    command = ["perf", "stat", "-x,", "-e", "raw_syscalls:sys_enter,context-switches"]
    command += ["-p", ",".join(map(str, pids)), "sleep", str(duration_s)]
    lines = subprocess.run(command, capture_output=True, text=True, check=True).stderr.splitlines()
    call_rate, switch_rate = (int(line.split(",")[0]) // duration_s for line in lines)
    return f" calls/s={call_rate} switches/s={switch_rate}"


def run_case(binary: str, case: str) -> str:
    profile, _, option_text = case.partition(":")
    options = option_text.split(",")
    has_faults = "crash" in options or "pause" in options
    prefix = ["taskset", "-c", "0-7"] if "busy" in options else []
    loop = [*prefix, "sh", "-c", "while :; do :; done"]
    loops = [subprocess.Popen(loop) for _ in range(12 if prefix else 0)]
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(build_workload(profile, options))
        file.flush()
        mode = "--quick" if has_faults else "--no-moves"
        command = [*prefix, binary, "bench", "run", file.name, mode, "--json", "--timeout=120"]
        run = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        assert run.stderr is not None
        log = []
        while (line := run.stderr.readline()) and not line.startswith(("Measuring", "Moving")):
            log.append(line)
        shares, counts = [], ""
        if not has_faults:
            time.sleep(1)
            start_ns = read_instance_cpu_ns(binary)
            time.sleep(SAMPLE_DURATION_S - 3)
            end_ns = read_instance_cpu_ns(binary)
            shares = [(end_ns[it] - start_ns[it]) / (SAMPLE_DURATION_S - 3) / 1e7 for it in end_ns]
            if "count" in options:
                counts = count_events(list(end_ns), 2)
        stdout, stderr = run.communicate()
    for process in loops:
        process.kill()
    if not stdout:
        sys.exit("".join(log) + stderr)
    report = json.loads(stdout)
    result = (report["runs"] if has_faults else report["no_move_runs"])[0]
    latency = result["traffic"]["recovery" if has_faults else "probe_lateness"]
    figures = " ".join(f"{key}={latency[key]:.1f}" for key in ("p50_ms", "p99_ms", "p999_ms"))
    cpu = "/".join(f"{share:.2f}" for share in shares)
    verdict = f"passed={report['gates_passed']} valid={report['valid']}"
    return f"{case} {figures} cpu%={cpu}{counts} {verdict}"


if __name__ == "__main__":
    for argument in sys.argv[2:]:
        print(run_case(str(Path(sys.argv[1]).resolve()), argument), flush=True)
