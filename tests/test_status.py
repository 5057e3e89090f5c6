"""What `status`, `top`, the dashboard and the metrics tell an operator."""

import contextlib
import json
import os
import pty
import socket
import subprocess
import time
import urllib.parse
from collections.abc import Iterator
from pathlib import Path

from playwright.sync_api import Browser, Page, expect
from websockets.sync.client import connect

from cluster import LEDGER_COMMAND, SPLICE_BINARY, Cluster, wait_until
from lab import Lab
from sidecar_commands import build_python_command, wrap_in_sidecar


def list_problems(cluster: Cluster) -> set[tuple[str, str]]:
    return {(item["kind"], item["subject"]) for item in cluster.run_json("status")["problems"]}


@contextlib.contextmanager
def open_dashboard(cluster: Cluster, browser: Browser) -> Iterator[Page]:
    """Run `splice dashboard` on a terminal, and open the URL that it passes to $BROWSER."""
    master, terminal = pty.openpty()
    command = [SPLICE_BINARY, "dashboard", "--config", cluster.operator_config]
    opener, url_file = cluster.directory / "opener", cluster.directory / "opener.url"
    opener.write_text('#!/bin/sh\nprintf %s "$1" >"$0.url"\n')
    opener.chmod(0o700)
    environment = os.environ | {"BROWSER": str(opener)}
    with open(master), subprocess.Popen(command, stdout=terminal, env=environment) as process:
        os.close(terminal)
        try:
            opened_url = wait_until(
                lambda: url_file.read_text() if url_file.exists() else "", "the URL"
            )
            page = browser.new_page(viewport={"width": 1400, "height": 900})
            page.goto(opened_url)
            yield page
        finally:
            process.terminate()


def test_status_and_dashboard_list_the_same_faults(
    isolated_cluster: Cluster, browser: Browser, tmp_path: Path
) -> None:
    cluster = isolated_cluster
    wait_until(lambda: "problems: none" in cluster.run_command("status").stdout, "no problems")
    assert cluster.run_json("status")["quorum_margin"] == 1
    port, leader = cluster.allocate_port(), cluster.get_leader()
    with (
        open_dashboard(cluster, browser) as page,
        socket.create_server((cluster.gateways[0].public_ip, port)),
    ):
        expect(page.locator("#problems")).to_have_text("None")
        for path in ["/dashboard/overview", "v1/backup", "dashboard/..%2fv1%2fbackup"]:
            assert not page.evaluate("(path) => fetch(path).then((reply) => reply.ok)", path)
        definition = [f"--listen=tcp://0.0.0.0:{port}", "--host=host-1", "--no-wait"]
        cluster.run_command("service", "create", "unbound", *definition, "--", *LEDGER_COMMAND)
        wait_until(lambda: cluster.get_holder("unbound"), "a holder")
        cluster.gateways[1].kill()
        cluster.agents[2].kill()
        expect(page.locator("#gateways")).to_contain_text("0 (stale)")
        expect(page.locator("#hosts")).to_contain_text("% (stale)")
        assert "% (stale)" in cluster.run_command("status").stdout

        leader.kill()
        expected = {
            ("bind_error", "unbound"),
            ("gateway_silent", "gateway-2"),
            ("host_silent", "host-3"),
            ("control_node_silent", leader.name),
            ("quorum_margin", ""),
        }
        wait_until(lambda: list_problems(cluster) == expected, "every problem")
        text = cluster.run_command("status").stdout
        for problem in cluster.run_json("status")["problems"]:
            assert problem["message"] in text
            expect(page.get_by_text(problem["message"])).to_be_in_viewport()
        page.screenshot(path=tmp_path / "faults.png")

        cluster.get_leader().kill()
        expect(page.locator("#error")).to_contain_text("out of date")
        expect(page.locator("body")).to_have_class("outdated")
        cluster.restart_node(leader)
        expect(page.locator("#error")).to_be_hidden()


def test_linked_page_outlives_its_control_node(isolated_cluster: Cluster, browser: Browser) -> None:
    url = isolated_cluster.run_command("dashboard").stdout.strip()
    ip = urllib.parse.urlsplit(url).hostname
    [node] = [node for node in isolated_cluster.control_nodes if node.ip == ip]
    page = browser.new_page(ignore_https_errors=True)
    page.goto(url)
    expect(page.locator("#members .good")).to_have_count(3)
    node.kill()
    expect(page.locator("#problems")).to_contain_text(f"control node {node.name}")
    expect(page.locator("#error")).to_be_hidden()


