"""A gateway's evacuation reorders the datagrams of a QUIC connection.

Two clients each send numbered datagrams, one in each packet, while their address is evacuated 16 times. The service counts
those that arrive after a later one. The control case has as many moves of the service instead, and no evacuation.
"""

import itertools
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from aioquic.quic.events import DatagramFrameReceived
from harness import BASE_PORT
from known_support import (
    ORDER_SERVICE_SOURCE,
    SDK_PATH_OPTION,
    build_sidecar_command,
    report_failures,
    run_lab_and_return,
    write_file,
)
from quic_sender import QuicSender

ACTION_COUNT, CLIENT_COUNT = 16, 2


class Client(QuicSender):
    counts = None

    def next_event(self):
        if isinstance(event := super().next_event(), DatagramFrameReceived):
            self.counts = tuple(map(int, event.data.split()))
        return event

    def send_datagram(self, data, timeout_s=0):
        self.send_datagram_frame(data)
        self.exchange_packets(timeout_s)
        assert not self.termination, self.termination

    def count_reordered_datagrams(self):
        while not self.counts:
            self.send_datagram(b"counts", 0.05)
        return self.counts[1]


def run_operation(*arguments):
    result = lab.run_command(*arguments)
    assert "message" not in result, result


def count_reordered_datagrams(action):
    """Return the numbers of reordered and of sent datagrams."""
    clients, sent_count = [Client(*address) for _ in range(CLIENT_COUNT)], 0
    with ThreadPoolExecutor(1) as executor:
        results = [
            executor.submit(lambda: (time.sleep(0.4), action())) for _ in range(ACTION_COUNT)
        ]
        while not results[-1].done():
            for client in clients:
                client.send_datagram(b"%d" % sent_count)
            sent_count += 1
    for result in results:
        result.result()
    return sum(client.count_reordered_datagrams() for client in clients), sent_count * CLIENT_COUNT


with run_lab_and_return("--evacuation", "--control-nodes=1", "--gateways=2", "--hosts=2") as lab:
    program = [sys.executable, write_file(lab.directory.parent, "order.py", ORDER_SERVICE_SOURCE)]
    lab.create_service(
        "room",
        f"--listen=quic://0.0.0.0:{BASE_PORT}",
        SDK_PATH_OPTION,
        command=build_sidecar_command(program),
    )
    address = lab.nodes["gateway-1"]["public_ip"], BASE_PORT
    time.sleep(2)
    reordered_count, sent_count = count_reordered_datagrams(lambda: run_operation("move", "room"))
    assert reordered_count == 0, f"control case: moves reordered {reordered_count} datagrams"
    print(f"control case: {ACTION_COUNT} moves reorder none of {sent_count} datagrams")
    directions = itertools.cycle([("gateway-1", "--to=gateway-2"), ("gateway-2", "--to=gateway-1")])
    reordered_count, sent_count = count_reordered_datagrams(
        lambda: run_operation("gateway", "evacuate", *next(directions))
    )
report_failures(
    [f"{ACTION_COUNT} evacuations reordered {reordered_count} of {sent_count} datagrams"]
    if reordered_count
    else []
)
