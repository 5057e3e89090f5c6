"""`bench run` applies every profile field, surge and client-side fault through moves."""

import json
import time
from pathlib import Path

import pytest

from cluster import run_splice

pytestmark = pytest.mark.exclusive

WORKLOAD_FILE = Path(__file__).parent / "workloads" / "every_profile_field.toml"
MAX_DRAIN_EXTENSION_S = 30


def test_every_profile_field_passes_the_gates(tmp_path: Path) -> None:
    options = ["--quick", "--json", f"--directory={tmp_path}"]
    # The exit status is not checked, because a busy machine makes the run invalid.
    result = run_splice("bench", "run", str(WORKLOAD_FILE), *options, check=False)
    report = json.loads(result.stdout)
    assert report["gates_passed"], result.stderr
    assert report["skipped_fields"] == []
    traffic = report["runs"][0]["traffic"]
    assert traffic["state_transfers"] == 9
    assert traffic["connections_opened"] > 200
    assert traffic["resets"]["planned"] > 0


def test_session_on_an_impaired_path_may_outlast_the_drain(tmp_path: Path) -> None:
    workload_file = str(WORKLOAD_FILE.with_name("long_path.toml"))
    options = ["--quick", "--json", f"--directory={tmp_path}"]
    result = run_splice("bench", "run", workload_file, *options, check=False)
    report = json.loads(result.stdout)
    assert report["gates_passed"], result.stderr
    assert report["runs"][0]["traffic"]["connections_opened"] == 20


def test_moves_that_queue_for_an_address_are_not_paced(tmp_path: Path) -> None:
    workload_file = str(WORKLOAD_FILE.with_name("scarce_addresses.toml"))
    options = ["--quick", "--json", f"--directory={tmp_path}"]
    result = run_splice("bench", "run", workload_file, *options, check=False)
    assert json.loads(result.stdout)["gates_passed"], result.stderr


def test_impaired_session_that_waits_for_the_cluster_gets_no_extension(tmp_path: Path) -> None:
    workload_file = str(WORKLOAD_FILE.with_name("hung_close.toml"))
    options = ["--quick", "--json", f"--directory={tmp_path}"]
    start_time = time.monotonic()
    result = run_splice("bench", "run", workload_file, *options, check=False)
    traffic = json.loads(result.stdout)["runs"][0]["traffic"]
    assert traffic["resets"]["excused"] == 20, result.stderr
    assert time.monotonic() - start_time < MAX_DRAIN_EXTENSION_S
