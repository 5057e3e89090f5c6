"""An upgrade transfers QUIC and WebTransport connections, and the old process exits."""

import select
import socket
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from aioquic.tls import CipherSuite

from cluster import OLDEST_BINARY, Cluster, wait_until
from gateway_upgrade import COMMIT_NUMBER, Upgrader, inject_fault, run_single_gateway_cluster
from ledger_clients import Ledger
from quic_client import LedgerStream, QuicClient, run_clients_until
from quic_load import CLIENT_TYPES, QUIC_SCHEMES, run_quic_load, start_handshake
from scripted_quic_client import create_scripted_service, start_observer, wait_for_event
from test_gateway_upgrade import replace_process, wait_for_exit
from test_link_sharing import stop_processes


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    settings = ["worker_count=2", "timeouts.handshake_ms=120000", "timeouts.keepalive_ms=120000"]
    with run_single_gateway_cluster(tmp_path, *settings) as running_cluster:
        yield running_cluster


@pytest.fixture
def ledger(cluster: Cluster) -> Ledger:
    return Ledger("ledger", cluster.create_service("ledger", *QUIC_SCHEMES), cluster.ca_file)


def test_lossy_clients_continue_through_failed_and_committed_upgrades(
    cluster: Cluster, upgrader: Upgrader, ledger: Ledger
) -> None:
    with run_quic_load(cluster, [ledger], upgrader.gateway.public_ip, 3, loss_share=0.02) as load:
        for worker_count in [2, 3, 1]:
            upgrader.expect_failure(inject_fault("sendmsg", COMMIT_NUMBER, "error=EIO"))
            with upgrader.change_config({"worker_count": worker_count}):
                replace_process(upgrader)
            cluster.run_command("move", "ledger")
            load.wait_for_progress()


def test_silent_client_keeps_its_keys_and_first_ids_through_upgrades(
    cluster: Cluster, upgrader: Upgrader, ledger: Ledger
) -> None:
    """The clients read nothing meanwhile, so their IDs name a process that is gone."""
    address = upgrader.gateway.public_ip, ledger.ports["quic"]
    suites = [it for it in CipherSuite if it != CipherSuite.EMPTY_RENEGOTIATION_INFO_SCSV]
    streams = [LedgerStream(QuicClient(cluster, address, cipher_suites=[it])) for it in suites]
    for _ in range(2):
        first_ids = [stream.client.quic._peer_cid.cid for stream in streams]
        for stream in streams:
            stream.exchange_requests()
            stream.client.quic.request_key_update()
            stream.exchange_requests()
        for worker_count in [5, 3]:
            with upgrader.change_config({"worker_count": worker_count}):
                replace_process(upgrader)
        for stream, first_id in zip(streams, first_ids, strict=True):
            stream.client.rebind_socket()
            stream.exchange_requests(2, 60_000)
            assert stream.client.quic._peer_cid.cid != first_id


def test_silent_client_stays_behind_with_the_ids_of_an_exited_process(
    cluster: Cluster, upgrader: Upgrader, ledger: Ledger
) -> None:
    stream = LedgerStream(QuicClient(cluster, (upgrader.gateway.public_ip, ledger.ports["quic"])))
    stream.exchange_requests()
    replace_process(upgrader)
    for _ in range(2):
        upgrader.upgrade_without_quic()
    # The packets that are already sent would give the client new IDs.
    stream.client.rebind_socket()
    stream.exchange_requests()


def test_unfinished_handshakes_follow_to_the_successor(
    cluster: Cluster, upgrader: Upgrader, ledger: Ledger
) -> None:
    ip = upgrader.gateway.public_ip
    clients = [start_handshake(cluster, ip, ledger, scheme) for scheme in QUIC_SCHEMES]
    pids = [upgrader.upgrade_gateway(), upgrader.upgrade_gateway()]
    streams = [LedgerStream(client) for client in clients]
    for stream in streams:
        stream.exchange_requests()
    wait_for_exit(*pids)
    for stream in streams:
        stream.exchange_requests()


@pytest.mark.parametrize("scheme", QUIC_SCHEMES)
def test_blocked_input_and_a_close_reach_the_service(
    cluster: Cluster, upgrader: Upgrader, scheme: str
) -> None:
    address = upgrader.gateway.public_ip, create_scripted_service(cluster)[scheme]
    observer, client = (CLIENT_TYPES[scheme](cluster, address) for _ in range(2))
    start_observer(client)
    observer_id = start_observer(observer)
    with stop_processes(cluster.get_holder("scripted")["pid"]):
        stream_id = client.open_stream(is_unidirectional=True)
        client.quic.send_stream_data(stream_id, bytes(25_000), end_stream=True)
        client.flush_packets()
        client.close_session(0, "")
        upgrader.upgrade_gateway()
    wait_for_event(observer, observer_id, "input 25000")


