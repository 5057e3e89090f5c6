"""Impaired QUIC packets across cutovers, checked against what the instances received."""

import zlib
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from faults import checks
from faults.history import Session, TimedMessage
from faults.service import RecordedService
from quic_client import QuicClient

MOVE_COUNT = 5


def test_no_packet_reaches_both_instances(cluster: Cluster) -> None:
    service = RecordedService(cluster, "quic-cutover")
    gateway, history = cluster.gateways[0], service.history
    client = QuicClient(cluster, (gateway.public_ip, service.endpoint.ports["quic"]))
    stream_id, session = client.open_stream(), Session("stream", "quic", gateway.name, 0)
    client.impair_path(0.1)
    datagrams: list[bytes] = []

    def exchange_traffic() -> None:
        for _ in range(4):
            # A request that ends in "last" subscribes to no broadcasts.
            request = b"stream %d last" % len(session.sent)
            session.sent.append(TimedMessage(0, request))
            client.quic.send_stream_data(stream_id, request + b"\n")
            datagrams.append(b"datagram %d" % len(datagrams))
            client.send_datagram(datagrams[-1])
            client.send_packets()
        session.received += [TimedMessage(0, client.read_line(stream_id)) for _ in range(4)]

    with ThreadPoolExecutor(1) as executor:
        for _ in range(MOVE_COUNT):
            move = executor.submit(service.run_move)
            while not move.done():
                exchange_traffic()
            move.result()
            exchange_traffic()
    session.end = "completed"
    history.sessions, history.events = [session], service.read_events()
    cluster.run_command("service", "delete", service.name)

    checks.check_replies(history)
    checks.check_delivery(history)
    checks.check_single_holder(history)
    inputs = checks.group_events(history, "input")
    assert len({event.pid for event in inputs["stream"]}) == MOVE_COUNT + 1
    received = [event.crc32 for event in inputs["datagram"]]
    assert len(set(received)) == len(received) > 0
    assert set(received) < set(map(zlib.crc32, datagrams))
