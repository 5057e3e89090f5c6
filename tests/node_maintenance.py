"""Reloads and restarts the nodes of a cluster, and rotates its certificate authority."""

import os
import re
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

from cluster import Cluster, Node, is_process_running, run_splice, wait_until

OUTCOME_PATTERN = re.compile("(?:reloaded the|keeping the previous) configuration.*")


def reload_node(node: Node) -> str:
    """Send SIGHUP, and return what the node logs about it."""

    def list_outcomes() -> list[str]:
        return OUTCOME_PATTERN.findall(Path(node.log_file).read_text())

    count = len(list_outcomes())
    os.kill(node.pid, signal.SIGHUP)
    return wait_until(lambda: list_outcomes()[count:], f"the reload of {node.name}")[0]


def set_key(config_file: str, key: str, value: object) -> None:
    lines = Path(config_file).read_text().splitlines(keepends=True)
    other_lines = [line for line in lines if not line.startswith(f"{key} =")]
    Path(config_file).write_text(f"{key} = {value!r}\n{''.join(other_lines)}")


def rotate_authority(cluster: Cluster, after_switch: Callable[[], None] = lambda: None) -> None:
    """Follow the procedure of docs/reload.md. `after_switch` runs while certificates renew."""

    def run_step(step: str, nodes: list[Node]) -> None:
        run_splice("rotate-ca", step, f"--directory={cluster.directory}")
        for node in nodes:
            assert reload_node(node).startswith("reloaded")

    run_step("trust", cluster.nodes)
    run_step("switch", cluster.control_nodes)
    after_switch()
    last_use_time = time.monotonic()

    def is_old_issuer_unused() -> bool:
        nonlocal last_use_time
        name = "splice_control_old_issuer_connections"
        if any(node.read_metrics()[name] for node in cluster.control_nodes):
            last_use_time = time.monotonic()
        return time.monotonic() - last_use_time > 3

    wait_until(is_old_issuer_unused, "every renewal", 120)
    run_step("finish", cluster.nodes)


def restart_node(cluster: Cluster, node: Node, should_erase_disk: bool = False) -> None:
    os.kill(node.pid, signal.SIGTERM)
    wait_until(lambda: not is_process_running(node.pid), f"{node.name} to exit")
    if should_erase_disk:
        shutil.rmtree(node.data_directory)
    cluster.restart_node(node)
    wait_until(node.is_ready, f"{node.name} to be ready")
