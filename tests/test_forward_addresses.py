"""The addresses that a server behind `splice sidecar --forward` sees of remote clients."""

import contextlib
import ipaddress
import select
import socket
import ssl
import struct
import subprocess
from collections.abc import Iterator

import pytest

from cluster import wait_until
from forwarded_server import (
    NO_NAMESPACES,
    TIMEOUT_S,
    EvaluatingClient,
    build_evaluating_command,
    create_tcp_service,
)
from lab import Lab, run_lab
from sidecar_commands import wrap_in_sidecar

ADDRESSES = "client.getpeername()[0], client.getsockname()[0]"


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    directory = tmp_path_factory.mktemp("lab") / "lab"
    with run_lab(directory, "--control-nodes=1", "--gateways=1", "--hosts=1") as running_lab:
        yield running_lab


def read_addresses(lab: Lab, address: tuple[str, int]) -> tuple[str, str, str]:
    """Return the client's address, and the peer and local addresses that the server sees."""
    with lab.enter_namespace("clients-1"), EvaluatingClient(address) as client:
        return (client.socket.getsockname()[0], *client.evaluate(ADDRESSES))


def test_server_sees_the_real_address(lab: Lab) -> None:
    address = create_tcp_service(lab, "real", build_evaluating_command())
    client_ip, peer_ip, local_ip = read_addresses(lab, address)
    assert (peer_ip, local_ip) == (client_ip, "192.0.0.2")


def test_client_of_the_other_family_is_not_on_loopback(lab: Lab) -> None:
    command = build_evaluating_command("--forward=[::1]:0", listen_ip="::1")
    client_ip, peer_ip, _ = read_addresses(lab, create_tcp_service(lab, "six", command))
    assert ipaddress.ip_address(peer_ip).packed[-4:] == socket.inet_aton(client_ip)


def test_gateway_loopback_is_not_local_to_the_server(lab: Lab) -> None:
    port = lab.allocate_port()
    listen = f"--listen=tcp://127.0.0.1:{port}"
    lab.run_command("service", "create", "proxied", listen, "--", *build_evaluating_command())
    with lab.enter_namespace("gateway-1"), EvaluatingClient(("127.0.0.1", port)) as client:
        assert not any(ipaddress.ip_address(ip).is_loopback for ip in client.evaluate(ADDRESSES))


def test_outbound_connection_comes_from_the_host(lab: Lab) -> None:
    lab.run_command("outbound", "set", "--destinations=none")
    address = create_tcp_service(lab, "outbound", build_evaluating_command())
    with lab.enter_namespace("control-1"):
        listener = socket.create_server((lab.control_nodes[0].ip, 0))
    with listener, lab.enter_namespace("clients-1"), EvaluatingClient(address) as client:
        client.execute(f"outbound = socket.create_connection({listener.getsockname()})")
        peer, (source_ip, _) = listener.accept()
        peer.close()
    assert source_ip == lab.agents[0].ip


def test_resolver_on_the_loopback_of_the_host_answers(lab: Lab) -> None:
    source = (
        'const resolver = new dns.Resolver(); resolver.setServers(["127.0.0.53"]);'
        'net.createServer((it) => resolver.resolve4("db.test",'
        "(error, ips) => it.end(`${error ?? ips}`)))"
        ".listen(process.env.PORT)"
    )
    command = wrap_in_sidecar(["node", "--eval", source], "--forward=127.0.0.1:0")
    address = create_tcp_service(lab, "resolving", command)
    with lab.enter_namespace("host-1"):
        resolver = socket.socket(type=socket.SOCK_DGRAM)
    with resolver, lab.enter_namespace("clients-1"):
        resolver.settimeout(TIMEOUT_S)
        resolver.bind(("127.0.0.53", 53))
        with socket.create_connection(address, TIMEOUT_S) as client:
            query, sender = resolver.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            record = b"\xc0\x0c" + struct.pack("!HHIH4B", 1, 1, 60, 4, 10, 1, 2, 3)
            header = query[:2] + struct.pack("!5H", 0x8180, 1, 1, 0, 0)
            resolver.sendto(header + question + record, sender)
            assert client.makefile().read() == "10.1.2.3"


def test_host_network_avoids_loopback_without_a_route_to_control(lab: Lab) -> None:
    address = create_tcp_service(lab, "fallback", build_evaluating_command(has_namespaces=False))
    route = ["unreachable", lab.control_nodes[0].ip]
    for action in ["add", "delete"]:
        subprocess.run(["ip", "-n", lab.agents[0].namespace, "route", action, *route], check=True)
        assert read_addresses(lab, address)[1:] == (lab.agents[0].ip,) * 2


def test_host_network_resets_a_client_rather_than_use_loopback(lab: Lab) -> None:
    command = build_evaluating_command("--forward=[::1]:0", listen_ip="::1", has_namespaces=False)
    address = create_tcp_service(lab, "fallback-six", command)
    with pytest.raises(ConnectionError):
        read_addresses(lab, address)


def create_client_hello() -> bytes:
    output = ssl.MemoryBIO()
    session = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), output, server_hostname="a")
    with contextlib.suppress(ssl.SSLWantReadError):
        session.do_handshake()
    return output.read()


@pytest.mark.parametrize("is_trusted", [False, True])
def test_host_network_takes_encrypted_requests_only_from_a_trusted_proxy(
    lab: Lab, is_trusted: bool
) -> None:
    source = """
        net.createServer((it) => it.pipe(it.on("error", () => {}))).listen(process.env.PORT, () => {
          const udp = dgram.createSocket("udp4").bind(process.env.PORT);
          udp.on("message", (data, peer) => udp.send(data, peer.port, peer.address));
        });"""
    options = ["--forward=127.0.0.1:0", *["--trusted-proxy=0.0.0.0/0"] * is_trusted]
    command = ["env", NO_NAMESPACES, *wrap_in_sidecar(["node", "--eval", source], *options)]
    name, ip = f"encrypted-{int(is_trusted)}", lab.gateways[0].public_ip
    ports = lab.create_service(name, "tcp", "udp", command=command)

    def is_echoed(data: bytes) -> bool:
        with socket.create_connection((ip, ports["tcp"]), TIMEOUT_S) as client:
            client.sendall(data)
            with contextlib.suppress(ConnectionResetError):
                return client.makefile("rb").read(len(data)) == data
        return False

    with lab.enter_namespace("clients-1"), socket.socket(type=socket.SOCK_DGRAM) as player:
        assert is_echoed(b"\0another protocol")
        assert is_echoed(create_client_hello()) == is_trusted

        def receive_echo(datagram: bytes) -> bytes | None:
            player.sendto(datagram, (ip, ports["udp"]))
            return player.recv(2000) if select.select([player], [], [], 1)[0] else None

        wait_until(lambda: receive_echo(b"first"), "the server's UDP socket")
        initial, echoes = b"\xc0\0\0\0\1".ljust(1200, b"\0"), list[bytes | None]()
        player.sendto(initial, (ip, ports["udp"]))

        def has_last_echo() -> bool:
            echoes.append(receive_echo(b"last"))
            return b"last" in echoes

        wait_until(has_last_echo, "the echo of the last datagram")
        assert (initial in echoes) == is_trusted
