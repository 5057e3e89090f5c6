"""`splice service logs`."""

import os
import signal
import subprocess
from pathlib import Path

from cluster import SPLICE_BINARY, Cluster, wait_until


def build_command(script: str) -> list[str]:
    return ["sh", "-c", f'{script}; exec "$0" example ledger 2>/dev/null', SPLICE_BINARY]


def test_follow_prints_each_line_once_through_moves_a_crash_and_an_election(
    isolated_cluster: Cluster, tmp_path: Path
) -> None:
    cluster, output_file = isolated_cluster, tmp_path / "output"
    cluster.create_service("logged", "tcp", command=build_command('seq --format="$$ %g" 40000'))
    cluster.create_service("logged.other", "tcp", command=build_command("echo other"))
    expected: list[str] = []

    def wait_for_holder_output() -> None:
        pid = cluster.get_holder("logged")["pid"]
        expected.extend(f"{pid} {number}" for number in range(1, 40001))
        wait_until(lambda: output_file.read_text().splitlines() == expected, "the holder's output")

    command = [
        SPLICE_BINARY,
        "service",
        "logs",
        "logged",
        "-f",
        "--config",
        cluster.operator_config,
    ]
    with output_file.open("w") as output, subprocess.Popen(command, stdout=output) as process:
        try:
            wait_for_holder_output()
            cluster.run_command("move", "logged")
            wait_for_holder_output()
            holder = cluster.get_holder("logged")
            os.kill(holder["pid"], signal.SIGKILL)
            cluster.wait_for_new_holder("logged", holder)
            wait_for_holder_output()
            cluster.get_leader().kill()
            cluster.run_command("move", "logged")
            wait_for_holder_output()
        finally:
            process.terminate()

    holder = cluster.get_holder("logged")
    cluster.run_command("service", "delete", "logged")
    assert cluster.run_command("service", "logs", "logged").stdout.splitlines() == expected
    last_line = {"host": holder["host"], "instance_id": holder["instance_id"], "text": expected[-1]}
    assert cluster.run_json("service", "logs", "logged", "--tail=1") == [last_line]
    assert cluster.run_command("service", "logs", "absent", check=False).returncode == 1
    cluster.get_node(holder["host"]).kill()
    assert (
        f"{holder['host']} does not answer"
        in cluster.run_command("service", "logs", "logged").stderr
    )
