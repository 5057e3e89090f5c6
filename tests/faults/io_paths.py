"""The kernel interfaces through which a gateway can serve its clients."""

from cluster import wait_until
from lab import Lab

IO_PATH_OPTIONS = {
    "default": [],
    "epoll": ["--set=gateway.io_driver=epoll"],
    "io_uring": ["--set=gateway.io_driver=io_uring"],
    "xdp": ["--set=gateway.quic.xdp_interface=public"],
}
USAGE_METRICS = {
    "io_uring": "splice_gateway_io_uring_sockets",
    "xdp": "splice_gateway_quic_xdp_sent_packets_total",
}


def wait_for_io_path(lab: Lab, io_path: str) -> None:
    """Wait until traffic takes `io_path` on every gateway, so that a fallback cannot pass."""
    if metric := USAGE_METRICS.get(io_path):
        wait_until(lambda: all(node.read_metrics()[metric] for node in lab.gateways), metric)
