"""An unmodified server's own TCP connections, whose fixed legs a gateway holds."""

import contextlib
import hashlib
import json
import os
import signal
import socket
import struct
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from cluster import (
    OLDEST_BINARY,
    SPLICE_BINARY,
    Cluster,
    is_process_running,
    run_dev_cluster,
    wait_until,
)
from forwarded_server import (
    TIMEOUT_S,
    EvaluatingClient,
    build_evaluating_command,
    find_server_pid,
    run_unprivileged_cluster,
)
from gateway_upgrade import create_upgrader
from node_maintenance import restart_node
from outbound_support import Destination, create_server, find_carrier, move_service
from payload import generate_payload

BULK_BYTES = 20_000_000


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    """Its lists are empty, so each service has only its own."""
    with run_unprivileged_cluster("--control-nodes=1") as running_cluster:
        running_cluster.run_command("outbound", "set", "--destinations=none")
        yield running_cluster


@pytest.fixture
def destination() -> Iterator[Destination]:
    with Destination() as created_destination:
        yield created_destination


@contextlib.contextmanager
def open_client(
    cluster: Cluster, name: str, destination: Destination, *options: str, startup: str = ""
) -> Iterator[EvaluatingClient]:
    """Create a service that lists `destination`, and knows its address as `address`."""
    command = build_evaluating_command(startup=f"address = {destination.address}\n{startup}")
    options = options or (f"--outbound={destination.text}",)
    with EvaluatingClient(create_server(cluster, name, command, *options)) as client:
        yield client
    cluster.run_command("service", "delete", name)


def read_refusal(cluster: Cluster, name: str) -> Any:
    return cluster.run_json("service", "get", name)["move_refusal"]


@pytest.mark.parametrize("ip", ["127.0.0.1", "::1"])
def test_connection_of_the_startup_survives_moves(cluster: Cluster, ip: str) -> None:
    name = f"startup-{len(ip)}"
    startup = "outbound = socket.create_connection(address); assert outbound.recv(9) == b'greeting'"
    with Destination(ip) as destination, ThreadPoolExecutor() as executor:

        def greet() -> socket.socket:
            peer = destination.accept()
            peer.sendall(b"greeting")
            return peer

        accepted = executor.submit(greet)
        with open_client(cluster, name, destination, startup=startup) as client:
            names = client.evaluate("outbound.getsockname(), outbound.getpeername()")
            assert names[1][:2] == destination.address
            for _ in range(3):
                move_service(cluster, name)
                destination.exchange_bytes(client, accepted.result())
            cluster.run_command("readdress", name)
            destination.exchange_bytes(client, accepted.result())
            assert client.evaluate("outbound.getsockname(), outbound.getpeername()") == names
            assert read_refusal(cluster, name) is None
            gateway_name = find_carrier(cluster, name).name
            assert f"1 on {gateway_name}" in cluster.run_command("service", "get", name).stdout
        assert accepted.result().recv(9) == b""
        assert not destination.has_pending_connection()


def test_full_queues_move_in_both_directions(cluster: Cluster, destination: Destination) -> None:
    payload = generate_payload(BULK_BYTES)
    with open_client(cluster, "queues", destination) as client, ThreadPoolExecutor() as executor:
        peer = destination.open_connection(client)
        client.execute(
            f"import hashlib; data = os.urandom({BULK_BYTES})\n"
            "def send_data(): outbound.sendall(data); outbound.shutdown(socket.SHUT_WR)\n"
            "upload = threading.Thread(target=send_data); upload.start()"
        )
        download = executor.submit(peer.sendall, payload)
        download.add_done_callback(lambda _: peer.shutdown(socket.SHUT_WR))
        for _ in range(3):
            move_service(cluster, "queues")
        assert client.evaluate("upload.is_alive()"), "the destination has not slowed the writer"
        assert not download.done(), "the program has not slowed the destination"
        client.execute("read = threading.Thread(target=lambda: globals().update("
                       "result=outbound.makefile('rb').read())); read.start()")  # fmt: skip
        upload = executor.submit(lambda: peer.makefile("rb").read())
        move_service(cluster, "queues")
        digest = client.evaluate("hashlib.sha256(data).hexdigest()")
        assert hashlib.sha256(upload.result(TIMEOUT_S)).hexdigest() == digest
        digest = client.evaluate("read.join() or hashlib.sha256(result).hexdigest()")
        assert digest == hashlib.sha256(payload).hexdigest()


