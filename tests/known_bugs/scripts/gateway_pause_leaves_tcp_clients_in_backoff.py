"""A paused gateway's kernel must accept the segments that its receive windows have allowed.

A client whose segment is dropped waits for its retransmission timer, also after the pause. The control
case has the value of deploy/sysctl.conf, and the other case the kernel's default. Both count the clients
in backoff while the gateway is stopped, so no result depends on how fast a process runs.
"""

import contextlib
import os
import random
import re
import selectors
import signal
import socket
import sys
import time
from pathlib import Path

from support import BASE_PORT, LedgerClient, report_result, run_lab

from cluster import REPOSITORY_ROOT

CLIENT_COUNT = 100
WARMUP_ROUND_COUNT = 100
ROUND_COUNT = 400
MAX_LINE_BYTES = 20_000
REPLY_TIMEOUT_S = 120
SETTING_PATH = Path("/proc/sys/net/ipv4/tcp_shrink_window")


class BusyClient:
    """Sends lines of mixed lengths, and counts the ledger's replies."""

    def __init__(self, address):
        ledger_client = LedgerClient(socket.create_connection(address, REPLY_TIMEOUT_S))
        assert ledger_client.verify_request(), ledger_client.error
        ledger_client.reader.close()
        self.socket = ledger_client.connection
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.setblocking(False)
        self.unsent_bytes, self.unanswered_count = bytearray(), 0

    def send_line(self, length):
        self.unsent_bytes += b"x" * length + b"\n"
        self.unanswered_count += 1
        self.flush_output()

    def flush_output(self):
        with contextlib.suppress(BlockingIOError):
            del self.unsent_bytes[: self.socket.send(self.unsent_bytes)]

    def read_replies(self):
        data = self.socket.recv(1 << 20)
        assert data, "the gateway closed a connection"
        self.unanswered_count -= data.count(b"\n")

    def is_in_backoff(self):
        """Returns None until all segments are acknowledged, or one has been retransmitted twice."""
        info = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 32)
        backoff, unacknowledged_count = info[4], int.from_bytes(info[24:28], sys.byteorder)
        return False if unacknowledged_count == 0 else True if backoff >= 2 else None


def send_round(clients, generator):
    """Sends one line from each client. The median length is 545 bytes."""
    for client in clients:
        client.send_line(min(MAX_LINE_BYTES, int(generator.lognormvariate(6.3, 1.2))))


def read_all_replies(clients):
    with selectors.DefaultSelector() as selector:
        for client in clients:
            selector.register(client.socket, selectors.EVENT_READ, client)
        while any(client.unanswered_count for client in clients):
            for client in clients:
                if client.unsent_bytes:
                    client.flush_output()
            events = selector.select(REPLY_TIMEOUT_S)
            assert events, f"no reply within {REPLY_TIMEOUT_S} s"
            for key, _ in events:
                key.data.read_replies()


def wait_for_backoff_flags(clients):
    deadline = time.monotonic() + REPLY_TIMEOUT_S
    while None in (flags := [client.is_in_backoff() for client in clients]):
        assert time.monotonic() < deadline, "a client has neither an acknowledgement nor a backoff"
        time.sleep(0.005)
    return flags


def count_clients_in_backoff(lab, shrink_window):
    """Pauses the gateway while its clients fill their sockets. Each must get all replies afterwards."""
    gateway, generator = lab.gateways[0], random.Random(3)
    # The clients use the gateway's loopback device, whose large MTU causes the most drops.
    with lab.enter_namespace(gateway.name):
        SETTING_PATH.write_text(shrink_window)
        clients = [BusyClient((gateway.public_ip, BASE_PORT)) for _ in range(CLIENT_COUNT)]
    for _ in range(WARMUP_ROUND_COUNT):
        send_round(clients, generator)
        read_all_replies(clients)
    os.kill(gateway.pid, signal.SIGSTOP)
    try:
        for _ in range(ROUND_COUNT):
            send_round(clients, generator)
            # Otherwise the timing of delayed acknowledgements would decide which window a client knows.
            flags = wait_for_backoff_flags(clients)
    finally:
        os.kill(gateway.pid, signal.SIGCONT)
    read_all_replies(clients)
    for client in clients:
        client.socket.close()
    return sum(flags)


settings = (REPOSITORY_ROOT / "deploy/sysctl.conf").read_text()
deployed_value = re.search(r"^-?net\.ipv4\.tcp_shrink_window = (\d)$", settings, re.MULTILINE)[1]
with run_lab("--control-nodes=1", "--gateways=1", "--hosts=1") as lab:
    lab.create_ledger("ledger", f"tcp://0.0.0.0:{BASE_PORT}")
    backoff_count = count_clients_in_backoff(lab, deployed_value)
    print(f"control case, with deploy/sysctl.conf: {backoff_count} clients in backoff")
    assert backoff_count == 0, "control case: a client is in backoff"
    backoff_count = count_clients_in_backoff(lab, "0")
report_result(
    backoff_count == 0,
    f"expected none of {CLIENT_COUNT} clients in backoff; observed {backoff_count=}",
)
