"""No API response, and no dashboard, may show the value of an environment variable.

A service fails with an error that quotes its DATABASE_URL. If that happens in a crash, the value is
masked. It must be masked too if it happens in `restore`, whose error becomes the move's reason.
"""

import json
import sys

from control_support import ApiClient, issue_key
from harness import BASE_PORT, BINARY, Cluster, report_result, wait_until

PASSWORD = "correct-horse-battery"
SOURCE = """
import os
from splice_sdk import Service, run

def connect_database(step):
    if os.environ["FAILING_STEP"] == step:
        raise ConnectionError("cannot connect to " + os.environ["DATABASE_URL"])

class Room(Service):
    def snapshot(self): return b""
    def restore(self, snapshot): connect_database("restore")

connect_database("start")
run(Room)
"""
PATHS = [
    "/v1/services",
    "/v1/moves",
    "/v1/operations",
    "/v1/status",
    "/v1/audit",
    "/dashboard/overview",
]

with Cluster("--control-nodes", "1", "--gateways", "1") as cluster:
    (cluster.root / "room.py").write_text(SOURCE)
    operator, viewer = (
        ApiClient(cluster),
        ApiClient(cluster, key_directory=issue_key(cluster, "viewer/bob")),
    )

    def create_room(failing_step, port):
        definition = {
            "name": failing_step,
            "listen": [f"tcp://0.0.0.0:{port}"],
            "command": [BINARY, "sidecar", "--", sys.executable, str(cluster.root / "room.py")],
            "environment": {
                "FAILING_STEP": failing_step,
                "DATABASE_URL": f"postgres://game:{PASSWORD}@db/rooms",
            },
        }
        assert operator.call("POST", "/v1/services", definition)[0] == 200

    def list_leaking_paths(client):
        return [path for path in PATHS if PASSWORD in json.dumps(client.call("GET", path)[1])]

    create_room("start", BASE_PORT)
    assert wait_until(
        lambda: (
            "cannot connect"
            in (operator.call("GET", "/v1/services/start")[1]["last_failure"] or "")
        )
    )
    assert list_leaking_paths(operator) == list_leaking_paths(viewer) == []
    print("control case: the same error in a crash is masked")
    create_room("restore", BASE_PORT + 1)
    assert operator.call("GET", "/v1/services/restore?wait_ms=20000")[1]["holder"]
    cluster.run_command("reshuffle", "--service", "restore", check=False)
    paths = list_leaking_paths(viewer)
report_result(
    paths == [], f"expected the password in no response to a viewer; observed it in {paths}"
)
