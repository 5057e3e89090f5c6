"""Unmodified servers behind `splice sidecar --forward`."""

import itertools
import os
import shlex
import shutil
import signal
import socket
import struct
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect

from cluster import SPLICE_BINARY, Cluster, run_splice, wait_until
from forwarded_server import NO_NAMESPACES, find_server_pid
from named_http_client import read_response
from payload import generate_payload
from quic_client import QuicClient
from sidecar_commands import build_node_command, wrap_in_sidecar

READDRESS_COUNT = 20
TIMEOUT_S = 60

# Reads to the end of input, and then acts on its last byte.
SCRIPTED_SERVER = """
import os, signal, socket, struct
listener = socket.create_server(("127.0.0.1", int(os.environ["PORT"])))
while True:
    with listener.accept()[0] as client:
        data = client.makefile("rb").read()
        if data.endswith(b"R"):
            client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        elif data.endswith(b"Q"):
            listener.close()
            client.sendall(os.environ["PORT"].encode())
            break
        else:
            client.sendall(data)
signal.pause()
"""
# Reads nothing until the file of its argument exists, and then stores the whole input there.
DELAYED_SERVER = """
import os, pathlib, signal, socket, sys, time
listener = socket.create_server(("127.0.0.1", int(os.environ["PORT"])))
output_file = pathlib.Path(sys.argv[1])
while not output_file.exists():
    time.sleep(0.02)
output_file.write_bytes(listener.accept()[0].makefile("rb").read())
signal.pause()
"""
# Starts like `DELAYED_SERVER`, and answers each 4 KiB with as many bytes as its second argument.
ANSWERING_SERVER = """
import contextlib, os, pathlib, signal, socket, sys, time
listener = socket.create_server(("127.0.0.1", int(os.environ["PORT"])))
output_file, upload = pathlib.Path(sys.argv[1]), bytearray()
while not output_file.exists():
    time.sleep(0.02)
client = listener.accept()[0]
with contextlib.suppress(OSError):
    while record := client.recv(4096):
        upload += record
        time.sleep(0.002)
        with contextlib.suppress(OSError):
            client.sendall(bytes(int(sys.argv[2])))
output_file.write_bytes(upload)
signal.pause()
"""
# Closes with unread input, which makes the kernel send a reset after the response.
REFUSING_SERVER = """
import os, socket, time
listener = socket.create_server(("127.0.0.1", int(os.environ["PORT"])))
while True:
    with listener.accept()[0] as client:
        client.recv(1)
        time.sleep(0.1)
        client.sendall(b"HTTP/1.1 401 No\\r\\nContent-Length: 50000\\r\\n\\r\\n" + bytes(50000))
"""
# Answers at once with the header argv[1]. Closes at SIGUSR1, with a reset if argv[2] is 1.
FAILING_SERVER = """
import os, signal, socket, struct, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
listener = socket.create_server(("127.0.0.1", int(os.environ["PORT"])))
while True:
    with listener.accept()[0] as client:
        if client.recv(4096):
            head = f"HTTP/1.1 200 OK\\r\\n{sys.argv[1]}\\r\\n\\r\\n"
            client.sendall(head.encode())
            signal.sigwait([signal.SIGUSR1])
            linger = struct.pack("ii", int(sys.argv[2]), 0)
            client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
"""
# Sends one event. A request for /count gets the number of responses that have closed.
EVENT_SERVER = """
let count = 0;
require("http").createServer((request, response) => {
  if (request.url == "/count") return response.end(`${count}`);
  response.on("close", () => count++);
  response.writeHead(200, { "content-type": "text/event-stream; charset=utf-8" });
  response.write("data: first\\n\\n");
}).listen(process.env.PORT);
"""


def create_forwarded_service(
    cluster: Cluster,
    name: str,
    scheme: str,
    command: list[str],
    *options: str,
    has_namespaces: bool = True,
) -> tuple[str, int]:
    command = wrap_in_sidecar(command, "--forward=localhost:0", *options)
    if not has_namespaces:
        command = ["env", NO_NAMESPACES, *command]
    return cluster.gateways[0].public_ip, cluster.create_service(name, scheme, command=command)[
        scheme
    ]


