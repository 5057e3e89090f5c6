"""A development cluster whose two hosts have their own files, as separate machines do."""

import contextlib
import os
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from cluster import Cluster, run_dev_cluster, wait_until
from forwarded_server import NOBODY_ID

# Arguments: the host's directory, the mount point of its disk, and the agent's command.
MOUNT_SCRIPT = 'mount --bind "$1/tmp" /tmp && mount --bind "$1/disk" "$2" && shift 2 && exec "$@"'


@dataclass
class SeparateHosts:
    cluster: Cluster
    directory: Path

    @property
    def disk_path(self) -> Path:
        """A directory that each host has on its own, like `/tmp`."""
        return self.directory / "disk"

    @property
    def shared_path(self) -> Path:
        """A directory that is the same on all hosts."""
        return self.directory / "shared"

    def translate_path(self, host: str, path: str | Path) -> Path:
        """Return the test's name for a `path` of `host` that is below `/tmp` or `disk_path`."""
        base = "/" if Path(path).is_relative_to("/tmp") else self.directory
        return self.directory / host / Path(path).relative_to(base)

    def list_host_names(self, service_name: str) -> list[str]:
        """Return the host of the service's holder, and then the other one."""
        holder_host = self.cluster.get_holder(service_name)["host"]
        return sorted((it.name for it in self.cluster.agents), key=lambda it: it != holder_host)


@contextlib.contextmanager
def run_separate_hosts() -> Iterator[SeparateHosts]:
    """Run the agents with Landlock, as `nobody`, or as the current user unless that is root."""
    if os.geteuid() == 0:
        unshare = ["unshare", "--mount"]
        prefix = ["setpriv", f"--reuid={NOBODY_ID}", f"--regid={NOBODY_ID}", "--clear-groups"]
    else:
        unshare = ["unshare", "--mount", "--map-current-user", "--keep-caps"]
        prefix = ["setpriv", "--inh-caps=-all", "--ambient-caps=-all"]
    prefix += ["env", "-u", "TMPDIR", "PATH=/usr/local/bin:/usr/bin:/bin:/usr/sbin"]
    options = "--set=agent.isolate_instances=true", "--control-nodes=1", "--gateways=1", "--hosts=2"
    with contextlib.ExitStack() as stack:
        state_directory, directory = (
            Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp"))) for _ in range(2)
        )
        for path in state_directory, directory, directory / "disk", directory / "shared":
            create_public_directory(path)
        cluster = stack.enter_context(
            run_dev_cluster(state_directory / "cluster", *options, prefix=prefix)
        )
        hosts = SeparateHosts(cluster, directory)
        for agent in cluster.agents:
            for name in "", "tmp", "disk":
                create_public_directory(directory / agent.name / name)
            agent.kill()
            paths = [str(directory / agent.name), str(hosts.disk_path)]
            agent.command[:0] = [*unshare, "sh", "-c", MOUNT_SCRIPT, "sh", *paths, *prefix]
            cluster.restart_node(agent)
            wait_until(agent.is_ready, f"the readiness of {agent.name}")
        yield hosts


def create_public_directory(path: Path) -> None:
    path.mkdir(exist_ok=True)
    path.chmod(0o777)
