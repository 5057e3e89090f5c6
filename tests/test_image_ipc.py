"""Watches, Unix sockets and shared memory move between hosts that have their own files."""

import os
import socket

import pytest

from forwarded_server import (
    TIMEOUT_S,
)
from separate_hosts import (
    SHARED_TEMPORARY_OPTION,
    SeparateHosts,
    allocate_service_name,  # noqa: F401
    run_separate_hosts,  # noqa: F401
)
from sidecar_commands import wrap_in_sidecar

# For each byte of a client, these create a file, and reply when their watcher has reported it.
NODE_SERVER = """
const fs = require("fs");
let count = 0, client;
fs.mkdirSync("watched");
fs.watch("watched", (_, name) => client.write(`${name}\\n`));
require("net").createServer((socket) => {
  socket.on("error", () => {}).on("data", () => {
    client = socket;
    fs.mkdirSync(`watched/${++count}`);
  });
}).listen(process.env.PORT);
"""
JAVA_SERVER = """
import java.net.*;
import java.nio.file.*;
class Server {
    public static void main(String[] arguments) throws Exception {
        var directory = Files.createTempDirectory("watched");
        var watcher = FileSystems.getDefault().newWatchService();
        directory.register(watcher, StandardWatchEventKinds.ENTRY_CREATE);
        var listener = new ServerSocket(Integer.parseInt(System.getenv("PORT")));
        for (int count = 0; ; ) {
            try (var client = listener.accept()) {
                while (client.getInputStream().read() >= 0) {
                    Files.createFile(directory.resolve("" + ++count));
                    var key = watcher.take();
                    var names = key.pollEvents().stream().map(it -> it.context() + "\\n").toList();
                    key.reset();
                    client.getOutputStream().write(String.join("", names).getBytes());
                }
            }
        }
    }
}
"""
WATCHING_SERVERS = {
    "node": ["node", "--eval", NODE_SERVER],
    "java": [
        "sh",
        "-c",
        'echo "$0" > Server.java; exec java -Xmx64m Server.java',
        JAVA_SERVER.replace("\\", "\\\\"),
    ],
}


@pytest.mark.parametrize("runtime", WATCHING_SERVERS)
def test_file_watcher_moves(hosts: SeparateHosts, name: str, runtime: str) -> None:
    command = wrap_in_sidecar(WATCHING_SERVERS[runtime], "--forward=127.0.0.1:0")
    port = hosts.cluster.create_service(name, "tcp", command=command)["tcp"]
    address = hosts.cluster.gateways[0].public_ip, port
    with socket.create_connection(address, TIMEOUT_S) as client, client.makefile() as reader:
        for count in 1, 2, 3:
            if count > 1:
                hosts.move_service(name)
            client.sendall(b"?")
            assert reader.readline() == f"{count}\n"


def test_posix_semaphore_and_shared_memory_keep_their_names(
    hosts: SeparateHosts, name: str
) -> None:
    with hosts.connect_to_new_server(name) as client:
        client.execute("import ctypes, subprocess, sys; libc = ctypes.CDLL(None)")
        client.execute("libc.sem_open.restype = ctypes.c_void_p")
        path = f"/{name}-{os.getpid()}".encode()
        client.execute(
            f"semaphore = ctypes.c_void_p(libc.sem_open({path!r}, os.O_CREAT, 0o600, 0))"
        )
        client.execute(f"fd = libc.shm_open({path!r}, os.O_CREAT | os.O_RDWR, 0o600)")
        client.execute("os.ftruncate(fd, 5); memory = mmap.mmap(fd, 5)")
        hosts.move_service(name)
        script = (
            "import ctypes, os; libc = ctypes.CDLL(None); libc.sem_open.restype = ctypes.c_void_p;"
            f"os.write(libc.shm_open({path!r}, os.O_RDWR, 0), b'child');"
            f"libc.sem_post(ctypes.c_void_p(libc.sem_open({path!r}, 0)))"
        )
        client.execute(f"subprocess.run([sys.executable, '-c', {script!r}])")
        assert client.evaluate("libc.sem_trywait(semaphore), memory[:]") == (0, b"child")
        assert client.evaluate(f"libc.sem_unlink({path!r}), libc.shm_unlink({path!r})") == (0, 0)


def test_unix_socket_replaces_only_a_stale_file(hosts: SeparateHosts, name: str) -> None:
    with hosts.connect_to_new_server(name, SHARED_TEMPORARY_OPTION) as client:
        path = f"/tmp/{name}.sock"
        client.execute(f"server = socket.create_server({path!r}, family=socket.AF_UNIX)")
        target_path = str(hosts.translate_path(hosts.list_host_names(name)[1], path))
        with socket.create_server(target_path, family=socket.AF_UNIX):
            os.chown(target_path, client.evaluate("os.getuid()"), -1)
            assert f"has another {path}" in hosts.attempt_refused_move(name)
        hosts.move_service(name)
        with socket.socket(socket.AF_UNIX) as local_client:
            local_client.connect(target_path)
            local_client.sendall(b"text")
            assert client.evaluate("server.accept()[0].recv(9)") == b"text"
        client.execute(f"os.unlink({path!r})")


def test_unix_socket_outside_declared_paths_refuses(hosts: SeparateHosts, name: str) -> None:
    with hosts.connect_to_new_server(name) as client:
        client.execute("server = socket.create_server('control', family=socket.AF_UNIX)")
        assert "/control, which is neither shared nor" in hosts.attempt_refused_move(name)


def test_unix_socket_refuses_unless_its_path_is_its_only_name(
    hosts: SeparateHosts, name: str
) -> None:
    with hosts.connect_to_new_server(name) as client:
        bind = "socket.create_server('/tmp/control', family=socket.AF_UNIX)"
        client.execute(f"server = {bind}; os.link('/tmp/control', '/tmp/link')")
        assert "whose file has several links" in hosts.attempt_refused_move(name)
        client.execute(f"os.unlink('/tmp/link'); os.unlink('/tmp/control'); {bind}.close()")
        assert "whose file has been replaced" in hosts.attempt_refused_move(name)
        client.execute(f"os.unlink('/tmp/control'); server = {bind}")
        for _ in range(2):
            hosts.move_service(name)


def test_longest_declared_path_decides(hosts: SeparateHosts, name: str) -> None:
    outer = hosts.shared_path / name
    options = f"--disposable-path={outer}", f"--shared-path={outer}/shared"
    with hosts.connect_to_new_server(
        name, *options, f"--disposable-path={outer}/shared/cache"
    ) as client:
        client.execute(f"os.makedirs('{outer}/shared/cache')")
        for directory, expected in [
            ("", "the disposable file"),
            ("/shared", "a lock on the shared file"),
            ("/shared/cache", "the disposable file"),
        ]:
            client.execute(f"file = open('{outer}{directory}/file', 'w+'); fcntl.flock(file, 2)")
            assert f"{expected} {outer}{directory}/file" in hosts.attempt_refused_move(name)
        client.execute("file.close()")
        hosts.move_service(name)
