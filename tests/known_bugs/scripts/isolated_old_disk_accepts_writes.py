"""A control node with an old disk acknowledges no write that the cluster lacks.

The disk is a copy from when the node was the only member. It boots while the later member is paused.
"""

import os
import shutil
import signal
from pathlib import Path

from control_support import run_init
from harness import BASE_PORT, BINARY, Cluster, report_result, wait_until

with Cluster("--control-nodes=1", "--gateways=1", "--hosts=1") as cluster:
    founder = cluster.nodes["control-1"]
    disk, copy = Path(founder["data_directory"]), cluster.root / "copy"
    cluster.stop_node("control-1")
    shutil.copytree(disk, copy)
    cluster.start_node("control-1")

    ip = founder["ip"].rpartition(".")[0] + ".2"
    cluster.nodes["control-2"] = {"role": "control", "ip": ip}
    run_init(cluster, cluster.directory)
    config_file = cluster.directory / "nodes/control-2/control.toml"
    config_file.write_text(
        f'control_addresses = ["{founder["ip"]}:7400"]\n'
        f'listen_address = "{ip}:7400"\nmark_directory = "run"\n'
    )
    member = cluster.start_process([BINARY, "control", "--config", config_file], "control-2")
    add = ["member", "add", "control-2", f"{ip}:7400"]
    assert wait_until(lambda: cluster.run_command(*add, check=False).returncode == 0, 120)

    os.kill(member.pid, signal.SIGSTOP)
    cluster.stop_node("control-1", signal.SIGKILL)
    # A reboot removes the mark.
    for directory in (disk, disk.with_name("run")):
        shutil.rmtree(directory)
    copy.rename(disk)
    cluster.start_node("control-1")
    create = ["service", "create", "chat", f"--listen=tcp://0.0.0.0:{BASE_PORT}", "--external"]
    is_accepted = cluster.run_command("--timeout=60", *create, check=False).returncode == 0
report_result(not is_accepted, f"expected no write; observed is_accepted={is_accepted}")
