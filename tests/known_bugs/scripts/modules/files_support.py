"""Helpers for the scripts about private temporary directories."""

from connectors_support import RedisClient
from guards_support import *


def query_redis(cluster, name, *command):
    """Returns the reply, or the text of an error reply."""
    address = cluster.nodes["gateway-1"]["public_ip"], cluster.service_ports[name]

    def send_ping():
        with RedisClient(address) as client:
            return client.send_command("PING")

    assert wait_until(send_ping, 60), f"{name} does not answer PING"
    with RedisClient(address) as client:
        try:
            return client.send_command(*command)
        except ConnectionError as error:
            return f"error: {error}"
