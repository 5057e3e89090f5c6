"""A Python service keeps its state and output at a finish, a failover and an oversized move."""

import contextlib
import itertools
import os
import signal
import socket
import struct
import threading
from pathlib import Path

import pytest
from websockets import ConnectionClosed, WebSocketException
from websockets.sync.client import connect

from cluster import Cluster, wait_until
from quic_client import QuicClient
from sidecar_commands import build_python_command, wrap_in_sidecar
from test_failover import SERVICE, wait_for_protection
from test_libraries import TIMEOUT_S, Service


def create_service(cluster: Cluster, name: str, *sidecar_options: str) -> Service:
    command = build_python_command(Path(__file__).with_name("library_service.py"))
    ports = cluster.create_service(name, "ws", command=wrap_in_sidecar(command, *sidecar_options))
    return Service(cluster, "python", name, (cluster.gateways[0].public_ip, ports["ws"]))


def test_exit_after_finish_service_loses_no_output(cluster: Cluster) -> None:
    with create_service(cluster, "finishing").connect_client() as client:
        client.send("context.send(stream, bytes(1_000_000)), context.finish_service(), exit()")
        assert [len(message) for message in client] == [1_000_000]


def test_background_change_without_a_command_reaches_the_replica(
    isolated_cluster: Cluster, tmp_path: Path
) -> None:
    cluster, path = isolated_cluster, tmp_path / "snapshots"
    service = create_service(cluster, SERVICE)
    cluster.run_command("service", "update", SERVICE, "--replicas=1")
    with service.connect_client() as client:
        record_count = f"print(state.count, file=open({str(path)!r}, 'a'))"
        service.set_snapshot(client, f"{record_count} or json.dumps(vars(state))")
        client.send("[asyncio.create_task(increment_count(1))]")
        wait_until(lambda: path.exists() and path.read_text().count("1") > 10, "later snapshots")
        os.kill(wait_for_protection(cluster)["holder"]["pid"], signal.SIGKILL)
        assert service.read_value(client, "state.count") == 1


def test_checkpoint_renews_no_input_quota(isolated_cluster: Cluster) -> None:
    service = create_service(isolated_cluster, SERVICE)
    isolated_cluster.run_command("service", "update", SERVICE, "--replicas=1")
    queued_bytes = (
        "max([0] + [it.size_bytes for it in __import__('gc').get_objects()"
        " if type(it).__name__ == 'EventQueue'])"
    )
    with service.connect_client() as client, service.connect_client() as uploader:

        def upload_messages() -> None:
            with contextlib.suppress(ConnectionClosed):
                for message in itertools.repeat("increment_count(0.02)".ljust(16_000)):
                    uploader.send(message)

        threading.Thread(target=upload_messages, daemon=True).start()
        try:
            wait_until(lambda: service.read_value(client, "state.count") > 40, "the handlers")
            assert service.read_value(client, queued_bytes) < 1 << 20
        finally:
            uploader.socket.shutdown(socket.SHUT_RDWR)


def test_forced_move_answers_the_largest_waiting_requests_with_503(cluster: Cluster) -> None:
    command = build_python_command(Path(__file__).with_name("blocking_service.py"))
    port = cluster.create_service("polls", "ws", command=wrap_in_sidecar(command))["ws"]
    address = cluster.gateways[0].public_ip, port
    with contextlib.ExitStack() as stack:
        client = stack.enter_context(connect("ws://{}:{}/polls".format(*address), proxy=None))
        polls = []
        for body_bytes in (60 << 20, 5 << 20):
            polls.append(stack.enter_context(socket.create_connection(address, TIMEOUT_S)))
            head = b"GET /poll HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n" % body_bytes
            polls[-1].sendall(head + bytes(body_bytes))

        def count_polls() -> int:
            client.send("count")
            return int(client.recv(TIMEOUT_S))

        wait_until(lambda: count_polls() == 2, "both requests")
        cluster.run_command("move", "polls", "--force")
        client.send("answer")
        assert [poll.recv(12) for poll in polls] == [b"HTTP/1.1 503", b"HTTP/1.1 200"]


def test_burst_of_short_streams_waits_for_slow_handlers(cluster: Cluster) -> None:
    command = build_python_command(Path(__file__).with_name("library_service.py"))
    port = cluster.create_service("burst", "quic", command=wrap_in_sidecar(command))["quic"]
    client = QuicClient(cluster, (cluster.gateways[0].public_ip, port))
    reply_stream = client.open_stream()
    client.quic.send_stream_data(reply_stream, b"report_count(stream, 1500)")
    for _ in range(1500):
        client.quic.send_stream_data(client.open_stream(True), b"+", True)
    assert client.read_line(reply_stream).strip() == b"1500"


