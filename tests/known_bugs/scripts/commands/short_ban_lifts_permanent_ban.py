"""A temporary ban of an address that is banned permanently ends the permanent ban, with no notice.

Control: the temporary ban names the address's /24, and the permanent ban outlasts it.
A fix may keep the later expiry, or refuse the second command.
"""

import socket
import sys
import time

from reports_support import BASE_PORT
from support import run_dev_cluster, send_request


def is_admitted(cluster, source_ip):
    try:
        address = (cluster.nodes["gateway-1"]["public_ip"], BASE_PORT)
        with socket.create_connection(address, 2, (source_ip, 0)) as client:
            return bool(send_request(client))
    except OSError:
        return False


def is_admitted_after_bans(cluster, source_ip, temporary_prefix):
    assert is_admitted(cluster, source_ip), f"{source_ip} is refused before its ban"
    cluster.run_command("ban", "add", source_ip)
    cluster.run_command("ban", "add", temporary_prefix, "--duration", "2")
    time.sleep(5)
    return is_admitted(cluster, source_ip)


with run_dev_cluster("--control-nodes=1", "--gateways=1", "--hosts=1") as cluster:
    cluster.create_service("ledger", "--listen", f"tcp://0.0.0.0:{BASE_PORT}")
    time.sleep(1)
    assert not is_admitted_after_bans(cluster, "127.0.1.7", "127.0.1.0/24"), (
        "control: the ban has ended"
    )
    result = is_admitted_after_bans(cluster, "127.0.2.7", "127.0.2.7")
print(
    f"5 s after a permanent ban and a ban of 2 s, the address is admitted: {result} (expected False)"
)
sys.exit(1 if result else 0)
