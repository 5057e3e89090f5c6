"""How gateway pressure and failure domains affect the admission and placement of moves."""

import contextlib
import json
from pathlib import Path

from cluster import run_dev_cluster, wait_until
from pressure import raise_descriptor_limit
from scripted_client import SMALL_CLUSTER_OPTIONS, ScriptedEndpoint, check_echo

PRESSURE_PERCENT = 90
MAX_PRESSURE_DELAY_MS = 4000
# At their minimum of 64 bytes, this many base windows fill 98% of their pool in a budget of 1 MiB.
CLIENT_COUNT = 8000


def test_gateway_with_full_windows_delays_a_move_but_does_not_block_it(tmp_path: Path) -> None:
    raise_descriptor_limit()
    options = [
        *SMALL_CLUSTER_OPTIONS,
        "--set=gateway.buffer_mib=1",
        "--set=control.scheduler.queue_timeout_ms=100",
        f"--set=control.scheduler.max_pressure_delay_ms={MAX_PRESSURE_DELAY_MS}",
    ]
    with run_dev_cluster(tmp_path, *options) as cluster, contextlib.ExitStack() as stack:
        endpoint = ScriptedEndpoint(cluster)
        client = stack.enter_context(endpoint.connect("echo"))
        check_echo(client)
        for _ in range(CLIENT_COUNT):
            stack.enter_context(endpoint.open_socket())

        def is_pressure_reported() -> bool:
            load = cluster.run_json("gateway", "list")[0]["load"]
            assert load["budget_used_bytes"] * 100 < load["budget_limit_bytes"] * PRESSURE_PERCENT
            has_all_clients = load["connection_count"] > CLIENT_COUNT
            return bool(has_all_clients and load["pressure_percent"] >= PRESSURE_PERCENT)

        wait_until(is_pressure_reported, "the gateway to report pressure")
        refusal = cluster.run_command("move", endpoint.name, "--json", check=False)
        assert "buffer memory" in json.loads(refusal.stdout)["reason"]
        move = cluster.run_json("move", endpoint.name, "--timeout=60")
        assert move["outcome"] == "completed"
        assert move["admitted_at_ms"] - move["requested_at_ms"] >= MAX_PRESSURE_DELAY_MS
        check_echo(client)


def test_move_leaves_the_machine_of_its_source(tmp_path: Path) -> None:
    options = ["--gateways=1", "--control-nodes=1", "--hosts=4"]
    with run_dev_cluster(tmp_path, *options, '--set=host-4.failure_domain="other"') as cluster:
        cluster.create_service("ledger", "tcp")
        for _ in range(8):
            move = cluster.run_json("move", "ledger")
            assert "host-4" in (move["source"]["host"], move["target"]["host"])
