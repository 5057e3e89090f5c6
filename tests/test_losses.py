"""Every loss of state or clients shows in each record, and a known refusal shows before a move."""

import json
import os
import re
import signal
import socket
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from playwright.sync_api import Browser, expect

from cluster import Cluster, is_process_running, wait_until
from gateway_upgrade import create_upgrader
from sidecar_commands import build_python_command, wrap_in_sidecar
from test_recovery import connect_to_new_service
from test_status import open_dashboard

STREAM_ID_SERVICE = """
from splice_sdk import Service, run

class StreamIds(Service):
    cause = None

    def snapshot(self):
        return b""

    def restore(self, snapshot):
        pass

    def find_move_blocker(self):
        return self.cause

    def handle_data(self, stream, data):
        self.cause = "an open file" if data == b"block" else None
        self.context.send(stream, b"%d" % stream)

run(StreamIds)
"""


def create_stream_id_service(cluster: Cluster, directory: Path) -> int:
    script = directory / "ids.py"
    script.write_text(STREAM_ID_SERVICE)
    command = wrap_in_sidecar(build_python_command(script))
    return cluster.create_service("ids", "tcp", command=command)["tcp"]


def request_stream_id(client: socket.socket, text: bytes = b"id") -> str:
    client.sendall(text)
    return client.recv(100).decode()


def wait_for_close_record(cluster: Cluster, address: tuple[str, int]) -> dict[str, str]:
    def find_lines() -> list[str]:
        logs = "".join(Path(gateway.log_file).read_text() for gateway in cluster.gateways)
        return re.findall(rf".*client_address={address[0]}:{address[1]} .*", logs)

    line = wait_until(find_lines, f"the close log line of {address}")[0]
    return dict(re.findall(r'(\w+)="?([^ "]+)', line))


def has_exited(pid: int) -> bool:
    return not is_process_running(pid)


def count_takeovers(cluster: Cluster) -> float:
    metrics = [node.read_metrics() for node in cluster.control_nodes]
    return max(it["splice_control_takeovers_total"] for it in metrics)


def test_close_log_has_the_id_that_the_service_sees(
    isolated_cluster: Cluster, tmp_path: Path
) -> None:
    cluster = isolated_cluster
    port = create_stream_id_service(cluster, tmp_path)
    clients = [socket.create_connection((it.public_ip, port), 30) for it in cluster.gateways * 2]
    stream_ids = {client.getsockname(): request_stream_id(client) for client in clients}
    cluster.run_command("move", "ids")
    for client in clients[:2]:
        client.close()
    for address in list(stream_ids)[:2]:
        wait_for_close_record(cluster, address)
    os.kill(cluster.get_holder("ids")["pid"], signal.SIGKILL)
    records = [wait_for_close_record(cluster, address) for address in stream_ids]
    assert [record["stream"] for record in records] == list(stream_ids.values())
    assert [record["reason"] for record in records[2:]] == ["takeover"] * 2


def test_refusal_shows_everywhere_until_it_ends(isolated_cluster: Cluster, tmp_path: Path) -> None:
    cluster = isolated_cluster
    port = create_stream_id_service(cluster, tmp_path)
    host = cluster.get_holder("ids")["host"]

    def list_refusal_flags() -> list[bool]:
        commands = ["service get ids", "status", f"host evacuate {host} --dry-run"]
        outputs = [cluster.run_command(*it.split(), check=False).stdout for it in commands]
        return ["an open file" in output for output in outputs]

    with socket.create_connection((cluster.gateways[0].public_ip, port), 30) as client:
        assert not any(list_refusal_flags())
        request_stream_id(client, b"block")
        wait_until(lambda: all(list_refusal_flags()), "the refusal")
        cluster.get_leader().kill()
        assert all(list_refusal_flags())
        request_stream_id(client)
        wait_until(lambda: not any(list_refusal_flags()), "the end of the refusal")


