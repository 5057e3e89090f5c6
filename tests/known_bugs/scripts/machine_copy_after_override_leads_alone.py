"""A copy of a control machine from between an override and the regrowth must not lead alone.

The control case restores the same disk, but keeps the current growth record.
"""

import shutil
from pathlib import Path

from support import report_result, run_dev_cluster

from cluster import run_splice, wait_until

with run_dev_cluster("--gateways=1", "--hosts=1") as cluster:
    survivor, *others = cluster.control_nodes
    directory, copy = Path(survivor.config_file).parent, cluster.directory / "copy"

    def is_write_acknowledged(*restored_files):
        shutil.rmtree(survivor.data_directory)
        shutil.copytree(copy / "data", survivor.data_directory)
        for name in restored_files:
            shutil.copy(copy / name, directory)
        # A reboot removes the high-water mark.
        for mark in (directory / "run").iterdir():
            mark.unlink()
        cluster.restart_node(survivor)
        result = cluster.run_command("host", "cordon", "host-1", "--timeout=10", check=False)
        survivor.kill()
        return result.returncode == 0

    for node in cluster.control_nodes:
        node.kill()
    run_splice("control", f"--config={survivor.config_file}", "--force-new-cluster")
    shutil.copytree(directory, copy, ignore=shutil.ignore_patterns("run"))
    cluster.restart_node(survivor)
    for node in others:
        shutil.rmtree(node.data_directory)
        cluster.restart_node(node)
        add = ["member", "add", node.name, f"{node.ip}:7400"]
        wait_until(
            lambda add=add: not cluster.run_command(*add, check=False).returncode, "a member"
        )
    for node in cluster.control_nodes:
        node.kill()
    assert not is_write_acknowledged(), "the control case has led alone"
    has_led = is_write_acknowledged("growth.json")
report_result(not has_led, f"expected no write without a quorum; observed {has_led=}")
