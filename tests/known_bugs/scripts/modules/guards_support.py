"""A cluster whose hosts have separate directories, a server that evaluates Python code, and clients of HTTP and of the peer port."""

import contextlib
import socket
import sys
import threading
from pathlib import Path

from harness import BINARY, Cluster, wait_until

SIDECAR_COMMAND = [BINARY, "sidecar", "--forward", "127.0.0.1:0"]
# Each host has an empty directory of its own at these paths, so no test changes the machine's.
PRIVATE_DIRECTORY_MODES = {"/var/tmp": 0o1777, "/dev/shm": 0o1777, "/srv": 0o755}
SERVER_USER_ID = 12345
DROP_ROOT = f"os.setgroups([]); os.setgid({SERVER_USER_ID}); os.setuid({SERVER_USER_ID})"
EVALUATING_SERVER = """
import ctypes, mmap, os, pathlib, resource, selectors, shutil, socket, struct, subprocess, tempfile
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


def encode_request(code):
    return len(code.encode()).to_bytes(4, "big") + code.encode()


def evaluate_on_connection(connection, code):
    connection.sendall(encode_request(code))
    return eval(connection.makefile().readline())


class SeparatedCluster(Cluster):
    """A `splice dev` cluster with Landlock. Each agent has the directories of PRIVATE_DIRECTORY_MODES for itself."""

    def __init__(self, *options, host_count=2):
        super().__init__(
            "--control-nodes=1",
            "--gateways=1",
            f"--hosts={host_count}",
            "--set=agent.isolate_instances=true",
            *options,
        )

    def __enter__(self):
        super().__enter__()
        self.service_ports = {}
        try:
            for name, node in self.nodes.items():
                if node["role"] == "agent":
                    self.restart_in_mount_namespace(name)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *arguments):
        for name in self.service_ports:
            self.run_command("service", "delete", name, check=False)
        super().__exit__(*arguments)

    def restart_in_mount_namespace(self, host):
        script = ""
        for path, mode in PRIVATE_DIRECTORY_MODES.items():
            directory = self.get_host_path(host, path)
            directory.mkdir(parents=True)
            directory.chmod(mode)
            script += f"mount --bind {directory} {path} && "
        self.stop_node(host)
        node = self.nodes[host]
        node["command"] = [
            "unshare",
            "--mount",
            "sh",
            "-c",
            script + 'exec "$@"',
            "sh",
            *node["command"],
        ]
        self.start_node(host)
        assert self.wait_for_node(host), f"the agent of {host} is not ready"

    def get_host_path(self, host, path):
        """Returns the test's name for the file that `host` has at `path`."""
        return self.root / "hosts" / host / Path(path).relative_to("/")

    def create_server(
        self, name, port, host="host-1", service_options=(), sidecar_options=(), command=None
    ):
        self.service_ports[name] = port
        self.run_command(
            "service",
            "create",
            name,
            "--listen",
            f"tcp://0.0.0.0:{port}",
            "--host",
            host,
            *service_options,
            "--",
            *SIDECAR_COMMAND,
            *sidecar_options,
            "--",
            *(command or [sys.executable, "-c", EVALUATING_SERVER]),
        )

    def open_connection(self, name):
        return socket.create_connection(
            (self.nodes["gateway-1"]["public_ip"], self.service_ports[name]), timeout=30
        )

    def evaluate_code(self, name, code):
        """Runs `code` in the server of the service `name`. Returns its variable `result`, or the text of its exception."""
        with self.open_connection(name) as connection:
            return evaluate_on_connection(connection, code)

    def run_code(self, name, code):
        error = self.evaluate_code(name, code)
        assert error is None, f"{code!r} failed in the service {name}: {error}"

    def attempt_move(self, name, *options, request=encode_request("pass")):
        """Returns None once the move has completed and its source has exited, and otherwise the command's last error line."""
        source_path = Path(f"/proc/{self.get_json('service', 'get', name)['holder']['pid']}")
        with send_requests(self.open_connection(name), request):
            result = self.run_command("move", name, *options, check=False)
        if result.returncode:
            return result.stderr.splitlines()[-1]
        assert wait_until(lambda: not source_path.exists(), 60), (
            f"the source of {name} still runs 60 s after its move"
        )
        return None


@contextlib.contextmanager
def send_requests(connection, request):
    """Sends `request` every 5 ms, because the move of an idle server may be refused as too busy."""
    stop_event = threading.Event()

    def run_client():
        with contextlib.suppress(OSError), connection, connection.makefile("rb") as reader:
            while not stop_event.wait(0.005):
                connection.sendall(request)
                reader.readline()

    thread = threading.Thread(target=run_client)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def report_failures(failures, success_text):
    print("; ".join(failures) if failures else success_text)
    sys.exit(1 if failures else 0)


# It answers each request with the first address of X-Forwarded-For, and with Node's own parser.


def encode_varint(value):
    return (
        bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)
    )
