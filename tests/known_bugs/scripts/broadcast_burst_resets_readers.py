"""A burst of broadcasts whose recipients change with each message must not reset clients that read as fast as they can.

The whole burst is 1 MB, which is far below each stream's backlog limit of 4 MiB. The instance has 16 MiB,
and the gateway's public link has 30 Mbit/s.
"""

import resource
import selectors
import subprocess
import time

from known_support import LISTEN_OPTION, PORT, Outcome, build_python_command, run_cases
from support import run_lab

CLIENT_COUNT = 300
BURST_BYTES = 1_024_000
SERVICE_SOURCE = f"""
from splice_sdk import Service, run

class Room(Service):
    members = set()
    def snapshot(self): return b""
    def restore(self, snapshot): pass
    def handle_open(self, stream, info):
        self.members.add(stream)
        self.context.send(stream, b"+")
    def handle_close(self, stream, reason): self.members.discard(stream)
    def handle_data(self, stream, data):
        # As in a chat, each message goes to everyone but its sender.
        members = list(self.members)
        for index in range(int(data)):
            recipients = self.members - {{members[index % len(members)]}}
            self.context.broadcast(recipients, b"x" * ({BURST_BYTES} // int(data)))

run(Room)
"""


def run_case(name):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with run_lab("--control-nodes=1", "--gateways=1", "--hosts=1") as cluster:
        cluster.create_service(
            "room",
            LISTEN_OPTION,
            command=build_python_command(
                cluster, SERVICE_SOURCE, sidecar_options=[f"--memory-budget-bytes={16 << 20}"]
            ),
        )
        rate_limit = [
            "qdisc",
            "add",
            "dev",
            "public",
            "root",
            "tbf",
            "rate",
            "30mbit",
            "burst",
            "1mb",
            "latency",
            "500ms",
        ]
        subprocess.run(
            ["tc", "-n", cluster.nodes["gateway-1"]["namespace"], *rate_limit], check=True
        )
        selector, received_bytes, reset_count = selectors.DefaultSelector(), {}, 0
        for _ in range(CLIENT_COUNT):
            client = cluster.connect_client("gateway-1", PORT, 60)
            assert client.recv(1) == b"+"
            selector.register(client, selectors.EVENT_READ)
            received_bytes[client] = 0
        client.sendall(name.split()[0].encode())
        deadline, buffer = time.monotonic() + 60, bytearray(1 << 18)
        while selector.get_map() and not reset_count and time.monotonic() < deadline:
            for key, _ in selector.select(1):
                try:
                    received_bytes[key.fileobj] += key.fileobj.recv_into(buffer)
                except ConnectionError:
                    reset_count += 1
                    selector.unregister(key.fileobj)
                if received_bytes[key.fileobj] >= BURST_BYTES * 0.99:
                    selector.unregister(key.fileobj)
        complete_count = sum(count >= BURST_BYTES * 0.99 for count in received_bytes.values())
        return Outcome(
            not reset_count,
            f"{complete_count} clients complete, {reset_count} reset",
        )


run_cases(run_case, [], ["8000 messages of 128 bytes"], "no reset")
