"""A QUIC stream waits for no other, limits reopen by themselves, and a close hides no loss."""

import time
from collections.abc import Callable, Iterator

import pytest
from aioquic.buffer import encode_uint_var

from cluster import Cluster
from payload import generate_payload
from quic_client import GATEWAY_ERROR_CODE, QuicClient
from scripted_quic_client import (
    SERVICE_NAME,
    create_scripted_service,
    send_commands,
    start_observer,
    wait_for_event,
)

STREAM_WINDOW = 512 << 10
MAX_STREAM_COUNT = 256

Connect = Callable[[], QuicClient]


@pytest.fixture
def connect(cluster: Cluster) -> Iterator[Connect]:
    address = cluster.gateways[0].public_ip, create_scripted_service(cluster)["quic"]
    yield lambda: QuicClient(cluster, address)
    cluster.run_command("service", "delete", SERVICE_NAME)


def start_upload(client: QuicClient, byte_count: int) -> int:
    stream_id = client.open_stream(is_unidirectional=True)
    client.quic.send_stream_data(stream_id, bytes(byte_count), end_stream=True)
    return stream_id


def exchange_request(client: QuicClient, padding_len: int = 0) -> None:
    stream_id = send_commands(client, "x" * padding_len, "send 10")
    client.quic.send_stream_data(stream_id, b"", end_stream=True)
    client.run_until(lambda: client.streams[stream_id].is_finished)
    assert client.streams[stream_id].data == generate_payload(10)


def test_finish_waits_for_a_paused_upload_and_refuses_a_later_stream(connect: Connect) -> None:
    observer, client = connect(), connect()
    observer_id = start_observer(observer, should_pause=True)
    start_upload(client, 300_000)
    client.flush_packets()
    reply = client.streams[send_commands(client, "finish_connection", "send 1")]
    client.run_until(lambda: reply.is_finished)
    late_stream = client.streams[send_commands(client, "send 1")]
    client.run_until(lambda: late_stream.reset_code == late_stream.stop_code == GATEWAY_ERROR_CODE)
    send_commands(observer, "resume")
    assert observer.read_line(observer_id) == b"input 300000"
    assert client.wait_for_close().error_code == 0


def test_paused_uploads_of_a_failed_connection_are_resumed(connect: Connect) -> None:
    observer, client = connect(), connect()
    events = observer.streams[start_observer(observer, should_pause=True)]
    # The instance accepts at most 1,024 complete streams that are paused. The next ones wait at the
    # gateway, and use up the client's limit.
    sizes: list[int] = []
    client.run_until(lambda: client.is_connected)
    while len(sizes) < (stream_limit := client.quic._remote_max_streams_uni):
        for index in range(len(sizes), stream_limit):
            sizes.append(1 if index else 200_000)
            start_upload(client, sizes[index])
        client.flush_packets()
        client.run_for(0.1)
    client.close(7)
    observer.run_until(lambda: b"input 200000" in events.data)
    # A complete upload that the service pauses only now has not failed, so it stays paused.
    send_commands(observer, "resume")
    observer.run_until(lambda: b"connection client_reset 7" in events.data)
    expected = [f"input {size}" for size in sizes]
    assert sorted(events.data.decode().splitlines()[:-1]) == sorted(expected)


def test_reset_of_a_stream_precedes_the_finish_of_its_connection(connect: Connect) -> None:
    client = connect()
    stream = client.streams[send_commands(client, "reset 7", "finish_connection")]
    assert client.wait_for_close().error_code == 0
    assert stream.reset_code == stream.stop_code == 7


def test_short_output_precedes_a_close_code(connect: Connect) -> None:
    client = connect()
    exchange_request(client)
    client.run_for(0.5)  # The probes of the path's MTU leave the congestion window.
    stream = client.streams[send_commands(client, "send 100", "close_connection 42")]
    assert client.wait_for_close().error_code == 42
    assert stream.data == generate_payload(100)


def test_close_code_passes_a_full_congestion_window(connect: Connect) -> None:
    observer, client = connect(), connect()
    observer_id = start_observer(observer)
    send_commands(client, "send 300000")
    time.sleep(0.5)  # The client acknowledges nothing.
    send_commands(client, "close_connection 42")
    wait_for_event(observer, observer_id, "connection service_reset 0")
    assert client.wait_for_close().error_code == 42


