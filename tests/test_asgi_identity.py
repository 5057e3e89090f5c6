"""An ASGI application's objects keep their content and their identity through moves."""

import contextlib
import json
import socket
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from websockets.sync.client import connect

from cluster import Cluster
from sidecar_commands import build_python_command, wrap_in_sidecar
from splice_sdk.testing import MoveError, ServiceTester

COMMAND = build_python_command(Path(__file__).with_name("identity_service.py"))
DEEP_VALUE = "json.loads('[' * 600 + ']' * 600)"
# A statement before a move, and an expression that must be true after it.
CASES = {
    "constant table": (
        "turns.rotate()",
        "accounts['bob']['role'] == 'guest' and turns[0] is accounts['bob']",
    ),
    "reference to the state": ("game.players = [game]", "game.players[0] is game"),
    "entry in a connection's state": (
        "websocket.state.waiting = waiting_lists['eu']",
        "websocket.state.waiting is waiting_lists['eu']",
    ),
    "equal entry": (
        "globals()['current_list'] = waiting_lists['us']",
        "current_list is waiting_lists['us']",
    ),
    "slot of the state": ("game.turn = 3", "getattr(game, 'turn', 0) == 3"),
    "deleted attribute": ("del game.prize", "not hasattr(game, 'prize')"),
    "deleted variable": ("del app.state.bonus", "not hasattr(app.state, 'bonus')"),
    "attribute of the application": ("app.orders = [1]", "getattr(app, 'orders', 0) == [1]"),
    "late import": (
        "__import__('identity_scores').totals[0] += 1",
        "__import__('identity_scores').totals == [1]",
    ),
    "bound counter": ("create_order()", "create_order() == 2"),
    "cycle": ("next(colors), next(colors)", "next(colors) == 'b'"),
    "namesake in a hook": ("visits.count += 10", "visits.count >= 10"),
    "delayed call": ("asgi.call_later(1, visits.increment_count)", "visits.count % 10 == 1"),
    "random constant": ("game.token = SIGNING_KEY", "game.token == SIGNING_KEY"),
    "variable of a send loop": ("history.append('line')", "history == ['spectator', 'line']"),
}


@contextlib.contextmanager
def start_service() -> Iterator[ServiceTester]:
    with ServiceTester(COMMAND, compares_output=False) as tester:
        tester.connect_websocket("/run_statements")
        yield tester


def run_statement(tester: ServiceTester, statement: str) -> Any:
    tester.send_message(client := tester.clients[1], statement)
    return json.loads(client.messages.pop())


@pytest.fixture(scope="module")
def results() -> dict[str, bool]:
    with start_service() as tester:
        tester.connect_websocket("/watch_history")
        run_statement(tester, "\n".join(statement for statement, _ in CASES.values()))
        tester.advance_time(2)
        values = run_statement(tester, f"reply = {', '.join(it for _, it in CASES.values())}")
    return dict(zip(CASES, values, strict=True))


@pytest.mark.parametrize("case", CASES)
def test_value_is_exact_after_moves(results: dict[str, bool], case: str) -> None:
    assert results[case]


def test_deeply_nested_json_moves() -> None:
    with start_service() as tester:
        run_statement(tester, f"game.message = {DEEP_VALUE}; history.append({DEEP_VALUE})")
        assert run_statement(tester, "reply = len(json.dumps([game.message, *history]))") == 2404


def test_failed_shutdown_after_a_move_unwinds_no_endpoint(tmp_path: Path) -> None:
    path = tmp_path / "cleanup"
    with start_service() as tester:
        register_cleanup = f"__import__('atexit').register(Path({str(path)!r}).touch)"
        run_statement(tester, f"history.append('failing shutdown'); {register_cleanup}")
    assert not path.exists()


@pytest.mark.parametrize(
    ("path", "message", "cause"),
    [
        ("/run_statements", "jobs.put('job')", "the state of its SimpleQueue cannot move"),
        ("/run_statements", "add_line()", "the cached results of `get_room`"),
        ("/run_statements", "asyncio.create_task(remind_later())", "remind_later is unfinished"),
        ("/show_id", "", "variable `client_id`"),
        ("/count_in_session", "", "variable `session.tally.count`"),
    ],
)
def test_loss_refuses_the_move(path: str, message: str, cause: str) -> None:
    with (
        ServiceTester(COMMAND, compares_output=False) as tester,
        pytest.raises(MoveError, match=cause),
    ):
        tester.send_message(tester.connect_websocket(path), message)


def test_unrelated_activation_hook_does_not_excuse_a_lost_task() -> None:
    with (
        ServiceTester(COMMAND, compares_output=False) as tester,
        pytest.raises(MoveError, match="remind_later is unfinished"),
    ):
        tester.send_request("GET", "/remind")


def test_change_of_a_large_table_by_a_library_after_the_scan_moves() -> None:
    replace_price = "__import__('heapq').heapreplace(prices, 1 << 20)"
    with start_service() as tester:
        run_statement(tester, f"asgi.Hooks.snapshot = lambda _: bytes({replace_price})")
        assert run_statement(tester, "reply = prices[0]") == 1


def test_rollout_loads_its_own_file_and_keeps_client_numbers(
    cluster: Cluster, tmp_path: Path
) -> None:
    def build_command(revision: str) -> list[str]:
        (tmp_path / revision).write_text(revision)
        return wrap_in_sidecar(["env", f"CONFIGURATION_PATH={tmp_path / revision}", *COMMAND])

    def deploy_revision(revision: str) -> str:
        cluster.run_command("service", "update", "rollout", "--", *build_command(revision))
        return cluster.run_command("move", "rollout", check=False).stderr

    port = cluster.create_service("rollout", "ws", command=build_command("1"))["ws"]
    url = f"ws://{cluster.gateways[0].public_ip}:{port}"
    with connect(f"{url}/run_statements", proxy=None) as client:
        client.send("visits.count = 7; reply = get_configuration()")
        assert client.recv(60) == '"1"'
        deploy_revision("2")
        client.send("reply = get_configuration()")
        configuration = client.recv(60)
    with connect(f"{url}/number_client", proxy=None):
        assert (configuration, "variable `client_number`" in deploy_revision("3")) == ('"2"', True)


def test_response_may_name_the_chunked_coding_beside_its_length(cluster: Cluster) -> None:
    port = cluster.create_service("relay", "ws", command=wrap_in_sidecar(COMMAND))["ws"]
    with socket.create_connection((cluster.gateways[0].public_ip, port), 60) as client:
        client.sendall(b"GET /relay HTTP/1.1\r\nHost: a\r\n\r\n")
        assert client.recv(12) == b"HTTP/1.1 200"
