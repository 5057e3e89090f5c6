"""ASGI applications on uvicorn, and under the adapter with moves and aborted moves."""

import sys
from pathlib import Path

import pytest

from cluster import REPOSITORY_ROOT, Cluster
from differential.driver import Program, compare_transcripts


def build_command(module: str, *arguments: str) -> list[str]:
    path = f"PYTHONPATH={REPOSITORY_ROOT}/sdk/python/src:{REPOSITORY_ROOT}/tests"
    return ["env", path, sys.executable, "-m", f"differential.python.{module}", *arguments]


def build_program(module: str, client_function: str, refusal: str | None = None) -> Program:
    client_command = build_command("clients", client_function)
    return Program(module.replace("_", "-"), build_command(module), client_command, refusal)


def build_unmovable_program(function: str, refusal: str) -> Program:
    server_command = build_command("fastapi_unmovable", function)
    client_command = build_command("clients", "run_unmovable")
    return Program(function.replace("_", "-"), server_command, client_command, refusal)


PROGRAMS = [
    build_program("fastapi_variables", "run_variables"),
    build_program("fastapi_resources", "run_resources"),
    build_unmovable_program("start_thread", "read_sensor"),
    build_unmovable_program("start_library_thread", "handle_message|outside redis.asyncio"),
    build_unmovable_program("start_protocol", "Feed"),
    build_unmovable_program("start_timer", "run_tick"),
    build_unmovable_program("store_messages", "variable `database`"),
    build_unmovable_program("number_clients", "variable `client_id`"),
    build_program("fastapi_tutorial", "run_tutorial"),
    build_program("fastapi_redis", "run_redis_relay"),
    build_program("socket_io", "run_socket_io", "sessions of python-socketio cannot move"),
]


@pytest.mark.parametrize("program", PROGRAMS, ids=lambda it: it.name)
def test_transcripts_are_equal(cluster: Cluster, program: Program, tmp_path: Path) -> None:
    compare_transcripts(cluster, program, tmp_path)
