"""One Go server on a `net.Listener`, and on a `ConnServer` that moves inside each case."""

import contextlib
import socket
import struct
from collections.abc import Callable
from pathlib import Path

from cluster import Cluster
from differential.driver import run_listener
from go_programs import LineClient, build_go_program
from sidecar_commands import wrap_in_sidecar


def record_transcript(address: tuple[str, int], run_step: Callable[[], object]) -> list[object]:
    transcript: list[object] = []
    with contextlib.ExitStack() as stack:

        def start_case(name: str) -> LineClient:
            client = LineClient(stack, address)
            assert client.send_request(name) == "started"
            if name != "result":
                run_step()
            return client

        def record_result() -> None:
            transcript.append(start_case("result").recv())

        client = start_case("read")
        client.socket.sendall(b"no newline")
        client.socket.shutdown(socket.SHUT_WR)
        record_result()

        client = start_case("read")
        client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        client.lines.close()
        client.socket.close()
        record_result()

        client = start_case("deadline")
        transcript += client.recv(), client.send_request("late")

        start_case("backpressure")
        record_result()

        transcript.append(len(start_case("download").lines.read()))

        client = start_case("half-close")
        transcript.append(client.lines.read())
        client.send("after the half-close")
        record_result()

        transcript.append(start_case("close").lines.read())
        record_result()
    return transcript


def test_transcripts_are_equal(cluster: Cluster, tmp_path: Path) -> None:
    command = [build_go_program(tmp_path, "parity")]
    with run_listener(command, {}) as address:
        host, port = address.split(":")
        expected = record_transcript((host, int(port)), lambda: None)
    ports = cluster.create_service("parity", "tcp", command=wrap_in_sidecar(command))
    public_address = cluster.gateways[0].public_ip, ports["tcp"]
    actual = record_transcript(public_address, lambda: cluster.run_command("move", "parity"))
    assert actual == expected
