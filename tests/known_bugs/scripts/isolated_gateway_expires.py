"""A gateway that an instance hears must stay on the roster, also if both are cut off from all other nodes."""

import time

from known_support import Outcome, connect_ledger, create_ledger, run_cases
from support import run_lab

REMOVAL_TIMEOUT_S = 12


def run_case(name):
    setting = f"--set=control.scheduler.gateway_removal_timeout_ms={REMOVAL_TIMEOUT_S * 1000}"
    with run_lab(setting) as cluster:
        host = create_ledger(cluster)["holder"]["host"]
        client = connect_ledger(cluster)
        cluster.add_partition(f"--from=gateway-1,{host}", f"--to={name}")
        deadline = time.monotonic() + 3 * REMOVAL_TIMEOUT_S
        while time.monotonic() < deadline:
            assert client.verify_request(), client.error
            time.sleep(0.5)
        has_expired = any("off the roster" in it["action"] for it in cluster.run_json("audit"))
        return Outcome(not has_expired, f"expired={has_expired}")


run_cases(run_case, ["control"], ["control,gateway,agent"], "the gateway to stay on the roster")
