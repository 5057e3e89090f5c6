"""Support module: runs one Node server source directly or through its Splice adapter."""

import contextlib
import os
import socket
import subprocess
from pathlib import Path

from harness import BINARY, wait_until

SDK_DIRECTORY = Path(os.environ["SPLICE_NODE_SDK"]).parents[2]

# Each source starts with a prelude, and ends with `await serve(options)`.
WS_PRELUDE = """
import { createServer } from "node:http";
import { WebSocketServer, createWebSocketStream } from "ws";
const server = createServer();
const wss = new WebSocketServer({ server });
async function serve(options = {}) {
  if (process.env.DIRECT_PORT) return server.listen(Number(process.env.DIRECT_PORT), "127.0.0.1");
  await (await import("splice-sdk/ws")).serveWebSockets(wss, options);
  process.exit();
}
"""
SOCKET_IO_PRELUDE = """
import { createServer } from "node:http";
import { Server } from "socket.io";
const server = createServer();
async function serve(io, options = {}) {
  if (process.env.DIRECT_PORT) return server.listen(Number(process.env.DIRECT_PORT), "127.0.0.1");
  await (await import("splice-sdk/socket.io")).serveSocketIo(io, options);
  process.exit();
}
"""


def write_module(cluster, name, source):
    """Writes `source` beside a `node_modules` with the SDK and its packages, and returns its path."""
    modules_directory = cluster.root / "node_modules"
    if not modules_directory.exists():
        modules_directory.mkdir()
        (modules_directory / "splice-sdk").symlink_to(SDK_DIRECTORY)
        for package in ["ws", "socket.io", "socket.io-client"]:
            (modules_directory / package).symlink_to(SDK_DIRECTORY / "node_modules" / package)
    path = cluster.root / f"{name}.mjs"
    path.write_text(source)
    return path


def create_adapter_service(cluster, name, port, source):
    """Returns the `IP:PORT` that clients dial."""
    path = write_module(cluster, name, source)
    cluster.run_command(
        "service",
        "create",
        name,
        "--listen",
        f"ws://0.0.0.0:{port}",
        "--",
        BINARY,
        "sidecar",
        "--",
        "node",
        path,
    )
    return f"{cluster.nodes['gateway-1']['public_ip']}:{port}"


def start_direct_server(cluster, name, port, source):
    """Runs `source` without Splice, and returns its `IP:PORT`."""
    path = write_module(cluster, name, source)
    cluster.start_process(["env", f"DIRECT_PORT={port}", "node", path], name)
    assert wait_until(lambda: is_listening(port)), f"{name} does not listen on port {port}"
    return f"127.0.0.1:{port}"


def is_listening(port):
    with contextlib.closing(socket.create_connection(("127.0.0.1", port), timeout=1)):
        return True


def run_client(cluster, source, *arguments, timeout_s=60):
    """Runs the Node module `source`, and returns its standard output."""
    command = ["node", write_module(cluster, "client", source), *map(str, arguments)]
    return subprocess.run(
        command, stdout=subprocess.PIPE, text=True, timeout=timeout_s, check=True
    ).stdout
