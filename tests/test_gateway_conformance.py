"""Unusual clients of the gateway's QUIC and monitoring ports."""

import contextlib
import os
import socket
import time
import tomllib
from pathlib import Path

import pytest

from cluster import Cluster, run_dev_cluster
from quic_client import QuicClient
from scripted_client import SMALL_CLUSTER_OPTIONS, SOCKET_TIMEOUT_S
from scripted_quic_client import create_scripted_service

QUIC_VERSION_1 = (1).to_bytes(4)


def test_unknown_quic_version_is_negotiated_for_any_connection_id(cluster: Cluster) -> None:
    address = cluster.gateways[0].public_ip, cluster.create_service("ledger", "quic")["quic"]
    QuicClient(cluster, address).open_stream()
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(SOCKET_TIMEOUT_S)
        # A short packet gets no answer, so the first answer belongs to the next packet.
        client.sendto(b"\xc0abcd\x01a\x01b".ljust(1199, b"\0"), address)
        for id_len in (0, 20, 21, 255):
            destination_id, source_id = (bytes([id_len]) + os.urandom(id_len) for _ in range(2))
            client.sendto((b"\xc0abcd" + destination_id + source_id).ljust(1200, b"\0"), address)
            response = client.recv(2048)
            assert response[1:].startswith(bytes(4) + source_id + destination_id)
            assert response.endswith(QUIC_VERSION_1)


def test_idle_connections_do_not_delay_a_readiness_probe(cluster: Cluster) -> None:
    gateway = cluster.gateways[0]
    config = tomllib.loads(Path(gateway.config_file).read_text())
    ip, _, port = config["metrics_address"].rpartition(":")
    with contextlib.ExitStack() as stack:
        idle = [stack.enter_context(socket.create_connection((ip, int(port)))) for _ in range(20)]
        assert gateway.is_ready()
        # It would have closed the newest one too, had the probe waited for their timeout.
        idle[15].settimeout(0.2)
        with pytest.raises(TimeoutError):
            idle[15].recv(1)


def test_steady_client_keeps_its_whole_window_unless_credit_is_withheld(tmp_path: Path) -> None:
    options = [*SMALL_CLUSTER_OPTIONS, "--set=gateway.quic.withhold_credit=false"]
    with run_dev_cluster(tmp_path, *options) as cluster:
        address = cluster.gateways[0].public_ip, create_scripted_service(cluster)["quic"]
        client = QuicClient(cluster, address)
        stream_id, quic = client.open_stream(is_unidirectional=True), client.quic
        for _ in range(40):
            quic.send_stream_data(stream_id, bytes(900))
            client.flush_packets()
            time.sleep(0.05)
        assert quic._remote_max_data - quic._remote_max_data_used > 24_000