def test_half_closes_and_resets_survive_a_move(cluster: Cluster, destination: Destination) -> None:
    linger = "socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0)"
    with open_client(cluster, "ends", destination) as client:
        names = ["finished", "told", "closed", "reset", "resetting"]
        peers = {name: destination.open_connection(client, name) for name in names}
        client.execute("finished.sendall(b'request'); finished.shutdown(socket.SHUT_WR)")
        for name in ["told", "closed", "reset"]:
            peers[name].sendall(b"last")
        peers["told"].shutdown(socket.SHUT_WR)
        peers["closed"].close()
        peers["reset"].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        peers["reset"].close()
        for _ in range(2):
            move_service(cluster, "ends")
        assert peers["finished"].makefile("rb").read() == b"request"
        peers["finished"].sendall(b"answer")
        peers["finished"].close()
        assert client.evaluate("finished.makefile('rb').read()") == b"answer"
        for name in ["told", "closed"]:
            assert client.evaluate(f"{name}.makefile('rb').read()") == b"last"
        client.execute("told.sendall(b'late'); told.close()")
        assert peers["told"].makefile("rb").read() == b"late"
        assert client.evaluate("reset.recv(9)") == b"last"
        assert client.evaluate("reset.recv(9)") == "ConnectionResetError"
        wait_until(lambda: client.evaluate("closed.send(b'x')") == "BrokenPipeError", "EPIPE")
        client.execute(f"resetting.setsockopt({linger}); resetting.close()")
        with pytest.raises(ConnectionResetError):
            peers["resetting"].recv(9)


def test_connect_in_progress_completes_once_after_a_move(cluster: Cluster) -> None:
    with (
        Destination(backlog=0) as destination,
        open_client(cluster, "connecting", destination) as client,
        # It fills the accept queue, so the kernel drops the gateway's SYN.
        socket.create_connection(destination.address),
    ):
        client.execute(
            "outbound = socket.socket()\n"
            "attempt = threading.Thread(target=outbound.connect, args=[address]); attempt.start()"
        )
        find_carrier(cluster, "connecting")
        open_count = cluster.sum_gateway_metric("outbound_opens_total")
        for _ in range(2):
            move_service(cluster, "connecting")
        assert client.evaluate("attempt.is_alive()")
        destination.accept()
        peer = destination.accept()
        client.execute("attempt.join()")
        destination.exchange_bytes(client, peer)
        assert cluster.sum_gateway_metric("outbound_opens_total") == open_count


def test_short_connections_never_fail_during_moves(
    cluster: Cluster, destination: Destination
) -> None:
    worker = (
        "failures, count, is_running = [], 0, True\n"
        "def run():\n"
        "    global count\n"
        "    while is_running:\n"
        "        try:\n"
        "            with socket.create_connection(address) as it:\n"
        "                it.sendall(request := os.urandom(900)); it.shutdown(1)\n"
        "                assert it.makefile('rb').read() == request\n"
        "        except Exception as error: failures.append(repr(error))\n"
        "        count += 1; time.sleep(0.002)\n"
        "workers = [threading.Thread(target=run) for _ in range(4)]; [it.start() for it in workers]"
    )
    destination.start_echo()
    with open_client(cluster, "short", destination) as client:
        client.execute(worker)
        for _ in range(6):
            count = client.evaluate("count")
            wait_until(lambda count=count: client.evaluate("count") > count + 20, "connections")  # type: ignore[misc]
            move_service(cluster, "short")
        client.execute("is_running = False; [it.join() for it in workers]")
        assert client.evaluate("failures") == []


def test_refusals_reach_the_program(cluster: Cluster, destination: Destination) -> None:
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        options = "--outbound=127.0.0.1", "--outbound-max-connections=2"
        with open_client(cluster, "limited", destination, *options) as client:
            connect = f"socket.create_connection({closed_port.getsockname()})"
            assert client.evaluate(connect) == "ConnectionRefusedError"
            peer = destination.open_connection(client, "first")
            destination.open_connection(client, "second")
            assert client.evaluate("socket.create_connection(address)") == "ConnectionRefusedError"
            assert not destination.has_pending_connection()
            client.execute("first.close()")
            peer.close()
            connect = "outbound = socket.create_connection(address)"
            wait_until(lambda: client.execute(connect) is None, "a free connection")
            gateway = find_carrier(cluster, "limited")
            for reason in ["refused", "connection_limit", "finished"]:
                assert gateway.read_gateway_metric(f'outbound_closes_total{{reason="{reason}"}}')
            assert f"destination={destination.text}" in Path(gateway.log_file).read_text()


