"""The Node programs of sdk/typescript/test/differential."""

from dataclasses import replace
from pathlib import Path

import pytest

from cluster import Cluster
from differential.driver import Program, TranscriptMismatchError, compare_transcripts
from sidecar_commands import build_node_command


def build_program(name: str, *arguments: str) -> Program:
    server, client = (
        build_node_command(f"test/differential/{name}-{role}.js") for role in ("server", "client")
    )
    return Program("-".join([name, *arguments]), [*server, *arguments], client)


@pytest.mark.parametrize(
    "program",
    ["messaging redis", "messaging ioredis", "recovery", "ws", "fastify", "yjs"],
)
def test_program_stays_exact(cluster: Cluster, tmp_path: Path, program: str) -> None:
    compare_transcripts(cluster, build_program(*program.split()), tmp_path)


def test_graphql_subscription_refuses_moves(cluster: Cluster, tmp_path: Path) -> None:
    program = replace(
        build_program("graphql"), refusal="graphql-transport-ws session .* cannot move"
    )
    compare_transcripts(cluster, program, tmp_path)


def test_state_that_does_not_move_changes_the_transcript(cluster: Cluster, tmp_path: Path) -> None:
    with pytest.raises(TranscriptMismatchError, match=r"-.*count 2.*\n\+.*count 1"):
        compare_transcripts(cluster, build_program("counter", "without-state"), tmp_path)


def test_move_that_is_not_refused_fails_the_test(cluster: Cluster, tmp_path: Path) -> None:
    program = replace(build_program("counter"), name="not-refused", refusal="cause")
    with pytest.raises(AssertionError, match="the move did not fail"):
        compare_transcripts(cluster, program, tmp_path)
