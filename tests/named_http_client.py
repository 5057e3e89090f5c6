"""Creates services that run named_http_server.py, and connects to them by server name."""

import http.client
import io
import select
import socket
import ssl
import sys
from pathlib import Path

import pytest

from cluster import Cluster
from sidecar_commands import wrap_in_sidecar

TIMEOUT_S = 30
SERVER_FILE = str(Path(__file__).with_name("named_http_server.py"))


def create_http_server(cluster: Cluster, name: str, url: str) -> None:
    command = wrap_in_sidecar([sys.executable, SERVER_FILE, name], "--forward=127.0.0.1:0")
    cluster.run_command("service", "create", name, f"--listen={url}", "--", *command)


def open_socket(
    cluster: Cluster, scheme: str, port: int, server_name: str, receive_buffer_bytes: int = 0
) -> socket.socket:
    connection = socket.socket()
    connection.settimeout(TIMEOUT_S)
    if receive_buffer_bytes:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_bytes)
    connection.connect((cluster.gateways[0].public_ip, port))
    if scheme == "ws":
        return connection
    context = cluster.create_tls_context()
    context.check_hostname = False
    client = context.wrap_socket(connection, server_hostname=server_name)
    read_session_ticket(client)
    return client


def read_session_ticket(client: ssl.SSLSocket) -> None:
    """`connect` reads in a second thread, and OpenSSL cannot process a ticket during a write."""
    client.setblocking(False)
    while not (client.session and client.session.has_ticket):
        assert select.select([client], [], [], TIMEOUT_S)[0], "no session ticket arrived"
        with pytest.raises(ssl.SSLWantReadError):
            client.recv(1)
    client.settimeout(TIMEOUT_S)


def read_response(reader: io.BufferedIOBase) -> tuple[int, str]:
    status = int(reader.readline().split()[1])
    return status, reader.read(int(http.client.parse_headers(reader)["Content-Length"])).decode()
