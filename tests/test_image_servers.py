"""Third-party servers move as process images while their own clients stay connected."""

import contextlib
import http.client
import itertools
import os
import subprocess
import sys
import urllib.request
from collections.abc import Callable, Iterator

import pytest
import redis
from websockets.sync.client import connect

from cluster import Cluster, run_dev_cluster, wait_until
from forwarded_server import (
    TIMEOUT_S,
    create_tcp_service,
    get_service_directory,
    run_unprivileged_cluster,
)
from sidecar_commands import SDK_DIRECTORY, build_node_command, wrap_in_sidecar

MOVE_COUNT = 3
NODE_PATH = f"NODE_PATH={SDK_DIRECTORY / 'typescript/node_modules'}"
SOCKET_IO_SERVER = """
let total = 0;
new (require("socket.io").Server)(Number(process.env.PORT)).on("connection", (socket) => {
  socket.join("room");
  socket.on("add", (reply) => reply(`${++total} ${socket.rooms.has("room")}`));
});
"""
# Prints one reply for each line of input. It exits if it is ever disconnected.
SOCKET_IO_CLIENT = """
const socket = require("socket.io-client")(process.argv[1], { reconnection: false });
socket.on("disconnect", () => process.exit(1));
const lines = require("readline").createInterface(process.stdin);
lines.on("line", () => socket.emit("add", console.log)).on("close", () => process.exit(0));
"""
UVICORN_SERVER = """
import itertools, os, fastapi, uvicorn
app, counts = fastapi.FastAPI(), itertools.count(1)
@app.websocket("/")
async def count_messages(socket: fastapi.WebSocket):
    await socket.accept()
    async for text in socket.iter_text():
        await socket.send_text(f"{next(counts)} {text}")
uvicorn.run(app, host="0.0.0.0", port=int(os.environ["PORT"]))
"""
# A master and two workers, which number each connection's requests.
NGINX_SCRIPT = """
cat > nginx.conf <<END
daemon off; worker_processes 2; pid nginx.pid; error_log error.log; user $(id -un) $(id -gn);
events {}
http {
  access_log access.log; keepalive_requests 1000000;
  client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp;
  uwsgi_temp_path temp; scgi_temp_path temp;
  server { listen $PORT; return 200 "\\$connection_requests\\n"; }
}
END
exec nginx -e error.log -p "$PWD" -c nginx.conf
"""
PROMETHEUS_SCRIPT = """
echo '{}' > prometheus.yml
exec prometheus --config.file=prometheus.yml --storage.tsdb.path=data --web.listen-address=:$PORT
"""


@pytest.fixture(scope="module", params=["current-user", "unprivileged"])
def cluster(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Cluster]:
    options = "--control-nodes=1", "--gateways=1"
    with (
        run_unprivileged_cluster(*options)
        if request.param == "unprivileged"
        else run_dev_cluster(tmp_path_factory.mktemp("cluster"), *options)
    ) as running_cluster:
        yield running_cluster


def create_server(cluster: Cluster, name: str, *command: str) -> tuple[str, int]:
    return create_tcp_service(cluster, name, wrap_in_sidecar([*command], "--forward=127.0.0.1:0"))


def repeat_during_moves(cluster: Cluster, name: str, action: Callable[[], None]) -> None:
    for _ in range(MOVE_COUNT):
        host = cluster.get_holder(name)["host"]
        cluster.repeat_during_command(action, "move", name)
        assert cluster.get_holder(name)["host"] != host
    assert cluster.run_json("service", "get", name)["generation"] == 1


