"""Compares variants of the forwarder's relay with nginx. See journal/forward-cost.md.

Usage: forward_cost.py BINARY CASES RATE, for a build with forward-variants.patch.
"""

import json
import os
import subprocess
import sys

VARIANTS = [
    "nginx",
    "unchanged",
    "max_us=1000",
    "short_read=1",
    "sched_batch=1",
    "max_us=1000,fixed_us=250",
    "max_us=1000,fixed_us=1000",
]


def measure_variant(binary: str, case: str, rate: str, variant: str) -> str:
    proxy = "nginx_plaintext_backend" if variant == "nginx" else "splice"
    command = [binary, "bench", "peers", "--json", "--forward", "--connections=2000"]
    command += [f"--cases={case}", f"--rate={rate}", f"--proxies={proxy}", "--step-ms=1500"]
    environment = os.environ | {"SPLICE_VARIANT": variant}
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    if result.returncode != 0:
        return f"failed: {result.stderr[-100:]}"
    figures = json.loads(result.stdout)["cases"][0]["runs"][proxy][0]["reference"]
    return (
        f"{figures['cpu_us_per_message']:.1f} + {figures['instance_cpu_us_per_message'] or 0:.1f}"
        f" µs, p50 {figures['p50_ms']:.2f} ms, p99 {figures['p99_ms']:.1f} ms"
    )


if __name__ == "__main__":
    binary_path, cases, message_rate = sys.argv[1:]
    for case_name in cases.split(","):
        for name in VARIANTS:
            print(case_name, name, measure_variant(binary_path, case_name, message_rate, name))
