"""Services that run build_service.py, and their clients."""

import contextlib
import json
import socket
import sys
from pathlib import Path

from cluster import REPOSITORY_ROOT, SPLICE_BINARY, Cluster

SERVICE_SOURCE = (REPOSITORY_ROOT / "tests/build_service.py").read_text()
SERVICE_COUNT = 3


class Rooms:
    """Services on host-1 that share one script, each with one client."""

    def __init__(self, cluster: Cluster, script: Path, stack: contextlib.ExitStack) -> None:
        self.cluster, self.script = cluster, script
        self.install_build("first")
        self.clients: list[socket.socket] = []
        self.request_count = 0
        for index in range(SERVICE_COUNT):
            port = cluster.allocate_port()
            options = [f"--listen=tcp://0.0.0.0:{port}", "--host=host-1"]
            options += [f"--env=PYTHONPATH={REPOSITORY_ROOT}/sdk/python/src"]
            cluster.run_command("service", "create", f"room-{index}", *options, *self.get_command())
            client = socket.create_connection((cluster.gateways[0].public_ip, port), timeout=30)
            self.clients.append(stack.enter_context(client))
        assert self.query_builds() == ["first"] * SERVICE_COUNT

    def get_command(self) -> list[str]:
        return ["--", SPLICE_BINARY, "sidecar", "--", sys.executable, str(self.script)]

    def install_build(self, build: str) -> None:
        self.script.write_text(SERVICE_SOURCE.replace('"installed"', f'"{build}"'))

    def update_commands(self, build: str) -> None:
        for index in range(SERVICE_COUNT):
            self.cluster.run_command(
                "service", "update", f"room-{index}", *self.get_command(), build
            )

    def query_builds(self) -> list[str]:
        """Return the build that answers each surviving client, and check the service's state."""
        self.request_count += 1
        builds = []
        for client in self.clients:
            with contextlib.suppress(ConnectionError), client.makefile() as replies:
                client.sendall(b"?")
                if reply := replies.readline():
                    build, request_count = reply.split()
                    assert int(request_count) == self.request_count
                    builds.append(build)
        return builds

    def assert_only_canary_is_lost(self, *arguments: str) -> None:
        result = self.cluster.run_command(*arguments, "--json", check=False)
        assert result.returncode == 1
        assert "halted" in result.stderr
        assert json.loads(result.stdout)["lost_count"] == 1
        assert self.query_builds() == ["first"] * (SERVICE_COUNT - 1)
