"""Creates a service that runs quic_service.py, and sends it commands."""

from pathlib import Path

from cluster import Cluster
from quic_client import QuicClient
from sidecar_commands import build_python_command, wrap_in_sidecar

SERVICE_NAME = "scripted"


def create_scripted_service(cluster: Cluster, *sidecar_options: str) -> dict[str, int]:
    script = Path(__file__).with_name("quic_service.py")
    command = wrap_in_sidecar(build_python_command(script), *sidecar_options)
    return cluster.create_service(SERVICE_NAME, "quic", "webtransport", command=command)


def send_commands(client: QuicClient, *commands: str) -> int:
    """Send `commands` on a new stream, and return its id."""
    stream_id = client.open_stream()
    client.quic.send_stream_data(stream_id, "\n".join([*commands, ""]).encode())
    client.send_packets()
    return stream_id


def wait_for_event(client: QuicClient, observer_id: int, expected: str) -> None:
    while client.read_line(observer_id).decode() != expected:
        pass


def start_observer(client: QuicClient, should_pause: bool = False) -> int:
    """Return the id of a new stream on which the service reports its events."""
    observer_id = send_commands(client, "observe 1" if should_pause else "observe")
    wait_for_event(client, observer_id, "observing")
    return observer_id
