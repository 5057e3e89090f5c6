"""Cluster fixtures shared by the end-to-end tests."""

import asyncio
import os
import shutil
import threading
from collections.abc import Generator, Iterator
from pathlib import Path

import pytest
from playwright.sync_api import Browser, expect, sync_playwright

from cluster import Cluster, run_dev_cluster
from failure_logs import format_recent_logs
from gateway_upgrade import Upgrader, create_upgrader
from lab import Lab, run_lab

LOG_DIRECTORY_KEY = pytest.StashKey[Path]()
START_TIME_KEY = pytest.StashKey[float]()
# A node of a debug build on a loaded machine can miss the default of 3 s without a fault.
LONG_NODE_TIMEOUT = "--set=control.scheduler.node_timeout_ms=10000"
CHROMIUM_ARGUMENTS = [
    "--disable-gpu",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
]


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption(
        "--fault-matrix",
        metavar="NUMBER/COUNT",
        help="run this shard of the full fault matrix instead of its quick subset; 1/1 is all",
    )
    parser.addoption(
        "--io-paths",
        metavar="PATH,...",
        default="default",
        help="spread the fault matrix's cells over these of default, epoll, io_uring and xdp",
    )


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A default cluster for the tests of a file. Use unique service names and inject no faults."""
    with run_dev_cluster(tmp_path_factory.mktemp("cluster"), LONG_NODE_TIMEOUT) as running_cluster:
        yield running_cluster


@pytest.fixture
def isolated_cluster(tmp_path: Path) -> Iterator[Cluster]:
    """A default cluster for one test, which may kill or pause its nodes."""
    with run_dev_cluster(tmp_path / "cluster") as running_cluster:
        yield running_cluster


@pytest.fixture
def upgrader(cluster: Cluster) -> Iterator[Upgrader]:
    with create_upgrader(cluster.gateways[0]) as created_upgrader:
        yield created_upgrader


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    """A default namespace lab. The test's thread runs in the operator's namespace."""
    with run_lab(tmp_path / "lab") as running_lab:
        yield running_lab


@pytest.fixture
def browser() -> Iterator[Browser]:
    executable = shutil.which("chromium")
    assert executable, "chromium is not on PATH"
    expect.set_options(timeout=30_000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable, args=CHROMIUM_ARGUMENTS)


@pytest.fixture(scope="session", autouse=True)
def record_log_directory(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> None:
    request.config.stash[LOG_DIRECTORY_KEY] = tmp_path_factory.getbasetemp()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(
    item: pytest.Item, call: pytest.CallInfo[None]
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """Add the logs of this worker's clusters to a failure.

    Fail a skipped test if `CI` is set, because CI must provide every program and privilege.
    """
    report = yield
    start_time = item.stash.setdefault(START_TIME_KEY, call.start)
    if report.failed and (directory := item.config.stash.get(LOG_DIRECTORY_KEY, None)):
        title = f"Cluster logs at load average {os.getloadavg()[0]:.1f}"
        report.sections.append((title, format_recent_logs(directory, start_time)))
    if report.skipped and os.environ.get("CI") and not hasattr(report, "wasxfail"):
        report.outcome, report.longrepr = "failed", f"skipped although CI is set: {report.longrepr}"
    return report


@pytest.fixture
def background_loop() -> Iterator[asyncio.AbstractEventLoop]:
    """An event loop that runs on another thread."""
    with asyncio.Runner() as runner:
        stop = asyncio.Event()
        running_loop = runner.get_loop()
        thread = threading.Thread(target=runner.run, args=[stop.wait()])
        thread.start()
        yield running_loop
        running_loop.call_soon_threadsafe(stop.set)
        thread.join()
