"""Paused QUIC streams must not stop another stream. 20 full ones exceed a connection's 8 MiB of the default budget."""

from gateway_support import QuicClient, create_python_service, start_cluster
from harness import BASE_PORT, report_result

SOURCE = """
class Game(StatelessService):
    def handle_open(self, stream, info):
        if info["direction"] == "receive_only":
            self.context.pause_reading(stream)

    def handle_data(self, stream, data):
        self.context.send(stream, data)

run(Game)
"""


def has_echo(upload_count):
    client = QuicClient(cluster.nodes["gateway-1"]["public_ip"], BASE_PORT)
    for _ in range(upload_count):
        client.open_stream(bytes(1 << 20), is_unidirectional=True)
    sent_len = -1
    while client.wait_until(lambda length=sent_len: client.quic._remote_max_data_used > length, 2):
        sent_len = client.quic._remote_max_data_used
    stream = client.open_stream(b"echo")
    return client.wait_until(lambda: client.received[stream], 10)


with start_cluster() as cluster:
    create_python_service(cluster, "game", SOURCE, f"quic://0.0.0.0:{BASE_PORT}")
    assert has_echo(12), "the control case got no echo"
    is_answered = has_echo(20)
report_result(
    is_answered,
    f"expected an echo beside 20 paused streams; observed {'one' if is_answered else 'none'}",
)
