"""A short run of the recorded history for files, and the proof that its checker can fail."""

from pathlib import Path

import pytest

from cluster import run_dev_cluster
from history.files import (
    CLUSTER_OPTIONS,
    PROCESS_FAULTS,
    FileHistory,
    Read,
    Record,
    check_record,
)

FIRST_READ = Read("move", 2, [0, 1])
LOSS = Read("host_loss", 3, [3], is_host_lost=True, recorded_loss_count=1)


def test_no_confirmed_write_is_lost(tmp_path: Path) -> None:
    with run_dev_cluster(tmp_path / "cluster", *CLUSTER_OPTIONS) as cluster:
        record = FileHistory(cluster, seed=1).run_faults(PROCESS_FAULTS)
    assert check_record(record) == []
    assert [read.fault for read in record.reads] == PROCESS_FAULTS


@pytest.mark.parametrize(
    ("reads", "expected"),
    [
        ([Read("restart", 3, [0, 1, 2, 3])], None),
        ([LOSS, Read("restart", 4, [3], recorded_loss_count=1)], None),
        ([Read("restart", 3, [0, 1])], "1 writes are lost"),
        ([Read("restart", 3, [], recorded_loss_count=1)], "3 writes are lost"),
        ([Read("host_loss", 3, [], is_host_lost=True)], "3 writes are lost"),
        ([Read("crash", 3, [0, 1, 2, 2])], "repeated"),
        ([Read("crash", 3, [0, 1, 2], recorded_loss_count=1)], "did not happen"),
        ([LOSS, Read("restart", 4, [0, 1, 3], recorded_loss_count=1)], "ended history"),
    ],
)
def test_checker_finds_each_violation(reads: list[Read], expected: str | None) -> None:
    violations = check_record(Record([0, 1, 2, 3], [FIRST_READ, *reads]))
    assert [expected in it for it in violations if expected] == [True] * bool(expected)
    assert bool(violations) == bool(expected)
