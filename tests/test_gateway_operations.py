"""The gateway's limits, certificate reload, drain and shutdown."""

import contextlib
import os
import re
import signal
import socket
import ssl
import subprocess
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import (
    LEDGER_COMMAND,
    Cluster,
    is_process_running,
    read_process_state,
    reserve_machine_port,
    run_splice,
    wait_until,
)
from quic_client import LedgerStream, QuicClient
from scripted_client import (
    ScriptedEndpoint,
    check_echo,
    read_to_end,
    read_until_reset,
    run_endpoint,
)
from scripted_service import generate_seeded_payload


def open_sockets(endpoint: ScriptedEndpoint, scheme: str, count: int) -> list[socket.socket]:
    """Connect `count` times. The gateway may reset a connection before `connect` returns."""
    sockets = []
    for _ in range(count):
        with contextlib.suppress(ConnectionResetError):
            sockets.append(endpoint.open_socket(scheme))
    return sockets


@pytest.mark.exclusive
def test_descriptor_exhaustion_leaves_clients_and_moves_alone(tmp_path: Path) -> None:
    with run_endpoint(tmp_path, "limits.close_logs_per_s=5") as endpoint:
        gateway = endpoint.gateway
        gateway.kill()
        gateway.command = ["prlimit", "--nofile=256", *gateway.command]
        endpoint.cluster.restart_node(gateway)
        wait_until(gateway.is_ready, "the gateway")
        established = [endpoint.connect("echo", scheme) for scheme in ("tcp", "tls") * 5]
        check_echo(*established)

        excess = open_sockets(endpoint, "tcp", 900)
        wait_until(lambda: endpoint.count_closes("descriptor_limit") > 900 - 256, "refusals")
        endpoint.move_service()
        check_echo(*established)
        busy_metric = "worker_busy_seconds_total"
        initial_busy_s = endpoint.read_metric(busy_metric)
        time.sleep(1.1)
        assert endpoint.read_metric(busy_metric) - initial_busy_s < 0.5, "the accept loop spins"
        assert len(Path(gateway.log_file).read_text().splitlines()) < 100

        excess.clear()
        wait_until(lambda: endpoint.read_metric("connections") == 10, "the excess to close")
        check_echo(endpoint.connect("echo"), *established)


def test_slow_and_malformed_handshakes_are_bounded(tmp_path: Path) -> None:
    settings = ("limits.max_handshakes=64", "timeouts.handshake_ms=1500")
    with run_endpoint(tmp_path, *settings) as endpoint:
        established = endpoint.connect("echo", "tls")
        oversized_hello = b"\x16\x03\x01\x40\x00\x01\x00\xff\x00" + bytes(17_000)
        for payload in (b"GET / HTTP/1.1\r\n\r\n", oversized_hello):
            with endpoint.open_socket("tls") as client:
                client.sendall(payload)
                assert read_until_reset(client) == b""
        silent = open_sockets(endpoint, "tls", 500)
        check_echo(endpoint.connect("echo", "tls"), established)
        assert endpoint.read_metric("handshakes") <= 64
        wait_until(lambda: endpoint.count_closes("handshake_limit"), "a refused handshake")
        assert all(read_until_reset(client) == b"" for client in silent)
        assert endpoint.count_closes("handshake_timeout") > 0
        assert endpoint.count_closes("handshake_failed") == 2
        check_echo(established)


def create_certificate(directory: Path) -> bytes:
    """Write a self-signed pair into `directory`, and return the certificate as DER."""
    directory.mkdir()
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test"
    command += " -addext subjectAltName=DNS:localhost -keyout key.pem -out certificate.pem"
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
    for file in directory.iterdir():
        os.utime(file, (0, 0))
    return ssl.PEM_cert_to_DER_cert((directory / "certificate.pem").read_text())


