"""A server's files have one current copy, and each of its generations starts with that one."""

import contextlib
import os
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from cluster import Cluster, is_process_running, run_dev_cluster, run_splice, wait_until
from forwarded_server import (
    EvaluatingClient,
    build_evaluating_command,
    connect_when_listening,
    get_service_directory,
    list_descendants,
)
from history.files import kill_processes
from shutdowns import create_service

OPTIONS = "--hosts=2", "--gateways=1", "--control-nodes=1"
# It remembers the files that it has found, and fails on a file named `incompatible` in revision 2.
STARTUP = """
import pathlib, signal
found = {path.name: path.read_text() for path in pathlib.Path().iterdir()}
assert "incompatible" not in found or "REVISION" not in os.environ
time.sleep(float(found.get("recovery_s", 0)))
def write_file(name, text):
    pathlib.Path(name).write_text(text)
def save_at_exit():
    global should_save
    should_save = True
def handle_signal(*_):
    if "should_save" in globals():
        time.sleep(1)
        write_file("save", "final")
    os._exit(0)
signal.signal(signal.SIGTERM, handle_signal)
"""
BLOCK_MOVES = "blocker = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 15)"


class Store:
    """An unmodified server that starts on host-1."""

    def __init__(self, cluster: Cluster, name: str = "store") -> None:
        port = create_service(cluster, name, "--", *build_evaluating_command(startup=STARTUP))
        self.cluster, self.name = cluster, name
        self.address = cluster.gateways[0].public_ip, port

    def evaluate(self, expression: str) -> Any:
        wait_until(self.get_holder, "a holder")
        connect_when_listening(self.address).close()
        with EvaluatingClient(self.address) as client:
            return client.evaluate(expression)

    def write_file(self, name: str, text: str) -> None:
        assert self.evaluate(f"write_file({name!r}, {text!r})") is None

    def get_holder(self) -> Any:
        return self.cluster.get_holder(self.name)

    def wait_for_file_report(self) -> None:
        """A restart waits for the exit report, which tells control of the files."""
        self.cluster.run_command("service", "restart", "store")

    def kill_holder(self, should_kill_agent: bool = False) -> Any:
        holder = self.get_holder()
        if should_kill_agent:
            self.cluster.get_node(holder["host"]).kill()
        kill_processes([holder["pid"], *list_descendants(holder["pid"])])
        return holder

    def start_agent(self, host: str) -> None:
        self.cluster.restart_node(agent := self.cluster.get_node(host))
        wait_until(agent.is_ready, f"the readiness of {host}")

    def list_directories(self, host: str) -> list[Path]:
        return list(Path(self.cluster.get_node(host).data_directory).glob("services/store.*"))

    def list_file_losses(self) -> list[str]:
        lines = self.cluster.run_command("audit").stdout.splitlines()
        return [line for line in lines if "without its files" in line]


@pytest.fixture
def store(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Store]:
    """The parameter, if any, is a setting of the scheduler."""
    options = [f"--set=control.scheduler.{request.param}"] if hasattr(request, "param") else []
    with run_dev_cluster(tmp_path / "cluster", *OPTIONS, *options) as cluster:
        yield Store(cluster)


def start_rollout(cluster: Cluster) -> None:
    cluster.run_command("service", "update", "store", "--set-env=REVISION=2")
    cluster.run_command("rollout", "start", "--service=store", "--force", "--no-wait")


def test_stopping_agent_leaves_an_empty_directory_to_its_server(store: Store) -> None:
    agent = store.cluster.get_node("host-1")
    os.kill(agent.pid, signal.SIGTERM)
    wait_until(lambda: not is_process_running(agent.pid), "the agent's exit")
    store.start_agent("host-1")
    store.write_file("data", "1")
    store.cluster.run_command("move", "store")
    assert store.evaluate("open('data').read()") == "1"


@pytest.mark.parametrize("action", ["restart", "crash", "rollout", "forced_move"])
def test_next_generation_starts_on_the_files_of_a_cordoned_host(store: Store, action: str) -> None:
    cluster, holder = store.cluster, store.get_holder()
    store.write_file("data", "1")
    cluster.run_command("host", "cordon", "host-1")
    if action == "restart":
        cluster.run_command("service", "restart", "store")
    elif action == "crash":
        store.kill_holder()
    elif action == "rollout":
        start_rollout(cluster)
    else:
        store.evaluate(f"exec({BLOCK_MOVES!r}, globals())")
        cluster.run_command("move", "store", "--force")
    assert cluster.wait_for_new_holder("store", holder)["host"] == "host-1"
    expected = {"data": "1"}, action == "rollout"
    assert store.evaluate("found, 'REVISION' in os.environ") == expected
    assert store.list_file_losses() == []


