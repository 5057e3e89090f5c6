"""ASGI applications on uvicorn, and under the adapter with moves and declared transfers."""

import sys
from pathlib import Path

import pytest

from cluster import REPOSITORY_ROOT, Cluster
from differential.driver import Program, compare_transcripts


def build_command(module: str, *arguments: str) -> list[str]:
    path = f"PYTHONPATH={REPOSITORY_ROOT}/sdk/python/src:{REPOSITORY_ROOT}/tests"
    return ["env", path, sys.executable, "-m", f"differential.python.{module}", *arguments]


def build_program(module: str, client_function: str, *arguments: str, is_image: bool) -> Program:
    name = "-".join([module, *arguments, "image" if is_image else "declared"]).replace("_", "-")
    client_command = build_command("clients", client_function)
    return Program(name, build_command(module, *arguments), client_command, is_image=is_image)


FEEDS = [
    *("start_thread", "start_library_thread", "start_protocol", "start_timer"),
    *("store_messages", "number_clients"),
]
PROGRAMS = [
    build_program("fastapi_variables", "run_variables", is_image=True),
    build_program("fastapi_resources", "run_resources", is_image=True),
    build_program("fastapi_protocol", "run_protocol", is_image=True),
    *(build_program("fastapi_feeds", "run_feeds", it, is_image=True) for it in FEEDS),
    build_program("socket_io", "run_socket_io", is_image=True),
    build_program("fastapi_tutorial", "run_tutorial", is_image=True),
    build_program("fastapi_tutorial", "run_tutorial", is_image=False),
    build_program("fastapi_redis", "run_redis_relay", is_image=True),
    build_program("fastapi_redis", "run_redis_relay", is_image=False),
]


@pytest.mark.parametrize("program", PROGRAMS, ids=lambda it: it.name)
def test_transcripts_are_equal(cluster: Cluster, program: Program, tmp_path: Path) -> None:
    compare_transcripts(cluster, program, tmp_path)
