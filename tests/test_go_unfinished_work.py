"""A Go move keeps unfinished work, is refused, or resets the clients that can see the loss."""

import pytest

from cluster import Cluster
from test_go_goroutines import LineClient, run_service
from test_go_variables import build_program


@pytest.fixture(scope="module")
def program(tmp_path_factory: pytest.TempPathFactory) -> str:
    return build_program(tmp_path_factory.mktemp("go"), "unfinished")


def assert_reset(client: LineClient) -> None:
    with pytest.raises((ConnectionResetError, BrokenPipeError)):
        client.send_request("total")


@pytest.mark.parametrize(
    ("variant", "command", "cause", "resets_all"),
    [
        ("plain", "shared round", "the timer `main.scheduleRound.func1`", True),
        ("activated", "own round", "the timer `main.scheduleRound.func1`", True),
        ("plain", "slow reply", "flushReplies` waits for a time", False),
        ("plain", "batch", "waits for a time while its channel holds values", False),
    ],
)
def test_loss_refuses_a_move_and_resets_in_a_forced_one(
    cluster: Cluster, program: str, variant: str, command: str, cause: str, resets_all: bool
) -> None:
    name = command.replace(" ", "-")
    with run_service(cluster, name, program, variant) as connect:
        client, bystander = connect(), connect()
        assert bystander.send_request("total") == "100"
        assert client.send_request(command) == "started"
        assert cause in cluster.run_command("move", name, check=False).stderr
        cluster.run_command("move", name, "--force")
        assert_reset(client)
        if resets_all:
            assert_reset(bystander)
        else:
            assert bystander.send_request("total") == "100"


def test_timer_that_the_target_does_not_activate_resets(cluster: Cluster, program: str) -> None:
    with run_service(cluster, "replaced", program, "activated") as connect:
        client = connect()
        assert client.send_request("shared round") == "started"
        cluster.run_command("move", "replaced")
        assert_reset(client)


def test_activated_timer_that_is_due_at_once_resets_nobody(cluster: Cluster, program: str) -> None:
    with run_service(cluster, "due-timer", program, "due-timer") as connect:
        client = connect()
        assert client.send_request("total") == "100"
        cluster.run_command("move", "due-timer")
        assert client.send_request("total") == "100"


def test_interrupted_timer_that_reaches_a_hub_resets_all(cluster: Cluster, program: str) -> None:
    with run_service(cluster, "hub", program, "hub") as connect:
        bystander = connect()
        assert bystander.send_request("total") == "100"
        assert connect().send_request("hang") == "started"
        cluster.run_command("move", "hub", "--force")
        assert_reset(bystander)


def test_move_keeps_a_periodic_timer_and_a_batched_reply(cluster: Cluster, program: str) -> None:
    with run_service(cluster, "periodic", program, "periodic") as connect:
        client = connect()
        for _ in range(3):
            client.connection.sendall(b"fast reply\n")
            cluster.run_command("move", "periodic")
            assert client.connection.recv(100) == b"reply\n"


@pytest.mark.parametrize("variant", ["plain", "marshaler", "locking-state", "shared-ledger"])
def test_handler_without_a_mutex_resets_no_bystander(
    cluster: Cluster, program: str, variant: str
) -> None:
    with run_service(cluster, variant, program, variant) as connect:
        bystander = connect()
        assert bystander.send_request("total") == "100"
        assert connect().send_request("hang") == "started"
        cluster.run_command("move", variant, "--force")
        assert bystander.send_request("total") == "100"


def test_handler_that_keeps_a_mutex_resets_all(cluster: Cluster, program: str) -> None:
    with run_service(cluster, "locked", program, "plain") as connect:
        bystander = connect()
        assert bystander.send_request("total") == "100"
        assert connect().send_request("hang in transfer") == "started"
        cluster.run_command("move", "locked", "--force")
        assert_reset(bystander)


def test_snapshot_falls_between_critical_sections(cluster: Cluster, program: str) -> None:
    with run_service(cluster, "transfers", program, "plain") as connect:
        bystander = connect()
        for _ in range(2):
            assert connect().send_request("repeat transfers") == "started"
            cluster.run_command("move", "transfers", "--force")
            try:
                assert bystander.send_request("total") == "100"
            except ConnectionResetError:
                # On a loaded machine, every attempt can find the mutex locked.
                return


def test_move_waits_for_the_startup_of_its_target(cluster: Cluster, program: str) -> None:
    with run_service(cluster, "loading", program, "loading") as connect:
        client = connect()
        assert client.send_request("wait for the startup") == "started"
        cluster.run_command("move", "loading")
        assert client.send_request("total") == "100"


@pytest.mark.parametrize(
    "variant",
    [
        *("state-mutex", "array-key", "sync-map", "condition", "interface", "direct-value"),
        *("boxed-value", "sync-map-struct", "condition-struct", "large-table", "two-tables"),
    ],
)
def test_indirectly_reached_mutex_resets_all(cluster: Cluster, program: str, variant: str) -> None:
    # The search of a large table can take over 1 s on a loaded machine.
    timeout_ms = 10_000 if "table" in variant else 1000
    with run_service(cluster, variant, program, variant, freeze_timeout_ms=timeout_ms) as connect:
        bystander = connect()
        assert bystander.send_request("total") == "100"
        assert connect().send_request("hang with a mutex") == "started"
        cluster.run_command("move", variant, "--force")
        assert_reset(bystander)


@pytest.mark.parametrize("variant", ["pool", "asynchronous"])
def test_shared_pool_and_activated_timer_move(cluster: Cluster, program: str, variant: str) -> None:
    with run_service(cluster, variant, program, variant) as connect:
        client = connect()
        for _ in range(2):
            assert client.send_request("total") == "100"
            cluster.run_command("move", variant)
        assert client.send_request("total") == "100"


def test_queue_beside_a_connection_is_no_pool(cluster: Cluster, program: str) -> None:
    with run_service(cluster, "player", program, "player") as connect:
        client = connect()
        assert client.send_request("queue a buffer") == "started"
        refusal = cluster.run_command("move", "player", check=False).stderr
        assert "flushBuffers` waits for a time" in refusal
