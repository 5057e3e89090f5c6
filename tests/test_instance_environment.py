"""What an agent gives an instance: its directory, its confinement, and the end of its children."""

import json
import os
import signal
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import (
    LEDGER_COMMAND,
    SPLICE_BINARY,
    Cluster,
    is_process_running,
    run_dev_cluster,
    run_splice,
    wait_until,
)

# Records the paths among its arguments that it can open, and whether it can signal its parent.
PROBE_SCRIPT = """
import json, os, sys
def can_call(function, *arguments):
    try:
        function(*arguments)
    except PermissionError:
        return False
    return True
paths = [path for path in sys.argv[2:] if can_call(lambda: open(path, "rb").read(1))]
paths += [path for path in sys.argv[2:] if can_call(os.open, path, os.O_WRONLY)]
paths += ["signal"] * can_call(os.kill, os.getppid(), 0)
print("reopened the log", file=open("/dev/stdout", "a"), flush=True)
with open("result.json", "w") as file:
    json.dump(sorted(set(paths)), file)
os.execv(sys.argv[1], [sys.argv[1], "example", "ledger"])
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A cluster whose first host confines its instances, as a deployed one does."""
    options = [
        "--hosts=2",
        "--set=host-1.isolate_instances=true",
        "--set=agent.deleted_service_retention_s=0",
    ]
    with run_dev_cluster(tmp_path_factory.mktemp("cluster"), *options) as running_cluster:
        yield running_cluster


def create_service(cluster: Cluster, name: str, *arguments: str, host: str = "host-1") -> Path:
    """Create a service and return its working directory."""
    listen = f"--listen=tcp://0.0.0.0:{cluster.allocate_port()}"
    cluster.run_command("service", "create", name, listen, f"--host={host}", *arguments)
    return get_working_directory(cluster, name)


def get_working_directory(cluster: Cluster, name: str) -> Path:
    return Path(f"/proc/{cluster.get_holder(name)['pid']}/cwd").readlink()


def wrap_ledger(script: str) -> list[str]:
    return ["--", "sh", "-c", f'{script}\nexec "$0" example ledger', SPLICE_BINARY]


def test_working_directory_is_private_and_lasts_as_long_as_the_service(cluster: Cluster) -> None:
    command = wrap_ledger("echo start >> starts")
    first, second = (create_service(cluster, name, *command) for name in ["first", "second"])
    cluster.run_command("host", "cordon", "host-2")
    cluster.run_command("service", "restart", "first")
    cluster.run_command("host", "uncordon", "host-2")
    cluster.run_command("move", "first", "--to=host-1")
    assert (first / "starts").read_text() == "start\n" * 3
    cluster.run_command("move", "first", "--to=host-2")
    cluster.run_command("move", "first", "--to=host-1")
    previous = first.with_name(first.name.replace(".", ".previous."))
    assert (first / "starts").read_text() == "start\n", "the state is newer than those files"
    assert (previous / "starts").read_text() == "start\n" * 3
    assert (second / "starts").read_text() == "start\n"
    (previous / "replay").touch()
    cluster.run_command("move", "first", "--to=host-2")
    wait_until(
        lambda: [path.name for path in first.parent.glob("first.older-*/*")] == ["replay"],
        "an older directory with only the file that the previous one lacks",
    )
    assert not first.exists()
    assert {path.name: path.read_text() for path in previous.iterdir()} == {"starts": "start\n"}
    cluster.run_command("move", "first", "--to=host-1")

    cluster.run_command("move", "second", "--to=host-2")
    cluster.run_command("service", "delete", "first")
    assert (create_service(cluster, "first", *command) / "starts").read_text() == "start\n"
    wait_until(lambda: not first.exists(), "the removal of the deleted service's directory")
    wait_until(lambda: not any(first.parent.glob("first.*.*")), "the removal of its archives")
    assert len(list(second.parent.glob("second.*/starts"))) == 1


