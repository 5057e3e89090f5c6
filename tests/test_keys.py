"""Revocation: a removed node's key and a revoked operator's key open nothing."""

import json
import shutil
import socket
import ssl
import subprocess
import urllib.error
from pathlib import Path

import pytest

from cluster import SPLICE_BINARY, Cluster, run_dev_cluster, run_splice, wait_until
from lab import run_lab
from node_maintenance import reload_node, rotate_authority
from test_recovery import connect_to_new_service


def open_link(cluster: Cluster, service: str, key_directory: Path) -> bool:
    """Return whether the service's holder completes a handshake with the key in `key_directory`."""
    holder = cluster.get_holder(service)
    directory = Path(cluster.get_node(holder["host"]).data_directory, "instances")
    launch = json.loads((directory / holder["instance_id"] / "launch.json").read_text())["launch"]
    server_name = f"{launch['placement']['link_secret']}.link.splice.internal"
    context = ssl.create_default_context(cafile=key_directory / "ca.pem")
    context.check_hostname = False
    context.load_cert_chain(key_directory / "certificate.pem", key_directory / "key.pem")
    ip, port = holder["private_address"].split(":")
    with context.wrap_socket(
        socket.create_connection((ip, port), 30), server_hostname=server_name
    ) as link:
        try:
            link.sendall(b"\x01\xff")
            link.recv(1)
        except OSError as error:
            return "ALERT" not in str(error)
    return True


@pytest.mark.parametrize(
    ("role", "name"), [("host", "host-1"), ("gateway", "gateway-1"), ("member", "control-3")]
)
def test_removed_node_returns_only_with_a_new_key(
    isolated_cluster: Cluster, role: str, name: str
) -> None:
    cluster = isolated_cluster
    node = cluster.get_node(name)
    subject = f"{node.role}/{name}"
    wait_until(lambda: subject in cluster.run_command("key", "list").stdout, subject)
    node.kill()
    cluster.run_command(role, "remove", name)
    shutil.rmtree(node.data_directory)
    cluster.restart_node(node)
    add = ["member", "add", name, f"{node.ip}:7400"]

    def is_refused() -> bool:
        if role == "member":
            return "is revoked" in cluster.run_command(*add, check=False).stderr
        return "is revoked" in Path(node.log_file).read_text()

    wait_until(is_refused, f"the refusal of {name}")
    assert name not in [entry["name"] for entry in cluster.run_json(role, "list")]

    node.kill()
    cluster.reissue_key(node)
    cluster.restart_node(node)
    if role == "member":
        wait_until(lambda: cluster.run_command(*add, check=False).returncode == 0, name)
    wait_until(node.is_ready, f"{name} to be ready")
    keys = [key for key in cluster.run_json("key", "list") if key["subject"] == subject]
    assert [key["is_revoked"] for key in keys] == [False, True]


def test_instance_refuses_the_key_of_a_removed_gateway(isolated_cluster: Cluster) -> None:
    cluster = isolated_cluster
    cluster.create_service("ledger", "tcp")
    removed, kept = (Path(gateway.config_file).parent for gateway in cluster.gateways)
    assert open_link(cluster, "ledger", removed)
    cluster.gateways[0].kill()
    cluster.run_command("gateway", "remove", cluster.gateways[0].name)
    wait_until(lambda: not open_link(cluster, "ledger", removed), "the refusal of the link")
    assert open_link(cluster, "ledger", kept)


def test_revoked_operator_key_stays_revoked_after_a_restore(
    isolated_cluster: Cluster, tmp_path: Path
) -> None:
    cluster = isolated_cluster
    stolen = shutil.copytree(Path(cluster.operator_config).parent, tmp_path / "stolen")
    stolen_status = [f"--config={stolen}/operator.toml", "status"]
    run_splice(*stolen_status)
    cluster.run_command("backup", str(tmp_path / "backup"))
    cluster.reissue_key(None)
    cluster.run_command("key", "revoke", "operator/admin")
    cluster.run_command("restore", str(tmp_path / "backup"))
    assert "is revoked" in run_splice(*stolen_status, check=False).stderr

    for target in ["admin", "nobody/admin"]:
        assert target in cluster.run_command("key", "revoke", target, check=False).stderr
    keys = cluster.run_json("key", "list")
    [own] = [key for key in keys if key["subject"] == "operator/admin" and not key["is_revoked"]]
    cluster.run_command("key", "revoke", own["key_id"])

    def is_dashboard_refused() -> bool:
        try:
            cluster.call_api("/dashboard/overview")
        except urllib.error.HTTPError as error:
            return error.code == 403
        return False

    wait_until(is_dashboard_refused, "the refusal of the dashboard")


def list_key_ids(cluster: Cluster, subject: str) -> list[str]:
    return [key["key_id"] for key in cluster.run_json("key", "list") if key["subject"] == subject]


def test_rotation_keeps_revocations_and_the_evidence_for_a_disk(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path, "--gateways=1", "--hosts=1") as cluster:
        # Control never learns of a key that is issued while it is down.
        for node in cluster.control_nodes:
            node.kill()
        issued = cluster.run_json("key", "issue", "operator/unused", f"--directory={tmp_path}")
        for node in cluster.control_nodes:
            cluster.restart_node(node)
        cluster.run_command("key", "revoke", "operator/unused", "--timeout=60")
        rotate_authority(cluster)

        stopped, restarted, _ = cluster.control_nodes
        stopped.kill()
        restarted.kill()
        cluster.restart_node(restarted)
        wait_until(restarted.is_ready, "a quorum of two nodes")
        result = run_splice(f"--config={issued['config_file']}", "status", check=False)
        assert "is revoked" in result.stderr


