"""Services in Python and TypeScript, behind the sidecar."""

import asyncio
import itertools
import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from websockets.sync.client import ClientConnection, connect
from websockets.typing import Subprotocol

from cluster import Cluster, is_process_running, run_splice, wait_until
from ledger_clients import Ledger, ReplyChecker, open_channel
from quic_client import QuicClient
from sidecar_commands import (
    LANGUAGES,
    SDK_DIRECTORY,
    build_example_command,
    build_python_command,
    run_conformance_suite,
    wrap_in_sidecar,
)

MOVE_COUNT = 5
TIMEOUT_S = 60
SCRIPTED_COMMAND = build_python_command(Path(__file__).with_name("sidecar_service.py"))


def move_repeatedly(cluster: Cluster, name: str) -> None:
    for command in ["readdress"] + ["move"] * MOVE_COUNT:
        cluster.run_command(command, name)


def create_scripted_service(cluster: Cluster, name: str, *options: str) -> str:
    """Return the service's URL."""
    ports = cluster.create_service(name, "ws", command=wrap_in_sidecar(SCRIPTED_COMMAND, *options))
    return f"ws://{cluster.gateways[0].public_ip}:{ports['ws']}"


def send_instruction(client: ClientConnection, instruction: str) -> int:
    """Return the number of binary message bytes that the service has received."""
    client.send(instruction)
    while not (reply := client.recv(TIMEOUT_S)).isdigit():
        pass
    return int(reply)


@pytest.mark.parametrize("language", LANGUAGES)
def test_library_conforms(language: str) -> None:
    result = run_conformance_suite(*build_example_command(language, "conformance"))
    assert result.returncode == 0, result.stdout


def test_conformance_suite_finds_a_library_that_ignores_dirty_parts(tmp_path: Path) -> None:
    service = (SDK_DIRECTORY / "python/examples/conformance.py").read_text()
    script = tmp_path / "broken.py"
    script.write_text(service.replace("self.context.mark_dirty(key)", "pass"))
    result = run_conformance_suite(*build_python_command(script))
    assert result.returncode == 1
    assert "FAILED check_only_dirty_parts" in result.stdout


@pytest.mark.parametrize("language", LANGUAGES)
def test_ledger_stays_exact_with_events_in_flight(cluster: Cluster, language: str) -> None:
    name, schemes = f"ledger-{language}", ("tcp", "wss")
    command = wrap_in_sidecar(build_example_command(language, "ledger"))
    ledger = Ledger(name, cluster.create_service(name, *schemes, command=command), cluster.ca_file)

    async def run_client(gateway_ip: str, scheme: str, moves: asyncio.Task[None]) -> None:
        checker, is_last_batch = ReplyChecker(ledger), False
        async with open_channel(ledger, gateway_ip, scheme) as channel:
            while not is_last_batch:
                is_last_batch = moves.done()
                requests = [b"%d" % checker.sequence * length for length in range(1, 400, 10)]
                for request in requests:
                    await channel.send_request(request)
                for request in requests:
                    checker.check_reply(request, await channel.receive_reply())

    async def run_clients() -> None:
        async with asyncio.timeout(TIMEOUT_S), asyncio.TaskGroup() as tasks:
            moves = tasks.create_task(asyncio.to_thread(move_repeatedly, cluster, name))
            for gateway, scheme in itertools.product(cluster.gateways, schemes):
                tasks.create_task(run_client(gateway.public_ip, scheme, moves))

    asyncio.run(run_clients())
    assert sorted(ledger.totals) == list(range(1, len(ledger.totals) + 1))
    assert len(ledger.pids) > 2
    wait_until(lambda: sum(map(is_process_running, ledger.pids)) == 1, "old processes to exit")


@pytest.mark.parametrize("language", LANGUAGES)
def test_chat_keeps_members_and_history(cluster: Cluster, language: str) -> None:
    name, command = f"chat-{language}", wrap_in_sidecar(build_example_command(language, "chat"))
    port = cluster.create_service(name, "ws", command=command)["ws"]
    url = f"ws://{cluster.gateways[0].public_ip}:{port}"
    with connect(url, proxy=None) as first:
        first_host = json.loads(first.recv(TIMEOUT_S))["host"]
        first.send("hello")
        line = first.recv(TIMEOUT_S)
        cluster.run_command("move", name)
        assert json.loads(first.recv(TIMEOUT_S))["host"] != first_host
        with connect(url, proxy=None) as second:
            assert json.loads(second.recv(TIMEOUT_S))["text"] == "welcome"
            assert second.recv(TIMEOUT_S) == line