def test_connection_outlives_its_listen_url_and_an_upgrade(
    cluster: Cluster, upgrader: Upgrader, ledger: Ledger
) -> None:
    stream = LedgerStream(QuicClient(cluster, (upgrader.gateway.public_ip, ledger.ports["quic"])))
    stream.exchange_requests()
    cluster.run_command(
        "service", "update", "ledger", f"--listen=tcp://0.0.0.0:{cluster.allocate_port()}"
    )
    for _ in range(2):
        replace_process(upgrader)
        stream.exchange_requests()


@pytest.mark.upgrade
def test_rollback_loses_no_batch_of_a_stopped_predecessor(
    cluster: Cluster, upgrader: Upgrader, ledger: Ledger
) -> None:
    """The rollback succeeds only if the predecessor stops while no batch is requested."""
    ports = [cluster.create_service(f"ledger-{index}", "quic")["quic"] for index in range(24)]
    addresses = [(upgrader.gateway.public_ip, port) for port in ports]
    streams = [LedgerStream(QuicClient(cluster, it, idle_timeout=300)) for it in addresses]
    clients = [stream.client for stream in streams]
    for stream in streams:
        stream.exchange_requests()
    # After the acknowledgements and MTU probes, the next packet has the first batch's new IDs.
    idle_time = time.monotonic() + 1
    run_clients_until(clients, lambda: time.monotonic() > idle_time)
    # An unfinished handshake keeps the predecessor running.
    late_client = start_handshake(cluster, upgrader.gateway.public_ip, ledger, "quic")
    pid = upgrader.upgrade_gateway()
    assert select.select(clients, [], [], 60)[0]
    with stop_processes(pid):
        # The imported clients retire their old IDs, which would also block the rollback.
        idle_time = time.monotonic() + 1
        run_clients_until(clients, lambda: time.monotonic() > idle_time)
        try_rollback(upgrader)
    for stream in [*streams, LedgerStream(late_client)]:
        stream.exchange_requests()


def try_rollback(upgrader: Upgrader) -> bool:
    """Return whether a successor of the previous release has committed."""
    upgrader.gateway.command[0] = OLDEST_BINARY
    successor = upgrader.start_successor()
    assert successor.stdout
    if is_committed := successor.stdout.readline().startswith(b"took over"):
        upgrader.gateway.pid = successor.pid
    return is_committed


def wait_for_rollback(upgrader: Upgrader, stream: LedgerStream) -> None:
    """Use `stream` until its client has retired its old IDs and a rollback has committed."""

    def exchange_and_roll_back() -> bool:
        stream.exchange_requests()
        return try_rollback(upgrader)

    wait_until(exchange_and_roll_back, "a rollback")
    stream.exchange_requests()


@pytest.mark.upgrade
def test_rollback_fails_until_a_silent_client_has_retired_its_old_ids(
    cluster: Cluster, upgrader: Upgrader, ledger: Ledger
) -> None:
    address = upgrader.gateway.public_ip, ledger.ports["quic"]
    stream = LedgerStream(QuicClient(cluster, address, idle_timeout=300))
    stream.exchange_requests()
    replace_process(upgrader)
    is_committed = try_rollback(upgrader)
    # The packets that are already sent would give the client new IDs.
    stream.client.rebind_socket()
    stream.exchange_requests()
    assert not is_committed
    assert "has not retired its old connection IDs" in upgrader.read_log()
    wait_for_rollback(upgrader, stream)


@pytest.mark.upgrade
def test_packet_with_a_retired_id_does_not_loop_after_a_rollback(
    cluster: Cluster, upgrader: Upgrader, ledger: Ledger
) -> None:
    address = upgrader.gateway.public_ip, ledger.ports["quic"]
    stream = LedgerStream(QuicClient(cluster, address, idle_timeout=300))
    stream.exchange_requests()
    first_id = stream.client.quic._peer_cid.cid
    # An unfinished handshake keeps the issuer of `first_id` running.
    late_client = start_handshake(cluster, upgrader.gateway.public_ip, ledger, "quic")
    upgrader.upgrade_gateway()
    stream.client.run_until(lambda: stream.client.quic._peer_cid.cid != first_id)
    wait_for_rollback(upgrader, stream)

    def count_forwarded_packets() -> float:
        return upgrader.gateway.read_metrics()["splice_gateway_quic_forwarded_packets_total"]

    def is_forwarding_idle() -> bool:
        first_count = count_forwarded_packets()
        time.sleep(0.5)
        return count_forwarded_packets() == first_count

    initial_count = count_forwarded_packets()
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.sendto(b"\x40" + first_id + bytes(40), address)
    wait_until(lambda: count_forwarded_packets() > initial_count, "the forwarded packet")
    wait_until(is_forwarding_idle, "the end of the forwarding")
    LedgerStream(late_client).exchange_requests()
