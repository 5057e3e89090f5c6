"""A variable outside `state` has the right value after a move or rollout, or refuses it."""

import contextlib
import itertools
import json
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from websockets import ConnectionClosed
from websockets.sync.client import ClientConnection, connect

from cluster import Cluster, wait_until
from sidecar_commands import build_python_command, wrap_in_sidecar
from splice_sdk.testing import MoveError, ServiceTester

service_numbers = itertools.count(1)


def build_program_command(revision: int, program: str) -> list[str]:
    command = build_python_command(Path(__file__).with_name(f"{program}_service.py"))
    return ["env", f"REVISION={revision}", *command]


def build_command(revision: int, program: str = "variables") -> list[str]:
    return wrap_in_sidecar(build_program_command(revision, program))


class Service:
    def __init__(self, cluster: Cluster, stack: contextlib.ExitStack, program: str) -> None:
        self.program = program
        self.cluster, self.name, self.stack = cluster, f"variables-{next(service_numbers)}", stack
        self.port = cluster.create_service(self.name, "ws", command=build_command(1, program))["ws"]
        self.client = self.connect_client("/")

    def connect_client(self, path: str) -> ClientConnection:
        url = f"ws://{self.cluster.gateways[0].public_ip}:{self.port}{path}"
        return self.stack.enter_context(connect(url, proxy=None, max_queue=None))

    def query_variable(self, name: str) -> Any:
        self.client.send(name)
        return json.loads(self.client.recv(60))

    def move_to_revision(self, revision: int) -> None:
        command = build_command(revision, self.program)
        self.cluster.run_command("service", "update", self.name, "--", *command)
        self.cluster.run_command("move", self.name)


@pytest.fixture
def service(cluster: Cluster) -> Iterator[Service]:
    with contextlib.ExitStack() as stack:
        yield Service(cluster, stack, "variables")


@pytest.fixture
def large_service(cluster: Cluster) -> Iterator[Service]:
    with contextlib.ExitStack() as stack:
        yield Service(cluster, stack, "large_variables")


def test_rollout_moves_only_the_changed_entries_of_a_dict(service: Service) -> None:
    service.query_variable("options")
    for revision in (2, 3):
        service.move_to_revision(revision)
        expected = {"revision": str(revision), "count": revision, f"since_{revision}": True}
        assert service.query_variable("options") == expected


def test_rollout_loads_lazy_configuration_again(service: Service) -> None:
    service.query_variable("configuration")
    service.move_to_revision(2)
    assert service.query_variable("configuration") == {"revision": "2"}


def test_restart_of_a_send_loop_changes_no_counter(service: Service) -> None:
    viewers = [service.connect_client("/feed") for _ in range(3)]
    viewers.pop().close()
    wait_until(lambda: service.query_variable("statistics")["departures"], "the departure")
    service.cluster.run_command("move", service.name)
    assert service.query_variable("visit_count") == 3
    assert service.query_variable("statistics") == {"online": 2, "departures": 1}


def test_long_word_is_no_generated_identifier(service: Service) -> None:
    service.connect_client("/topic")
    service.query_variable("state")
    result = service.cluster.run_command("move", service.name, check=False)
    assert service.query_variable("history") == ["programming"]
    assert "variable `topic`" in result.stderr


def test_restart_changes_no_recorded_time(service: Service) -> None:
    client = service.connect_client("/time")
    client.send("record")
    expected = json.loads(client.recv(60))
    wait_until(lambda: time.time() > expected[0] + 1, "the next second")
    service.cluster.run_command("move", service.name)
    assert service.query_variable("history") == expected


def test_unreadable_variable_refuses_only_an_unforced_move(service: Service) -> None:
    service.query_variable("chain")
    result = service.cluster.run_command("move", service.name, check=False)
    assert "variable `chain` would be lost" in result.stderr
    service.cluster.run_command("move", service.name, "--force")


def test_unreadable_variable_does_not_fail_the_start(cluster: Cluster) -> None:
    cluster.create_service("unreadable", "ws", command=build_command(0))


