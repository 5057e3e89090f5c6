"""P9: a host is killed or isolated at each step of a replicated move, which must cost nothing."""

import contextlib
import itertools
import signal
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from cluster import wait_until
from faults.handover import signal_group
from faults.load import run_checked_load
from faults.scenario import LAB_OPTIONS, check_nodes_running
from faults.service import FREEZE_TIMEOUT_MS, LedgerService, RecordedService
from lab import Lab, run_lab
from sidecar_commands import LANGUAGES, build_node_command, build_python_command, wrap_in_sidecar

STEPS = ["start", "list_parts", "restore_part", "drain", "freeze", "restore", "activate", "stop"]
ROLES = ["source", "target", "replica", "next_replica"]
QUICK_CELLS = [("freeze", "replica"), ("restore", "next_replica")]

QUICK_ISOLATION_CELLS = [("restore", "replica"), ("activate", "target")]


class PartsService(RecordedService):
    """A new service with a replica that runs parts_service.py or parts_service.mjs."""

    def __init__(self, lab: Lab, language: str) -> None:
        self.lab = lab
        self.directory = lab.directory / "records"
        self.directory.mkdir()
        script = Path(__file__).with_name("parts_service.py")
        if language == "python":
            command = build_python_command(script)
            command[1] += f":{script.parents[1]}"  # Extends PYTHONPATH.
        else:
            command = build_node_command(str(script.with_suffix(".mjs")))
        option = f"--freeze-timeout-ms={FREEZE_TIMEOUT_MS}"
        command = wrap_in_sidecar([*command, str(self.directory)], option)
        LedgerService.__init__(self, lab, "parts", command)
        lab.run_command("service", "update", self.name, "--replicas=1")

    def check_history(self) -> None:
        """A failover repeats input, so the instances' own records may have duplicates."""
        self.check_state()
        LedgerService.check_history(self)

    def check_state(self) -> None:
        assert not self.list_pids("stale_parts"), "an instance restored stale parts"
        assert self.read_route()["generation"] == 1, "the service was taken over"

    def list_pids(self, kind: str) -> set[int]:
        return {event.pid for event in self.read_events() if event.kind == kind}

    def find_host(self, pid: int) -> str | None:
        with contextlib.suppress(OSError):
            for agent in self.lab.agents:
                if Path(f"/proc/{pid}/ns/net").samefile(f"/proc/{agent.pid}/ns/net"):
                    return agent.name
        return None

    def wait_for_protection(self) -> Any:
        def read_protected_route() -> Any:
            if self.lab.run_json("status")["moves"]:
                return None
            route = self.read_route()
            return None if route["unprotected_reason"] else route

        return wait_until(read_protected_route, "the end of the move and a replica in sync")

    def move_to_breakpoint(self, step: str, role: str) -> str:
        """Start a move, wait for the breakpoint `step`, and return the host of `role`."""
        route, old_pids = self.wait_for_protection(), self.list_pids("start")
        hosts = {"source": route["holder"]["host"], "replica": route["replicas"][0]["host"]}
        self.arm_breakpoint(step)
        self.run_move("--no-wait")
        self.wait_for_breakpoint(step)
        wait_until(lambda: len(self.list_pids("start") - old_pids) > 1, "a target and its replica")
        route = self.read_route()
        hosts["target"] = (route["target"] or route["holder"])["host"]
        new_hosts = {self.find_host(pid) for pid in self.list_pids("start") - old_pids}
        hosts["next_replica"] = next(it for it in new_hosts if it and it != hosts["target"])
        return str(hosts[role])

    @contextlib.contextmanager
    def isolate_host_in_move(self, step: str, role: str) -> Iterator[None]:
        """From the breakpoint `step` on, leave the host of `role` only its path to control."""
        host = self.move_to_breakpoint(step, role)
        peers = ["gateway", *(agent.name for agent in self.lab.agents if agent.name != host)]
        self.lab.add_partition(f"--from={host}", f"--to={','.join(peers)}")
        self.release_breakpoint(step)
        yield
        self.lab.heal_partitions()

    @contextlib.contextmanager
    def kill_host_in_move(self, step: str, role: str) -> Iterator[None]:
        """Kill the host of `role` at the breakpoint `step`, and restart it after the context."""
        host = self.move_to_breakpoint(step, role)
        pids = [pid for pid in self.list_pids("start") if self.find_host(pid) == host]
        agent = self.lab.get_node(host)
        agent.kill()
        for pid in pids:
            signal_group(pid, signal.SIGKILL)
        self.release_breakpoint(step)
        yield
        self.lab.restart_node(agent)


@pytest.mark.parametrize(
    ("step", "role"),
    [
        pytest.param(*cell, marks=[] if cell in QUICK_CELLS else pytest.mark.full_matrix)
        for cell in itertools.product(STEPS, ROLES)
    ],
)
def test_replicated_service_survives_a_host_kill_in_a_move(
    step: str, role: str, tmp_path: Path
) -> None:
    with run_lab(tmp_path, *LAB_OPTIONS) as lab:
        service = PartsService(lab, "python")
        with run_checked_load(service) as load:
            with service.kill_host_in_move(step, role):
                load.wait_for_progress()
            service.wait_for_protection()
            load.wait_for_progress()
        check_nodes_running(lab)


@pytest.mark.parametrize(
    ("step", "role"),
    [
        pytest.param(*cell, marks=[] if cell in QUICK_ISOLATION_CELLS else pytest.mark.full_matrix)
        for cell in itertools.product(STEPS, ROLES)
    ],
)
def test_replicated_service_survives_a_host_that_keeps_only_control_in_a_move(
    step: str, role: str, tmp_path: Path
) -> None:
    with run_lab(tmp_path, *LAB_OPTIONS) as lab:
        service = PartsService(lab, "python")
        with run_checked_load(service) as load:
            with service.isolate_host_in_move(step, role):
                load.wait_for_progress()
                # The first replies may precede the release.
                time.sleep(2)
                load.wait_for_progress()
            service.wait_for_protection()
            load.wait_for_progress()
        check_nodes_running(lab)


@pytest.mark.parametrize("language", LANGUAGES)
def test_replicas_get_every_dirty_part_around_moves(language: str, tmp_path: Path) -> None:
    totals: list[int] = []
    is_stopping = threading.Event()

    def send_requests(address: tuple[str, int]) -> None:
        with socket.create_connection(address, 60) as client, client.makefile("rb") as lines:
            while not is_stopping.wait(0.005):
                client.sendall(b"request last\n")
                totals.append(int(lines.readline().split()[2]))

    def wait_for_replies() -> None:
        expected_count = len(totals) + 3
        wait_until(lambda: len(totals) >= expected_count or result.done(), "replies")

    with run_lab(tmp_path, *LAB_OPTIONS) as lab, ThreadPoolExecutor(1) as executor:
        service = PartsService(lab, language)
        address = (lab.gateways[0].public_ip, service.endpoint.ports["tcp"])
        result = executor.submit(send_requests, address)
        try:
            # The parts that each aborted pause has sent to its target must still reach the replica.
            (service.directory / "fail_restore").touch()
            assert lab.run_command("move", service.name, check=False).returncode != 0
            (service.directory / "fail_restore").unlink()
            for cell in [("freeze", "source"), ("activate", "target")]:
                lab.run_command("readdress", service.name)
                with service.kill_host_in_move(*cell):
                    wait_for_replies()
            service.check_state()
        finally:
            is_stopping.set()
        result.result()
    assert totals == list(range(1, len(totals) + 1))
