"""Chat servers on Socket.IO, ws, FastAPI and Go, with the libraries installed from packages."""

import difflib
from pathlib import Path

import pytest

from chat_servers import (
    FRAMEWORKS,
    Framework,
    Project,
    create_chat_service,
    enable_restarts_ahead,
    run_chat_clients,
)
from cluster import Cluster, wait_until
from sidecar_commands import SDK_DIRECTORY, run_conformance_suite

MOVE_COUNTS = {"declared": 100, "image": 20}
MAX_CHANGED_LINE_COUNT = 15
TRAFFIC = {"clientCount": 6, "roomSize": 3, "senderCount": 5, "windowSize": 2, "hasVisitors": True}

for_each_framework = pytest.mark.parametrize("framework", FRAMEWORKS, ids=lambda it: it.name)


@pytest.fixture(scope="module")
def project(tmp_path_factory: pytest.TempPathFactory) -> Project:
    return Project(tmp_path_factory.mktemp("project"))


def install_server_without_state(project: Project) -> list[str]:
    node, script = project.install_program("typescript/examples/adapters/ws-chat.ts")
    broken_script = project.directory / "broken.js"
    broken_script.write_text(Path(script).read_text().replace("{ state, ", "{ "))
    return [node, str(broken_script)]


def move_under_traffic(
    cluster: Cluster,
    name: str,
    client_kind: str,
    command: list[str],
    move_count: int,
    is_declared: bool,
) -> None:
    address = create_chat_service(cluster, name, client_kind, command, is_declared)
    with run_chat_clients(client_kind, address, TRAFFIC) as read_report:
        for _ in range(move_count):
            cluster.run_command("move", name, "--max-attempts=1")
            wait_until(lambda: all(read_report().values()), "new messages and visitors")


@for_each_framework
def test_few_lines_make_the_server_movable(framework: Framework) -> None:
    stock, movable = (
        [line for line in (SDK_DIRECTORY / source).read_text().splitlines() if line]
        for source in (framework.stock_source, framework.movable_source)
    )
    changed_line_count = sum(
        max(old_end - old_start, new_end - new_start)
        for tag, old_start, old_end, new_start, new_end in difflib.SequenceMatcher(
            None, stock, movable
        ).get_opcodes()
        if tag != "equal"
    )
    assert not any("splice" in line for line in stock)
    assert 0 < changed_line_count <= MAX_CHANGED_LINE_COUNT


def test_go_library_conforms(project: Project) -> None:
    result = run_conformance_suite(*project.install_program("go/examples/conformance/main.go"))
    assert result.returncode == 0, result.stdout


@for_each_framework
def test_adapter_conforms(project: Project, framework: Framework) -> None:
    command = project.install_program(framework.movable_source)
    result = run_conformance_suite(f"--adapter={framework.client_kind}", *command)
    assert result.returncode == 0, result.stdout + result.stderr


def test_conformance_suite_finds_state_that_does_not_move(project: Project) -> None:
    result = run_conformance_suite("--adapter=ws", *install_server_without_state(project))
    assert "FAILED check_target_continues_every_connection" in result.stdout


@for_each_framework
@pytest.mark.parametrize("kind", MOVE_COUNTS)
def test_stock_clients_stay_exact_through_moves(
    cluster: Cluster, project: Project, framework: Framework, kind: str
) -> None:
    command = project.install_program(framework.movable_source)
    name, is_declared = f"{framework.name}-{kind}", kind == "declared"
    move_under_traffic(
        cluster, name, framework.client_kind, command, MOVE_COUNTS[kind], is_declared
    )


def test_endpoints_that_restart_ahead_stay_exact(cluster: Cluster, project: Project) -> None:
    command = enable_restarts_ahead(project.install_program("python/examples/fastapi_chat.py"))
    move_under_traffic(cluster, "ahead", "ws", command, move_count=20, is_declared=True)


def test_clients_find_state_that_does_not_move(cluster: Cluster, project: Project) -> None:
    command = install_server_without_state(project)
    address = create_chat_service(cluster, "broken", "ws", command, is_declared=True)
    with (
        pytest.raises(AssertionError, match="the clients have failed"),
        run_chat_clients("ws", address, TRAFFIC),
    ):
        cluster.run_command("move", "broken")
