"""A shutdown moves a replicated program that waits for a lock of its host, to a healthy third host.

`restore` fails on the replica's host, which gets the first target. The control case takes no lock.
"""

import subprocess
import sys
import time
from pathlib import Path

from harness import BASE_PORT, BINARY, Cluster, report_result
from libraries_support import LineClient

SOURCE = """
import fcntl, os, re, sys
from splice_sdk import Service, run
directory, host = sys.argv[1], re.search(r"host-\\d", os.getcwd())[0]
lock_file = open(f"{directory}/{host}.lock", "w")
if sys.argv[2] == "True":
    fcntl.flock(lock_file, fcntl.LOCK_EX)
class Counter(Service):
    count = 0
    def snapshot(self): return str(self.count).encode()
    def restore(self, snapshot):
        if os.path.exists(f"{directory}/{host}.fault"):
            raise OSError("this host cannot reach the database")
        self.count = int(snapshot)
    def handle_data(self, stream, data):
        self.count += 1
        self.context.send(stream, b"%d\\n" % self.count)
run(Counter)
"""


def is_client_kept(has_lock):
    with Cluster("--control-nodes=1", "--gateways=1", "--hosts=3") as cluster:
        program = cluster.root / "counter.py"
        program.write_text(SOURCE)
        environment = f"--env=PYTHONPATH={Path.cwd() / 'sdk/python/src'}"
        options = [f"--listen=tcp://0.0.0.0:{BASE_PORT}", "--host=host-1", "--replicas=1"]
        command = [BINARY, "sidecar", "--", sys.executable, "-B", program, cluster.root, has_lock]
        cluster.run_command("service", "create", "game", *options, environment, "--", *command)
        replica_host = cluster.get_json("service", "get", "game")["replicas"][0]["host"]
        [third_host] = {"host-2", "host-3"} - {replica_host}
        # This load makes the replica's host the first target's.
        cluster.create_ledger("other", BASE_PORT + 1, f"--host={third_host}")
        client = LineClient((cluster.nodes["gateway-1"]["public_ip"], BASE_PORT))
        client.connection.settimeout(30)
        assert client.send_request("add") == "1"
        (cluster.root / f"{replica_host}.fault").touch()
        time.sleep(2)
        subprocess.run([*cluster.nodes["host-1"]["command"], "--stop-instances"])
        reply = client.send_request("add")
        generation = cluster.get_json("service", "get", "game")["generation"]
        print(f"{has_lock=} {reply=} {generation=}", cluster.run_command("moves", "list").stdout)
        return reply == "2"


assert is_client_kept(has_lock=False), "control case"
is_reset = not is_client_kept(has_lock=True)
report_result(not is_reset, f"expected a move; observed {is_reset=}")
