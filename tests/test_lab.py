"""The namespace lab: routing, isolation, partitions and removal."""

import socket
from pathlib import Path

import pytest

from cluster import LEDGER_COMMAND, is_process_running, wait_until
from lab import Lab, run_lab

ANYCAST_ADDRESS = ("198.19.7.7", 4000)
CLIENT_COUNT = 40


def count_delivered_datagrams(lab: Lab, sender: str, receiver: str, sent_count: int) -> int:
    address = (lab.get_node(receiver).ip, 9999)
    with lab.enter_namespace(receiver), socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(address)
        server.settimeout(0.2)
        with lab.enter_namespace(sender), socket.socket(type=socket.SOCK_DGRAM) as client:
            for _ in range(sent_count):
                client.sendto(b"x", address)
        for delivered_count in range(sent_count):
            try:
                server.recv(1)
            except TimeoutError:
                return delivered_count
    return sent_count


def test_anycast_clients_use_every_gateway_and_survive_a_move(lab: Lab) -> None:
    listen = "--listen=tcp://{}:{}".format(*ANYCAST_ADDRESS)
    lab.run_command("service", "create", "a", listen, "--", *LEDGER_COMMAND)
    with lab.enter_namespace("clients-1"):
        clients = [socket.create_connection(ANYCAST_ADDRESS, 30) for _ in range(CLIENT_COUNT)]

    for sequence in [1, 2, 3]:
        lab.run_command("move", "a")
        for client in clients:
            client.sendall(b"request\n")
            assert client.recv(1000).startswith(b"%d " % sequence)

    def has_clients_on_every_gateway() -> bool:
        return all(entry["load"]["connection_count"] for entry in lab.run_json("gateway", "list"))

    wait_until(has_clients_on_every_gateway, "connections on every gateway")
    ip, port = lab.get_holder("a")["private_address"].split(":")
    socket.create_connection((ip, port), 30).close()
    with lab.enter_namespace("clients-1"), pytest.raises(OSError, match="unreachable"):
        socket.create_connection((ip, port), 30)


def test_partitions_drop_only_the_selected_packets(lab: Lab) -> None:
    lab.add_partition("--from=host-1", "--to=gateway", "--one-way")
    lab.add_partition("--from=host-2", "--to=host-3", "--loss=0.5")

    assert count_delivered_datagrams(lab, "host-1", "gateway-2", 50) == 0
    assert count_delivered_datagrams(lab, "gateway-2", "host-1", 50) == 50
    assert count_delivered_datagrams(lab, "host-1", "control-1", 50) == 50
    assert 0 < count_delivered_datagrams(lab, "host-3", "host-2", 50) < 50

    lab.heal_partitions()
    assert count_delivered_datagrams(lab, "host-1", "gateway-2", 50) == 50


def test_down_removes_every_process_and_namespace(tmp_path: Path) -> None:
    with run_lab(tmp_path, "--control-nodes=1", "--gateways=1", "--hosts=1") as lab:
        lab.create_service("a", "tcp")
        instance_pid = lab.get_holder("a")["pid"]

    assert not any(map(is_process_running, [instance_pid, *(node.pid for node in lab.nodes)]))
    assert not list(Path("/run/netns").glob(lab.get_namespace("*")))
