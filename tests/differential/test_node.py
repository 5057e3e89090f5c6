"""The Node programs of sdk/typescript/test/differential."""

from dataclasses import replace
from pathlib import Path

import pytest

from cluster import Cluster
from differential.driver import Program, TranscriptMismatchError, compare_transcripts
from sidecar_commands import build_node_command

COUNTER_SERVERS = ("patterns", "disposable", "ambiguous", "decorator")


def build_program(name: str, *arguments: str) -> Program:
    client_name = "counter" if name in COUNTER_SERVERS else name
    server = build_node_command(f"test/differential/{name}-server.js")
    client = build_node_command(f"test/differential/{client_name}-client.js")
    return Program("-".join([name, *arguments]), [*server, *arguments], client)


@pytest.mark.parametrize(
    "program",
    [
        *("messaging redis", "messaging ioredis", "recovery", "ws", "fastify", "yjs"),
        *("chat ported", "patterns rebuilt", "patterns recovery-flag", "disposable"),
    ],
)
def test_program_stays_exact(cluster: Cluster, tmp_path: Path, program: str) -> None:
    compare_transcripts(cluster, build_program(*program.split()), tmp_path)


REFUSALS = {
    "graphql": "graphql-transport-ws session .* cannot move",
    "chat": 'variable "userCount" of chat-server.js',
    "counter without-state": 'variable "state" of counter-server.js',
    "ambiguous history": 'variable "messageCache"',
    "ambiguous rooms": 'variable "roomCache"',
    "ambiguous field": 'variable "lobby"',
    "ambiguous votes": 'variable "metrics"',
    "ambiguous board": 'variable "board"',
    "ambiguous score": 'variable "pongScore"',
    "decorator": 'variable "plugin.history"',
    "patterns closure-counter": 'variable "count"',
    "patterns closure-array": 'variable "lines"',
    "patterns closure-id": 'variable "clientId"',
    "patterns module-rooms": 'variable "rooms"',
    "patterns module-bus": 'variable "bus"',
    "patterns module-factory": 'variable "value"',
    "patterns private-field": 'variable "tally"',
    "patterns package-object": 'variable "sharedText"',
    "patterns instance-field": 'variable "new Session"',
    "patterns loop-variable": 'variable "lineCount" of a loop',
    "patterns package-timer": "eventloop.js",
    "patterns upstream": 'the feed "data" of Socket',
    "patterns child": "the feed .* patterns-server.js",
    "patterns worker": 'the feed "message" of Worker',
    "patterns queue": "the feed from 127.0.0.1",
}


@pytest.mark.parametrize("name", REFUSALS)
def test_program_refuses_moves(cluster: Cluster, tmp_path: Path, name: str) -> None:
    program = replace(build_program(*name.split()), refusal=REFUSALS[name])
    compare_transcripts(cluster, program, tmp_path)


def test_state_that_does_not_move_changes_the_transcript(cluster: Cluster, tmp_path: Path) -> None:
    with pytest.raises(TranscriptMismatchError, match=r"-.*count 2.*\n\+.*count 1"):
        compare_transcripts(cluster, build_program("counter", "local-state"), tmp_path)


def test_move_that_is_not_refused_fails_the_test(cluster: Cluster, tmp_path: Path) -> None:
    program = replace(build_program("counter"), name="not-refused", refusal="cause")
    with pytest.raises(AssertionError, match="the move did not fail"):
        compare_transcripts(cluster, program, tmp_path)
