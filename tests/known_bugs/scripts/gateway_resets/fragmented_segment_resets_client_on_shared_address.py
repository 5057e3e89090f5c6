"""On a shared address, a fragmented TCP segment resets its connection once the router picks another gateway.

The client's packets lack the DF bit, and the router's MTU towards the gateways is 1300, as behind a tunnel.
"""

import socket

from stress_support import BASE_PORT, report_result, run_evacuation_lab, run_in_member, wait_until

SHARED_IP, SHARED_NETWORK = "198.19.0.7", "198.19.0.0/16"
IP_MTU_DISCOVER, IP_PMTUDISC_DONT = 10, 0


def set_next_hop(lab, gateway_name):
    ip = lab.nodes[gateway_name]["public_ip"].replace("198.20.", "198.18.")
    run_in_member(lab, "router", f"ip route replace {SHARED_NETWORK} via {ip} mtu lock 1300")


def run_client(lab, second_gateway_name, request_bytes):
    """Returns the connection's error, or None."""
    set_next_hop(lab, "gateway-1")
    with socket.socket() as client, client.makefile("rb") as reader:
        client.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT)
        client.settimeout(15)
        client.connect((SHARED_IP, BASE_PORT))
        try:
            for index, request in enumerate([b"first", b"second", *[b"x" * request_bytes] * 5]):
                client.sendall(request + b"\n")
                assert reader.readline().endswith(request + b"\n")
                if index == 0:
                    set_next_hop(lab, second_gateway_name)
        except OSError as error:
            return error
    return None


def are_routes_announced(lab):
    return all(
        it["load"]["addressing"]["route_state"] == "announced"
        for it in lab.run_command("gateway", "list")
    )


with run_evacuation_lab("--shared-addresses") as lab:
    assert wait_until(lambda: are_routes_announced(lab))
    lab.create_service("ledger", "--listen", f"tcp://{SHARED_IP}:{BASE_PORT}")
    assert run_client(lab, "gateway-1", 5000) is None, (
        "control case: fragments without a route change"
    )
    assert run_client(lab, "gateway-2", 100) is None, (
        "control case: a route change without fragments"
    )
    errors = [error for _ in range(5) if (error := run_client(lab, "gateway-2", 5000))]
report_result(
    not errors,
    f"{len(errors)} of 5 clients failed at a request of 5000 bytes after a route change: {errors[:1]}",
)
