"""An unmodified server finishes its final save before its successor loads the file."""

import socket
import sys
from pathlib import Path

import pytest

from cluster import Cluster, is_process_running, run_dev_cluster, run_splice, wait_until
from shutdowns import build_stop_arguments, create_service
from sidecar_commands import wrap_in_sidecar

# It answers with the content that its file had at its start. Its save takes `sys.argv[1]` seconds.
SERVER = """
import os, pathlib, signal, socket, sys, time
path = pathlib.Path("state")
# A move cannot carry this socket.
unmovable = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 15)
state = path.read_bytes() if path.exists() else b"empty"
def save_state(*_):
    time.sleep(float(sys.argv[1]))
    path.write_bytes(b"saved")
    sys.exit()
signal.signal(signal.SIGTERM, save_state)
listener = socket.create_server(("127.0.0.1", int(os.environ["PORT"])))
while True:
    with listener.accept()[0] as client:
        client.sendall(state)
"""
OPTIONS = ("--hosts=1", "--control-nodes=1", "--gateways=1")


def create_server(cluster: Cluster, save_duration_s: int, *options: str) -> int:
    server = [sys.executable, "-c", SERVER, str(save_duration_s)]
    command = wrap_in_sidecar(server, "--forward=127.0.0.1:0", *options)
    return create_service(cluster, "store", "--", *command)


def read_state(cluster: Cluster, port: int) -> bytes:
    with socket.create_connection((cluster.gateways[0].public_ip, port), 30) as client:
        return client.recv(100)


@pytest.mark.parametrize("action", ["shutdown", "restart"])
def test_successor_loads_the_final_save(tmp_path: Path, action: str) -> None:
    with run_dev_cluster(tmp_path / "cluster", *OPTIONS) as cluster:
        port = create_server(cluster, 4)
        assert read_state(cluster, port) == b"empty"
        holder = cluster.get_holder("store")
        if action == "shutdown":
            run_splice(*build_stop_arguments(cluster, "host-1"), check=False)
        else:
            cluster.run_command("service", "restart", "store")
        cluster.wait_for_new_holder("store", holder)
        assert read_state(cluster, port) == b"saved"


def test_save_of_a_refusing_server_ends_before_the_shutdown_timeout(tmp_path: Path) -> None:
    """The host may power off as soon as the command has returned."""
    with run_dev_cluster(tmp_path / "cluster", *OPTIONS[1:], "--hosts=2") as cluster:
        port = create_server(cluster, 8, "--save-timeout-ms=12000")
        assert read_state(cluster, port) == b"empty"
        result = run_splice(*build_stop_arguments(cluster, "host-1"), "--timeout-s=30", check=False)
        files = Path(cluster.get_node("host-1").data_directory).rglob("state")
        assert [path.read_bytes() for path in files] == [b"saved"], result.stderr
        assert "have lost their state and connections: store" in result.stderr


def test_hung_save_ends_at_the_save_timeout(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", *OPTIONS) as cluster:
        port = create_server(cluster, 600, "--save-timeout-ms=500")
        assert read_state(cluster, port) == b"empty"
        pid = cluster.get_holder("store")["pid"]
        cluster.run_command("service", "delete", "store")
        wait_until(lambda: not is_process_running(pid), "the sidecar to exit")
