"""Listen URLs change their owners behind a stale gateway, while new clients dial all of them."""

import contextlib
import json
import random
import time
from pathlib import Path

import pytest

from cluster import LEDGER_COMMAND, Node, wait_until
from faults.ownership import Endpoint, run_probes
from faults.scenario import run_scenario
from faults.transports import WEBSOCKET_PATH
from lab import Lab

SEED_COUNT = 24
SERVICE_NAMES = ["red", "green", "blue"]
FAULTS = ["stale_gateway", "stale_gateway_and_host", "isolated_gateway_and_host", "gateway-pause"]
CHANGES = ["upgrade", "delete", "restore", "shadow"]
EFFECT_TIMEOUT_S = 4


class Routes:
    """Changes the listen URLs of `SERVICE_NAMES`, and records each endpoint's owner."""

    def __init__(self, lab: Lab, generator: random.Random) -> None:
        self.lab, self.generator = lab, generator
        names, paths = ["?server_name=localhost", ""], [WEBSOCKET_PATH, ""]
        suffixes = {"tcp": [""], "tls": names, "quic": names, "ws": paths, "wss": paths}
        self.endpoints = [Endpoint(it, lab.allocate_port(), suffixes[it]) for it in suffixes]
        self._fixed_urls = {name: f"tcp://0.0.0.0:{lab.allocate_port()}" for name in SERVICE_NAMES}

    def swap_urls(self) -> None:
        """Give each URL to a random service or to none, and create the deleted services."""
        urls = [url for endpoint in self.endpoints for url in endpoint.list_urls()]
        self.assign_urls({url: self.generator.choice([*SERVICE_NAMES, None]) for url in urls})

    def shadow_urls(self, wide_owner: str, specific_owner: str | None) -> None:
        """Give each endpoint's widest URL to one service, and its more specific one to another."""
        url_owners: dict[str, str | None] = {}
        for *specific_urls, wide_url in map(Endpoint.list_urls, self.endpoints):
            url_owners |= {wide_url: wide_owner} | dict.fromkeys(specific_urls, specific_owner)
        self.assign_urls(url_owners)

    def assign_urls(self, url_owners: dict[str, str | None]) -> None:
        urls = {
            name: [fixed_url, *(url for url, owner in url_owners.items() if owner == name)]
            for name, fixed_url in self._fixed_urls.items()
        }
        services = [
            {"name": name, "listen": urls[name], "command": LEDGER_COMMAND} for name in urls
        ]
        path = self.lab.directory / "services.json"
        path.write_text(json.dumps({"services": services}))
        self.run_change("apply", "-f", str(path))

    def run_change(self, *arguments: str) -> None:
        request_time = time.monotonic()
        self.lab.run_command(*arguments)
        self.record_owners(request_time)

    def record_owners(self, request_time: float) -> None:
        services = self.lab.run_json("service", "list")
        url_owners = {url: service["name"] for service in services for url in service["listen"]}
        for endpoint in self.endpoints:
            endpoint.record_owner(request_time, url_owners)

    def wait_for_owners(self, gateways: list[Node], timeout_s: float = 30) -> None:
        def list_outdated_endpoints() -> list[str]:
            return [
                f"{gateway.name}/{endpoint.scheme}/{endpoint.assignments[-1].owner}"
                for endpoint in self.endpoints
                for gateway in gateways
                if not endpoint.is_current(gateway)
            ]

        try:
            wait_until(lambda: not list_outdated_endpoints(), "the owners", timeout_s)
        except TimeoutError as error:
            raise TimeoutError(f"{error} {list_outdated_endpoints()}") from None


def move_to_host(lab: Lab, name: str, host: str) -> None:
    if wait_until(lambda: lab.get_holder(name), "a holder")["host"] != host:
        lab.run_command("move", name, f"--to={host}")


@pytest.mark.full_matrix
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_promises_hold_during_route_changes(seed: int, io_path: str, tmp_path: Path) -> None:
    generator = random.Random(seed)
    with run_scenario(tmp_path, io_path) as scenario:
        lab, routes = scenario.lab, Routes(scenario.lab, generator)
        with run_probes(lab, routes.endpoints):
            routes.swap_urls()
            routes.wait_for_owners(lab.gateways)
            backup_file = scenario.save_backup()
            for change in generator.sample(CHANGES, len(CHANGES)):
                # Any four consecutive seeds pair each change with each fault.
                fault = FAULTS[(CHANGES.index(change) + seed) % len(FAULTS)]
                print(fault, change)
                name, moving_name = generator.sample(SERVICE_NAMES, 2)
                if change == "shadow":
                    routes.shadow_urls(name, None)
                else:
                    routes.swap_urls()
                routes.wait_for_owners(lab.gateways)
                # The faults cut off the host of the recording service.
                host = lab.get_holder(scenario.service.name)["host"]
                move_to_host(lab, name, host)
                move_to_host(lab, moving_name, min({node.name for node in lab.agents} - {host}))
                with scenario.inject_fault(fault):
                    lab.run_command("move", moving_name, "--no-wait")
                    if change == "delete":
                        routes.run_change("service", "delete", name)
                    if change == "restore":
                        routes.run_change("restore", backup_file)
                    elif change == "shadow":
                        routes.shadow_urls(name, moving_name)
                    else:
                        routes.swap_urls()
                    # A change may stay pending until the fault ends.
                    with contextlib.suppress(TimeoutError):
                        routes.wait_for_owners(lab.gateways[1:], EFFECT_TIMEOUT_S)
                        print("effective during the fault")
                    if change == "upgrade" and fault != "gateway-pause":
                        scenario.upgrader.upgrade_gateway()
                routes.wait_for_owners(lab.gateways)

            with scenario.inject_fault("stale_gateway"):
                routes.swap_urls()
                routes.wait_for_owners(lab.gateways[1:])
                request_time = time.monotonic()
                scenario.restore_new_cluster()
            scenario.service.run_move()
            routes.record_owners(request_time)
            routes.wait_for_owners(lab.gateways)
        names = [probe.service_name for it in routes.endpoints for probe in it.probes]
        print(f"probes={len(names)} refused={names.count(None)}")
