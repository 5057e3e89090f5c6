"""A shutdown moves a service whose target is ready within the termination timeout of 25 s.

The holder started at once. A start on another host takes 20 s, as with a cold cache. The only
other host has no room for a spare target.
"""

import subprocess

from harness import BASE_PORT, BINARY, Cluster, count_failures, report_result

setting = "--set=agent.max_instances=1"
with Cluster("--control-nodes=1", "--gateways=1", "--hosts=2", setting) as cluster:
    fault_file = cluster.root / "fault"
    script = f"[ -e {fault_file} ] && sleep 20; exec {BINARY} example ledger"
    options = [f"--listen=tcp://0.0.0.0:{BASE_PORT}", "--host=host-1"]
    cluster.run_command("service", "create", "game", *options, "--", "/bin/sh", "-c", script)
    clients = [cluster.connect_client(BASE_PORT)]
    assert count_failures(clients) == 0
    fault_file.touch()
    subprocess.run([*cluster.nodes["host-1"]["command"], "--stop-instances"])
    is_reset = count_failures(clients) > 0
report_result(not is_reset, f"expected a move; observed {is_reset=}")
