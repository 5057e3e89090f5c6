"""Input that a paused holder has not taken when a stopping gateway reaches `shutdown_ms`."""

import os
import signal
import socket
import ssl
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from cluster import Cluster, is_process_running, run_dev_cluster, wait_until
from gateway_upgrade import create_upgrader
from quic_client import QuicClient
from scripted_client import ScriptedEndpoint, read_to_end
from scripted_quic_client import (
    SERVICE_NAME,
    create_scripted_service,
    start_observer,
    wait_for_event,
)


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    options = ["--control-nodes=1", "--set=gateway.timeouts.shutdown_ms=200"]
    with run_dev_cluster(tmp_path, *options) as running_cluster:
        yield running_cluster


@contextmanager
def pause_holder(cluster: Cluster, name: str) -> Iterator[None]:
    pid = cluster.get_holder(name)["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def test_input_of_closed_clients_outlives_the_shutdown_deadline(cluster: Cluster) -> None:
    endpoint = ScriptedEndpoint(cluster)
    gateway = endpoint.gateway
    # The larger payloads exceed a stream's credit, so they stay in the gateway's sockets.
    uploads = {
        endpoint.connect("finish", scheme): os.urandom(size)
        for scheme in ("tcp", "tls")
        for size in (50, 30_000)
    }
    assert not any(map(read_to_end, uploads))
    with endpoint.connect("echo\n") as open_client:
        assert open_client.recv(1) == b"\n"
        with pause_holder(cluster, endpoint.name):
            for client, payload in uploads.items():
                client.sendall(payload)
                with client.unwrap() if isinstance(client, ssl.SSLSocket) else client as plain:
                    plain.shutdown(socket.SHUT_WR)
            os.kill(gateway.pid, signal.SIGTERM)
            with pytest.raises(ConnectionResetError):
                open_client.recv(1)
    wait_until(lambda: not is_process_running(gateway.pid), "the gateway to exit")
    endpoint.gateway = cluster.gateways[1]
    checksums = set(map(zlib.crc32, uploads.values()))
    wait_until(lambda: set(endpoint.fetch_report()["checksums"]) == checksums, "every upload")


def test_input_in_a_predecessor_outlives_the_shutdown_deadline(cluster: Cluster) -> None:
    gateway, port = cluster.gateways[0], create_scripted_service(cluster)["quic"]
    client, open_client = (QuicClient(cluster, (gateway.public_ip, port)) for _ in range(2))
    observer = QuicClient(cluster, (cluster.gateways[1].public_ip, port))
    start_observer(client)
    start_observer(open_client)
    observer_id = start_observer(observer)
    with create_upgrader(gateway) as upgrader:
        pids = [upgrader.upgrade_without_quic(), gateway.pid]
        wait_until(lambda: gateway.read_gateway_metric("connections") == 2, "a report")
        with pause_holder(cluster, SERVICE_NAME):
            client.upload_and_close(client.open_stream(is_unidirectional=True), bytes(20_000))
            os.kill(gateway.pid, signal.SIGTERM)
            assert open_client.wait_for_close().reason_phrase == "gateway_shutdown"
        wait_for_event(observer, observer_id, "input 20000")
        wait_until(lambda: not any(map(is_process_running, pids)), "both processes to exit")
