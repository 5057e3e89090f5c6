"""A host's shutdown retries a move for minutes although its refusal can never end.

An unmodified server has appended to a log outside its working directory. That refusal "lasts until the server
restarts", so no retry can succeed, and the shutdown ends with a forced move anyway. The shipped unit's
`--stop-instances --timeout-s 600` must return within 100 s. In the control case the server has not written the log.
"""

import subprocess
import sys
import time

from harness import BASE_PORT, BINARY, Cluster
from known_support import (
    COUNTER_SERVER_SOURCE,
    LineClient,
    build_forward_command,
    create_service,
    report_failures,
    write_file,
)

MAX_DURATION_S = 100


def measure_shutdown(writes_log):
    """Return the duration of the shutdown in seconds, or None if it exceeds MAX_DURATION_S."""
    with Cluster("--control-nodes=1", "--gateways=1", "--hosts=2") as cluster:
        log_file = write_file(cluster.root, "server.log", "")
        source = (
            f"open({str(log_file)!r}, 'a').write('started')\n" * writes_log + COUNTER_SERVER_SOURCE
        )
        command = build_forward_command(
            [sys.executable, write_file(cluster.root, "counter.py", source)]
        )
        assert (
            LineClient(
                create_service(cluster, "counter", BASE_PORT, command, "--host=host-1")
            ).send_request()
            == "1"
        )
        config_option, start_time = (
            f"--config={cluster.nodes['host-1']['config_file']}",
            time.monotonic(),
        )
        shutdown = cluster.start_process(
            [BINARY, "agent", config_option, "--stop-instances", "--timeout-s=600"], "shutdown"
        )
        try:
            shutdown.wait(MAX_DURATION_S)
        except subprocess.TimeoutExpired:
            print(cluster.get_json("service", "get", "counter").get("move_refusal"))
            return None
        return time.monotonic() - start_time


duration_s = measure_shutdown(writes_log=False)
assert duration_s, "control case: the shutdown did not return"
print(f"control case: the shutdown takes {duration_s:.1f} s")
duration_s = measure_shutdown(writes_log=True)
print(f"with the refusal: duration_s={duration_s}")
report_failures(
    []
    if duration_s
    else [f"after {MAX_DURATION_S} s, the shutdown still retries a move whose refusal cannot end"]
)
