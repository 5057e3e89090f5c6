"""`splice bench capacity`."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from cluster import COMMAND_TIMEOUT_S, SPLICE_BINARY

pytestmark = pytest.mark.exclusive

WORKLOAD = """
[profile.echo]
protocols = { tls = 0.5, quic = 0.5 }
flows = [{ kind = "echo", arrival = "periodic", per_s = 10, bytes = 64 }]
[small]
ramp_s = 1
duration_s = 3
drain_s = 2
gateways = 4
hosts = 2
control_nodes = 1
services = 2
connections = 40
probe_share = 0.1
probe_interval_ms = 20
groups = [{ name = "all", profile = "echo", services = 2, connections = 40 }]
moves = [{ at_s = 0.5, select = "all", deadline_s = 10 }]
"""


def test_unreachable_stall_limit_fails_after_a_run_on_dedicated_cores(tmp_path: Path) -> None:
    workload_file, wrapper, log_file = (tmp_path / name for name in ["echo.toml", "node", "log"])
    workload_file.write_text(WORKLOAD)
    print_cores = "import os; print(*os.sched_getaffinity(0))"
    wrapper.write_text(
        f"#!/bin/sh\necho $1 $(python3 -c '{print_cores}') >>{log_file}\n"
        f'exec "{SPLICE_BINARY}" "$@"\n'
    )
    wrapper.chmod(0o755)
    options = ["--gateway-cores=1", "--max-stall-ms=0.001", "--max-runs=1", "--json"]

    result = subprocess.run(
        [SPLICE_BINARY, "bench", "capacity", workload_file, f"--node-binary={wrapper}", *options],
        env={**os.environ, "TMPDIR": str(tmp_path)},
        capture_output=True,
        text=True,
        timeout=COMMAND_TIMEOUT_S,
        check=False,
    )

    assert result.returncode == 1
    assert "no multiple passed" in result.stderr
    report = json.loads(result.stdout)
    assert report["connections_per_gateway_core"] == 0
    assert report["limited_by"] in {"stall", "generator"}
    [step] = report["steps"]
    assert step["connections_per_gateway_core"] == 10
    assert step["messages_per_gateway_core"] > 0
    rows = [line.split() for line in log_file.read_text().splitlines()]
    [[gateway_core]] = [cores for role, *cores in rows if role == "gateway"]
    assert all(gateway_core not in cores for role, *cores in rows if role != "gateway")
