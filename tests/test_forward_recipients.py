"""An unmodified server's own traffic reaches only its recipient, and only its peers reach it."""

import socket
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from forwarded_server import (
    TIMEOUT_S,
    EvaluatingClient,
    build_evaluating_command,
    connect_when_listening,
)
from lab import Lab, run_lab
from outbound_support import Destination, create_server, move_service

OPEN_UDP_SOCKET = (
    "udp = socket.socket(type=socket.SOCK_DGRAM); udp.settimeout(60); udp.bind(('0.0.0.0', 7777))"
)
DAEMONIZE = "if os.fork(): time.sleep(9999)\nif os.fork(): os._exit(0)\nos.setsid()"
EXIT_MAIN_THREAD = """
def accept_clients():
    while open("/proc/self/stat").read().split()[2] != "Z":
        time.sleep(0.01)
    listener = socket.create_server((sys.argv[1], int(os.environ["PORT"])))
    while True:
        threading.Thread(target=serve_client, args=[listener.accept()[0]]).start()
threading.Thread(target=accept_clients).start()
ctypes.CDLL(None).pthread_exit(0)
"""


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    directory = tmp_path_factory.mktemp("lab") / "lab"
    with run_lab(directory, "--control-nodes=1", "--gateways=1", "--hosts=2") as running_lab:
        yield running_lab


def open_client(lab: Lab, name: str, command: list[str], host: str = "host-1") -> EvaluatingClient:
    address = create_server(lab, name, command, f"--host={host}")
    with lab.enter_namespace("clients-1"):
        return EvaluatingClient(address)


def open_udp_peer(lab: Lab, node_name: str) -> socket.socket:
    with lab.enter_namespace(node_name):
        peer = socket.socket(type=socket.SOCK_DGRAM)
    peer.settimeout(TIMEOUT_S)
    peer.bind((lab.get_node(node_name).ip, 0))
    return peer


@pytest.mark.parametrize("node_name", ["host-1", "control-1"])
def test_destination_on_the_port_of_the_server_gets_the_connection(
    lab: Lab, node_name: str
) -> None:
    with lab.enter_namespace("host-1"):
        subprocess.run(["sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_nonlocal_bind"], check=True)
    try:
        with lab.enter_namespace(node_name):
            destination = Destination(lab.get_node(node_name).ip)
        startup = f"own = socket.create_server(('0.0.0.0', {destination.address[1]}))"
        command = build_evaluating_command(startup=startup)
        with destination, open_client(lab, f"caller-{node_name}", command) as client:
            destination.exchange_bytes(client, destination.open_connection(client))
    finally:
        with lab.enter_namespace("host-1"):
            subprocess.run(["sh", "-c", "echo 0 > /proc/sys/net/ipv4/ip_nonlocal_bind"], check=True)


def test_only_a_peer_reaches_a_udp_socket_and_not_at_its_private_port(lab: Lab) -> None:
    with (
        open_client(lab, "private", build_evaluating_command(startup=OPEN_UDP_SOCKET)) as client,
        open_udp_peer(lab, "control-1") as peer,
        open_udp_peer(lab, "gateway-1") as other_host,
    ):
        client.execute(f"udp.sendto(b'request', {peer.getsockname()})")
        address = peer.recvfrom(99)[1]
        other_host.sendto(b"unsolicited", address)
        peer.sendto(b"for the port's previous service", (address[0], 7777))
        peer.sendto(b"answer", address)
        assert client.evaluate("udp.recv(99)") == b"answer"


def test_move_waits_for_the_first_answer_to_a_datagram(lab: Lab) -> None:
    with (
        open_client(lab, "asking", build_evaluating_command(startup=OPEN_UDP_SOCKET)) as client,
        open_udp_peer(lab, "control-1") as peer,
        ThreadPoolExecutor() as executor,
    ):
        ask = f"udp.sendto(b'request', {peer.getsockname()}), udp.recv(99), udp.close()"
        result = executor.submit(client.evaluate, ask)
        address = peer.recvfrom(99)[1]
        move = executor.submit(lab.run_command, "move", "asking")
        # The peer is slower than a move that does not wait.
        with pytest.raises(TimeoutError):
            move.result(1.5)
        peer.sendto(b"answer", address)
        assert result.result(TIMEOUT_S)[1] == b"answer"
        move.result(TIMEOUT_S)


