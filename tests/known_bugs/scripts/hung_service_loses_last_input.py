"""A client's reset follows all input that had reached the gateway, however long the service hangs.

The gateway has a short `linger_ms`.
"""

import contextlib
import fcntl
import socket
import struct
import termios

from libraries_support import Cluster, report_result, wait_until

SOURCE = """
import pathlib, sys, time
from splice_sdk import Service, run
directory = pathlib.Path(sys.argv[1])
class Upload(Service):
    byte_count = 0
    def snapshot(self): return b""
    def restore(self, snapshot): pass
    def handle_data(self, stream, data):
        if not self.byte_count:
            (directory / "started").touch()
            while not (directory / "resume").exists():
                time.sleep(0.05)
        self.byte_count += len(data)
    def handle_close(self, stream, reason):
        (directory / "result").write_text(f"{self.byte_count} {reason['name']}")
run(Upload)
"""
GIVE_UP_TIMEOUT_S = 30


def fill_connection(client):
    """Returns the number of bytes that the gateway's kernel has acknowledged."""
    client.settimeout(2)
    sent_bytes = 0
    with contextlib.suppress(TimeoutError):
        while True:
            sent_bytes += client.send(bytes(65536))
    return sent_bytes - struct.unpack("i", fcntl.ioctl(client, termios.TIOCOUTQ, bytes(4)))[0]


def count_lost_bytes(cluster, name):
    directory = cluster.directory / name
    directory.mkdir()
    result_file = directory / "result"
    command = [*cluster.write_python_program(name, SOURCE), directory]
    with socket.create_connection(cluster.create_service(name, "tcp", command), 60) as client:
        client.sendall(b"x")
        assert wait_until((directory / "started").exists, 60)
        acknowledged_bytes = 1 + fill_connection(client)
        client_address = "%s:%d" % client.getsockname()
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    log_files = list((cluster.directory / "cluster").rglob("*.log"))
    wait_until(lambda: any(client_address in it.read_text() for it in log_files), GIVE_UP_TIMEOUT_S)
    (directory / "resume").touch()
    result = wait_until(result_file.read_text, 60)
    assert result, "the service got no close"
    byte_count, reason = result.split()
    assert reason == "client_reset", reason
    return max(0, acknowledged_bytes - int(byte_count))


with Cluster("--gateways=1", "--set=gateway.timeouts.linger_ms=1000") as cluster:
    lost_bytes = count_lost_bytes(cluster, "hung")
report_result(lost_bytes == 0, "all acknowledged input", f"{lost_bytes=}")