def create_scripted_server(cluster: Cluster, name: str, *options: str) -> tuple[str, int]:
    return create_forwarded_service(
        cluster, name, "tcp", [sys.executable, "-c", SCRIPTED_SERVER], *options
    )


def readdress_repeatedly(cluster: Cluster, name: str) -> None:
    for _ in range(READDRESS_COUNT):
        cluster.run_command("readdress", name)


def exchange_bytes(client: socket.socket, request: bytes) -> bytes:
    """Send `request`, half-close, read to the end, and close `client`."""
    with client:
        client.sendall(request)
        client.shutdown(socket.SHUT_WR)
        return client.makefile("rb").read()


def test_node_ws_keeps_its_compressed_connection(cluster: Cluster) -> None:
    command = build_node_command("examples/unmodified-ws.js")
    ip, port = create_forwarded_service(cluster, "node-ws", "ws", command)
    with connect(f"ws://{ip}:{port}", proxy=None) as client, ThreadPoolExecutor() as executor:
        assert client.protocol.extensions, "the server's own upgrade must reach the client"
        readdresses = executor.submit(readdress_repeatedly, cluster, "node-ws")
        for count, _ in enumerate(itertools.chain(iter(readdresses.done, True), range(1)), 1):
            message = f"message {count}" * 200
            client.send(message)
            assert client.recv(TIMEOUT_S) == f"{count} {message}"
        readdresses.result()
    assert client.close_code == 1000


@pytest.mark.skipif(not shutil.which("redis-server"), reason="needs redis-server")
def test_redis_without_namespaces_is_readdressed_and_moves_only_by_force(cluster: Cluster) -> None:
    command = ["redis-server", "--bind", "127.0.0.1", "--port", "{port}", "--save", ""]
    address = create_forwarded_service(cluster, "redis", "tcp", command, has_namespaces=False)
    with socket.create_connection(address, TIMEOUT_S) as client, ThreadPoolExecutor() as executor:
        replies, counts = client.makefile("rb"), itertools.count(1)

        def check_increments() -> None:
            client.sendall(b"INCR count\r\n" * 50)
            for count in itertools.islice(counts, 50):
                assert replies.readline() == b":%d\r\n" % count

        readdresses = executor.submit(readdress_repeatedly, cluster, "redis")
        while not readdresses.done():
            check_increments()
        readdresses.result()

        refusal = cluster.run_command("move", "redis", check=False)
        assert refusal.returncode != 0
        assert "unmodified server" in refusal.stderr
        moves = cluster.run_json("moves", "list", "--service=redis")
        assert {move["mode"] for move in moves} == {"readdress"}, "a second server was started"
        check_increments()

        result = cluster.run_command("move", "redis", "--force")
        assert "state is lost" in result.stdout
        with pytest.raises(ConnectionResetError):
            replies.readline()
    assert (
        exchange_bytes(socket.create_connection(address, TIMEOUT_S), b"INCR count\r\n") == b":1\r\n"
    )


def test_proxy_header_half_close_and_reset_are_relayed(cluster: Cluster) -> None:
    address = create_scripted_server(cluster, "proxy-header", "--proxy-protocol")
    client = socket.create_connection(address, TIMEOUT_S)
    (client_ip, client_port), (public_ip, public_port) = client.getsockname(), address
    header = b"\r\n\r\n\0\r\nQUIT\n\x21\x11\x00\x0c" + struct.pack(
        "!4s4sHH",
        socket.inet_aton(client_ip),
        socket.inet_aton(public_ip),
        client_port,
        public_port,
    )
    request = bytes(range(251)) * 40_000
    assert exchange_bytes(client, request) == header + request
    with pytest.raises(ConnectionResetError):
        exchange_bytes(socket.create_connection(address, TIMEOUT_S), b"R")


def test_quic_upload_outlives_the_close_of_its_connection(cluster: Cluster, tmp_path: Path) -> None:
    output_file, payload = tmp_path / "upload", generate_payload(300_000)
    command = [sys.executable, "-c", DELAYED_SERVER, str(output_file)]
    client = QuicClient(cluster, create_forwarded_service(cluster, "delayed", "quic", command))
    stream_id = client.open_stream()
    client.quic.send_stream_data(stream_id, payload, end_stream=True)
    sender = client.quic._streams[stream_id].sender
    client.run_until(lambda: sender.is_finished)
    client.close()
    # The close reaches the sidecar meanwhile.
    cluster.run_command("readdress", "delayed")
    output_file.touch()
    wait_until(lambda: output_file.read_bytes() == payload, "the whole upload")


