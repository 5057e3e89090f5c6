"""A movable address returns to exactly one machine without an operator."""

from pathlib import Path

from cluster import Node, wait_until
from gateway_evacuation import EvacuationLab, run_evacuation_lab
from test_gateway_evacuation import connect_client, exchange_line
from test_gateway_evacuation_addresses import Hook, evacuate_until_hook, wait_for_log

RECOVERY_TIMEOUT_S = 90


def list_holders(machines: EvacuationLab, ip: str) -> list[Node]:
    return [
        it for it in machines.lab.gateways if machines.run_ip(it.name, "address", "show", "to", ip)
    ]


def wait_for_holder(machines: EvacuationLab, ip: str, holder: Node) -> None:
    wait_until(
        lambda: list_holders(machines, ip) == [holder],
        f"only {holder.name} to have {ip}",
        RECOVERY_TIMEOUT_S,
    )


def list_unserved_ips(machines: EvacuationLab) -> list[str]:
    problems = machines.lab.run_json("status")["problems"]
    return [it["subject"] for it in problems if it["kind"] == "address_unserved"]


def power_off_machine(machines: EvacuationLab, gateway: Node, ip: str) -> None:
    gateway.kill()
    machines.kill_helper(gateway)
    machines.run_ip(gateway.name, "address", "delete", ip, "dev", "lo")


def test_rebooted_target_regains_the_address_and_its_source_does_not(tmp_path: Path) -> None:
    with run_evacuation_lab(tmp_path, "--hosts=1") as machines:
        lab, (source, target) = machines.lab, machines.lab.gateways
        (ledger,), ip = machines.create_ledgers(1), source.public_ip
        lab.run_command("gateway", "evacuate", source.name)
        power_off_machine(machines, target, ip)
        wait_until(lambda: ip in list_unserved_ips(machines), "the problem", RECOVERY_TIMEOUT_S)
        assert list_holders(machines, ip) == []
        machines.start_helper(target)
        machines.start_gateway(target)
        wait_for_holder(machines, ip, target)
        connect_client(ledger, ip)[0].close()
        wait_until(lambda: list_unserved_ips(machines) == [], "the problem to end")


def test_source_gives_up_the_address_that_a_crashed_target_serves(tmp_path: Path) -> None:
    hook = Hook(tmp_path)
    with run_evacuation_lab(tmp_path / "lab", "--hosts=1", hook.get_option()) as machines:
        source, target = machines.lab.gateways
        (ledger,), ip = machines.create_ledgers(1), source.public_ip
        with hook.block_calls():
            evacuate_until_hook(machines, hook)
            target.kill()
        # Without its helper, the source cannot contest the address before the target has a client.
        machines.kill_helper(source)
        machines.start_gateway(target)
        wait_for_log(source, "the target may have added the public addresses")
        link_ip = target.public_ip.replace("198.20.", "198.18.")
        wait_until(lambda: link_ip in machines.run_ip("router", "route", "show", ip), "the route")
        client, checker = connect_client(ledger, ip)
        with client:
            machines.start_helper(source)
            wait_for_holder(machines, ip, target)
            exchange_line(client, checker)