def test_issued_and_reloaded_keys_are_recorded(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path, "--control-nodes=1", "--gateways=1", "--hosts=1") as cluster:
        cluster.run_command("key", "issue", "viewer/new", f"--directory={tmp_path}")
        assert len(list_key_ids(cluster, "viewer/new")) == 1

        client = connect_to_new_service(cluster, "ledger")
        [old_key_id] = list_key_ids(cluster, "gateway/gateway-1")
        for node in (*cluster.control_nodes, *cluster.gateways):
            cluster.reissue_key(node)
            assert reload_node(node).startswith("reloaded")
        wait_until(lambda: list_key_ids(cluster, "control/control-1")[1:], "control's new key")
        wait_until(lambda: list_key_ids(cluster, "gateway/gateway-1")[1:], "the gateway's new key")
        cluster.run_command("key", "revoke", old_key_id)
        log_file = Path(cluster.gateways[0].log_file)
        wait_until(lambda: "link failed" in log_file.read_text(), "the end of the old key's link")
        connect_to_new_service(cluster, "later").verify_request()
        client.verify_request()


@pytest.mark.parametrize("is_revoker_fast", [False, True])
def test_revocation_covers_an_unused_key_from_a_fast_clock(
    tmp_path: Path, is_revoker_fast: bool
) -> None:
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if not library:
        pytest.skip("libfaketime is not installed")
    clock = ["env", f"LD_PRELOAD={library}", "FAKETIME=+30m", "DONT_FAKE_MONOTONIC=1"]
    with run_dev_cluster(tmp_path, "--control-nodes=1", "--gateways=1", "--hosts=1") as cluster:

        def run_with_fast_clock(*arguments: str) -> None:
            command = [*clock, SPLICE_BINARY, f"--config={cluster.operator_config}", *arguments]
            subprocess.run(command, check=True, timeout=60)

        issue = ["key", "issue", "viewer/bob", f"--directory={tmp_path}"]
        use = [f"--config={tmp_path / 'users/viewer-bob/operator.toml'}", "service", "list"]
        [control] = cluster.control_nodes
        control.kill()
        run_with_fast_clock(*issue)
        cluster.restart_node(control)
        revoke = run_with_fast_clock if is_revoker_fast else cluster.run_command
        revoke("key", "revoke", "viewer/bob", "--timeout=60")
        assert "is revoked" in run_splice(*use, check=False).stderr
        run_with_fast_clock(*issue)
        run_splice(*use)


def test_new_key_of_a_revoked_name_works_after_its_admission(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path, "--control-nodes=1", "--gateways=1", "--hosts=1") as cluster:
        cluster.run_command("key", "revoke", "viewer/bob")
        [control] = cluster.control_nodes
        control.kill()
        issued = cluster.run_json("key", "issue", "viewer/bob", f"--directory={tmp_path}")
        cluster.restart_node(control)
        use = [f"--config={issued['config_file']}", "--timeout=60", "service", "list"]
        admission = run_splice(*use, check=False).stderr.split("`")[1].split()[1:]
        assert "hexadecimal" in cluster.run_command(*admission[:-1], "id", check=False).stderr
        cluster.run_command(*admission)
        run_splice(*use)

        cluster.run_command("key", "revoke", "viewer/bob")
        assert "is revoked" in run_splice(*use, check=False).stderr
        assert "is revoked" in cluster.run_command(*admission, check=False).stderr

        # Each run of `splice init` replaces the operator's key, which the previous one admits.
        cluster.run_command("key", "revoke", "operator/admin")
        nodes = {"control": control, "gateway": cluster.gateways[0], "host": cluster.agents[0]}
        options = [f"--{role}={node.ip}" for role, node in nodes.items()]
        run_splice("init", f"--directory={tmp_path}", *options)
        assert len(list_key_ids(cluster, "operator/admin")) == 2


def test_node_without_a_quorum_does_not_refuse_a_key_that_may_be_admitted(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path, "--gateways=1", "--hosts=1") as cluster:
        cluster.run_command("key", "revoke", "viewer/bob")
        leader = cluster.get_leader()
        for node in cluster.control_nodes:
            if node is not leader:
                node.kill()
        issue = "key", "issue", "viewer/bob", f"--directory={tmp_path}", "--timeout=1"
        issued = cluster.run_json(*issue)
        use = f"--config={issued['config_file']}", "--timeout=5", "service", "list"
        result = run_splice(*use, check=False)
        assert result.returncode != 0
        assert "is revoked" not in result.stderr


def test_key_of_a_control_member_is_revoked_only_by_its_removal(isolated_cluster: Cluster) -> None:
    [key_id] = wait_until(lambda: list_key_ids(isolated_cluster, "control/control-2"), "its key")
    for target in "control/control-2", key_id:
        result = isolated_cluster.run_command("key", "revoke", target, "--force", check=False)
        assert "splice member remove control-2" in result.stderr


def test_revoked_gateway_without_control_loses_its_links_and_learns_no_move(tmp_path: Path) -> None:
    with run_lab(tmp_path, "--control-nodes=1") as lab:
        client, gateway = connect_to_new_service(lab, "ledger"), lab.gateways[0]
        lab.add_partition("--from=gateway-1", "--to=control")
        lab.run_command("key", "revoke", "gateway/gateway-1", "--force")
        assert [it["name"] for it in lab.run_json("gateway", "list")] == ["gateway-2"]
        log_file = Path(gateway.log_file)
        wait_until(lambda: "link failed" in log_file.read_text(), "the end of the link")
        lab.run_command("move", "ledger")
        # It asks its peers twice a second from the time at which its map is stale.
        wait_until(lambda: "the route map is stale" in log_file.read_text(), "the stale map")
        with pytest.raises((OSError, AssertionError)):
            client.verify_request(timeout_s=3)
        assert "following moves" not in log_file.read_text()
