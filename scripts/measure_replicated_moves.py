#!/usr/bin/env python3
"""Measure the stall, the CPU time and the time unprotected of moves, with and without replicas.

Usage: measure_replicated_moves.py SPLICE_BINARY CASE...

A case is `storm:REPLICAS`, the storm of workloads/production-host-loss.toml without its faults, or
`MEGABYTES:REPLICAS`, three moves of one chat service with 2,000 connections and that much state in
parts. `quarter:REPLICAS` is that storm with a quarter of its nodes and clients. It prints one line
for each case.
"""

import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

WORKLOAD_FILE = Path(__file__).resolve().parent.parent / "workloads/production-host-loss.toml"
SINGLE_SERVICE_SIZE = """[small]
ramp_s = 3
duration_s = {duration_s}
drain_s = 2
gateways = 2
hosts = 4
control_nodes = 3
services = 1
connections = 2000
spare_addresses = 100
gateway_buffer_mib = 64
probe_share = 0.01
probe_interval_ms = 10
groups = [{{ name = "main", profile = "chat", services = 1, connections = 2000, replicas = 1 }}]
moves = [{{ at_s = 2, select = "all", deadline_s = 30, repeat = 3, every_s = {interval_s} }}]
"""


def build_storm_workload(divisor: int) -> str:
    def divide_count(match: re.Match[str]) -> str:
        return f"{match[1]} = {max(1, int(match[2]) // divisor)}"

    text = WORKLOAD_FILE.read_text().split("faults = [")[0]
    text = re.sub(r"\b(gateways|hosts|services|connections) = ([\d_]+)", divide_count, text)
    for key in "services", "connections":
        total = sum(map(int, re.findall(rf", {key} = (\d+)", text)))
        text = re.sub(rf"^{key} = \d+", f"{key} = {total}", text, flags=re.MULTILINE)
    text = re.sub(r"ramp_s = \d+", f"ramp_s = {max(5, 12 // divisor)}", text)
    text = re.sub(r"duration_s = \d+", "duration_s = 8", text)
    return re.sub(r"drain_s = \d+", "drain_s = 3", text)


def build_single_service_workload(megabytes: int) -> str:
    # Every size changes 1 MB a second.
    state = f"base_bytes = {megabytes}_000_000, per_conn_bytes = 0"
    state = f"state = {{ {state}, dirty_share_per_s = {1 / megabytes} }}"
    profiles = WORKLOAD_FILE.read_text().split("[small]")[0]
    interval_s = 4 + megabytes // 200
    size = SINGLE_SERVICE_SIZE.format(duration_s=2 + 3 * interval_s, interval_s=interval_s)
    return re.sub(r"state = .*", state, profiles) + size


def run_case(binary: str, case: str) -> str:
    name, _, replica_count = case.partition(":")
    if name.isdigit():
        workload = build_single_service_workload(int(name))
    else:
        workload = build_storm_workload({"storm": 1, "quarter": 4}[name])
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(workload.replace("replicas = 1", f"replicas = {replica_count}"))
        file.flush()
        options = ["--quick", "--steering=affinity", "--json", "--timeout=180"]
        process = subprocess.run(
            [binary, "bench", "run", file.name, *options], capture_output=True, text=True
        )
    if not process.stdout:
        return f"{case} failed: {process.stderr[-300:]}"
    report = json.loads(process.stdout)
    run = report["runs"][0]
    keys = ["stall_p50_ms", "stall_p99_ms", "bystander_p99_ms", "unprotected_max_s"]
    keys += ["instance_cpu_us_per_message", "needless_failover_count"]
    figures = " ".join(f"{key}={run[key]:.1f}" for key in keys if run[key] is not None)
    return f"{case} {figures} passed={report['gates_passed']} valid={report['valid']}"


if __name__ == "__main__":
    for argument in sys.argv[2:]:
        print(run_case(str(Path(sys.argv[1]).resolve()), argument), flush=True)
