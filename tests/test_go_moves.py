"""A move carries a Go `ConnServer`'s whole process, whatever that has declared."""

import contextlib
from pathlib import Path

from cluster import Cluster
from go_programs import LineClient, build_go_program
from sidecar_commands import wrap_in_sidecar

REQUESTS = [
    *("local", "file", "sync-map", "interface", "tokens", "worker-pool"),
    *("pointer", "stopped-timer", "activated-timer"),
]


def test_undeclared_values_and_a_blocked_handler_continue(cluster: Cluster, tmp_path: Path) -> None:
    command = wrap_in_sidecar([build_go_program(tmp_path, "undeclared", "-ldflags=-s -w")])
    port = cluster.create_service("undeclared", "tcp", command=command)["tcp"]
    address = cluster.gateways[0].public_ip, port
    with contextlib.ExitStack() as stack:
        client, blocked = LineClient(stack, address), LineClient(stack, address)

        def check_counts(expected: str) -> None:
            replies = {request: client.send_request(request) for request in REQUESTS}
            assert replies == dict.fromkeys(REQUESTS, expected)

        check_counts("1")
        assert blocked.send_request("transfer") == "started"
        for expected, options in [("2", []), ("3", ["--force"])]:
            host = cluster.get_holder("undeclared")["host"]
            cluster.run_command("move", "undeclared", *options)
            assert cluster.get_holder("undeclared")["host"] != host
            check_counts(expected)
        assert LineClient(stack, address).send_request("total") == "100"
        assert blocked.recv() == "ended"
