"""QUIC routing, rebinding, impaired paths, limits and gateway restarts, with the ledger."""

import os
import signal
import ssl
import statistics
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from aioquic.quic.packet import QuicErrorCode

from cluster import Cluster, is_process_running, reserve_machine_port, run_dev_cluster, wait_until
from lab import Lab
from quic_client import GATEWAY_ERROR_CODE, Address, LedgerStream, QuicClient, run_clients_until

MAX_HANDSHAKES = 32
GATEWAY_OPTIONS = [
    "--set=gateway.worker_count=4",
    f"--set=gateway.limits.max_handshakes={MAX_HANDSHAKES}",
]
DRAIN_OPTIONS = [*GATEWAY_OPTIONS, "--set=gateway-1.timeouts.shutdown_ms=30000"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_dev_cluster(tmp_path_factory.mktemp("quic"), *GATEWAY_OPTIONS) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def address(cluster: Cluster) -> Address:
    """The first gateway's address of the service `ledger`."""
    return cluster.gateways[0].public_ip, cluster.create_service("ledger", "quic")["quic"]


def create_shared_ledger(cluster: Cluster) -> Address:
    """Create the service `shared` on an address that the kernel spreads over both gateways."""
    ip, port = cluster.gateways[0].public_ip, cluster.allocate_port()
    cluster.create_ledger("shared", f"quic://{ip}:{port}")
    return ip, port


def test_impaired_packets_stay_exact_across_cutovers(cluster: Cluster, address: Address) -> None:
    client = QuicClient(cluster, address)
    client.impair_path(0.05)
    streams = [LedgerStream(client) for _ in range(3)]
    datagram_numbers = iter(range(1_000_000))

    def exchange_traffic() -> None:
        for stream in streams:
            client.send_datagram(b"%d" % next(datagram_numbers))
            stream.exchange_requests(4, 900)

    exchange_traffic()
    for command in ["move", "readdress", "move", "move"]:
        cluster.repeat_during_command(exchange_traffic, command, "ledger")
    assert all(len(stream.pids) == 4 for stream in streams)
    # A datagram that both instances handled would repeat a sequence number or a payload.
    replies = [datagram.split() for datagram in client.datagrams]
    assert len({reply[0] for reply in replies}) == len({reply[5] for reply in replies})
    assert len({reply[0] for reply in replies}) == len(replies) > 0


def test_large_requests_and_many_streams_are_exact(cluster: Cluster, address: Address) -> None:
    client = QuicClient(cluster, address)
    for _ in range(255):
        LedgerStream(client).exchange_requests()
    LedgerStream(client).exchange_requests(2, 1 << 20)


@pytest.mark.parametrize("is_address_shared", [False, True], ids=["workers", "gateways"])
def test_rebinding_keeps_the_connection(
    cluster: Cluster, address: Address, is_address_shared: bool
) -> None:
    client = QuicClient(cluster, create_shared_ledger(cluster) if is_address_shared else address)
    stream = LedgerStream(client)
    stream.exchange_requests()
    forwarded_count = cluster.sum_gateway_metric("quic_forwarded_packets_total")

    def rebind_and_exchange(source_ip: str = "") -> None:
        client.rebind_socket(source_ip)
        stream.exchange_requests(2, 3000)

    for _ in range(20):
        rebind_and_exchange()
    client.quic.change_connection_id()
    rebind_and_exchange("127.0.0.77")
    name = "shared" if is_address_shared else "ledger"
    cluster.repeat_during_command(rebind_and_exchange, "move", name)
    assert len(stream.pids) == 2
    has_forwarded = cluster.sum_gateway_metric("quic_forwarded_packets_total") > forwarded_count
    assert has_forwarded == is_address_shared


def test_lone_acknowledgement_waits_for_a_30_hz_tick(cluster: Cluster, address: Address) -> None:
    stream = LedgerStream(client := QuicClient(cluster, address))
    stream.exchange_requests()
    delays_s = []
    for _ in range(9):
        start_time = time.monotonic()
        # The ledger does not answer an incomplete line.
        client.quic.send_stream_data(stream.stream_id, b"x")
        client.flush_packets()
        delays_s.append(time.monotonic() - start_time)
    assert statistics.median(delays_s) > 1 / 30
    assert client.quic._loss.max_ack_delay == 0.04


def test_failed_path_validation_keeps_the_connection(cluster: Cluster, address: Address) -> None:
    client = QuicClient(cluster, address)
    stream = LedgerStream(client)
    stream.exchange_requests()
    client.run_for(0.2)
    client.rebind_socket()
    # The gateway may send three times these bytes on the new path, so its loss timer stays armed.
    for _ in range(8):
        client.quic.send_ping(0)
        client.send_datagram(bytes(1000))
        client.send_packets()
        time.sleep(0.002)
    time.sleep(1)
    stream.exchange_requests()


def test_server_name_and_alpn_select_the_service(cluster: Cluster) -> None:
    ip, port = cluster.gateways[0].public_ip, cluster.allocate_port()
    cluster.create_ledger("by-name", f"quic://0.0.0.0:{port}?server_name=named.localhost")
    cluster.create_ledger("by-alpn", f"quic://0.0.0.0:{port}?alpn=game")
    # The list makes the ClientHello span three packets.
    long_list = [f"{index:0200}" for index in range(12)]
    for server_name, protocols, expected in [
        ("named.localhost", ["other"], "by-name"),
        ("localhost", [*long_list, "game"], "by-alpn"),
    ] * 4:
        options = {"server_name": server_name, "alpn_protocols": protocols}
        stream = LedgerStream(QuicClient(cluster, (ip, port), verify_mode=ssl.CERT_NONE, **options))
        stream.exchange_requests()
        assert stream.service_name == expected
    refusal = QuicClient(cluster, (ip, port)).wait_for_close()
    assert refusal.error_code == QuicErrorCode.CONNECTION_REFUSED


def test_failures_reach_the_client_as_error_codes(cluster: Cluster) -> None:
    address = cluster.gateways[0].public_ip, cluster.create_service("failing", "quic")["quic"]
    for reason in ["takeover", "service_deleted"]:
        stream = LedgerStream(QuicClient(cluster, address))
        stream.exchange_requests()
        if reason == "takeover":
            os.kill(stream.pids.pop(), signal.SIGKILL)
        else:
            cluster.run_command("service", "delete", "failing")
        close = stream.client.wait_for_close()
        assert close.error_code == GATEWAY_ERROR_CODE
        assert close.reason_phrase == reason


def test_unfinished_handshakes_trigger_retry(cluster: Cluster, address: Address) -> None:
    established = LedgerStream(QuicClient(cluster, address))
    for _ in range(2 * MAX_HANDSHAKES):
        QuicClient(cluster, address).send_packets()
    established.exchange_requests()
    LedgerStream(QuicClient(cluster, address)).exchange_requests()
    wait_until(lambda: cluster.sum_gateway_metric("quic_retries_total") > MAX_HANDSHAKES, "retries")
    assert cluster.sum_gateway_metric("quic_handshakes") < MAX_HANDSHAKES / 2


def test_malformed_packets_leave_clients_alone(cluster: Cluster, address: Address) -> None:
    stream = LedgerStream(QuicClient(cluster, address))
    for size in [*range(40), 1200, 9000]:
        for header in [b"", b"\x40", b"\xc0\0\0\0\1", b"\xc0\0\0\0\1\x08"]:
            stream.client.socket.send(header + os.urandom(size))
        stream.exchange_requests()


def test_shared_address_survives_a_drain_and_restart_resets(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", *DRAIN_OPTIONS) as cluster:
        old, new = cluster.gateways
        address = create_shared_ledger(cluster)

        def restart_new_gateway() -> None:
            cluster.restart_node(new)
            wait_until(new.is_ready, "the new gateway")

        new.kill()
        old_streams = [LedgerStream(QuicClient(cluster, address)) for _ in range(10)]
        restart_new_gateway()
        os.kill(old.pid, signal.SIGTERM)
        wait_until(lambda: old.read_metrics()["splice_gateway_draining"], "the drain")
        for stream in old_streams:
            stream.exchange_requests()
        for stream in old_streams:
            stream.client.close()
        wait_until(lambda: not is_process_running(old.pid), "the old gateway to exit", 10)
        new_streams = [LedgerStream(QuicClient(cluster, address)) for _ in range(10)]
        for stream in new_streams:
            stream.exchange_requests()

        new.kill()
        restart_new_gateway()
        client = new_streams[0].client
        client.send_datagram(bytes(100))
        # aioquic does not act on a stateless reset, so the test looks for its token.
        token = client.quic._peer_cid.stateless_reset_token
        client.run_until(lambda: token and client.last_packet.endswith(token))


def test_wildcard_socket_keepalive_and_drain(tmp_path: Path) -> None:
    options = ["--set=gateway.bind_wildcard=true", "--set=gateway.timeouts.keepalive_ms=1000"]
    with run_dev_cluster(tmp_path / "c", "--gateways=1", *DRAIN_OPTIONS, *options) as cluster:
        port = reserve_machine_port()
        hosts = ["127.0.0.21", "127.0.0.22", "127.0.0.23", "[::1]"]
        cluster.create_ledger("wildcard", *(f"quic://{host}:{port}" for host in hosts))
        streams = [LedgerStream(QuicClient(cluster, (host.strip("[]"), port))) for host in hosts]
        streams.pop(0).exchange_requests()

        # The first client has vanished. The others are idle and only answer keepalives.
        clients = [stream.client for stream in streams]
        metric = 'closes_total{reason="client_timeout"}'
        run_clients_until(clients, lambda: cluster.sum_gateway_metric(metric) == 1)

        os.kill(cluster.gateways[0].pid, signal.SIGTERM)
        run_clients_until(clients, lambda: cluster.sum_gateway_metric("draining"))
        late_client = QuicClient(cluster, clients[0].address)
        run_clients_until([*clients, late_client], lambda: late_client.close_event)
        assert late_client.wait_for_close().error_code == QuicErrorCode.CONNECTION_REFUSED
        for stream in streams:
            stream.exchange_requests()
        os.kill(cluster.gateways[0].pid, signal.SIGTERM)
        assert clients[0].wait_for_close().reason_phrase == "gateway_shutdown"


def test_anycast_client_rebinds_across_gateways(lab: Lab) -> None:
    lab.create_ledger("anycast", "quic://198.19.7.9:443")
    with lab.enter_namespace("clients-1"):
        stream = LedgerStream(QuicClient(lab, ("198.19.7.9", 443)))
        for _ in range(30):
            stream.exchange_requests(2, 5000)
            stream.client.rebind_socket()
    assert lab.sum_gateway_metric("quic_forwarded_packets_total") > 0


def test_client_in_backoff_recovers_soon_after_a_gateway_pause(isolated_cluster: Cluster) -> None:
    gateway = isolated_cluster.gateways[0]
    port = isolated_cluster.create_service("ledger", "quic")["quic"]
    stream = LedgerStream(client := QuicClient(isolated_cluster, (gateway.public_ip, port)))
    stream.exchange_requests()
    client.run_for(0.3)
    os.kill(gateway.pid, signal.SIGSTOP)
    time.sleep(2)
    # The request is lost, as in a full socket buffer, and its next probe is minutes away.
    client.quic.send_stream_data(stream.stream_id, b"request\n")
    client.quic.datagrams_to_send(time.monotonic())
    client.quic._loss._pto_count = 12
    os.kill(gateway.pid, signal.SIGCONT)
    resume_time = time.monotonic()
    assert client.read_line(stream.stream_id).endswith(b"request")
    # Otherwise the keepalives recover it, after 15 s or more.
    assert time.monotonic() - resume_time < 10