def test_working_directory_can_be_overridden(cluster: Cluster, tmp_path: Path) -> None:
    option = f"--working-directory={tmp_path}"
    assert create_service(cluster, "custom", option, *wrap_ledger("touch marker")) == tmp_path
    assert (tmp_path / "marker").exists()
    cluster.run_command("service", "update", "custom", "--working-directory=")
    cluster.run_command("move", "custom")
    assert get_working_directory(cluster, "custom").name.startswith("custom.")

    cluster.run_command("service", "update", "custom", f"{option}/missing")
    result = cluster.run_command("move", "custom", check=False)
    assert f'working directory "{tmp_path}/missing" does not exist' in result.stderr


@pytest.mark.parametrize(("host", "is_confined"), [("host-1", True), ("host-2", False)])
def test_instance_cannot_reach_its_agent_or_another_instance(
    cluster: Cluster, host: str, is_confined: bool
) -> None:
    name, agent = f"neighbor-{host}", cluster.get_node(host)
    directory = create_service(cluster, name, *wrap_ledger("echo secret > file"), host=host)
    holder = cluster.get_holder(name)
    key_file = Path(agent.config_file).with_name("key.pem")
    key_file.with_name("link").symlink_to(key_file.parent)
    paths = [
        agent.config_file,
        str(key_file),
        f"{key_file.parent}/link/key.pem",
        f"{directory}/file",
        f"{agent.data_directory}/instances/{holder['instance_id']}/launch.json",
        f"{agent.data_directory}/logs/{name}.{holder['instance_id']}.log",
        f"/proc/{holder['pid']}/environ",
        f"/proc/{holder['pid']}/cwd/file",
        f"/proc/{agent.pid}/environ",
    ]
    command = [sys.executable, "-c", PROBE_SCRIPT, SPLICE_BINARY, *paths]
    result_file = (
        create_service(cluster, f"probe-{host}", "--", *command, host=host) / "result.json"
    )
    expected = [] if is_confined else sorted([*paths, "signal"])
    assert json.loads(result_file.read_text()) == expected


@pytest.mark.parametrize(
    ("host", "expected"), [("host-1", ["report"]), ("host-2", ["write", "create", "report"])]
)
def test_confined_instance_cannot_forge_its_process_record(
    cluster: Cluster, host: str, expected: list[str]
) -> None:
    script = """
        directory=$(dirname "$SPLICE_LAUNCH_FILE")
        until [ -e "$directory/process.v1.json" ]; do sleep 0.01; done
        true >> "$directory/process.v1.json" && echo write >> allowed
        touch "$directory/replacement" && echo create >> allowed
        touch "$directory/reports/probe" && echo report >> allowed
    """
    directory = create_service(cluster, f"forger-{host}", *wrap_ledger(script), host=host)
    assert (directory / "allowed").read_text().split() == expected


def test_no_descendant_outlives_its_instance(tmp_path: Path) -> None:
    # Each child keeps only one trace of its instance: the marker, the variable or the session.
    script = """
        setsid env -i sleep 600 & echo $! >> "$1/$$"
        setsid sleep 600 </dev/null 10<&- & echo $! >> "$1/$$"
        set -m; env -i sleep 600 </dev/null 10<&- & echo $! >> "$1/$$"; set +m
        exec "$0" example ledger
    """

    def read_children(cluster: Cluster) -> list[int]:
        pid_file = tmp_path / str(cluster.get_holder("parent")["pid"])
        pids = [int(pid) for pid in pid_file.read_text().split()]
        assert [is_process_running(pid) for pid in pids] == [True] * 3
        return pids

    def wait_for_exit(pids: list[int]) -> None:
        wait_until(lambda: not any(map(is_process_running, pids)), f"the exit of {pids}")

    with run_dev_cluster(tmp_path / "cluster") as cluster:
        create_service(cluster, "parent", "--", "bash", "-c", script, SPLICE_BINARY, str(tmp_path))
        children = read_children(cluster)
        cluster.run_command("move", "parent")
        wait_for_exit(children)

        children, holder = read_children(cluster), cluster.get_holder("parent")
        os.kill(holder["pid"], signal.SIGKILL)
        cluster.wait_for_new_holder("parent", holder)
        assert not any(map(is_process_running, children))
        children = read_children(cluster)
    wait_for_exit(children)