def test_symlink_swap_reloads_certificates_and_keeps_out_a_bad_pair(tmp_path: Path) -> None:
    certificates = {name: create_certificate(tmp_path / name) for name in ("old", "new", "bad")}
    (tmp_path / "bad/key.pem").write_bytes((tmp_path / "old/key.pem").read_bytes())
    for file in (tmp_path / "new").iterdir():
        file.write_text(file.read_text(), encoding="utf-8-sig", newline="\r\n")
        os.utime(file, (0, 0))
    link = tmp_path / "current"

    def swap_link(name: str) -> None:
        (tmp_path / "next").symlink_to(name)
        (tmp_path / "next").rename(link)

    def fetch_certificate() -> bytes | None:
        with endpoint.connect("echo", "tls") as client:
            check_echo(client, established)
            assert isinstance(client, ssl.SSLSocket)
            return client.getpeercert(binary_form=True)

    swap_link("old")
    pair = f"certificate_file='{link}/certificate.pem', key_file='{link}/key.pem'"
    with run_endpoint(tmp_path, f"certificates=[{{{pair}}}]") as endpoint:
        endpoint.tls_context.check_hostname = False
        endpoint.tls_context.verify_mode = ssl.CERT_NONE
        established = endpoint.connect("echo", "tls")
        assert fetch_certificate() == certificates["old"]
        cluster = endpoint.cluster
        address = endpoint.gateway.public_ip, cluster.create_service("ledger", "quic")["quic"]
        old_stream = LedgerStream(QuicClient(cluster, address, verify_mode=ssl.CERT_NONE))
        swap_link("new")
        wait_until(lambda: fetch_certificate() == certificates["new"], "the new certificate")
        swap_link("bad")
        wait_until(lambda: endpoint.read_metric("invalid_public_certificates"), "the report")
        assert fetch_certificate() == certificates["new"]
        new_stream = LedgerStream(QuicClient(cluster, address, verify_mode=ssl.CERT_NONE))
        for name, stream in [("old", old_stream), ("new", new_stream)]:
            stream.exchange_requests()
            assert stream.client.get_certificate() == certificates[name]
        log_path = Path(endpoint.gateway.log_file)
        wait_until(lambda: "keeping the last valid" in log_path.read_text(), "the log line")
        result = run_splice(*endpoint.gateway.command[1:], "--check", check=False)
        assert result.returncode != 0
        assert "key.pem" in result.stderr


def test_reload_keeps_out_an_expired_certificate(tmp_path: Path) -> None:
    directory = tmp_path / "pair"
    expected = create_certificate(directory)
    pair = f"certificate_file='{directory}/certificate.pem', key_file='{directory}/key.pem'"
    with run_endpoint(tmp_path, f"certificates=[{{{pair}}}]") as endpoint:
        endpoint.tls_context.check_hostname = False
        endpoint.tls_context.verify_mode = ssl.CERT_NONE
        # Sets the year of both UTCTime fields to 2001. The gateway verifies no signature.
        expired = re.sub(rb"\x17\x0d\d\d(?=\d{10}Z)", b"\x17\x0d01", expected)
        (directory / "certificate.pem").write_text(ssl.DER_cert_to_PEM_cert(expired))
        wait_until(lambda: endpoint.read_metric("invalid_public_certificates"), "the report")
        os.kill(endpoint.gateway.pid, signal.SIGHUP)
        log_path = Path(endpoint.gateway.log_file)
        wait_until(lambda: "reloaded" in log_path.read_text(), "the reload")
        with endpoint.connect("echo", "tls") as client:
            assert isinstance(client, ssl.SSLSocket)
            assert client.getpeercert(binary_form=True) == expected


def is_accepting(endpoint: ScriptedEndpoint) -> bool:
    with contextlib.suppress(ConnectionError), endpoint.open_socket():
        return True
    return False


def test_drain_and_shutdown_refuse_new_clients_and_follow_moves(tmp_path: Path) -> None:
    with run_endpoint(tmp_path, "timeouts.shutdown_ms=60000") as endpoint:
        cluster, gateway = endpoint.cluster, endpoint.gateway
        clients = [endpoint.connect("echo", scheme) for scheme in ("tcp", "tls")]
        check_echo(*clients)
        cluster.run_command("gateway", "drain", gateway.name, "--timeout=1", check=False)
        wait_until(lambda: not is_accepting(endpoint), "the drain")
        cluster.run_command("gateway", "uncordon", gateway.name)
        wait_until(lambda: is_accepting(endpoint), "the end of the drain")

        os.kill(gateway.pid, signal.SIGTERM)
        wait_until(lambda: not is_accepting(endpoint), "the listeners to close")
        assert not gateway.is_ready()
        endpoint.move_service()
        check_echo(*clients)
        clients.clear()
        wait_until(lambda: not is_process_running(gateway.pid), "the exit after the last client")

        cluster.restart_node(gateway)
        wait_until(gateway.is_ready, "the gateway")
        clients = [endpoint.connect("echo", scheme) for scheme in ("tcp", "tls")]
        check_echo(*clients)
        gateway.kill()
        assert [read_until_reset(client) for client in clients] == [b"", b""]


