"""`service restart` stops a healthy holder before its replica has restored, and loses the state.

The program is replaced in place by a build that cannot restore the state, and the replica is rebuilt
from it. replicas.md promises that a failed `restore` leaves the holder in place. In the control case
the new build can restore the state.
"""

import signal
import sys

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


def run_case(cluster, name, port, restore_expression):
    """Return the symptom, or None."""
    command = write_program(cluster, name, SOURCE)
    cluster.create_service(name, f"--listen=tcp://0.0.0.0:{port}", "--replicas=1", command=command)
    client, old_pid = (
        LineClient(cluster, port),
        wait_for_replica(cluster, name)["replicas"][0]["pid"],
    )
    assert client.send_request() == "1"
    write_program(cluster, name, SOURCE.replace("int(snapshot)", restore_expression))
    send_signals([old_pid], signal.SIGKILL)
    list_pids = lambda: [it.get("pid") for it in get_service(cluster, name).get("replicas") or []]
    assert wait_until(lambda: old_pid not in list_pids(), 20)
    # A fix may withhold that replica, and refuse the restart.
    wait_until(lambda: is_protected(cluster, name), 10)
    status, _ = run_operator(cluster, "service", "restart", name)
    if (reply := client.send_request()) == "2":
        return None
    return f"exited with {status}: generation {get_service(cluster, name)['generation']}, and the client got {reply}"


with run_dev_cluster("--gateways=1", "--control-nodes=1") as cluster:
    control_symptom = run_case(cluster, "control", BASE_PORT, "int(snapshot.split()[0])")
    assert not control_symptom, f"the control case failed: {control_symptom}"
    print("control case: the restart fails over to a replica that can restore")
    if symptom := run_case(cluster, "trigger", BASE_PORT + 1, "int(snapshot.split()[1])"):
        sys.exit(f"FAIL: the restart of a healthy holder with a replica in sync {symptom}")
print("PASS")
