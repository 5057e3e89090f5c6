"""Runs Redis, or a server that evaluates Python code, as an unmodified server."""

import contextlib
import socket
import sys
import threading

from harness import BINARY

SIDECAR_COMMAND = [BINARY, "sidecar", "--forward", "127.0.0.1:0"]
EVALUATING_SERVER = """
import os, socketserver, threading
variables, lock = {}, threading.Lock()
class Handler(socketserver.StreamRequestHandler):
    def handle(self):
        for line in self.rfile:
            with lock:
                try:
                    exec(eval(line), variables)
                    result = variables.pop("result", None)
                except Exception as error:
                    result = repr(error)
            self.wfile.write(repr(result).encode() + b"\\n")
socketserver.ThreadingTCPServer(("0.0.0.0", int(os.environ["PORT"])), Handler).serve_forever()
"""


def create_evaluating_server(cluster, name, port, service_options=(), sidecar_options=()):
    cluster.run_command(
        "service",
        "create",
        name,
        "--listen",
        f"tcp://0.0.0.0:{port}",
        *service_options,
        "--",
        *SIDECAR_COMMAND,
        *sidecar_options,
        "--",
        sys.executable,
        "-c",
        EVALUATING_SERVER,
    )


def open_connection(cluster, port):
    return socket.create_connection((cluster.nodes["gateway-1"]["public_ip"], port), timeout=30)


def evaluate_code(cluster, port, code):
    """Runs `code` in the evaluating server, and returns the value of its variable `result`."""
    with open_connection(cluster, port) as connection:
        connection.sendall(repr(code).encode() + b"\n")
        return eval(connection.makefile().readline())


def attempt_move(cluster, name, *options):
    """Returns None if the move has completed, and otherwise the command's last error line."""
    result = cluster.run_command("move", name, *options, check=False)
    return result.stderr.splitlines()[-1] if result.returncode else None


@contextlib.contextmanager
def send_requests(cluster, port, request):
    """Sends `request` every 5 ms on one connection, and reads one line after each."""
    stop_event = threading.Event()

    def run_client():
        with contextlib.suppress(OSError), open_connection(cluster, port) as connection:
            reader = connection.makefile("rb")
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
