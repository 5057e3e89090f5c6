"""A finished service closes its clients after every byte, and is deleted instead of restarted."""

import json
import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from websockets.sync.client import ClientConnection, connect

from cluster import Cluster, is_process_running, run_splice, wait_until
from quic_client import QuicClient, WebTransportClient
from sidecar_commands import LANGUAGES, build_node_command, build_python_command, wrap_in_sidecar

TIMEOUT_S = 60
H3_NO_ERROR = 0x100
OUTPUT_BYTES = 3 << 20


class Match:
    """Runs the service of test_libraries.py, which evaluates each WebSocket message."""

    def __init__(self, cluster: Cluster, language: str = "python", *options: str) -> None:
        if language == "python":
            command = build_python_command(Path(__file__).with_name("library_service.py"))
        else:
            command = build_node_command("dist/test/library-service.js")
        self.cluster, self.name = cluster, f"match-{cluster.allocate_port()}"
        schemes = ("ws", "tcp", "quic", "webtransport")
        ports = cluster.create_service(
            self.name, *schemes, command=wrap_in_sidecar(command, *options)
        )
        self.addresses = {key: (cluster.gateways[0].public_ip, port) for key, port in ports.items()}
        self.pid: int = cluster.get_holder(self.name)["pid"]

    def connect_websocket(self) -> ClientConnection:
        return connect("ws://{}:{}".format(*self.addresses["ws"]), proxy=None)

    def wait_for_removal(self) -> None:
        def is_removed() -> bool:
            return all(it["name"] != self.name for it in self.cluster.run_json("service", "list"))

        wait_until(is_removed, "the service's removal")
        wait_until(lambda: not is_process_running(self.pid), "the instance's exit")


def assert_clean_close(client: ClientConnection, *expected_messages: str) -> None:
    assert (list(client), client.close_code) == ([*expected_messages], 1000)


def send_output_and_finish(client: ClientConnection) -> None:
    """Send to the stream that was opened after `client`."""

    def is_stream_open() -> bool:
        client.send("context.send(stream, str(last_request))")
        return client.recv(TIMEOUT_S) == "None"

    wait_until(is_stream_open, "the stream")
    client.send(f"context.broadcast([2, 3], bytes({OUTPUT_BYTES})), context.finish_service()")
    assert_clean_close(client)


def finish_with_unread_output(match: Match) -> socket.socket:
    with match.connect_websocket() as client:
        reader = socket.create_connection(match.addresses["tcp"], TIMEOUT_S)
        send_output_and_finish(client)
        return reader


@pytest.mark.parametrize("language", LANGUAGES)
def test_process_may_exit_right_after_the_finish(cluster: Cluster, language: str) -> None:
    match = Match(cluster, language)
    calls = {"python": "finish_service(), exit()", "typescript": "finishService(), process.exit()"}
    with match.connect_websocket() as client:
        client.send(f"context.send(stream, 'score'), context.{calls[language]}")
        assert_clean_close(client, "score")
    match.wait_for_removal()


def test_slow_client_gets_every_byte(cluster: Cluster) -> None:
    match = Match(cluster)
    with finish_with_unread_output(match) as reader, reader.makefile("rb") as output:
        assert "finished" in cluster.run_command("move", match.name, check=False).stderr
        assert output.read() == bytes(OUTPUT_BYTES)
    match.wait_for_removal()


def test_client_that_never_reads_is_reset_at_the_timeout(cluster: Cluster) -> None:
    match = Match(cluster, "python", "--finish-timeout-ms=200")
    with finish_with_unread_output(match) as reader, reader.makefile("rb") as output:
        match.wait_for_removal()
        with pytest.raises(ConnectionResetError):
            output.read()


@pytest.mark.parametrize(
    ("scheme", "client_type"), [("quic", QuicClient), ("webtransport", WebTransportClient)]
)
def test_quic_client_gets_every_byte(
    cluster: Cluster, scheme: str, client_type: type[QuicClient]
) -> None:
    match = Match(cluster)
    with match.connect_websocket() as client:
        reader = client_type(cluster, match.addresses[scheme])
        stream_id = reader.open_stream()
        reader.quic.send_stream_data(stream_id, b"a")
        reader.flush_packets()
        send_output_and_finish(client)
    assert reader.wait_for_close().error_code in (0, H3_NO_ERROR)
    assert reader.streams[stream_id].data == bytes(OUTPUT_BYTES)
    assert reader.streams[stream_id].is_finished
    match.wait_for_removal()


def test_finish_in_the_pause_of_a_move(cluster: Cluster) -> None:
    match = Match(cluster, "python", "--freeze-timeout-ms=60000")
    with match.connect_websocket() as client, ThreadPoolExecutor() as executor:
        client.send(
            "context.hold(), context.send(stream, str(__import__('os').getpid())), "
            f"asyncio.get_running_loop().add_signal_handler({signal.SIGUSR1}, "
            "context.finish_service)"
        )
        child_pid = int(client.recv(TIMEOUT_S))
        move = executor.submit(cluster.run_command, "move", match.name, check=False)
        wait_until(lambda: not client.ping().wait(1), "the pause")
        os.kill(child_pid, signal.SIGUSR1)
        assert_clean_close(client)
        assert move.result().returncode != 0
    match.wait_for_removal()


@pytest.mark.parametrize("should_crash", [False, True])
def test_finish_during_a_control_outage(isolated_cluster: Cluster, should_crash: bool) -> None:
    match = Match(isolated_cluster)
    with match.connect_websocket() as client:
        for node in isolated_cluster.control_nodes:
            node.kill()
        client.send("context.send(stream, 'score'), context.finish_service()")
        assert_clean_close(client, "score")
    if should_crash:
        os.kill(match.pid, signal.SIGKILL)
    for node in isolated_cluster.control_nodes:
        isolated_cluster.restart_node(node)
    match.wait_for_removal()


def test_rust_matches_start_and_finish_beside_a_lobby() -> None:
    options = ["--count=10", "--rate=20", "--lifetime-ms=50", "--lobby", "--json"]
    report = json.loads(run_splice("bench", "matches", *options).stdout)
    assert report["ready"]["sample_count"] == 10
