"""A program that outpaces its link moves within the stall promise, or is refused unharmed."""

import contextlib
import json
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import pytest

from cluster import wait_until
from faults.checks import MAX_STALL_S
from forwarded_server import create_tcp_service
from lab import Lab, run_lab
from sidecar_commands import wrap_in_sidecar

REQUEST_INTERVAL_S = 0.01
MOVE_TIMEOUT_S = 900
LOG_FILTER = "SPLICE_LOG=info,splice_sidecar::image=debug"


class Case(NamedTuple):
    link_mbit: int
    heap_mib: int
    dirty_mib_per_s: int
    # The rest of a page is zeros.
    random_bytes: int
    request_cpu_us: int = 0


@dataclass
class Probe:
    """An open-loop client. `latencies` count from each request's scheduled time."""

    latencies: list[float] = field(default_factory=list)
    rewrite_count: int = 0

    def wait_for_verification(self) -> None:
        """Wait until the server has checked its whole heap."""
        expected_count = self.rewrite_count + 2
        wait_until(lambda: self.rewrite_count >= expected_count, "a pass over the heap", 300)


@contextlib.contextmanager
def run_probe(address: tuple[str, int], request_cpu_us: int) -> Iterator[Probe]:
    probe, has_ended, start_time = Probe(), threading.Event(), time.monotonic()

    def send_requests() -> None:
        request_count = 0
        while not has_ended.wait(
            start_time + request_count * REQUEST_INTERVAL_S - time.monotonic()
        ):
            client.sendall(b"%d\n" % request_cpu_us)
            request_count += 1
        client.shutdown(socket.SHUT_WR)

    def receive_replies() -> None:
        with client.makefile() as replies:
            for index, reply in enumerate(replies):
                probe.latencies.append(time.monotonic() - start_time - index * REQUEST_INTERVAL_S)
                probe.rewrite_count, error_count = map(int, reply.split())
                assert error_count == 0

    with socket.create_connection(address, 60) as client, ThreadPoolExecutor() as executor:
        results = [executor.submit(it) for it in (send_requests, receive_replies)]
        try:
            yield probe
        finally:
            has_ended.set()
            for result in results:
                result.result()


@contextlib.contextmanager
def run_busy_server(directory: Path, case: Case) -> Iterator[tuple[Lab, Probe]]:
    program, source = str(directory / "busy"), Path(__file__).with_name("busy_server.c")
    subprocess.run(["cc", "-O2", "-pthread", source, "-o", program], check=True)
    with run_lab(directory / "lab", "--control-nodes=1", "--gateways=1", "--hosts=2") as lab:
        for agent in lab.agents:
            shaping = f"tbf rate {case.link_mbit}mbit burst 256kb latency 10ms"
            command = f"tc -netns {agent.namespace} qdisc add dev private root {shaping}"
            subprocess.run(command.split(), check=True)
        server = wrap_in_sidecar([program, *map(str, case[1:4])], "--forward=127.0.0.1:0")
        address = create_tcp_service(lab, "busy", ["env", LOG_FILTER, *server])
        with run_probe(address, case.request_cpu_us) as probe:
            yield lab, probe
            probe.wait_for_verification()
        print(read_rounds(lab), f"max_latency_s={max(probe.latencies):.2f}")


def run_move(lab: Lab, *options: str) -> Any:
    move_id = lab.run_json("move", "busy", "--no-wait", *options)["move_id"]

    def read_finished_move() -> Any:
        move = json.loads(lab.call_api(f"/v1/moves/{move_id}?wait_ms=5000"))
        return move["phase"] == "finished" and move

    return wait_until(read_finished_move, "the end of the move", MOVE_TIMEOUT_S)


def read_rounds(lab: Lab) -> str:
    logs = (path.read_text() for path in lab.directory.glob("nodes/*/data/logs/**/*.log"))
    return "\n".join(line for log in logs for line in log.splitlines() if "copied a round" in line)


def mark_long(case: Case, *values: object) -> Any:
    return pytest.param(case, *values, marks=pytest.mark.full_matrix)


@pytest.mark.parametrize(
    ("case", "is_throttled"),
    [
        (Case(100, 20, 70, 4096), True),
        mark_long(Case(1000, 500, 400, 256), False),
        mark_long(Case(1000, 500, 400, 4096), True),
        mark_long(Case(1000, 4096, 50, 4096), False),
        mark_long(Case(1000, 4096, 200, 4096), True),
    ],
    ids=str,
)
def test_busy_program_moves(case: Case, is_throttled: bool, tmp_path: Path) -> None:
    with run_busy_server(tmp_path, case) as (lab, probe):
        move = run_move(lab)
        assert (move["outcome"], move["attempt_count"]) == ("completed", 1), move
        assert ("throttle_factor: 4" in read_rounds(lab)) == is_throttled
    assert max(probe.latencies) < MAX_STALL_S


@pytest.mark.parametrize(
    ("case", "cause"),
    [
        mark_long(Case(100, 20, 4000, 4096), "even if throttled"),
        mark_long(Case(1000, 500, 400, 4096, request_cpu_us=6000), "falls behind its clients"),
    ],
    ids=str,
)
def test_too_busy_program_is_refused_unless_forced(case: Case, cause: str, tmp_path: Path) -> None:
    with run_busy_server(tmp_path, case) as (lab, probe):
        move = run_move(lab)
        assert move["outcome"] != "completed"
        assert cause in move["reason"]
        probe.wait_for_verification()
        assert max(probe.latencies) < MAX_STALL_S
        move = run_move(lab, "--force")
        assert (move["outcome"], move["is_state_lost"]) == ("completed", False), move