def test_unlisted_destination_refuses_a_move_with_the_setting(
    cluster: Cluster, destination: Destination
) -> None:
    with (
        Destination() as unlisted,
        open_client(cluster, "unlisted", destination) as client,
    ):
        peer = destination.open_connection(client)
        client.execute(f"direct = socket.create_connection({unlisted.address})")
        setting = f"--outbound-resettable {unlisted.text}"
        assert setting in wait_until(lambda: read_refusal(cluster, "unlisted"), "the refusal")
        assert setting in cluster.run_command("move", "unlisted", check=False).stderr
        cluster.run_command("service", "update", "unlisted", *setting.split())
        wait_until(lambda: read_refusal(cluster, "unlisted") is None, "the end of the refusal")
        move_service(cluster, "unlisted")
        assert client.evaluate("direct.recv(9)") == "ConnectionResetError"
        destination.exchange_bytes(client, peer)


def test_bound_source_address_refuses_a_move_with_the_setting(
    cluster: Cluster, destination: Destination
) -> None:
    with open_client(cluster, "bound", destination) as client:
        client.execute(
            f"direct = socket.create_connection({destination.address}, 9, ('127.0.0.9', 0))"
        )
        refusal = wait_until(lambda: read_refusal(cluster, "bound"), "the refusal")
        setting = f"--outbound-resettable {destination.text}"
        assert setting in refusal
        assert "source address" in refusal
        assert "reconnect" not in refusal
        cluster.run_command("service", "update", "bound", *setting.split())
        wait_until(lambda: read_refusal(cluster, "bound") is None, "the end of the refusal")
        move_service(cluster, "bound")


def test_changed_list_applies_only_to_later_connections(
    cluster: Cluster, destination: Destination
) -> None:
    with open_client(cluster, "changed", destination) as client:
        peer = destination.open_connection(client)
        cluster.run_command("service", "update", "changed", "--outbound=none")
        for _ in range(2):
            move_service(cluster, "changed")
        destination.exchange_bytes(client, peer)
        destination.open_connection(client, "direct")
        assert destination.text in wait_until(lambda: read_refusal(cluster, "changed"), "a refusal")


def test_service_file_lists_a_destination_that_the_program_resolves(
    cluster: Cluster, destination: Destination, tmp_path: Path
) -> None:
    port = cluster.allocate_port()
    service = {
        "name": "applied",
        "listen": [f"tcp://0.0.0.0:{port}"],
        "command": build_evaluating_command(),
        "outbound": {"destinations": [destination.text], "max_connections": 5},
    }
    (path := tmp_path / "services.json").write_text(json.dumps({"services": [service]}))
    cluster.run_command("apply", "-f", str(path))
    with EvaluatingClient((cluster.gateways[0].public_ip, port)) as client:
        peers = {}
        for name, host in [("named", "localhost"), ("mapped", "::ffff:127.0.0.1")]:
            client.execute(f"{name} = socket.create_connection({(host, destination.address[1])})")
            peers[name] = destination.accept()
        move_service(cluster, "applied")
        for name, peer in peers.items():
            destination.exchange_bytes(client, peer, name)


def test_final_save_reaches_the_destination(cluster: Cluster, destination: Destination) -> None:
    save = "time.sleep(1), outbound.sendall(b'saved' * 200_000), os._exit(0)"
    startup = f"import signal; signal.signal(15, lambda *_: ({save}))"
    with ThreadPoolExecutor() as executor:
        with open_client(cluster, "saving", destination, startup=startup) as client:
            peer = destination.open_connection(client)
            move_service(cluster, "saving")
            saved = executor.submit(lambda: peer.makefile("rb").read())
        assert saved.result(TIMEOUT_S) == b"saved" * 200_000


FILL_SOCKET = (
    "def fill_socket():\n"
    "    outbound.settimeout(0.5); byte_count = 0\n"
    "    try:\n"
    "        while True: byte_count += outbound.send(bytes(1 << 16))\n"
    "    except TimeoutError: return byte_count\n"
)


@pytest.mark.parametrize("is_listed", [True, False])
def test_last_output_reaches_a_destination_that_is_behind(
    cluster: Cluster, destination: Destination, is_listed: bool
) -> None:
    name, command = f"behind-{int(is_listed)}", build_evaluating_command(startup=FILL_SOCKET)
    options = [f"--outbound={destination.text}"] * is_listed
    with EvaluatingClient(create_server(cluster, name, command, *options)) as client:
        peer = destination.open_connection(client)
        byte_count = client.evaluate("fill_socket()")
    pid = find_server_pid(cluster, name)
    with ThreadPoolExecutor() as executor:
        deletion = executor.submit(cluster.run_command, "service", "delete", name)
        wait_until(lambda: not is_process_running(pid), "the server's exit")
        # The destination is further behind than the 2 s that follow a crash.
        time.sleep(3)
        assert len(peer.makefile("rb").read()) == byte_count
        deletion.result()


