"""Work that never ends refuses moves with its cause, and a forced move closes only its client."""

import contextlib
import itertools
import json
import socket
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
import redis
from websockets import ConnectionClosed
from websockets.sync.client import ClientConnection, connect

from cluster import LEDGER_COMMAND, Cluster, run_dev_cluster, wait_until
from differential.driver import run_redis
from sidecar_commands import build_python_command, wrap_in_sidecar
from test_losses import wait_for_close_record

TIMEOUT_S = 60
service_numbers = itertools.count(1)


class BlockingService:
    def __init__(self, cluster: Cluster, stack: contextlib.ExitStack) -> None:
        self.cluster, self.name = cluster, f"blocking-{next(service_numbers)}"
        command = build_python_command(Path(__file__).with_name("blocking_service.py"))
        port = cluster.create_service(self.name, "ws", command=wrap_in_sidecar(command))["ws"]
        self.address = (cluster.gateways[0].public_ip, port)
        self.stack = stack

    def connect_client(self, path: str = "/") -> ClientConnection:
        url = "ws://{}:{}{}".format(*self.address, path)
        client = connect(url, proxy=None, max_queue=1, ping_interval=None, close_timeout=0.1)
        return self.stack.enter_context(client)

    def find_blocker(self) -> str | None:
        problems = self.cluster.run_json("status")["problems"]
        listed = (
            it for it in problems if (it["kind"], it["subject"]) == ("moves_blocked", self.name)
        )
        return next((it["message"] for it in listed), None)

    def assert_move_refused(self, cause: str) -> None:
        result = self.cluster.run_command("move", self.name, "--json", check=False)
        move = json.loads(result.stdout)
        assert (move["outcome"], move["attempt_count"]) == ("aborted", 1)
        assert cause in move["reason"]


@pytest.fixture
def service(cluster: Cluster) -> Iterator[BlockingService]:
    with contextlib.ExitStack() as stack:
        yield BlockingService(cluster, stack)


def query_state(client: ClientConnection) -> Any:
    client.send("state")
    return json.loads(client.recv(TIMEOUT_S))


def test_forced_move_closes_only_the_blocking_connections(service: BlockingService) -> None:
    idle, hung = service.connect_client(), service.connect_client()
    events = service.stack.enter_context(socket.create_connection(service.address, TIMEOUT_S))
    events.sendall(b"GET /events HTTP/1.1\r\nHost: a\r\n\r\n")
    assert events.recv(4096).startswith(b"HTTP/1.1 200")
    hung.send("hang")
    source_pid = query_state(idle)["pid"]
    service.assert_move_refused("has lasted over 5 s")
    assert query_state(idle) == {"pid": source_pid, "departure_count": 0}

    address = hung.local_address
    result = service.cluster.run_command("move", service.name, "--force")
    assert "2 clients that blocked" in result.stdout
    assert (
        f"reset 2 clients of service {service.name}" in service.cluster.run_command("audit").stdout
    )
    assert wait_for_close_record(service.cluster, address)["reason"] == "takeover"
    state = query_state(idle)
    assert (state["pid"] != source_pid, state["departure_count"]) == (True, 1)
    with pytest.raises(ConnectionClosed, match="received 1012"):
        hung.recv(TIMEOUT_S)
    with pytest.raises(ConnectionResetError):
        events.makefile("rb").read()
    service.cluster.run_command("move", service.name)


def test_failing_snapshot_keeps_the_state_until_a_restart(service: BlockingService) -> None:
    client = service.connect_client()
    client.send("lock service")
    source_pid = json.loads(client.recv(TIMEOUT_S))["pid"]
    for options in ([], ["--force", "--max-attempts=4"]):
        result = service.cluster.run_command("move", service.name, *options, check=False)
        assert (result.returncode != 0, "cannot pickle" in result.stderr) == (True, True)
        assert query_state(client)["pid"] == source_pid
    service.cluster.run_command("service", "restart", service.name)
    with pytest.raises(ConnectionClosed):
        client.recv(TIMEOUT_S)
    assert query_state(service.connect_client())["pid"] != source_pid
    service.cluster.run_command("move", service.name)


def test_forced_move_waits_for_a_slow_snapshot(service: BlockingService) -> None:
    client = service.connect_client()
    client.send("delay snapshot")
    source_pid = json.loads(client.recv(TIMEOUT_S))["pid"]
    service.cluster.run_command("move", service.name, "--force")
    assert query_state(client)["pid"] != source_pid


