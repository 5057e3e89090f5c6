"""Outbound connections through gateways that share an address behind ECMP."""

from pathlib import Path

from databases import DATABASE_IP
from forwarded_server import EvaluatingClient, build_evaluating_command
from outbound_support import Destination, create_server
from shared_addresses import NO_OWN_ADDRESSES, SHARED_IP, run_shared_lab, set_next_hops


def test_uncordoned_gateway_takes_connections_without_a_restart(tmp_path: Path) -> None:
    with (
        run_shared_lab(tmp_path, "--hosts=1", NO_OWN_ADDRESSES) as machines,
        Destination(DATABASE_IP) as destination,
    ):
        lab, (gateway, *others) = machines.lab, machines.lab.gateways
        _, port = create_server(lab, "server", build_evaluating_command())
        lab.run_command("gateway", "evacuate", gateway.name)
        lab.run_command("gateway", "uncordon", gateway.name)
        for other in others:
            other.kill()
        set_next_hops(machines, [gateway])
        with EvaluatingClient((SHARED_IP, port)) as client:
            destination.exchange_bytes(client, destination.open_connection(client))
