"""Each way in which an unmodified server leaves its host, and faults of its target on the way."""

import contextlib
import itertools
import os
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import (
    OLDEST_BINARY,
    SPLICE_BINARY,
    Cluster,
    run_dev_cluster,
    wait_until,
)
from forwarded_server import (
    EvaluatingClient,
    build_evaluating_command,
    connect_when_listening,
    create_tcp_service,
    list_descendants,
)
from shutdowns import DEPARTURE_CAUSES, cause_departure
from store_client import build_join_environment

STARTUP = "import itertools; counts = itertools.count(1); ballast = os.urandom(8_000_000)"
OPTIONS = "--control-nodes=1", "--gateways=1", "--hosts=3"


class CountingClient(EvaluatingClient):
    """The only client of a server that was started with `STARTUP`."""

    def __init__(self, address: tuple[str, int]) -> None:
        super().__init__(address)
        self.counts = itertools.count(1)

    def check_count(self) -> None:
        assert self.evaluate("next(counts)") == next(self.counts)


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_dev_cluster(tmp_path / "cluster", *OPTIONS) as running_cluster:
        yield running_cluster


@pytest.fixture
def client(cluster: Cluster) -> Iterator[CountingClient]:
    address = create_tcp_service(cluster, "server", build_evaluating_command(startup=STARTUP))
    with CountingClient(address) as connected_client:
        connected_client.check_count()
        yield connected_client


@pytest.mark.parametrize("cause", DEPARTURE_CAUSES)
def test_departure_carries_the_running_image(
    cluster: Cluster, client: CountingClient, cause: str
) -> None:
    holder = cluster.get_holder("server")
    cluster.run_command("service", "update", "server", "--", "/missing/program")
    cause_departure(cluster, holder, cause)
    wait_until(lambda: cluster.get_holder("server")["pid"] != holder["pid"], "the move")
    client.check_count()


@pytest.mark.parametrize("victim", ["sidecar", "skeleton"])
def test_target_that_is_killed_during_the_copy_costs_nothing(
    cluster: Cluster, client: CountingClient, victim: str
) -> None:
    # The server dirties its memory so fast that the copy takes many rounds.
    client.execute(
        "def write_pages():\n while is_writing: globals()['pages'] = os.urandom(30_000_000)\n"
        "is_writing = True; threading.Thread(target=write_pages).start()"
    )
    source = cluster.get_holder("server")
    target_host = next(agent for agent in cluster.agents if agent.name != source["host"])

    def find_skeleton() -> list[int] | None:
        """Return the sidecar, its helper and the skeleton."""
        chains = ([pid, *list_descendants(pid)] for pid in list_descendants(target_host.pid))
        return next((chain for chain in chains if len(chain) == 3), None)

    with ThreadPoolExecutor() as executor:
        arguments = "move", "server", f"--to={target_host.name}", "--max-attempts=1"
        move = executor.submit(cluster.run_command, *arguments, check=False)
        os.kill(wait_until(find_skeleton, "the skeleton")[0 if victim == "sidecar" else 2], 9)
        while not move.done():
            client.check_count()
    assert (move.result().returncode, cluster.get_holder("server")) == (1, source)
    client.execute("is_writing = False")
    cluster.repeat_during_command(client.check_count, "move", "server")


def test_standby_starts_no_server_and_takes_the_image(cluster: Cluster, tmp_path: Path) -> None:
    port, start_file = cluster.allocate_port(), tmp_path / "starts"
    cluster.run_command("service", "create", "pod", "--external", f"--listen=tcp://0.0.0.0:{port}")
    token = cluster.run_json("service", "token", "pod")["token"]
    environment = build_join_environment(cluster, token)
    startup = f"{STARTUP}; print('started', flush=True); time.sleep(0.3)"
    with contextlib.ExitStack() as stack, start_file.open("a") as output:

        def start_sidecar() -> subprocess.Popen[bytes]:
            command = build_evaluating_command(startup=startup)
            process = stack.enter_context(subprocess.Popen(command, env=environment, stdout=output))
            stack.callback(process.kill)
            return process

        holder = start_sidecar()
        wait_until(lambda: cluster.get_holder("pod"), "the holder")
        address = cluster.gateways[0].public_ip, port
        connect_when_listening(address).close()
        with CountingClient(address) as client:
            client.check_count()
            start_sidecar()
            holder.terminate()
            assert holder.wait(60) == 0
            client.check_count()
    assert start_file.read_text() == "started\n"


@pytest.mark.upgrade
@pytest.mark.parametrize("is_cluster_upgraded", [False, True])
def test_server_of_the_previous_release_needs_one_forced_move(
    tmp_path: Path, is_cluster_upgraded: bool
) -> None:
    binary, cluster_binary = (
        tmp_path / "splice",
        SPLICE_BINARY if is_cluster_upgraded else OLDEST_BINARY,
    )
    binary.symlink_to(OLDEST_BINARY)
    with run_dev_cluster(tmp_path / "cluster", *OPTIONS, binary=cluster_binary) as cluster:
        command = [str(binary), *build_evaluating_command(startup=STARTUP)[1:]]
        address = create_tcp_service(cluster, "old", command)
        binary.unlink()
        binary.symlink_to(SPLICE_BINARY)
        assert cluster.run_command("move", "old", check=False).returncode == 1
        cluster.run_command("move", "old", "--force")
        with CountingClient(address) as client:
            client.check_count()
            result = cluster.run_command("move", "old", check=False)
            assert result.returncode == 0 if is_cluster_upgraded else "upgrade it" in result.stderr
            client.check_count()
