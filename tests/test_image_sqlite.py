"""A move never costs a server a row that SQLite has committed."""

from collections.abc import Iterator

import pytest

from cluster import Cluster
from forwarded_server import (
    EvaluatingClient,
    build_evaluating_command,
    create_tcp_service,
    run_unprivileged_cluster,
)

STARTUP = """
import sqlite3
def open_database():
    return sqlite3.connect("rows.db", isolation_level=None)
def insert_row(connection, value):
    connection.execute("insert into rows values (?)", [value])
    return connection
"""


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_unprivileged_cluster("--control-nodes=1", "--gateways=1") as running_cluster:
        yield running_cluster


@pytest.mark.parametrize("mode", ["wal", "delete"])
def test_open_database_refuses_moves_until_it_is_closed(cluster: Cluster, mode: str) -> None:
    address = create_tcp_service(cluster, mode, build_evaluating_command(startup=STARTUP))
    with EvaluatingClient(address) as client:
        schema = f"pragma journal_mode={mode}; create table rows(value)"
        client.execute(f"first = open_database(); first.executescript({schema!r})")
        client.execute("insert_row(first, 1)")
        result = cluster.run_command("move", mode, check=False)

        # On a copy of the file, the second connection would delete the log of the first.
        client.execute("insert_row(open_database(), 2).close(); insert_row(first, 3)")
        read_rows = "open_database().execute('select value from rows').fetchall()"
        assert client.evaluate(read_rows) == [(1,), (2,), (3,)]
        assert "/splice-service/rows.db open in SQLite" in result.stdout + result.stderr

        client.execute("import gc; first.close(); gc.collect()")
        cluster.run_command("move", mode)
        client.execute("insert_row(open_database(), 4).close()")
        assert client.evaluate(read_rows) == [(1,), (2,), (3,), (4,)]
