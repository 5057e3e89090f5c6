"""The gateway delivers a client's input completely, and only to the service that it dialled."""

import fcntl
import os
import signal
import socket
import struct
import termios
import time
from pathlib import Path

import pytest

from cluster import Cluster, run_dev_cluster, wait_until
from quic_client import QuicClient
from scripted_client import (
    SMALL_CLUSTER_OPTIONS,
    SOCKET_TIMEOUT_S,
    ScriptedEndpoint,
    SegmentedTlsClient,
    check_echo,
)
from scripted_quic_client import create_scripted_service, start_observer, wait_for_event
from sidecar_commands import build_python_command, wrap_in_sidecar

# More than a stream's initial credit, and less than a client's initial congestion window.
REQUEST_COUNT = 4000
# More than the window of a paused stream, and less than that plus the gateway's socket buffer.
PAUSED_INPUT_BYTES = 24_000
PAUSING_SERVICE = """
import pathlib, sys
from splice_sdk import Service, run

class PausingService(Service):
    received_bytes = 0
    def snapshot(self): return b""
    def restore(self, snapshot): pass
    def handle_open(self, stream, info):
        self.context.pause_reading(stream)
        self.context.send(stream, b"!")
    def handle_data(self, stream, data):
        self.received_bytes += len(data)
        self.context.pause_reading(stream)
    def handle_close(self, stream, reason):
        pathlib.Path(sys.argv[1]).write_text(f"{self.received_bytes} {reason['name']}")

run(PausingService)
"""


@pytest.mark.parametrize("scheme", ["tcp", "tls"])
def test_input_that_precedes_a_reset_reaches_the_service(cluster: Cluster, scheme: str) -> None:
    gateway = cluster.gateways[0]
    ports = cluster.create_service(f"last-input-{scheme}", "tcp", "tls")
    holder_pid = cluster.get_holder(f"last-input-{scheme}")["pid"]
    observer = socket.create_connection((gateway.public_ip, ports["tcp"]), SOCKET_TIMEOUT_S)
    replies = observer.makefile()

    def count_other_requests() -> int:
        observer.sendall(b"\n")
        sequence, _, total, *_ = replies.readline().split()
        return int(total) - int(sequence)

    assert count_other_requests() == 0
    # A stopped holder grants no credit, so the reset arrives while the input is still unread.
    os.kill(holder_pid, signal.SIGSTOP)
    try:
        client = socket.create_connection((gateway.public_ip, ports[scheme]), SOCKET_TIMEOUT_S)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        if scheme == "tls":
            client = cluster.create_tls_context().wrap_socket(client, server_hostname="localhost")
        with client:
            client.sendall(b"x\n" * REQUEST_COUNT)
        gateway.read_metrics()
    finally:
        os.kill(holder_pid, signal.SIGCONT)
    wait_until(lambda: count_other_requests() == REQUEST_COUNT, "all requests of the reset client")


def test_paused_service_gets_all_acknowledged_input_before_a_reset(
    cluster: Cluster, tmp_path: Path
) -> None:
    script, result_file = tmp_path / "service.py", tmp_path / "result"
    script.write_text(PAUSING_SERVICE)
    command = wrap_in_sidecar([*build_python_command(script), str(result_file)])
    port = cluster.create_service("pausing", "tcp", command=command)["tcp"]
    address = cluster.gateways[0].public_ip, port
    with socket.create_connection(address, SOCKET_TIMEOUT_S) as client:
        assert client.recv(1) == b"!"
        client.sendall(bytes(PAUSED_INPUT_BYTES))
        wait_until(
            lambda: fcntl.ioctl(client, termios.TIOCOUTQ, bytes(4)) == bytes(4),
            "the acknowledgement of all input",
        )
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    result = wait_until(lambda: result_file.exists() and result_file.read_text(), "the reset")
    assert result == f"{PAUSED_INPUT_BYTES} client_reset"


def test_hung_service_gets_the_last_input_of_departed_clients(tmp_path: Path) -> None:
    linger_s = 0.2
    options = [*SMALL_CLUSTER_OPTIONS, f"--set=gateway.timeouts.linger_ms={linger_s * 1000:.0f}"]
    with run_dev_cluster(tmp_path, *options) as cluster:
        ip = cluster.gateways[0].public_ip
        quic_address = ip, create_scripted_service(cluster)["quic"]
        tcp_address = ip, cluster.create_service("ledger", "tcp")["tcp"]
        quic_observer, quic_client = (QuicClient(cluster, quic_address) for _ in range(2))
        observer_id = start_observer(quic_observer)
        upload_id = quic_client.open_stream(is_unidirectional=True)
        tcp_observer = socket.create_connection(tcp_address, SOCKET_TIMEOUT_S)
        replies = tcp_observer.makefile()

        def count_other_requests() -> int:
            tcp_observer.sendall(b"\n")
            sequence, _, total, *_ = replies.readline().split()
            return int(total) - int(sequence)

        assert count_other_requests() == 0
        holder_pids = [cluster.get_holder(name)["pid"] for name in ("ledger", "scripted")]
        for pid in holder_pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            with socket.create_connection(tcp_address, SOCKET_TIMEOUT_S) as client:
                client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                client.sendall(b"x\n" * REQUEST_COUNT)
            quic_client.upload_and_close(upload_id, bytes(PAUSED_INPUT_BYTES))
            time.sleep(10 * linger_s)
        finally:
            for pid in holder_pids:
                os.kill(pid, signal.SIGCONT)
        wait_until(lambda: count_other_requests() == REQUEST_COUNT, "all TCP input")
        wait_for_event(quic_observer, observer_id, f"input {PAUSED_INPUT_BYTES}")


def test_service_that_was_deleted_during_a_handshake_serves_after_a_restore(tmp_path: Path) -> None:
    options = [*SMALL_CLUSTER_OPTIONS, "--set=gateway.worker_count=1"]
    with run_dev_cluster(tmp_path / "cluster", *options) as cluster:
        endpoint, backup_file = ScriptedEndpoint(cluster), str(tmp_path / "backup")
        cluster.run_command("backup", backup_file)
        late_client = SegmentedTlsClient(endpoint, 1 << 16)
        cluster.run_command("service", "delete", endpoint.name)
        wait_until(lambda: endpoint.read_metric("services") == 0, "the deletion")
        late_client.flush_output()
        wait_until(lambda: endpoint.read_metric("handshakes") == 0, "the end of the handshake")
        cluster.run_command("restore", backup_file)
        wait_until(lambda: cluster.get_holder(endpoint.name), "the restored service")
        wait_until(lambda: endpoint.read_metric("services") == 1, "the restored route")
        check_echo(endpoint.connect("echo", "tls"))