def test_requests_from_new_udp_sockets_are_all_answered_during_moves(lab: Lab) -> None:
    with (
        open_client(lab, "polling", build_evaluating_command()) as client,
        open_udp_peer(lab, "control-1") as peer,
        ThreadPoolExecutor() as executor,
    ):
        client.execute(
            "count, is_running = 0, True\n"
            "def send_requests():\n"
            "    global count\n"
            "    while is_running:\n"
            "        with socket.socket(type=socket.SOCK_DGRAM) as udp:\n"
            f"            udp.sendto(b'%d' % count, {peer.getsockname()}); udp.recv(99)\n"
            "        count += 1; time.sleep(0.005)\n"
            "thread = threading.Thread(target=send_requests); thread.start()"
        )
        moves = executor.submit(lambda: [lab.run_command("move", "polling") for _ in range(3)])
        request_count, last_count = 0, None
        while last_count is None or request_count < last_count:
            request, address = peer.recvfrom(99)
            assert int(request) == request_count
            peer.sendto(request, address)
            request_count += 1
            if last_count is None and moves.done():
                last_count = request_count + 3
        moves.result()
    lab.run_command("service", "delete", "polling")


def test_exposed_port_moves_despite_a_client_but_not_onto_another_program(lab: Lab) -> None:
    startup = "metrics = socket.create_server(('0.0.0.0', 9100))"
    command = build_evaluating_command("--expose=0.0.0.0:9100", startup=startup)
    with open_client(lab, "exposed", command) as client:
        with lab.enter_namespace("host-2"):
            other_program = socket.create_server(("0.0.0.0", 9100))
        with other_program:
            result = lab.run_command("move", "exposed", "--to=host-2", check=False)
        assert "has the --expose address" in result.stderr
        with lab.enter_namespace("control-1"):
            scraper = connect_when_listening((lab.get_node("host-1").ip, 9100))
        with scraper:
            client.execute("scraped = metrics.accept()")
            move_service(lab, "exposed", "--to=host-2")
            with pytest.raises(ConnectionResetError):
                scraper.recv(1)


@pytest.mark.parametrize(
    ("listen_ip", "startup", "expected_ip"),
    [
        ("127.0.0.1", "", "192.0.0.2"),
        ("127.0.0.9", "ctypes.CDLL(None).prctl(4, 0)", "192.0.0.2"),
        ("::1", "", "fd73:706c:6963::2"),
        pytest.param("127.0.0.1", DAEMONIZE, "192.0.0.2", id="daemon"),
        pytest.param("127.0.0.1", EXIT_MAIN_THREAD, "192.0.0.2", id="exited-main-thread"),
    ],
)
def test_remote_client_of_a_listener_on_loopback_is_not_on_loopback(
    lab: Lab, listen_ip: str, startup: str, expected_ip: str
) -> None:
    name = f"loopback-{lab.allocate_port()}"
    command = build_evaluating_command(listen_ip=listen_ip, startup=startup)
    with open_client(lab, name, command) as first:
        assert first.evaluate("client.getsockname()[0]") == expected_ip
        if not startup:
            move_service(lab, name)
        with lab.enter_namespace("clients-1"), EvaluatingClient(first.socket.getpeername()) as it:
            for client in first, it:
                assert client.evaluate("client.getsockname()[0]") == expected_ip


def test_namespace_neither_drops_handshakes_nor_exhausts_its_ports(lab: Lab) -> None:
    startup = "import pathlib; settings = pathlib.Path('/proc/sys/net/ipv4')"
    with open_client(lab, "settings", build_evaluating_command(startup=startup)) as client:
        for name, expected in [("tcp_syncookies", 0), ("tcp_tw_reuse", 1)]:
            assert client.evaluate(f"int((settings / {name!r}).read_text())") == expected
