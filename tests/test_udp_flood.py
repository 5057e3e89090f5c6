"""A flood that outruns the worker costs an established player no datagram.

The gateway is stopped during the flood, so the result does not depend on the machine's speed.
"""

import contextlib
import ipaddress
import itertools
import os
import signal
import socket
import struct
import sys
from collections.abc import Iterator
from pathlib import Path

from cluster import Node, run_dev_cluster, wait_until
from udp_clients import Player

OPTIONS = "--control-nodes=1", "--gateways=1", "--set=gateway.reuse_port=false"
FIRST_FORGED_IP = int(ipaddress.IPv4Address("127.16.0.0"))
IP_PKTINFO = 8
BATCH_SIZE = 50
OVERLOAD_METRIC = 'udp_dropped_datagrams_total{reason="overload"}'


class Forger:
    """Sends each datagram from another loopback address. Replies return to its own socket."""

    def __init__(self, sender: socket.socket, address: tuple[str, int]) -> None:
        self.sender, self.address = sender, address
        self.source_ips = itertools.count(FIRST_FORGED_IP)

    def send_datagrams(self, count: int) -> int:
        """Return how many of them the kernel has dropped."""
        drop_count = self.read_socket_state()[1]
        for source_ip in itertools.islice(self.source_ips, count):
            source = socket.IPPROTO_IP, IP_PKTINFO, struct.pack("!III", 0, source_ip, 0)
            self.sender.sendmsg([bytes(1000)], [source], 0, self.address)
        return self.read_socket_state()[1] - drop_count

    def read_socket_state(self) -> tuple[int, int]:
        """Return the queued bytes and the drops of the gateway's socket."""
        ip = int.from_bytes(socket.inet_aton(self.address[0]), sys.byteorder)
        rows = map(str.split, Path("/proc/net/udp").read_text().splitlines())
        row = next((row for row in rows if row[1] == f"{ip:08X}:{self.address[1]:04X}"), None)
        # The kernel may skip a row while other sockets close.
        return (int(row[4].split(":")[1], 16), int(row[-1])) if row else self.read_socket_state()


@contextlib.contextmanager
def stop_process(node: Node) -> Iterator[None]:
    def is_stopped() -> bool:
        tasks = Path(f"/proc/{node.pid}/task").glob("*/stat")
        return all(path.read_text().rpartition(") ")[2][0] == "T" for path in tasks)

    os.kill(node.pid, signal.SIGSTOP)
    try:
        wait_until(is_stopped, "the stop")
        yield
    finally:
        os.kill(node.pid, signal.SIGCONT)


def test_flood_is_dropped_before_it_fills_the_socket(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", *OPTIONS) as cluster:
        [gateway] = cluster.gateways
        address = gateway.public_ip, cluster.create_service("game", "udp")["udp"]
        with Player(*address) as player, socket.socket(type=socket.SOCK_DGRAM) as sender:
            player.exchange(), player.exchange()
            forger, capacity = Forger(sender, address), 0
            with stop_process(gateway):
                while forger.send_datagrams(BATCH_SIZE) == 0:
                    capacity += BATCH_SIZE

            def flood_filtered_socket() -> bool:
                """Return whether the filter was strict when the gateway stopped."""
                with stop_process(gateway):
                    is_empty = forger.read_socket_state()[0] == 0
                    if forger.send_datagrams(capacity // 2) < 0.45 * capacity or not is_empty:
                        return False
                    forger.send_datagrams(3 * capacity)
                    player.socket.send(b"during the flood")
                    return True

            wait_until(flood_filtered_socket, "a filter")
            player.check_reply(b"during the flood")
        wait_until(lambda: gateway.read_gateway_metric(OVERLOAD_METRIC) > capacity, "the metric")
        with Player(*address) as new_player:
            wait_until(new_player.probe, "a new player's reply after the flood")