def test_redis_keeps_its_data_subscriber_and_append_only_file(cluster: Cluster) -> None:
    ip, port = create_server(
        cluster, "redis", "redis-server", "--port", "{port}", "--appendonly", "yes"
    )
    with redis.Redis(ip, port, single_connection_client=True, socket_timeout=TIMEOUT_S) as client:
        rows = {f"row:{index}": os.urandom(1000) for index in range(5000)}
        client.mset(rows)
        subscription, counts = client.pubsub(), itertools.count(1)
        subscription.subscribe("room")
        assert subscription.get_message(timeout=TIMEOUT_S)
        client_id = client.client_id()

        def check_increment() -> None:
            count = next(counts)
            assert (client.incr("count"), client.publish("room", count)) == (count, 1)
            assert subscription.get_message(timeout=TIMEOUT_S)["data"] == b"%d" % count

        repeat_during_moves(cluster, "redis", check_increment)
        assert (client.client_id(), client.mget(rows)) == (client_id, list(rows.values()))
        subscription.close()
    files = get_service_directory(cluster, "redis").glob("appendonlydir/*.aof")
    assert sum(path.read_bytes().count(b"\nINCRBY\r") for path in files) == next(counts) - 1


def test_node_ws_keeps_its_compression_context(cluster: Cluster) -> None:
    ip, port = create_server(cluster, "ws", *build_node_command("examples/unmodified-ws.js"))
    with connect(f"ws://{ip}:{port}", proxy=None) as client:
        counts = itertools.count(1)

        def check_echo() -> None:
            count = next(counts)
            client.send(f"message {count}" * 200)
            assert client.recv(TIMEOUT_S) == f"{count} " + f"message {count}" * 200

        repeat_during_moves(cluster, "ws", check_echo)


def test_socket_io_keeps_its_session(cluster: Cluster) -> None:
    ip, port = create_server(
        cluster, "socket-io", "env", NODE_PATH, "node", "--eval", SOCKET_IO_SERVER
    )
    command = ["env", NODE_PATH, "node", "--eval", SOCKET_IO_CLIENT, f"http://{ip}:{port}"]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as client:
        counts = itertools.count(1)

        def check_addition() -> None:
            assert client.stdin
            assert client.stdout
            print(file=client.stdin, flush=True)
            assert client.stdout.readline() == f"{next(counts)} true\n"

        check_addition()
        repeat_during_moves(cluster, "socket-io", check_addition)
    assert client.returncode == 0


@pytest.mark.parametrize("cluster", ["current-user"], indirect=True)
def test_uvicorn_keeps_its_websocket(cluster: Cluster) -> None:
    ip, port = create_server(cluster, "uvicorn", sys.executable, "-c", UVICORN_SERVER)
    with connect(f"ws://{ip}:{port}", proxy=None) as client:
        counts = itertools.count(1)

        def check_echo() -> None:
            client.send("text")
            assert client.recv(TIMEOUT_S) == f"{next(counts)} text"

        repeat_during_moves(cluster, "uvicorn", check_echo)


def test_nginx_and_its_workers_keep_a_connection(cluster: Cluster) -> None:
    ip, port = create_server(cluster, "nginx", "sh", "-c", NGINX_SCRIPT)
    with contextlib.closing(http.client.HTTPConnection(ip, port, TIMEOUT_S)) as client:
        counts = itertools.count(1)

        def check_response() -> None:
            client.request("GET", "/")
            assert client.getresponse().read() == b"%d\n" % next(counts)

        repeat_during_moves(cluster, "nginx", check_response)


def test_prometheus_keeps_its_counters(cluster: Cluster) -> None:
    ip, port = create_server(cluster, "prometheus", "sh", "-c", PROMETHEUS_SCRIPT)
    opener, url = (
        urllib.request.build_opener(urllib.request.ProxyHandler({})),
        f"http://{ip}:{port}",
    )
    query = ["promtool", "query", "instant", url, "6 * 7"]
    wait_until(lambda: subprocess.run(query, capture_output=True).returncode == 0, "readiness")
    counts = itertools.count(1)

    def run_query() -> None:
        assert "42" in subprocess.check_output(query, text=True)
        next(counts)

    repeat_during_moves(cluster, "prometheus", run_query)
    with opener.open(f"{url}/metrics", timeout=TIMEOUT_S) as response:
        assert (
            f'{{code="200",handler="/api/v1/query"}} {next(counts)}\n' in response.read().decode()
        )
