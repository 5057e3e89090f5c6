"""Cluster fixtures shared by the end-to-end tests."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import Cluster, run_dev_cluster
from lab import Lab, run_lab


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


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    """A default namespace lab. The test's thread runs in the operator's namespace."""
    with run_lab(tmp_path / "lab") as running_lab:
        yield running_lab