@pytest.mark.parametrize("reply_bytes", [4, 200_000])
def test_discarded_replies_do_not_truncate_an_upload(
    cluster: Cluster, tmp_path: Path, reply_bytes: int
) -> None:
    output_file, payload, name = (
        tmp_path / "upload",
        generate_payload(300_000),
        f"reply-{reply_bytes}",
    )
    command = [sys.executable, "-c", ANSWERING_SERVER, str(output_file), str(reply_bytes)]
    client = QuicClient(cluster, create_forwarded_service(cluster, name, "quic", command))
    stream_id = client.open_stream()
    client.quic.send_stream_data(stream_id, payload, end_stream=True)
    sender = client.quic._streams[stream_id].sender
    client.run_until(lambda: sender.is_finished)
    client.close()
    # The close reaches the sidecar meanwhile.
    cluster.run_command("readdress", name)
    output_file.touch()
    wait_until(lambda: output_file.read_bytes() == payload, "the whole upload")


def test_idle_quic_connection_ends_cleanly_at_the_exit_of_its_server(cluster: Cluster) -> None:
    """The sidecar would otherwise wait for it until its timeout, and then fail it."""
    server = SCRIPTED_SERVER.replace("signal.pause()", "")
    command = [sys.executable, "-c", server]
    client = QuicClient(cluster, create_forwarded_service(cluster, "exiting", "quic", command))
    stream_id = client.open_stream()
    client.quic.send_stream_data(stream_id, b"Q", end_stream=True)
    client.run_until(lambda: client.close_event is not None)
    assert client.close_event
    assert client.close_event.error_code == 0, client.close_event
    assert client.streams[stream_id].is_finished


def test_no_byte_reaches_the_next_owner_of_the_port(cluster: Cluster) -> None:
    command = [sys.executable, "-c", SCRIPTED_SERVER]
    address = create_forwarded_service(cluster, "port-reuse", "tcp", command, has_namespaces=False)
    port = int(exchange_bytes(socket.create_connection(address, TIMEOUT_S), b"Q"))
    with (
        socket.create_server(("127.0.0.1", port)) as next_owner,
        socket.create_connection(address, TIMEOUT_S) as client,
    ):
        with pytest.raises(OSError, match=r"reset|Broken pipe|not connected"):
            exchange_bytes(client, b"private")
        next_owner.settimeout(TIMEOUT_S)
        with next_owner.accept()[0] as relayed, pytest.raises(ConnectionResetError):
            relayed.recv(1)


def test_host_listener_on_the_port_gets_no_connection(cluster: Cluster) -> None:
    address = create_scripted_server(cluster, "own-network")
    port = int(exchange_bytes(socket.create_connection(address, TIMEOUT_S), b"Q"))
    with socket.create_server(("127.0.0.1", port)) as other:
        with pytest.raises(OSError, match=r"reset|Broken pipe|not connected"):
            exchange_bytes(socket.create_connection(address, TIMEOUT_S), b"private")
        other.setblocking(False)
        with pytest.raises(BlockingIOError):
            other.accept()


def test_port_of_another_process_fails_the_start() -> None:
    with socket.create_server(("127.0.0.1", 0)) as other:
        forward = f"--forward=127.0.0.1:{other.getsockname()[1]}"
        result = run_splice(
            *("sidecar", forward, "--", "sleep", "60"),
            check=False,
            environment={"SPLICE_NAMESPACES": "off"},
        )
    assert "outside the service" in result.stderr


@pytest.mark.parametrize("has_shell", [True, False])
@pytest.mark.parametrize("has_port_range", [True, False])
def test_template_leaves_the_port_placeholder_to_the_sidecar(
    cluster: Cluster, has_port_range: bool, has_shell: bool
) -> None:
    port = cluster.allocate_port()
    name, options = f"forwarded{port}", [f"--listen=ws://0.0.0.0:{port}/{{name}}"]
    if has_port_range:
        options = ["--listen=ws://0.0.0.0:{port}", f"--ports={port}-{port}"]
    server = [sys.executable, "-m", "http.server", "--bind=127.0.0.1", "{port}"]
    command = [SPLICE_BINARY, "sidecar", "--forward", "127.0.0.1:0", "--", *server]
    if has_shell:
        command = ["sh", "-c", "exec " + shlex.join(map(str, command))]
    cluster.run_command("template", "set", name, *options, "--", *command)
    service = cluster.run_json("service", "create", f"{name}-1", f"--template={name}")
    assert service["command"][-1] == command[-1]
    assert service["holder"] is not None


