"""Revisions, rollouts and replaced programs, with clients connected throughout."""

import contextlib
import os
import shutil
import signal
import sys
from collections.abc import Iterator
from http.client import HTTPConnection
from pathlib import Path

import pytest

from build_clients import SERVICE_COUNT, Rooms
from cluster import SPLICE_BINARY, run_dev_cluster, wait_until


@pytest.fixture
def rooms(tmp_path: Path) -> Iterator[Rooms]:
    settings = ["min_healthy_ms=600000", "target_watch_ms=0", "health_timeout_ms=4000"]
    options = ["--control-nodes=1", *(f"--set=control.scheduler.{setting}" for setting in settings)]
    with (
        run_dev_cluster(tmp_path / "cluster", *options) as cluster,
        contextlib.ExitStack() as stack,
    ):
        yield Rooms(cluster, tmp_path / "room.py", stack)


def test_rollout_and_undo_keep_every_client(rooms: Rooms) -> None:
    cluster = rooms.cluster
    rooms.update_commands("second")
    assert len(cluster.run_json("rollout", "start", "--dry-run")["moves"]) == SERVICE_COUNT
    assert len(cluster.run_json("rollout", "status")["pending_services"]) == SERVICE_COUNT
    cluster.run_command("rollout", "start", "--min-healthy=0.2", "--no-wait")
    assert cluster.run_json("rollout", "status")["pending_services"] == []
    assert rooms.query_builds() == ["second"] * SERVICE_COUNT
    cluster.run_command("rollout", "undo")
    assert rooms.query_builds() == ["first"] * SERVICE_COUNT


@pytest.mark.parametrize("command", ["reshuffle", "rollout start"])
def test_dying_revision_costs_only_the_canary(rooms: Rooms, command: str) -> None:
    rooms.update_commands("dying")
    rooms.assert_only_canary_is_lost(*command.split())
    assert {service["revision"] for service in rooms.cluster.run_json("service", "list")} == {1}


def test_revision_that_resets_a_client_is_rolled_back_and_stays_undeployed(rooms: Rooms) -> None:
    cluster = rooms.cluster
    rooms.update_commands("raising")
    cluster.run_command("rollout", "start", "--no-wait")
    wait_until(
        lambda: any(service["is_on_trial"] for service in cluster.run_json("service", "list")),
        "the canary",
    )
    assert rooms.query_builds() == ["first"] * (SERVICE_COUNT - 1)
    assert "1 reset connections" in cluster.run_command("rollout", "status", check=False).stderr
    assert "pending,failed" in cluster.run_command("rollout", "history", "room-0").stdout
    cluster.run_command("reshuffle")
    assert rooms.query_builds() == ["first"] * (SERVICE_COUNT - 1)
    cluster.run_command("rollout", "undo", "--service=room-0", "--to-revision=1")
    assert len(cluster.run_json("rollout", "history", "room-0")) == 1


def test_revision_that_answers_with_server_errors_halts_its_rollout(rooms: Rooms) -> None:
    cluster, port = rooms.cluster, rooms.cluster.allocate_port()
    listen = f"--listen=ws://0.0.0.0:{port}"
    cluster.run_command("service", "update", "room-0", listen, *rooms.get_command(), "raising")
    cluster.run_command("rollout", "start", "--no-wait")
    wait_until(lambda: cluster.run_json("service", "get", "room-0")["is_on_trial"], "the canary")
    # A request that the library refuses is the client's error.
    for headers, expected in [({"Transfer-Encoding": "gzip, chunked"}, 501), ({}, 500)]:
        connection = HTTPConnection(cluster.gateways[0].public_ip, port, timeout=30)
        with contextlib.closing(connection):
            connection.request("POST", "/", b"0\r\n\r\n", headers)
            assert connection.getresponse().status == expected
    assert "1 server errors" in cluster.run_command("rollout", "status", check=False).stderr


def test_update_names_the_variables_that_it_would_remove(rooms: Rooms) -> None:
    update = ["service", "update", "room-0", "--env=RELEASE=2"]
    assert "PYTHONPATH" in rooms.cluster.run_command(*update, check=False).stderr
    assert rooms.cluster.run_json("service", "get", "room-0")["pending_revision"] is None
    assert rooms.cluster.run_json(*update, "--force")["pending_revision"] == 2


