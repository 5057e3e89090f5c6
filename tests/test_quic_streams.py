"""Streams, datagrams and closes behave alike on QUIC and WebTransport, also across moves."""

import os
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from aioquic.buffer import encode_uint_var

from cluster import Cluster, is_process_running, run_dev_cluster, wait_until
from payload import generate_payload
from quic_client import QuicClient, WebTransportClient
from scripted_quic_client import (
    SERVICE_NAME,
    create_scripted_service,
    send_commands,
    start_observer,
    wait_for_event,
)

H3_NO_ERROR, H3_INTERNAL_ERROR, H3_REQUEST_CANCELLED = 0x100, 0x102, 0x10C
FIRST_WEBTRANSPORT_ERROR = 0x52E4A40FA8DB

Connect = Callable[[], QuicClient]


@pytest.fixture(scope="module")
def ports(cluster: Cluster) -> dict[str, int]:
    return create_scripted_service(cluster)


@pytest.fixture(params=["quic", "webtransport"])
def connect(request: pytest.FixtureRequest, cluster: Cluster, ports: dict[str, int]) -> Connect:
    client_class = QuicClient if request.param == "quic" else WebTransportClient
    return lambda: client_class(cluster, (cluster.gateways[0].public_ip, ports[request.param]))


def exchange_datagram(client: QuicClient) -> None:
    client.run_until(lambda: client.is_connected)
    client.datagrams.clear()
    client.send_datagram(b"echo")
    client.run_until(lambda: client.datagrams)


def encode_stream_error(client: QuicClient, code: int) -> int:
    return code + (FIRST_WEBTRANSPORT_ERROR if isinstance(client, WebTransportClient) else 0)


def test_service_opens_more_streams_than_the_client_allows_at_once(connect: Connect) -> None:
    client = connect()
    sizes = [0, 300_000, *range(1, 199)]
    for size in sizes:
        send_commands(client, f"open_unidirectional {size}")

    def list_payloads() -> list[bytearray]:
        return [stream.data for stream in client.streams.values() if stream.is_finished]

    client.run_until(lambda: len(list_payloads()) == len(sizes))
    assert sorted(map(bytes, list_payloads())) == sorted(map(generate_payload, sizes))


def test_stalled_client_fails_before_its_queued_streams_exhaust_the_budget(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path, "--set=gateway.buffer_mib=1") as cluster:
        address = (cluster.gateways[0].public_ip, create_scripted_service(cluster)["quic"])
        observer, stalled_client = QuicClient(cluster, address), QuicClient(cluster, address)
        observer_id = start_observer(observer)
        command_id = send_commands(stalled_client, "open_many 4000")
        sender = stalled_client.quic._streams[command_id].sender
        # After this acknowledgement the client handles no packet, so its stream limit stays.
        stalled_client.run_until(lambda: not sender._buffer or stalled_client.close_event)
        assert observer.read_line(observer_id) == b"connection backlog_overflow 0"
        reply = observer.streams[send_commands(observer, "send 1000")]
        observer.run_until(lambda: reply.is_finished)
        assert reply.data == generate_payload(1000)


def test_half_closed_service_stream_survives_a_move(cluster: Cluster, connect: Connect) -> None:
    client, service_stream_id = connect(), 1
    observer_id = send_commands(client, "observe", "open_bidirectional 10")
    client.run_until(lambda: client.streams[service_stream_id].is_finished)
    assert client.streams[service_stream_id].data == generate_payload(10)
    cluster.run_command("move", SERVICE_NAME)
    client.quic.send_stream_data(service_stream_id, bytes(70_000), end_stream=True)
    client.send_datagram(b"datagram")
    wait_for_event(client, observer_id, "input 70000")
    client.run_until(lambda: client.datagrams == [b"datagram"])


def test_stream_error_codes_pass_both_ways(connect: Connect) -> None:
    client = connect()
    observer_id = send_commands(client, "observe")
    stream = client.streams[send_commands(client, "reset 7")]
    client.run_until(lambda: stream.reset_code and stream.stop_code)
    assert stream.reset_code == stream.stop_code == encode_stream_error(client, 7)
    for code, end_stream in [(8, client.quic.reset_stream), (9, client.quic.stop_stream)]:
        stream_id = send_commands(client, "nothing")
        client.run_for(0.05)
        end_stream(stream_id, encode_stream_error(client, code))
        if end_stream == client.quic.stop_stream:
            client.quic.send_stream_data(stream_id, b"", end_stream=True)
        wait_for_event(client, observer_id, f"stream client_reset {code}")


def test_paused_stream_does_not_block_its_connection(connect: Connect) -> None:
    client = connect()
    observer_id = start_observer(client, should_pause=True)
    upload_id = client.open_stream(is_unidirectional=True)
    client.quic.send_stream_data(upload_id, bytes(2_000_000), end_stream=True)
    client.run_for(0.5)
    assert b"input" not in client.streams[observer_id].data
    send_commands(client, "resume")
    wait_for_event(client, observer_id, "input 2000000")


