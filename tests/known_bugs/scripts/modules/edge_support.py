"""Shared setup of the scripts about adapters and forwarded servers."""

import os
import socket
import sys
import time
from pathlib import Path

from harness import Cluster

AGENT_USER_ID = 23456
DROP_ROOT_COMMAND = [
    "setpriv",
    f"--reuid={AGENT_USER_ID}",
    f"--regid={AGENT_USER_ID}",
    "--clear-groups",
    "--no-new-privs",
]
SYSTEM_PYTHON = "/usr/bin/python3"
EVALUATING_SERVER = """
import ctypes, fcntl, mmap, os, pathlib, resource, selectors, shutil, signal, socket, stat, struct, subprocess, tempfile, threading, time
variables = dict(globals())
listener = socket.create_server(("0.0.0.0", int(os.environ["PORT"])))
selector = selectors.DefaultSelector()
selector.register(listener, selectors.EVENT_READ)
while True:
    for key, _ in selector.select():
        if key.fileobj is listener:
            selector.register(listener.accept()[0], selectors.EVENT_READ)
            continue
        try:
            header = key.fileobj.recv(4, socket.MSG_WAITALL)
            request = header and key.fileobj.recv(int.from_bytes(header, "big"), socket.MSG_WAITALL)
        except OSError:
            request = b""
        if not request:
            selector.unregister(key.fileobj).fileobj.close()
            continue
        try:
            exec(request, variables)
            result = variables.pop("result", None)
        except Exception as error:
            result = repr(error)
        key.fileobj.sendall(repr(result).encode() + b"\\n")
"""


class EdgeCluster(Cluster):
    """A `splice dev` cluster. With `is_unprivileged`, all nodes run as AGENT_USER_ID, as under the shipped units."""

    def __init__(self, *options, is_unprivileged=False):
        super().__init__("--control-nodes=1", "--gateways=1", "--hosts=2", *options)
        self.is_unprivileged = is_unprivileged

    def start_process(self, command, log_name):
        if self.is_unprivileged:
            os.chown(self.root, AGENT_USER_ID, AGENT_USER_ID)
            command = [*DROP_ROOT_COMMAND, *command]
        return super().start_process(command, log_name)

    @property
    def ca_file(self):
        return self.manifest["ca_file"]

    def get_address(self, port):
        return self.nodes["gateway-1"]["public_ip"], port

    def evaluate_code(self, port, code):
        """Runs `code` in the EVALUATING_SERVER at `port`. Returns its variable `result`, or the text of its exception."""
        with socket.create_connection(self.get_address(port), timeout=30) as connection:
            connection.sendall(len(code.encode()).to_bytes(4, "big") + code.encode())
            return eval(connection.makefile().readline())


def report_failures(failures, success_text):
    print("; ".join(failures) if failures else success_text)
    sys.exit(1 if failures else 0)


class UnprivilegedCluster(EdgeCluster):
    """All nodes run as AGENT_USER_ID, the agents with Landlock. Each host has its own /var/tmp and /dev/shm."""

    def __init__(self, *options):
        super().__init__("--set=agent.isolate_instances=true", *options, is_unprivileged=True)

    def __enter__(self):
        super().__enter__()
        for name, node in self.nodes.items():
            if node["role"] != "agent":
                continue
            script = ""
            for path in "/var/tmp", "/dev/shm":
                directory = self.get_host_path(name, path)
                directory.mkdir(parents=True)
                directory.chmod(0o1777)
                script += f"mount --bind {directory} {path} && "
            self.stop_node(name)
            command = [
                "unshare",
                "--mount",
                "sh",
                "-c",
                script + 'exec "$@"',
                "sh",
                *DROP_ROOT_COMMAND,
                *node["command"],
            ]
            node["pid"] = Cluster.start_process(self, command, name).pid
            assert self.wait_for_node(name), f"the agent of {name} is not ready"
        return self

    def __exit__(self, *arguments):
        for service in self.get_json("service", "list"):
            self.run_command("service", "delete", service["name"], check=False)
        time.sleep(1)
        super().__exit__(*arguments)

    def get_host_path(self, host, path):
        """Returns the test's name for the file that `host` has at `path`."""
        return self.root / "hosts" / host / Path(path).relative_to("/")


# It reads nothing for 2 s, then reads records of 4 KiB and answers each. It ignores write errors.
