"""A small cluster, public certificates and an unprivileged agent. Needs `cryptography`, which `aioquic` installs."""

import socket
from pathlib import Path

from harness import Cluster

# Any user can run this interpreter, unlike that of a virtual environment.
SYSTEM_PYTHON = "/usr/bin/python3"


class SmallCluster(Cluster):
    """A `splice dev` cluster with one control node and one gateway."""

    def __init__(self, *options, host_count=1):
        super().__init__(
            "--control-nodes",
            "1",
            "--gateways",
            "1",
            "--hosts",
            str(host_count),
            "--set",
            "gateway.worker_count=2",
            *options,
        )

    def __enter__(self):
        super().__enter__()
        self.gateway_ip = self.nodes["gateway-1"]["public_ip"]
        self.gateway_config = Path(self.nodes["gateway-1"]["config_file"])
        return self

    def exchange_line(self, port):
        """Returns the reply to one line on a new connection, or the name of the error."""
        try:
            with socket.create_connection((self.gateway_ip, port), 3) as connection:
                connection.sendall(b"ping\n")
                return connection.recv(4096)
        except OSError as error:
            return type(error).__name__
