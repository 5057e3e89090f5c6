"""Runs one server and one client script twice, and compares the client's transcripts.

The server listens on 127.0.0.1 at `$PORT` if that is set, or else uses its adapter. The client
gets the server's `HOST:PORT` as its last argument. Both get `$REDIS_URL`, an empty Redis server.

Each line of the client's output is part of the transcript. After the line `step` the client waits
for a line of input. Under Splice, an aborted and a completed transfer of the declared state precede
that input, or one move of the process image. Whatever the client has started before a step goes on
during it.
"""

import contextlib
import difflib
import os
import re
import shlex
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from cluster import Cluster, wait_until
from differential import failing_restore
from sidecar_commands import wrap_in_sidecar

CLIENT_TIMEOUT_S = 180
STEP_LINE = "step"


@dataclass(frozen=True)
class Program:
    name: str
    server_command: list[str]
    client_command: list[str]
    # A pattern for the cause. If it is set, every move must be refused, and a readdress follows.
    refusal: str | None = None
    # Without it the service has no namespaces, so that each move transfers the declared state.
    is_image: bool = False
    # With `is_image`, a second move deploys a revision, and so transfers the declared state.
    has_rollout: bool = False


class TranscriptMismatchError(AssertionError):
    pass


def compare_transcripts(cluster: Cluster, program: Program, directory: Path) -> None:
    """Raise `TranscriptMismatchError` if Splice changes what the client of `program` sees."""
    with run_redis() as redis_url, run_stock_server(program, redis_url) as address:
        expected, status = run_client(program, address, redis_url, lambda: None)
    assert status == 0, f"the client failed on the stock server after {expected}"
    assert STEP_LINE in expected, "the client has no step"
    with run_redis() as redis_url:
        service = MovableServer(cluster, program, redis_url, directory / "abort")
        try:
            actual, status = run_client(program, service.address, redis_url, service.run_step)
        finally:
            cluster.run_command("service", "delete", program.name, check=False)
    if status != 0:
        actual.append(f"the client exited with status {status}")
    if actual != expected:
        lines = difflib.unified_diff(expected, actual, "stock", "splice", lineterm="")
        raise TranscriptMismatchError("\n".join(line[:500] for line in lines))


class MovableServer:
    """The program as a service. A target that starts while `abort_file` exists fails to restore."""

    def __init__(
        self, cluster: Cluster, program: Program, redis_url: str, abort_file: Path
    ) -> None:
        self.cluster = cluster
        self.program = program
        self.abort_file = abort_file
        wrapper = shlex.join([sys.executable, failing_restore.__file__])
        script = f'[ -e {shlex.quote(str(abort_file))} ] && exec {wrapper} "$@"; exec "$@"'
        environment = ["env", f"REDIS_URL={redis_url}"]
        declared = [] if program.is_image else ["--env=SPLICE_NAMESPACES=off"]
        command = wrap_in_sidecar([*environment, "sh", "-c", script, "sh", *program.server_command])
        port = cluster.allocate_port()
        options = [f"--listen=ws://0.0.0.0:{port}", *declared]
        cluster.run_command("service", "create", program.name, *options, "--", *command)
        self.address = f"{cluster.gateways[0].public_ip}:{port}"

    def run_step(self) -> None:
        if self.program.refusal:
            self._check_failed_move(self.program.refusal)
            self.cluster.run_command("readdress", self.program.name)
            return
        if not self.program.is_image:
            self.abort_file.touch()
            self._check_failed_move(failing_restore.REASON)
            self.abort_file.unlink()
        self.cluster.run_command("move", self.program.name)
        if self.program.has_rollout:
            variable = f"--set-env=REVISION={time.monotonic()}"
            self.cluster.run_command("service", "update", self.program.name, variable)
            self.cluster.run_command("move", self.program.name)

    def _check_failed_move(self, cause: str) -> None:
        arguments = ("move", self.program.name, "--max-attempts=1")
        result = self.cluster.run_command(*arguments, check=False)
        assert result.returncode != 0, f"the move did not fail with {cause!r}"
        assert re.search(cause, result.stderr), result.stderr


def run_client(
    program: Program, address: str, redis_url: str, run_step: Callable[[], None]
) -> tuple[list[str], int]:
    """Return the transcript and the exit status."""
    transcript = []
    with subprocess.Popen(
        [*program.client_command, address],
        env=os.environ | {"REDIS_URL": redis_url},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    ) as process:
        assert process.stdin
        assert process.stdout
        timer = threading.Timer(CLIENT_TIMEOUT_S, process.kill)
        timer.start()
        try:
            for line in process.stdout:
                transcript.append(line.decode().rstrip("\n"))
                if transcript[-1] == STEP_LINE:
                    run_step()
                    with contextlib.suppress(BrokenPipeError):
                        process.stdin.write(b"\n")
            return transcript, process.wait()
        finally:
            timer.cancel()
            process.kill()


@contextlib.contextmanager
def run_redis() -> Iterator[str]:
    command = 'exec redis-server --bind 127.0.0.1 --port "$PORT" --save "" >/dev/null'
    with run_listener(["sh", "-c", command], {}) as address:
        yield f"redis://{address}"


def run_stock_server(program: Program, redis_url: str) -> contextlib.AbstractContextManager[str]:
    return run_listener(program.server_command, {"REDIS_URL": redis_url})


@contextlib.contextmanager
def run_listener(command: list[str], environment: dict[str, str]) -> Iterator[str]:
    """Run `command` with a free port in `$PORT`, and yield its address once it listens."""
    with socket.socket() as reservation:
        # A bound socket that does not listen keeps the port from other tests, not from `command`.
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        host, port = reservation.getsockname()

        def is_listening() -> bool:
            assert process.poll() is None, f"{command} exited with status {process.returncode}"
            with socket.socket() as client:
                return client.connect_ex((host, port)) == 0

        environment = os.environ | environment | {"PORT": str(port)}
        with subprocess.Popen(command, env=environment) as process:
            try:
                wait_until(is_listening, f"{command} to listen")
                yield f"{host}:{port}"
            finally:
                process.kill()
