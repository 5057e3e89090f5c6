"""A signal that a server ignores ends its `epoll_wait` with a timeout, as `SIGSTOP` does."""

import socket

from gateway_support import start_cluster
from support import BASE_PORT, report_result

from cluster import SPLICE_BINARY

# The child sends its signal while the server waits, and then ends the wait by exiting.
SERVER_SOURCE = """
import ctypes, os, pathlib, select, signal, socket, time
libc, listener = ctypes.CDLL(None), socket.create_server(("", int(os.environ["PORT"])))
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
while True:
    with listener.accept()[0] as client:
        if not client.recv(1):
            continue
        (reader, writer), poller = os.pipe(), select.epoll()
        poller.register(reader, select.EPOLLIN)
        if os.fork() == 0:
            while "State:\\tS" not in pathlib.Path(f"/proc/{os.getppid()}/status").read_text():
                time.sleep(0.01)
            os.kill(os.getppid(), signal.SIGWINCH), time.sleep(1), os._exit(0)
        os.close(writer)
        events = ctypes.create_string_buffer(12)
        client.sendall(b"%d" % libc.epoll_wait(poller.fileno(), events, 1, 60_000))
"""


def get_event_count(port: int, *options: str) -> int:
    sidecar = [SPLICE_BINARY, "sidecar", "--forward=127.0.0.1:0", "--"]
    command = [*sidecar, "python3", "-c", SERVER_SOURCE]
    listen = f"--listen=tcp://0.0.0.0:{port}"
    cluster.run_command("service", "create", f"epoll-{port}", listen, *options, "--", *command)
    with socket.create_connection((cluster.gateways[0].public_ip, port), 60) as client:
        client.sendall(b"?")
        return int(client.makefile().read())


with start_cluster() as cluster:
    control_count = get_event_count(BASE_PORT, "--env=SPLICE_NAMESPACES=off")
    assert control_count == 1, f"the control case returned {control_count}"
    event_count = get_event_count(BASE_PORT + 1)
report_result(event_count == 1, f"expected 1 event; observed {event_count=}")
