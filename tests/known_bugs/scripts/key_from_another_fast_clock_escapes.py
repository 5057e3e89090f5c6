"""A revocation of a name covers every key that was issued to it before.

The key is issued while control is down, on a machine whose clock is 30 minutes fast. Another machine revokes the name.
In the control case both clocks are correct.
"""

import signal
import subprocess
from pathlib import Path

from harness import BINARY, Cluster, report_result

LIBRARY = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))


def is_refused_after_revocation(cluster, name, clock_offset):
    clock = ["env", f"LD_PRELOAD={LIBRARY}", f"FAKETIME={clock_offset}", "DONT_FAKE_MONOTONIC=1"]
    issue = [BINARY, "key", "issue", f"viewer/{name}", f"--directory={cluster.directory}"]
    cluster.stop_node("control-1", signal.SIGKILL)
    subprocess.run([*clock, *issue], check=True, capture_output=True)
    cluster.start_node("control-1")
    assert cluster.wait_for_node("control-1", 60)
    cluster.run_command("key", "revoke", f"viewer/{name}")
    config_file = cluster.directory / f"users/viewer-{name}/operator.toml"
    command = [BINARY, f"--config={config_file}", "--timeout=60", "service", "list"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0 or "is revoked" in result.stderr, result.stderr
    return result.returncode != 0


with Cluster("--control-nodes=1", "--gateways=1", "--hosts=1") as cluster:
    assert is_refused_after_revocation(cluster, "alice", "+0"), "control case: the key works"
    is_refused = is_refused_after_revocation(cluster, "bob", "+30m")
report_result(is_refused, f"expected a refusal of the key; observed is_refused={is_refused}")
