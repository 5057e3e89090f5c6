"""A connection must be able to return to a machine whose conntrack still has its old entry."""

import subprocess
import tempfile
from pathlib import Path

from support import report_result

from gateway_evacuation import run_evacuation_lab
from test_gateway_evacuation import connect_client, exchange_line

CHAIN = "chain input { type filter hook input priority 0; ct state invalid drop; }"
# Moves the sequence numbers beyond the window of the old entry.
REQUEST, REQUEST_COUNT = b"x" * 10_000, 200

with (
    tempfile.TemporaryDirectory() as directory,
    run_evacuation_lab(Path(directory), "--hosts=1") as machines,
):
    lab, (first, second) = machines.lab, machines.lab.gateways
    for gateway in lab.gateways:
        with lab.enter_namespace(gateway.name):
            subprocess.run(["nft", f"table inet test {{ {CHAIN}; }}"], check=True)
    client, checker = connect_client(machines.create_ledgers(1)[0], first.public_ip)
    with client, client.makefile("rb") as replies:
        lab.run_command("gateway", "evacuate", first.name)
        for _ in range(REQUEST_COUNT):
            client.sendall(REQUEST + b"\n")
            checker.check_reply(REQUEST, replies.readline().removesuffix(b"\n"))
        result = lab.run_command("gateway", "evacuate", second.name, "--timeout=30", check=False)
        with lab.enter_namespace(first.name):
            Path("/proc/sys/net/netfilter/nf_conntrack_tcp_be_liberal").write_text("1")
        # The control case, unless the first attempt has succeeded.
        lab.run_command("gateway", "evacuate", second.name)
        exchange_line(client, checker)
report_result(result.returncode == 0, f"expected no error; observed {result.stderr.strip()!r}")
