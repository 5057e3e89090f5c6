"""Runs one Node server source on its stock framework or under Splice, with blocking clients."""

import contextlib
import json
import socket
import threading
import time
import tomllib
import warnings
from pathlib import Path

from harness import BASE_PORT, BINARY, Cluster, report_result, wait_until
from node_servers import SDK_DIRECTORY, is_listening
from websockets.exceptions import ConnectionClosed, InvalidHandshake
from websockets.sync.client import connect

warnings.filterwarnings("ignore", category=DeprecationWarning)

# Each source starts with a prelude, and ends with `await serve(options)`.
WS_PRELUDE = """
import { isRecovered, Parts, serveWebSockets, Timers } from "splice-sdk/ws";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocketServer } from "ws";
const server = createServer();
const wss = new WebSocketServer({ server });
async function serve(options = {}) {
  if (process.env.DIRECT_PORT) {
    options.handleActivate?.();
    return server.listen(Number(process.env.DIRECT_PORT), "127.0.0.1");
  }
  await serveWebSockets(wss, options);
  process.exit();
}
"""
SOCKET_IO_PRELUDE = """
import { Parts, serveSocketIo, Timers } from "splice-sdk/socket.io";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { Server } from "socket.io";
const server = createServer();
async function serve(io, options = {}) {
  if (process.env.DIRECT_PORT) return server.listen(Number(process.env.DIRECT_PORT), "127.0.0.1");
  await serveSocketIo(io, options);
  process.exit();
}
"""
# Follows WS_PRELUDE. The first argument of the program is the port of Redis.
REDIS_PRELUDE = """
import { createClient } from "redis";
import { createRedisSubscription } from "splice-sdk/redis";
const publisher = await createClient({ url: `redis://127.0.0.1:${process.argv[2]}` }).on("error", () => {}).connect();
const subscriber = await publisher.duplicate().on("error", () => {}).connect();
"""


class NodeCluster(Cluster):
    """A `splice dev` cluster with a `node_modules` that has the SDK and its packages."""

    def __init__(self, *options):
        super().__init__("--control-nodes", "1", "--gateways", "1", *options)
        self.next_port = BASE_PORT

    def __enter__(self):
        super().__enter__()
        modules_directory = self.root / "node_modules"
        modules_directory.mkdir()
        (modules_directory / "splice-sdk").symlink_to(SDK_DIRECTORY)
        for package in (SDK_DIRECTORY / "node_modules").iterdir():
            (modules_directory / package.name).symlink_to(package)
        return self

    def allocate_port(self):
        self.next_port += 1
        return self.next_port - 1

    def write_module(self, name, source):
        path = self.root / f"{name}.mjs"
        path.write_text(source)
        return path

    def create_service(self, name, source, *arguments, interpreter="node"):
        port = self.allocate_port()
        self.run_command(
            "service",
            "create",
            name,
            "--listen",
            f"ws://0.0.0.0:{port}",
            "--",
            BINARY,
            "sidecar",
            "--",
            interpreter,
            self.write_module(name, source),
            *arguments,
        )
        return Service(self, name, f"{self.nodes['gateway-1']['public_ip']}:{port}")

    def create_external_service(self, name, source):
        port = self.allocate_port()
        self.write_module(name, source)
        self.run_command(
            "service", "create", name, "--listen", f"ws://0.0.0.0:{port}", "--external"
        )
        return Service(self, name, f"{self.nodes['gateway-1']['public_ip']}:{port}")

    def start_instance(self, name, label, *arguments):
        """Starts a process of an external service, as an orchestrator does."""
        config_path = Path(self.manifest["operator_config"])
        environment = {
            "SPLICE_JOIN_TOKEN": self.run_command("service", "token", name).stdout.strip(),
            "SPLICE_CONTROL_ADDRESSES": self.nodes["control-1"]["control_address"],
            "SPLICE_CA_FILE": config_path.parent
            / tomllib.loads(config_path.read_text())["credentials"]["ca_file"],
            "SPLICE_PRIVATE_ADDRESS": f"127.0.0.1:{self.allocate_port()}",
            "SPLICE_HOST": label,
        }
        command = [
            "env",
            *(f"{key}={value}" for key, value in environment.items()),
            BINARY,
            "sidecar",
            "--",
            "node",
            self.root / f"{name}.mjs",
            *map(str, arguments),
        ]
        return self.start_process(command, f"{name}-{label}")

    def start_stock_server(self, name, source, *arguments):
        port = self.allocate_port()
        path = self.write_module(name, source)
        self.start_process(["env", f"DIRECT_PORT={port}", "node", path, *map(str, arguments)], name)
        assert wait_until(lambda: is_listening(port)), f"{name} does not listen on port {port}"
        return Service(self, None, f"127.0.0.1:{port}")

    def start_redis(self):
        """Returns the port and the process."""
        port = self.allocate_port()
        command = [
            "redis-server",
            "--port",
            str(port),
            "--bind",
            "127.0.0.1",
            "--save",
            "",
            "--dir",
            self.root,
        ]
        process = self.start_process(command, "redis")
        assert wait_until(lambda: is_listening(port)), f"Redis does not listen on port {port}"
        return port, process


