"""On a shared address, a gateway's upgrade loses the UDP datagrams that another gateway passes to it.

Twelve players send up to 1,000 datagrams a second each while gateway-2 is upgraded 20 times. The ledger's
replies count the datagrams that it has got. In the control case, each flow arrives at its own gateway.
For the trigger, gateway-1 has been evacuated and uncordoned, as in the runbook, so it passes its share on.
"""

import contextlib
import os
import socket
import sys
import threading
import time

from history_support import BASE_PORT
from support import run_lab, wait_until

SHARED_IP, PLAYER_COUNT, UPGRADE_COUNT = "198.19.0.7", 12, 20


def upgrade_gateway(cluster, name):
    node = cluster.nodes[name]
    predecessor_pid, command = node["pid"], node["command"]
    node["command"] = [*command, "--upgrade"]
    cluster.start_node(name)
    node["command"] = command
    assert wait_until(lambda: not os.path.exists(f"/proc/{predecessor_pid}/exe"), 20), "no upgrade"
    time.sleep(0.7)


class Players:
    def __init__(self):
        self.sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(PLAYER_COUNT)]
        self.sent_count, self.delivered_counts = 0, [0] * PLAYER_COUNT
        for player in self.sockets:
            player.connect((SHARED_IP, BASE_PORT))
            player.setblocking(False)

    def read_replies(self):
        for index, player in enumerate(self.sockets):
            with contextlib.suppress(BlockingIOError):
                while True:
                    self.delivered_counts[index] = max(
                        self.delivered_counts[index], int(player.recv(999).split()[0])
                    )

    def send_datagrams(self, delay_s):
        self.sent_count += 1
        for player in self.sockets:
            player.send(b"input")
        time.sleep(delay_s)
        self.read_replies()

    def count_losses(self):
        """Return how many of all datagrams so far have not reached the service."""
        self.send_datagrams(1)
        self.send_datagrams(1)
        return self.sent_count * PLAYER_COUNT - sum(self.delivered_counts)


def count_losses_in_upgrades(cluster, players):
    assert players.count_losses() == 0, "datagrams were lost before the upgrades"
    upgrades = threading.Thread(
        target=lambda: [upgrade_gateway(cluster, "gateway-2") for _ in range(UPGRADE_COUNT)]
    )
    upgrades.start()
    while upgrades.is_alive():
        players.send_datagrams(0.001)
    return players.count_losses()


OPTIONS = [
    "--gateways=2",
    "--control-nodes=1",
    "--hosts=1",
    f'--set=gateway.public_ips=["{SHARED_IP}"]',
]
with run_lab("--evacuation", "--shared-addresses", *OPTIONS) as cluster:
    cluster.create_service("ledger", f"--listen=udp://0.0.0.0:{BASE_PORT}")
    time.sleep(2)
    players = Players()
    loss_count = count_losses_in_upgrades(cluster, players)
    assert loss_count == 0, f"the control case lost {loss_count} datagrams"
    print(
        f"control case: {UPGRADE_COUNT} upgrades lose none of {players.sent_count * PLAYER_COUNT} datagrams"
    )
    cluster.run_command("gateway", "evacuate", "gateway-1")
    cluster.run_command("gateway", "uncordon", "gateway-1")
    time.sleep(2)
    if loss_count := count_losses_in_upgrades(cluster, players):
        sys.exit(
            f"FAIL: {UPGRADE_COUNT} upgrades of the flows' gateway lost {loss_count} datagrams that gateway-1 passed on"
        )
print("PASS")
