"""One address cannot lock others out of a gateway, and no client hangs or vanishes unlogged."""

import contextlib
import os
import re
import signal
import socket
from pathlib import Path

import pytest

from cluster import wait_until
from pressure import raise_descriptor_limit
from scripted_client import (
    SOCKET_TIMEOUT_S,
    ScriptedEndpoint,
    SegmentedTlsClient,
    check_echo,
    read_until_reset,
    run_endpoint,
)

DESCRIPTOR_LIMIT = 512


def connect_from(endpoint: ScriptedEndpoint, scheme: str, hosts: list[int]) -> list[socket.socket]:
    """Connect once from 127.0.1.N for each N in `hosts`, and skip reset connections."""
    address, sockets = (endpoint.gateway.public_ip, endpoint.ports[scheme]), []
    for host in hosts:
        with contextlib.suppress(ConnectionResetError):
            source_address = f"127.0.1.{host}", 0
            sockets.append(socket.create_connection(address, SOCKET_TIMEOUT_S, source_address))
    return sockets


def test_only_many_addresses_fill_a_gateway_and_it_is_then_not_ready(tmp_path: Path) -> None:
    with run_endpoint(tmp_path) as endpoint:
        gateway = endpoint.gateway
        gateway.kill()
        gateway.command = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", *gateway.command]
        endpoint.cluster.restart_node(gateway)
        wait_until(gateway.is_ready, "the gateway")

        flood = connect_from(endpoint, "tcp", [1] * DESCRIPTOR_LIMIT)
        wait_until(lambda: endpoint.count_closes("descriptor_limit"), "a refusal")
        wait_until(lambda: endpoint.read_metric("connections") > 0.7 * DESCRIPTOR_LIMIT, "the rest")
        client = endpoint.connect("echo")
        check_echo(client)
        assert gateway.is_ready()

        flood += connect_from(endpoint, "tcp", list(range(2, 100)))
        wait_until(lambda: not gateway.is_ready(), "/ready to fail")
        with pytest.raises(ConnectionError):
            check_echo(endpoint.connect("echo"))
        check_echo(client)
        flood.clear()
        wait_until(gateway.is_ready, "/ready to succeed")


def test_silent_connections_of_one_address_displace_no_other_handshake(tmp_path: Path) -> None:
    settings = "limits.max_handshakes=64", "timeouts.handshake_ms=60000"
    with run_endpoint(tmp_path, *settings) as endpoint:
        slow_client = SegmentedTlsClient(endpoint, 1 << 16)
        flood = connect_from(endpoint, "tls", [1] * 300)
        displaced_count = len(flood) - 64
        wait_until(lambda: endpoint.count_closes("handshake_limit") >= displaced_count, "the limit")
        slow_client.tls.write(b"echo\ndata")
        assert slow_client.read_exactly(4) == b"data"


def test_every_client_of_an_unreachable_holder_is_reset_and_logged(tmp_path: Path) -> None:
    raise_descriptor_limit()
    with run_endpoint(tmp_path, "timeouts.link_ms=3000", "timeouts.tunnel_ms=2000") as endpoint:
        clients = [endpoint.connect("echo") for _ in range(1500)]
        check_echo(*clients)
        addresses = {"{}:{}".format(*client.getsockname()) for client in clients}
        holder_pid = endpoint.cluster.get_holder(endpoint.name)["pid"]
        # Without control, no takeover can reset the clients first.
        endpoint.cluster.control_nodes[0].kill()
        os.kill(holder_pid, signal.SIGSTOP)
        try:
            assert {read_until_reset(client) for client in clients} == {b""}
        finally:
            os.kill(holder_pid, signal.SIGCONT)

        def list_logged_addresses() -> set[str]:
            log = Path(endpoint.gateway.log_file).read_text()
            return set(re.findall(r'reason="gateway_lost" client_address=(\S+)', log))

        wait_until(lambda: list_logged_addresses() == addresses, "a line for each client")
        check_echo(endpoint.connect("echo"))
