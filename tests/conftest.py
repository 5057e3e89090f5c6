"""Cluster fixtures shared by the end-to-end tests."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import Cluster, run_dev_cluster


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A default cluster shared by all tests. Use unique service names and inject no faults."""
    with run_dev_cluster(tmp_path_factory.mktemp("cluster")) as running_cluster:
        yield running_cluster


@pytest.fixture
def isolated_cluster(tmp_path: Path) -> Iterator[Cluster]:
    """A default cluster for one test, which may kill or pause its nodes."""
    with run_dev_cluster(tmp_path / "cluster") as running_cluster:
        yield running_cluster