def test_forced_move_on_one_host_loads_a_first_final_save(store: Store) -> None:
    holder = store.get_holder()
    store.evaluate(f"save_at_exit(), exec({BLOCK_MOVES!r}, globals())")
    store.cluster.run_command("move", "store", "--force", "--to=host-1")
    store.cluster.wait_for_new_holder("store", holder)
    assert store.evaluate("found") == {"save": "final"}


@pytest.mark.parametrize("declaration", ["working_directory", "shared_path", "none"])
def test_forced_rollout_loads_a_final_save_outside_the_own_directory(
    declaration: str, tmp_path: Path
) -> None:
    (directory := tmp_path / "data").mkdir()
    # Like Redis, it loads its value at the start, and writes it back at SIGTERM.
    startup = f"""
import pathlib, signal
directory = pathlib.Path({str(directory)!r})
value = (directory / "dump").read_text()
with (directory / "log").open("a") as log:
    log.write("start ")
def handle_signal(*_):
    (directory / "dump").write_text(value)
    with (directory / "log").open("a") as log:
        log.write("save ")
    os._exit(0)
signal.signal(signal.SIGTERM, handle_signal)
"""
    (directory / "dump").write_text("outdated")
    command = build_evaluating_command(startup=startup)
    options = [f"--working-directory={directory}"] * (declaration == "working_directory")
    if declaration == "shared_path":
        command.insert(command.index("sidecar") + 1, f"--shared-path={directory}")
    with run_dev_cluster(tmp_path / "cluster", *OPTIONS) as cluster:
        port = create_service(cluster, "store", *options, "--", *command)
        address, holder = (cluster.gateways[0].public_ip, port), cluster.get_holder("store")
        with EvaluatingClient(address) as client:
            client.evaluate("globals().update(value='current')")
        start_rollout(cluster)
        assert cluster.wait_for_new_holder("store", holder)["host"] == holder["host"]
        connect_when_listening(address).close()
        with EvaluatingClient(address) as client:
            assert client.evaluate("value, 'REVISION' in os.environ") == ("current", True)
        trial_log = "start " * (declaration == "none")
        assert (directory / "log").read_text() == f"start {trial_log}save start "


def test_revision_that_cannot_start_leaves_a_server_on_the_host_of_its_own_directory(
    tmp_path: Path,
) -> None:
    (directory := tmp_path / "data").mkdir()
    command = build_evaluating_command(startup="assert 'REVISION' not in os.environ")
    with run_dev_cluster(tmp_path / "cluster", *OPTIONS) as cluster:
        create_service(cluster, "store", f"--working-directory={directory}", "--", *command)
        holder = cluster.get_holder("store")
        start_rollout(cluster)
        assert cluster.wait_for_new_holder("store", holder)["host"] == holder["host"]


def test_revision_that_cannot_open_the_files_is_rolled_back(store: Store) -> None:
    holder = store.get_holder()
    store.write_file("incompatible", "1")
    start_rollout(store.cluster)
    store.cluster.wait_for_new_holder("store", holder)
    assert store.evaluate("found, 'REVISION' in os.environ") == ({"incompatible": "1"}, False)


@pytest.mark.parametrize("store", ["file_host_timeout_ms=600000"], indirect=True)
def test_server_waits_for_the_reboot_of_its_host(store: Store) -> None:
    store.write_file("data", "1")
    store.wait_for_file_report()
    holder = store.kill_holder(should_kill_agent=True)
    wait_until(lambda: "fence generation 2" in store.cluster.run_command("audit").stdout, "a fence")
    store.start_agent("host-1")
    assert store.cluster.wait_for_new_holder("store", holder)["host"] == "host-1"
    assert store.evaluate("found") == {"data": "1"}


@pytest.mark.parametrize("store", ["file_host_timeout_ms=0"], indirect=True)
def test_files_of_a_lost_host_are_a_recorded_loss_and_never_return(store: Store) -> None:
    cluster = store.cluster
    store.write_file("balance", "100")
    store.wait_for_file_report()
    cluster.wait_for_new_holder("store", store.kill_holder(should_kill_agent=True))
    [loss] = store.list_file_losses()
    assert "host host-1" in loss
    store.start_agent("host-1")
    store.write_file("balance", "0")
    holder = cluster.wait_for_new_holder("store", store.kill_holder(should_kill_agent=True))
    assert (holder["host"], store.evaluate("found")) == ("host-1", {})
    [previous] = (path for path in store.list_directories("host-1") if "previous" in path.name)
    assert (previous / "balance").read_text() == "100"


@pytest.mark.parametrize("store", ["start_timeout_ms=5000"], indirect=True)
def test_recovery_may_exceed_the_start_timeout(store: Store) -> None:
    store.write_file("recovery_s", "6")
    holder = store.cluster.wait_for_new_holder("store", store.kill_holder())
    assert (holder["host"], store.evaluate("found")) == ("host-1", {"recovery_s": "6"})


