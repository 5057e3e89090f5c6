"""The gateways' authoritative DNS, as `dig` sees it."""

import json
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from websockets.sync.client import connect

from cluster import LEDGER_COMMAND, Cluster, Node, is_process_running, run_dev_cluster, wait_until
from gateway_upgrade import create_upgrader

DNS_PORT = 5300


@pytest.fixture
def dns_cluster(tmp_path: Path) -> Iterator[Cluster]:
    settings = [
        "worker_count=1",
        f"dns.port={DNS_PORT}",
        'dns.zones=["play.test"]',
        'dns.name_servers=["ns.example.test"]',
        'dns.aliases={"_acme-challenge.play.test"="acme.example.test"}',
    ]
    options = [f"--set=gateway.{setting}" for setting in settings]
    with run_dev_cluster(tmp_path / "cluster", "--gateways=6", "--hosts=1", *options) as cluster:
        yield cluster


def run_dig(server: Node, *arguments: str) -> str:
    command = ["dig", "-r", f"@{server.public_ip}", "-p", str(DNS_PORT), "+norecurse", *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def resolve_name(server: Node, name: str, *options: str) -> set[str]:
    return set(run_dig(server, "+short", *options, name, "A").split())


def list_endpoint_ips(cluster: Cluster, service: str) -> set[str]:
    gateways = cluster.run_json("service", "endpoints", service)["gateways"]
    return {ip for gateway in gateways for ip in gateway["public_ips"]}


def test_names_resolve_to_the_endpoints_once_the_service_is_created(dns_cluster: Cluster) -> None:
    server, port = dns_cluster.gateways[0], dns_cluster.allocate_port()
    for name in ["match-1", "match-2"]:
        listen = f"--listen=ws://0.0.0.0:{port}/{name}?server_name=play.test"
        arguments = ["service", "create", name, listen, "--json", "--"]
        created = dns_cluster.run_command(*arguments, *LEDGER_COMMAND)
        for transport in ["+notcp", "+tcp", "+noedns"]:
            ips = resolve_name(server, f"{name}.play.test", transport)
            assert (len(ips), ips) == (4, list_endpoint_ips(dns_cluster, name))
        for gateway in json.loads(created.stdout)["endpoints"]["gateways"]:
            [url] = gateway["urls"]
            [ip] = resolve_name(server, str(urlsplit(url).hostname))
            assert [ip] == gateway["public_ips"]
            with connect(url, sock=socket.create_connection((ip, port)), proxy=None) as client:
                client.send("request")
                assert client.recv(30).split()[3] == name
    assert resolve_name(server, "play.test") == {node.public_ip for node in dns_cluster.gateways}

    for arguments, expected in [
        (["play.test", "NS"], ["flags: qr aa;", "NS\tns.example.test."]),
        (["play.test", "SOA"], ["ANSWER: 1", "hostmaster.play.test."]),
        (["play.test", "AAAA"], ["NOERROR", "ANSWER: 0, AUTHORITY: 1"]),
        (["unknown.play.test"], ["NXDOMAIN", "flags: qr aa;", "AUTHORITY: 1"]),
        (["_acme-challenge.play.test", "TXT"], ["CNAME", "acme.example.test."]),
        (["MaTcH-1.pLaY.test"], [";MaTcH-1.pLaY.test.", "ANSWER: 4"]),
        (["other.test"], ["REFUSED"]),
        (["+edns=1", "+noednsnegotiation", "play.test"], ["BADVERS"]),
        (["+opcode=notify", "play.test"], ["NOTIMP"]),
    ]:
        output = run_dig(server, *arguments)
        assert all(text in output for text in expected), output

    dns_cluster.run_command("service", "delete", "match-1")
    wait_until(lambda: "NXDOMAIN" in run_dig(server, "match-1.play.test"), "the name's removal")


def test_answers_follow_gateway_losses_and_outlast_the_quorum(dns_cluster: Cluster) -> None:
    port = dns_cluster.create_service("chat", "tcp")["tcp"]
    original = list_endpoint_ips(dns_cluster, "chat")
    drained, crashed, _, _ = (node for node in dns_cluster.gateways if node.public_ip in original)
    dns_cluster.run_command("gateway", "drain", drained.name, "--no-wait")
    crashed.kill()
    lost_ips = {drained.public_ip, crashed.public_ip}
    wait_until(lambda: not resolve_name(drained, "chat.play.test") & lost_ips, "two substitutes")
    expected = list_endpoint_ips(dns_cluster, "chat")
    assert len(expected) == 4

    for node in dns_cluster.control_nodes:
        node.kill()
    wait_until(lambda: drained.read_metrics()["splice_gateway_map_stale"], "a stale map")
    assert resolve_name(drained, "chat.play.test") == expected
    for ip in expected:
        with socket.create_connection((ip, port), 30) as connection:
            connection.sendall(b"request\n")
            assert connection.recv(1024).split()[3] == b"chat"

    with create_upgrader(drained) as upgrader:
        previous_pid = upgrader.upgrade_gateway()
        wait_until(lambda: not is_process_running(previous_pid), "the predecessor's exit")
        for transport in ["+notcp", "+tcp"]:
            assert resolve_name(drained, "chat.play.test", transport) == expected
