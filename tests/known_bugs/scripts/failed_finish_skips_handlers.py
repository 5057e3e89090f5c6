"""A replica that continues a finish runs `handle_stop` as a finished service.

The holder is killed while a client has unread output. Its `snapshot` fails after the finish.
"""

import contextlib
import os
import signal
import socket

from libraries_support import BINARY, Cluster, report_result, wait_until

ATTEMPT_COUNT = 5
OUTPUT_BYTES = 3_000_000
SOURCE = f"""
import os, pathlib, sys
from splice_sdk import Service, run
class Match(Service):
    is_over = False
    def snapshot(self):
        assert not self.is_over, "the state is freed"
        return b""
    def restore(self, snapshot): pass
    def handle_data(self, stream, data):
        self.context.send(stream, (b"%d\\n" % os.getppid()).ljust({OUTPUT_BYTES}))
        self.is_over = True
        self.context.finish_service()
    def handle_stop(self, reason): pathlib.Path(sys.argv[1]).write_text(reason)
run(Match)
"""


def get_stop_reason(cluster, name):
    result_file, port = cluster.directory / f"{name}-result", cluster.allocate_port()
    command = [BINARY, "sidecar", "--", *cluster.write_python_program(name, SOURCE), result_file]
    options = ["--replicas=1", f"--listen=tcp://0.0.0.0:{port}"]
    cluster.run_command("service", "create", name, *options, "--", *command)
    with socket.socket() as client, client.makefile("rb") as reader:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.settimeout(60)
        client.connect((cluster.gateway_ip, port))
        client.sendall(b"end")
        first_line = reader.readline()
        os.kill(int(first_line), signal.SIGKILL)
        assert len(first_line + reader.read()) == OUTPUT_BYTES
    return wait_until(result_file.read_text, 30)


with Cluster() as cluster:
    reason = None
    # An overloaded machine can cost the service its replica before the kill.
    for index in range(ATTEMPT_COUNT):
        with contextlib.suppress(OSError):
            reason = reason or get_stop_reason(cluster, f"match-{index}")
report_result(reason == "finished", "the stop reason 'finished'", f"{reason=}")
