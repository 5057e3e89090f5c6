"""New clients reach a moved service through a gateway whose route map is stale."""

import json
from pathlib import Path

import pytest

from cluster import run_splice

pytestmark = pytest.mark.exclusive

WORKLOAD_FILE = Path(__file__).parent / "workloads" / "stale_route.toml"


def test_additional_worker_finds_the_moved_service(tmp_path: Path) -> None:
    options = ["--quick", "--json", "--set=gateway.worker_count=2", f"--directory={tmp_path}"]
    result = run_splice("bench", "run", str(WORKLOAD_FILE), *options, check=False)
    assert json.loads(result.stdout)["gates_passed"], result.stderr
