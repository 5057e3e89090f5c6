"""Servers, clients and faults that the scripts of this directory share."""

import contextlib
import ctypes
import os
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

from harness import BINARY
from support import CLONE_NEWNET, run_lab

PROJECT_DIRECTORY = Path(os.environ["SPLICE_NODE_SDK"]).parents[4]
SDK_PATH_OPTION = f"--env=PYTHONPATH={PROJECT_DIRECTORY / 'sdk/python/src'}"

# An unmodified server. It answers each line with the number of lines that all clients have sent.
COUNTER_SERVER_SOURCE = """
import itertools, os, socketserver
counter = itertools.count(1)
class Handler(socketserver.StreamRequestHandler):
    def handle(self):
        for _ in self.rfile:
            self.wfile.write(b"%d\\n" % next(counter))
socketserver.ThreadingTCPServer(("0.0.0.0", int(os.environ["PORT"])), Handler).serve_forever()
"""
# The same protocol on the Python SDK. A script appends a subclass, and the call of `run`.
COUNTER_SERVICE_SOURCE = """
import asyncio, os, sys, time
from splice_sdk import Service, run
class Counter(Service):
    count = 0
    def snapshot(self):
        return b"%d" % self.count
    def restore(self, snapshot):
        self.count = int(snapshot)
    def handle_data(self, stream, data):
        for _ in range(data.count(b"\\n")):
            self.count += 1
            self.context.send(stream, b"%d\\n" % self.count)
"""
# Each datagram starts with its index. `counts` is answered with the numbers of received and of reordered datagrams.
ORDER_SERVICE_SOURCE = """
import pickle
from splice_sdk import Service, run
class OrderChecker(Service):
    flows = {}
    def snapshot(self):
        return pickle.dumps(self.flows)
    def restore(self, snapshot):
        self.flows = pickle.loads(snapshot)
    def handle_datagram(self, connection, data):
        received_count, reordered_count, max_index = self.flows.get(connection, (0, 0, -1))
        if data == b"counts":
            return self.context.send_datagram(connection, b"%d %d" % (received_count, reordered_count))
        index = int(data)
        self.flows[connection] = received_count + 1, reordered_count + (index < max_index), max(index, max_index)
run(OrderChecker)
"""


class LineClient:
    def __init__(self, address, timeout_s=10):
        self.connection = socket.create_connection(address, timeout_s)
        self.reader = self.connection.makefile("r")

    def read_line(self):
        """Return the next line, or "EOF", or the name of the error."""
        try:
            return self.reader.readline().strip() or "EOF"
        except OSError as error:
            return type(error).__name__

    def send_request(self, line="request"):
        try:
            self.connection.sendall(f"{line}\n".encode())
        except OSError as error:
            return type(error).__name__
        return self.read_line()


def get_public_address(cluster, port, gateway_name="gateway-1"):
    return cluster.nodes[gateway_name]["public_ip"], port


def write_file(directory, name, content):
    path = Path(directory, name)
    path.parent.mkdir(exist_ok=True)
    path.write_text(content)
    return path


def build_forward_command(command, *sidecar_options):
    return [BINARY, "sidecar", "--forward=127.0.0.1:0", *sidecar_options, "--", *map(str, command)]


def build_sidecar_command(command, *sidecar_options):
    return [BINARY, "sidecar", *sidecar_options, "--", *map(str, command)]


def create_service(cluster, name, port, command, *options, scheme="tcp"):
    """Create a service on a `harness.Cluster`, and return its address on gateway-1."""
    cluster.run_command(
        "service", "create", name, f"--listen={scheme}://0.0.0.0:{port}", *options, "--", *command
    )
    return get_public_address(cluster, port)


def get_output(result):
    """Return the last line that a completed command has printed."""
    lines = (result.stderr if result.returncode else result.stdout).strip().splitlines()
    return lines[-1] if lines else ""


def measure_max_stall(client, action):
    """Run `action` while `client` sends requests. Return its result and the longest round trip in seconds."""
    results, max_stall_s = [], 0
    thread = threading.Thread(target=lambda: (results.append(action()), time.sleep(0.5)))
    thread.start()
    while thread.is_alive():
        start_time = time.monotonic()
        reply = client.send_request()
        assert reply.isdigit(), f"the client got {reply!r}"
        max_stall_s = max(max_stall_s, time.monotonic() - start_time)
        time.sleep(0.01)
    return results[0], round(max_stall_s, 2)


@contextlib.contextmanager
def run_lab_and_return(*options):
    """Like `support.run_lab`, but returns to the original network namespace afterwards."""
    with open("/proc/thread-self/ns/net") as original_namespace:
        try:
            with run_lab(*options) as lab:
                yield lab
        finally:
            if ctypes.CDLL(None, use_errno=True).setns(original_namespace.fileno(), CLONE_NEWNET):
                raise OSError(ctypes.get_errno(), "setns failed")


def run_in_namespace(lab, member, command):
    namespace = lab.manifest["lab"]["operator_namespace"].removesuffix("operator") + member
    arguments = ["ip", "netns", "exec", namespace, "sh", "-ec", command]
    return subprocess.run(arguments, stdout=subprocess.PIPE, text=True, check=True).stdout


def report_failures(failures):
    """Exit with status 1 and one line that lists `failures`, or with status 0 if there are none."""
    print("FAIL: " + "; ".join(failures) if failures else "PASS")
    sys.exit(bool(failures))