@pytest.mark.parametrize("upload_count", [1, 5])
def test_paused_streams_leave_credit_for_a_slow_one(connect: Connect, upload_count: int) -> None:
    client = connect()
    observer_id = start_observer(client, should_pause=True)
    upload_ids = [start_upload(client, 700_000) for _ in range(upload_count)]
    senders = [client.quic._streams[stream_id].sender for stream_id in upload_ids]
    client.run_until(lambda: all(sender.highest_offset >= STREAM_WINDOW for sender in senders))
    client.run_for(2.2)  # An unused window shrinks after 2 s.
    exchange_request(client, padding_len=2 * STREAM_WINDOW)
    send_commands(client, "resume")
    for _ in upload_ids:
        wait_for_event(client, observer_id, "input 700000")


@pytest.mark.parametrize("are_simultaneous", [True, False], ids=["simultaneous", "successive"])
def test_many_paused_streams_leave_credit_for_another(
    connect: Connect, are_simultaneous: bool
) -> None:
    client = connect()
    start_observer(client, should_pause=True)

    def wait_for_flow_control() -> None:
        sent_len = -1
        while sent_len != (sent_len := client.quic._remote_max_data_used):
            client.run_for(0.5 if are_simultaneous else 0.05)

    # With a whole window each, 16 streams would take all of the connection's 8 MiB.
    for _ in range(40):
        start_upload(client, 2 * STREAM_WINDOW)
        if not are_simultaneous:
            wait_for_flow_control()
    wait_for_flow_control()
    exchange_request(client, padding_len=100_000)


def test_downloads_share_their_connection(connect: Connect) -> None:
    observer, client, size, download_count = connect(), connect(), 1_000_000, 4
    send_commands(client, *[f"open_unidirectional {size}"] * download_count)
    # The client reads nothing until the service has written every download.
    for _ in range(3):
        exchange_request(observer)
    downloads = [client.streams[4 * index + 3] for index in range(download_count)]
    client.run_until(lambda: any(download.is_finished for download in downloads))
    assert min(len(download.data) for download in downloads) > size / 5


def test_client_may_open_its_last_permitted_stream_repeatedly(connect: Connect) -> None:
    client = connect()
    for _ in range(MAX_STREAM_COUNT - 1):
        send_commands(client, "nothing")
    for _ in range(5):
        exchange_request(client)


def test_client_may_write_first_on_a_stream_beyond_the_initial_limit(connect: Connect) -> None:
    client, stream_id = connect(), 4 * 100
    client.run_until(lambda: client.is_connected)
    client.quic.send_stream_data(stream_id, b"send 10\n")
    client.run_until(lambda: client.streams[stream_id].data == generate_payload(10))


def test_idle_client_gets_its_whole_window_without_asking(connect: Connect) -> None:
    client = connect()
    exchange_request(client)
    quic = client.quic
    client.run_until(lambda: quic._remote_max_data - quic._remote_max_data_used > 30_000)


def test_burst_of_service_streams_reaches_a_client_that_accepts_them(connect: Connect) -> None:
    client, count = connect(), 6000
    send_commands(client, f"open_many {count}")
    client.run_until(lambda: sum(stream.is_finished for stream in client.streams.values()) == count)


@pytest.mark.parametrize("byte_count", [100, 100_000])
def test_client_that_accepts_no_streams_fails_after_its_input(
    connect: Connect, byte_count: int
) -> None:
    observer, client = connect(), connect()
    observer_id = start_observer(observer, should_pause=True)
    sender = client.quic._streams[start_upload(client, byte_count)].sender
    client.run_until(lambda: sender.is_finished)
    client.quic._write_connection_limits = lambda **_: None  # type: ignore[method-assign]
    send_commands(client, "open_many 5000")
    assert client.wait_for_close().reason_phrase == "backlog_overflow"
    send_commands(observer, "resume")
    assert observer.read_line(observer_id) == b"input %d" % byte_count
    assert observer.read_line(observer_id) == b"connection backlog_overflow 0"


@pytest.mark.parametrize(
    "encode_frame",
    [
        lambda index: b"\x04" + encode_uint_var(4 * index + 2) + b"\0\1",
        lambda index: b"\x19" + encode_uint_var(index + 1),
    ],
    ids=["reset_stream", "retire_connection_id"],
)
def test_client_that_acknowledges_no_control_frames_is_closed(
    connect: Connect, encode_frame: Callable[[int], bytes]
) -> None:
    observer, client = connect(), connect()
    exchange_request(client)
    observer_id = start_observer(observer)
    events, frame_count = observer.streams[observer_id], 0
    while b"connection protocol_error" not in events.data:
        assert frame_count < 3000
        client.send_frames(b"".join(map(encode_frame, range(frame_count, frame_count + 4))))
        frame_count += 4
        # The round trip lets the gateway replace those streams or connection IDs.
        observer.quic.send_stream_data(observer_id, b"observe\n")
        observer.run_until(lambda count=frame_count: events.data.count(b"observing") == count // 4)  # type: ignore[misc]
    assert frame_count > 1000
