"""Helpers for the scripts about files and outbound connections of unmodified servers."""

import contextlib
import os
import signal
import socket
import sys
from pathlib import Path

from harness import BINARY, Cluster, wait_until

# Redis synchronizes its append-only file before it confirms each write.
DURABLE_REDIS = [
    "redis-server",
    "--port",
    "{port}",
    "--protected-mode",
    "no",
    "--save",
    "",
    "--appendonly",
    "yes",
    "--appendfsync",
    "always",
]


class RedisClient:
    def __init__(self, address, timeout_s=10):
        self.connection = socket.create_connection(address, timeout_s)
        self.reader = self.connection.makefile("rb")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.reader.close()
        self.connection.close()

    def send_commands(self, commands):
        """Returns the reply to each of `commands`, which are sent as one pipeline."""
        request = bytearray()
        for command in commands:
            words = [word if isinstance(word, bytes) else str(word).encode() for word in command]
            request += b"*%d\r\n" % len(words)
            request += b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)
        self.connection.sendall(request)
        return [self.read_reply() for _ in commands]

    def send_command(self, *command):
        return self.send_commands([command])[0]

    def read_reply(self):
        line = self.reader.readline()
        if not line:
            raise ConnectionError("EOF instead of a reply")
        kind, text = line[:1], line[1:-2].decode()
        if kind == b"-":
            raise ConnectionError(text)
        if kind == b":":
            return int(text)
        if kind == b"$":
            return None if text == "-1" else self.reader.read(int(text) + 2)[:-2].decode("latin-1")
        return [self.read_reply() for _ in range(int(text))] if kind == b"*" else text


class ServerCluster(Cluster):
    """A `splice dev` cluster with one control node."""

    def __init__(self, *options):
        super().__init__("--control-nodes=1", *options)

    def get_address(self, port, gateway="gateway-1"):
        return self.nodes[gateway]["public_ip"], port

    def create_server(
        self, name, port, command, *options, sidecar_options=(), scheme="tcp", forward_port=0
    ):
        self.run_command(
            "service",
            "create",
            name,
            "--listen",
            f"{scheme}://0.0.0.0:{port}",
            *options,
            "--",
            BINARY,
            "sidecar",
            "--forward",
            f"127.0.0.1:{forward_port}",
            *sidecar_options,
            "--",
            *command,
        )

    def get_holder(self, name):
        return self.get_json("service", "get", name).get("holder")

    def wait_for_new_holder(self, name, previous_holder, timeout_s=60):
        def get_new_holder():
            holder = self.get_holder(name)
            return (
                holder
                if holder and holder["instance_id"] != previous_holder["instance_id"]
                else None
            )

        holder = wait_until(get_new_holder, timeout_s)
        assert holder, f"service {name} has no new holder after {timeout_s} s"
        return holder

    def move_service(self, name, *options):
        result = self.get_json("move", name, *options)
        assert result.get("outcome") == "completed", f"the move did not complete: {result}"
        return result

    def query_redis(self, port, *command):
        """Returns the reply on a new connection, as soon as the server accepts the command."""

        def send_command():
            with RedisClient(self.get_address(port)) as client:
                return [client.send_command(*command)]

        reply = wait_until(send_command, 60)
        assert reply, f"no reply to {command} within 60 s"
        return reply[0]


def list_descendants(pid):
    pids = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            pids += map(int, path.read_text().split())
    return [descendant for child in pids for descendant in [child, *list_descendants(child)]]


def kill_processes(pids):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


def report_result(failures, success_text):
    print("; ".join(failures) if failures else success_text)
    sys.exit(1 if failures else 0)
