"""A signal handler without SA_RESTART must not make an open of a local file fail."""

import socket

from gateway_support import start_cluster
from harness import BASE_PORT, BINARY, report_result

# Python installs its handlers without SA_RESTART, and ctypes does not repeat a call.
SERVER_SOURCE = """
import ctypes, errno, os, signal, socket
libc, listener = ctypes.CDLL(None, use_errno=True), socket.create_server(("", int(os.environ["PORT"])))
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
def is_open_interrupted():
    if (fd := libc.open(b"file", os.O_WRONLY | os.O_CREAT, 0o600)) >= 0:
        os.close(fd)
    return fd < 0 and ctypes.get_errno() == errno.EINTR
while True:
    with listener.accept()[0] as client:
        if client.recv(1):
            client.sendall(b"%d" % sum(is_open_interrupted() for _ in range(20000)))
"""


def count_interrupted_opens(port, *options):
    command = [BINARY, "sidecar", "--forward=127.0.0.1:0", "--", "python3", "-c", SERVER_SOURCE]
    listen = f"--listen=tcp://0.0.0.0:{port}"
    cluster.run_command("service", "create", f"files-{port}", listen, *options, "--", *command)
    with socket.create_connection((cluster.nodes["gateway-1"]["public_ip"], port), 60) as client:
        client.sendall(b"?")
        return int(client.makefile().read())


with start_cluster() as cluster:
    control_count = count_interrupted_opens(BASE_PORT, "--env=SPLICE_NAMESPACES=off")
    assert control_count == 0, "the control case has interrupted opens"
    interrupted_count = count_interrupted_opens(BASE_PORT + 1)
report_result(interrupted_count == 0, f"expected 0; observed interrupted_count={interrupted_count}")