def test_clean_close_by_service_delivers_every_byte(cluster: Cluster, connect: Connect) -> None:
    client = connect()
    stream = client.streams[send_commands(client, "send 4000000", "finish_connection")]
    client.run_until(lambda: stream.data)
    client.send_datagram(b"ping")
    client.send_packets()
    cluster.run_command("move", SERVICE_NAME)
    close = client.wait_for_close()
    assert stream.is_finished
    assert stream.data == generate_payload(4_000_000)
    assert close.error_code == (H3_NO_ERROR if isinstance(client, WebTransportClient) else 0)


def send_paused_upload(connect: Connect, byte_count: int, delay_s: float) -> tuple[QuicClient, int]:
    """Upload `byte_count` bytes to a paused stream, close cleanly, and resume the service.

    `delay_s` follows the first byte. Return the observer and the id of its event stream.
    """
    observer, client = connect(), connect()
    observer_id = start_observer(observer, should_pause=True)
    upload_id = client.open_stream(is_unidirectional=True)
    client.quic.send_stream_data(upload_id, b"x")
    client.run_for(delay_s)
    client.upload_and_close(upload_id, bytes(byte_count - 1))
    observer.run_for(0.5)
    send_commands(observer, "resume")
    return observer, observer_id


def test_clean_close_by_client_delivers_every_byte(connect: Connect) -> None:
    observer, observer_id = send_paused_upload(connect, byte_count=200_000, delay_s=0.1)
    wait_for_event(observer, observer_id, "input 200000")
    wait_for_event(observer, observer_id, "connection finished 0")


def test_clean_close_by_client_delivers_an_unfinished_stream_before_its_reset(
    cluster: Cluster, connect: Connect
) -> None:
    observer, client = connect(), connect()
    observer_id = start_observer(observer, should_pause=True)
    upload_id = client.open_stream(is_unidirectional=True)
    client.quic.send_stream_data(upload_id, b"x")
    client.run_for(0.2)
    client.upload_and_close(upload_id, bytes(99), has_fin=False)
    cluster.run_command("move", SERVICE_NAME)
    send_commands(observer, "resume")
    wait_for_event(observer, observer_id, "unfinished input 100")
    wait_for_event(observer, observer_id, "connection finished 0")


def start_paused_upload(observer: QuicClient, client: QuicClient, has_fin: bool) -> tuple[int, int]:
    """Send 200,000 bytes that the service does not read. Return the event and upload streams."""
    observer_id = start_observer(observer, should_pause=True)
    upload_id = client.open_stream(is_unidirectional=True)
    client.quic.send_stream_data(upload_id, bytes(200_000), end_stream=has_fin)
    client.flush_packets()
    return observer_id, upload_id


@pytest.mark.parametrize("code", [0, 7])
def test_input_precedes_the_code_and_reason_of_a_close(connect: Connect, code: int) -> None:
    observer, client = connect(), connect()
    observer_id, _ = start_paused_upload(observer, client, has_fin=True)
    client.close_session(code, "adiós")
    send_commands(observer, "resume")
    wait_for_event(observer, observer_id, "input 200000")
    wait_for_event(
        observer, observer_id, f"connection {'client_reset' if code else 'finished'} {code}"
    )
    wait_for_event(observer, observer_id, "reason adiós")


def test_datagrams_precede_the_close_of_their_connection(connect: Connect) -> None:
    observer, client = connect(), connect()
    observer_id = start_observer(observer)
    exchange_datagram(client)
    send_commands(observer, "sleep 500")
    for _ in range(199):
        client.send_datagram(b"next")
    client.flush_datagrams()
    client.close_session(7, "")
    wait_for_event(observer, observer_id, "datagrams before the close: 200")


def test_paused_upload_outlives_its_gateway(isolated_cluster: Cluster) -> None:
    cluster = isolated_cluster
    port = create_scripted_service(cluster)["quic"]
    client, observer = (QuicClient(cluster, (node.public_ip, port)) for node in cluster.gateways)
    observer_id = start_observer(observer, should_pause=True)
    upload_id = client.open_stream(is_unidirectional=True)
    for index in range(2):
        client.quic.send_stream_data(upload_id, bytes(100), end_stream=bool(index))
        client.flush_packets()
        # The echo shows that the instance has everything before it.
        exchange_datagram(client)

    gateway = cluster.gateways[0]
    gateway.kill()
    cluster.restart_node(gateway)
    wait_until(gateway.is_ready, "the gateway to restart")
    exchange_datagram(QuicClient(cluster, client.address))
    send_commands(observer, "resume")
    assert observer.read_line(observer_id) == b"input 200"
    assert observer.read_line(observer_id) == b"connection gateway_lost 0"


