"""A gateway with an empty data directory is expected to register when the registered process is dead.

Each case replaces the gateway twice: SIGKILL, empty `data_directory`, start. The control case waits
IDLE_DELAY_S between the first replacement's registration and the second SIGKILL. The trigger waits
only until control has a heartbeat.
"""

import contextlib
import json
import os
import select
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from dev_cluster import start_cluster

IDLE_DELAY_S = 5  # Exceeds the default node_timeout_ms of 3000.
HEARTBEAT_DELAY_S = 1  # Two heartbeat intervals.
REGISTRATION_TIMEOUT_S = 30
REGISTERED = "registered"


class Gateway:
    def __init__(self, node, exit_stack):
        self.node, self.exit_stack, self.pid = node, exit_stack, node["pid"]
        self.start_count = 0

    def kill_process(self):
        """Sends SIGKILL to the current process, and waits until all its threads have exited."""
        descriptor = os.pidfd_open(self.pid)
        signal.pidfd_send_signal(descriptor, signal.SIGKILL)
        assert select.select([descriptor], [], [], 10)[0], f"pid {self.pid} runs 10 s after SIGKILL"
        os.close(descriptor)

    def start_process(self, command):
        """Returns the pid, REGISTERED or the process's last log line, and the duration in seconds."""
        self.start_count += 1
        log_path = Path(f"{self.node['log_file']}.{self.start_count}")
        started_at = time.monotonic()
        with log_path.open("wb") as log_file:
            process = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        self.exit_stack.callback(process.wait)
        self.exit_stack.callback(process.kill)
        while (duration_s := time.monotonic() - started_at) < REGISTRATION_TIMEOUT_S:
            if "registered the gateway" in log_path.read_text():
                return process.pid, REGISTERED, duration_s
            if process.poll() is not None:
                return process.pid, log_path.read_text().splitlines()[-1], duration_s
            time.sleep(0.02)
        return process.pid, "no registration", duration_s

    def replace_process(self):
        """Restarts the gateway with an empty data directory. Returns the outcome and its duration."""
        self.kill_process()
        for path in Path(self.node["data_directory"]).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        self.pid, outcome, duration_s = self.start_process(self.node["command"])
        return outcome, duration_s

    def replace_twice(self, delay_s):
        outcome, _ = self.replace_process()
        assert outcome == REGISTERED, (
            f"first replacement: expected {REGISTERED!r}, observed {outcome!r}"
        )
        time.sleep(delay_s)
        return self.replace_process()


with start_cluster() as cluster, contextlib.ExitStack() as exit_stack:
    nodes = json.loads((cluster.directory / "cluster/cluster.json").read_text())["nodes"]
    control_gateway, trigger_gateway = (
        Gateway(it, exit_stack) for it in nodes if it.get("public_ip")
    )
    control, control_duration_s = control_gateway.replace_twice(IDLE_DELAY_S)
    assert control == REGISTERED, f"control case: expected {REGISTERED!r}, observed {control!r}"
    print(f"control case: {control} after {control_duration_s:.2f} s")
    observed, duration_s = trigger_gateway.replace_twice(HEARTBEAT_DELAY_S)
print(
    f"gateway started {HEARTBEAT_DELAY_S} s after its dead predecessor registered: "
    f"expected {REGISTERED!r}, observed {observed!r} after {duration_s:.2f} s"
)
sys.exit(observed != REGISTERED)
