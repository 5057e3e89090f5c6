"""QUIC over AF_XDP, on veth devices in the lab's namespaces."""

import os
import shutil
import signal
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright

from browser_chat import check_chat_through_moves
from cluster import is_process_running, wait_until
from conftest import CHROMIUM_ARGUMENTS
from gateway_upgrade import create_upgrader
from lab import Lab, run_lab
from quic_client import LedgerStream, QuicClient, WebTransportClient

ANYCAST_ADDRESS = ("198.19.7.9", 443)
IPV6_ADDRESS = ("fd00::1", 443)
LAB_OPTIONS = ["--control-nodes=1", "--hosts=2", "--set=gateway.worker_count=3"]
DIRECT_OPTIONS = [
    "--gateways=1",
    "--set=gateway.quic.xdp_interface=direct",
    "--set=gateway.timeouts.shutdown_ms=60000",
]
QUEUE_OPTIONS = "numtxqueues 2 numrxqueues 2"


@pytest.fixture
def direct_lab(tmp_path: Path) -> Iterator[Lab]:
    """A lab whose clients reach the gateway over a veth pair with fewer queues than workers.

    The pair is created after the gateway has started.
    """
    with run_lab(tmp_path / "lab", *LAB_OPTIONS, *DIRECT_OPTIONS) as lab:
        peer = f"peer name direct {QUEUE_OPTIONS} netns {lab.get_namespace('operator')}"
        run_ip(lab, "gateway-1", f"link add name direct {QUEUE_OPTIONS} type veth {peer}")
        for number, member in enumerate(["gateway-1", "operator"], 1):
            run_ip(lab, member, f"address add 192.0.2.{number}/24 dev direct")
            run_ip(lab, member, f"address add fd00::{number}/64 dev direct nodad")
            run_ip(lab, member, "link set dev direct up")
        run_ip(lab, "operator", "route add 198.19.0.0/16 via 192.0.2.1")
        lab.create_ledger("ledger", "quic://198.19.7.9:443", "quic://[fd00::1]:443")
        wait_until(lambda: lab.sum_gateway_metric("quic_xdp_attached"), "the XDP program")
        yield lab


@pytest.fixture
def routed_lab(tmp_path: Path) -> Iterator[Lab]:
    """A lab whose two gateways use AF_XDP behind its router."""
    with run_lab(tmp_path / "lab", *LAB_OPTIONS, "--set=gateway.quic.xdp_interface=public") as lab:
        wait_until(lambda: lab.sum_gateway_metric("quic_xdp_attached") == 2, "the XDP programs")
        yield lab


def run_ip(lab: Lab, member: str, command: str) -> str:
    arguments = ["ip", "-netns", lab.get_namespace(member), *command.split()]
    return subprocess.check_output(arguments, text=True)


def is_program_attached(lab: Lab) -> bool:
    return "prog/xdp" in run_ip(lab, "gateway-1", "link show dev direct")


def restart_gateway(lab: Lab, capabilities: str) -> None:
    """Start the killed gateway with only `capabilities` and the one for low ports."""
    gateway = lab.gateways[0]
    index = gateway.command.index("gateway") - 1
    gateway.command[index:index] = [
        "setpriv",
        f"--bounding-set=-all,+net_bind_service{capabilities}",
    ]
    lab.restart_node(gateway)
    wait_until(gateway.is_ready, "the restart")


def count_xdp_packets(lab: Lab, action: Callable[[], None]) -> tuple[float, float]:
    """Return the packets that the gateways received and sent through AF_XDP during `action`."""
    names = ["quic_xdp_received_packets_total", "quic_xdp_sent_packets_total"]
    received_count, sent_count = (lab.sum_gateway_metric(name) for name in names)
    action()
    return lab.sum_gateway_metric(names[0]) - received_count, lab.sum_gateway_metric(
        names[1]
    ) - sent_count


def check_xdp_use(lab: Lab, stream: LedgerStream) -> None:
    """Exchange over 80 packets each way, most of which must take AF_XDP."""
    # A whole burst could reach the UDP socket before the worker reads it and adds the flow.
    stream.exchange_requests()
    assert min(count_xdp_packets(lab, lambda: stream.exchange_requests(2, 60_000))) > 60