def test_discarding_restart_starts_empty_and_records_that(store: Store) -> None:
    store.write_file("data", "1")
    store.wait_for_file_report()
    store.cluster.run_command("service", "restart", "store", "--discard-state")
    assert (store.evaluate("found"), len(store.list_file_losses())) == ({}, 1)


def test_moves_leave_no_copy_behind(store: Store) -> None:
    for index in range(3):
        store.write_file(f"segment-{index}", "1")
        host = store.get_holder()["host"]
        store.cluster.run_command("move", "store")
        wait_until(lambda: not store.list_directories(host), "the removal of the source's copy")  # noqa: B023


@pytest.mark.parametrize("is_disaster", [False, True])
def test_restore_finds_files_that_moved_after_the_backup(
    store: Store, is_disaster: bool, tmp_path: Path
) -> None:
    cluster, backup_file = store.cluster, str(tmp_path / "backup")
    store.write_file("data", "1")
    store.wait_for_file_report()
    cluster.run_command("backup", backup_file)
    cluster.run_command("move", "store")
    store.write_file("data", "2")
    store.wait_for_file_report()
    holder = store.get_holder()
    if is_disaster:
        for node in cluster.nodes:
            node.kill()
        kill_processes([holder["pid"], *list_descendants(holder["pid"])])
        [control] = cluster.control_nodes
        shutil.rmtree(control.data_directory)
        override = "--force-new-cluster", f"--backup={backup_file}"
        run_splice("control", f"--config={control.config_file}", *override)
        for node in cluster.nodes:
            cluster.restart_node(node)
        wait_until(lambda: all(node.is_ready() for node in cluster.nodes), "the restore", 60)
    else:
        cluster.run_command("service", "delete", "store")
        instances = Path(cluster.get_node("host-2").data_directory, "instances")
        wait_until(lambda: not any(instances.iterdir()), "the removal of the service's record")
        cluster.run_command("restore", backup_file)
    wait_until(lambda: (store.get_holder() or {}).get("host") == "host-2", "a holder on host-2")
    assert store.evaluate("found") == {"data": "2"}


def test_directory_without_a_label_is_adopted(store: Store) -> None:
    """Release 0.5.0 wrote no labels."""
    store.write_file("data", "1")
    directory = get_service_directory(store.cluster, "store")
    store.cluster.get_node("host-1").kill()
    shutil.rmtree(directory.with_name(".labels"))
    store.start_agent("host-1")
    store.cluster.wait_for_new_holder("store", store.kill_holder())
    assert store.evaluate("found") == {"data": "1"}


@pytest.mark.parametrize("store", ["file_host_timeout_ms=0"], indirect=True)
def test_next_generation_ignores_the_copy_of_an_unfinished_move(store: Store) -> None:
    """The source is paused, so its target never activates. The test writes the partial copy."""
    cluster, holder = store.cluster, store.get_holder()
    os.kill(holder["pid"], signal.SIGSTOP)
    cluster.run_command("move", "store", "--no-wait", "--max-attempts=1")
    target_pid = wait_until(
        lambda: (cluster.run_json("service", "get", "store")["target"] or {}).get("pid"), "a target"
    )
    [copy] = store.list_directories("host-2")
    (copy / "partial").write_text("torn")
    cluster.get_node("host-2").kill()
    kill_processes([target_pid, *list_descendants(target_pid)])
    store.start_agent("host-2")
    holder = cluster.wait_for_new_holder("store", store.kill_holder(should_kill_agent=True))
    assert (holder["host"], store.evaluate("found")) == ("host-2", {})


def test_restarted_agent_keeps_the_files_beside_an_earlier_source(tmp_path: Path) -> None:
    """A paused gateway keeps each source running. The agent adopts instances in random order."""
    with (
        run_dev_cluster(tmp_path / "cluster", *OPTIONS[::2], "--gateways=2") as cluster,
        contextlib.ExitStack() as stack,
    ):
        stores, gateway = [Store(cluster, f"store-{it}") for it in range(5)], cluster.gateways[1]
        for store in stores:
            client = stack.enter_context(EvaluatingClient((gateway.public_ip, store.address[1])))
            assert client.evaluate("write_file('data', '1')") is None
        os.kill(gateway.pid, signal.SIGSTOP)
        try:
            for store in stores:
                for host in "host-2", "host-1":
                    cluster.run_command("move", store.name, f"--to={host}")
                store.write_file("data", "2")
            cluster.get_node("host-1").kill()
            stores[0].start_agent("host-1")
        finally:
            os.kill(gateway.pid, signal.SIGCONT)
        for store in stores:
            cluster.run_command("service", "restart", store.name)
            assert store.evaluate("found") == {"data": "2"}
