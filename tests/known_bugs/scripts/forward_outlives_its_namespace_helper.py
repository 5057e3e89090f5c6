"""A forwarded server must serve new clients again after its namespaces' helper is killed."""

import os
import signal
import socket
import time
from pathlib import Path

from support import BASE_PORT, report_result, run_dev_cluster

from forwarded_server import build_evaluating_command

# The sidecar first uses up the sockets that the helper has created ahead.
CLIENT_COUNT = 300


def is_served(address: tuple[str, int]) -> bool:
    try:
        with socket.create_connection(address, 30) as client:
            client.sendall(b"1\n")
            return bool(client.recv(100))
    except ConnectionError:
        return False


with run_dev_cluster("--control-nodes=1") as cluster:
    listen = f"--listen=tcp://0.0.0.0:{BASE_PORT}"
    cluster.run_command("service", "create", "server", listen, "--", *build_evaluating_command())
    address, pid = (cluster.gateways[0].public_ip, BASE_PORT), cluster.get_holder("server")["pid"]
    assert all(is_served(address) for _ in range(CLIENT_COUNT)), "control case: a client is reset"
    os.kill(int(Path(f"/proc/{pid}/task/{pid}/children").read_text().split()[0]), signal.SIGKILL)
    for _ in range(CLIENT_COUNT):
        is_served(address)
    time.sleep(15)
    is_recovered = is_served(address)
report_result(is_recovered, f"expected a new instance or helper; observed {is_recovered=}")
