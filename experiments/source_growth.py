"""Prints by how many lines each commit in the arguments changes the Rust source, tests aside."""

import re
import subprocess
import sys
from collections import Counter

SOURCE_PATH = re.compile(r"(crates|tools)/[^/]+/src/.*\.rs")
TEST_PATH = re.compile(r"/tests?[/._]")
TRAILING_TESTS = re.compile(r"^#\[(cfg\(test\)\]\n(pub\S* )?mod \w+ \{|(tokio::)?test)", re.M)


def run_git(*arguments: str) -> str:
    """Returns nothing for a file that the commit lacks."""
    return subprocess.run(["git", *arguments], capture_output=True, text=True, check=False).stdout


def count_lines(commit: str, path: str) -> int:
    return len(TRAILING_TESTS.split(run_git("show", f"{commit}:{path}"))[0].splitlines())


def measure_growth(commit: str) -> Counter[str]:
    growth: Counter[str] = Counter()
    for path in run_git("diff", "--no-renames", "--name-only", f"{commit}^", commit).split():
        if SOURCE_PATH.fullmatch(path) and not TEST_PATH.search(path):
            part = "simulator" if path.startswith("tools/splice-sim/") else path.split("/")[0]
            growth[part] += count_lines(commit, path) - count_lines(f"{commit}^", path)
    return growth


def main() -> None:
    total: Counter[str] = Counter()
    for commit in sys.argv[1:]:
        growth = measure_growth(commit)
        print(commit, dict(growth))
        total.update(growth)
    print("total", dict(total))


if __name__ == "__main__":
    main()
