"""`splice gateway evacuate` in the namespace lab."""

import asyncio
import contextlib
import os
import signal
import socket
import subprocess
import time
import zlib
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import OLDEST_BINARY, Node, is_process_running, wait_until
from databases import DATABASE_IP
from forwarded_server import EvaluatingClient, build_evaluating_command
from gateway_evacuation import (
    REPLY_TIMEOUT_S,
    EvacuationLab,
    repeat_in_thread,
    run_evacuation_lab,
    run_load,
    wrap_command,
)
from gateway_upgrade import create_upgrader
from ledger_clients import Ledger, ReplyChecker, open_channel
from outbound_support import Destination, create_server
from sidecar_commands import build_python_command, wrap_in_sidecar
from udp_clients import ReroutedPlayer, run_players

NO_CAPABILITIES = ["setpriv", "--bounding-set=-all"]


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[EvacuationLab]:
    options = ["--hosts=1", "--set=gateway.timeouts.shutdown_ms=60000"]
    with run_evacuation_lab(tmp_path, *options) as machines:
        yield machines


def exchange_line(client: socket.socket, checker: ReplyChecker) -> None:
    client.sendall(b"request\n")
    checker.check_reply(b"request", client.recv(1000).removesuffix(b"\n"))


def connect_client(ledger: Ledger, ip: str) -> tuple[socket.socket, ReplyChecker]:
    client = socket.create_connection((ip, ledger.ports["tcp"]), REPLY_TIMEOUT_S)
    exchange_line(client, checker := ReplyChecker(ledger))
    return client, checker


def expect_refusal(machines: EvacuationLab, *options: str) -> str:
    result = machines.lab.run_command("gateway", "evacuate", "gateway-1", *options, check=False)
    assert result.returncode == 1, result.stdout
    return result.stderr


@contextlib.contextmanager
def run_openssl(ledger: Ledger, ip: str) -> Iterator[None]:
    command = ["openssl", "s_client", "-quiet", "-verify_return_error", "-CAfile", ledger.ca_file]
    command += ["-servername", "localhost", "-connect", f"{ip}:{ledger.ports['tls']}"]
    checker = ReplyChecker(ledger)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as it:

        def exchange_request() -> None:
            assert it.stdin and it.stdout  # noqa: PT018
            it.stdin.write(b"request\n")
            checker.check_reply(b"request", it.stdout.readline().removesuffix(b"\n"))

        try:
            exchange_request()
            with repeat_in_thread(exchange_request, 0.05):
                yield
            exchange_request()
        finally:
            it.kill()


@contextlib.contextmanager
def run_curl(machines: EvacuationLab, ip: str) -> Iterator[None]:
    """Keep one response streaming, and reuse one connection for a request every 100 ms."""
    service = wrap_in_sidecar(build_python_command(Path(__file__).with_name("http_service.py")))
    port = machines.lab.create_service("http", "wss", command=service)["wss"]
    curl = ["curl", "--silent", "--show-error", "--fail", "--noproxy", "*", "--no-buffer"]
    curl += ["--cacert", machines.lab.ca_file]
    url = f"https://{ip}:{port}"
    polling = [
        "--rate",
        "10/s",
        "--write-out",
        "%{stderr}%{num_connects}\n",
        f"{url}/echo#[1-9999]",
    ]
    with (
        subprocess.Popen([*curl, f"{url}/events"], stdout=subprocess.PIPE) as stream,
        subprocess.Popen(
            [*curl, *polling], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
        ) as poll,
    ):
        try:
            assert stream.stdout and poll.stderr  # noqa: PT018
            assert (stream.stdout.read(6), poll.stderr.readline()) == (b"first ", b"1\n")
            yield
            assert stream.poll() is None
        finally:
            stream.kill()
            poll.kill()
        assert set(poll.stderr.read().split()) == {b"0"}, "curl has connected again, or failed"


@contextlib.contextmanager
def run_stalled_client(ledger: Ledger, ip: str) -> Iterator[None]:
    """Fill every queue in both directions and half-close. Read the replies only at the end."""
    request = bytes(range(32, 127)) * 100
    with socket.create_connection((ip, ledger.ports["tcp"]), REPLY_TIMEOUT_S) as client:
        request_count = 40
        client.sendall((request + b"\n") * request_count)
        client.shutdown(socket.SHUT_WR)
        yield
        *replies, last_line = client.makefile("rb").read().splitlines()
    crc32 = zlib.crc32(request * request_count)
    assert all(reply.endswith(request) for reply in replies)
    assert replies[-1].startswith(b"%d %08x" % (request_count, crc32))
    assert (len(replies), last_line) == (request_count, b"end %d" % request_count)


