"""A build that cannot start overwrites the program of a server with `--working-directory`. A forced rollout leaves that server down.

In the control case the server has the directory that its agent gives it.
"""

from operator_support import Cluster, enter_private_network, report_result
from rollouts_support import create_server, install_server, read_events, send_request


def run_case(has_own_directory):
    """Returns the server's reply after the rollout."""
    with Cluster("--control-nodes=1", "--set=control.scheduler.min_healthy_ms=1000") as cluster:
        create_server(cluster, 0, install_server(cluster, "a.py", "v1"), has_own_directory)
        install_server(cluster, "a.py", "bad")
        assert "halted" in cluster.run_command("rollout", "start", "--force", check=False).text
        reply = send_request(cluster, 0, timeout_s=15)
        print("starts of the failed build:", read_events(cluster).count("bad start"))
        return reply


enter_private_network()
assert (reply := run_case(False)) == "1 v1", f"control case: {reply}"
reply = run_case(True)
report_result(reply == "1 v1", f"the reply after the halted rollout is {reply!r}, expected '1 v1'")
