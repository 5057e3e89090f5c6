"""A shutdown moves a program that needs 12 s to start, although its first target hangs.

Two other hosts are idle, and the next start would succeed.
"""

import subprocess

from harness import BASE_PORT, BINARY, Cluster, count_failures, report_result

with Cluster("--control-nodes=1", "--gateways=1", "--hosts=3") as cluster:
    fault_file = cluster.root / "fault"
    script = f"rm {fault_file} 2>/dev/null && sleep 100; sleep 12; exec {BINARY} example ledger"
    options = [f"--listen=tcp://0.0.0.0:{BASE_PORT}", "--host=host-1"]
    cluster.run_command("service", "create", "game", *options, "--", "/bin/sh", "-c", script)
    clients = [cluster.connect_client(BASE_PORT)]
    assert count_failures(clients) == 0
    fault_file.touch()
    subprocess.run([*cluster.nodes["host-1"]["command"], "--stop-instances"])
    is_reset = count_failures(clients) > 0
report_result(not is_reset, f"expected a move; observed {is_reset=}")
