"""A server that is forwarded to `[::1]` on an IPv4 network must not take remote clients for local ones."""

import ipaddress

from harness import BASE_PORT, report_result
from support import SPLICE_BINARY, run_lab

SERVER_SOURCE = 'net.createServer((it) => it.end(it.remoteAddress)).listen(process.env.PORT, "{}")'


def is_peer_loopback(port, server_ip, forwarded_address):
    server = ["node", "--eval", SERVER_SOURCE.format(server_ip)]
    command = [SPLICE_BINARY, "sidecar", f"--forward={forwarded_address}", "--", *server]
    cluster.create_service(f"peer-{port}", f"--listen=tcp://0.0.0.0:{port}", command=command)
    with cluster.connect_client("gateway-1", port, 60) as client, client.makefile() as reader:
        return ipaddress.ip_address(reader.read()).is_loopback


with run_lab() as cluster:
    assert not is_peer_loopback(BASE_PORT, "127.0.0.1", "127.0.0.1:0"), "the control case failed"
    is_loopback = is_peer_loopback(BASE_PORT + 1, "::1", "[::1]:0")
report_result(not is_loopback, f"expected a remote peer address; observed {is_loopback=}")
