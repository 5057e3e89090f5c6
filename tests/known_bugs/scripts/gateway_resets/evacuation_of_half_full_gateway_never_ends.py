"""An evacuation never ends if one service's clients take over half of the gateway's descriptors.

The limit is 4,096, the gateway has one worker, and all clients are idle. A refusal before the first batch is correct.
"""

import resource
import socket

from stress_support import BASE_PORT, report_result, run_evacuation_lab, send_ledger_request

DESCRIPTOR_LIMIT = 4096


def run_evacuation(client_count):
    """Returns None unless the evacuation still runs after 40 s."""
    with run_evacuation_lab() as lab:
        clients = []
        for index, count in enumerate([100, client_count]):
            lab.create_service(f"ledger-{index}", "--listen", f"tcp://0.0.0.0:{BASE_PORT + index}")
            address = (lab.nodes["gateway-1"]["public_ip"], BASE_PORT + index)
            clients += [socket.create_connection(address, 10) for _ in range(count)]
        for client in clients:
            send_ledger_request(client)
        command = ("gateway", "evacuate", "gateway-1", "--to=gateway-2")
        dry_run_error = lab.run_command(*command, "--dry-run").get("message")
        error = lab.run_command(*command, timeout_s=40).get("message", "")
        assert client_count > DESCRIPTOR_LIMIT // 2 or not error, f"control case: {error}"
        cancellation_error = (
            lab.run_command("gateway", "uncordon", "gateway-1").get("message") if error else None
        )
        for client in clients:
            send_ledger_request(client)
            client.close()
        if "the evacuation continues" in error:
            return f"dry run: {dry_run_error or 'no blocker'}; evacuation: {error}; uncordon: {cancellation_error}"
        return None


resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
run_evacuation(1500)
failure = run_evacuation(2200)
report_result(
    failure is None,
    f"with 2200 clients and {DESCRIPTOR_LIMIT} descriptors: {failure or 'the evacuation ended'}",
)
