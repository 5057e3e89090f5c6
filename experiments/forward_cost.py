"""Redis behind a gateway and `splice sidecar --forward`, beside the same server dialled directly.

SPLICE_BINARY=target/release/splice PYTHONPATH=tests python3 experiments/forward_cost.py
"""

import subprocess
import tempfile
from pathlib import Path

from cluster import SPLICE_BINARY, run_dev_cluster

CASES = {"pipelined": "-n 500000 -P 16", "single": "-n 60000", "connect": "-n 4000 -k 0"}


def measure_rate(ip: str, port: int, options: str) -> float:
    command = f"redis-benchmark -h {ip} -p {port} -t incr -r 100000 --csv {options}"
    return float(subprocess.check_output(command.split(), text=True).splitlines()[1].split('"')[3])


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, run_dev_cluster(Path(directory)) as cluster:
        ip, port = cluster.agents[0].ip, cluster.allocate_port()
        server = ["redis-server", "--bind", ip, "--port", "{port}", "--save", ""]
        command = [SPLICE_BINARY, "sidecar", f"--forward={ip}:{port}", "--", *server]
        public_port = cluster.create_service("redis", "tcp", command=command)["tcp"]
        for name, options in list(CASES.items()) * 3:
            direct = measure_rate(ip, port, options)
            relayed = measure_rate(cluster.gateways[0].public_ip, public_port, options)
            print(f"{name:10} {relayed:9,.0f} requests/s, {relayed / direct:.2f}x direct")


if __name__ == "__main__":
    main()