def test_response_precedes_the_reset_of_a_refused_upload(cluster: Cluster) -> None:
    command = [sys.executable, "-c", REFUSING_SERVER]
    address = create_forwarded_service(cluster, "refusing", "ws", command)
    with socket.create_connection(address, TIMEOUT_S) as client, client.makefile("rb") as reader:
        client.sendall(b"POST / HTTP/1.1\r\nContent-Length: 20000000\r\n\r\n" + bytes(20_000_000))
        assert read_response(reader) == (401, "\0" * 50_000)


def test_lost_upload_is_reset_after_an_early_success_status(cluster: Cluster) -> None:
    command = [sys.executable, "-c", FAILING_SERVER, "Content-Length: 0", "1"]
    address = create_forwarded_service(cluster, "ingest", "ws", command)
    with socket.create_connection(address, TIMEOUT_S) as client:
        client.sendall(b"PUT / HTTP/1.1\r\nContent-Length: 1000\r\n\r\n")
        assert client.recv(4096)
        os.kill(find_server_pid(cluster, "ingest"), signal.SIGUSR1)
        with pytest.raises(ConnectionResetError):
            client.recv(1)


def test_truncated_response_is_reset_after_a_chunk_probe(cluster: Cluster) -> None:
    command = [sys.executable, "-c", FAILING_SERVER, "Transfer-Encoding: chunked", "0"]
    address = create_forwarded_service(cluster, "truncating", "ws", command)
    with socket.create_connection(address, TIMEOUT_S) as client:
        client.sendall(b"GET / HTTP/1.1\r\n\r\n")
        assert client.recv(4096)
        client.shutdown(socket.SHUT_WR)
        assert client.recv(1) == b"0"
        os.kill(find_server_pid(cluster, "truncating"), signal.SIGUSR1)
        with pytest.raises(ConnectionResetError):
            client.recv(1)


def test_server_learns_that_a_client_left_an_event_stream_without_chunks(cluster: Cluster) -> None:
    address = create_forwarded_service(cluster, "events", "ws", ["node", "--eval", EVENT_SERVER])

    def count_closes() -> int:
        client = socket.create_connection(address, TIMEOUT_S)
        return int(exchange_bytes(client, b"GET /count HTTP/1.0\r\n\r\n").split()[-1])

    waiting, leaving = (socket.create_connection(address, TIMEOUT_S) for _ in range(2))
    with waiting, waiting.makefile("rb") as reader:
        waiting.sendall(b"GET / HTTP/1.0\r\n\r\n")
        assert b"data: first\n" in reader
        waiting.shutdown(socket.SHUT_WR)
        with leaving, leaving.makefile("rb") as other_reader:
            leaving.sendall(b"GET / HTTP/1.0\r\n\r\n")
            assert b"\n" in other_reader
        wait_until(count_closes, "the close")
        assert reader.read(3) == b"\n:\n"
        assert count_closes() == 1


def test_paced_drain_closes_a_forwarded_websocket_with_status_1012(cluster: Cluster) -> None:
    command, gateway = build_node_command("examples/unmodified-ws.js"), cluster.gateways[0]
    ip, port = create_forwarded_service(cluster, "drained-ws", "ws", command)
    with connect(f"ws://{ip}:{port}", proxy=None, compression=None) as client:
        for length in (1, 1000, 100_000):
            client.send("x" * length)
            assert len(client.recv(TIMEOUT_S)) == length + 2
        try:
            cluster.run_command("gateway", "drain", gateway.name, "--close-over=1")
            with pytest.raises(ConnectionClosed):
                client.recv(TIMEOUT_S)
        finally:
            cluster.run_command("gateway", "uncordon", gateway.name)
            wait_until(gateway.is_ready, "the end of the drain")
    assert client.close_code == 1012
