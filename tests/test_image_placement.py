"""The scheduler gives a process image only to a host with its CPU features, and memory for it."""

import os
import re
from pathlib import Path

import pytest

from cluster import Cluster, Node, run_dev_cluster, wait_until
from forwarded_server import EvaluatingClient, build_evaluating_command, create_tcp_service

FREE_MIB = 100
HEAP_MIB = 150


def restart_with_file(cluster: Cluster, agent: Node, path: str, pattern: str, text: str) -> None:
    """Let `agent` see `path` with `pattern` replaced by `text`."""
    copy = cluster.directory / Path(path).name
    copy.write_text(re.sub(pattern, text, Path(path).read_text()))
    agent.kill()
    script = f'mount --bind {copy} {path} && exec "$@"'
    agent.command[:0] = ["unshare", "--mount", "sh", "-c", script, "sh"]
    cluster.restart_node(agent)
    wait_until(agent.is_ready, f"the readiness of {agent.name}")


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount over /proc needs root")
def test_image_moves_only_to_a_fit_host(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path, "--control-nodes=1", "--gateways=1", "--hosts=4") as cluster:
        command = build_evaluating_command(startup=f"heap = b'x' * ({HEAP_MIB} << 20)")
        address = create_tcp_service(cluster, "large", command)
        source = cluster.get_holder("large")["host"]
        old, small, fit = (agent for agent in cluster.agents if agent.name != source)
        restart_with_file(cluster, old, "/proc/cpuinfo", " (popcnt|sse4_2)", "")
        restart_with_file(
            cluster, small, "/proc/meminfo", "MemAvailable:.*", f"MemAvailable: {FREE_MIB << 10} kB"
        )

        def has_new_reports() -> bool:
            loads = {it["name"]: it["load"] for it in cluster.run_json("host", "list")}
            is_small = loads[small.name]["available_memory_bytes"] == FREE_MIB << 20
            return is_small and "popcnt" not in loads[old.name]["cpu_features"].split()

        wait_until(has_new_reports, "the agents' heartbeats")
        assert f"{FREE_MIB}.00 MiB" in cluster.run_command("host", "list").stdout
        assert cluster.run_json("top")[0]["host_free_memory_bytes"] > HEAP_MIB << 20
        assert "HOST FREE MEMORY" in cluster.run_command("top").stdout
        with EvaluatingClient(address) as client:
            for agent, cause in [
                (old, "lacks the CPU features popcnt sse4_2"),
                (small, f"has {FREE_MIB} MiB of free memory, and the image needs 1"),
            ]:
                move = cluster.run_json("move", "large", f"--to={agent.name}", check=False)
                assert (move["outcome"], move["attempt_count"]) == ("refused", 0)
                assert f"host {agent.name} {cause}" in move["reason"]
            for expected_host in fit.name, source:
                move = cluster.run_json("move", "large")
                assert (move["target"]["host"], move["attempt_count"]) == (expected_host, 1)
            assert client.evaluate("heap.count(b'x')") == HEAP_MIB << 20