def test_incompatible_revision_blocks_no_evacuation(rooms: Rooms) -> None:
    rooms.update_commands("incompatible")
    rooms.cluster.run_command("rollout", "start", "--no-wait")
    result = rooms.cluster.run_command("rollout", "status", check=False)
    assert result.returncode == 1
    assert "unsupported snapshot" in result.stderr
    rooms.cluster.run_command("host", "evacuate", "host-1")
    assert rooms.query_builds() == ["first"] * SERVICE_COUNT


def test_replaced_script_is_untried(rooms: Rooms) -> None:
    cluster = rooms.cluster
    rooms.install_build("dying")
    cluster.run_command("reshuffle", "policy", "--interval=0.3")
    wait_until(
        lambda: (
            sum(
                (move["mode"], move["outcome"]) == ("readdress", "completed")
                for move in cluster.run_json("moves", "list")
            )
            >= 2 * SERVICE_COUNT
        ),
        "two rounds of readdresses",
    )
    cluster.run_command("reshuffle", "policy", "--disable")
    assert rooms.query_builds() == ["first"] * SERVICE_COUNT
    rooms.assert_only_canary_is_lost("host", "evacuate", "host-1")


@pytest.mark.parametrize("replaced_file", ["splice", "build_service.py"])
def test_policy_deploys_no_replaced_sidecar_or_library(
    rooms: Rooms, tmp_path: Path, replaced_file: str
) -> None:
    cluster = rooms.cluster
    shutil.copy(rooms.script, tmp_path / "build_service.py")
    (tmp_path / "splice").write_text(f'#!/bin/sh\nexec {SPLICE_BINARY} "$@"\n')
    (tmp_path / "splice").chmod(0o755)
    (tmp_path / "main.py").write_text("from build_service import Room, run\nrun(Room)\n")
    command = ["splice", "sidecar", "--", sys.executable, str(tmp_path / "main.py")]
    path = f"--set-env=PATH={tmp_path}:{os.environ['PATH']}"
    cluster.run_command("service", "update", "room-0", path, "--", *command)
    cluster.run_command("rollout", "start", "--min-healthy=0")
    holder = cluster.get_holder("room-0")
    with (tmp_path / replaced_file).open("a") as file:
        file.write("# replaced\n")
    cluster.run_command("reshuffle", "policy", "--interval=0.3", "--service=room-0")
    wait_until(lambda: cluster.get_holder("room-0") != holder, "a round of the policy")
    assert cluster.get_holder("room-0")["pid"] == holder["pid"]


def test_rollout_deploys_a_script_only_if_its_content_changed(rooms: Rooms) -> None:
    for build, expected_count in [("first", 0), ("second", SERVICE_COUNT)]:
        rooms.install_build(build)
        operation = rooms.cluster.run_json("rollout", "start", "--min-healthy=0")
        assert operation["completed_count"] == expected_count
        assert rooms.query_builds() == [build] * SERVICE_COUNT


def test_hanging_revision_halts_the_rollout_and_is_reported(rooms: Rooms) -> None:
    cluster = rooms.cluster
    rooms.update_commands("hanging")
    result = cluster.run_command("rollout", "start", check=False)
    assert result.returncode == 1
    assert "hung holder" in result.stderr
    [canary] = cluster.run_json("status")["unavailable_services"]
    assert (canary["generation"], canary["revision"]) == (1, 2)
    assert cluster.run_json("service", "restart", canary["name"])["revision"] == 1
    assert rooms.query_builds() == ["first"] * (SERVICE_COUNT - 1)


def test_hung_service_is_reported_until_it_resumes_with_its_state(rooms: Rooms) -> None:
    def is_reported() -> bool:
        return "hung holder" in rooms.cluster.run_command("status").stdout

    sidecar_pid = rooms.cluster.get_holder("room-0")["pid"]
    children = Path(f"/proc/{sidecar_pid}/task/{sidecar_pid}/children").read_text().split()
    [child_pid] = [
        int(pid) for pid in children if Path(f"/proc/{pid}/exe").samefile(sys.executable)
    ]
    os.kill(child_pid, signal.SIGSTOP)
    wait_until(is_reported, "the report of the hang")
    os.kill(child_pid, signal.SIGCONT)
    wait_until(lambda: not is_reported(), "the end of the report")
    assert rooms.query_builds() == ["first"] * SERVICE_COUNT
