"""Helpers for the scripts of gateway evacuations and upgrades."""

import contextlib
import ctypes
import os
import signal
import subprocess
import sys
from pathlib import Path

from support import CLONE_NEWNET, SPLICE_BINARY, is_running, run_lab, wait_until

BASE_PORT = int(os.environ.get("SPLICE_BASE_PORT", 16800))
SHARED_IP = "198.19.0.7"
SHARED_NETWORK = "198.19.0.0/16"
# From linux/if_tun.h.
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


@contextlib.contextmanager
def run_evacuation_lab(*options):
    """Run a lab with network helpers, and return to the original namespace afterwards."""
    options = ("--evacuation", "--control-nodes=1", "--set=gateway.worker_count=2", *options)
    with open("/proc/thread-self/ns/net") as original:
        try:
            with run_lab(*options) as lab:
                assert wait_until(lambda: are_gateways_ready(lab), 20), "no gateway heartbeats"
                yield lab
        finally:
            set_namespace(original)


def are_gateways_ready(lab):
    def is_ready(entry):
        addressing = (entry["load"] or {}).get("addressing") or {}
        is_announced = addressing.get("route_state") == "announced"
        return entry["load"] and (not addressing.get("shared_networks") or is_announced)

    return all(map(is_ready, lab.run_command("gateway", "list")))


def set_namespace(file):
    if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "setns failed")


def get_namespace(lab, member):
    return lab.manifest["lab"]["operator_namespace"].removesuffix("operator") + member


def run_in_member(lab, member, command):
    """Run the shell `command` in the network namespace of `member`, and return its output."""
    arguments = ["ip", "netns", "exec", get_namespace(lab, member), "sh", "-ec", command]
    result = subprocess.run(arguments, capture_output=True, text=True)
    assert result.returncode == 0, f"{command!r} failed: {result.stderr}"
    return result.stdout


def set_next_hops(lab, *gateway_names):
    """Make the router send the shared network to `gateway_names`."""
    ips = [lab.nodes[name]["public_ip"].replace("198.20.", "198.18.") for name in gateway_names]
    hops = " ".join(f"nexthop via {ip}" for ip in ips)
    run_in_member(lab, "router", f"ip route replace {SHARED_NETWORK} {hops}")


def run_operator_command(lab, *arguments, timeout_s=60):
    """Return the exit status and the output of a `splice` command."""
    options = [f"--timeout={timeout_s}", "--config", lab.manifest["operator_config"]]
    result = subprocess.run([SPLICE_BINARY, *options, *arguments], capture_output=True, text=True)
    return result.returncode, " ".join((result.stdout + result.stderr).split())


def evacuate_gateway(lab, source, target, timeout_s=60):
    return run_operator_command(
        lab, "gateway", "evacuate", source, f"--to={target}", timeout_s=timeout_s
    )


def upgrade_gateway(lab, name):
    """Start a successor of gateway `name`, and wait for its commit."""
    node = lab.nodes[name]
    with open(node["log_file"], "ab") as log:
        process = subprocess.Popen(
            [*node["command"], "--upgrade"], stdout=subprocess.PIPE, stderr=log
        )
    lab.processes.append(process)
    line = process.stdout.readline().decode()
    assert line.startswith("took over"), (
        f"the upgrade of {name} failed: {read_log(lab, name)[-600:]}"
    )
    node["pid"] = process.pid


def restart_helper(lab, name):
    """Restart the network helper of gateway `name`, as `systemctl restart` does."""
    node = lab.nodes[name]
    log_file = Path(node["log_file"]).with_name("network-helper.log")
    start_count = log_file.read_text().count("is ready")
    os.kill(node["helper_pid"], signal.SIGTERM)
    assert wait_until(lambda: not is_running(node["helper_pid"]), 10, 0.01), "the helper still runs"
    with open(log_file, "ab") as log:
        lab.processes.append(subprocess.Popen([*node["command"], "--network-helper"], stderr=log))
    node["helper_pid"] = lab.processes[-1].pid
    assert wait_until(lambda: log_file.read_text().count("is ready") > start_count, 10, 0.01)


def read_log(lab, name):
    return Path(lab.nodes[name]["log_file"]).read_text()


def build_python_service(source):
    return [SPLICE_BINARY, "sidecar", "--", sys.executable, "-c", source]
