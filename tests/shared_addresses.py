"""A lab whose gateways share an address behind ECMP."""

import contextlib
import re
from collections.abc import Iterator, Sequence
from pathlib import Path

from cluster import Node, wait_until
from gateway_evacuation import EvacuationLab, run_evacuation_lab

SHARED_IP, SHARED_NETWORK = "198.19.0.7", "198.19.0.0/16"
NO_OWN_ADDRESSES = "--set=gateway.evacuation.public_networks=[]"


def get_link_ip(gateway: Node) -> str:
    return gateway.public_ip.replace("198.20.", "198.18.")


def list_next_hops(machines: EvacuationLab) -> list[str]:
    """Return the names of the gateways to which the router sends the shared network."""
    ips = re.findall(r"via (\S+)", machines.run_ip("router", "route", "show", SHARED_NETWORK))
    return [gateway.name for gateway in machines.lab.gateways if get_link_ip(gateway) in ips]


def set_next_hops(machines: EvacuationLab, gateways: Sequence[Node]) -> None:
    hops = [word for gateway in gateways for word in ("nexthop", "via", get_link_ip(gateway))]
    machines.run_ip("router", "route", "replace", SHARED_NETWORK, *hops)


def wait_for_route_state(machines: EvacuationLab, gateway: Node, expected_state: str) -> None:
    def has_state() -> bool:
        (entry,) = (it for it in machines.lab.run_json("gateway", "list") if it["name"] == name)
        addressing = (entry["load"] or {}).get("addressing", {})
        return bool(addressing.get("is_steering") and addressing["route_state"] == expected_state)

    name = gateway.name
    wait_until(has_state, f"the routes of {name} to be {expected_state}")


@contextlib.contextmanager
def run_shared_lab(directory: Path, *options: str) -> Iterator[EvacuationLab]:
    # A listen URL with 0.0.0.0 then covers the shared address.
    options = ("--gateways=3", f'--set=gateway.public_ips=["{SHARED_IP}"]', *options)
    with run_evacuation_lab(directory, "--shared-addresses", *options) as machines:
        for gateway in machines.lab.gateways:
            wait_for_route_state(machines, gateway, "announced")
        yield machines
