"""A gateway that is cut off from control may refuse a new client, and never misroutes one."""

import contextlib
import socket

from cluster import LEDGER_COMMAND, is_process_running, wait_until
from lab import Lab


def create_ledger(lab: Lab, name: str, host: str, *ports: int) -> None:
    options = [f"--host={host}", *(f"--listen=tcp://0.0.0.0:{port}" for port in ports)]
    lab.run_command("service", "create", name, *options, "--", *LEDGER_COMMAND)


def set_ports(lab: Lab, name: str, *ports: int) -> None:
    options = [f"--listen=tcp://0.0.0.0:{port}" for port in ports]
    lab.run_command("service", "update", name, *options)


def fetch_service_name(lab: Lab, gateway: str, port: int) -> str | None:
    """Return the name of the service that answers a new client, or None if it is refused."""
    address = lab.get_node(gateway).public_ip, port
    with (
        lab.enter_namespace("clients-1"),
        contextlib.suppress(ConnectionError),
        socket.create_connection(address, 30) as client,
    ):
        client.sendall(b"request\n")
        return client.makefile().readline().split()[3]
    return None


def test_swap_and_deletion_take_effect_while_a_gateway_and_the_holders_are_stale(lab: Lab) -> None:
    create_ledger(lab, "red", "host-1", 1001, 1000)
    create_ledger(lab, "blue", "host-2", 1002)
    create_ledger(lab, "deleted", "host-1", 1003)
    deleted_pid = lab.get_holder("deleted")["pid"]
    lab.add_partition("--from=gateway-1,host-1", "--to=control")

    set_ports(lab, "red", 1000)
    set_ports(lab, "blue", 1001)
    set_ports(lab, "red", 1002, 1000)
    lab.run_command("service", "delete", "deleted")
    create_ledger(lab, "successor", "host-2", 1003)

    owners = {1000: "red", 1001: "blue", 1002: "red", 1003: "successor"}
    assert {port: fetch_service_name(lab, "gateway-2", port) for port in owners} == owners
    stale_names = [fetch_service_name(lab, "gateway-1", port) for port in owners]
    assert stale_names == ["red", None, None, None]
    wait_until(lambda: not is_process_running(deleted_pid), "the deleted service to exit")

    lab.heal_partitions()
    wait_until(lambda: fetch_service_name(lab, "gateway-1", 1001), "the gateway to catch up")
    assert {port: fetch_service_name(lab, "gateway-1", port) for port in owners} == owners


def test_url_is_pending_while_only_a_stale_gateway_reaches_its_previous_owner(lab: Lab) -> None:
    create_ledger(lab, "old", "host-1", 1001)
    create_ledger(lab, "new", "host-2", 1002)
    lab.add_partition("--from=gateway-1,host-1", "--to=control,gateway-2")
    lab.run_command("service", "delete", "old")

    arguments = ["service", "update", "new", "--listen=tcp://0.0.0.0:1001", "--timeout=3"]
    assert "still pending" in lab.run_command(*arguments, check=False).stderr
    wait_until(
        lambda: "gateway gateway-1 to apply" in lab.run_command("status").stdout, "an explanation"
    )
    assert lab.run_json("service", "get", "new")["pending_listen"] == ["tcp://0.0.0.0:1001"]
    assert fetch_service_name(lab, "gateway-1", 1001) == "old"
    assert fetch_service_name(lab, "gateway-2", 1001) is None

    lab.heal_partitions()
    wait_until(lambda: fetch_service_name(lab, "gateway-2", 1001) == "new", "the new owner")
    assert fetch_service_name(lab, "gateway-1", 1001) != "old"
