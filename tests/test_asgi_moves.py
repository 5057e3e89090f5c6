"""A move carries an ASGI application's whole process, whatever that has declared."""

import contextlib
import gzip
import http.client
import subprocess
from pathlib import Path

from websockets.sync.client import ClientConnection, connect

from cluster import Cluster, is_process_running, wait_until
from sidecar_commands import build_python_command, wrap_in_sidecar

TIMEOUT_S = 60
PATHS = ["/module", "/locals", "/ended-work", "/task", "/sender-attribute"]


def send_request(client: ClientConnection, text: str) -> str | bytes:
    client.send(text)
    return client.recv(TIMEOUT_S)


def test_undeclared_values_and_running_work_continue(cluster: Cluster) -> None:
    command = build_python_command(Path(__file__).with_name("undeclared_service.py"))
    port = cluster.create_service("undeclared", "ws", command=wrap_in_sidecar(command))["ws"]
    address = f"{cluster.gateways[0].public_ip}:{port}"
    with contextlib.ExitStack() as stack:

        def connect_client(path: str) -> ClientConnection:
            url = f"ws://{address}{path}"
            return stack.enter_context(connect(url, proxy=None, open_timeout=TIMEOUT_S))

        connect_client("/send-only")
        clients = {path: connect_client(path) for path in PATHS}
        expected = {path: send_request(client, "set") for path, client in clients.items()}
        assert str(expected["/module"]).startswith("((True, True, 10), ")
        connection = http.client.HTTPConnection(address, timeout=TIMEOUT_S)
        stack.callback(connection.close)
        connection.request("GET", "/events")
        events = connection.getresponse()
        assert events.readline() == b"first\n"

        for _ in range(2):
            host = cluster.get_holder("undeclared")["host"]
            cluster.run_command("move", "undeclared")
            assert cluster.get_holder("undeclared")["host"] != host
            assert {path: send_request(it, "get") for path, it in clients.items()} == expected

        epoch = cluster.run_json("service", "get", "undeclared")["epoch"]
        assert send_request(connect_client("/release"), "get") == str(epoch)
        assert events.read() == b"last\n"


def test_exit_flushes_open_files_and_runs_exit_functions(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "app.py").write_text(
        f"""
import atexit, gzip
from splice_sdk import asgi
from starlette.applications import Starlette
files = [open("{tmp_path}/plain", "w"), gzip.open("{tmp_path}/compressed", "wt")]
for file in files:
    file.write("event")
    atexit.register(file.write, " exit")
asgi.run(Starlette())
"""
    )
    command = wrap_in_sidecar(
        build_python_command(tmp_path / "app.py"), f"--shared-path={tmp_path}"
    )
    cluster.create_service("writer", "ws", command=command)
    pid = cluster.get_holder("writer")["pid"]
    cluster.run_command("service", "delete", "writer")
    wait_until(lambda: not is_process_running(pid), "the holder to exit")
    assert (tmp_path / "plain").read_text() == "event exit"
    assert gzip.decompress((tmp_path / "compressed").read_bytes()) == b"event exit"


def test_exit_does_not_wait_for_a_thread_that_reads(tmp_path: Path) -> None:
    (tmp_path / "app.py").write_text(
        """
import io, threading
from splice_sdk.asgi._exit import exit_without_unwinding
is_reading = threading.Event()
class BlockedInput(io.RawIOBase):
    def readable(self):
        return True
    def readinto(self, buffer):
        is_reading.set()
        threading.Event().wait()
threading.Thread(target=io.BufferedReader(BlockedInput()).readline, daemon=True).start()
is_reading.wait()
exit_without_unwinding(3)
"""
    )
    command = build_python_command(tmp_path / "app.py")
    assert subprocess.run(command, timeout=TIMEOUT_S).returncode == 3
