"""A disaster restore adopts a service from after the backup without its `--outbound` list, which the gateways know.

Its next database connection is direct, and the service can no longer move.
"""

import subprocess

from operator_support import (
    BASE_PORT,
    Cluster,
    EchoDestination,
    enter_private_network,
    report_result,
)

DATABASE_IP, DATABASE_PORT = "192.0.2.9", BASE_PORT + 9


def reconnect_and_move(cluster, name, port):
    client = cluster.connect_client(port)
    assert client.send_request(f"dial {DATABASE_IP} {DATABASE_PORT}").endswith("ok")
    result = cluster.run_command("--timeout=40", "move", name, check=False)
    return result.returncode == 0 and client.send_request("relay").endswith(
        "ok"
    ), result.text.splitlines()[-1]


enter_private_network()
subprocess.run(["ip", "address", "add", f"{DATABASE_IP}/32", "dev", "lo"], check=True)
database = EchoDestination(DATABASE_IP, DATABASE_PORT)
with Cluster("--control-nodes=1") as cluster:
    outbound_options = ["--outbound", f"{DATABASE_IP}:{DATABASE_PORT}"]
    cluster.create_server("older", BASE_PORT, *outbound_options)
    backup_file = cluster.take_backup()
    cluster.create_server("newer", BASE_PORT + 1, *outbound_options)
    cluster.restore_after_disaster(backup_file)
    has_moved, message = reconnect_and_move(cluster, "older", BASE_PORT)
    assert has_moved, f"control case: {message}"
    print("control case: a service of the backup moves with its database connection")
    has_moved, message = reconnect_and_move(cluster, "newer", BASE_PORT + 1)
    report_result(has_moved, f"the service from after the backup: {message}")
