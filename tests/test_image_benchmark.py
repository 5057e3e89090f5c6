"""`bench run` with `runtime = "forward"`: a plain server that moves as a process image."""

import json
from pathlib import Path

import pytest

from cluster import run_splice

WORKLOAD_FILE = Path(__file__).parent / "workloads" / "forward.toml"
# These gates do not depend on the machine's load.
EXACTNESS_GATE_COUNT = 4


def test_plain_server_moves_with_exact_streams_and_state(tmp_path: Path) -> None:
    options = ["--quick", "--json", f"--directory={tmp_path}"]
    result = run_splice("bench", "run", str(WORKLOAD_FILE), *options, check=False)
    run = json.loads(result.stdout)["runs"][0]
    assert not any(it["failures"] for it in run["gates"][:EXACTNESS_GATE_COUNT]), result.stderr
    assert run["moves"][0]["completed_count"] == 6
    assert run["traffic"]["state_transfers"] == 6
    assert run["traffic"]["entries"][0]["pause"]["sample_count"] > 0
    assert run["traffic"]["connection_handovers"] > 100


@pytest.mark.parametrize(
    ("text", "replacement", "cause"),
    [("wss =", "quic =", "uses quic"), ("runtime =", "replicas = 1, runtime =", "has no replica")],
)
def test_fields_that_need_the_sdk_are_refused(
    tmp_path: Path, text: str, replacement: str, cause: str
) -> None:
    workload_file = tmp_path / "workload.toml"
    workload_file.write_text(WORKLOAD_FILE.read_text().replace(text, replacement))
    result = run_splice("bench", "run", str(workload_file), check=False)
    assert result.returncode != 0
    assert cause in result.stderr
