"""A forced rollout whose only canary fails on its files reports that two services have lost their state."""

from operator_support import Cluster, enter_private_network, report_result
from rollouts_support import build_command, create_server, install_server

enter_private_network()
with Cluster("--control-nodes=1") as cluster:
    create_server(cluster, 0, install_server(cluster, "a.py", "v1"), False)
    cluster.run_command(
        "service",
        "update",
        "server-0",
        "--",
        *build_command(cluster, install_server(cluster, "b.py", "badfiles")),
    )
    text = cluster.run_command("rollout", "start", "--force", check=False).text
summary = next(line for line in text.splitlines() if "halted" in line)
report_result("2 services lost" not in summary, summary)