def test_dashboard_finds_one_of_4000_services_with_its_stall_and_resets(
    isolated_cluster: Cluster, browser: Browser, tmp_path: Path
) -> None:
    cluster = isolated_cluster
    command = wrap_in_sidecar(build_python_command(Path(__file__).with_name("sidecar_service.py")))
    port = cluster.create_service("zone", "ws", command=command)["ws"]
    shared_url = f"ws://0.0.0.0:{cluster.allocate_port()}"
    services = [
        {
            "name": f"Room-{index:04}",
            "listen": [f"{shared_url}/{index}"],
            "labels": {"Shard": f"EU{index % 8}"},
        }
        for index in range(3999)
    ]
    (tmp_path / "services.json").write_text(json.dumps({"services": services}))
    cluster.run_command("apply", "-f", str(tmp_path / "services.json"))

    url = f"ws://{cluster.gateways[0].public_ip}:{port}"
    with open_dashboard(cluster, browser) as page, connect(url, proxy=None) as client:
        client.recv(30)
        client.send("delay_restore 0.7")
        client.recv(30)
        source_host = cluster.get_holder("zone")["host"]
        cluster.run_command("reshuffle", "--service=zone")
        host = cluster.get_holder("zone")["host"]
        expect(page.locator("#operations")).to_contain_text("1 of 1")
        expect(page.locator("#problems")).to_contain_text("3899 more services")
        page.click("#next-page")
        expect(page.locator("#page")).to_have_text("4,000 found, page 2 of 40")
        expect(page.locator("#services a").first).to_have_text("Room-0100")
        page.screenshot(path=tmp_path / "cluster.png", full_page=True)
        for search, count in [
            ("rOOM-38", 100),
            (str(port), 1),
            ("shard=eu3", 500),
            (host.upper(), 1),
        ]:
            page.fill("#filter", search)
            expect(page.locator("#page")).to_contain_text(f"{count} found")

        page.click("#services a")
        expect(page.locator("#connections td")).to_have_text(["gateway-1", "1"])
        [load] = cluster.run_json("top", "--sort-by=connections", "--limit=1")
        assert (load["service"], load["host"], load["connection_count"]) == ("zone", host, 1)
        cells = page.locator("#completed-moves td")
        expect(cells.last).to_contain_text("ms")
        *_, source, target, _, _, stall = cells.all_inner_texts()
        assert (source.split()[0], target.split()[0]) == (source_host, host)
        assert float(stall.split()[0].replace(",", "")) >= 700
        page.screenshot(path=tmp_path / "service.png", full_page=True)

        cluster.run_command("service", "restart", "zone")
        expect(page.locator("#resets td")).to_have_text(["takeover", "1", "1"])
        cluster.get_leader().kill()
        expect(page.locator("#problems")).to_contain_text("2 of 3 voters")
        expect(page.locator("#resets td")).to_have_text(["takeover", "1", "1"])
        expect(cells.last).to_have_text(stall)


def test_stall_includes_the_wait_for_a_target_after_the_release(lab: Lab) -> None:
    gateway, port = lab.gateways[0], lab.create_service("cut-off", "tcp")["tcp"]
    target = next(it.name for it in lab.agents if it.name != lab.get_holder("cut-off")["host"])
    with socket.create_connection((gateway.public_ip, port), timeout=30) as client:
        client.sendall(b"before\n")
        assert client.recv(100)
        lab.add_partition(f"--from={gateway.name}", f"--to={target}")
        lab.run_command("move", "cut-off", f"--to={target}", "--force")
        time.sleep(1)
        lab.heal_partitions()
        client.sendall(b"after\n")
        assert client.recv(100)

    def get_stall_us() -> int | None:
        overview = json.loads(lab.call_api("/dashboard/overview"))
        stall_us: int | None = overview["finished_moves"][0]["gateway_stall_us"]
        return stall_us

    [move] = lab.run_json("moves", "list")
    stalls_us = wait_until(get_stall_us, "the report"), move["statistics"]["stall_us"]
    print(f"stall at the gateway and the source's freeze: {stalls_us} us")
    assert stalls_us[0] > stalls_us[1] + 500_000


def test_promtool_accepts_every_role_and_alert_series_start_at_zero(
    isolated_cluster: Cluster,
) -> None:
    cluster = isolated_cluster
    metrics = cluster.gateways[0].read_metrics()
    for reason in ["offset_mismatch", "link_protocol", "unknown_tunnel", "takeover"]:
        assert metrics[f'splice_gateway_closes_total{{reason="{reason}"}}'] == 0
    port = cluster.create_service("measured", "tcp")["tcp"]
    with socket.create_connection((cluster.gateways[0].public_ip, port), timeout=30):
        cluster.run_command("move", "measured")
    for node in cluster.nodes:
        page = node.fetch_page("/metrics")
        subprocess.run(["promtool", "check", "metrics"], input=page, text=True, check=True)
