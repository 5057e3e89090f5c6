"""Clients and operator commands that the scripts of this directory share."""

import contextlib
import os
import subprocess

from support import SPLICE_BINARY

BASE_PORT = int(os.environ.get("SPLICE_BASE_PORT", "15600"))


def get_service(cluster, name):
    return cluster.run_command("service", "get", name)


def is_protected(cluster, name):
    return [it["state"] for it in get_service(cluster, name).get("replicas", [])] == ["in_sync"]


def shut_down_host(cluster, host, timeout_s):
    """Run the command of the unit splice-agent-shutdown, and return its status and last line."""
    command = [*cluster.nodes[host]["command"], "--stop-instances", f"--timeout-s={timeout_s}"]
    result = subprocess.run(command, capture_output=True, text=True)
    return result.returncode, (result.stderr.strip().splitlines() or [""])[-1]


def send_signals(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def wrap_in_sidecar(*command):
    return [SPLICE_BINARY, "sidecar", "--", *map(str, command)]
