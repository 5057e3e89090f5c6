"""The gateway on a routed network: AnyIP, middleboxes, vanished clients and few source ports."""

import ipaddress
import os
import socket
import subprocess
import time
from collections.abc import Iterator

import pytest

from cluster import LEDGER_COMMAND, wait_until
from lab import Lab, run_lab
from pressure import raise_descriptor_limit
from scripted_client import SMALL_CLUSTER_OPTIONS, SOCKET_TIMEOUT_S, ScriptedEndpoint, check_echo
from sidecar_commands import wrap_in_sidecar

FLOW_TIMEOUT_S = 3
FORGETFUL_FIREWALL = f"""
table ip firewall {{
    set flows {{ type inet_service; flags dynamic, timeout; timeout {FLOW_TIMEOUT_S}s; }}
    chain forward {{
        type filter hook forward priority 0
        iifname != "internet" accept
        tcp flags syn update @flows {{ tcp sport }} accept
        tcp sport @flows update @flows {{ tcp sport }} accept
        drop
    }}
}}
"""


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    raise_descriptor_limit()
    options = [*SMALL_CLUSTER_OPTIONS, "--set=gateway.timeouts.keepalive_ms=1000"]
    with run_lab(tmp_path_factory.mktemp("network") / "lab", *options) as lab:
        yield lab


def check_ledger_replies(clients: list[socket.socket], sequence: int) -> None:
    for index, client in enumerate(clients):
        client.sendall(f"{index}\n".encode())
    for index, client in enumerate(clients):
        fields = client.makefile().readline().split()
        assert (int(fields[0]), int(fields[-1])) == (sequence, index)


def test_thousands_of_public_addresses_share_one_socket(network: Lab) -> None:
    ips = [str(ipaddress.ip_address("198.19.0.1") + offset) for offset in range(2000)]
    port, descriptors = network.allocate_port(), f"/proc/{network.gateways[0].pid}/fd"
    initial_count, group_size = len(os.listdir(descriptors)), 50
    for first in range(0, len(ips), group_size):
        urls = [f"--listen=tcp://{ip}:{port}" for ip in ips[first : first + group_size]]
        command = ["--", *LEDGER_COMMAND]
        network.run_command("service", "create", f"anyip-{first // group_size}", *urls, *command)
    assert len(os.listdir(descriptors)) < initial_count + 10
    with network.enter_namespace("clients-1"):
        for index, ip in enumerate(ips):
            with socket.create_connection((ip, port), SOCKET_TIMEOUT_S) as client:
                client.sendall(b"request\n")
                assert client.makefile().readline().split()[3] == f"anyip-{index // group_size}"
        with pytest.raises(ConnectionResetError):
            socket.create_connection(("198.19.200.1", port), SOCKET_TIMEOUT_S).recv(1)


@pytest.mark.parametrize("listen_ip", ["0.0.0.0", "127.0.0.1"])
@pytest.mark.parametrize("options", [[], ["--proxy-protocol"]], ids=["plain", "proxy_protocol"])
def test_forwarded_server_does_not_take_remote_clients_for_local_ones(
    network: Lab, listen_ip: str, options: list[str]
) -> None:
    """Only the sender of a PROXY header, which has the client's address, is local."""
    source = 'net.createServer((it) => it.on("data", () => it.write(`${it.remoteAddress}\\n`)))'
    server = ["node", "--eval", source + f'.listen(process.env.PORT, "{listen_ip}")']
    command = wrap_in_sidecar(server, "--forward=127.0.0.1:0", *options)
    address = (
        network.gateways[0].public_ip,
        network.create_service("peer", "tcp", command=command)["tcp"],
    )
    with network.enter_namespace("clients-1"):
        client = socket.create_connection(address, SOCKET_TIMEOUT_S)
    with client, client.makefile() as reader:
        for _ in range(2):
            client.sendall(b"?")
            assert ipaddress.ip_address(reader.readline().strip()).is_loopback == bool(options)
            network.run_command("readdress", "peer")
    network.run_command("service", "delete", "peer")


def test_keepalive_holds_idle_flows_and_frees_vanished_clients(network: Lab) -> None:
    def run_nft(script: str) -> None:
        with network.enter_namespace("router"):
            subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)

    endpoint = ScriptedEndpoint(network)
    run_nft(FORGETFUL_FIREWALL)
    with network.enter_namespace("clients-1"):
        idle, vanished = endpoint.connect("echo", "tls"), endpoint.connect("echo")
    check_echo(idle, vanished)
    run_nft(f"insert rule ip firewall forward tcp sport {vanished.getsockname()[1]} drop")
    time.sleep(FLOW_TIMEOUT_S + 1)
    wait_until(lambda: endpoint.count_closes("client_timeout") == 1, "the vanished client's close")
    endpoint.move_service()
    check_echo(idle)
    assert "client_reset" in endpoint.fetch_report()["close_reasons"]
    run_nft("delete table ip firewall")


def test_moves_need_no_source_port_per_client(network: Lab) -> None:
    gateway, names = network.gateways[0], [f"ports-{index}" for index in range(10)]
    with network.enter_namespace(gateway.name):
        subprocess.run(["sysctl", "-qw", "net.ipv4.ip_local_port_range=40000 40999"], check=True)
    addresses = [(gateway.public_ip, network.create_service(name, "tcp")["tcp"]) for name in names]
    # The gateway is shared, and may have redialled a service that an earlier test deleted.
    metric = 'splice_gateway_link_failures_total{reason="dial"}'
    initial_failure_count = gateway.read_metrics()[metric]
    with network.enter_namespace("clients-1"):
        clients = [socket.create_connection(item, SOCKET_TIMEOUT_S) for item in addresses * 500]
    check_ledger_replies(clients, 1)
    for _ in range(20):
        network.run_command("reshuffle", *(f"--service={name}" for name in names))
    check_ledger_replies(clients, 2)
    assert gateway.read_metrics()[metric] == initial_failure_count
