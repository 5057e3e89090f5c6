"""On a slow link between two gateways, an evacuation never ends, and stalls and then resets the moved clients.

100 ledger clients send a few bytes a second. 300 clients of a second service have stopped reading, so their sockets
are full. Nothing else uses the link of 30 Mbit/s, which carries all those sockets in about 10 s. To shorten the run,
`timeouts.keepalive_ms` is 15 s instead of 60 s. The evacuation may succeed or be refused. It needs `tc`.
"""

import contextlib
import socket
import sys
import time

from stress_support import (
    BASE_PORT,
    BINARY,
    StallProbe,
    limit_link_rate,
    report_result,
    run_evacuation_lab,
    send_ledger_request,
)

LEDGER_CLIENT_COUNT, STALLED_CLIENT_COUNT, PROBE_COUNT = 100, 300, 20
DOWNLOAD_SERVER = """
import os, socket
listener, clients = socket.create_server(("0.0.0.0", int(os.environ["PORT"])), backlog=1024), []
while True:
    clients.append(listener.accept()[0])
    clients[-1].setblocking(False)
    clients[-1].send(bytes(400_000))
"""


def run_evacuation(rate):
    """Returns the command's error or None, and the probes."""
    with (
        run_evacuation_lab("--set=gateway.timeouts.keepalive_ms=15000") as lab,
        contextlib.ExitStack() as stack,
    ):
        ip = lab.nodes["gateway-1"]["public_ip"]
        lab.create_service("ledger", "--listen", f"tcp://0.0.0.0:{BASE_PORT}")
        command = [
            BINARY,
            "sidecar",
            "--forward",
            "127.0.0.1:0",
            "--",
            sys.executable,
            "-c",
            DOWNLOAD_SERVER,
        ]
        lab.create_service(
            "download", "--listen", f"tcp://0.0.0.0:{BASE_PORT + 1}", command=command
        )
        limit_link_rate(lab, "gateway-1", "gateway-2", rate)
        clients = [
            socket.create_connection((ip, BASE_PORT), 60) for _ in range(LEDGER_CLIENT_COUNT)
        ]
        stalled_clients = [
            socket.create_connection((ip, BASE_PORT + 1), 60) for _ in range(STALLED_CLIENT_COUNT)
        ]
        probes = [
            stack.enter_context(StallProbe(lambda client=client: send_ledger_request(client), 0.2))
            for client in clients[:PROBE_COUNT]
        ]
        time.sleep(3)
        document = lab.run_command(
            "gateway", "evacuate", "gateway-1", "--to=gateway-2", timeout_s=70
        )
        stack.close()
        for client in clients + stalled_clients:
            client.close()
        return document.get("message"), probes


error, probes = run_evacuation("10gbit")
assert error is None and not any(it.error or it.get_max_stall_s() > 2 for it in probes), (
    f"control case: {error}"
)
error, probes = run_evacuation("30mbit")
errors = [it.error for it in probes if it.error]
report_result(
    not errors and "the evacuation continues" not in (error or ""),
    f"{len(errors)} of {PROBE_COUNT} ledger clients failed {set(map(repr, errors))}, longest stall "
    f"{max(it.get_max_stall_s() for it in probes):.1f} s; the command: {error or 'succeeded'}",
)
