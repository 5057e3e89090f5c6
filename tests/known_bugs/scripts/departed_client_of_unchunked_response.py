"""A server must learn that the HTTP/1.0 client of a silent `text/plain` response has closed its connection."""

import socket

from gateway_support import start_cluster
from support import BASE_PORT, poll_until, report_result

from cluster import SPLICE_BINARY

SERVER_SOURCE = """
require("http").createServer((request, response) => {
  response.on("close", () => require("fs").writeFileSync(process.argv[1], ""));
  response.writeHead(200, { "content-type": "text/plain" }).write("line\\n");
}).listen(process.env.PORT);
"""

with start_cluster() as cluster:
    marker = cluster.directory / "closed"
    command = [
        SPLICE_BINARY,
        "sidecar",
        "--forward=127.0.0.1:0",
        "--",
        "node",
        "--eval",
        SERVER_SOURCE,
        marker,
    ]
    cluster.run_command(
        "service", "create", "log", f"--listen=ws://0.0.0.0:{BASE_PORT}", "--", *command
    )
    address = cluster.gateways[0].public_ip, BASE_PORT
    with socket.create_connection(address, 30) as client, client.makefile("rb") as reader:
        client.sendall(b"GET / HTTP/1.0\r\n\r\n")
        assert b"line\n" in reader
    is_reported = bool(poll_until(marker.exists, 10))
report_result(is_reported, f"expected the close within 10 s; observed {is_reported=}")
