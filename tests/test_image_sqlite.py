"""SQLite relies on inode numbers, and a move never costs a server a row that it has committed."""

import pytest

from forwarded_server import EvaluatingClient, build_evaluating_command
from separate_hosts import (
    SeparateHosts,
    allocate_service_name,  # noqa: F401
    run_separate_hosts,  # noqa: F401
)

STARTUP = """
import sqlite3, subprocess, sys
def open_database(timeout=30):
    connection = sqlite3.connect(path, timeout, isolation_level=None)
    connection.execute("pragma synchronous=off")
    return connection
def insert_row(connection, value):
    connection.execute("insert into rows values (?)", [value])
    return connection
def is_locked():
    try:
        open_database(0).execute("begin immediate")
    except sqlite3.OperationalError as error:
        return "locked" in str(error)
"""
# Until its input ends, it alternates between a lasting connection and a new one for each row.
WRITER = """
import select, sqlite3, sys
connect = lambda: sqlite3.connect(sys.argv[1], 30, isolation_level=None)
lasting, count = connect(), 0
while not select.select([0], [], [], 0.005)[0]:
    connection = connect() if count % 2 else lasting
    connection.executescript(f"pragma synchronous=off; insert into rows values ({count})")
    count += 1
print(count)
"""


def connect_to_database(hosts: SeparateHosts, name: str, path: str, mode: str) -> EvaluatingClient:
    command = build_evaluating_command(startup=STARTUP)
    port = hosts.cluster.create_service(name, "tcp", command=command)["tcp"]
    client = EvaluatingClient((hosts.cluster.gateways[0].public_ip, port))
    client.execute(f"path = {path!r}; first = open_database()")
    client.execute(f"first.executescript('pragma journal_mode={mode}; create table rows(value)')")
    return client


@pytest.mark.parametrize(("mode", "path"), [("wal", "rows.db"), ("delete", "/tmp/any name")])
def test_open_transaction_moves(hosts: SeparateHosts, name: str, mode: str, path: str) -> None:
    with connect_to_database(hosts, name, path, mode) as client:
        for value in 1, 4:
            client.execute(f"first.execute('begin immediate'); insert_row(first, {value})")
            hosts.move_service(name)
            assert client.evaluate("is_locked()")
            client.execute("first.execute('commit')")
            # With another inode number, this connection would delete the log of the first.
            client.execute(f"insert_row(open_database(), {value + 1}).close()")
            client.execute(f"insert_row(first, {value + 2})")
        rows = client.evaluate("open_database().execute('select value from rows').fetchall()")
        assert rows == [(value,) for value in range(1, 7)]
        client.execute("os.unlink(path)")


@pytest.mark.parametrize("mode", ["wal", "delete"])
def test_writing_processes_lose_no_row(hosts: SeparateHosts, name: str, mode: str) -> None:
    with connect_to_database(hosts, name, "rows", mode) as client:
        start = f"subprocess.Popen([sys.executable, '-c', {WRITER!r}, path], stdin=-1, stdout=-1)"
        client.execute(f"writers = [{start} for _ in range(3)]")
        for _ in range(4):
            hosts.move_service(name)
        counts = client.evaluate("[int(writer.communicate()[0]) for writer in writers]")
        assert min(counts) > 0
        rows = client.evaluate("first.execute('select value from rows order by 1').fetchall()")
        assert rows == sorted((value,) for count in counts for value in range(count))
        assert client.evaluate("first.execute('pragma integrity_check').fetchall()") == [("ok",)]