def test_constants_caches_and_metrics_stay_out_of_the_snapshot(large_service: Service) -> None:
    service = large_service
    assert service.query_variable("fill") == "7"
    for _ in range(2):
        assert service.query_variable("look up") == [[3], 9]
        assert service.query_variable("translate") == ["7", "a 1", True]
        move = service.cluster.run_json("move", service.name)
        assert move["statistics"]["state_bytes"] < 20_000
    assert service.query_variable("products") == ["new"]


def test_rollout_recomputes_caches_and_rebases_lists(large_service: Service) -> None:
    assert large_service.query_variable("translate") == ["7", "a 1", True]
    large_service.query_variable("learn")
    large_service.move_to_revision(3)
    assert large_service.query_variable("translate") == ["007", "a 3", True]
    assert large_service.query_variable("learn") == ["language 3", "learned", "learned"]


def test_write_back_caches_move(large_service: Service) -> None:
    service = large_service
    for command in ("edit room", "read profile"):
        service.query_variable(command)
    service.move_to_revision(3)
    assert service.query_variable("read profile") == {"title": "0 3"}
    for command in ("load rooms", "write drafts"):
        service.query_variable(command)
    service.cluster.run_command("move", service.name)
    assert service.query_variable("edit room") == ["room 0", "unsaved", "unsaved"]
    assert service.query_variable("read draft") == "unsaved"


def test_change_of_a_large_variable_after_the_scan_is_not_lost(large_service: Service) -> None:
    large_service.query_variable("sell after scan")
    result = large_service.cluster.run_command("move", large_service.name, check=False)
    assert "`products` has changed" in result.stderr
    assert large_service.query_variable("products") == ["sold"]


@pytest.mark.parametrize(
    ("command", "name"), [("sell", "products"), ("archive", "archive"), ("reserve", "seats")]
)
def test_large_changed_variable_refuses_moves(
    large_service: Service, command: str, name: str
) -> None:
    service = large_service
    service.query_variable(command)
    result = service.cluster.run_command("move", service.name, check=False)
    assert f"`{name}` has changed, and is too large for the pause" in result.stderr
    service.cluster.run_command("move", service.name, "--force")
    with pytest.raises(ConnectionClosed, match="received 1012"):
        service.client.recv(60)
    service.client = service.connect_client("/")
    assert service.query_variable("products") == ["new"]


def test_forced_move_closes_only_the_connections_in_a_lost_variable(large_service: Service) -> None:
    service = large_service
    subscriber = service.connect_client("/")
    subscriber.send("subscribe")
    subscriber.recv(60)
    result = service.cluster.run_command("move", service.name, check=False)
    assert "`subscribers` would be lost" in result.stderr
    service.cluster.run_command("move", service.name, "--force")
    with pytest.raises(ConnectionClosed, match="received 1012"):
        subscriber.recv(60)
    assert service.query_variable("subscribe") == 1


def test_forced_move_closes_only_the_clients_of_a_feed(large_service: Service) -> None:
    service = large_service
    viewer, bystander = service.connect_client("/news"), service.connect_client("/echo")
    service.query_variable("feed")
    assert "`relay_news`" in service.cluster.run_command("move", service.name, check=False).stderr
    service.cluster.run_command("move", service.name, "--force")
    with pytest.raises(ConnectionClosed, match="received 1012"):
        list(viewer)
    bystander.send("open")
    assert bystander.recv(60) == "open"


def test_kit_moves_the_variables_of_a_process_and_reports_its_refusals() -> None:
    with ServiceTester(build_program_command(1, "large_variables")) as tester:
        client = tester.connect_websocket()
        for _ in range(2):
            tester.send_message(client, "learn")
        assert json.loads(client.messages[-1]) == ["language 1", "learned", "learned"]
        with pytest.raises(MoveError, match="`subscribers` would be lost"):
            tester.send_message(client, "subscribe")
