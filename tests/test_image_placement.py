"""The scheduler gives a process image only to a host with its CPU features, and memory for it."""

import contextlib
import os
import re
from collections.abc import Iterator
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


@contextlib.contextmanager
def run_server_on_older_cpu(
    directory: Path, hidden_features: str, *variables: str
) -> Iterator[tuple[Cluster, EvaluatingClient]]:
    """Start a server on the first of three hosts, which lacks `hidden_features`."""
    with run_dev_cluster(directory, "--control-nodes=1", "--gateways=1", "--hosts=3") as cluster:
        old, *newer_hosts = cluster.agents
        restart_with_file(cluster, old, "/proc/cpuinfo", f" ({hidden_features})\\b", "")

        def has_new_report() -> bool:
            loads = {it["name"]: it["load"] for it in cluster.run_json("host", "list")}
            features = [(loads[it.name] or {}).get("cpu_features") for it in cluster.agents]
            return all(features) and features[0] != features[1]

        wait_until(has_new_report, "the agents' heartbeats")
        for agent in newer_hosts:
            cluster.run_command("host", "cordon", agent.name)
        command = ["env", *variables, *build_evaluating_command()]
        address = create_tcp_service(cluster, "server", command)
        for agent in newer_hosts:
            cluster.run_command("host", "uncordon", agent.name)
        with EvaluatingClient(address) as client:
            assert cluster.get_holder("server")["host"] == old.name
            yield cluster, client
            assert client.evaluate("1 + 1") == 2


def wait_for_refusal_by_scheduler(cluster: Cluster, host: str, cause: str) -> None:
    """Until the scheduler has the image's requirements, the target must refuse."""

    def is_refused_by_scheduler() -> bool:
        move = cluster.run_json("move", "server", f"--to={host}", check=False)
        assert cause in (move["reason"] or ""), move
        return bool(move["attempt_count"] == 0)

    wait_until(is_refused_by_scheduler, "the image's requirements")


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount over /proc needs root")
def test_image_needs_the_features_of_every_host_that_it_has_run_on(tmp_path: Path) -> None:
    """The server may have run `cpuid` on the newer host, which no system call shows."""
    with run_server_on_older_cpu(tmp_path, "popcnt") as (cluster, _):
        old, *newer_hosts = cluster.agents
        for agent in newer_hosts:
            cluster.run_command("move", "server", f"--to={agent.name}")
            wait_for_refusal_by_scheduler(cluster, old.name, "lacks the CPU features popcnt")


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount over /proc needs root")
@pytest.mark.parametrize("is_bound_now", [False, True])
def test_image_from_a_cpu_without_xsavec_gains_no_registers(
    tmp_path: Path, is_bound_now: bool
) -> None:
    variables = ["LD_BIND_NOW=1"] if is_bound_now else []
    with run_server_on_older_cpu(tmp_path, "xsavec|avx", *variables) as (cluster, _):
        newer_host = cluster.agents[1].name
        if is_bound_now:
            cluster.run_command("move", "server", f"--to={newer_host}")
        else:
            wait_for_refusal_by_scheduler(cluster, newer_host, "has the registers of avx,")
