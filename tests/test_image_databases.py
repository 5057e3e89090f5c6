"""Database servers move with a transaction open, between hosts that have their own `/tmp`."""

import contextlib
import itertools
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from cluster import wait_until
from forwarded_server import find_server_pid
from separate_hosts import (
    SeparateHosts,
    allocate_service_name,  # noqa: F401
    run_separate_hosts,  # noqa: F401
)
from sidecar_commands import wrap_in_sidecar

MOVE_COUNT = 3
POSTGRESQL_SCRIPT = """
PATH=$(echo /usr/lib/postgresql/*/bin):$PATH
initdb --no-sync --username=user --locale=C data >/dev/null
echo "host all all all trust" >> data/pg_hba.conf
exec postgres -D data -h '*' -p $PORT -k /tmp -c shared_buffers=16MB
"""
MARIADB_SCRIPT = """
set -- --no-defaults --datadir=$PWD/data --innodb-log-file-size=8M --innodb-buffer-pool-size=16M
mariadb-install-db "$@" >/dev/null
exec mariadbd "$@" --port=$PORT --socket=/tmp/mariadb.sock --skip-grant-tables --skip-name-resolve
"""
SERVERS = {
    "postgresql": (POSTGRESQL_SCRIPT, "psql -XAtq -v ON_ERROR_STOP=1 -U user -h {} -p {} postgres"),
    "mariadb": (MARIADB_SCRIPT, "mariadb --no-defaults -BNn --skip-reconnect -h {} -P {} test"),
}


@contextlib.contextmanager
def open_session(command: list[str]) -> Iterator[Callable[[str], str]]:
    """Yield a function that sends statements, and returns the one line that they print."""
    pipe = subprocess.PIPE
    with subprocess.Popen(
        ["timeout", "120", *command], stdin=pipe, stdout=pipe, text=True
    ) as client:

        def run_statements(text: str) -> str:
            assert client.stdin
            assert client.stdout
            print(text, file=client.stdin, flush=True)
            return client.stdout.readline().strip()

        yield run_statements


@pytest.mark.parametrize("server", SERVERS)
def test_open_transaction_moves(hosts: SeparateHosts, name: str, server: str) -> None:
    script, client_template = SERVERS[server]
    command = wrap_in_sidecar(["sh", "-ec", script], "--forward=127.0.0.1:0")
    port = hosts.cluster.create_service(name, "tcp", command=command)["tcp"]
    client = client_template.format(hosts.cluster.gateways[0].public_ip, port).split()
    wait_until(lambda: subprocess.run(client, input=b"", check=False).returncode == 0, "a login")
    with open_session(client) as run_open, open_session(client) as run_other:
        tables = "create table pending(value int); create table committed(value int);"
        assert run_other(f"{tables} select 1;") == "1"
        assert run_open("begin; select 1;") == "1"
        counts = itertools.count(1)

        def insert_rows() -> None:
            count = next(counts)
            for run, table in (run_open, "pending"), (run_other, "committed"):
                statements = f"insert into {table} values ({count}); select count(*) from {table};"
                assert run(statements) == str(count)
            assert run_other("select count(*) from pending;") == "0"

        for _ in range(MOVE_COUNT):
            source, target = hosts.list_host_names(name)
            hosts.cluster.repeat_during_command(insert_rows, "move", name)
            assert hosts.list_host_names(name) == [target, source]
        assert run_open("commit; select 1;") == "1"
    with open_session(client) as run_new:
        expected = sum(range(next(counts)))
        for table in "pending", "committed":
            assert run_new(f"select sum(value) from {table};") == str(expected)

    private_directory = Path(f"/proc/{find_server_pid(hosts.cluster, name)}/root/tmp")
    assert sum(it.is_socket() and not it.is_symlink() for it in private_directory.iterdir()) == 1
