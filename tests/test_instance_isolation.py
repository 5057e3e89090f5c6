"""One client's flood delays neither other clients nor a move, and its input precedes its close."""

import json
import socket
import struct
import sys
from pathlib import Path
from typing import Any

import pytest

from cluster import Cluster, wait_until
from floods import ZERO_MASK, open_websocket, run_flood
from pressure import read_heap_bytes
from sidecar_commands import build_python_command, wrap_in_sidecar

EVENT_DURATION_S = 0.001
# The largest window of a stream, doubled by its buffer's growth, and the fixed part of the bound.
MAX_HEAP_GROWTH_BYTES = 12 << 20
# Reads nothing until the file of its argument exists, and then stores what it got there.
COUNTING_SERVER = """
import os, pathlib, signal, socket, sys, time
listener = socket.create_server(("127.0.0.1", int(os.environ["PORT"])))
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
client, output_file, byte_count = listener.accept()[0], pathlib.Path(sys.argv[1]), 0
client.sendall(b"!")
while not output_file.exists():
    time.sleep(0.02)
try:
    while data := client.recv(65536):
        byte_count += len(data)
    output_file.write_text(f"{byte_count} finished")
except ConnectionResetError:
    output_file.write_text(f"{byte_count} reset")
signal.pause()
"""


def create_slow_service(cluster: Cluster, name: str, record_file: Path) -> dict[str, int]:
    child = build_python_command(Path(__file__).with_name("isolation_service.py"))
    command = wrap_in_sidecar([*child, str(EVENT_DURATION_S), str(record_file)])
    return cluster.create_service(name, "tcp", "ws", "quic", command=command)


def query_event_count(client: socket.socket) -> int:
    client.sendall(b"\n")
    return int(client.recv(64))


def read_close_record(record_file: Path) -> Any:
    return json.loads(wait_until(lambda: record_file.read_text(), "the close of the WebSocket"))


@pytest.mark.parametrize("kind", ["messages", "datagrams", "streams"])
def test_flood_delays_neither_another_client_nor_a_move(
    cluster: Cluster, tmp_path: Path, kind: str
) -> None:
    ports = create_slow_service(cluster, kind, tmp_path / "records")
    pid = cluster.get_holder(kind)["pid"]
    with socket.create_connection((cluster.gateways[0].public_ip, ports["tcp"]), 60) as client:
        query_event_count(client)
        initial_heap_bytes = read_heap_bytes(pid)
        with run_flood(cluster, ports, kind):
            wait_until(lambda: query_event_count(client) > 1000, "events of the flood")
            # Counting the flood's events for each round trip is independent of the machine's speed.
            counts = [query_event_count(client) for _ in range(21)]
            assert counts[-1] - counts[0] < 20 * 50
            assert read_heap_bytes(pid) - initial_heap_bytes < MAX_HEAP_GROWTH_BYTES
            cluster.run_command("move", kind, "--max-attempts=1")
            moved_count = query_event_count(client)
            wait_until(lambda: query_event_count(client) > moved_count + 500, "further events")
    cluster.run_command("service", "delete", kind)


@pytest.mark.parametrize(
    ("close_frame", "expected"),
    [
        (b"\x88\x86" + ZERO_MASK + struct.pack("!H", 4001) + b"quit", ("finished", 4001, "quit")),
        (b"", ("client_reset", 1006, "")),
    ],
    ids=["left", "vanished"],
)
def test_sidecar_service_gets_headers_messages_and_close_status(
    cluster: Cluster, tmp_path: Path, close_frame: bytes, expected: tuple[str, int, str]
) -> None:
    record_file = tmp_path / "records"
    record_file.touch()
    ports = create_slow_service(cluster, f"close-{expected[1]}", record_file)
    headers = b"Cookie: a=caf\xe9\r\nCookie: b=2\r\n" + b"Via: proxy\r\n" * 200
    with open_websocket((cluster.gateways[0].public_ip, ports["ws"]), headers) as client:
        client.sendall((b"\x82\x80" + ZERO_MASK) * 200 + close_frame)
    record = read_close_record(record_file)
    assert (record["name"], record["code"], record["reason"]) == expected
    assert record["message_count"] == 200
    assert record["request"]["headers"]["cookie"] == "a=café; b=2"
    assert record["request"]["raw_headers"].count(["Via", "proxy"]) == 200


def test_forwarded_server_gets_all_input_before_the_reset(cluster: Cluster, tmp_path: Path) -> None:
    output_file, gateway = tmp_path / "result", cluster.gateways[0]
    server = [sys.executable, "-c", COUNTING_SERVER, str(output_file)]
    command = wrap_in_sidecar(server, "--forward=localhost:0")
    port = cluster.create_service("forwarded", "tls", command=command)["tls"]
    connection = socket.create_connection((gateway.public_ip, port), 60)
    # Python closes without close_notify, which is a failure of the connection.
    with cluster.create_tls_context().wrap_socket(
        connection, server_hostname="localhost"
    ) as client:
        assert client.recv(1) == b"!"
        client.sendall(bytes(10_000))
        client_address = "{}:{}".format(*client.getsockname())
    wait_until(lambda: client_address in Path(gateway.log_file).read_text(), "the logged close")
    output_file.touch()
    assert wait_until(output_file.read_text, "the end of the input") == "10000 reset"
