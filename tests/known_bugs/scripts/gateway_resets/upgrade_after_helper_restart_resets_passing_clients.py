"""On a shared address, an upgrade after a restart of the network helper resets other gateways' clients.

The clients belong to gateway-1. After a route change their packets pass through gateway-2, which is upgraded.

Control: only the upgrade.
Triggers: the documented change of `shared_networks` ("restart the helper with the new value, and then
upgrade the gateway"), and the same two steps without a change, as for a new binary.
"""

import random
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from gateway_support import (
    BASE_PORT,
    SHARED_IP,
    SHARED_NETWORK,
    restart_helper,
    run_evacuation_lab,
    set_next_hops,
    upgrade_gateway,
)
from support import send_request

CLIENT_COUNT, UPGRADE_COUNT, REQUEST_INTERVAL_S = 200, 6, 0.5


def send_requests(client, is_stopped):
    """Return the name of the error that has ended the connection, or None."""
    sequence = 1
    try:
        while not is_stopped():
            sequence += 1
            assert send_request(client)[0] == str(sequence)
            time.sleep(random.uniform(0, 2 * REQUEST_INTERVAL_S))
    except OSError as error:
        return type(error).__name__
    return None


def run_case(restarts_helper, changes_networks):
    """Return the clients' errors."""
    options = ["--gateways=2", "--hosts=1", "--shared-addresses"]
    with run_evacuation_lab(*options, f'--set=gateway.public_ips=["{SHARED_IP}"]') as lab:
        lab.create_service("ledger", f"--listen=tcp://0.0.0.0:{BASE_PORT}")
        set_next_hops(lab, "gateway-1")
        clients = [
            socket.create_connection((SHARED_IP, BASE_PORT), 20) for _ in range(CLIENT_COUNT)
        ]
        assert all(send_request(client)[0] == "1" for client in clients)
        set_next_hops(lab, "gateway-2")
        config, is_stopped = Path(lab.nodes["gateway-2"]["config_file"]), False
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            results = [executor.submit(send_requests, it, lambda: is_stopped) for it in clients]
            try:
                for index in range(UPGRADE_COUNT):
                    time.sleep(1.3)
                    if changes_networks:
                        prefix = f'shared_networks = ["{SHARED_NETWORK}"'
                        networks = f'{prefix}, "198.21.{index}.0/24"'
                        config.write_text(config.read_text().replace(prefix, networks))
                    if restarts_helper:
                        restart_helper(lab, "gateway-2")
                    time.sleep(3 * changes_networks)
                    upgrade_gateway(lab, "gateway-2")
                time.sleep(2)
            finally:
                is_stopped = True
        errors = [it.result() for it in results if it.result()]
    print(
        f"restarts_helper={restarts_helper}, changes_networks={changes_networks}: {len(errors)} errors"
    )
    return errors


assert not run_case(restarts_helper=False, changes_networks=False), "the control case has failed"
changed, unchanged = (run_case(True, changes_networks) for changes_networks in [True, False])
if changed or unchanged:
    sys.exit(
        f"FAIL: of {CLIENT_COUNT} clients, {len(changed)} got {sorted(set(changed + unchanged))} with a "
        f"change of shared_networks, and {len(unchanged)} without one"
    )
print("OK")
