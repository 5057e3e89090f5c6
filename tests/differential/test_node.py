"""The Node programs of sdk/typescript/test/differential."""

from dataclasses import replace
from pathlib import Path

import pytest

from cluster import Cluster
from differential.driver import Program, TranscriptMismatchError, compare_transcripts
from sidecar_commands import build_node_command


def build_program(name: str, *arguments: str) -> Program:
    client_name = "counter" if name == "patterns" else name
    server = build_node_command(f"test/differential/{name}-server.js")
    client = build_node_command(f"test/differential/{client_name}-client.js")
    return Program("-".join([name, *arguments]), [*server, *arguments], client)


PATTERNS = [
    *("closure-counter", "closure-array", "module-rooms", "module-bus", "module-factory"),
    *("private-field", "package-object", "instance-field", "loop-variable", "package-timer"),
    *("child", "worker", "recovery-flag", "closure-id", "upstream", "queue"),
]


@pytest.mark.parametrize(
    "name",
    ["recovery", "fastify", "yjs", "graphql", "chat", "ws", *(f"patterns {it}" for it in PATTERNS)],
)
def test_image_stays_exact(cluster: Cluster, tmp_path: Path, name: str) -> None:
    program = build_program(*name.split())
    program = replace(program, name=f"image-{program.name}", is_image=True)
    compare_transcripts(cluster, program, tmp_path)


@pytest.mark.parametrize(
    "name",
    [
        *("messaging redis", "recovery", "ws ported", "fastify", "yjs"),
        *("chat ported", "patterns rebuilt", "patterns recovery-flag"),
    ],
)
def test_declared_state_stays_exact(cluster: Cluster, tmp_path: Path, name: str) -> None:
    compare_transcripts(cluster, build_program(*name.split()), tmp_path)


@pytest.mark.parametrize("name", ["messaging redis", "messaging ioredis", "ws ported"])
def test_redis_connections_stay_exact_through_images_and_rollouts(
    cluster: Cluster, tmp_path: Path, name: str
) -> None:
    program = build_program(*name.split())
    program = replace(program, name=f"both-{program.name}", is_image=True, has_rollout=True)
    compare_transcripts(cluster, program, tmp_path)


def test_subscription_of_graphql_refuses_a_declared_transfer(
    cluster: Cluster, tmp_path: Path
) -> None:
    program = replace(build_program("graphql"), refusal="graphql-transport-ws .* cannot move")
    compare_transcripts(cluster, program, tmp_path)


def test_state_that_does_not_move_changes_the_transcript(cluster: Cluster, tmp_path: Path) -> None:
    with pytest.raises(TranscriptMismatchError, match=r"-.*count 2.*\n\+.*count 1"):
        compare_transcripts(cluster, build_program("counter", "local-state"), tmp_path)


def test_move_that_is_not_refused_fails_the_test(cluster: Cluster, tmp_path: Path) -> None:
    program = replace(build_program("counter"), name="not-refused", refusal="cause")
    with pytest.raises(AssertionError, match="the move did not fail"):
        compare_transcripts(cluster, program, tmp_path)
