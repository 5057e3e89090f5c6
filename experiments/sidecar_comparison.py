"""Stall and throughput of the ledger behind the sidecar, beside the same ledger on the Rust SDK.

cargo build --release -p splice-cli -p splice-sidecar --bin splice --example ledger_load
(cd sdk/typescript && npm ci)
SPLICE_BINARY=target/release/splice PYTHONPATH=tests python3 experiments/sidecar_comparison.py
"""

import json
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from cluster import LEDGER_COMMAND, REPOSITORY_ROOT, SPLICE_BINARY, Cluster, run_dev_cluster

ROUND_COUNT = 3
SDK = REPOSITORY_ROOT / "sdk"
SIDECAR = [SPLICE_BINARY, "sidecar", "--"]
PYTHON = [*SIDECAR, "env", f"PYTHONPATH={SDK}/python/src:{SDK}/python/examples", sys.executable]
COMMANDS = {
    "rust": LEDGER_COMMAND,
    "python": [*PYTHON, f"{SDK}/python/examples/ledger.py"],
    "python-whole": [*PYTHON, f"{REPOSITORY_ROOT}/experiments/sidecar_whole_snapshot.py"],
    "typescript": [*SIDECAR, "node", f"{SDK}/typescript/dist/examples/ledger.js"],
}


def measure_variant(cluster: Cluster, name: str) -> None:
    port = cluster.create_service(name, "tcp", command=COMMANDS[name])["tcp"]
    addresses = [f"--address={gateway.public_ip}:{port}" for gateway in cluster.gateways]
    move = [SPLICE_BINARY, "move", name, "--config", cluster.operator_config]
    generator = Path(SPLICE_BINARY).parent / "examples/ledger_load"
    result = json.loads(subprocess.check_output([generator, *addresses, "--", *move]))
    cluster.run_command("service", "delete", name)
    percentiles = statistics.quantiles(result["stalls_ms"], n=100)
    print(
        f"{name:13} stall p50 {percentiles[49]:5.1f} p99 {percentiles[98]:5.1f} ms",
        f"{result['requests_per_s']:9,.0f} requests/s",
    )


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, run_dev_cluster(Path(directory)) as cluster:
        for name in (sys.argv[1:] or list(COMMANDS)) * ROUND_COUNT:
            measure_variant(cluster, name)


if __name__ == "__main__":
    main()
