"""`--stop-instances` exits with 0 if a replicated service fails over without loss.

No new process can start, so the service cannot move.
"""

import subprocess

from harness import BASE_PORT, BINARY, Cluster, count_failures, report_result

with Cluster("--control-nodes=1", "--gateways=1", "--hosts=2") as cluster:
    fault_file = cluster.root / "fault"
    script = f"[ ! -e {fault_file} ] && exec {BINARY} example ledger"
    options = [f"--listen=tcp://0.0.0.0:{BASE_PORT}", "--host=host-1", "--replicas=1"]
    cluster.run_command("service", "create", "game", *options, "--", "/bin/sh", "-c", script)
    clients = [cluster.connect_client(BASE_PORT)]
    assert count_failures(clients) == 0
    fault_file.touch()
    status = subprocess.run([*cluster.nodes["host-1"]["command"], "--stop-instances"]).returncode
    is_reset = count_failures(clients) > 0
report_result(is_reset or status == 0, f"expected status 0; observed {is_reset=} {status=}")
