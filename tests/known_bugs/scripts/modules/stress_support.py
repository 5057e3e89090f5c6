"""Clusters, a scriptable unmodified server, and a client that measures stalls."""

import contextlib
import ctypes
import json
import os
import resource
import socket
import subprocess
import threading
import time

from harness import BASE_PORT, BINARY, Cluster, report_result, wait_until  # noqa: F401
from support import CLONE_NEWNET, run_lab

# Answers each line with a counter of the connection and of the process. "run CODE" executes CODE first.
SERVER_SOURCE = r"""
import json, mmap, os, resource, selectors, socket, subprocess, sys, threading, time
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
listener = socket.create_server(("0.0.0.0", int(os.environ["PORT"])), backlog=4096)
selector, total_count, result = selectors.DefaultSelector(), 0, None
selector.register(listener, selectors.EVENT_READ)
def handle_request(): pass
while True:
    for key, _ in selector.select():
        if key.fileobj is listener:
            selector.register(listener.accept()[0], selectors.EVENT_READ, [b"", 0])
            continue
        try:
            data = key.fileobj.recv(65536)
        except OSError:
            data = b""
        if not data:
            selector.unregister(key.fileobj)
            key.fileobj.close()
            continue
        *lines, key.data[0] = (key.data[0] + data).split(b"\n")
        for line in lines:
            result = None
            try:
                exec(json.loads(line[4:])) if line.startswith(b"run ") else handle_request()
            except Exception as error:
                result = repr(error)
            key.data[1] += 1
            total_count += 1
            key.fileobj.sendall(json.dumps([key.data[1], total_count, result]).encode() + b"\n")
"""


def raise_descriptor_limit():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


class Service:
    def __init__(self, cluster, name, port):
        self.cluster, self.name, self.port = cluster, name, port
        self.address = (cluster.gateway_ip, port)

    def connect_client(self, timeout_s=150):
        return Client(socket.create_connection(self.address, timeout_s))

    def move_service(self, *options, timeout_s=150):
        """Returns the outcome and its reason."""
        result = self.cluster.run_command(
            "--json", f"--timeout={timeout_s}", "move", self.name, *options, check=False
        )
        document = json.loads(result.stdout or "{}")
        return document.get("outcome"), document.get("reason") or document.get(
            "message"
        ) or result.stderr.strip()

    def read_logs(self):
        paths = self.cluster.directory.glob(f"nodes/*/data/logs/{self.name}.*")
        return "".join(
            path.read_text(errors="replace") for path in sorted(paths, key=os.path.getmtime)
        )

    def delete_service(self):
        self.cluster.run_command("service", "delete", self.name, check=False)


class Client:
    """A client of the scriptable server."""

    def __init__(self, connection):
        self.connection, self.reader = connection, connection.makefile("rb")
        self.request_count = self.total_count = 0

    def send_request(self, line=b"ping"):
        self.connection.sendall(line + b"\n")
        if not (reply := self.reader.readline()):
            raise ConnectionError("end of stream")
        self.request_count += 1
        request_count, self.total_count, result = json.loads(reply)
        assert request_count == self.request_count, (
            f"reply {request_count}, expected {self.request_count}"
        )
        return result

    def run_code(self, code):
        return self.send_request(b"run " + json.dumps(code).encode())


class StallProbe:
    """Calls `send_request` every `interval_s`, and records the stalls and the first error."""

    def __init__(self, send_request, interval_s=0.01):
        self.send_request, self.interval_s = send_request, interval_s
        self.durations_s, self.error, self.stop_event = [0.0], None, threading.Event()
        self.thread = threading.Thread(target=self.send_requests, daemon=True)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        time.sleep(0.2)
        self.stop_event.set()
        self.thread.join()

    def send_requests(self):
        while not self.error and not self.stop_event.wait(self.interval_s):
            start_time = time.monotonic()
            try:
                self.send_request()
            except (OSError, AssertionError) as error:
                self.error = error
            self.durations_s.append(time.monotonic() - start_time)

    def get_max_stall_s(self):
        return max(self.durations_s)

    def __str__(self):
        stalls = [round(it, 1) for it in self.durations_s if it > 0.9]
        return f"longest stall {self.get_max_stall_s():.2f} s, stalls over 0.9 s {stalls}, client error {self.error!r}"


def run_in_member(lab, member, command):
    """Runs the shell `command` in the network namespace of the lab's `member`."""
    namespace = lab.manifest["lab"]["operator_namespace"].removesuffix("operator") + member
    subprocess.run(["ip", "netns", "exec", namespace, "sh", "-ec", command], check=True)


def limit_link_rate(lab, member, peer_name, rate):
    """Limits what `member` sends to `peer_name` on the private network. Other traffic keeps its speed."""
    run_in_member(
        lab,
        member,
        f"""
        tc qdisc add dev private root handle 1: htb
        tc class add dev private parent 1: classid 1:1 htb rate {rate} burst 128k quantum 60000
        tc filter add dev private parent 1: protocol ip u32 match ip dst {lab.nodes[peer_name]["ip"]} flowid 1:1""",
    )


@contextlib.contextmanager
def run_evacuation_lab(*options):
    with open("/proc/thread-self/ns/net") as original:
        try:
            with run_lab(
                "--evacuation",
                "--control-nodes=1",
                "--hosts=1",
                "--set=gateway.worker_count=1",
                *options,
            ) as lab:
                assert wait_until(
                    lambda: all(it["load"] for it in lab.run_command("gateway", "list"))
                )
                yield lab
        finally:
            ctypes.CDLL(None).setns(original.fileno(), CLONE_NEWNET)


def send_ledger_request(connection):
    connection.sendall(b"ping\n")
    if not connection.recv(4096):
        raise ConnectionError("end of stream")