def test_forced_takeover_and_restart_show_in_every_record(
    isolated_cluster: Cluster, browser: Browser
) -> None:
    cluster = isolated_cluster
    server = ["redis-server", "--bind", "127.0.0.1", "--port", "{port}", "--save", ""]
    command = ["env", "SPLICE_NAMESPACES=off", *wrap_in_sidecar(server, "--forward=localhost:0")]
    address = (
        cluster.gateways[0].public_ip,
        cluster.create_service("db", "tcp", command=command)["tcp"],
    )
    host = cluster.get_holder("db")["host"]
    evacuation = ["host", "evacuate", host, "--force"]
    with socket.create_connection(address, 30) as client:
        assert request_stream_id(client, b"INCR count\r\n") == ":1\r\n"
        cluster.run_command("readdress", "db")
        assert "loses its state" in cluster.run_command(*evacuation, "--dry-run").stdout
        result = cluster.run_command(*evacuation, "--json")
        assert wait_for_close_record(cluster, client.getsockname())["reason"] == "takeover"
    operation: dict[str, Any] = json.loads(result.stdout)
    assert operation["state_loss_count"] == 1
    assert "warning: --force has lost state" in result.stderr
    with socket.create_connection(address, 30) as client:
        assert request_stream_id(client, b"INCR count\r\n") == ":1\r\n"
    assert cluster.run_json("service", "get", "db")["generation"] == 2
    assert (
        "fence generation 1 of service db: the forced move" in cluster.run_command("audit").stdout
    )
    wait_until(lambda: count_takeovers(cluster) == 1, "the metric")

    cluster.run_command("service", "restart", "db")
    wait_until(lambda: count_takeovers(cluster) == 2, "the metric")
    cluster.get_leader().kill()
    with open_dashboard(cluster, browser) as page:
        expect(page.locator("#losses .bad")).to_have_text(["restart", "forced takeover"])
        expect(page.locator("#operations")).to_contain_text("state lost")
        expect(page.locator("#completed-moves")).to_contain_text("state and clients")


def test_resets_count_once_after_an_upgrade_and_an_election(
    isolated_cluster: Cluster, browser: Browser, tmp_path: Path
) -> None:
    cluster, gateway = isolated_cluster, isolated_cluster.gateways[0]
    port = create_stream_id_service(cluster, tmp_path)

    def reset_client(expected_count: str) -> None:
        with socket.create_connection((gateway.public_ip, port), 30) as client:
            request_stream_id(client)
            cluster.run_command("service", "restart", "ids")
            expect(page.locator("#resets td")).to_have_text(["takeover", *[expected_count] * 2])

    with create_upgrader(gateway) as upgrader, open_dashboard(cluster, browser) as page:
        for count in ["1", "2"]:
            reset_client(count)
            pid = upgrader.upgrade_gateway()
            wait_until(partial(has_exited, pid), "the exit of the replaced process")
        cluster.get_leader().kill()
        reset_client("3")


@pytest.mark.parametrize("is_restart_immediate", [False, True])
def test_gateway_that_fails_with_the_leader_is_audited(
    isolated_cluster: Cluster, is_restart_immediate: bool
) -> None:
    cluster = isolated_cluster
    client = connect_to_new_service(cluster, "ledger")
    client.verify_request()
    leader, gateway = cluster.get_leader(), cluster.gateways[0]

    def wait_for_audit(text: str) -> None:
        wait_until(lambda: text in cluster.run_command("audit").stdout, text)

    leader.kill()
    gateway.kill()
    if not is_restart_immediate:
        wait_for_audit("gateway-1 is silent, so its clients of unknown number are presumed lost")
    cluster.restart_node(gateway)
    wait_for_audit("gateway-1 has restarted, and has lost clients of unknown number")
    assert "gateway-2 has restarted" not in cluster.run_command("audit").stdout


def test_dashboard_shows_a_failover_a_cancellation_and_the_previous_position(
    isolated_cluster: Cluster, browser: Browser
) -> None:
    cluster = isolated_cluster
    client = connect_to_new_service(cluster, "ledger")
    cluster.run_command("service", "update", "ledger", "--replicas=1")
    wait_until(lambda: cluster.run_json("status")["unprotected_service_count"] == 0, "the replica")
    client.verify_request()
    os.kill(cluster.get_holder("ledger")["pid"], signal.SIGSTOP)
    client.verify_request()
    plan = cluster.run_json("reshuffle", "--spread=3600", "--no-wait")
    cluster.run_command("operation", "cancel", str(plan["operation_id"]))
    with open_dashboard(cluster, browser) as page:
        silence = page.locator("#failovers td").nth(5)
        expect(silence).to_contain_text("ms")
        assert float(silence.inner_text().split()[0].replace(",", "")) > 100
        expect(page.locator("#operations td").last).to_have_text("cancelled")

        link = page.locator("#failovers a")
        link.scroll_into_view_if_needed()
        position = page.evaluate("scrollY")
        assert position > 0
        link.click()
        page.wait_for_function("() => scrollY === 0")
        page.go_back()
        page.wait_for_function("position => scrollY === position", arg=position)

        page.route("**/overview*", lambda route: route.fulfill(status=404, body=""))
        expect(page.locator("#error")).to_contain_text("this link is no longer valid")
