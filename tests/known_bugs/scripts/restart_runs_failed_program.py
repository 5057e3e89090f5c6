"""Only a rollout deploys a failed build again.

A program is overwritten, and its canary dies in its trial. Then another service of that program crashes.
"""

import os
import signal
from pathlib import Path

from harness import BASE_PORT, BINARY, Cluster, report_result, wait_until

NAMES = ["first", "second"]
OPTIONS = ["--control-nodes=1", "--gateways=1", "--hosts=2"]

with Cluster(*OPTIONS, "--set=control.scheduler.min_healthy_ms=600000") as cluster:
    program = cluster.root / "room"

    def install_build(build):
        program.write_text(f"#!/bin/sh\nBUILD={build} exec {BINARY} example ledger\n")
        program.chmod(0o755)

    def get_service(name):
        return cluster.get_json("service", "get", name)

    def get_pid(name):
        return (get_service(name).get("holder") or {}).get("pid")

    def restart_by_kill(name):
        pid = wait_until(lambda: get_pid(name), 60)
        os.kill(pid, signal.SIGKILL)
        return wait_until(lambda: (new_pid := get_pid(name)) != pid and new_pid, 60)

    install_build("tried")
    for port, name in enumerate(NAMES, BASE_PORT):
        listen = f"--listen=tcp://0.0.0.0:{port}"
        cluster.run_command("service", "create", name, listen, "--", program)
    install_build("failed")
    cluster.run_command("rollout", "start", "--no-wait")
    canary = wait_until(
        lambda: next((it for it in NAMES if get_service(it)["is_on_trial"]), None), 60
    )
    restart_by_kill(canary)
    [other] = set(NAMES) - {canary}
    refusal = cluster.run_command("move", other, check=False).stderr
    assert "has failed a trial" in refusal, refusal
    pid = restart_by_kill(other)
    is_deployed = bool(pid) and b"BUILD=failed" in Path(f"/proc/{pid}/environ").read_bytes()
report_result(not is_deployed, f"expected no failed build; observed is_deployed={is_deployed}")
