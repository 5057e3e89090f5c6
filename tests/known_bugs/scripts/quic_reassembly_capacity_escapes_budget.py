"""Streams whose gaps are filled and whose input is read must stay within `buffer_mib`."""

import contextlib
import sys
import tempfile
from pathlib import Path

from aioquic.buffer import encode_uint_var
from harness import report_result

sys.path.append(str(Path(__file__).parents[2]))

from cluster import run_dev_cluster
from pressure import read_heap_bytes
from quic_client import QuicClient
from scripted_quic_client import create_scripted_service, start_observer

BUFFER_MIB, CLIENT_COUNT = 8, 30
OPTIONS = ["--gateways=1", "--control-nodes=1", f"--set=gateway.buffer_mib={BUFFER_MIB}"]


def send_fragments(client):
    client.open_stream()
    # STREAMS_BLOCKED raises the client's limit of bidirectional streams to the maximum.
    client.send_frames(b"\x16\x00")
    client.run_for(0.1)
    for stream_id in range(4, 404, 4):
        header = b"\x0e" + encode_uint_var(stream_id)
        for start in range(1, 2000, 200):
            offsets = range(start, start + 200, 2)
            client.send_frames(b"".join(header + encode_uint_var(it) + b"\x01x" for it in offsets))
        for offset in (1000, 0):
            fields = encode_uint_var(offset) + encode_uint_var(1000)
            client.send_frames(header + fields + bytes(1000))
        client.run_for(0.02)


with (
    tempfile.TemporaryDirectory() as directory,
    run_dev_cluster(Path(directory) / "cluster", *OPTIONS) as cluster,
):
    gateway = cluster.gateways[0]
    address = gateway.public_ip, create_scripted_service(cluster)["quic"]
    observer = QuicClient(cluster, address)
    start_observer(observer, should_pause=False)
    initial_bytes, growth_mib, clients = read_heap_bytes(gateway.pid), 0, []
    while len(clients) < CLIENT_COUNT and growth_mib <= BUFFER_MIB:
        clients.append(QuicClient(cluster, address))
        # The client asserts that it is open, but the gateway may close it.
        with contextlib.suppress(AssertionError):
            send_fragments(clients[-1])
        growth_mib = (read_heap_bytes(gateway.pid) - initial_bytes) >> 20
report_result(
    growth_mib <= BUFFER_MIB, f"expected at most {BUFFER_MIB} MiB; observed {growth_mib=}"
)
