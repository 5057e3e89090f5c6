"""The map keeps each revoked key for good, also after its last certificate has expired.

100 gateways join with a token, get certificates that last 15 s, and are revoked, as under an autoscaler. Control refuses
an expired certificate anyway. 60 s later the map must no longer have their keys. The control case checks that the
map lists them right after the revocation.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BINARY, Cluster, wait_until
from known_support import report_failures

NODE_COUNT, LIFETIME_S = 100, 15


def join_and_revoke_gateway(name):
    command = [BINARY, "init", "--join=-", f"--directory={cluster.root / name}", f"--name={name}"]
    subprocess.run(command, input=token, text=True, check=True, capture_output=True)
    cluster.run_command("key", "revoke", f"gateway/{name}")


def count_revoked_keys():
    return sum(key["is_revoked"] for key in cluster.get_json("key", "list"))


def measure_backup_size():
    path = cluster.root / f"backup-{time.monotonic_ns()}"
    cluster.run_command("backup", path)
    return path.stat().st_size


with Cluster(
    "--control-nodes=1",
    "--gateways=1",
    "--hosts=1",
    f"--set=control.certificate_lifetime_s={LIFETIME_S}",
) as cluster:
    initial_bytes = measure_backup_size()
    token = cluster.run_command(
        "key", "token", "--role=gateway", f"--max-uses={NODE_COUNT}"
    ).stdout.strip()
    with ThreadPoolExecutor(10) as executor:
        list(
            executor.map(
                join_and_revoke_gateway, [f"scaled-{index}" for index in range(NODE_COUNT)]
            )
        )
    assert count_revoked_keys() > 0, "control case: the map lists no revoked key"
    print("control case: the map lists revoked keys whose certificates are valid")
    time.sleep(LIFETIME_S)
    wait_until(lambda: time.sleep(1) or count_revoked_keys() == 0, 60)
    key_count, growth_bytes = count_revoked_keys(), measure_backup_size() - initial_bytes
report_failures(
    [
        f"60 s after their expiry, {key_count} revoked keys remain, and the backup has grown by {growth_bytes} bytes"
    ]
    if key_count
    else []
)