def repeat_until_echoed(client: QuicClient, payload: bytes) -> None:
    def check_echo() -> bool:
        client.send_datagram(payload)
        return any(datagram.split()[5] == payload for datagram in client.datagrams)

    client.run_until(check_echo)


def test_connections_use_xdp_through_moves_and_rebinding(direct_lab: Lab) -> None:
    lab = direct_lab
    clients = [QuicClient(lab, address) for address in [ANYCAST_ADDRESS, IPV6_ADDRESS]]
    streams = [LedgerStream(client) for client in clients]
    # Each service gets a worker of its own.
    for index in range(2):
        lab.create_ledger(f"web-{index}", f"webtransport://198.19.8.{index + 1}:443")
        streams.append(LedgerStream(WebTransportClient(lab, (f"198.19.8.{index + 1}", 443))))

    def rebind_and_exchange() -> None:
        for stream in streams:
            check_xdp_use(lab, stream)
            stream.client.rebind_socket()
            stream.exchange_requests()

    for _ in range(3):
        rebind_and_exchange()
    lab.repeat_during_command(rebind_and_exchange, "move", "ledger")
    for stream in streams[:2]:
        assert len(stream.pids) == 2
        stream.client.quic.change_connection_id()
        check_xdp_use(lab, stream)


def test_replies_have_valid_headers(direct_lab: Lab) -> None:
    for address, route in [(ANYCAST_ADDRESS, "192.0.2.2"), (IPV6_ADDRESS, "fd00::2")]:
        stream = LedgerStream(QuicClient(direct_lab, address))
        check_xdp_use(direct_lab, stream)
        # Retransmissions through the UDP socket would otherwise hide a wrong checksum.
        run_ip(direct_lab, "gateway-1", f"route add blackhole {route}")
        for size in range(1000, 1020):
            repeat_until_echoed(stream.client, b"x" * size)


def test_replies_follow_an_asymmetric_route(direct_lab: Lab) -> None:
    lab = direct_lab
    for member in ["gateway-1", "router", "operator"]:
        with lab.enter_namespace(member):
            for path in Path("/proc/sys/net/ipv4/conf").glob("*/rp_filter"):
                path.write_text("0")
    client = QuicClient(lab, ANYCAST_ADDRESS)
    routed_address = run_ip(lab, "operator", "-4 -brief address show dev internet").split()[2]
    client.rebind_socket(routed_address.partition("/")[0])
    stream = LedgerStream(client)
    received_count, sent_count = count_xdp_packets(lab, lambda: stream.exchange_requests(2, 60_000))
    assert received_count > 60
    assert sent_count == 0


def test_unanswered_replies_return_to_the_kernel_route(direct_lab: Lab) -> None:
    lab = direct_lab
    stream = LedgerStream(client := QuicClient(lab, ANYCAST_ADDRESS))
    check_xdp_use(lab, stream)
    client.run_for(0.2)
    # The silent client's new MAC address stands for a router's failover.
    run_ip(lab, "operator", "link set dev direct address 02:00:00:00:00:07")
    run_ip(lab, "gateway-1", "neighbour flush dev direct")
    # The pause makes the gateway ping its clients.
    os.kill(lab.gateways[0].pid, signal.SIGSTOP)
    client.run_for(2)
    client.last_packet = b""
    os.kill(lab.gateways[0].pid, signal.SIGCONT)
    client.run_until(lambda: client.last_packet)
    check_xdp_use(lab, stream)


def test_lost_replies_end_the_use_of_xdp_for_sending(direct_lab: Lab) -> None:
    lab = direct_lab
    stream = LedgerStream(client := QuicClient(lab, ANYCAST_ADDRESS))
    check_xdp_use(lab, stream)
    # Only the kernel's packets get this TTL, so the path drops exactly those of AF_XDP.
    with lab.enter_namespace("gateway-1"):
        Path("/proc/sys/net/ipv4/ip_default_ttl").write_text("99")
    rules = "table ip path { chain input { type filter hook input priority 0; %s; }; }"
    with lab.enter_namespace("operator"):
        subprocess.run(["nft", rules % "udp sport 443 ip ttl != 99 drop"], check=True)
    # This client never pauses, so its packets alone must not count as answers.
    repeat_until_echoed(client, b"first")
    stream.exchange_requests(2, 60_000)
    received_count, sent_count = count_xdp_packets(lab, lambda: stream.exchange_requests(2, 60_000))
    assert received_count > 60
    assert sent_count == 0


