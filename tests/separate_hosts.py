"""A development cluster whose two hosts have their own files, as separate machines do."""

import contextlib
import os
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

from cluster import SPLICE_BINARY, Cluster, run_dev_cluster, wait_until
from forwarded_server import NOBODY_ID, EvaluatingClient, build_evaluating_command

STARTUP = "import fcntl, mmap, tempfile; from pathlib import Path"
# Arguments: the host's directory, the mount point of its disk, the `splice` binary, and the agent's
# command. A binary below `/tmp` stays visible.
MOUNT_SCRIPT = """
set -e
case "$3" in /tmp/*) mkdir -p "$1${3%/*}" && touch "$1$3" && mount --bind "$3" "$1$3" ;; esac
mount --rbind "$1/tmp" /tmp
mount --bind "$1/disk" "$2"
shift 3
exec "$@"
"""
# Arguments: the host's name, and the agent's command.
SET_HOST_NAME = ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"']
# A declared file directly in a temporary directory makes the server use the host's directories.
SHARED_TEMPORARY_OPTION = "--disposable-path=/tmp/unused"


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

    def create_service(self, name: str, command: list[str]) -> tuple[str, int]:
        """Create a service whose `--working-directory` is on the disk of its host."""
        port = self.cluster.allocate_port()
        options = f"--listen=tcp://0.0.0.0:{port}", f"--working-directory={self.disk_path / name}"
        self.cluster.run_command("service", "create", name, *options, "--", *command)
        return self.cluster.gateways[0].public_ip, port

    def connect_to_new_server(self, name: str, *options: str) -> EvaluatingClient:
        command = build_evaluating_command(*options, startup=STARTUP)
        return EvaluatingClient(self.create_service(name, command))

    @contextlib.contextmanager
    def connect_to_neighbor(self, service_name: str) -> Iterator[EvaluatingClient]:
        """Run another service on the host of `service_name`."""
        name, port = f"{service_name}-neighbor", self.cluster.allocate_port()
        options = (
            f"--listen=tcp://0.0.0.0:{port}",
            f"--host={self.list_host_names(service_name)[0]}",
        )
        command = build_evaluating_command(startup=STARTUP)
        self.cluster.run_command("service", "create", name, *options, "--", *command)
        try:
            with EvaluatingClient((self.cluster.gateways[0].public_ip, port)) as client:
                yield client
        finally:
            self.cluster.run_command("service", "delete", name, check=False)

    def move_service(self, name: str) -> None:
        source, target = self.list_host_names(name)
        assert not self.cluster.run_json("move", name).get("is_state_lost")
        assert self.list_host_names(name) == [target, source]

    def attempt_refused_move(self, name: str) -> str:
        """Return the cause."""
        holder = self.cluster.get_holder(name)
        result = self.cluster.run_command("move", name, check=False)
        assert result.returncode != 0
        assert self.cluster.get_holder(name)["pid"] == holder["pid"]
        return result.stdout + result.stderr


@pytest.fixture(scope="module", name="hosts")
def run_separate_hosts() -> Iterator[SeparateHosts]:
    with start_separate_hosts() as hosts:
        yield hosts


@contextlib.contextmanager
def start_separate_hosts(is_root: bool = False) -> Iterator[SeparateHosts]:
    """Run the agents with Landlock, as `nobody`, or as the current user unless that is root.

    With `is_root` they run as root, and each has its own host name.
    """
    if os.geteuid() == 0:
        unshare, user_id = ["unshare", "--mount"], 0 if is_root else NOBODY_ID
        prefix = ["setpriv", f"--reuid={user_id}", f"--regid={user_id}", "--clear-groups"]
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
            paths = [
                str(directory / agent.name),
                str(hosts.disk_path),
                os.path.realpath(SPLICE_BINARY),
            ]
            agent.command[:0] = [*unshare, "sh", "-c", MOUNT_SCRIPT, "sh", *paths, *prefix]
            agent.command[:0] = [*SET_HOST_NAME, agent.name] if is_root else []
            cluster.restart_node(agent)
            wait_until(agent.is_ready, f"the readiness of {agent.name}")
        yield hosts


@pytest.fixture(name="name")
def allocate_service_name(hosts: SeparateHosts) -> Iterator[str]:
    """The name of the test's service, and of its directory on the disk of each host."""
    service_name = f"files-{hosts.cluster.allocate_port()}"
    for agent in hosts.cluster.agents:
        create_public_directory(hosts.translate_path(agent.name, hosts.disk_path / service_name))
    yield service_name
    hosts.cluster.run_command("service", "delete", service_name, check=False)
    # A server that exits removes its temporary files, whose names the next test's may have too.
    directories = [Path(agent.data_directory, "instances") for agent in hosts.cluster.agents]
    wait_until(lambda: not any(any(it.iterdir()) for it in directories), "the instances' exits")


def create_public_directory(path: Path) -> None:
    path.mkdir(exist_ok=True)
    path.chmod(0o777)
