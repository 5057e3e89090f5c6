"""A server must be able to rename an upload from a temporary directory of the same disk."""

import socket

from gateway_support import start_cluster
from harness import BASE_PORT, BINARY, report_result

SERVER_SOURCE = """
const fs = require("fs"), upload = `${process.argv[1]}/upload`;
require("net").createServer((socket) => {
  fs.writeFileSync(upload, "content");
  fs.rename(upload, "upload", (error) => socket.end(error?.code ?? "success"));
}).listen(process.env.PORT, "127.0.0.1");
"""


def get_rename_result(port, *options):
    command = [BINARY, "sidecar", "--forward=127.0.0.1:0", "--", "node", "--eval", SERVER_SOURCE]
    options = f"--listen=tcp://0.0.0.0:{port}", *options
    cluster.run_command("service", "create", f"web-{port}", *options, "--", *command, cluster.root)
    with socket.create_connection((cluster.nodes["gateway-1"]["public_ip"], port), 30) as client:
        return client.makefile().read()


with start_cluster() as cluster:
    control_result = get_rename_result(BASE_PORT, "--env=SPLICE_NAMESPACES=off")
    assert control_result == "success", f"the control case got {control_result}"
    result = get_rename_result(BASE_PORT + 1)
report_result(result == "success", f"expected success; observed {result}")
