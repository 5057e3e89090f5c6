"""A variable outside `state` has the right value after a move or rollout, or refuses it."""

import contextlib
import itertools
import json
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from websockets.sync.client import ClientConnection, connect

from cluster import Cluster, wait_until
from sidecar_commands import build_python_command, wrap_in_sidecar

service_numbers = itertools.count(1)


def build_command(revision: int) -> list[str]:
    command = build_python_command(Path(__file__).with_name("variables_service.py"))
    return wrap_in_sidecar(["env", f"REVISION={revision}", *command])


class Service:
    def __init__(self, cluster: Cluster, stack: contextlib.ExitStack) -> None:
        self.cluster, self.name, self.stack = cluster, f"variables-{next(service_numbers)}", stack
        self.port = cluster.create_service(self.name, "ws", command=build_command(1))["ws"]
        self.client = self.connect_client("/")

    def connect_client(self, path: str) -> ClientConnection:
        url = f"ws://{self.cluster.gateways[0].public_ip}:{self.port}{path}"
        return self.stack.enter_context(connect(url, proxy=None, max_queue=None))

    def query_variable(self, name: str) -> Any:
        self.client.send(name)
        return json.loads(self.client.recv(60))

    def move_to_revision(self, revision: int) -> None:
        self.cluster.run_command("service", "update", self.name, "--", *build_command(revision))
        self.cluster.run_command("move", self.name)


@pytest.fixture
def service(cluster: Cluster) -> Iterator[Service]:
    with contextlib.ExitStack() as stack:
        yield Service(cluster, stack)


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
