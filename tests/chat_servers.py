"""The example chat server of each framework, on packaged libraries, and its stock clients."""

import contextlib
import json
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from cluster import REPOSITORY_ROOT, Cluster
from sidecar_commands import SDK_DIRECTORY, build_node_command, wrap_in_sidecar

CLIENT_TIMEOUT_S = 120


@dataclass(frozen=True)
class Framework:
    name: str
    client_kind: str
    # Relative to the SDK directory.
    movable_source: str
    stock_source: str


FRAMEWORKS = [
    *(
        Framework(
            name,
            client_kind,
            f"typescript/examples/adapters/{name}-chat.ts",
            f"typescript/examples/adapters/{name}-chat-stock.ts",
        )
        for name, client_kind in [("socket-io", "socket.io"), ("ws", "ws")]
    ),
    Framework(
        "fastapi", "ws", "python/examples/fastapi_chat.py", "python/examples/fastapi_chat_stock.py"
    ),
    Framework("go", "tcp", "go/examples/chat/main.go", "go/examples/chat-stock/main.go"),
]


class Project:
    """A directory outside the checkout, with the libraries installed from their packages."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._run_command(REPOSITORY_ROOT / "scripts/package-libraries", ".")
        (wheel,), (npm_package,) = directory.glob("*.whl"), directory.glob("*.tgz")
        self._run_command(sys.executable, "-m", "pip", "install", "--no-index", "--target=.", wheel)
        (directory / "package.json").write_text('{"type": "module"}')
        self._run_command(
            "npm", "install", "--offline", "--no-audit", "--legacy-peer-deps", npm_package
        )
        # Copying the frameworks keeps the locked versions, and needs no registry.
        shutil.copytree(
            SDK_DIRECTORY / "typescript/node_modules",
            directory / "node_modules",
            ignore=shutil.ignore_patterns(".*", "@biomejs", "typescript", "*level*"),
            dirs_exist_ok=True,
        )
        self._run_command("tar", "--extract", "--file=splice-go.tar.gz")
        self._run_command("go", "mod", "init", "chat")
        self._run_command(
            "go", "mod", "edit", "-require=splice@v0.0.0", "-replace=splice=./splice-go"
        )

    def install_program(self, source: str) -> list[str]:
        """Copy the program at `source` in the SDK directory here, and return its command."""
        path = SDK_DIRECTORY / source
        if path.suffix == ".py":
            return [sys.executable, str(shutil.copy(path, self.directory))]
        if path.suffix == ".ts":
            _, script = build_node_command(f"dist/examples/adapters/{path.stem}.js")
            return ["node", str(shutil.copy(script, self.directory))]
        name = path.parent.name
        shutil.copytree(path.parent, self.directory / name, dirs_exist_ok=True)
        self._run_command("go", "build", "-o", f"{name}/program", f"./{name}")
        return [str(self.directory / name / "program")]

    def _run_command(self, *command: str | Path) -> None:
        result = subprocess.run(command, cwd=self.directory, capture_output=True, text=True)
        assert result.returncode == 0, f"{command} failed:\n{result.stdout}{result.stderr}"


def enable_restarts_ahead(fastapi_command: list[str]) -> list[str]:
    interpreter, script = fastapi_command
    variant = Path(script).with_name("fastapi_chat_ahead.py")
    variant.write_text(Path(script).read_text().replace("state=", "restarts_ahead=True, state="))
    return [interpreter, str(variant)]


def create_chat_service(
    cluster: Cluster, name: str, client_kind: str, command: list[str], is_declared: bool = False
) -> str:
    """Return the service's public address. With `is_declared`, no move carries a process image."""
    scheme = "tcp" if client_kind == "tcp" else "ws"
    port = cluster.allocate_port()
    options = [f"--listen={scheme}://0.0.0.0:{port}"]
    options += ["--env=SPLICE_NAMESPACES=off"] if is_declared else []
    cluster.run_command("service", "create", name, *options, "--", *wrap_in_sidecar(command))
    return f"{cluster.gateways[0].public_ip}:{port}"


@contextlib.contextmanager
def run_chat_clients(
    kind: str, address: str, options: dict[str, int]
) -> Iterator[Callable[[], dict[str, float]]]:
    """Yield a function that returns the report since its last call. Any wrong line is an error."""
    command = [*build_node_command("dist/test/chat-clients.js"), kind, address, json.dumps(options)]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    ) as process:

        def read_line() -> bytes:
            assert process.stdout
            line = process.stdout.readline()
            assert line, "the clients have failed"
            return line

        def read_report() -> dict[str, float]:
            assert process.stdin
            with contextlib.suppress(BrokenPipeError):
                process.stdin.write(b"\n")
            return dict(json.loads(read_line()))

        try:
            read_line()
            yield read_report
            process.communicate(timeout=CLIENT_TIMEOUT_S)
            assert process.returncode == 0, "the clients have failed"
        finally:
            process.kill()
