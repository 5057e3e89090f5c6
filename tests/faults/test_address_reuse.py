"""Service b gets the private address of service a while a gateway still sends a's traffic there."""

import contextlib
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from cluster import wait_until
from faults.capture import capture_packets
from faults.handover import signal_group
from faults.load import run_checked_load, run_load
from faults.service import RecordedService
from lab import Lab, run_lab

# Each request and reply of service a contains this.
PAYLOAD_MARKER = "a/gateway-"
# A pcap filter: the IP packet is longer than its IP and TCP headers.
HAS_TCP_PAYLOAD = "ip[2:2] > ((ip[0] & 0xf) << 2) + ((tcp[12] & 0xf0) >> 2)"


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    with run_lab(tmp_path, "--pool-size=3") as running_lab:
        yield running_lab


def select_next_host(lab: Lab, *services: RecordedService) -> str:
    used_hosts = {service.read_route()["holder"]["host"] for service in services}
    return next(agent.name for agent in lab.agents if agent.name not in used_hosts)


def move_to_address(service: RecordedService, host: str, old_holder: Any) -> None:
    service.run_move(f"--to={host}", "--address=reuse")
    assert service.read_route()["holder"]["private_address"] == old_holder["private_address"]


@contextlib.contextmanager
def drop_resets(lab: Lab, member: str, ports: list[str]) -> Iterator[None]:
    """Drop the TCP resets that `member` receives on `ports`."""
    rule = f"tcp dport {{ {', '.join(ports)} }} tcp flags & rst != 0 drop"
    table = f"table ip resets {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
    with lab.enter_namespace(member):
        subprocess.run(["nft", table], check=True)
    yield
    with lab.enter_namespace(member):
        subprocess.run(["nft", "delete table ip resets"], check=True)


def test_stale_gateway_sends_nothing_readable_to_the_next_owner(lab: Lab) -> None:
    """The gateway misses the move on its link and in its map, so it dials the old address."""
    service_a, service_b = RecordedService(lab, "a"), RecordedService(lab, "b")
    old_holder, gateway = service_a.read_route()["holder"], lab.gateways[0]
    old_ip = old_holder["private_address"].partition(":")[0]
    next_host = select_next_host(lab, service_a, service_b)
    with (
        capture_packets(lab, next_host, "private") as private_capture,
        capture_packets(lab, gateway.name, "public") as public_capture,
        run_checked_load(service_a, service_b) as load,
    ):
        # Another gateway would tell it the new holder.
        peers = ",".join(peer.name for peer in lab.gateways[1:])
        lab.add_partition(f"--from={gateway.name}", f"--to=control,{peers},{old_holder['host']}")
        service_a.run_move()
        move_to_address(service_b, next_host, old_holder)
        with run_load(service_a):
            metric = 'link_failures_total{reason="identity"}'
            wait_until(lambda: gateway.read_gateway_metric(metric), "a dial that reaches service b")
            wait_until(lambda: gateway.read_gateway_metric("map_stale"), "a stale map")
            load.wait_for_progress(service_b)
            lab.heal_partitions()
    assert private_capture.count_packets(f"src {gateway.ip} and dst {old_ip}") > 0
    assert public_capture.contains_text(PAYLOAD_MARKER)
    assert not private_capture.contains_text(PAYLOAD_MARKER)


@pytest.mark.full_matrix
def test_retransmissions_of_a_dead_link_are_unreadable_to_the_next_owner(lab: Lab) -> None:
    """The holder dies behind a partition, so no FIN or RST reaches the gateway.

    TCP retransmits only the first unacknowledged segment, which may hold no request. The test
    therefore also checks every segment that the gateway sent, since any of them could be first.
    """
    service_a, service_b = RecordedService(lab, "a"), RecordedService(lab, "b")
    service_a.history.is_takeover_allowed = True
    old_holder, gateway = service_a.read_route()["holder"], lab.gateways[0]
    old_ip = old_holder["private_address"].partition(":")[0]
    next_host = select_next_host(lab, service_a, service_b)
    with (
        capture_packets(lab, next_host, "private") as capture,
        capture_packets(lab, gateway.name, "private") as link_capture,
        capture_packets(lab, gateway.name, "public") as public_capture,
        run_checked_load(service_a),
    ):
        with lab.enter_namespace(gateway.name):
            command = ["ss", "-Htn", "state", "established", "dst", old_ip]
            rows = subprocess.check_output(command, text=True).splitlines()
        link_ports = [row.split()[2].partition(":")[2] for row in rows]
        lab.add_partition(f"--from={gateway.name}", f"--to=control,{old_holder['host']}")
        # The replacement of service a may get the address first, and its host would end the links.
        with drop_resets(lab, gateway.name, link_ports):
            signal_group(old_holder["pid"], signal.SIGKILL)
            wait_until(
                lambda: service_a.read_route()["holder"] not in (None, old_holder), "a takeover"
            )
            if service_a.read_route()["holder"]["private_address"] == old_holder["private_address"]:
                service_a.run_move()
            move_to_address(service_b, next_host, old_holder)
        port_filter = " or ".join(f"src port {port}" for port in link_ports)
        link_segments = f"src {gateway.ip} and ({port_filter}) and {HAS_TCP_PAYLOAD}"
        wait_until(lambda: capture.count_packets(link_segments), "a retransmission")
        lab.heal_partitions()
        with run_checked_load(service_b):
            pass
    assert public_capture.contains_text(PAYLOAD_MARKER)
    assert link_capture.count_packets(f"{link_segments} and greater 200") > 0
    assert not link_capture.contains_text(PAYLOAD_MARKER)
    assert not capture.contains_text(PAYLOAD_MARKER)
