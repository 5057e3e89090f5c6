"""A service under test: its operator commands, breakpoints and history."""

import json
from pathlib import Path
from typing import Any

from cluster import Cluster, wait_until
from faults.checks import CLIENT_CHECKS, INSTANCE_CHECKS
from faults.history import Event, History, RouteVersion
from faults.udp_checks import UDP_CLIENT_CHECKS, UDP_INSTANCE_CHECKS
from ledger_clients import SCHEMES, Ledger
from sidecar_commands import build_python_command, wrap_in_sidecar

# Above the default, which leaves time to inject a fault while the source is frozen.
FREEZE_TIMEOUT_MS = 3000


class LedgerService:
    """A new service that replies like the ledger example, and by default is it.

    It has every scheme with connections or, with `is_udp`, only plain UDP.
    """

    def __init__(
        self, cluster: Cluster, name: str, command: list[str] | None = None, *, is_udp: bool = False
    ) -> None:
        self.cluster = cluster
        self.name = name
        self.is_udp = is_udp
        self.history = History(name)
        self._acknowledged_labels: dict[str, str] = {}
        ports = cluster.create_service(name, *(["udp"] if is_udp else SCHEMES), command=command)
        self.endpoint = Ledger(name, ports, cluster.ca_file)
        self.read_route()

    def read_route(self) -> Any:
        return self._record_route(self.cluster.run_json("service", "get", self.name))

    def write_label(self) -> None:
        """Commit a change that raises the service's version. Every later read must contain it."""
        value = str(len(self.history.routes))
        route = self.cluster.run_json("service", "update", self.name, f"--label=write={value}")
        self._acknowledged_labels = {"write": value}
        self._record_route(route)

    def run_move(self, *options: str) -> None:
        self.cluster.run_command("move", self.name, *options)

    def check_history(self) -> None:
        self.read_route()
        assert any(session.received for session in self.history.sessions), "no traffic was recorded"
        for check in UDP_CLIENT_CHECKS if self.is_udp else CLIENT_CHECKS:
            check(self.history)

    def _record_route(self, route: Any) -> Any:
        expected = self._acknowledged_labels
        assert route["labels"] == expected, f"read labels {route['labels']}, expected {expected}"
        self.history.routes.append(RouteVersion(*(route[key] for key in RouteVersion._fields)))
        return route


class RecordedService(LedgerService):
    """A new service that runs recording_service.py."""

    def __init__(self, cluster: Cluster, name: str, *, is_udp: bool = False) -> None:
        self.directory = cluster.directory / "records" / name
        self.directory.mkdir(parents=True)
        script = build_python_command(Path(__file__).with_name("recording_service.py"))
        option = f"--freeze-timeout-ms={FREEZE_TIMEOUT_MS}"
        super().__init__(
            cluster, name, wrap_in_sidecar([*script, str(self.directory)], option), is_udp=is_udp
        )

    def arm_breakpoint(self, name: str) -> None:
        (self.directory / f"{name}.armed").touch()

    def wait_for_breakpoint(self, name: str) -> None:
        wait_until((self.directory / f"{name}.hit").exists, f"breakpoint {name}")

    def release_breakpoint(self, name: str) -> None:
        (self.directory / f"{name}.hit").unlink()

    def read_events(self, pid: int | None = None) -> list[Event]:
        """Return the events of `pid`, by default of all instances, ordered by time."""
        paths = self.directory.glob(f"{pid or '*'}.jsonl")
        lines = [line for path in paths for line in path.read_text().split("\n")[:-1]]
        return sorted((Event(**json.loads(line)) for line in lines), key=lambda event: event.time)

    def wait_for_event(self, pid: int, kind: str) -> None:
        wait_until(
            lambda: any(event.kind == kind for event in self.read_events(pid)), f"{kind} in {pid}"
        )

    def check_history(self) -> None:
        self.history.events = self.read_events()
        for check in UDP_INSTANCE_CHECKS if self.is_udp else INSTANCE_CHECKS:
            check(self.history)
        super().check_history()
