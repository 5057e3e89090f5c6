"""What a server behind `splice sidecar --forward` can reach from its own namespaces."""

import os
import signal
import socket
import struct
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Cluster, is_process_running, reserve_machine_port, wait_until
from forwarded_server import (
    TIMEOUT_S,
    EvaluatingClient,
    build_evaluating_command,
    connect_when_listening,
    create_tcp_service,
    list_descendants,
    run_unprivileged_cluster,
)

FAMILIES = {"127.0.0.1": socket.AF_INET, "::1": socket.AF_INET6}


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_unprivileged_cluster("--control-nodes=1", "--gateways=1") as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module", params=["direct", "gateway"])
def client(cluster: Cluster, request: pytest.FixtureRequest) -> Iterator[EvaluatingClient]:
    """Its server's own connections come from the host, or from the gateway."""
    destinations = "none" if request.param == "direct" else "127.0.0.0/8,::1"
    cluster.run_command("outbound", "set", f"--destinations={destinations}")
    address = create_tcp_service(cluster, "shared", build_evaluating_command())
    with EvaluatingClient(address) as connected_client:
        yield connected_client
    cluster.run_command("service", "delete", "shared")


def test_server_has_its_own_pids_and_no_capability(client: EvaluatingClient) -> None:
    assert client.evaluate("[it for it in os.listdir('/proc') if it.isdigit()]") == ["1", "2"]
    assert "CapPrm:\t0000000000000000" in client.evaluate("open('/proc/self/status').read()")
    assert client.evaluate("os.getcwd(), os.environ['HOME']") == ("/splice-service",) * 2


def test_server_is_still_confined(cluster: Cluster, client: EvaluatingClient) -> None:
    agent = cluster.get_node(cluster.get_holder("shared")["host"])
    assert client.evaluate(f"open({agent.config_file!r}).read()") == "PermissionError"
    assert client.evaluate("os.listdir('/proc/1/root')") == "PermissionError"
    assert client.evaluate("os.kill(1, 9)") == "PermissionError"


@pytest.mark.parametrize("ip", FAMILIES)
def test_connection_reaches_the_loopback_of_the_host(client: EvaluatingClient, ip: str) -> None:
    with socket.create_server((ip, 0), family=FAMILIES[ip]) as listener:
        listener.settimeout(TIMEOUT_S)
        address = listener.getsockname()[:2]
        assert client.execute(f"outbound = socket.create_connection({address})") is None
        assert client.evaluate("outbound.getpeername()[:2]") == address
        with listener.accept()[0] as peer, ThreadPoolExecutor() as executor:
            upload = executor.submit(peer.makefile("rb").read)
            client.execute("outbound.sendall(bytes(range(256)) * 40000); outbound.shutdown(1)")
            assert upload.result() == bytes(range(256)) * 40000
            peer.sendall(b"answer")
            peer.shutdown(socket.SHUT_WR)
    assert client.evaluate("outbound.makefile().read(), outbound.close()") == ("answer", None)


@pytest.mark.parametrize("ip", FAMILIES)
def test_refusal_and_reset_reach_the_server(client: EvaluatingClient, ip: str) -> None:
    result = client.execute(f"socket.create_connection({(ip, reserve_machine_port())})")
    assert result == "ConnectionRefusedError"
    with socket.create_server((ip, 0), family=FAMILIES[ip]) as listener:
        client.execute(f"outbound = socket.create_connection({listener.getsockname()[:2]})")
        with listener.accept()[0] as peer:
            peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    assert client.evaluate("outbound.recv(1)") == "ConnectionResetError"


def test_own_listener_precedes_that_of_the_host(client: EvaluatingClient) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = listener.getsockname()
        client.execute(f"own = socket.create_server({address}); own.settimeout({TIMEOUT_S})")
        client.execute(f"socket.create_connection({address}).sendall(b'internal')")
        assert client.evaluate("own.accept()[0].recv(99)") == b"internal"


@pytest.mark.parametrize("ip", FAMILIES)
def test_datagrams_and_their_errors_are_relayed(client: EvaluatingClient, ip: str) -> None:
    client.execute(f"udp = socket.socket({FAMILIES[ip]:d}, socket.SOCK_DGRAM); udp.settimeout(60)")
    with socket.socket(FAMILIES[ip], socket.SOCK_DGRAM) as peer:
        peer.settimeout(TIMEOUT_S)
        peer.bind((ip, 0))
        client.execute(f"udp.connect({peer.getsockname()}); udp.send(bytes(9000))")
        request, sender = peer.recvfrom(65536)
        peer.sendto(b"%d" % len(request), sender)
        assert client.evaluate("udp.recv(99)") == b"9000"
    assert client.evaluate("udp.send(b'late'), udp.recv(99)") == "ConnectionRefusedError"


