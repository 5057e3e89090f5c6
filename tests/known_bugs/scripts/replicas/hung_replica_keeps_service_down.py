"""A replica whose program hangs stays `in_sync`, and the holder's exit then leaves the service down.

The program behind the replica's sidecar is paused 15 s before the holder is killed. Splice must
replace that replica in time, as it does in the control case, which pauses its sidecar too.
"""

import signal
import sys
import time

from replica_support import *
from support import run_dev_cluster, wait_until

SOURCE = """
import splice_sdk

class Counter(splice_sdk.Service):
    count = 0
    def snapshot(self): return b"%d" % self.count
    def restore(self, snapshot): self.count = int(snapshot)

    def handle_data(self, stream, data):
        self.count += 1
        self.context.send(stream, b"%d\\n" % self.count)

splice_sdk.run(Counter)
"""


def run_case(cluster, name, port, should_pause_sidecar):
    """Return the symptom, or None."""
    command = write_program(cluster, name, SOURCE)
    cluster.create_service(name, f"--listen=tcp://0.0.0.0:{port}", "--replicas=1", command=command)
    client, sidecar_pid = (
        LineClient(cluster, port),
        wait_for_replica(cluster, name)["replicas"][0]["pid"],
    )
    send_signals(
        list_child_pids(sidecar_pid) + [sidecar_pid] * should_pause_sidecar, signal.SIGSTOP
    )
    for count in range(1, 16):
        assert client.send_request() == str(count)
        time.sleep(1)
    send_signals([wait_for_replica(cluster, name)["holder"]["pid"]], signal.SIGKILL)
    if (reply := client.send_request(timeout_s=90)) == "16":
        return None
    wait_until(lambda: not get_service(cluster, name).get("waiting_for"), 30, 1)
    service = get_service(cluster, name)
    return f"the client got {reply}; 30 s later, generation {service['generation']} waits for {service.get('waiting_for')}"


with run_dev_cluster("--gateways=1", "--control-nodes=1") as cluster:
    control_symptom = run_case(cluster, "control", BASE_PORT, True)
    assert not control_symptom, f"the control case failed: {control_symptom}"
    print(
        "control case: a replica whose sidecar is paused too is replaced, and the kill is a failover"
    )
    if symptom := run_case(cluster, "trigger", BASE_PORT + 1, False):
        sys.exit(
            f"FAIL: the replica was in sync 15 s after its program hung, and after the holder's kill {symptom}"
        )
print("PASS")