def test_abandoned_requests_do_not_refuse_a_move(cluster: Cluster) -> None:
    command = build_python_command(Path(__file__).with_name("unanswering_service.py"))
    port = cluster.create_service("abandoned", "ws", command=wrap_in_sidecar(command))["ws"]
    address, body_bytes = (cluster.gateways[0].public_ip, port), 1_000_000
    with connect("ws://{}:{}".format(*address), proxy=None) as monitor:
        assert monitor.recv(TIMEOUT_S) == "open"
        for _ in range(270):
            with socket.create_connection(address, TIMEOUT_S) as poll:
                head = b"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n" % body_bytes
                poll.sendall(head + bytes(body_bytes))
                assert monitor.recv(TIMEOUT_S) == "request"
                poll.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            assert monitor.recv(TIMEOUT_S) == "close"
        cluster.run_command("move", "abandoned")


def test_checkpoint_keeps_the_charge_of_closed_streams(isolated_cluster: Cluster) -> None:
    # Closed streams of one address may leave 512 KiB, and each of these leaves over 100 KiB.
    service = create_service(isolated_cluster, SERVICE, f"--memory-budget-bytes={16 << 20}")
    isolated_cluster.run_command("service", "update", SERVICE, "--replicas=1")
    wait_for_protection(isolated_cluster)
    with service.connect_client() as monitor:
        for _ in range(6):
            with (
                contextlib.suppress(OSError, WebSocketException),
                service.connect_client() as client,
            ):
                for _ in range(400):
                    client.send("increment_count(0.2)")
                client.ping().wait(TIMEOUT_S)
                client.socket.setsockopt(
                    socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
                )
                client.socket.shutdown(socket.SHUT_RD)
                client.socket.close()
        # Each reply waits for a checkpoint.
        count = service.read_value(monitor, "state.count")
        wait_until(lambda: service.read_value(monitor, "state.count") > count + 30, "checkpoints")
        with pytest.raises((OSError, WebSocketException)), service.connect_client() as client:
            service.read_value(client, "state.count")


def test_service_learns_that_a_quic_client_has_stopped_reading(cluster: Cluster) -> None:
    command = build_python_command(Path(__file__).with_name("library_service.py"))
    port = cluster.create_service("stopped", "quic", command=wrap_in_sidecar(command))["quic"]
    client = QuicClient(cluster, (cluster.gateways[0].public_ip, port))
    stream, reply_stream = client.open_stream(), client.open_stream()
    client.quic.send_stream_data(
        stream, b"setattr(state, 'reader', stream), context.send(stream, '\\n')"
    )
    client.read_line(stream)

    def is_output_stopped() -> bool:
        request = "context.request_writable(state.reader)"
        reply = "context.send(stream, f'{context.is_output_stopped(state.reader)}\\n')"
        client.quic.send_stream_data(reply_stream, f"{request}, {reply}".encode())
        return client.read_line(reply_stream).strip() == b"True"

    assert [is_output_stopped(), is_output_stopped()] == [False, False]
    client.quic.stop_stream(stream, 7)
    wait_until(is_output_stopped, "the report of STOP_SENDING")


def test_close_of_a_connection_discards_the_input_of_its_moved_stream(cluster: Cluster) -> None:
    command = build_python_command(Path(__file__).with_name("login_service.py"))
    port = cluster.create_service("login", "quic", command=wrap_in_sidecar(command))["quic"]
    client, monitor = (QuicClient(cluster, (cluster.gateways[0].public_ip, port)) for _ in "ab")

    def send_line(sender: QuicClient, stream: int, line: bytes) -> bytes:
        sender.quic.send_stream_data(stream, line)
        return sender.read_line(stream).strip()

    stream, monitor_stream = client.open_stream(), monitor.open_stream()
    send_line(client, stream, b"hello")
    cluster.run_command("move", "login")
    send_line(client, stream, b"wrong password")
    client.quic.send_stream_data(stream, b"command")
    send_line(client, client.open_stream(), b"hello")
    wait_until(
        lambda: b"closed,closed" in send_line(monitor, monitor_stream, b"report"), "the close"
    )
    assert (
        send_line(monitor, monitor_stream, b"report") == b"hello,wrong password,hello,closed,closed"
    )


def test_repeated_kill_of_the_child_is_a_failover(isolated_cluster: Cluster) -> None:
    get_pids = "[(os := __import__('os')).getpid(), os.getppid()]"
    service = create_service(isolated_cluster, SERVICE)
    isolated_cluster.run_command("service", "update", SERVICE, "--replicas=1")
    with service.connect_client() as client:
        for _ in range(2):
            child_pid, sidecar_pid = service.read_value(client, get_pids)

            def is_protected(pid: int = sidecar_pid) -> bool:
                return bool(wait_for_protection(isolated_cluster)["holder"]["pid"] == pid)

            wait_until(is_protected, "a replica of the current holder")
            os.kill(child_pid, signal.SIGKILL)
        assert service.read_value(client, get_pids)[0] != child_pid
