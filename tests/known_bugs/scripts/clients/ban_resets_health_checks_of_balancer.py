"""A ban that covers a load balancer's address resets that balancer's health checks.

The balancer is one of the `proxy_protocol_sources`, to which bans never apply. Its health checks start
with a PROXY header that names no client: the command LOCAL of version 2, which HAProxy sends, or
`PROXY UNKNOWN`. The gateway then uses the balancer's address, and checks the bans against it. The
control cases are those checks without the ban, and a relayed client during the ban.
"""

import time

from clients_support import *
from harness import report_result

BALANCER_IP = "127.0.9.9"
CLIENT_HEADER = b"PROXY TCP4 198.51.100.1 192.0.2.1 1000 2000\r\n"
CHECK_HEADERS = [b"\r\n\r\n\0\r\nQUIT\n\x20\0\0\0", b"PROXY UNKNOWN\r\n"]


def is_served(cluster, header):
    address = (get_gateway_ip(cluster), BASE_PORT)
    with (
        contextlib.suppress(OSError),
        socket.create_connection(address, 5, (BALANCER_IP, 0)) as connection,
    ):
        connection.sendall(header + b"check\n")
        return connection.recv(100).endswith(b"check\n")
    return False


with create_cluster(f'--set=gateway.proxy_protocol_sources=["{BALANCER_IP}/32"]') as cluster:
    cluster.create_ledger("ledger", BASE_PORT)
    assert all(is_served(cluster, it) for it in CHECK_HEADERS), "control: no ban"
    cluster.run_command("ban", "add", "127.0.9.0/24")
    time.sleep(1)
    assert is_served(cluster, CLIENT_HEADER), "control: a relayed client"
    count = sum(is_served(cluster, it) for it in CHECK_HEADERS)
report_result(
    count == len(CHECK_HEADERS),
    f"during the ban, {count} of {len(CHECK_HEADERS)} health checks of the balancer were served",
)
