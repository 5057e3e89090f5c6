"""Busy TCP clients must get all replies within 2 s of the end of their gateway's pause."""

import contextlib
import os
import random
import selectors
import signal
import socket
import sys
import time

from support import BASE_PORT, LedgerClient, report_result, run_dev_cluster

CLIENT_COUNT = 100
WARMUP_ROUND_COUNT = 100
ROUND_COUNT = 400
ROUND_INTERVAL_S = 0.005
MAX_LINE_BYTES = 20_000
# A segment that is dropped in the first 2 s is retransmitted by about 9 s, and next after 12.6 s.
PAUSE_DURATION_S = 9.5
RECOVERY_LIMIT_S = 2
REPLY_TIMEOUT_S = 30


class BusyClient:
    """Sends lines of mixed lengths, and counts the ledger's replies."""

    def __init__(self, cluster):
        ledger_client = LedgerClient(
            socket.create_connection((cluster.gateways[0].public_ip, BASE_PORT), 5)
        )
        assert ledger_client.verify_request(), ledger_client.error
        ledger_client.reader.close()
        self.socket, self.holder_pid = ledger_client.connection, ledger_client.pid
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
        """Returns whether `tcpi_backoff` and `tcpi_unacked` show a dropped segment."""
        info = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 32)
        return info[4] > 0 and int.from_bytes(info[24:28], sys.byteorder) > 0


def send_round(clients, generator):
    """Sends one line from each client. The median length is 545 bytes."""
    for client in clients:
        client.send_line(min(MAX_LINE_BYTES, int(generator.lognormvariate(6.3, 1.2))))


def measure_recovery_times(clients):
    """Returns the seconds until each client had all replies, at most REPLY_TIMEOUT_S."""
    start_time, recovery_times = time.monotonic(), {}
    with selectors.DefaultSelector() as selector:
        for client in clients:
            selector.register(client.socket, selectors.EVENT_READ, client)
        while (
            len(recovery_times) < len(clients) and time.monotonic() < start_time + REPLY_TIMEOUT_S
        ):
            for client in clients:
                if client.unsent_bytes:
                    client.flush_output()
            for key, _ in selector.select(0.01):
                key.data.read_replies()
                if key.data.unanswered_count == 0:
                    recovery_times[key.data] = time.monotonic() - start_time
    return [recovery_times.get(client, REPLY_TIMEOUT_S) for client in clients]


def run_pause(cluster, is_gateway_paused):
    """Pauses the gateway or the holder. Returns the number of late clients, and a summary."""
    generator = random.Random(3)
    clients = [BusyClient(cluster) for _ in range(CLIENT_COUNT)]
    for _ in range(WARMUP_ROUND_COUNT):
        send_round(clients, generator)
        assert max(measure_recovery_times(clients)) < RECOVERY_LIMIT_S, (
            "a client was late before the pause"
        )
    pid = cluster.gateways[0].pid if is_gateway_paused else clients[0].holder_pid
    os.kill(pid, signal.SIGSTOP)
    try:
        start_time = time.monotonic()
        for round_index in range(ROUND_COUNT):
            time.sleep(max(0, start_time + round_index * ROUND_INTERVAL_S - time.monotonic()))
            send_round(clients, generator)
        time.sleep(max(0, start_time + PAUSE_DURATION_S - time.monotonic()))
        backoff_flags = [client.is_in_backoff() for client in clients]
    finally:
        os.kill(pid, signal.SIGCONT)
    recovery_times = measure_recovery_times(clients)
    for client in clients:
        client.socket.close()
    late_flags = [
        flag
        for flag, duration_s in zip(backoff_flags, recovery_times, strict=True)
        if duration_s > RECOVERY_LIMIT_S
    ]
    return len(late_flags), (
        f"{len(late_flags)} of {CLIENT_COUNT} clients were late, {sum(late_flags)} of them among the "
        f"{sum(backoff_flags)} in retransmission backoff; the slowest took {max(recovery_times):.1f} s"
    )


with run_dev_cluster(
    "--control-nodes", "1", "--gateways", "1", "--hosts", "1", "--set", "gateway.worker_count=2"
) as cluster:
    cluster.create_ledger("ledger", f"tcp://0.0.0.0:{BASE_PORT}")
    late_count, summary = run_pause(cluster, is_gateway_paused=False)
    print(f"control case, a paused holder: {summary}")
    assert late_count == 0, "control case: a client was late after the holder's pause"
    late_count, summary = run_pause(cluster, is_gateway_paused=True)
report_result(
    late_count == 0,
    f"expected all replies within {RECOVERY_LIMIT_S} s of the gateway's pause; {summary}",
)
