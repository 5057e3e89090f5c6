"""`host evacuate` exits with 0 while a finished match on that host still has its result to deliver.

The host is powered off after the command's success, and the client starts to read 5 s after the finish,
well within its 60 s. In the control case the match closes the stream instead of finishing.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from replica_support import *
from support import run_dev_cluster

RESULT_BYTES = 4_000_000
SOURCE = f"""
import splice_sdk

class Match(splice_sdk.Service):
    def snapshot(self): return b""
    def restore(self, snapshot): pass

    def handle_data(self, stream, data):
        self.context.send(stream, b"x" * {RESULT_BYTES})
        if data.startswith(b"finish"):
            self.context.finish_service()
        else:
            self.context.close(stream)

splice_sdk.run(Match)
"""


def read_result(client):
    time.sleep(5)
    byte_count = 0
    client.socket.settimeout(30)
    try:
        while data := client.socket.recv(1 << 20):
            byte_count += len(data)
    except OSError as error:
        return byte_count, type(error).__name__
    return byte_count, "FIN"


def run_case(request):
    """Return the symptom, or None."""
    with (
        run_dev_cluster("--gateways=1", "--control-nodes=1") as cluster,
        ThreadPoolExecutor() as executor,
    ):
        command = write_program(cluster, "match", SOURCE)
        cluster.create_service("match", f"--listen=tcp://0.0.0.0:{BASE_PORT}", command=command)
        holder, client = cluster.get_holder("match"), LineClient(cluster, BASE_PORT)
        client.send_line(request)
        result = executor.submit(read_result, client)
        time.sleep(1)
        status, output = run_operator(cluster, "host", "evacuate", holder["host"])
        if status == 0:
            cluster.stop_node(holder["host"])
            send_signals([holder["pid"]], signal.SIGKILL)
        if result.result() == (RESULT_BYTES, "FIN"):
            return None
        return f"the evacuation printed {output!r}, and the client got {result.result()} of {RESULT_BYTES} bytes"


control_symptom = run_case("close")
assert not control_symptom, f"the control case failed: {control_symptom}"
print("control case: the output of a running service survives the evacuation and the power-off")
if symptom := run_case("finish"):
    sys.exit(f"FAIL: {symptom}")
print("PASS")
