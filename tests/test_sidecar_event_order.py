"""The order of a stream's events while a replica's checkpoints hold them back."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, wait_until
from quic_client import QuicClient
from sidecar_commands import build_python_command, wrap_in_sidecar

SERVICE_SOURCE = """
from splice_sdk import Service, run
log = open(__file__ + ".log", "a", buffering=1)
class Opener(Service):
    def snapshot(self): return b""
    def restore(self, snapshot): pass
    def handle_datagram(self, connection, data):
        self.context.open_stream(connection, 1, is_bidirectional=False)
    def handle_stream_opened(self, stream, token): stream is None or print("open", stream, file=log)
    def handle_close(self, stream, reason): print("close", stream, file=log)
run(Opener)
"""
CLIENT_COUNT = 240


def test_stream_opens_before_it_closes(isolated_cluster: Cluster, tmp_path: Path) -> None:
    cluster, script = isolated_cluster, tmp_path / "opener.py"
    script.write_text(SERVICE_SOURCE)
    command = wrap_in_sidecar(build_python_command(script))
    port = cluster.create_service("opener", "quic", command=command)["quic"]
    cluster.run_command("service", "update", "opener", "--replicas=1")

    def is_protected() -> bool:
        replicas = cluster.run_json("service", "get", "opener")["replicas"]
        return [replica["state"] for replica in replicas] == ["in_sync"]

    def open_streams_and_leave(seed: int) -> None:
        client = QuicClient(cluster, (cluster.gateways[0].public_ip, port))
        client.run_until(lambda: client.is_connected)
        generator = random.Random(seed)
        for _ in range(5):
            client.send_datagram(b"x")
            client.send_packets()
            time.sleep(generator.uniform(0, 0.004))
        client.close()

    wait_until(is_protected, "the replica")
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(open_streams_and_leave, range(CLIENT_COUNT)))

    open_streams: set[str] = set()
    lines = Path(f"{script}.log").read_text().splitlines()
    for event, stream in (line.split() for line in lines):
        if event == "open":
            open_streams.add(stream)
        else:
            assert stream in open_streams, f"stream {stream} closed before it opened"
    assert open_streams
