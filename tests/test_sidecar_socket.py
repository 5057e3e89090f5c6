"""The sidecar's own child can connect to its socket, and no other process can."""

import contextlib
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, wait_until
from sidecar_commands import build_example_command, wrap_in_sidecar

TIMEOUT_S = 20
# It publishes the socket's path in the file $0, and starts the service once that file is gone.
DELAY_SCRIPT = (
    'echo "$SPLICE_SIDECAR_SOCKET" > "$0.new"; mv "$0.new" "$0";'
    'while [ -e "$0" ]; do sleep 0.05; done; "$@"; exit'
)


def test_process_outside_the_instance_is_disconnected(cluster: Cluster, tmp_path: Path) -> None:
    path_file = tmp_path / "socket-path"
    service_command = build_example_command("python", "ledger")
    command = wrap_in_sidecar(["sh", "-c", DELAY_SCRIPT, str(path_file), *service_command])
    with ThreadPoolExecutor() as executor, socket.socket(socket.AF_UNIX) as outsider:
        creation = executor.submit(cluster.create_service, "ledger", "tcp", command=command)
        wait_until(path_file.exists, "the sidecar to listen")
        with contextlib.ExitStack() as stack:
            stack.callback(path_file.unlink)
            outsider.settimeout(TIMEOUT_S)
            outsider.connect(path_file.read_text().strip())
            assert outsider.recv(1) == b""
            assert Path(outsider.getpeername()).exists(), "the sidecar must still be waiting"
        creation.result()


def test_service_starts_with_a_long_temporary_directory(cluster: Cluster, tmp_path: Path) -> None:
    directory = tmp_path / ("d" * 120)
    directory.mkdir()
    command = wrap_in_sidecar(build_example_command("python", "ledger"))
    cluster.create_service("long-path", "tcp", command=["env", f"TMPDIR={directory}", *command])
    assert list(directory.iterdir()) == []
