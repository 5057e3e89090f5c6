"""After an upgrade, one reordered packet makes the gateway send a stateless reset to a live client.

The client is ngtcp2, a QUIC library of curl. It needs `gtlsclient`, from Debian's
package ngtcp2-client. Each client uploads through a relay with a round trip of 160 to 210 ms,
which delays every tenth packet by another 10 ms.

Controls: upgrades without reordering, and reordering without upgrades.
Trigger: both.
"""

import contextlib
import heapq
import itertools
import select
import socket
import subprocess
import sys
import tempfile
import threading
import time

from gateway_support import BASE_PORT, build_python_service, upgrade_gateway
from support import run_dev_cluster

CLIENT_COUNT, UPGRADE_COUNT = 6, 5
BASE_DELAY_S, REORDER_DELAY_S, PACKET_INTERVAL_S, MAX_QUEUE_DELAY_S = 0.08, 0.01, 0.002, 0.05
SERVICE = """
from splice_sdk import Service, run
class Sink(Service):
    def snapshot(self): return b""
    def restore(self, snapshot): pass
run(Sink)
"""


def relay_packets(pairs, reorder_delay_s, is_stopped):
    """Relay between the two sockets of each pair, like a link of 500 packets a second."""
    peers = {a: b for pair in pairs for a, b in [pair, pair[::-1]]}
    counters = {front: itertools.count() for front, _ in pairs}
    send_times, queue, order = dict.fromkeys(counters, 0), [], itertools.count()
    while not is_stopped.is_set():
        for receiver in select.select(list(peers), [], [], 0.001)[0]:
            with contextlib.suppress(OSError):
                packet, address = receiver.recvfrom(65536)
                due_time = now = time.monotonic()
                if receiver in counters:
                    receiver.connect(address)
                    if send_times[receiver] > now + MAX_QUEUE_DELAY_S:
                        continue
                    due_time = send_times[receiver] = (
                        max(now, send_times[receiver]) + PACKET_INTERVAL_S
                    )
                    due_time += reorder_delay_s * (next(counters[receiver]) % 10 == 9)
                heapq.heappush(
                    queue, (due_time + BASE_DELAY_S, next(order), peers[receiver], packet)
                )
        while queue and queue[0][0] <= time.monotonic():
            _, _, sender, packet = heapq.heappop(queue)
            with contextlib.suppress(OSError):
                sender.send(packet)


def run_case(reorder_delay_s, has_upgrades):
    """Return the last line of each client that has exited."""
    options = ["--gateways=1", "--hosts=1", "--control-nodes=1", "--set=gateway.worker_count=2"]
    with run_dev_cluster(*options) as cluster, contextlib.ExitStack() as stack:
        listen = f"--listen=quic://0.0.0.0:{BASE_PORT}?alpn=h3"
        cluster.create_service("sink", listen, command=build_python_service(SERVICE))
        ip, pairs, clients = cluster.nodes["gateway-1"]["public_ip"], [], []
        upload = stack.enter_context(tempfile.NamedTemporaryFile())
        upload.truncate(1 << 30)
        for port in range(BASE_PORT + 1, BASE_PORT + 1 + CLIENT_COUNT):
            front, back = (stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in "12")
            front.bind((ip, port))
            back.connect((ip, BASE_PORT))
            pairs.append((front, back))
        is_stopped = threading.Event()
        relay = threading.Thread(target=relay_packets, args=[pairs, reorder_delay_s, is_stopped])
        relay.start()
        stack.callback(relay.join)
        stack.callback(is_stopped.set)
        for front, _ in pairs:
            log = stack.enter_context(tempfile.TemporaryFile("w+"))
            command = ["gtlsclient", "--no-quic-dump", "-m", "POST", "-d", upload.name]
            command += ["--sni=localhost", ip, str(front.getsockname()[1]), "https://localhost/"]
            clients.append((subprocess.Popen(command, stdout=log, stderr=log), log))
            stack.callback(clients[-1][0].wait)
            stack.callback(clients[-1][0].kill)
        time.sleep(2)
        assert all(client.poll() is None for client, _ in clients), "a client has not connected"
        for _ in range(UPGRADE_COUNT):
            if has_upgrades:
                upgrade_gateway(cluster, "gateway-1")
            time.sleep(1.5)
        causes = []
        for client, log in clients:
            if client.poll() is not None:
                log.seek(0)
                lines = log.read().splitlines()[-20:]
                has_reset = any(" SR token=" in line for line in lines)
                causes.append("a stateless reset" if has_reset else lines[-1])
    print(f"reordering {reorder_delay_s} s, upgrades {has_upgrades}: {len(causes)} clients ended")
    return causes


assert not run_case(0, has_upgrades=True), "the control case without reordering has failed"
assert not run_case(REORDER_DELAY_S, has_upgrades=False), "the control without upgrades has failed"
if causes := run_case(REORDER_DELAY_S, has_upgrades=True):
    sys.exit(
        f"FAIL: {len(causes)} of {CLIENT_COUNT} ngtcp2 clients ended in {UPGRADE_COUNT} upgrades, "
        f"with {sorted(set(causes))}"
    )
print("OK")
