"""Selects the quick fault tests, or with --fault-matrix one shard of all of them."""

import zlib
from pathlib import Path

import pytest


@pytest.fixture
def io_path(request: pytest.FixtureRequest) -> str:
    """One of --io-paths. Rotating that list gives each cell the next path."""
    paths: list[str] = request.config.getoption("--io-paths").split(",")
    return paths[zlib.crc32(request.node.name.encode()) % len(paths)]


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    fault_items = [item for item in items if item.path.parent == Path(__file__).parent]
    if shard := config.getoption("--fault-matrix"):
        shard_number, shard_count = map(int, shard.split("/"))
        excluded = set(fault_items) - set(fault_items[shard_number - 1 :: shard_count])
    else:
        excluded = {item for item in fault_items if item.get_closest_marker("full_matrix")}
    config.hook.pytest_deselected(items=list(excluded))
    items[:] = [item for item in items if item not in excluded]