def test_idle_connection_at_a_paused_gateway_does_not_delay_an_exit(
    destination: Destination,
) -> None:
    # Neither the session nor the save times out during the test.
    options = "--control-nodes=1", "--set=gateway.timeouts.tunnel_ms=300000"
    with run_unprivileged_cluster(*options) as cluster, ThreadPoolExecutor() as executor:
        command, listing = build_evaluating_command(), f"--outbound={destination.text}"
        with EvaluatingClient(create_server(cluster, "idle", command, listing)) as client:
            # The answer carries the gateway's acknowledgement of the request.
            destination.exchange_bytes(client, destination.open_connection(client))
        carrier, sidecar_pid = find_carrier(cluster, "idle"), cluster.get_holder("idle")["pid"]
        os.kill(carrier.pid, signal.SIGSTOP)
        try:
            restart = executor.submit(cluster.run_command, "service", "restart", "idle")
            wait_until(lambda: not is_process_running(sidecar_pid), "the sidecar's exit")
        finally:
            os.kill(carrier.pid, signal.SIGCONT)
        restart.result()


def test_killed_sidecar_resets_a_direct_connection(
    cluster: Cluster, destination: Destination
) -> None:
    with open_client(cluster, "killed", destination, "--outbound=none") as client:
        peer = destination.open_connection(client)
        destination.exchange_bytes(client, peer)
        os.kill(cluster.get_holder("killed")["pid"], signal.SIGKILL)
        with pytest.raises(ConnectionResetError):
            peer.recv(9)


def test_aborted_upload_ends_with_a_reset_after_a_move(
    cluster: Cluster, destination: Destination
) -> None:
    linger = "socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0)"
    with open_client(cluster, "aborted", destination, startup=FILL_SOCKET) as client:
        peer = destination.open_connection(client)
        client.execute(f"fill_socket(); outbound.setsockopt({linger}); outbound.close()")
        move_service(cluster, "aborted")
        with pytest.raises(ConnectionResetError):
            peer.makefile("rb").read()


def test_forced_rollout_starts_its_target_with_movable_connections(
    cluster: Cluster, destination: Destination
) -> None:
    command = build_evaluating_command(
        startup=f"outbound = socket.create_connection({destination.address})"
    )
    address = create_server(cluster, "rolled", command, f"--outbound={destination.text}")
    old_peer = destination.accept()
    cluster.run_command("service", "update", "rolled", "--set-env=VERSION=2")
    cluster.run_command("rollout", "start", "--service=rolled", "--force")
    # The first start only tests the program.
    destination.accept()
    peer = destination.accept()
    with contextlib.suppress(ConnectionResetError):
        assert old_peer.recv(9) == b""
    with EvaluatingClient(address) as client:
        move_service(cluster, "rolled")
        destination.exchange_bytes(client, peer)
    assert not destination.has_pending_connection()


def test_gateway_upgrade_keeps_the_connections(isolated_cluster: Cluster) -> None:
    cluster = isolated_cluster
    with Destination() as destination, open_client(cluster, "upgraded", destination) as client:
        peer = destination.open_connection(client)
        gateway = find_carrier(cluster, "upgraded")
        with create_upgrader(gateway) as upgrader, ThreadPoolExecutor() as executor:
            payload = generate_payload(BULK_BYTES)
            download = executor.submit(peer.sendall, payload)
            for _ in range(2):
                upgrader.upgrade_gateway()
                move_service(cluster, "upgraded")
            read = f"outbound.recv({BULK_BYTES}, socket.MSG_WAITALL)"
            digest = client.evaluate(f"__import__('hashlib').sha256({read}).hexdigest()")
            assert digest == hashlib.sha256(payload).hexdigest()
            download.result()
            destination.exchange_bytes(client, peer)
            destination.exchange_bytes(client, destination.open_connection(client))


