"""Support module: runs one Node server source directly or through its Splice adapter."""

import contextlib
import os
import socket
import subprocess
from pathlib import Path

SDK_DIRECTORY = Path(os.environ["SPLICE_NODE_SDK"]).parents[2]

# Each source starts with a prelude, and ends with `await serve(options)`.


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


def is_listening(port):
    with contextlib.closing(socket.create_connection(("127.0.0.1", port), timeout=1)):
        return True


def run_client(cluster, source, *arguments, timeout_s=60):
    """Runs the Node module `source`, and returns its standard output."""
    command = ["node", write_module(cluster, "client", source), *map(str, arguments)]
    return subprocess.run(
        command, stdout=subprocess.PIPE, text=True, timeout=timeout_s, check=True
    ).stdout
