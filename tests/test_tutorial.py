"""Runs docs/tutorial.md as written, except for its `pip install`."""

import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from cluster import REPOSITORY_ROOT, SPLICE_BINARY
from sidecar_commands import SDK_DIRECTORY

TIMEOUT_S = 240
FILE_PATTERN = r"`(\w+\.py)`:\n\n```python\n(.*?)```"
SHELL_PATTERN = r"```sh\n(.*?)```"


def run_tutorial(directory: Path) -> str:
    text = (REPOSITORY_ROOT / "docs/tutorial.md").read_text()
    for name, source in re.findall(FILE_PATTERN, text, re.DOTALL):
        (directory / name).write_text(source)
    (directory / "splice").symlink_to(SPLICE_BINARY)
    environment = os.environ | {
        "PATH": f"{directory}:{Path(sys.executable).parent}:{os.environ['PATH']}",
        "PYTHONPATH": str(SDK_DIRECTORY / "python/src"),
    }
    command = ["bash", "-euxc", "".join(re.findall(SHELL_PATTERN, text, re.DOTALL))]
    with (
        (directory / "output").open("w") as output,
        subprocess.Popen(
            command, cwd=directory, env=environment, stdout=output, start_new_session=True
        ) as shell,
    ):
        try:
            assert shell.wait(TIMEOUT_S) == 0
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGTERM)
    return (directory / "output").read_text()


def test_tutorial_keeps_ticks_and_points_exact() -> None:
    # The path of a Unix socket has at most 107 bytes, which `tmp_path` can exceed.
    with tempfile.TemporaryDirectory() as directory:
        output = run_tutorial(Path(directory))
    assert "the match is movable" in output
    ((score, recorded_score),) = re.findall(r"ann scored (\d+), and Redis has (\d+)", output)
    assert int(score) == int(recorded_score) > 0
