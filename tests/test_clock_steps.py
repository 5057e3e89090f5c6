"""Steps of the wall clock, which libfaketime shows to the processes of one cluster."""

import socket
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import Cluster, run_dev_cluster, wait_until

DAY_S = 86_400


@pytest.fixture
def cluster(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Cluster]:
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if not library:
        pytest.skip("libfaketime is not installed")
    (tmp_path / "clock").write_text("+0\n")
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("FAKETIME_TIMESTAMP_FILE", str(tmp_path / "clock"))
    monkeypatch.setenv("FAKETIME_NO_CACHE", "1")
    monkeypatch.setenv("DONT_FAKE_MONOTONIC", "1")
    with run_dev_cluster(tmp_path / "cluster") as running_cluster:
        yield running_cluster


def set_clock_offset(cluster: Cluster, offset_s: int) -> None:
    temporary_file = cluster.directory / "clock"
    temporary_file.write_text(f"{offset_s:+}\n")
    temporary_file.replace(cluster.directory.parent / "clock")


def read_control_certificates(cluster: Cluster) -> set[str]:
    directories = [Path(node.config_file).parent for node in cluster.control_nodes]
    return {(directory / "certificate.pem").read_text() for directory in directories}


@pytest.mark.parametrize("offset_s", [60 * DAY_S, -100 * DAY_S])
def test_certificates_from_a_wrong_clock_work_after_its_correction(
    cluster: Cluster, offset_s: int
) -> None:
    original_certificates = read_control_certificates(cluster)
    set_clock_offset(cluster, offset_s)
    wait_until(
        lambda: read_control_certificates(cluster).isdisjoint(original_certificates), "renewals"
    )
    port = cluster.create_service("ledger", "tcp")["tcp"]
    for node in cluster.control_nodes:
        node.kill()
    set_clock_offset(cluster, 0)
    for node in cluster.control_nodes:
        cluster.restart_node(node)

    with socket.create_connection((cluster.gateways[0].public_ip, port), 30) as client:
        for sequence in (1, 2):
            client.sendall(b"request\n")
            assert client.recv(100).startswith(b"%d " % sequence)
            cluster.run_command("move", "ledger")


def test_policy_keeps_its_interval_across_clock_steps(cluster: Cluster) -> None:
    cluster.create_service("ledger", "tcp")
    cluster.run_command("reshuffle", "policy", "--interval=1", "--mode=readdress")

    def wait_for_moves(count: int) -> None:
        epoch = cluster.run_json("service", "get", "ledger")["epoch"]
        wait_until(
            lambda: cluster.run_json("service", "get", "ledger")["epoch"] >= epoch + count,
            f"{count} moves",
        )

    for offset_s in (1_800, 0):
        set_clock_offset(cluster, offset_s)
        wait_for_moves(2)
    assert {move["outcome"] for move in cluster.run_json("moves", "list")} <= {"completed", None}
    assert cluster.run_command("audit").stdout.count("follow a clock step") == 2
