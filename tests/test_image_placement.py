"""The scheduler gives a process image only to a host with its CPU features, and memory for it."""

import os
import re
import time
from pathlib import Path

import pytest

from cluster import Cluster, Node, run_dev_cluster, wait_until
from forwarded_server import EvaluatingClient, build_evaluating_command, create_tcp_service

FREE_MIB = 100
HEAP_MIB = 150
# A target inherits the requirements of its source until its own first report.
REPORT_DELAY_S = 1


def restart_with_file(cluster: Cluster, agent: Node, path: str, pattern: str, text: str) -> None:
    """Let `agent` see `path` with `pattern` replaced by `text`."""
    copy = cluster.directory / Path(path).name
    copy.write_text(re.sub(pattern, text, Path(path).read_text()))
    agent.kill()
    # An image can mount procfs only if the agent has a mount of it with no file covered.
    proc = cluster.directory / f"proc-{agent.name}"
    proc.mkdir()
    script = f'mount -t proc proc {proc} && mount --bind {copy} {path} && exec "$@"'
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
            # Until the new instance has reported its requirements, the target itself refuses.
            probe = "move", "large", f"--to={old.name}"
            wait_until(
                lambda: cluster.run_json(*probe, check=False)["outcome"] == "refused",
                "the instance's requirements",
            )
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


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount over /proc needs root")
@pytest.mark.parametrize(
    "loader",
    # `ldconfig` is linked statically, so it maps no library.
    ["import _bz2", "os.spawnl(os.P_WAIT, '/sbin/ldconfig', 'ldconfig', '-V')"],
    ids=["library", "child"],
)
def test_code_loaded_on_a_newer_cpu_requires_its_features(tmp_path: Path, loader: str) -> None:
    with run_dev_cluster(tmp_path, "--control-nodes=1", "--gateways=1", "--hosts=3") as cluster:
        old, *newer_hosts = cluster.agents
        restart_with_file(cluster, old, "/proc/cpuinfo", " popcnt", "")
        for agent in newer_hosts:
            cluster.run_command("host", "cordon", agent.name)
        address = create_tcp_service(cluster, "server", build_evaluating_command())
        for agent in newer_hosts:
            cluster.run_command("host", "uncordon", agent.name)

        def count_attempts_of_refused_move() -> int:
            move = cluster.run_json("move", "server", f"--to={old.name}", check=False)
            assert "lacks the CPU features popcnt" in (move["reason"] or ""), move
            return int(move["attempt_count"])

        def is_refused_by_scheduler() -> bool:
            return count_attempts_of_refused_move() == 0

        with EvaluatingClient(address) as client:
            assert cluster.get_holder("server")["host"] == old.name
            for agent in newer_hosts[0], old, newer_hosts[0]:
                cluster.run_command("move", "server", f"--to={agent.name}")
            assert client.execute(loader) is None
            wait_until(is_refused_by_scheduler, "the report of the new features")

            # The requirement travels with the image.
            cluster.run_command("move", "server", f"--to={newer_hosts[1].name}")
            time.sleep(REPORT_DELAY_S)
            count_attempts_of_refused_move()
            assert client.evaluate("1 + 1") == 2
