"""The control disk of each release opens whole, but a running node older than 0.4.0 is refused."""

import contextlib
import json
import shutil
import socket
import ssl
import tarfile
from pathlib import Path
from typing import Any

import pytest

from cluster import REPOSITORY_ROOT, run_dev_cluster, run_splice, wait_until

GOLDEN_DIRECTORY = REPOSITORY_ROOT / "tests/golden"
DEFINITION_KEYS = ["name", "service_id", "listen", "command", "labels", "group"]


@pytest.mark.parametrize("version", [1, 2, 3, 4, 5])
def test_released_control_disk_opens_whole(tmp_path: Path, version: int) -> None:
    with tarfile.open(GOLDEN_DIRECTORY / f"control-v{version}.tar.xz") as archive:
        archive.extractall(tmp_path / "golden", filter="data")
    with run_dev_cluster(tmp_path / "cluster", "--control-nodes=1") as cluster:
        for node in cluster.nodes:
            node.kill()
        [control] = cluster.control_nodes
        shutil.rmtree(control.data_directory)
        (tmp_path / "golden/data").rename(control.data_directory)
        # The disk names another address, so this replays its snapshot and log into a new cluster.
        run_splice("control", f"--config={control.config_file}", "--force-new-cluster")
        [replayed_file] = Path(control.data_directory).glob("replaced-*.backup")
        assert replayed_file.read_bytes() == (tmp_path / "golden/backup").read_bytes()

        cluster.restart_node(control)
        wait_until(control.is_ready, "the control node")
        # No node is left that could list the revoked keys, so only a new key works.
        key = cluster.run_json("key", "issue", "operator/new", f"--directory={cluster.directory}")
        config = f"--config={key['config_file']}"
        for gateway in cluster.gateways:
            run_splice(config, "gateway", "remove", gateway.name)
        services = json.loads(run_splice(config, "--json", "service", "list").stdout)
        expected = json.loads((tmp_path / "golden/services.json").read_text())
        assert list_definitions(services) == list_definitions(expected)


def list_definitions(services: list[dict[str, Any]]) -> list[list[Any]]:
    return [[service[key] for key in DEFINITION_KEYS] for service in services]


def test_control_node_names_the_upgrade_path_to_an_older_peer(tmp_path: Path) -> None:
    """Such a peer has no common protocol but plain HTTP/2."""
    with run_dev_cluster(tmp_path / "cluster", "--gateways=1", "--hosts=1") as cluster:
        leader = cluster.get_leader()
        peer = next(node for node in cluster.control_nodes if node is not leader)
        peer.kill()
        directory = Path(peer.config_file).parent
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
        context.set_alpn_protocols(["splice-control/3", "h2"])

        def accept_and_check_log() -> bool:
            with contextlib.suppress(OSError):
                listener.accept()[0].close()
            return "one release at a time to 0.4.0" in Path(leader.log_file).read_text()

        def bind_listener() -> socket.socket | None:
            """The killed process keeps its port until its last thread has exited."""
            with contextlib.suppress(OSError):
                return socket.create_server((peer.ip, 7400))
            return None

        with context.wrap_socket(wait_until(bind_listener, "the peer's port"), True) as listener:
            listener.settimeout(1)
            wait_until(accept_and_check_log, "the leader's refusal")
