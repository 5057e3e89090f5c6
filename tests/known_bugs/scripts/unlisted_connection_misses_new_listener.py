"""A carried connection must move after its list was emptied and its gateway's listener changed."""

from support import BASE_PORT, report_result, run_dev_cluster

from forwarded_server import EvaluatingClient, build_evaluating_command
from gateway_upgrade import create_upgrader
from outbound_support import Destination, find_carrier

with run_dev_cluster("--control-nodes=1") as cluster, Destination() as destination:
    listen = f"--listen=tcp://0.0.0.0:{BASE_PORT}"
    cluster.run_command("service", "create", "server", listen, "--", *build_evaluating_command())
    with EvaluatingClient((cluster.gateways[0].public_ip, BASE_PORT)) as client:
        peer = destination.open_connection(client)
        gateway = find_carrier(cluster, "server")
        cluster.run_command("outbound", "set", "--destinations=none")
        changes = {"outbound.address": f"{gateway.ip}:{BASE_PORT + 1}"}
        with create_upgrader(gateway) as upgrader, upgrader.change_config(changes):
            upgrader.upgrade_gateway()
            move = cluster.run_json("move", "server", check=False)
            destination.exchange_bytes(client, peer)
report_result(
    move["outcome"] == "completed",
    f"expected a completed move; observed {move['outcome']}: {move['reason']}",
)
