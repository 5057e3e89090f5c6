"""After an agent has adopted its instances without its data directory, `--stop-instances` exits with 0 although state is lost.

The other hosts are cordoned, so no service can move, and the command must name it.
"""

import os
import shutil
import subprocess
import time

from operator_support import BASE_PORT, BINARY, Cluster, enter_private_network, report_result


def shut_down_host(loses_directory):
    """Returns the exit status of the command, and whether the client is still connected."""
    with Cluster("--control-nodes=1", "--hosts=2") as cluster:
        cluster.create_ledger("chat", BASE_PORT, "--host", "host-1")
        client = cluster.connect_client(BASE_PORT)
        assert client.send_request().startswith("1 ")
        cluster.stop_node("host-1")
        if loses_directory:
            shutil.rmtree(cluster.nodes["host-1"]["data_directory"])
            os.mkdir(cluster.nodes["host-1"]["data_directory"], 0o700)
        cluster.start_node("host-1")
        time.sleep(2)
        assert client.send_request().startswith("2 "), "the agent did not adopt the instance"
        cluster.run_command("host", "cordon", "host-2")
        command = [
            BINARY,
            "agent",
            "--config",
            cluster.nodes["host-1"]["config_file"],
            "--stop-instances",
            "--timeout-s=30",
        ]
        status = subprocess.run(command, capture_output=True).returncode
        return status, client.send_request().startswith("3 ")


enter_private_network()
result = shut_down_host(loses_directory=False)
assert result == (1, False), f"control case: {result}"
print("control case: the command exits with 1 for the lost service")
status, is_connected = shut_down_host(loses_directory=True)
report_result(
    status != 0 or is_connected,
    f"--stop-instances exits with {status}, and the client is {'connected' if is_connected else 'reset, with the state lost'}",
)
