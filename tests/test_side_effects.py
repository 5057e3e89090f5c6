"""Commands that would harm others are refused, and figures say when they are incomplete."""

import json
import re
import socket
from pathlib import Path

from playwright.sync_api import Browser, expect

from cluster import LEDGER_COMMAND, Cluster, run_splice, wait_until
from lab import Lab
from sidecar_commands import build_python_command, wrap_in_sidecar
from test_recovery import connect_to_new_service
from test_status import open_dashboard

SLOW_FAILURE_SERVICE = """
import time
from splice_sdk import Service, run

class Room(Service):
    def snapshot(self):
        return b""

    def restore(self, snapshot):
        time.sleep(0.5)
        raise ValueError("incompatible snapshot")

run(Room)
"""


def test_live_gateway_is_removed_or_revoked_only_by_force(isolated_cluster: Cluster) -> None:
    cluster = isolated_cluster
    client = connect_to_new_service(cluster, "ledger")
    # The gateway's last heartbeat is usually older than the connection.
    for command in ("gateway remove gateway-1", "key revoke gateway/gateway-1"):
        assert "1 connections" in cluster.run_command(*command.split(), check=False).stderr
    client.verify_request()
    cluster.run_command("gateway", "remove", "gateway-1", "--force")
    assert [gateway["name"] for gateway in cluster.run_json("gateway", "list")] == ["gateway-2"]


def test_gateway_removal_commits_no_report_of_an_instance(isolated_cluster: Cluster) -> None:
    cluster, service_count = isolated_cluster, 12
    for index in range(service_count):
        connect_to_new_service(cluster, f"ledger-{index}")
    cluster.gateways[0].kill()
    wait_until(lambda: not cluster.run_json("gateway", "list")[0]["is_live"], "the timeout")
    initial_version = cluster.run_json("status")["map_version"]
    cluster.run_command("gateway", "remove", "gateway-1")
    assert cluster.run_json("status")["map_version"] - initial_version < service_count


def test_gateway_that_is_cut_off_only_from_control_is_not_removed(lab: Lab) -> None:
    port, name = lab.create_service("ledger", "tcp")["tcp"], lab.gateways[0].name
    with lab.enter_namespace("clients-1"):
        client = socket.create_connection((lab.gateways[0].public_ip, port), timeout=30)
    wait_until(lambda: lab.run_json("top")[0]["connection_count"], "a report")
    lab.add_partition(f"--from={name}", "--to=control")
    wait_until(lambda: not lab.run_json("gateway", "list")[0]["is_live"], "the gateway's timeout")
    assert "cut off" in lab.run_command("gateway", "remove", name, check=False).stderr
    lab.add_partition(f"--from={name}")
    lab.run_command("gateway", "remove", name)
    client.close()


def test_matchmaker_takes_no_name_of_another_template_or_domain(isolated_cluster: Cluster) -> None:
    cluster = isolated_cluster
    listen = f"--listen=tls://0.0.0.0:{cluster.allocate_port()}?server_name={{name}}.game.test"
    for template, matchmaker in [("eu", "partner"), ("eu-west", "studio")]:
        options = [listen, f"--matchmaker={matchmaker}", "--", *LEDGER_COMMAND]
        cluster.run_command("template", "set", template, *options)
    key = cluster.run_json("key", "issue", "matchmaker/partner", f"--directory={cluster.directory}")
    create = [f"--config={key['config_file']}", "service", "create", "--template=eu", "--no-wait"]
    for name, expected in [("eu-west-7", "prefix"), ("eu-WEST-7", "prefix"), ("eu-a.shop", "'.'")]:
        assert expected in run_splice(*create, name, check=False).stderr
    run_splice(*create, "eu-western")


def test_figures_of_silent_nodes_are_marked_and_lost_clients_are_counted(
    isolated_cluster: Cluster, browser: Browser
) -> None:
    cluster = isolated_cluster
    client = connect_to_new_service(cluster, "ledger")
    cluster.run_command("service", "update", "ledger", "--", "false")
    cluster.run_command("rollout", "start", check=False)
    with open_dashboard(cluster, browser) as page:
        expect(page.locator("#operation-failures")).to_contain_text("ledger")
        expect(page.locator("#services")).to_contain_text("1 (2 has failed)")
        wait_until(lambda: cluster.run_json("top")[0]["connection_count"], "a report")
        page.focus("#services a")
        client.verify_request()
        cluster.gateways[0].kill()
        expect(page.locator("#services")).to_contain_text("0 (partial)")
        expect(page.locator("#services a")).to_be_focused()
        cluster.restart_node(cluster.gateways[0])
        expect(page.locator("#services")).not_to_contain_text("partial")
        expect(page.locator("#resets td")).to_have_text(["gateway_lost", "1", "1"])
    wait_until(lambda: not cluster.run_json("top")[0]["is_cpu_unknown"], "a report")
    cluster.get_node(cluster.get_holder("ledger")["host"]).kill()
    wait_until(lambda: cluster.run_json("top")[0]["is_cpu_unknown"], "the agent's timeout")


def test_dashboard_marks_presumed_and_incomplete_resets(
    isolated_cluster: Cluster, browser: Browser
) -> None:
    cluster = isolated_cluster
    client = connect_to_new_service(cluster, "ledger")
    wait_until(lambda: cluster.run_json("top")[0]["connection_count"], "a report")
    client.verify_request()
    with open_dashboard(cluster, browser) as page:
        gap, resets = page.locator("#resets-gap"), page.locator("#resets td")
        cluster.gateways[0].kill()
        expect(resets).to_have_text(["gateway_lost (presumed)", "1", "1"])
        expect(page.locator("#losses")).to_contain_text("its 1 clients are presumed lost")
        expect(gap).to_be_empty()
        cluster.get_leader().kill()
        expect(gap).to_contain_text("Incomplete before the election")
        expect(resets).to_have_text(["gateway_lost (presumed)", "1", "1"])
        cluster.restart_node(cluster.gateways[0])
        expect(resets).to_have_text(["gateway_lost", "1", "1"])
        expect(page.locator("#losses")).to_contain_text("has lost 1 clients")
    assert "gateway-1 has restarted, and has lost 1 clients" in cluster.run_command("audit").stdout


def test_dashboard_shows_the_stall_of_an_aborted_move(
    isolated_cluster: Cluster, browser: Browser, tmp_path: Path
) -> None:
    cluster, script = isolated_cluster, tmp_path / "room.py"
    script.write_text(SLOW_FAILURE_SERVICE)
    cluster.create_service("room", "tcp", command=wrap_in_sidecar(build_python_command(script)))
    move = json.loads(cluster.run_command("--json", "move", "room", check=False).stdout)
    assert move["outcome"] == "aborted"
    assert move["aborted_stall_us"] >= 500_000
    with open_dashboard(cluster, browser) as page:
        expect(page.locator("#stall-percentiles")).to_contain_text("Measured moves: 1,")
        stall = page.locator("#stall-percentiles").inner_text().rpartition("max ")[2]
        assert float(re.sub("[^0-9.]", "", stall)) >= 500
        expect(page.locator("#failures")).to_contain_text(stall)
