"""Real Redis and PostgreSQL servers in the lab, and an unmodified server that keeps both busy."""

import contextlib
import os
import socket
import subprocess
import tempfile
import threading
from collections.abc import Iterator
from pathlib import Path

from cluster import wait_until
from forwarded_server import NOBODY_ID, TIMEOUT_S, EvaluatingClient

# The operator's address in the lab's private network.
DATABASE_IP = "10.0.0.1"
REDIS_ADDRESS = DATABASE_IP, 6379
POSTGRES_URL = f"postgresql://postgres@{DATABASE_IP}/postgres"

# The startup of `EVALUATING_SERVER`. Neither client reconnects, and `errors` gets each failure.
# Each message and each row has the next number, so a lost or repeated byte breaks the sequence.
DATABASE_CLIENTS = f"""
libpq, pointer = ctypes.CDLL("libpq.so.5"), ctypes.c_void_p
libpq.PQconnectdb.restype = libpq.PQexec.restype = pointer
libpq.PQgetvalue.restype = libpq.PQerrorMessage.restype = ctypes.c_char_p
postgres, lock = pointer(libpq.PQconnectdb(b"{POSTGRES_URL}")), threading.Lock()
errors, message_count, row_count, is_inserting = [], 0, 0, True

def query(text):
    with lock:
        result = pointer(libpq.PQexec(postgres, text.encode()))
        assert libpq.PQresultStatus(result) in (1, 2), libpq.PQerrorMessage(postgres)
        value = libpq.PQgetvalue(result, 0, 0) if libpq.PQntuples(result) else b""
        libpq.PQclear(result)
        return value.decode()

def insert_rows():
    global row_count
    while is_inserting:
        padding = os.urandom(500).hex()
        row = f"({{row_count}}, '{{padding}}')"
        returned = query(f"INSERT INTO items VALUES {{row}} RETURNING padding || txid_current()")
        assert returned == padding + transaction_id
        row_count += 1
        time.sleep(0.001)

def read_messages():
    global message_count
    expected = None
    while True:
        lines = [redis.readline() for _ in range(7)]
        number = int(lines[6][:10])
        assert lines[2] == b"message\\r\\n" and lines[6] == b"%010d" % number * 100 + b"\\r\\n"
        assert expected in (None, number), (expected, number)
        expected, message_count = number + 1, message_count + 1

backend_pid = query("BEGIN; SELECT pg_backend_pid()")
transaction_id = query("SELECT txid_current()")
redis = socket.create_connection({REDIS_ADDRESS}).makefile("rwb")
redis.write(b"SUBSCRIBE numbers\\r\\n"), redis.flush(), [redis.readline() for _ in range(6)]
threading.excepthook = lambda failure: errors.append(repr(failure.exc_value))
workers = [threading.Thread(target=it) for it in (insert_rows, read_messages)]
[it.start() for it in workers]
"""


def query_postgres(text: str) -> str | None:
    """Return the rows of the query `text`, or None if it fails."""
    command = ["psql", "--no-psqlrc", "--tuples-only", "--no-align", POSTGRES_URL, "-c", text]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    return None if result.returncode else result.stdout.strip()


def wait_for_progress(client: EvaluatingClient) -> None:
    """Wait until the server has more messages and more rows, and check that it has no error."""
    previous_counts = client.evaluate("message_count, row_count")

    def has_progressed() -> bool:
        errors, *counts = client.evaluate("errors, message_count, row_count")
        assert errors == []
        return all(new > old + 20 for new, old in zip(counts, previous_counts, strict=True))

    wait_until(has_progressed, "more messages and rows", TIMEOUT_S)


def commit_transaction(client: EvaluatingClient) -> None:
    """Check that the server's first transaction is still open, and has each of its rows once."""
    wait_for_progress(client)
    assert query_postgres("SELECT count(*) FROM items") == "0"
    client.execute("is_inserting = False; workers[0].join(); query('COMMIT')")
    row_count, errors = client.evaluate("row_count, errors")
    summary = query_postgres("SELECT count(*), count(DISTINCT number), max(number) + 1 FROM items")
    assert (summary, errors) == (f"{row_count}|{row_count}|{row_count}", [])


@contextlib.contextmanager
def run_databases() -> Iterator[None]:
    """Run both servers, and publish to Redis, in the caller's network namespace."""
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    as_nobody = ["setpriv", f"--reuid={NOBODY_ID}", f"--regid={NOBODY_ID}", "--clear-groups"]
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        os.chown(directory, NOBODY_ID, NOBODY_ID)
        initdb = [f"{programs}/initdb", "--no-sync", "--username=postgres", directory]
        subprocess.run([*as_nobody, *initdb], check=True, capture_output=True, cwd=directory)
        Path(directory, "pg_hba.conf").write_text("host all all 10.0.0.0/8 trust\n")
        for command in [
            [f"{programs}/postgres", "-D", directory, "-h", DATABASE_IP, "-k", directory, "-F"],
            ["redis-server", "--bind", DATABASE_IP, "--protected-mode", "no", "--save", ""],
        ]:
            process = stack.enter_context(subprocess.Popen([*as_nobody, *command], cwd=directory))
            stack.callback(process.send_signal, 2)
        create_table = "CREATE UNLOGGED TABLE items (number int, padding text)"
        wait_until(lambda: query_postgres(create_table), "PostgreSQL")
        stop = threading.Event()
        publisher = threading.Thread(target=publish_numbers, args=[connect_redis(), stop])
        publisher.start()
        stack.callback(publisher.join)
        stack.callback(stop.set)
        yield


def connect_redis() -> socket.socket:
    def connect() -> socket.socket | None:
        with contextlib.suppress(ConnectionRefusedError):
            return socket.create_connection(REDIS_ADDRESS, TIMEOUT_S)
        return None

    return wait_until(connect, "Redis")


def publish_numbers(connection: socket.socket, stop: threading.Event) -> None:
    with connection, connection.makefile("rb") as reader:
        # Redis would close a subscriber whose outage has queued 8 MiB.
        connection.sendall(b'CONFIG SET client-output-buffer-limit "pubsub 0 0 0"\r\n')
        number = 0
        while reader.readline() and not stop.wait(0.001):
            connection.sendall(b"PUBLISH numbers %s\r\n" % (b"%010d" % number * 100))
            number += 1
