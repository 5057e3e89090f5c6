"""The alert rules and the Grafana dashboard of deploy/, on a real Prometheus."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import urllib.parse
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

from cluster import (
    LEDGER_COMMAND,
    REPOSITORY_ROOT,
    Cluster,
    is_process_running,
    run_dev_cluster,
    wait_until,
)
from node_maintenance import reload_node

RULE_FILE = REPOSITORY_ROOT / "deploy/prometheus/alerts.yml"
CLIENT_COUNT = 150
TIMEOUT_S = 90


@dataclass
class Prometheus:
    cluster: Cluster
    address: str

    def run_query(self, expression: str) -> list[Any]:
        url = f"http://{self.address}/api/v1/query?{urllib.parse.urlencode({'query': expression})}"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(url, timeout=30) as response:
            return list(json.load(response)["data"]["result"])

    def list_alerts(self, selector: str = "ALERTS") -> set[str]:
        """Return the alerts whose condition holds, also those that wait for their `for`."""
        return {series["metric"]["alertname"] for series in self.run_query(selector)}

    def wait_for_alert(self, name: str) -> None:
        wait_until(lambda: name in self.list_alerts(), name, TIMEOUT_S)

    def wait_for_scrapes(self) -> None:
        """Return once every node has answered each scrape of the last 3 s, and one before."""
        expression = "min_over_time(up[3s]) == 1 and up offset 3s == 1"

        def is_scraped() -> bool:
            with contextlib.suppress(OSError):
                return len(self.run_query(expression)) == len(self.cluster.nodes)
            return False

        wait_until(is_scraped, "scrapes of every node", TIMEOUT_S)


@pytest.fixture
def prometheus(tmp_path: Path) -> Iterator[Prometheus]:
    with run_dev_cluster(tmp_path / "cluster", "--hosts=2", "--control-nodes=1") as cluster:
        targets = [urllib.parse.urlsplit(node.metrics_url).netloc for node in cluster.nodes]
        config = {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [str(RULE_FILE)],
            "scrape_configs": [{"job_name": "splice", "static_configs": [{"targets": targets}]}],
        }
        (tmp_path / "prometheus.yml").write_text(json.dumps(config))
        address = f"{cluster.control_nodes[0].ip}:9090"
        command = ["prometheus", f"--web.listen-address={address}", "--log.level=warn"]
        command += ["--config.file=prometheus.yml", "--storage.tsdb.path=data"]
        with subprocess.Popen(command, cwd=tmp_path) as process:
            try:
                server = Prometheus(cluster, address)
                server.wait_for_scrapes()
                yield server
            finally:
                process.kill()


@contextlib.contextmanager
def connect_clients(ip: str, port: int) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for _ in range(CLIENT_COUNT):
            client = stack.enter_context(socket.create_connection((ip, port), 30))
            client.sendall(b"request\n")
            assert client.recv(100)
        yield


def test_rules_pass_their_unit_tests() -> None:
    command = ["promtool", "test", "rules", f"{REPOSITORY_ROOT}/tests/prometheus_rules.yml"]
    subprocess.run(command, check=True)


def test_moves_and_a_drain_raise_no_alert_and_fill_the_dashboard(prometheus: Prometheus) -> None:
    cluster, gateway = prometheus.cluster, prometheus.cluster.gateways[0]
    port = cluster.create_service("healthy", "tcp")["tcp"]
    cluster.run_command("service", "update", "healthy", "--replicas=1")
    with connect_clients(gateway.public_ip, port):
        cluster.run_command("reshuffle")
        wait_until(lambda: prometheus.run_query("splice_gateway_stall_seconds_count > 0"), "a move")
        cluster.run_command("gateway", "drain", gateway.name, "--close-over=2")
    wait_until(lambda: prometheus.run_query("sum(splice_gateway_connections) == 0"), "no client")
    os.kill(gateway.pid, signal.SIGTERM)
    wait_until(lambda: not is_process_running(gateway.pid), "the gateway's exit")
    drained = "last_over_time(splice_node_info[5m]) and on (name) splice_control_gateway_drained"
    stopped = f"max_over_time(up[5s]) == 0 and on (instance) ({drained})"
    wait_until(lambda: prometheus.run_query(stopped), "control's record of the drain")
    cluster.restart_node(gateway)
    cluster.run_command("gateway", "uncordon", gateway.name)
    wait_until(gateway.is_ready, "the gateway")
    prometheus.wait_for_scrapes()

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not prometheus.list_alerts(), "no pending alert")
    assert prometheus.list_alerts() == set()
    assert prometheus.list_alerts('count_over_time(ALERTS{alertstate="firing"}[1h])') == set()
    dashboard = json.loads((REPOSITORY_ROOT / "deploy/grafana/splice.json").read_text())
    for target in (target for panel in dashboard["panels"] for target in panel["targets"]):
        assert prometheus.run_query(target["expr"].replace("$__rate_interval", "5m")), target


def test_lost_state_clients_and_control_nodes_raise_their_alerts(prometheus: Prometheus) -> None:
    cluster, gateway = prometheus.cluster, prometheus.cluster.gateways[0]
    port = cluster.create_service("lost", "tcp")["tcp"]
    holder = cluster.get_holder("lost")
    with connect_clients(gateway.public_ip, port):
        # The first step of a subquery may lie 5 s after the first scrape.
        wait_until(lambda: prometheus.run_query("up offset 6s"), "a history")
        os.kill(holder["pid"], signal.SIGKILL)
        prometheus.wait_for_alert("SpliceStateLost")
        prometheus.wait_for_alert("SpliceMassResets")
    cluster.wait_for_new_holder("lost", holder)
    with connect_clients(gateway.public_ip, port):
        wait_until(lambda: prometheus.run_query("splice_gateway_connections > 100"), "the clients")
        gateway.kill()
        prometheus.wait_for_alert("SpliceGatewayLostClients")
    cluster.control_nodes[0].kill()
    prometheus.wait_for_alert("SpliceNoControlNode")


def test_lasting_risks_raise_their_alerts(prometheus: Prometheus, tmp_path: Path) -> None:
    cluster, gateway = prometheus.cluster, prometheus.cluster.gateways[0]
    assert prometheus.list_alerts() == set()
    files = f'certificate_file = "{tmp_path}/public.pem"\nkey_file = "{tmp_path}/key.pem"'
    command = "openssl req -x509 -days 1 -nodes -subj /CN=a -out public.pem -keyout key.pem"
    subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)
    with open(gateway.config_file, "a") as file:
        file.write(f"\n[[certificates]]\n{files}\n")
    assert reload_node(gateway).startswith("reloaded")
    prometheus.wait_for_alert("SplicePublicCertificateExpiring")

    cluster.create_service("crashing", "tcp")
    cluster.run_command("reshuffle", "policy", "--interval=2")

    def crash_moved_holder() -> bool:
        service = cluster.run_json("service", "get", "crashing")
        if service["holder"] and service["epoch"] > crashed_epochs[-1] + 1:
            crashed_epochs.append(service["epoch"])
            with contextlib.suppress(ProcessLookupError):
                os.kill(service["holder"]["pid"], signal.SIGKILL)
        return "SpliceReshuffleHalted" in prometheus.list_alerts()

    crashed_epochs = [0]
    wait_until(crash_moved_holder, "the policy to halt", TIMEOUT_S)

    cluster.run_command("host", "cordon", "host-2")
    listen = f"--listen=tcp://0.0.0.0:{cluster.allocate_port()}"
    cluster.run_command(
        "service", "create", "alone", listen, "--replicas=1", "--no-wait", "--", *LEDGER_COMMAND
    )
    prometheus.wait_for_alert("SpliceServiceUnprotected")