def test_crash_output_reaches_no_audit_entry_log_or_dashboard(cluster: Cluster) -> None:
    script = 'echo "plain $PASSWORD, reversed $(echo $PASSWORD | rev)"'
    create_service(cluster, "leaking", "--env=PASSWORD=abc-123", *wrap_ledger(script))
    holder = cluster.get_holder("leaking")
    os.kill(holder["pid"], signal.SIGKILL)
    cluster.wait_for_new_holder("leaking", holder)

    assert "plain *******" in cluster.run_json("service", "get", "leaking")["last_failure"]
    audit = cluster.run_command("audit").stdout
    overview = cluster.call_api("/dashboard/overview")
    assert "SIGKILL" in audit
    assert "SIGKILL" in overview
    logs = [Path(node.log_file).read_text() for node in cluster.nodes]
    for text in [audit, overview, *logs]:
        assert not any(secret in text for secret in ["abc-123", "321-cba", "$PASSWORD"])


@pytest.mark.parametrize("host", ["host-1", "host-2"])
def test_output_survives_a_reopened_stream_and_a_stopped_agent(cluster: Cluster, host: str) -> None:
    name, agent = f"reopener-{host}", cluster.get_node(host)
    script = """
        echo line-1; echo line-2 > /dev/stderr; echo line-3 > /dev/stdout
        (until [ -e go ]; do sleep 0.01; done; seq 100000; touch done) &
    """
    directory = create_service(cluster, name, *wrap_ledger(script), host=host)
    os.kill(agent.pid, signal.SIGSTOP)
    try:
        (directory / "go").touch()
        wait_until((directory / "done").exists, "more output than a pipe holds")
    finally:
        os.kill(agent.pid, signal.SIGCONT)
    (log_file,) = Path(agent.data_directory, "logs").glob(f"{name}.*.log")
    wait_until(lambda: "\n100000\n" in log_file.read_text(), "the last line")
    assert log_file.read_text().startswith("line-1\nline-2\nline-3\n")


def test_stopping_the_instances_of_a_host_moves_their_services(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", "--hosts=2", "--control-nodes=1") as cluster:
        create_service(cluster, "leaving", *wrap_ledger(""))
        scripts = [
            '"$@"; echo',
            'trap echo EXIT; "$@"',
            '"$@" & trap "kill $!" TERM; wait; wait',
            'timeout 600 "$@"; echo',
        ]
        for index, script in enumerate(scripts):
            command = ["bash", "-c", script, "bash", *LEDGER_COMMAND]
            create_service(cluster, f"wrapped-{index}", "--", *command)
        agent = cluster.get_node("host-1")
        run_splice("agent", f"--config={agent.config_file}", "--stop-instances")
        for service in cluster.run_json("service", "list"):
            assert (service["holder"]["host"], service["generation"]) == ("host-2", 1)


def test_bare_name_is_found_in_the_service_path_and_then_in_the_agent_path(
    cluster: Cluster, tmp_path: Path
) -> None:
    command = [f"--env=PATH={tmp_path}", *wrap_ledger('echo "agent $PATH" > origin')]
    directory = create_service(cluster, "agent-path", *command, host="host-2")
    assert (directory / "origin").read_text() == f"agent {tmp_path}\n"

    shell = tmp_path / "sh"
    shell.write_text(f"#!/bin/sh\necho service > origin\nexec {SPLICE_BINARY} example ledger\n")
    shell.chmod(0o755)
    directory = create_service(cluster, "service-path", *command, host="host-2")
    assert (directory / "origin").read_text() == "service\n"