def test_open_event_describes_the_upgrade(cluster: Cluster) -> None:
    url = create_scripted_service(
        cluster, "sidecar-upgrade", "--subprotocol=v2", "--subprotocol=v1"
    )
    offered = [Subprotocol("v1"), Subprotocol("v2")]
    with connect(
        f"{url}/room?id=1", subprotocols=offered, user_agent_header="test", proxy=None
    ) as client:
        info = json.loads(client.recv(TIMEOUT_S))
        assert info["client_address"] == "{}:{}".format(*client.local_address)
        assert info["request"]["subprotocol"] == client.subprotocol == "v2"
        assert info["request"]["path"] == "/room?id=1"
        assert info["request"]["headers"]["user-agent"] == "test"


def test_aborted_moves_cost_no_connection_and_no_state(cluster: Cluster) -> None:
    name = "sidecar-aborts"
    faults = {
        "fail_snapshot 1": "scripted snapshot failure",
        "fail_restore 1": "scripted restore failure",
        "delay_snapshot 1.5": "1s",
    }
    with connect(create_scripted_service(cluster, name), proxy=None) as client:
        for instruction, reason in faults.items():
            send_instruction(client, instruction)
            result = cluster.run_command("move", name, "--max-attempts=1", check=False)
            assert result.returncode != 0
            assert reason in result.stderr
            client.send(b"x")
        # The late snapshot arrives during this move, and lacks the last byte.
        cluster.run_command("move", name)
        assert send_instruction(client, "count 0") == len(faults)


@pytest.mark.parametrize("instruction", ["send_blocks", "tick"])
def test_unanswered_requests_and_timers_survive_moves(cluster: Cluster, instruction: str) -> None:
    name = f"sidecar-{instruction}".replace("_", "-")
    url = create_scripted_service(cluster, name)
    with connect(url, proxy=None, close_timeout=0) as client, ThreadPoolExecutor() as executor:
        send_instruction(client, f"{instruction} 0")
        moves = executor.submit(move_repeatedly, cluster, name)
        indexes = itertools.count()
        # The last messages exceed every buffer, so they come from the last instance.
        last_count = 1000 if instruction == "send_blocks" else 50
        for _ in itertools.chain(iter(moves.done, True), range(last_count)):
            assert client.recv(TIMEOUT_S, decode=False)[:4] == next(indexes).to_bytes(4)
        moves.result()
        cluster.run_command("service", "delete", name)


def test_blocked_service_holds_input_at_the_client(cluster: Cluster) -> None:
    name, message, message_count = "sidecar-blocked", bytes(60_000), 2000
    with connect(create_scripted_service(cluster, name), proxy=None) as client:
        status = Path(f"/proc/{cluster.run_json('service', 'get', name)['holder']['pid']}/status")

        def read_peak_memory_kib() -> int:
            return int(status.read_text().split("VmHWM:")[1].split()[0])

        initial_kib = read_peak_memory_kib()
        send_instruction(client, "count 0")
        client.send("block 1")
        for _ in range(message_count):
            client.send(message)
        assert client.recv(TIMEOUT_S) == "0"
        assert send_instruction(client, "count 0") == message_count * len(message)
        assert read_peak_memory_kib() - initial_kib < 24 << 10


def test_blocked_service_holds_datagrams_at_the_gateway(cluster: Cluster) -> None:
    command = wrap_in_sidecar(SCRIPTED_COMMAND)
    port = cluster.create_service("sidecar-datagrams", "quic", command=command)["quic"]
    client = QuicClient(cluster, (cluster.gateways[0].public_ip, port))

    def send_datagrams(*payloads: bytes) -> None:
        for payload in payloads:
            client.send_datagram(payload)
        client.flush_datagrams()

    def receive_number() -> int:
        client.run_until(lambda: client.datagrams)
        return int(client.datagrams.pop())

    client.run_until(lambda: client.is_connected)
    send_datagrams(b"pid")
    child_pid = receive_number()
    os.kill(child_pid, signal.SIGSTOP)
    for _ in range(200):
        send_datagrams(*[bytes(1000)] * 30)
    send_datagrams(b"count")
    os.kill(child_pid, signal.SIGCONT)
    # The newest datagram is answered, and the sidecar has not buffered all 6 MB before it.
    assert 64 << 10 < receive_number() < 4 << 20


@pytest.mark.parametrize(
    ("arguments", "reason"),
    [
        (["--", "false"], "exit status: 1"),
        (["--start-timeout-ms=500", "--", "sleep", "60"], "did not connect"),
        (["--", "/missing"], "cannot run"),
    ],
)
def test_start_failure_names_its_reason(arguments: list[str], reason: str) -> None:
    result = run_splice("sidecar", *arguments, check=False)
    assert result.returncode != 0
    assert reason in result.stderr
