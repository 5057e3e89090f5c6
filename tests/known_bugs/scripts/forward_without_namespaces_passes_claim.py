"""An HTTPS server without namespaces sees its host as the peer, so it must get no client's claim."""

import base64
import socket
import ssl

from gateway_support import start_cluster
from support import BASE_PORT, report_result

from cluster import SPLICE_BINARY

CLAIMED_IP, CLIENT_IP = "192.0.2.99", "127.0.0.2"
# Like Rack, it believes the header of a proxy, and otherwise takes the peer's address.
SERVER_SOURCE = f"""
const [cert, key] = [process.env.CERTIFICATE, process.env.KEY].map(atob);
require("https").createServer({{ cert, key }}, ({{ headers, socket }}, response) => {{
  const isProxy = socket.remoteAddress !== "{CLIENT_IP}";
  response.end(isProxy ? headers["x-forwarded-for"] : socket.remoteAddress);
}}).listen(process.env.PORT, "127.0.0.1");
"""


def get_reported_ip(port, *options):
    command = [
        SPLICE_BINARY,
        "sidecar",
        "--forward=127.0.0.1:0",
        "--",
        "node",
        "--eval",
        SERVER_SOURCE,
    ]
    listen = f"--listen=tcp://0.0.0.0:{port}"
    for name in ("certificate", "key"):
        pem = next(cluster.directory.rglob(f"public-{name}.pem")).read_bytes()
        options += (f"--env={name.upper()}={base64.b64encode(pem).decode()}",)
    cluster.run_command("service", "create", f"web-{port}", listen, *options, "--", *command)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    address = cluster.gateways[0].public_ip, port
    with context.wrap_socket(socket.create_connection(address, 30, (CLIENT_IP, 0))) as client:
        client.sendall(f"GET / HTTP/1.0\r\nX-Forwarded-For: {CLAIMED_IP}\r\n\r\n".encode())
        return client.makefile().read().split()[-1]


with start_cluster() as cluster:
    assert get_reported_ip(BASE_PORT) == CLIENT_IP, "the control case got another address"
    reported_ip = get_reported_ip(BASE_PORT + 1, "--env=SPLICE_NAMESPACES=off")
report_result(reported_ip == CLIENT_IP, f"expected {CLIENT_IP}; observed {reported_ip}")
