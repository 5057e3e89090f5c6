"""The TLS client of a worker process that is killed must get a reset, also without namespaces."""

from support import report_result, run_dev_cluster

from test_forward_exits import KILL, create_tls_service, read_until_end

with run_dev_cluster("--control-nodes=1") as cluster:
    endings = {}
    for mode in ("namespaces", "host"):
        port = create_tls_service(cluster, mode, mode)
        endings[mode] = read_until_end(cluster, port, f"pass_to_worker(client, {KILL!r})")[1]
assert endings["namespaces"] == "reset", "the control case got no reset"
report_result(endings["host"] == "reset", f"expected a reset; observed {endings['host']}")