def test_crash_and_exit_detach_the_program(direct_lab: Lab) -> None:
    lab, gateway = direct_lab, direct_lab.gateways[0]
    assert is_program_attached(lab)
    gateway.kill()
    wait_until(lambda: not is_program_attached(lab), "the kernel to detach the program")
    restart_gateway(lab, ",+bpf,+net_admin,+net_raw,+ipc_lock")
    wait_until(lambda: lab.sum_gateway_metric("quic_xdp_attached"), "the XDP program")
    stream = LedgerStream(QuicClient(lab, ANYCAST_ADDRESS))
    check_xdp_use(lab, stream)
    os.kill(gateway.pid, signal.SIGTERM)
    check_xdp_use(lab, stream)
    stream.client.close()
    wait_until(lambda: not is_process_running(gateway.pid), "the gateway to exit")
    wait_until(lambda: not is_program_attached(lab), "the kernel to detach the program")


def test_successor_attaches_once_its_predecessor_has_exited(direct_lab: Lab) -> None:
    lab = direct_lab
    old_stream = LedgerStream(QuicClient(lab, ANYCAST_ADDRESS))
    check_xdp_use(lab, old_stream)
    with create_upgrader(lab.gateways[0]) as upgrader:
        upgrader.upgrade_without_quic()
        new_stream = LedgerStream(QuicClient(lab, ANYCAST_ADDRESS))
        for stream in [old_stream, new_stream] * 2:
            stream.exchange_requests(2, 60_000)
            stream.client.rebind_socket()
            stream.exchange_requests(2, 60_000)
        assert lab.sum_gateway_metric("quic_xdp_attached") == 0
        old_stream.client.close()
        new_stream.client.run_until(lambda: lab.sum_gateway_metric("quic_xdp_attached"))
        check_xdp_use(lab, new_stream)
        pid = upgrader.upgrade_gateway()
        wait_until(lambda: not is_process_running(pid), "the predecessor to exit")
        wait_until(lambda: lab.sum_gateway_metric("quic_xdp_attached"), "the next attachment")
        check_xdp_use(lab, new_stream)


def test_gateway_without_the_capability_uses_sockets(direct_lab: Lab) -> None:
    lab, gateway = direct_lab, direct_lab.gateways[0]
    gateway.kill()
    restart_gateway(lab, "")
    log_path = Path(gateway.log_file)
    wait_until(lambda: "Operation not permitted" in log_path.read_text(), "the warning")
    LedgerStream(QuicClient(lab, ANYCAST_ADDRESS)).exchange_requests(2, 60_000)
    assert not is_program_attached(lab)
    assert lab.sum_gateway_metric("quic_xdp_attached") == 0


def test_routed_client_rebinds_across_gateways(routed_lab: Lab) -> None:
    routed_lab.create_ledger("ledger", "quic://198.19.7.9:443")
    stream = LedgerStream(QuicClient(routed_lab, ANYCAST_ADDRESS))
    check_xdp_use(routed_lab, stream)
    for _ in range(30):
        stream.client.rebind_socket()
        stream.exchange_requests(2, 5000)
    assert routed_lab.sum_gateway_metric("quic_forwarded_packets_total") > 0


def test_browser_uses_xdp_beside_a_websocket(routed_lab: Lab) -> None:
    *arguments, resolver_rules = CHROMIUM_ARGUMENTS
    arguments.append(f"{resolver_rules}, EXCLUDE {routed_lab.gateways[0].public_ip}")
    expect.set_options(timeout=30_000)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(
            executable_path=shutil.which("chromium"), args=arguments
        )
        check_chat_through_moves(routed_lab, browser)
    assert routed_lab.sum_gateway_metric("quic_xdp_sent_packets_total") >= 6
