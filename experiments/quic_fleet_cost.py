"""Measures one build's QUIC capacity at the fleet's shape. See journal/quic-fleet-cost.md.

It runs two benchmarks at a time, on cores 0 to 14 and 15 to 29, and needs root.
A case with the suffix `+xdp` uses AF_XDP.
"""

import argparse
import json
import queue
import subprocess
from concurrent.futures import ThreadPoolExecutor

CORE_SETS = ["0-14", "15-29"]
TIMEOUT_S = 60


def measure_case(arguments: argparse.Namespace, case: str, cores: str) -> str:
    name, _, path = case.partition("+")
    command = ["timeout", str(TIMEOUT_S), "taskset", "-c", cores, arguments.generator]
    command += ["bench", "peers", "--quic", "--proxies=splice", "--step-ms=300", "--json"]
    command += [f"--cases={name}", f"--node-binary={arguments.node_binary}"]
    command += [f"--service-binary={arguments.service_binary or arguments.generator}"]
    if path == "xdp":
        command += ["--network=veth", "--set=gateway.quic.xdp_interface=public"]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        return f"{case} failed: {result.stderr[-100:]}"
    sample = json.loads(result.stdout)["cases"][0]["runs"]["splice"][0]
    fields = [case, f"{sample['value']:.2f}", "late" * sample["is_generator_limited"]]
    for step in filter(None, [sample["reference"], sample["capacity"]]):
        template = "| {cpu_us_per_message:.1f} us {link_packets_per_message:.2f} p {p50_ms:.1f} ms"
        fields.append(template.format_map(step))
    return " ".join(fields)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--service-binary", help="default: the generator")
    parser.add_argument("generator", help="the splice binary that generates the load")
    parser.add_argument("node_binary", help="the splice binary to measure")
    parser.add_argument("cases", nargs="+")
    arguments = parser.parse_args()
    free_cores: queue.SimpleQueue[str] = queue.SimpleQueue()
    for cores in CORE_SETS:
        free_cores.put(cores)

    def measure_on_free_cores(case: str) -> str:
        cores = free_cores.get()
        try:
            return measure_case(arguments, case, cores)
        finally:
            free_cores.put(cores)

    with ThreadPoolExecutor(len(CORE_SETS)) as executor:
        print(*executor.map(measure_on_free_cores, arguments.cases), sep="\n")


if __name__ == "__main__":
    main()
