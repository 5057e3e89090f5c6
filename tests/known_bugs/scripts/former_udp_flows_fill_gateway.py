"""The unconfirmed flows of deleted services must leave space for the next service's player."""

import contextlib
import socket

from gateway_support import start_cluster
from support import BASE_PORT, report_result

from cluster import wait_until
from udp_clients import Player

MAX_UNCONFIRMED_COUNT, MATCH_COUNT = 4, 12
LIMIT_METRIC = 'udp_dropped_datagrams_total{reason="flow_limit"}'
OPTIONS = (
    "udp.max_flows=16",
    f"udp.max_unconfirmed_flows={MAX_UNCONFIRMED_COUNT}",
    # It stands in for a forger who repeats each datagram once in the idle timeout.
    "udp.idle_timeout_ms=600000",
)


def is_admitted(player):
    """Return whether `player` gets a reply before the gateway drops a datagram at its limit."""
    drop_count = gateway.read_gateway_metric(LIMIT_METRIC)
    reply = wait_until(
        lambda: player.probe() or gateway.read_gateway_metric(LIMIT_METRIC) > drop_count,
        "a reply or a drop",
    )
    return reply is not True


with start_cluster(*OPTIONS) as cluster, contextlib.ExitStack() as stack:
    [gateway], served_count = cluster.gateways, 0
    address = gateway.public_ip, BASE_PORT
    while served_count < MATCH_COUNT:
        cluster.create_ledger(f"match-{served_count}", f"udp://0.0.0.0:{BASE_PORT}")
        if not is_admitted(stack.enter_context(Player(*address))):
            break
        for _ in range(MAX_UNCONFIRMED_COUNT):
            stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)).sendto(b"probe", address)
        cluster.run_command("service", "delete", f"match-{served_count}")
        served_count += 1
assert served_count > 0, "the control case got no reply"
report_result(served_count == MATCH_COUNT, f"expected {MATCH_COUNT}; observed {served_count=}")
