"""`zone evacuate` checks for other gateways only before the moves. If the other one crashes meanwhile, it drains the last."""

import time

from operator_support import (
    BASE_PORT,
    BINARY,
    Cluster,
    enter_private_network,
    report_result,
    wait_until,
)

ZONES = {"host-1": "zone-a", "gateway-1": "zone-a", "host-2": "zone-b", "gateway-2": "zone-b"}
OPTIONS = [
    "--control-nodes=1",
    "--hosts=2",
    *(f"--set={name}.failure_domain={zone}" for name, zone in ZONES.items()),
]


def evacuate_zone(crashes_before_command):
    """Returns the result of the command, and the second reply of a client of the last live gateway."""
    with Cluster(*OPTIONS) as cluster:
        # The start takes 8 s, so that control knows of the crash before the moves end.
        command = ["sh", "-c", f"sleep 8; exec {BINARY} example ledger"]
        cluster.run_command(
            "service",
            "create",
            "chat",
            "--listen",
            f"tcp://0.0.0.0:{BASE_PORT}",
            "--host",
            "host-1",
            "--",
            *command,
        )
        client = cluster.connect_client(BASE_PORT)
        assert client.send_request().startswith("1 ")
        if crashes_before_command:
            cluster.stop_node("gateway-2")
            time.sleep(5)
        process = cluster.start_command(
            "--timeout=100", "zone", "evacuate", "zone-a", "--close-over", "1"
        )
        if not crashes_before_command:
            assert wait_until(lambda: cluster.get_json("moves", "list"))
            cluster.stop_node("gateway-2")
        output = process.communicate()[0]
        return process.returncode, client.send_request(), output.strip().splitlines()[-1]


enter_private_network()
status, reply, message = evacuate_zone(crashes_before_command=True)
assert status == 1 and reply.startswith("2 "), f"control case: {status}, {reply}, {message}"
print(f"control case: {message}")
status, reply, message = evacuate_zone(crashes_before_command=False)
report_result(
    reply.startswith("2 "),
    f"zone evacuate exits with {status} ({message}), and the client of the last live gateway gets {reply!r}",
)
