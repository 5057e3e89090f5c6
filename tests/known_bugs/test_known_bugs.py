"""Shows each known issue of the README, and limits of the guarantees. A fixed one exits with 0."""

import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from cluster import REPOSITORY_ROOT, SPLICE_BINARY

DIRECTORY = Path(__file__).parent
BUGS = tomllib.loads((DIRECTORY / "symptoms.toml").read_text())
LIMITS = tomllib.loads((DIRECTORY / "limits.toml").read_text())
SCRIPTS = BUGS | LIMITS
FIRST_PORT, PORTS_PER_SCRIPT = 12_000, 300
# Some symptoms depend on timing, so one run without the symptom proves no fix.
REQUIRED_PASS_COUNT = 5
# The script stops its cluster on SIGINT.
TIMEOUT_COMMAND = ["timeout", "--signal=INT", "--kill-after=20", "600"]


class KnownBugError(Exception):
    """A script has reported its bug's own symptom."""


def run_script(script: Path, arguments: list[str], symptom: str, base_port: int) -> None:
    environment = {
        "SPLICE_BINARY": SPLICE_BINARY,
        "SPLICE_BASE_PORT": str(base_port),
        "SPLICE_NODE_SDK": str(REPOSITORY_ROOT / "sdk/typescript/dist/src/index.js"),
        "PYTHONPATH": f"{DIRECTORY.parent}:{REPOSITORY_ROOT / 'sdk/python/src'}",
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
    entry, base_port = SCRIPTS[name], FIRST_PORT + PORTS_PER_SCRIPT * list(SCRIPTS).index(name)
    script = DIRECTORY / f"scripts/{name}.py"
    for _ in range(REQUIRED_PASS_COUNT):
        run_script(script, entry.get("arguments", []), entry["symptom"], base_port)


def get_marker(name: str) -> pytest.MarkDecorator:
    """Only the stage `upgrade` builds the previous release."""
    return pytest.mark.upgrade if "needs_previous_release" in BUGS[name] else pytest.mark.known_bug


@pytest.mark.xfail(raises=KnownBugError, strict=True, reason="a known issue of the README")
@pytest.mark.parametrize("name", [pytest.param(name, marks=get_marker(name)) for name in BUGS])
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
        run_script(tmp_path / "script.py", [], "a loss", FIRST_PORT)


def test_readme_lists_each_known_bug_once() -> None:
    readme = (REPOSITORY_ROOT / "README.md").read_text()
    items = readme.partition("## Known issues")[2].partition("\n## ")[0].split("\n- ")[1:]
    assert [re.findall(r"scripts/(\w+)\.py", item) for item in items] == [[name] for name in BUGS]


def test_guarantees_state_each_limit_once() -> None:
    page = (REPOSITORY_ROOT / "docs/guarantees.md").read_text()
    assert sorted(re.findall(r"known_bugs/scripts/(\w+)\.py", page)) == sorted(LIMITS)
