"""The outbound connections of a service in `splice gateway evacuate`."""

import contextlib
import hashlib
import socket
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import Node, wait_until
from databases import (
    DATABASE_CLIENTS,
    DATABASE_IP,
    commit_transaction,
    run_databases,
    wait_for_progress,
)
from forwarded_server import EvaluatingClient, build_evaluating_command
from gateway_evacuation import EvacuationLab, repeat_in_thread, run_evacuation_lab
from outbound_support import Destination, create_server, find_carrier, move_service
from payload import generate_payload

NAME = "server"
BULK_BYTES = 20_000_000


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[EvacuationLab]:
    with run_evacuation_lab(tmp_path, "--hosts=2", "--outbound-addresses") as machines:
        yield machines


@contextlib.contextmanager
def run_server(machines: EvacuationLab, startup: str = "") -> Iterator[EvaluatingClient]:
    address = create_server(machines.lab, NAME, build_evaluating_command(startup=startup))
    with EvaluatingClient(address) as client:
        yield client


def evacuate_and_restart(machines: EvacuationLab, gateway: Node) -> None:
    machines.lab.run_command("gateway", "evacuate", gateway.name)
    gateway.kill()
    machines.start_gateway(gateway)


def test_transaction_and_subscription_continue_while_the_service_moves(
    machines: EvacuationLab,
) -> None:
    lab = machines.lab
    with run_databases(), run_server(machines, DATABASE_CLIENTS) as client:
        carrier = find_carrier(lab, NAME)
        other = next(it for it in lab.gateways if it is not carrier)
        with repeat_in_thread(lambda: move_service(lab, NAME), 0.05):
            for gateway in [carrier, other]:
                evacuate_and_restart(machines, gateway)
                wait_for_progress(client)
        commit_transaction(client)


def test_full_half_closed_and_connecting_legs_continue(machines: EvacuationLab) -> None:
    lab, payload = machines.lab, generate_payload(BULK_BYTES)
    with (
        Destination(DATABASE_IP) as destination,
        Destination(DATABASE_IP) as silent,
        run_server(machines) as client,
        ThreadPoolExecutor() as executor,
    ):
        names = ["full", "finished", "answering", "outbound"]
        full, finished, answering, peer = (destination.open_connection(client, it) for it in names)
        download = executor.submit(full.sendall, payload)
        client.execute("finished.shutdown(socket.SHUT_WR)")
        assert finished.recv(1) == b""
        answering.shutdown(socket.SHUT_WR)
        assert client.evaluate("answering.recv(1)") == b""
        client.execute("outbound.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)")
        rules = f"""table inet silent {{ chain input {{ type filter hook input priority 0;
            tcp dport {silent.address[1]} drop; }}; }}"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        client.execute("late = socket.socket(); late.setblocking(False)")
        client.execute(f"late.connect_ex({silent.address})")
        carrier = find_carrier(lab, NAME)
        wait_until(lambda: "SYN-SENT" in list_legs(carrier), "the connect")
        wait_until(lambda: "keepalive" in list_legs(carrier), "the keepalive option", 90)

        evacuate_and_restart(machines, carrier)
        target = next(it for it in lab.gateways if it is not carrier)
        assert list_legs(target).count("keepalive") == 1
        subprocess.run(["nft", "delete", "table", "inet", "silent"], check=True)
        late = silent.accept()
        client.execute("late.setblocking(True)")
        silent.exchange_bytes(client, late, "late")
        destination.exchange_bytes(client, peer)
        finished.sendall(b"answer")
        assert client.evaluate("finished.recv(9)") == b"answer"
        client.execute("answering.sendall(b'answer'); answering.close()")
        assert answering.makefile("rb").read() == b"answer"
        read = f"full.recv({BULK_BYTES}, socket.MSG_WAITALL)"
        digest = client.evaluate(f"__import__('hashlib').sha256({read}).hexdigest()")
        assert digest == hashlib.sha256(payload).hexdigest()
        download.result()


def list_legs(gateway: Node) -> str:
    command = ["ss", "-N", gateway.namespace, "-Htno", "src", "10.20.0.0/16"]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def test_new_connections_never_fail_and_keep_a_movable_address(machines: EvacuationLab) -> None:
    """The second target is a spare, which has no address of its own."""

    def open_connection() -> None:
        with destination.open_connection(client) as peer:
            assert peer.getpeername()[0].startswith("10.20.")
            destination.exchange_bytes(client, peer)

    lab = machines.lab
    with Destination(DATABASE_IP) as destination, run_server(machines) as client:
        peer = destination.open_connection(client, "lasting")
        carrier = find_carrier(lab, NAME)
        other = next(it for it in lab.gateways if it is not carrier)
        with repeat_in_thread(open_connection, 0.005):
            for gateway in [carrier, other]:
                evacuate_and_restart(machines, gateway)
        destination.exchange_bytes(client, peer, "lasting")


def test_connection_from_a_fixed_address_is_a_blocker(tmp_path: Path) -> None:
    with (
        run_evacuation_lab(tmp_path, "--hosts=1") as machines,
        Destination(DATABASE_IP) as destination,
        run_server(machines) as client,
    ):
        lab, peer = machines.lab, destination.open_connection(client)
        carrier = find_carrier(lab, NAME)
        result = lab.run_command("gateway", "evacuate", carrier.name, check=False)
        assert result.returncode == 1
        assert f"1 outbound connections leave from {carrier.ip}, which is not in" in result.stderr
        destination.exchange_bytes(client, peer)
        peer.close()
        client.execute("outbound.close()")
        wait_until(lambda: carrier.read_gateway_metric("outbound_connections") == 0, "its end")
        evacuate_and_restart(machines, carrier)
        destination.exchange_bytes(client, destination.open_connection(client))