def test_shutdown_waits_for_the_input_of_closed_tcp_and_tls_clients(tmp_path: Path) -> None:
    setting, options = "timeouts.shutdown_ms=60000", ["--freeze-timeout-ms=30000"]
    with (
        run_endpoint(tmp_path, setting, sidecar_options=options) as endpoint,
        ThreadPoolExecutor(1) as executor,
    ):
        gateway = endpoint.gateway
        # A stream's initial credit covers each payload, which a frozen instance does not renew.
        uploads = {endpoint.connect("finish", scheme): os.urandom(50) for scheme in ("tcp", "tls")}
        assert [read_to_end(client) for client in uploads] == [b"", b""]
        with endpoint.connect("stop_in_snapshot") as client:
            service_pid = int(read_to_end(client))
        move = executor.submit(endpoint.move_service)
        wait_until(lambda: read_process_state(service_pid) == "T", "the snapshot")
        try:
            for client, payload in uploads.items():
                client.sendall(payload)
                (client.unwrap() if isinstance(client, ssl.SSLSocket) else client).close()
            wait_until(lambda: endpoint.count_closes("finished") == 3, "the clients to close")
            os.kill(gateway.pid, signal.SIGTERM)
            time.sleep(1)
        finally:
            os.kill(service_pid, signal.SIGCONT)
        move.result()
        wait_until(lambda: not is_process_running(gateway.pid), "the gateway to exit")

        endpoint.cluster.restart_node(gateway)
        wait_until(gateway.is_ready, "the gateway")
        assert set(endpoint.fetch_report()["checksums"]) == set(map(zlib.crc32, uploads.values()))


def test_tail_waits_for_a_paused_reader_until_the_linger_timeout(tmp_path: Path) -> None:
    settings = ("timeouts.keepalive_ms=1000", "timeouts.linger_ms=12000")
    with run_endpoint(tmp_path, *settings) as endpoint:
        paused, stuck = (endpoint.connect("finish 40000", buffer_bytes=4096) for _ in range(2))
        for client in (paused, stuck):
            client.shutdown(socket.SHUT_WR)
        # With this keepalive, the kernel abandons a closed socket after about 3 s.
        time.sleep(4)
        assert read_to_end(paused) == generate_seeded_payload(40_000)
        wait_until(lambda: endpoint.count_closes("linger_timeout") == 1, "the linger timeout")
        assert generate_seeded_payload(40_000).startswith(read_until_reset(stuck))
        assert endpoint.count_closes("finished") == 1


def test_server_name_and_alpn_select_a_tls_service_over_ipv6(cluster: Cluster) -> None:
    port = reserve_machine_port()
    queries = {"by-name": "server_name=a.test", "by-alpn": "server_name=a.test&alpn=game"}
    for name, query in queries.items():
        url = f"--listen=tls://[::1]:{port}?{query}"
        cluster.run_command("service", "create", name, url, "--", *LEDGER_COMMAND)

    def fetch_service_name(server_name: str, alpn: str) -> str:
        context = cluster.create_tls_context()
        context.check_hostname = False
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        context.set_alpn_protocols([alpn])
        connection = socket.create_connection(("::1", port), 30)
        with context.wrap_socket(connection, server_hostname=server_name) as client:
            client.sendall(b"request\n")
            return client.makefile().readline().split()[3]

    assert fetch_service_name("A.test", "h2") == "by-name"
    assert fetch_service_name("a.test", "game") == "by-alpn"
    with pytest.raises((ConnectionResetError, ssl.SSLEOFError)):
        fetch_service_name("b.test", "game")


def test_blocked_log_leaves_clients_and_moves_alone(tmp_path: Path) -> None:
    pipe_path = tmp_path / "log-pipe"
    os.mkfifo(pipe_path)
    with (
        open(os.open(pipe_path, os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0) as pipe,
        run_endpoint(tmp_path, "limits.close_logs_per_s=10000") as endpoint,
    ):
        while pipe.write(b"\n" * 4096):
            pass
        gateway = endpoint.gateway
        gateway.kill()
        gateway.command = ["sh", "-c", 'exec "$@" 2>"$0"', str(pipe_path), *gateway.command]
        endpoint.cluster.restart_node(gateway)
        wait_until(gateway.is_ready, "the gateway")
        client = endpoint.connect("echo")

        def overflow_log_queue() -> bool:
            for refused_client in open_sockets(endpoint, "tls", 100):
                refused_client.close()
            return endpoint.read_metric("dropped_log_lines_total") > 0

        wait_until(overflow_log_queue, "a dropped log line")
        endpoint.move_service()
        check_echo(client)
        wait_until(lambda: b"handshake_failed" in (pipe.read() or b""), "the queued lines")
