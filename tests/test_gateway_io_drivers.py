"""Connections that exchange small messages behave alike on io_uring and on epoll."""

import contextlib
import os
import socket
import struct
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

import without_io_uring
from cluster import SPLICE_BINARY, run_dev_cluster, wait_until
from scripted_client import (
    SMALL_CLUSTER_OPTIONS,
    SOCKET_TIMEOUT_S,
    ScriptedEndpoint,
    check_echo,
    for_each_scheme,
    read_exactly,
    read_to_end,
    read_until_reset,
)
from scripted_service import generate_seeded_payload


@pytest.fixture(scope="module", params=["io_uring", "epoll"])
def driver(request: pytest.FixtureRequest) -> str:
    if request.param == "io_uring" and not (os.getenv("CI") or without_io_uring.is_permitted()):
        pytest.skip("io_uring is not permitted")
    return str(request.param)


@pytest.fixture(scope="module")
def endpoint(driver: str, tmp_path_factory: pytest.TempPathFactory) -> Iterator[ScriptedEndpoint]:
    options = [*SMALL_CLUSTER_OPTIONS, f"--set=gateway.io_driver={driver}"]
    with run_dev_cluster(tmp_path_factory.mktemp("cluster"), *options) as cluster:
        yield ScriptedEndpoint(cluster)


def connect_active_client(endpoint: ScriptedEndpoint, scheme: str = "tcp") -> socket.socket:
    """Return a client that has exchanged enough messages to change to io_uring."""
    client = endpoint.connect("echo", scheme, buffer_bytes=16_384)
    check_echo(*[client] * 8)
    return client


@for_each_scheme
def test_reset_of_a_client_is_detected(
    driver: str, endpoint: ScriptedEndpoint, scheme: str
) -> None:
    wait_until(lambda: endpoint.read_metric("io_uring_sockets") <= 1, "only the link")
    with connect_active_client(endpoint, scheme) as client:

        def count_ring_sockets() -> float:
            check_echo(client)
            return endpoint.read_metric("io_uring_sockets")

        expected_count = 2 if driver == "io_uring" else 0
        wait_until(lambda: count_ring_sockets() == expected_count, "the client and its link")
        reset_count = endpoint.count_closes("client_reset")
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    wait_until(lambda: endpoint.count_closes("client_reset") > reset_count, "the reset")


def test_reply_follows_a_half_close(endpoint: ScriptedEndpoint) -> None:
    with connect_active_client(endpoint) as client:
        client.sendall(b"last")
        client.shutdown(socket.SHUT_WR)
        assert read_to_end(client) == b"last"


def test_client_that_does_not_read_is_paused_and_loses_nothing_in_a_move(
    endpoint: ScriptedEndpoint,
) -> None:
    payload, sent_len = generate_seeded_payload(64_000_000), 0
    with connect_active_client(endpoint) as client, connect_active_client(endpoint, "tls") as other:
        client.settimeout(0.5)
        with contextlib.suppress(TimeoutError):
            while sent_len < len(payload):
                sent_len += client.send(payload[sent_len : sent_len + 1000])
        assert sent_len < len(payload), "the gateway applied no back pressure"
        client.settimeout(SOCKET_TIMEOUT_S)
        check_echo(other)
        endpoint.move_service()
        assert read_exactly(client, sent_len) == payload[:sent_len]
        check_echo(*[client, other] * 8)


@for_each_scheme
def test_deleted_service_resets_its_client(endpoint: ScriptedEndpoint, scheme: str) -> None:
    deleted_endpoint = ScriptedEndpoint(endpoint.cluster)
    with connect_active_client(deleted_endpoint, scheme) as client:
        endpoint.cluster.run_command("service", "delete", deleted_endpoint.name)
        assert read_until_reset(client) == b""


def test_killed_gateway_resets_its_client(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", *SMALL_CLUSTER_OPTIONS) as cluster:
        endpoint = ScriptedEndpoint(cluster)
        with connect_active_client(endpoint) as client:
            endpoint.gateway.kill()
            assert read_until_reset(client) == b""


def test_gateway_without_permission_uses_epoll_unless_io_uring_is_required(tmp_path: Path) -> None:
    wrapper, directory = tmp_path / "splice", tmp_path / "cluster"
    command = f'"{sys.executable}" "{without_io_uring.__file__}" "{SPLICE_BINARY}"'
    wrapper.write_text(f'#!/bin/sh\nexec {command} "$@"\n')
    wrapper.chmod(0o755)
    options = [*SMALL_CLUSTER_OPTIONS, "--set=gateway.io_driver=auto"]
    with run_dev_cluster(directory, *options, binary=str(wrapper)) as cluster:
        endpoint = ScriptedEndpoint(cluster)
        connect_active_client(endpoint, "tls").close()
        endpoint.gateway.kill()
        [config_file] = directory.rglob("gateway.toml")
        config_file.write_text(config_file.read_text().replace('"auto"', '"io_uring"'))
        # The delay lets the other threads run between the exit handlers and the process's end.
        delay = ["strace", "-f", "--output=/dev/null", "--inject=exit_group:delay_enter=300ms"]
        result = subprocess.run(
            [*delay, "--trace=exit_group", wrapper, "gateway", "--config", config_file],
            capture_output=True,
            text=True,
            timeout=SOCKET_TIMEOUT_S,
            check=False,
        )
        assert result.returncode == 1
        assert "the permission to use io_uring" in result.stderr
