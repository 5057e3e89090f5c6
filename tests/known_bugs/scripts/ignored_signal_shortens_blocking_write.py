"""A signal that a server ignores must not end its blocking write early."""

import socket

from gateway_support import start_cluster
from support import BASE_PORT, report_result

from cluster import SPLICE_BINARY

LENGTH = 1 << 20
# The child sends its signal while the pipe is full, and only then reads.
SERVER_SOURCE = f"""
import os, select, signal, socket, time
listener = socket.create_server(("", int(os.environ["PORT"])))
while True:
    with listener.accept()[0] as client:
        if not client.recv(1):
            continue
        reader, writer = os.pipe()
        if os.fork() == 0:
            os.close(writer), client.close(), select.select([reader], [], [])
            os.kill(os.getppid(), signal.SIGWINCH), time.sleep(1)
            while os.read(reader, {LENGTH}):
                pass
            os._exit(0)
        client.sendall(b"%d" % os.write(writer, bytes({LENGTH})))
"""


def get_written_length(port: int, *options: str) -> int:
    sidecar = [SPLICE_BINARY, "sidecar", "--forward=127.0.0.1:0", "--"]
    command = [*sidecar, "python3", "-c", SERVER_SOURCE]
    listen = f"--listen=tcp://0.0.0.0:{port}"
    cluster.run_command("service", "create", f"pipe-{port}", listen, *options, "--", *command)
    with socket.create_connection((cluster.gateways[0].public_ip, port), 60) as client:
        client.sendall(b"?")
        return int(client.makefile().read())


with start_cluster() as cluster:
    control_length = get_written_length(BASE_PORT, "--env=SPLICE_NAMESPACES=off")
    assert control_length == LENGTH, f"the control case wrote {control_length} bytes"
    written_length = get_written_length(BASE_PORT + 1)
report_result(written_length == LENGTH, f"expected {LENGTH}; observed {written_length=}")