@contextlib.contextmanager
def run_outbound_connection(machines: EvacuationLab) -> Iterator[None]:
    address = create_server(machines.lab, "outbound", build_evaluating_command())
    with Destination(DATABASE_IP) as destination, EvaluatingClient(address) as client:
        peer = destination.open_connection(client)
        with repeat_in_thread(lambda: destination.exchange_bytes(client, peer), 0.05):
            yield
        destination.exchange_bytes(client, peer)


def count_received_resets() -> int:
    """Count the connections of this namespace that a reset or a timeout has ended."""
    lines = Path("/proc/thread-self/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("EstabResets")])


def test_runbook_patches_every_gateway_and_host_without_a_reset(tmp_path: Path) -> None:
    """Follows docs/patching.md. A restart of its processes stands for a machine's reboot."""
    patched_names: list[str] = []

    def patch_gateway(gateway: Node) -> None:
        plan = lab.run_json("gateway", "evacuate", gateway.name, "--dry-run")
        assert patched_names[-1:] in ([], [plan["target"]])
        assert lab.run_json("gateway", "evacuate", gateway.name)["state"] == "succeeded"
        for node in lab.gateways:
            machines.assert_no_remains(node)
        gateway.kill()
        machines.kill_helper(gateway)
        machines.start_helper(gateway)
        lab.restart_node(gateway)
        # The next evacuation may precede its first heartbeat, and must still select it.
        wait_until(gateway.is_ready, f"{gateway.name} to be ready")
        patched_names.append(gateway.name)

    def patch_machines() -> None:
        with repeat_in_thread(lambda: lab.run_command("move", ledgers[0].name), 0.2):
            for gateway in lab.gateways:
                patch_gateway(gateway)
        for agent in lab.agents:
            lab.run_command("host", "evacuate", agent.name)
            agent.kill()
            lab.restart_node(agent)
            wait_until(agent.is_ready, f"{agent.name} to be ready")
            lab.run_command("host", "uncordon", agent.name)

    def open_short_connection() -> None:
        with lab.enter_namespace("clients-1"):
            client, _ = connect_client(ledgers[1], first_ip)
        with client:
            client.shutdown(socket.SHUT_WR)
            assert client.makefile("rb").read() == b"end 1\n"

    async def run_scenario() -> None:
        async with run_load(ledgers, first_ip, 5) as load, run_load(ledgers, last_ip, 1) as other:
            await asyncio.to_thread(patch_machines)
        assert load.reset_ports == other.reset_ports == set()

    # The stalled client reads nothing for as long as the runbook takes.
    options = "--outbound-addresses", "--set=gateway.timeouts.linger_ms=600000"
    with run_evacuation_lab(tmp_path, "--gateways=3", "--hosts=3", *options) as machines:
        lab, ledgers = machines.lab, machines.create_ledgers(3)
        udp_port = lab.create_service("game", "udp")["udp"]
        first_ip, _, last_ip = public_ips = [gateway.public_ip for gateway in lab.gateways]
        with (
            run_openssl(ledgers[0], first_ip),
            run_curl(machines, first_ip),
            run_stalled_client(ledgers[0], first_ip),
            run_players([(first_ip, udp_port), (last_ip, udp_port)], ReroutedPlayer),
            run_outbound_connection(machines),
            repeat_in_thread(open_short_connection, 0.005),
        ):
            asyncio.run(run_scenario())
        with lab.enter_namespace("clients-1"):
            assert count_received_resets() == 0
        advertised = [ip for node in lab.gateways for ip in machines.get_advertised_ips(node) or []]
        assert sorted(advertised) == public_ips


def test_refusal_names_every_blocker_and_changes_nothing(machines: EvacuationLab) -> None:
    lab, (source, target) = machines.lab, machines.lab.gateways
    ledger = Ledger("ledger", lab.create_service("ledger", "tcp", "quic"), lab.ca_file)
    lab.create_ledger("anycast", "tcp://198.19.0.1:4000")
    client, checker = connect_client(ledger, source.public_ip)

    async def evacuate_with_blockers() -> list[str]:
        async with open_channel(ledger, source.public_ip, "quic") as channel:
            await channel.send_request(b"request")
            await channel.receive_reply()
            messages = [await asyncio.to_thread(expect_refusal, machines, *it) for it in options]
            await channel.close_cleanly(1)
        return messages

    options = [["--dry-run"], []]
    machines.kill_helper(target)
    with contextlib.ExitStack() as stack:
        while not machines.list_client_ports(source, "198.19.0.1"):
            other = stack.enter_context(socket.create_connection(("198.19.0.1", 4000), 30))
            other.sendall(b"request\n")
            assert other.recv(1000)
        for message in asyncio.run(evacuate_with_blockers()):
            assert "quic" not in message.lower()
            assert "1 connections use 198.19.0.1" in message
            assert "gateway-2 cannot take the connections: `splice gateway --network-h" in message
    assert "one of the gateways to evacuate" in expect_refusal(machines, "--to=gateway-1")
    assert "gateway missing does not exist" in expect_refusal(machines, "--to=missing")
    machines.assert_no_remains(source)
    with client:
        exchange_line(client, checker)
        assert len(machines.list_client_ports(source, source.public_ip)) == 1


@pytest.mark.upgrade
def test_instance_of_the_previous_release_is_a_blocker(machines: EvacuationLab) -> None:
    lab = machines.lab
    ports = lab.create_service("old", "tcp", command=[OLDEST_BINARY, "example", "ledger"])
    client, checker = connect_client(Ledger("old", ports, lab.ca_file), lab.gateways[0].public_ip)
    with client:
        assert "run release 0.4.0 or do not answer: old" in expect_refusal(machines)
        exchange_line(client, checker)


def test_firewall_of_the_target_ends_the_evacuation_before_any_commit(
    machines: EvacuationLab,
) -> None:
    lab, (source, target) = machines.lab, machines.lab.gateways
    client, checker = connect_client(machines.create_ledgers(1)[0], source.public_ip)
    rules = (
        "table inet test { chain input { type filter hook input priority 0; iif public drop; }; }"
    )
    with lab.enter_namespace(target.name):
        subprocess.run(["nft", rules], check=True)
    with client:
        assert "a firewall or reverse-path filter drops TCP" in expect_refusal(machines)
        exchange_line(client, checker)
    for gateway in lab.gateways:
        machines.assert_no_remains(gateway)


def test_forwarding_lasts_until_the_hook_succeeds(machines: EvacuationLab) -> None:
    """Meanwhile neither gateway can be upgraded, and SIGTERM does not end the source.

    The gateways have no capability, and the helpers only theirs. The lab's hook needs more.
    """
    lab, (source, target) = machines.lab, machines.lab.gateways
    for gateway in lab.gateways:
        gateway.kill()
        machines.kill_helper(gateway)
        capabilities = "-all,+net_admin,+bpf,+net_bind_service"
        machines.start_helper(gateway, ["setpriv", f"--bounding-set={capabilities}"])
        command, gateway.command = gateway.command, wrap_command(gateway, NO_CAPABILITIES)
        machines.start_gateway(gateway)
        gateway.command = command
    (ledger,) = machines.create_ledgers(1)
    client, checker = connect_client(ledger, source.public_ip)
    with client, create_upgrader(source) as upgrader, create_upgrader(target) as other:
        wait_until(
            lambda: "address_hook add" in expect_refusal(machines, "--timeout=1"), "the hook"
        )
        assert "it is being evacuated to gateway-2" in upgrader.expect_failure()
        assert "it is taking the connections of gateway-1" in other.expect_failure()
        os.kill(source.pid, signal.SIGTERM)
        time.sleep(1)
        exchange_line(client, checker)
        connect_client(ledger, source.public_ip)[0].close()
        machines.kill_helper(target)
        machines.start_helper(target)
        wait_until(lambda: not is_process_running(source.pid), "the source to exit")
        machines.assert_no_remains(target)
        other.upgrade_gateway()
        exchange_line(client, checker)


def test_zone_evacuation_passes_its_connections_to_another_zone(tmp_path: Path) -> None:
    domains = [f"--set={name}.failure_domain=a" for name in ["gateway-1", "gateway-2"]]
    with run_evacuation_lab(tmp_path, "--gateways=3", "--hosts=1", *domains) as machines:
        (ledger,), gateways = machines.create_ledgers(1), machines.lab.gateways
        clients = [connect_client(ledger, gateway.public_ip) for gateway in gateways]
        machines.lab.run_command("zone", "evacuate", "a")
        for gateway in gateways[:2]:
            gateway.kill()
        for client, checker in clients:
            with client:
                exchange_line(client, checker)
