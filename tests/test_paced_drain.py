"""`gateway drain --close-over` closes each client once, after its output, and never hides a cut."""

import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing
from functools import partial
from http.client import HTTPConnection
from pathlib import Path
from unittest import mock

import pytest
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect

import scripted_service
from cluster import Cluster, is_process_running, run_dev_cluster, wait_until
from gateway_upgrade import create_upgrader
from quic_client import QuicClient, WebTransportClient
from scripted_client import ScriptedEndpoint, check_echo, read_exactly, read_until_reset
from scripted_service import generate_seeded_payload
from sidecar_commands import build_python_command, wrap_in_sidecar

GATEWAY_ERROR_CODE = 0x5350
H3_INTERNAL_ERROR = 0x102
# More than the socket buffers and the stream's window hold, so the instance has a backlog.
OUTPUT_LEN = 3 << 20


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    options = "--control-nodes=1", "--hosts=2", "--set=gateway.worker_count=2"
    with run_dev_cluster(tmp_path / "cluster", *options) as cluster:
        yield cluster


def start_drain(cluster: Cluster, seconds: int) -> None:
    name = cluster.gateways[0].name
    cluster.run_command("gateway", "drain", name, f"--close-over={seconds}", "--no-wait")


def connect_quic_client(cluster: Cluster, scheme: str = "quic") -> QuicClient:
    command = wrap_in_sidecar([sys.executable, scripted_service.__file__])
    port = cluster.create_service("scripted", scheme, command=command)[scheme]
    client_type = QuicClient if scheme == "quic" else WebTransportClient
    return client_type(cluster, (cluster.gateways[0].public_ip, port))


def test_streams_get_their_output_and_an_error_across_a_move(cluster: Cluster) -> None:
    endpoint = ScriptedEndpoint(cluster)
    clients = [endpoint.connect(f"pause {OUTPUT_LEN}", it, 1 << 16) for it in ("tcp", "tls")]
    idle_client = endpoint.connect("echo")
    check_echo(idle_client)
    first_bytes = [read_exactly(client, 1) for client in clients]
    start_drain(cluster, 0)
    assert read_until_reset(idle_client) == b""
    endpoint.move_service()
    for first_byte, client in zip(first_bytes, clients, strict=True):
        assert first_byte + read_until_reset(client) == generate_seeded_payload(OUTPUT_LEN)
    wait_until(lambda: endpoint.count_closes("gateway_shutdown") == 3, "the close records")


def test_websockets_of_several_gateways_get_status_1012(cluster: Cluster) -> None:
    port = cluster.create_service("ledger", "ws")["ws"]
    names = [gateway.name for gateway in cluster.gateways]
    with ExitStack() as stack:
        urls = [f"ws://{gateway.public_ip}:{port}/" for gateway in cluster.gateways] * 5
        clients = [stack.enter_context(connect(url, proxy=None)) for url in urls]
        cluster.run_command("gateway", "drain", *names, "--close-over=0", "--dry-run")
        assert all(client.ping().wait(30) for client in clients)
        cluster.run_command("gateway", "drain", *names, "--close-over=1")
        for client in clients:
            with pytest.raises(ConnectionClosed) as closed:
                client.recv(30)
            assert closed.value.rcvd
            assert closed.value.rcvd.code == 1012


def test_uncordon_stops_the_closes(cluster: Cluster) -> None:
    endpoint = ScriptedEndpoint(cluster)
    client = endpoint.connect("echo")
    check_echo(client)
    start_drain(cluster, 3600)
    check_echo(client)
    start_drain(cluster, 0)
    assert read_until_reset(client) == b""
    cluster.run_command("gateway", "uncordon", endpoint.gateway.name)
    client = endpoint.connect("echo")
    check_echo(client)
    time.sleep(0.5)
    check_echo(client)


def test_quic_client_of_an_old_process_gets_its_output_and_an_error(cluster: Cluster) -> None:
    gateway, client = cluster.gateways[0], connect_quic_client(cluster)
    stream_id = client.open_stream()
    client.quic.send_stream_data(stream_id, f"pause {OUTPUT_LEN}\n".encode())
    client.run_until(lambda: client.streams[stream_id].data)
    with create_upgrader(gateway) as upgrader:
        old_pid = upgrader.upgrade_gateway()
        start_drain(cluster, 0)
        client.run_until(lambda: client.close_event)
        wait_until(lambda: not is_process_running(old_pid), "the old process to exit")
    stream = client.streams[stream_id]
    assert stream.data == generate_seeded_payload(OUTPUT_LEN)
    assert not stream.is_finished
    assert client.close_event
    assert client.close_event.error_code == GATEWAY_ERROR_CODE


@pytest.mark.parametrize(
    ("scheme", "error_code"), [("quic", GATEWAY_ERROR_CODE), ("webtransport", H3_INTERNAL_ERROR)]
)
def test_quic_client_gets_its_output_after_a_network_outage(
    cluster: Cluster, scheme: str, error_code: int
) -> None:
    gateway, client, output_len = cluster.gateways[0], connect_quic_client(cluster, scheme), 5000
    stream_id = client.open_stream()
    client.quic.send_stream_data(stream_id, b"echo\na")
    client.run_until(lambda: client.streams[stream_id].data)
    payload = generate_seeded_payload(output_len)
    read_link_input_len = partial(gateway.read_gateway_metric, "link_received_bytes_total")
    expected_len = read_link_input_len() + output_len
    client.quic.send_stream_data(stream_id, payload)
    with mock.patch.object(client.quic, "receive_datagram"):
        client.run_until(lambda: read_link_input_len() >= expected_len)
        start_drain(cluster, 0)
        # The gateway's probes back off to longer intervals than that between its checks.
        client.run_for(2)
    client.run_until(lambda: client.close_event)
    assert client.streams[stream_id].data == b"a" + payload
    assert client.close_event
    assert client.close_event.error_code == error_code


def test_streamed_http_response_ends_with_an_error(cluster: Cluster) -> None:
    command = wrap_in_sidecar(build_python_command(Path(__file__).with_name("http_service.py")))
    port = cluster.create_service("http", "ws", command=command)["ws"]
    with closing(HTTPConnection(cluster.gateways[0].public_ip, port, 30)) as connection:
        connection.request("GET", "/events")
        with connection.getresponse() as response:
            start_drain(cluster, 0)
            assert response.read1() == b"first "
            with pytest.raises(ConnectionResetError):
                response.read()
