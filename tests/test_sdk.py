"""The Rust SDK on a real cluster, through its `store` example."""

import contextlib
import os
import signal
import socket
import subprocess

import pytest

from cluster import LEDGER_COMMAND, Cluster, is_process_running, wait_until
from store_client import REPLY_TIMEOUT_S, connect_store, run_joined_store, run_store


@pytest.mark.parametrize("transfer", ["snapshot", "differences", "parts"])
def test_changing_state_arrives_intact(cluster: Cluster, transfer: str) -> None:
    name = f"store-{transfer}"
    arguments = ["--state-mib=16", "--dirty-share=1", "--freeze-timeout-ms=5000"]
    with run_store(cluster, name, f"--transfer={transfer}", *arguments) as client:
        for _ in range(2):
            source_pid = client.pid
            cluster.run_command("move", name)
            assert client.call("verify") == "ok"
            assert client.pid != source_pid


def test_verify_detects_parts_that_were_not_copied(cluster: Cluster) -> None:
    with run_store(cluster, "store-omit") as client:
        client.call("fault omit")
        cluster.run_command("move", "store-omit")
        assert client.call("verify") == "corrupt"


@pytest.mark.parametrize(
    ("fault", "expected_reason"),
    [
        ("snapshot", "injected snapshot fault"),
        ("restore", "injected restore fault"),
        ("crash", "aborted"),
        ("hang", "freeze timeout"),
    ],
)
def test_failed_move_thaws_the_source(cluster: Cluster, fault: str, expected_reason: str) -> None:
    name = f"store-fault-{fault}"
    with run_store(cluster, name) as client:
        source_pid = client.pid
        client.call(f"fault {fault}")
        result = cluster.run_command("move", name, "--max-attempts=1", check=False)
        assert result.returncode != 0
        assert expected_reason in result.stderr
        assert client.call("fault none") == "fault none"
        assert client.pid == source_pid

        cluster.run_command("move", name)
        assert client.call("verify") == "ok"
        assert client.pid != source_pid


def test_timer_and_mailbox_continue_on_the_target(cluster: Cluster) -> None:
    with run_store(cluster, "store-timer") as client:
        wait_until(lambda: int(client.call("ticks")) > 0, "a mailbox call on the source")
        client.connection.send("alarm 2000")
        assert client.call("armed") == "armed"
        cluster.run_command("move", "store-timer")
        assert client.receive_reply() == "alarm"
        tick_count = int(client.call("ticks"))
        wait_until(lambda: int(client.call("ticks")) > tick_count, "a mailbox call on the target")


def test_sigterm_moves_the_service_first(cluster: Cluster) -> None:
    with run_store(cluster, "store-sigterm") as client:
        os.kill(client.pid, signal.SIGTERM)
        wait_until(lambda: not is_process_running(client.pid), "the source to exit")
        assert client.call("verify") == "ok"


def test_standby_with_a_join_token_replaces_a_terminated_holder(cluster: Cluster) -> None:
    name, port = "store-joined", cluster.allocate_port()
    cluster.run_command("service", "create", name, "--external", f"--listen=ws://0.0.0.0:{port}")
    token = cluster.run_json("service", "token", name)["token"]
    with run_joined_store(cluster, "invalid-token") as refused:
        assert refused.wait(REPLY_TIMEOUT_S) != 0
    with run_joined_store(cluster, token) as holder:
        wait_until(lambda: cluster.get_holder(name), "the first holder")
        with connect_store(cluster, port) as client, run_joined_store(cluster, token) as standby:
            holder.terminate()
            assert holder.wait(REPLY_TIMEOUT_S) == 0
            assert client.call("verify") == "ok"
            assert client.pid == standby.pid


def test_start_outside_a_cluster_explains_how_to_start() -> None:
    result = subprocess.run(LEDGER_COMMAND, env={}, capture_output=True, text=True)
    assert result.returncode != 0
    assert "splice service create" in result.stderr


def test_backlogs_of_stuck_readers_survive_a_move(cluster: Cluster) -> None:
    address = (cluster.gateways[0].public_ip, cluster.create_service("stuck", "tcp")["tcp"])
    requests = [os.urandom(450_000).hex().encode() + b"\n" for _ in range(20)]
    with contextlib.ExitStack() as stack:
        readers = []
        for request in requests:
            client = stack.enter_context(socket.create_connection(address, REPLY_TIMEOUT_S))
            client.sendall(request)
            client.recv(1, socket.MSG_PEEK)
            readers.append(stack.enter_context(client.makefile("rb")))
        cluster.run_command("move", "stuck")
        for reader, request in zip(readers, requests, strict=True):
            assert reader.readline().split(b" ")[5] == request
