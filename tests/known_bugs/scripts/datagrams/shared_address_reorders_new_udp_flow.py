"""On a shared address, the first datagrams of a new UDP flow reach the service out of order.

There is no fault, move or route change. Each of 200 players sends 30 numbered datagrams, 0.1 ms apart, and
the service's replies tell the order in which it got them. The control cases send the same without
`shared_networks`, and with it on flows that have had a reply.
"""

import contextlib
import socket
import sys
import time

from history_support import BASE_PORT, wrap_in_sidecar
from support import run_lab

SOURCE = """
from splice_sdk import Service, run
class Room(Service):
    count = 0
    def snapshot(self): return b"%d" % self.count
    def restore(self, snapshot): self.count = int(snapshot)
    def handle_datagram(self, stream, data):
        self.count += 1
        self.context.send_datagram(stream, b"%d %s" % (self.count, data))
run(Room)
"""
SHARED_IP, PLAYER_COUNT, DATAGRAM_COUNT, INTERVAL_S = "198.19.0.7", 200, 30, 0.0001


def list_arrivals(player):
    """Send the datagrams, and return their indexes in the order in which the service got them."""
    for index in range(DATAGRAM_COUNT):
        player.send(b"%d" % index)
        time.sleep(INTERVAL_S)
    replies = [tuple(map(int, player.recv(99).split())) for _ in range(DATAGRAM_COUNT)]
    return [index for _, index in sorted(replies)]


def list_reordered_flows(has_reply):
    orders, players = [], [socket.socket(type=socket.SOCK_DGRAM) for _ in range(PLAYER_COUNT)]
    for player in players:
        player.settimeout(10)
        player.connect((SHARED_IP, BASE_PORT))
        if has_reply:
            player.send(b"0")
            player.recv(99)
        orders.append(list_arrivals(player))
    return [order for order in orders if order != sorted(order)]


@contextlib.contextmanager
def run_room(*options):
    options += (
        "--gateways=2",
        "--control-nodes=1",
        "--hosts=1",
        f'--set=gateway.public_ips=["{SHARED_IP}"]',
    )
    with run_lab("--evacuation", *options) as cluster:
        program = cluster.directory / "room.py"
        program.write_text(SOURCE)
        listen = f"--listen=udp://0.0.0.0:{BASE_PORT}"
        cluster.create_service("room", listen, command=wrap_in_sidecar(sys.executable, program))
        time.sleep(2)
        yield


with run_room():
    assert not list_reordered_flows(False), "new flows are reordered without shared_networks"
with run_room("--shared-addresses"):
    assert not list_reordered_flows(True), "established flows are reordered"
    print(
        "control cases: new flows without shared_networks, and established flows with it, keep their order"
    )
    if orders := list_reordered_flows(False):
        sys.exit(
            f"FAIL: without a route change, the service got {len(orders)} of {PLAYER_COUNT} new flows "
            f"out of order, such as {orders[0]}"
        )
print("PASS")
