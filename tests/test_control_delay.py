"""Gateways whose control traffic is late."""

import asyncio
import os
import re
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import LEDGER_COMMAND, Cluster, Node, run_dev_cluster, wait_until
from delay_relay import DelayRelay
from quic_client import LedgerStream, QuicClient
from sidecar_commands import wrap_in_sidecar

DELAY_S = 3
# It ignores SIGTERM, so that its own exit does not close the connection.
ECHO_SERVER = """
import os, signal, socket
signal.signal(signal.SIGTERM, signal.SIG_IGN)
listener = socket.create_server(("127.0.0.1", int(os.environ["PORT"])))
client = listener.accept()[0]
client.sendall(client.recv(100))
client.recv(100)
"""


def insert_relay(
    cluster: Cluster, gateway: Node, background_loop: asyncio.AbstractEventLoop
) -> DelayRelay:
    """Restart `gateway` behind a relay to the control nodes."""
    relay, config_file = DelayRelay(background_loop), Path(gateway.config_file)
    control_ips = "|".join(re.escape(node.ip) for node in cluster.control_nodes)
    config_file.write_text(
        re.sub(
            rf"({control_ips}):(\d+)",
            lambda match: relay.add_destination(match[1], int(match[2])),
            config_file.read_text(),
        )
    )
    gateway.kill()
    cluster.restart_node(gateway)
    wait_until(gateway.is_ready, f"{gateway.name} to be ready")
    return relay


def wait_for_version(gateway: Node, version: int) -> None:
    wait_until(
        lambda: gateway.read_metrics()["splice_gateway_map_version"] >= version,
        f"{gateway.name} to apply version {version}",
        timeout_s=60,
    )


def test_delayed_gateways_follow_the_map(
    tmp_path: Path, background_loop: asyncio.AbstractEventLoop
) -> None:
    """The first gateway has a watch stream when the delay starts. The second must open one."""
    with run_dev_cluster(tmp_path, "--gateways=3") as cluster:
        gateways = cluster.gateways[:2]
        relays = [insert_relay(cluster, gateway, background_loop) for gateway in gateways]
        for relay in relays:
            relay.delay_s = DELAY_S
        relays[1].close_connections()
        port = cluster.create_service("ledger", "tcp")["tcp"]
        version = cluster.run_json("service", "get", "ledger")["version"]

        for gateway in gateways:
            wait_for_version(gateway, version)
            with socket.create_connection((gateway.public_ip, port), 30) as client:
                client.sendall(b"request\n")
                assert client.recv(100).startswith(b"1 ")
        assert "leaving a control node" not in Path(gateways[0].log_file).read_text()

        def has_confirmed_version() -> bool:
            status = cluster.run_json("status")["gateways"][0]
            assert not status["is_live"]
            return bool(status["load"]["applied_version"] >= version)

        wait_until(has_confirmed_version, "a delayed heartbeat", timeout_s=60)


@pytest.mark.parametrize("runtime", ["sdk", "forward"])
def test_deletion_is_logged_although_the_instance_stops_first(
    tmp_path: Path, background_loop: asyncio.AbstractEventLoop, runtime: str
) -> None:
    """A forwarding sidecar cannot move, so it stops at its agent's SIGTERM."""
    command = LEDGER_COMMAND
    if runtime == "forward":
        command = wrap_in_sidecar([sys.executable, "-c", ECHO_SERVER], "--forward=localhost:0")
    with run_dev_cluster(tmp_path) as cluster:
        gateway = cluster.gateways[0]
        relay = insert_relay(cluster, gateway, background_loop)
        port = cluster.create_service("deleted", "tcp", command=command)["tcp"]
        with socket.create_connection((gateway.public_ip, port), 30) as client:
            client.sendall(b"request\n")
            assert client.recv(100)
            relay.delay_s = 600
            cluster.run_command("service", "delete", "deleted")
            with pytest.raises(ConnectionResetError):
                client.recv(100)

        def list_close_metrics() -> list[str]:
            return list_nonzero_metrics(gateway, "closes_total")

        metrics = wait_until(list_close_metrics, "the close")
        assert metrics == ['splice_gateway_closes_total{reason="service_deleted"}']


def list_nonzero_metrics(node: Node, substring: str) -> list[str]:
    return [name for name, value in node.read_metrics().items() if substring in name and value]


def wait_for_link_failure(gateway: Node) -> None:
    wait_until(lambda: list_nonzero_metrics(gateway, "link_failures_total{"), "a link failure")


@pytest.mark.parametrize("holder_signal", [signal.SIGKILL, signal.SIGSTOP], ids=["lost", "paused"])
def test_new_clients_wait_while_the_holder_has_no_link(
    tmp_path: Path, background_loop: asyncio.AbstractEventLoop, holder_signal: signal.Signals
) -> None:
    """They reach a lost holder's successor, and outlast `connect_ms` for a paused holder."""
    is_lost = holder_signal == signal.SIGKILL
    timeouts = ["connect_ms=60000"] if is_lost else ["connect_ms=1000", "link_ms=1000"]
    options = [f"--set=gateway.timeouts.{timeout}" for timeout in timeouts]
    with run_dev_cluster(tmp_path, *options) as cluster:
        gateway = cluster.gateways[0]
        relay = insert_relay(cluster, gateway, background_loop)
        ports = cluster.create_service("ledger", "tcp", "quic")
        with socket.create_connection((gateway.public_ip, ports["tcp"]), 30) as old_client:
            old_client.sendall(b"request\n")
            pid = int(old_client.recv(100).split()[4])
            relay.delay_s = 1.5
            os.kill(pid, holder_signal)
            wait_for_link_failure(gateway)
            with socket.create_connection((gateway.public_ip, ports["tcp"]), 30) as client:
                client.sendall(b"request\n")
                stream = LedgerStream(QuicClient(cluster, (gateway.public_ip, ports["quic"])))
                if not is_lost:
                    stream.client.run_for(1.5)
                    os.kill(pid, signal.SIGCONT)
                stream.exchange_requests()
                assert (int(client.recv(100).split()[4]) != pid) == is_lost


def test_name_server_with_a_delayed_watch_denies_no_new_name(
    tmp_path: Path, background_loop: asyncio.AbstractEventLoop
) -> None:
    settings = ["port=5300", 'zones=["play.test"]', 'name_servers=["ns.example.test"]']
    options = [f"--set=gateway.dns.{setting}" for setting in settings]
    with run_dev_cluster(tmp_path, "--control-nodes=1", *options) as cluster:
        gateway = cluster.gateways[0]

        def is_denied() -> bool:
            command = ["dig", "-r", f"@{gateway.public_ip}", "-p", "5300", "new.play.test"]
            return "NXDOMAIN" in subprocess.check_output(command, text=True)

        relay = insert_relay(cluster, gateway, background_loop)
        wait_until(is_denied, "a confirmed map")
        # Only the watch has old requests. Its delay grows too slowly for its silence timeout.
        relay.delay_ratio = 0.22
        time.sleep(11)
        # The command waits for the gateways for a while, so the test polls for the commit.
        with ThreadPoolExecutor(1) as executor:
            executor.submit(cluster.create_service, "new", "tcp")
            wait_until(
                lambda: cluster.run_command("service", "get", "new", check=False).returncode == 0,
                "the service",
            )
            time.sleep(1.5)
            assert not is_denied()