class Service:
    """`name` is None for a stock server, which no move affects."""

    def __init__(self, cluster, name, address):
        self.cluster, self.name, self.address = cluster, name, address

    def move_service(self, *options):
        """Returns whether the move has completed. A refusal is a correct result too."""
        if self.name is None:
            return False
        result = self.cluster.run_command("move", self.name, *options, check=False)
        outcome = (
            "completed" if result.returncode == 0 else f"failed: {result.stderr.strip()[-300:]}"
        )
        print(f"the move of {self.name} {outcome}", flush=True)
        return result.returncode == 0

    def read_log(self):
        return self.cluster.run_command("service", "logs", self.name, check=False).stdout

    def connect_client(self, path="/", **options):
        return Client(
            connect(
                f"ws://{self.address}{path}", proxy=None, max_size=None, max_queue=None, **options
            )
        )

    def wait_for_client(self):
        """Connects once the service has a holder."""

        def try_connection():
            with contextlib.suppress(InvalidHandshake, ConnectionClosed):
                return self.connect_client(open_timeout=2)

        client = wait_until(try_connection, 60)
        assert client, f"{self.name} accepts no client within 60 s"
        return client

    def connect_socket_io(self, auth=None):
        client = SocketIoClient(
            self.connect_client("/socket.io/?EIO=4&transport=websocket").connection
        )
        client.connection.recv(5)
        client.connection.send("40" + (json.dumps(auth) if auth else ""))
        client.connection.recv(5)
        return client


class Client:
    def __init__(self, connection):
        self.connection = connection

    def send_message(self, message):
        self.connection.send(message)

    def receive_message(self, timeout_s=5):
        """Returns None after `timeout_s`, and "closed CODE REASON" after a close."""
        try:
            return self.connection.recv(timeout_s)
        except TimeoutError:
            return None
        except ConnectionClosed as error:
            return (
                f"closed {error.rcvd.code} {error.rcvd.reason}".strip()
                if error.rcvd
                else "closed 1006"
            )

    def send_request(self, message, timeout_s=5):
        with contextlib.suppress(ConnectionClosed):
            self.send_message(message)
        return self.receive_message(timeout_s)

    def collect_messages(self, duration_s):
        messages, deadline = [], time.monotonic() + duration_s
        while (message := self.receive_message(max(0.01, deadline - time.monotonic()))) is not None:
            messages.append(message)
            if str(message).startswith("closed "):
                break
        return messages


class SocketIoClient(Client):
    def call_event(self, *values):
        """Returns the first value of the acknowledgement."""
        answer = self.send_request(f"421{json.dumps(values)}")
        return json.loads(answer[3:])[0] if answer and answer.startswith("431") else answer


class RedisClient:
    """Sends commands whose reply is one line."""

    def __init__(self, port):
        self.connection = socket.create_connection(("127.0.0.1", port), timeout=10)
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.connection.makefile()

    def call_command(self, line):
        self.connection.sendall(f"{line}\r\n".encode())
        return self.reader.readline().strip()[1:]


def check_control_case(description, expected, observed):
    assert observed == expected, (
        f"control case: {description}: expected {expected}; observed {observed}"
    )
    print(f"control case: {description}: {observed}", flush=True)


class Publisher:
    """Publishes 0, 1, 2 and so on to the channel "news" while it is entered."""

    def __init__(self, port, interval_s):
        self.redis, self.interval_s = RedisClient(port), interval_s
        self.message_count = 0
        self.stopped = threading.Event()
        self.thread = threading.Thread(target=self.publish_messages)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.stopped.set()
        self.thread.join()

    def publish_messages(self):
        while not self.stopped.wait(self.interval_s):
            self.redis.call_command(f"PUBLISH news {self.message_count}")
            self.message_count += 1


def compare_with_stock(cases):
    """Exits with 0 if each case gives the stock framework's result through a move.

    `cases` maps a name to a source and a function of a service and the function that moves it.
    """
    with NodeCluster() as cluster:

        def run_cases(prefix, start_server, moves):
            services = {
                name: start_server(f"{prefix}-{name}", source)
                for name, (source, _) in cases.items()
            }
            return {
                name: cases[name][1](service, service.move_service if moves else lambda: None)
                for name, service in services.items()
            }

        expected = run_cases("stock", cluster.start_stock_server, False)
        check_control_case("no move", expected, run_cases("control", cluster.create_service, False))
        observed = run_cases("trigger", cluster.create_service, True)
    report_result(observed == expected, f"expected {expected}; observed {observed}")