def test_input_precedes_the_reset_of_its_stream(connect: Connect) -> None:
    observer, client = connect(), connect()
    observer_id, upload_id = start_paused_upload(observer, client, has_fin=False)
    is_webtransport = isinstance(client, WebTransportClient)
    client.quic.reset_stream(upload_id, H3_REQUEST_CANCELLED if is_webtransport else 0)
    client.flush_packets()
    client.close_session(0, "")
    send_commands(observer, "resume")
    wait_for_event(observer, observer_id, "unfinished input 200000")


def test_reset_streams_with_gaps_return_their_credit(
    cluster: Cluster, ports: dict[str, int]
) -> None:
    client = QuicClient(cluster, (cluster.gateways[0].public_ip, ports["quic"]))
    observer_id = start_observer(client)
    for _ in range(100):
        stream_id = client.open_stream(is_unidirectional=True)
        client.run_until(lambda: not client.quic._streams_blocked_uni)
        client.quic._streams[stream_id].sender.highest_offset = 1000
        client.quic.reset_stream(stream_id, 8)
        wait_for_event(client, observer_id, "stream client_reset 8")


def test_reset_after_a_fin_ends_a_stream_that_has_a_gap(
    cluster: Cluster, ports: dict[str, int]
) -> None:
    client = QuicClient(cluster, (cluster.gateways[0].public_ip, ports["quic"]))
    observer_id = start_observer(client)
    stream_id, offset, code = client.open_stream(is_unidirectional=True), 9, 8
    client.send_frames(bytes([0x0F, stream_id, offset, 1]) + b"x")  # STREAM with FIN
    exchange_datagram(client)
    client.send_frames(bytes([0x04, stream_id, code, offset + 1]))  # RESET_STREAM
    wait_for_event(client, observer_id, f"stream client_reset {code}")


@pytest.mark.exclusive
def test_input_precedes_the_timeout_of_a_vanished_client(
    cluster: Cluster, ports: dict[str, int]
) -> None:
    address = (cluster.gateways[0].public_ip, ports["quic"])
    observer, client = QuicClient(cluster, address), QuicClient(cluster, address, idle_timeout=2)
    observer_id, _ = start_paused_upload(observer, client, has_fin=True)
    observer.run_for(2.5)
    send_commands(observer, "resume")
    wait_for_event(observer, observer_id, "input 200000")
    wait_for_event(observer, observer_id, "connection client_reset 0")


def test_connection_error_codes_pass_both_ways(connect: Connect) -> None:
    observer, client = connect(), connect()
    start_observer(client)
    observer_id = start_observer(observer)
    client.close(5)
    wait_for_event(observer, observer_id, "connection client_reset 5")
    send_commands(observer, "close_connection 6")
    expected = H3_INTERNAL_ERROR if isinstance(observer, WebTransportClient) else 6
    assert observer.wait_for_close().error_code == expected


def test_paused_upload_within_the_window_outlives_a_clean_close(connect: Connect) -> None:
    observer, observer_id = send_paused_upload(connect, byte_count=100, delay_s=0.5)
    observer.run_until(lambda: b"input 100" in observer.streams[observer_id].data)


def test_upload_to_a_frozen_service_outlives_a_gateway_shutdown(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path, "--set=gateway.timeouts.shutdown_ms=60000") as cluster:
        port = create_scripted_service(cluster, "--freeze-timeout-ms=20000")["quic"]
        client, observer = (
            QuicClient(cluster, (node.public_ip, port)) for node in cluster.gateways
        )
        wait_for_event(client, send_commands(client, "delay_snapshot 3000", "observe"), "observing")
        observer_id = start_observer(observer)
        upload_id = client.open_stream(is_unidirectional=True)
        client.quic.send_stream_data(upload_id, b"x")
        client.run_for(0.1)
        with ThreadPoolExecutor(1) as executor:
            move = executor.submit(cluster.run_command, "move", SERVICE_NAME)
            client.run_for(1.5)
            client.upload_and_close(upload_id, bytes(99))
            os.kill(cluster.gateways[0].pid, signal.SIGTERM)
            move.result()
        wait_for_event(observer, observer_id, "input 100")
        wait_for_event(observer, observer_id, "connection finished 0")
        observer.close()
        wait_until(lambda: not is_process_running(cluster.gateways[0].pid), "the gateway to exit")


def test_client_that_waits_for_credit_for_a_whole_message_gets_it(
    cluster: Cluster, ports: dict[str, int]
) -> None:
    """quiche's `stream_writable` waits like this: it sends DATA_BLOCKED, and no stream data."""
    client = QuicClient(cluster, (cluster.gateways[0].public_ip, ports["quic"]))
    exchange_datagram(client)
    message_len, initial_credit = 12_000, client.quic._remote_max_data
    assert initial_credit < message_len
    client.send_frames(b"\x14" + encode_uint_var(initial_credit))  # DATA_BLOCKED
    client.run_until(lambda: client.quic._remote_max_data >= message_len)