def test_evacuation_discards_state_only_on_request(isolated_cluster: Cluster) -> None:
    cluster = isolated_cluster
    with contextlib.ExitStack() as stack:
        failing, healthy = BlockingService(cluster, stack), BlockingService(cluster, stack)
        host = cluster.get_holder(failing.name)["host"]
        cluster.run_command("move", healthy.name, "--to", host)
        failing_client, healthy_client = failing.connect_client(), healthy.connect_client()
        failing_client.send("lock service")
        source_pid = json.loads(failing_client.recv(TIMEOUT_S))["pid"]

        result = cluster.run_command("host", "evacuate", host, "--force", check=False)
        assert result.returncode != 0
        assert f"{failing.name} keeps running; --discard-state" in result.stderr
        assert query_state(failing_client)["pid"] == source_pid

        operation = cluster.run_json("host", "evacuate", host, "--force", "--discard-state")
        assert operation["restarted_services"] == [failing.name]
        assert host not in [cluster.get_holder(it.name)["host"] for it in (failing, healthy)]
        with pytest.raises(ConnectionClosed):
            failing_client.recv(TIMEOUT_S)
        assert query_state(healthy_client)["departure_count"] == 0


def test_evacuation_discards_no_state_for_the_text_of_a_failure(isolated_cluster: Cluster) -> None:
    cluster, text = isolated_cluster, "the service's snapshot failed"
    marker = cluster.directory / "started"
    script = f'[ -e {marker} ] && echo "{text}" >&2 && exit 1; exec "$@"'
    cluster.create_service("echo", "tcp", command=["sh", "-c", script, "sh", *LEDGER_COMMAND])
    marker.touch()
    holder = cluster.get_holder("echo")
    arguments = ("host", "evacuate", holder["host"], "--force", "--discard-state")
    assert text in cluster.run_command(*arguments, check=False).stderr
    assert cluster.get_holder("echo") == holder


def test_evacuation_restarts_a_holder_whose_hang_is_found_meanwhile(tmp_path: Path) -> None:
    options = [f"--set=control.scheduler.{it}_timeout_ms=4000" for it in ("health", "queue")]
    with (
        run_dev_cluster(tmp_path / "cluster", *options) as cluster,
        contextlib.ExitStack() as stack,
    ):
        service = BlockingService(cluster, stack)
        host = cluster.get_holder(service.name)["host"]
        service.connect_client().send("block loop")
        operation = cluster.run_json("host", "evacuate", host, "--force", "--discard-state")
        assert operation["restarted_services"] == [service.name]
        assert cluster.get_holder(service.name)["host"] != host


def test_forced_move_abandons_a_subscription_without_a_marker(service: BlockingService) -> None:
    with run_redis() as url, redis.from_url(url) as broker:
        broker.execute_command("ACL", "SETUSER", "default", "resetchannels", "&news")
        client = service.connect_client()
        client.send(url)
        source_pid = json.loads(client.recv(TIMEOUT_S))["pid"]
        assert service.cluster.run_command("move", service.name, check=False).returncode != 0
        service.cluster.run_command("move", service.name, "--force")
        assert query_state(client)["pid"] != source_pid


def test_status_lists_a_blocker_while_the_policy_readdresses(isolated_cluster: Cluster) -> None:
    def get_holder() -> Any:
        return isolated_cluster.run_json("service", "get", service.name)["holder"]

    with contextlib.ExitStack() as stack:
        service = BlockingService(isolated_cluster, stack)
        with socket.create_connection(service.address, TIMEOUT_S) as events:
            events.sendall(b"GET /events HTTP/1.1\r\nHost: a\r\n\r\n")
            assert "the request GET '/events'" in wait_until(service.find_blocker, "the blocker")
            holder = get_holder()
            isolated_cluster.run_command("reshuffle", "policy", "--interval=1")
            wait_until(
                lambda: get_holder()["private_address"] != holder["private_address"],
                "a new address",
            )
            assert get_holder()["pid"] == holder["pid"]
            isolated_cluster.run_command("reshuffle", "policy", "--disable")
            events.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        wait_until(lambda: not service.find_blocker(), "the end of the blocker")
