"""docs/contributing/guarantee-tests.md names only tests that exist."""

import re

from cluster import REPOSITORY_ROOT


def test_every_named_test_exists() -> None:
    patterns = ["tests/**/*.py", "crates/**/*.rs", "tools/**/*.rs"]
    paths = [path for pattern in patterns for path in REPOSITORY_ROOT.glob(pattern)]
    defined = {name for path in paths for name in re.findall(r"(?:def|fn) (\w+)", path.read_text())}
    page = (REPOSITORY_ROOT / "docs/contributing/guarantee-tests.md").read_text()
    # A test's name has at least four words, unlike the configuration keys on the page.
    named = set(re.findall(r"`([a-z0-9]+(?:_[a-z0-9]+){3,})`", page))
    assert named
    assert named - defined == set()
