"""The control node's dashboard, metrics, audit log and recovery, beside real gateways."""

import json
import shutil
import socket
import subprocess
import sys
import urllib.error
from pathlib import Path

import pytest
from playwright.sync_api import Browser, expect

from cluster import LEDGER_COMMAND, REPOSITORY_ROOT, Cluster, run_splice, wait_until
from lab import Lab

MARKUP = '<img src=x onerror="document.title=1">'


def test_dashboard_needs_a_session_and_shows_markup_as_text(
    isolated_cluster: Cluster, browser: Browser
) -> None:
    cluster = isolated_cluster
    options = [f"--listen=tcp://0.0.0.0:{cluster.allocate_port()}", f"--label=note={MARKUP}"]
    cluster.run_command("service", "create", "shown", *options, "--", *LEDGER_COMMAND)
    cluster.run_command("move", "shown")
    url = cluster.run_json("dashboard")["url"]

    page = browser.new_page(ignore_https_errors=True)
    for refused_url in (url.partition("?")[0], url + "00"):
        response = page.goto(refused_url)
        assert response
        assert response.status == 401
    page.goto(url)
    assert "token" not in page.url
    expect(page.locator("#services")).to_contain_text(MARKUP)
    expect(page.locator("img")).to_have_count(0)
    expect(page.locator("#hosts .good")).to_have_count(len(cluster.agents))
    assert page.evaluate("fetch('/v1/backup').then((response) => response.status)") == 401

    cluster.run_command("move", "shown")
    expect(page.locator("#stall-timeline circle")).to_have_count(2)
    page.fill("#filter", "absent")
    expect(page.locator("#services")).to_have_text("None")
    expect(page.locator("#error")).to_be_hidden()
    for node in cluster.control_nodes:
        node.kill()
    expect(page.locator("#error")).to_contain_text("out of date")


def test_move_is_counted_once_and_logged_with_its_actor(cluster: Cluster) -> None:
    leader = cluster.get_leader()
    cluster.create_service("audited", "tcp")
    before = leader.read_metrics()
    cluster.run_command("move", "audited")
    cluster.run_command("status")  # A linearizable read on the leader.
    after = leader.read_metrics()
    for name in (
        'splice_control_moves_total{mode="move",outcome="completed"}',
        "splice_control_move_stall_seconds_count",
    ):
        assert after[name] == before.get(name, 0) + 1

    def find_audit_line() -> str | None:
        lines = Path(leader.log_file).read_text().splitlines()
        return next((line for line in lines if "move service audited" in line), None)

    assert "splice://operator/" in wait_until(find_audit_line, "the audit line")


def test_connection_survives_a_forced_new_cluster(isolated_cluster: Cluster) -> None:
    cluster = isolated_cluster
    address = (cluster.gateways[0].public_ip, cluster.create_service("kept", "tcp")["tcp"])
    survivor, replaced, _ = cluster.control_nodes
    members = {member["name"]: member for member in cluster.run_json("member", "list")}
    version = cluster.run_json("status")["map_version"]
    wait_until(
        lambda: survivor.read_metrics()["splice_control_map_version"] >= version, "replication"
    )
    with socket.create_connection(address, timeout=30) as client, client.makefile() as replies:
        client.sendall(b"before\n")
        assert replies.readline().startswith("1 ")
        for node in cluster.control_nodes:
            node.kill()
        run_splice("control", "--config", survivor.config_file, "--force-new-cluster")
        shutil.rmtree(replaced.data_directory)
        cluster.restart_node(survivor)
        cluster.restart_node(replaced)
        cluster.run_command("move", "kept")
        cluster.run_command("member", "add", replaced.name, members[replaced.name]["address"])
        client.sendall(b"after\n")
        assert replies.readline().startswith("2 ")


def test_durability_script_passes_after_crashes_and_detects_a_loss(
    isolated_cluster: Cluster, tmp_path: Path
) -> None:
    cluster, records = isolated_cluster, tmp_path / "records"
    script = [sys.executable, str(REPOSITORY_ROOT / "scripts/check_durability.py")]
    script += [f"--config={cluster.operator_config}", f"--records={records}", "--writers=2"]
    with subprocess.Popen([*script, "write", "--seconds=4"]) as writer:
        wait_until(lambda: records.exists() and records.read_text(), "an acknowledgement")
        for node in cluster.control_nodes:
            node.kill()
        for node in cluster.control_nodes:
            cluster.restart_node(node)
    assert writer.returncode == 0
    subprocess.run([*script, "verify"], check=True)

    first_record = json.loads(records.read_text().splitlines()[0])
    cluster.run_command("service", "delete", first_record["name"])
    result = subprocess.run([*script, "verify"], capture_output=True)
    assert (result.returncode, json.loads(result.stdout)["lost_count"]) == (1, 1)


@pytest.mark.parametrize("leader_option", ["--from", "--to"])
def test_leader_with_a_one_way_partition_is_replaced(lab: Lab, leader_option: str) -> None:
    leader = lab.get_leader()
    peer_option = "--to" if leader_option == "--from" else "--from"
    peers = [f"{peer_option}={node.name}" for node in lab.control_nodes if node != leader]
    lab.add_partition(f"{leader_option}={leader.name}", *peers, "--one-way")
    assert lab.get_leader() != leader
    lab.create_service("during-partition", "tcp")
    lab.run_command("move", "during-partition")
    version = lab.run_json("status")["map_version"]
    lab.heal_partitions()
    wait_until(lambda: leader.read_metrics()["splice_control_map_version"] >= version, "catch-up")


def test_write_with_a_conditional_header_is_refused(cluster: Cluster) -> None:
    cluster.create_service("conditional", "tcp")
    path = "/v1/services/conditional"
    for name, value in [
        ("If-Match", '"1"'),
        ("If-None-Match", "*"),
        ("If-Unmodified-Since", "Thu, 01 Jan 1970 00:00:00 GMT"),
    ]:
        with pytest.raises(urllib.error.HTTPError, match="400") as refusal:
            cluster.call_api(path, "DELETE", {name: value})
        assert f"header {name.lower()} is not supported" in refusal.value.read().decode()
        assert "conditional" in cluster.call_api(path, "GET", {name: value})
    cluster.call_api(path, "DELETE")
