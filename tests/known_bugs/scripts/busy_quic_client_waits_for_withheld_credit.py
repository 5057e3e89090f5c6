"""A client that sends steady small messages must also get credit for one of 8,000 bytes, without DATA_BLOCKED."""

from gateway_support import QuicClient, create_python_service, start_cluster
from support import BASE_PORT, report_result


def has_credit(message):
    client = QuicClient(cluster.gateways[0].public_ip, BASE_PORT)
    stream, quic = client.open_stream(b"x"), client.quic
    for _ in range(200):
        quic.send_stream_data(stream, message)
        if client.wait_until(
            lambda: quic._remote_max_data - quic._remote_max_data_used >= 8000, 0.05
        ):
            return True
    return False


with start_cluster() as cluster:
    source = (
        "class Sink(StatelessService):\n    def handle_data(self, stream, data): pass\nrun(Sink)\n"
    )
    create_python_service(cluster, "sink", source, f"quic://0.0.0.0:{BASE_PORT}")
    assert has_credit(b""), "the idle client of the control case got no credit"
    is_granted = has_credit(bytes(64))
report_result(
    is_granted,
    f"expected credit for 8,000 bytes; observed {'it' if is_granted else 'less for 10 s'}",
)