@pytest.mark.parametrize(
    "command", ["outbound set --destinations=none", "service update unlisted --outbound=none"]
)
def test_unlisted_connection_follows_a_new_listener_of_its_gateway(
    isolated_cluster: Cluster, command: str
) -> None:
    cluster, is_own_list = isolated_cluster, command.startswith("service")
    with Destination() as destination:
        cluster.run_command(
            "outbound", "set", f"--destinations={'none' if is_own_list else destination.text}"
        )
        options = [f"--outbound={destination.text}"] if is_own_list else []
        address = create_server(cluster, "unlisted", build_evaluating_command(), *options)
        with EvaluatingClient(address) as client:
            peer = destination.open_connection(client)
            gateway = find_carrier(cluster, "unlisted")
            cluster.run_command(*command.split())
            changes = {"outbound.address": f"{gateway.ip}:{cluster.allocate_port()}"}
            with create_upgrader(gateway) as upgrader, upgrader.change_config(changes):
                upgrader.upgrade_gateway()
                wait_until(
                    lambda: (
                        changes["outbound.address"] in cluster.run_command("outbound", "get").stdout
                    ),
                    "the new listener",
                )
                move_service(cluster, "unlisted")
                destination.exchange_bytes(client, peer)


def test_drain_waits_for_the_connections_and_sends_new_ones_elsewhere(
    isolated_cluster: Cluster,
) -> None:
    cluster = isolated_cluster
    with Destination() as destination, open_client(cluster, "drained", destination) as first:
        peer = destination.open_connection(first, "old")
        gateway = find_carrier(cluster, "drained")
        other = next(it for it in cluster.gateways if it is not gateway)
        with EvaluatingClient((other.public_ip, first.socket.getpeername()[1])) as client:
            first.socket.shutdown(socket.SHUT_RDWR)
            drain = cluster.run_command(
                "gateway", "drain", gateway.name, "--timeout=2", check=False
            )
            assert drain.returncode == 1
            destination.exchange_bytes(client, peer, "old")
            cluster.run_command("gateway", "drain", gateway.name, "--close-over=1")
            assert client.evaluate("old.recv(9)") == "ConnectionResetError"
            destination.exchange_bytes(client, destination.open_connection(client))
            wait_until(lambda: find_carrier(cluster, "drained") is other, "the other gateway")


def test_dedicated_gateway_carries_every_service(isolated_cluster: Cluster) -> None:
    cluster, gateway = isolated_cluster, isolated_cluster.gateways[1]
    changes = {"outbound.dedicated": True, "outbound.source_ips": ["127.0.0.77"]}
    with create_upgrader(gateway) as upgrader, upgrader.change_config(changes):
        upgrader.upgrade_gateway()
        wait_until(lambda: " yes " in cluster.run_command("outbound", "get").stdout, "its profile")
        time.sleep(1)
        for name in ["a", "b", "c", "d"]:
            with Destination() as destination, open_client(cluster, name, destination) as client:
                assert destination.open_connection(client).getpeername()[0] == "127.0.0.77"


@pytest.mark.parametrize(
    ("text", "problem"),
    [("10.0.0.5/8", "10.0.0.0/8"), ("db.example:5432", "IP address"), ("10.0.0.5:0", "port")],
)
def test_invalid_destination_is_refused(cluster: Cluster, text: str, problem: str) -> None:
    result = cluster.run_command("outbound", "set", f"--destinations={text}", check=False)
    assert result.returncode != 0
    assert problem in result.stderr
    assert cluster.run_json("outbound", "get")["settings"]["destinations"] == []


@pytest.mark.upgrade
def test_connections_are_direct_until_a_gateway_is_upgraded(tmp_path: Path) -> None:
    options = "--control-nodes=1", "--hosts=2"
    with (
        run_dev_cluster(tmp_path / "cluster", *options, binary=OLDEST_BINARY) as cluster,
        Destination() as destination,
    ):
        for node in cluster.control_nodes + cluster.agents:
            node.command[0] = SPLICE_BINARY
            restart_node(cluster, node)
        with open_client(cluster, "mixed", destination) as client:
            destination.exchange_bytes(client, peer := destination.open_connection(client))
            refusal = wait_until(lambda: read_refusal(cluster, "mixed"), "the refusal")
            assert "upgrade the gateways" in refusal
            cluster.gateways[1].command[0] = SPLICE_BINARY
            restart_node(cluster, cluster.gateways[1])
            wait_until(lambda: "reconnected" in read_refusal(cluster, "mixed"), "the new view")
            peer.close()
            peer = destination.open_connection(client)
            move_service(cluster, "mixed")
            destination.exchange_bytes(client, peer)
            assert find_carrier(cluster, "mixed") is cluster.gateways[1]
