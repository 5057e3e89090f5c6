"""A finished match's player who keeps sending must not reach the port's next owner."""

from gateway_support import start_cluster
from support import BASE_PORT, report_result

from cluster import wait_until
from udp_clients import Player

with start_cluster() as cluster:
    [gateway], url = cluster.gateways, f"udp://0.0.0.0:{BASE_PORT}"
    cluster.create_ledger("first", url)
    with Player(gateway.public_ip, BASE_PORT) as player:
        player.exchange()
        cluster.run_command("service", "delete", "first")
        cluster.create_ledger("second", url)
        assert not player.probe(1), "the control case got a reply before the restart"
        gateway.kill()
        cluster.restart_node(gateway)
        wait_until(gateway.is_ready, "the gateway's restart")
        with Player(gateway.public_ip, BASE_PORT) as new_player:
            wait_until(new_player.probe, "a new player's reply")
        reply = player.probe(10)
report_result(not reply, f"expected no reply; observed service={reply and reply.service}")
