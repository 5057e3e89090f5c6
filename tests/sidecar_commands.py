"""Command lines of services that run behind the sidecar."""

import subprocess
import sys
from pathlib import Path

import pytest

from cluster import REPOSITORY_ROOT, SPLICE_BINARY

SDK_DIRECTORY = REPOSITORY_ROOT / "sdk"
LANGUAGES = ("python", "typescript")


def build_python_command(script: Path) -> list[str]:
    return ["env", f"PYTHONPATH={SDK_DIRECTORY / 'python/src'}", sys.executable, str(script)]


def build_node_command(script: str) -> list[str]:
    """Skip the test unless the TypeScript package is built."""
    if not (SDK_DIRECTORY / "typescript/dist").exists():
        pytest.skip("run `npm ci` in sdk/typescript")
    return ["node", str(SDK_DIRECTORY / "typescript" / script)]


def build_example_command(language: str, name: str) -> list[str]:
    if language == "python":
        return build_python_command(SDK_DIRECTORY / f"python/examples/{name}.py")
    return build_node_command(f"dist/examples/{name}.js")


def wrap_in_sidecar(command: list[str], *options: str) -> list[str]:
    return [SPLICE_BINARY, "sidecar", *options, "--", *command]


def run_conformance_suite(*arguments: str) -> subprocess.CompletedProcess[str]:
    suite = SDK_DIRECTORY / "conformance/conformance.py"
    return subprocess.run([sys.executable, suite, *arguments], capture_output=True, text=True)
