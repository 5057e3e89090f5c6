"""An ASGI or Go program on the library of release 0.4.0 hands its clients to the current one."""

import subprocess
import sys
from pathlib import Path

import pytest
from websockets.sync.client import connect

from chat_servers import create_chat_service, run_chat_clients
from cluster import OLDEST_RELEASE_DIRECTORY, Cluster, wait_until
from sidecar_commands import SDK_DIRECTORY, wrap_in_sidecar

pytestmark = pytest.mark.upgrade

PREVIOUS_SDK = OLDEST_RELEASE_DIRECTORY / "sdk"
TRAFFIC = {"clientCount": 6, "roomSize": 3, "senderCount": 5, "windowSize": 2}
REFERENCES_SOURCE = """
import asyncio, sys
from fastapi import FastAPI, WebSocket
from splice_sdk import asgi

class Role:
    pass

app, ADMIN, LIMITS = FastAPI(), Role(), {"admin": [10]}
app.state.guest, state = Role(), {"count": 0}

@app.websocket("/send-only")
async def wait_forever(websocket: WebSocket):
    await websocket.accept()
    await asyncio.Event().wait()

@app.websocket("/")
async def check_references(websocket: WebSocket):
    await websocket.accept()
    async for _ in websocket.iter_text():
        root, role, limit = state.setdefault("references", (state, ADMIN, LIMITS["admin"]))
        state["count"] += 1
        await websocket.send_text(f"{state['count']} {root is state} {role is ADMIN} {limit}")

asgi.run(app, state=state, **dict.fromkeys(sys.argv[1:], True))
"""


def build_python_command(library_sdk: Path, *arguments: str) -> list[str]:
    return ["env", f"PYTHONPATH={library_sdk / 'python/src'}", sys.executable, *arguments]


def build_chat_command(
    language: str, library_sdk: Path, example_sdk: Path, output: Path
) -> list[str]:
    if language == "python":
        return build_python_command(
            library_sdk, str(example_sdk / "python/examples/fastapi_chat.py")
        )
    source = example_sdk / "go/examples/chat/main.go"
    subprocess.run(["go", "build", f"-o={output}", source], cwd=library_sdk / "go", check=True)
    return [str(output)]


def deploy_command(cluster: Cluster, name: str, command: list[str]) -> str | None:
    """Return the error if the rollout fails."""
    cluster.run_command("service", "update", name, "--", *wrap_in_sidecar(command))
    result = cluster.run_command("rollout", "start", "--service", name, check=False)
    return result.stderr if result.returncode else None


@pytest.mark.parametrize(("language", "client_kind"), [("python", "ws"), ("go", "tcp")])
def test_program_with_undeclared_variables_needs_the_option(
    cluster: Cluster, tmp_path: Path, language: str, client_kind: str
) -> None:
    previous = build_chat_command(language, PREVIOUS_SDK, PREVIOUS_SDK, tmp_path / "previous")
    unchanged = build_chat_command(language, SDK_DIRECTORY, PREVIOUS_SDK, tmp_path / "unchanged")
    current = build_chat_command(language, SDK_DIRECTORY, SDK_DIRECTORY, tmp_path / "current")
    address = create_chat_service(cluster, language, client_kind, previous)
    with run_chat_clients(client_kind, address, TRAFFIC) as read_report:
        assert "rooms" in str(deploy_command(cluster, language, unchanged))
        assert deploy_command(cluster, language, current) is None
        cluster.run_command("move", language)
        read_report()
        wait_until(lambda: read_report()["messageCount"], "new messages")


def test_state_keeps_its_references_to_the_objects_of_a_module(cluster: Cluster) -> None:
    (script := cluster.directory / "references.py").write_text(REFERENCES_SOURCE)
    previous = build_python_command(PREVIOUS_SDK, str(script))
    url = "ws://" + create_chat_service(cluster, "references", "ws", previous)
    with connect(f"{url}/send-only", proxy=None) as idle, connect(url, proxy=None) as client:
        client.send("check")
        assert client.recv(60) == "1 True True [10]"
        current = build_python_command(SDK_DIRECTORY, str(script), "allows_rollouts")
        assert deploy_command(cluster, "references", current) is None
        client.send("check")
        assert client.recv(60) == "2 True True [10]"
        assert idle.ping().wait(60)