def test_chosen_source_address_is_kept(client: EvaluatingClient) -> None:
    source = "127.0.0.77", reserve_machine_port()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client.execute(f"socket.create_connection({listener.getsockname()}, 60, {source}).close()")
        peer, (source_ip, _) = listener.accept()
        peer.close()
        assert source_ip == source[0]
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.settimeout(TIMEOUT_S)
        receiver.bind(("127.0.0.1", 0))
        client.execute(f"udp = socket.socket(type=socket.SOCK_DGRAM); udp.bind({source})")
        client.execute(f"udp.sendto(b'bound', {receiver.getsockname()})")
        data, (source_ip, _) = receiver.recvfrom(99)
        assert (data, source_ip) == (b"bound", source[0])


def test_server_connects_before_it_listens(cluster: Cluster) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        startup = f"socket.create_connection({listener.getsockname()}).sendall(b'starting')"
        create_tcp_service(cluster, "early", build_evaluating_command(startup=startup))
        with listener.accept()[0] as peer:
            assert peer.recv(99) == b"starting"


def test_exposed_port_is_reachable_on_the_host(cluster: Cluster) -> None:
    address = "127.0.0.1", reserve_machine_port()
    command = build_evaluating_command(
        "--expose={}:{}".format(*address), startup=f"metrics = socket.create_server({address})"
    )
    with (
        EvaluatingClient(create_tcp_service(cluster, "exposed", command)) as client,
        connect_when_listening(address) as scraper,
    ):
        client.execute("metrics.accept()[0].sendall(b'up 1')")
        assert scraper.makefile().read() == "up 1"


@pytest.mark.parametrize(
    ("name", "listen_ip", "startup"),
    [("ipv6-only", "::", ""), ("not-dumpable", "127.0.0.1", "ctypes.CDLL(None).prctl(4, 0)")],
)
def test_unusual_server_gets_its_clients(
    cluster: Cluster, name: str, listen_ip: str, startup: str
) -> None:
    command = build_evaluating_command(listen_ip=listen_ip, startup=startup)
    with EvaluatingClient(create_tcp_service(cluster, name, command)) as client:
        assert client.evaluate("1 + 1") == 2


@pytest.mark.parametrize(
    ("listen_ip", "startup", "expected"),
    [("::", "", "did not listen"), ("0.0.0.0", "ctypes.CDLL(None).prctl(4, 0)", "not dumpable")],
)
def test_unusual_server_without_namespaces_fails_its_start_with_the_cause(
    cluster: Cluster, listen_ip: str, startup: str, expected: str
) -> None:
    timeout = ["--start-timeout-ms=2000"] * (not startup)
    command = build_evaluating_command(
        *timeout, listen_ip=listen_ip, startup=startup, has_namespaces=False
    )
    port = cluster.allocate_port()
    name, listen = f"failing-{port}", f"--listen=tcp://0.0.0.0:{port}"
    result = cluster.run_command("service", "create", name, listen, "--", *command, check=False)
    assert (result.returncode, expected in result.stderr) == (1, True), result.stderr


def test_killed_sidecar_leaves_no_process(cluster: Cluster) -> None:
    startup = "os.fork() or (os.setsid(), os.execvp('sleep', ['sleep', '600']))"
    create_tcp_service(cluster, "killed", build_evaluating_command(startup=startup))
    sidecar_pid = cluster.get_holder("killed")["pid"]
    pids = list_descendants(sidecar_pid)
    assert len(pids) == 3
    os.kill(sidecar_pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_process_running, pids)), "the descendants to exit")
    cluster.run_command("service", "delete", "killed")


def test_dns_query_is_answered_after_moves(cluster: Cluster) -> None:
    query = b"id" + struct.pack("!5H", 0x100, 1, 0, 0, 0) + b"\4test\0\0\1\0\1"
    answer = b"id\x81\x83" + query[4:]
    address = create_tcp_service(cluster, "resolving", build_evaluating_command())
    with socket.socket(type=socket.SOCK_DGRAM) as resolver, EvaluatingClient(address) as client:
        resolver.settimeout(TIMEOUT_S)
        resolver.bind(("127.0.0.1", 0))
        client.execute("udp = socket.socket(type=socket.SOCK_DGRAM)")
        client.execute(f"udp.connect({resolver.getsockname()}); udp.send({query!r})")
        assert resolver.recv(512) == query
        for _ in range(2):
            cluster.run_command("move", "resolving")
            repeated_query, sender = resolver.recvfrom(512)
            assert repeated_query == query
        resolver.sendto(answer, sender)
        assert client.evaluate("udp.recv(512)") == answer
        # The open socket is no UDP session, which would refuse the move.
        cluster.run_command("move", "resolving")
    cluster.run_command("service", "delete", "resolving")
