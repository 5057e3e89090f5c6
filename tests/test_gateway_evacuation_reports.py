"""An evacuation reports success only if its source can be powered off."""

import json
import subprocess
from pathlib import Path

from cluster import LEDGER_COMMAND, wait_until
from gateway_evacuation import EvacuationLab, run_evacuation_lab
from ledger_clients import Ledger
from test_gateway_evacuation import connect_client, exchange_line, expect_refusal
from test_gateway_evacuation_faults import Phase, intercept_helper

# The index of this variant in the helper's `Call`.
OPEN = 2
PUBLIC_IPV6 = "2001:db8:18::100"
# The manual's hook for an address on the interface's subnet. It waits for the kernel's verdict
# on the address, and the flush replaces an advertisement.
IPV6_HOOK_SCRIPT = """
if [ "$1" = add ]; then
    ip address replace "$2/128" dev public
    while ip address show dev public to "$2" tentative -dadfailed | grep -q .; do sleep 0.05; done
else
    ip address flush dev public to "$2"
fi
namespace=$(ip netns identify)
ip -n "${namespace%gateway-*}router" neighbour flush to "$2"
"""


def test_target_that_was_evacuated_after_the_check_stays_empty(tmp_path: Path) -> None:
    def evacuate_target() -> None:
        lab.run_command("gateway", "evacuate", target.name, "--to=gateway-3")

    with run_evacuation_lab(tmp_path, "--gateways=3", "--hosts=1") as machines:
        lab, (source, target, _) = machines.lab, machines.lab.gateways
        client, checker = connect_client(machines.create_ledgers(1)[0], source.public_ip)
        with client:
            with intercept_helper(source, Phase(True, OPEN, 1), evacuate_target):
                error = expect_refusal(machines, f"--to={target.name}")
            assert "its own evacuation has started since the check" in error
            assert machines.list_client_ports(target, source.public_ip) == set()
            # A later command may fill it again.
            lab.run_command("gateway", "evacuate", source.name, f"--to={target.name}")
            exchange_line(client, checker)


def test_command_fails_if_its_first_gateway_has_become_a_target(tmp_path: Path) -> None:
    def fill_first_gateway() -> None:
        lab.run_command("gateway", "evacuate", "gateway-4", f"--to={first.name}")

    with run_evacuation_lab(tmp_path, "--gateways=4", "--hosts=1") as machines:
        lab, (first, second, _, _) = machines.lab, machines.lab.gateways
        with intercept_helper(second, Phase(True, OPEN, 1), fill_first_gateway):
            error = expect_refusal(machines, second.name, "--to=gateway-3")
        assert "it has become the target of gateway gateway-4" in error


def add_ipv6_network(machines: EvacuationLab) -> None:
    def add_address(member: str, interface: str, subnet: int, host: int) -> None:
        for address in [f"2001:db8:{subnet}::{host}/64", f"fe80::{host}/64"]:
            machines.run_ip(member, "address", "add", address, "dev", interface, "nodad")
        if member != "router":
            machines.run_ip(member, "route", "add", "default", "via", f"2001:db8:{subnet}::1")

    with machines.lab.enter_namespace("router"):
        subprocess.run(["sysctl", "-q", "net.ipv6.conf.all.forwarding=1"], check=True)
    add_address("router", "public", 18, 1)
    add_address("router", "internet", 64, 1)
    add_address("operator", "internet", 64, 2)
    for host, gateway in enumerate(machines.lab.gateways, 2):
        add_address(gateway.name, "public", 18, host)


def test_ipv6_address_on_the_subnet_is_usable_at_the_target(tmp_path: Path) -> None:
    options = [
        f"--set=gateway.evacuation.address_hook={json.dumps(['sh', '-ec', IPV6_HOOK_SCRIPT, '-'])}",
        f'--set=gateway.evacuation.public_networks=["{PUBLIC_IPV6}/128"]',
    ]
    with run_evacuation_lab(tmp_path, "--hosts=1", *options) as machines:
        lab, (source, target) = machines.lab, machines.lab.gateways
        add_ipv6_network(machines)
        machines.run_ip(source.name, "address", "add", PUBLIC_IPV6, "dev", "public", "nodad")
        wait_until(lambda: PUBLIC_IPV6 in (machines.get_advertised_ips(source) or []), "the IP")
        port = lab.allocate_port()
        listen_option = f"--listen=tcp://[::]:{port}"
        lab.run_command("service", "create", "ledger", listen_option, "--", *LEDGER_COMMAND)
        client, checker = connect_client(Ledger("ledger", {"tcp": port}, lab.ca_file), PUBLIC_IPV6)
        with client:
            lab.run_command("gateway", "evacuate", source.name)
            address = machines.run_ip(target.name, "-o", "address", "show", "to", PUBLIC_IPV6)
            assert PUBLIC_IPV6 in address
            assert "tentative" not in address
            exchange_line(client, checker)
