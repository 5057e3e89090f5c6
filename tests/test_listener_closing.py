"""A listener closes only after its half-open connections have been accepted."""

import contextlib
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import wait_until
from gateway_upgrade import create_upgrader
from lab import Lab, run_lab
from test_bans import is_served

# The wait for half-open connections follows this timeout.
OPTIONS = ["--gateways=1", "--hosts=1", "--set=gateway.timeouts.handshake_ms=300000"]


@contextlib.contextmanager
def drop_acknowledgements(port: int) -> Iterator[None]:
    """Let `connect` succeed in the calling thread's namespace, but not the gateway's `accept`."""
    rule = f"tcp dport {port} tcp flags & syn == 0 drop"
    chain = f"chain output {{ type filter hook output priority 0; {rule}; }}"
    subprocess.run(["nft", f"table inet test {{ {chain}; }}"], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete table inet test"], check=True)


def list_listeners(lab: Lab, port: int) -> list[str]:
    command = ["ss", "-N", lab.gateways[0].namespace, "-Htln", "sport", f":{port}"]
    return [row.split()[3] for row in subprocess.check_output(command, text=True).splitlines()]


def wait_for_listeners(lab: Lab, port: int, expected: list[str]) -> None:
    wait_until(lambda: list_listeners(lab, port) == expected, f"the listeners to be {expected}")


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_drain_serves_a_half_open_connection(tmp_path: Path, is_cancelled: bool) -> None:
    with run_lab(tmp_path, "--control-nodes=1", *OPTIONS) as lab:
        (gateway,), port = lab.gateways, lab.create_service("ledger", "tcp")["tcp"]
        with drop_acknowledgements(port):
            client = socket.create_connection((gateway.public_ip, port), 60)
            lab.run_command("gateway", "drain", gateway.name, "--no-wait")
            wait_until(lambda: not gateway.is_ready(), "the drain")
            assert list_listeners(lab, port)
            if is_cancelled:
                lab.run_command("gateway", "uncordon", gateway.name)
                wait_until(gateway.is_ready, "the end of the drain")
        with client:
            assert is_served(client)
        if is_cancelled:
            with socket.create_connection((gateway.public_ip, port), 60) as client:
                assert is_served(client)
        else:
            wait_for_listeners(lab, port, [])


def test_change_of_bind_wildcard_serves_a_half_open_connection(tmp_path: Path) -> None:
    with run_lab(tmp_path, "--control-nodes=1", *OPTIONS) as lab:
        (gateway,), port = lab.gateways, lab.create_service("ledger", "tcp")["tcp"]
        with create_upgrader(gateway) as upgrader:
            for bind_wildcard, ip in [(False, gateway.public_ip), (True, "0.0.0.0")]:
                expected_listeners = [f"{ip}:{port}"]
                assert list_listeners(lab, port) != expected_listeners
                with (
                    drop_acknowledgements(port),
                    upgrader.change_config({"bind_wildcard": bind_wildcard}),
                ):
                    client = socket.create_connection((gateway.public_ip, port), 60)
                    upgrader.upgrade_gateway()
                with client:
                    assert is_served(client)
                wait_for_listeners(lab, port, expected_listeners)
                with socket.create_connection((gateway.public_ip, port), 60) as client:
                    assert is_served(client)
