"""Shows each known issue of the README, and limits of the guarantees. A fixed one exits with 0."""

import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from cluster import OLDEST_BINARY, REPOSITORY_ROOT, SPLICE_BINARY

DIRECTORY = Path(__file__).parent
MODULE_DIRECTORIES = [
    DIRECTORY / "scripts/modules",
    DIRECTORY.parent,
    REPOSITORY_ROOT / "sdk/python/src",
]
BUGS = tomllib.loads((DIRECTORY / "symptoms.toml").read_text())
LIMITS = tomllib.loads((DIRECTORY / "limits.toml").read_text())
SCRIPTS = BUGS | LIMITS
# Each worker of pytest-xdist has its own ports.
WORKER_INDEX = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
BASE_PORT = 12_000 + 300 * WORKER_INDEX
# Some symptoms depend on timing, so one run without the symptom proves no fix.
REQUIRED_PASS_COUNT = 5
# The script stops its cluster on SIGINT.
TIMEOUT_COMMAND = ["timeout", "--signal=INT", "--kill-after=20", "600"]


class KnownBugError(Exception):
    """A script has reported its bug's own symptom."""


def run_script(script: Path, arguments: list[str], symptom: str) -> None:
    libraries = sorted(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    environment = {
        "SPLICE_BINARY": SPLICE_BINARY,
        "SPLICE_BASE_PORT": str(BASE_PORT),
        "SPLICE_PREVIOUS_BINARY": OLDEST_BINARY,
        "FAKETIME_LIBRARY": str(next(iter(libraries), "")),
        "SPLICE_NODE_SDK": str(REPOSITORY_ROOT / "sdk/typescript/dist/src/index.js"),
        "PYTHONPATH": os.pathsep.join(map(str, MODULE_DIRECTORIES)),
    }
    result = subprocess.run(
        [*TIMEOUT_COMMAND, sys.executable, script, *arguments],
        cwd=REPOSITORY_ROOT,
        env=os.environ | environment,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    last_line = result.stdout.rstrip().rpartition("\n")[2]
    if result.returncode == 1 and re.search(symptom, last_line):
        raise KnownBugError(last_line)
    assert result.returncode == 0, result.stdout


def run_listed_script(name: str) -> None:
    entry, script = SCRIPTS[name], DIRECTORY / f"scripts/{name}.py"
    for _ in range(REQUIRED_PASS_COUNT):
        run_script(script, entry.get("arguments", []), entry["symptom"])


def list_markers(name: str) -> list[pytest.MarkDecorator]:
    return [pytest.mark.known_bug, *[pytest.mark.slow_known_bug] * ("is_slow" in BUGS[name])]


@pytest.mark.xfail(raises=KnownBugError, strict=True, reason="a known issue of the README")
@pytest.mark.parametrize("name", [pytest.param(name, marks=list_markers(name)) for name in BUGS])
def test_known_bug_is_fixed(name: str) -> None:
    run_listed_script(name)


@pytest.mark.known_bug
@pytest.mark.parametrize("name", LIMITS)
def test_limit_is_as_documented(name: str) -> None:
    with pytest.raises(KnownBugError):
        run_listed_script(name)


@pytest.mark.parametrize(
    ("output", "expected"), [("observed a loss", KnownBugError), ("no cluster", AssertionError)]
)
def test_only_the_symptom_is_an_expected_failure(
    tmp_path: Path, output: str, expected: type[Exception]
) -> None:
    (tmp_path / "script.py").write_text(f"raise SystemExit({output!r})")
    with pytest.raises(expected):
        run_script(tmp_path / "script.py", [], "a loss")


def test_readme_lists_each_kind_of_known_bug_once() -> None:
    readme = (REPOSITORY_ROOT / "README.md").read_text()
    section = readme.partition("## Known issues")[2].partition("\n## ")[0]
    kinds = {name.partition("/")[0] for name in BUGS}
    assert sorted(re.findall(r"known_bugs/scripts/([\w.]+)", section)) == sorted(
        kind if (DIRECTORY / "scripts" / kind).is_dir() else f"{kind}.py" for kind in kinds
    )


def test_guarantees_state_each_limit_once() -> None:
    page = (REPOSITORY_ROOT / "docs/guarantees.md").read_text()
    assert sorted(re.findall(r"known_bugs/scripts/(\w+)\.py", page)) == sorted(LIMITS)
