"""The values and asynchronous forms that the Python and TypeScript libraries accept.

Each message is an expression that the service's message handler evaluates and returns.
"""

import contextlib
import itertools
import json
import socket
import struct
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import pytest
from websockets import ConnectionClosed, ConnectionClosedError, InvalidStatus
from websockets.sync.client import ClientConnection, connect

from cluster import Cluster, wait_until
from sidecar_commands import LANGUAGES, build_node_command, build_python_command, wrap_in_sidecar

T = TypeVar("T")

TIMEOUT_S = 60
MOVE_COUNT = 5
SERVICE_NUMBERS = itertools.count()
EXPECTED_BYTES = b"abcd"
VALID_PAYLOADS = {
    "python": [
        "'abcd'",
        "bytearray(b'abcd')",
        "array.array('f', b'abcd')",
        "memoryview(array.array('H', b'abcd'))",
        "memoryview(b'a-b-c-d-')[::2]",
        "memoryview(b'abcd').cast('B', (2, 2))",
        "ctypes.c_uint32.from_buffer_copy(b'abcd')",
    ],
    "typescript": [
        "'abcd'",
        "Uint8Array.of(97, 98, 99, 100)",
        "Uint8Array.of(97, 98, 99, 100).buffer",
        "new DataView(Uint8Array.of(0, 97, 98, 99, 100, 0).buffer, 1, 4)",
        "new Float32Array(Uint8Array.of(0, 0, 0, 0, 97, 98, 99, 100).buffer, 4)",
        "Buffer.from(new SharedArrayBuffer(4)).fill('abcd').buffer",
    ],
}
DETACH = "(view => (structuredClone(view.buffer, { transfer: [view.buffer] }), view))"
INVALID_PAYLOADS = {
    "python": [
        "None",
        "4",
        "[1, 2]",
        r"'\ud800'",
        "(chunk for chunk in [b'a'])",
        "(ctypes.py_object * 1)(1)",
        "(lambda view: view.release() or view)(memoryview(b'a'))",
    ],
    "typescript": [
        "undefined",
        "[1, 2]",
        "new Blob(['a'])",
        "(function* () {})()",
        "Buffer.from('a').buffer",
        "Array.from({ length: 9 }, () => Buffer.allocUnsafe(4000))[0].buffer",
        "Buffer.from(Buffer.from('a').buffer)",
        f"{DETACH}(Buffer.alloc(4))",
        f"{DETACH}(new Float32Array(4))",
        f"{DETACH}(new Uint8Array(4)).buffer",
    ],
}


@dataclass
class Service:
    cluster: Cluster
    language: str
    name: str
    address: tuple[str, int]

    def select_value(self, python: T, typescript: T) -> T:
        return python if self.language == "python" else typescript

    def connect_client(self, source_ip: str = "127.0.0.1") -> ClientConnection:
        return connect(
            "ws://{}:{}".format(*self.address),
            proxy=None,
            close_timeout=1,
            max_queue=None,
            source_address=(source_ip, 0),
        )

    def read_value(self, client: ClientConnection, expression: str) -> Any:
        serializer = self.select_value("json.dumps", "JSON.stringify")
        client.send(f"context.send(stream, {serializer}({expression}))")
        return json.loads(client.recv(TIMEOUT_S))

    def set_snapshot(self, client: ClientConnection, expression: str) -> None:
        assignment = self.select_value("setattr(state, 'expression', {})", "state.expression = {}")
        self.read_value(client, assignment.format(json.dumps(expression)))

    def run_moves(self, count: int = 1) -> None:
        for _ in range(count):
            self.cluster.run_command("move", self.name)

    def expect_aborted_move(self) -> str:
        """Return the error message."""
        result = self.cluster.run_command("move", self.name, "--max-attempts=1", check=False)
        assert result.returncode != 0
        return result.stderr


@pytest.fixture(params=LANGUAGES)
def service(cluster: Cluster, request: pytest.FixtureRequest) -> Iterator[Service]:
    if request.param == "python":
        command = build_python_command(Path(__file__).with_name("library_service.py"))
    else:
        command = build_node_command("dist/test/library-service.js")
    name = f"library-{next(SERVICE_NUMBERS)}"
    port = cluster.create_service(name, "ws", command=wrap_in_sidecar(command))["ws"]
    yield Service(cluster, request.param, name, (cluster.gateways[0].public_ip, port))
    cluster.run_command("service", "delete", name)


def test_every_buffer_type_is_sent_and_moved_exactly(service: Service) -> None:
    with service.connect_client() as client:
        for payload in VALID_PAYLOADS[service.language]:
            for call in ["send(stream", "broadcast([stream]"]:
                client.send(f"context.{call}, {payload})")
                assert client.recv(TIMEOUT_S, decode=False) == EXPECTED_BYTES, payload
            service.set_snapshot(client, payload)
            service.run_moves()
            assert service.read_value(client, "state.restored") == EXPECTED_BYTES.hex(), payload


def test_payload_is_copied_and_streams_may_be_an_iterator(service: Service) -> None:
    with service.connect_client() as client:
        client.send(
            service.select_value(
                "context.broadcast(iter([stream]), data := bytearray(b'abcd')), data.reverse()",
                "context.broadcast([stream].values(), data = Buffer.from('abcd')), data.reverse()",
            )
        )
        assert client.recv(TIMEOUT_S) == EXPECTED_BYTES


def test_invalid_snapshot_aborts_the_move(service: Service) -> None:
    with service.connect_client() as client:
        for payload in INVALID_PAYLOADS[service.language]:
            service.set_snapshot(client, payload)
            assert "Error" in service.expect_aborted_move(), payload
            assert service.read_value(client, "state.expression") == payload


def test_failing_handler_resets_only_its_stream(service: Service) -> None:
    expressions = [f"context.send(stream, {value})" for value in INVALID_PAYLOADS[service.language]]
    expressions += service.select_value(
        [
            "increment_count('not a delay')",
            "(value for value in [])",
            "(await value for value in [])",
            "(lambda future: future.cancel() and future)(asyncio.Future())",
            "asyncio.to_thread(context.send, stream, 'from another thread')",
        ],
        [
            "Promise.reject()",
            "({ then: (_, reject) => reject(Object.create(null)) })",
            "(function* () {})()",
            "(async function* () {})()",
            "context.send(stream, data.buffer)",
            "context.send(stream, new Uint8Array(data.buffer))",
            "context.send(stream, Buffer.from(data.buffer))",
            "context.send(stream, new Uint8Array(data.buffer, 0, data.length))".ljust(100),
            "context.setTimer(1, null)",
        ],
    )
    with service.connect_client() as bystander:
        for expression in expressions:
            with service.connect_client() as client:
                client.send(expression.encode())
                with pytest.raises(ConnectionClosedError):
                    pytest.fail(f"{expression} sent {client.recv(TIMEOUT_S)!r}")
            assert service.read_value(bystander, "state.count") == 0


def test_deferred_messages_survive_moves(service: Service) -> None:
    expressions = service.select_value(
        [
            "increment_count(0.002)",
            "[asyncio.create_task(increment_count())]",
            "[asyncio.create_task(context.call(lambda: increment_count(0.002)))]",
        ],
        [
            "({ then: (resolve) => sleep(2).then(incrementCount).then(resolve) })",
            "setImmediate(incrementCount)",
            "setTimeout(incrementCount, 0)",
            "void context.call(() => sleep(2).then(incrementCount))",
        ],
    )
    with service.connect_client() as client, ThreadPoolExecutor() as executor:
        moves, sent_count = executor.submit(service.run_moves, MOVE_COUNT), 0
        while not moves.done():
            for expression in expressions:
                client.send(expression)
            sent_count += len(expressions)
            service.read_value(client, "0")
        moves.result()
        service.run_moves()  # Its snapshot waits for the last increments.
        assert service.read_value(client, "state.count") == sent_count


def test_long_queue_moves_with_the_service(service: Service) -> None:
    template = service.select_value(
        "asyncio.sleep(0.01, context.send(stream, '{}'))",
        "sleep(10, context.send(stream, '{}'))",
    )
    message_count = 600  # Their handlers take six freeze timeouts.
    with service.connect_client() as client, ThreadPoolExecutor(1) as executor:
        # The padding makes the messages exceed an input quota.
        executor.map(
            client.send, (template.format(index).ljust(2000) for index in range(message_count))
        )
        for _ in range(3):
            service.cluster.run_command("move", service.name, "--max-attempts=1")
        for index in range(message_count):
            assert client.recv(TIMEOUT_S) == str(index)


def test_move_does_not_renew_the_quota_of_a_queued_stream(service: Service) -> None:
    def send_messages() -> None:
        with contextlib.suppress(ConnectionClosed):
            while True:
                client.send(service.select_value("asyncio.sleep(0.1)", "sleep(100)").ljust(4000))

    with ThreadPoolExecutor() as executor, service.connect_client() as client:
        executor.submit(send_messages)
        try:
            moves = [service.cluster.run_json("move", service.name) for _ in range(10)]
        finally:
            client.socket.shutdown(socket.SHUT_RDWR)
    sizes = [move["statistics"]["state_bytes"] for move in moves]
    assert sizes[-1] - sizes[1] < 2 << 20, sizes  # Each move would add a quota of 512 KiB.


def test_freeze_timeout_aborts_the_move_until_the_hold_is_released(service: Service) -> None:
    holds = service.select_value("close_reasons", "closeReasons")
    with service.connect_client() as client:
        service.read_value(
            client, f"{holds}.{service.select_value('append', 'push')}(context.hold())"
        )
        service.expect_aborted_move()
        client.send(f"{holds}.pop().release()")
        service.run_moves()
        assert service.read_value(client, "state.count") == 0


def test_game_loop_skips_and_repeats_no_tick(service: Service) -> None:
    with service.connect_client() as player, service.connect_client() as client:
        player.send(
            service.select_value(
                "setattr(state, 'tick_stream', stream)", "state.tickStream = stream"
            )
        )
        # The loop interrupts each attempt of this snapshot.
        service.set_snapshot(
            client, service.select_value("asyncio.sleep(0.03, '')", "sleep(30, '')")
        )
        service.expect_aborted_move()
        service.set_snapshot(client, "")
        service.run_moves(MOVE_COUNT)
        tick_count = service.read_value(
            client, service.select_value("state.tick_count", "state.tickCount")
        )
        for expected in range(tick_count + 10):
            assert player.recv(TIMEOUT_S) == str(expected)


def test_unfinished_handler_holds_input_at_its_client(service: Service) -> None:
    frame = b"\x82\xfe\xff\xff" + bytes(4 + 0xFFFF)
    with service.connect_client() as bystander, service.connect_client() as client:
        client.send(service.select_value("asyncio.sleep(3600)", "sleep(3600_000)"))
        with client.socket.dup() as raw_socket:
            raw_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, struct.pack("ll", 1, 0))
            with pytest.raises(BlockingIOError):
                raw_socket.sendall(frame * 1000)
            raw_socket.shutdown(socket.SHUT_RDWR)
        assert service.read_value(bystander, "state.count") == 0


def test_connection_churn_leaves_bounded_work(service: Service) -> None:
    with service.connect_client() as bystander:
        with pytest.raises(InvalidStatus, match="503"):
            leave_queued_messages(service, 200)
        with service.connect_client("127.0.0.2") as newcomer:
            for client in (bystander, newcomer):
                assert service.read_value(client, "state.count") == 0


def leave_queued_messages(service: Service, connection_count: int) -> None:
    for _ in range(connection_count):
        with service.connect_client() as client:
            client.send(
                service.select_value(
                    "asyncio.get_running_loop().call_later(0.05, context.close, stream) "
                    "and asyncio.Future()",
                    "setTimeout(() => context.close(stream), 50) && new Promise(() => {})",
                )
            )
            with contextlib.suppress(ConnectionClosed):
                client.send(bytes(1 << 20))
                client.recv(TIMEOUT_S)


def test_version_3_program_is_served_and_moved(cluster: Cluster) -> None:
    command = build_python_command(Path(__file__).with_name("version_3_service.py"))
    port = cluster.create_service("version-3", "ws", command=wrap_in_sidecar(command))["ws"]
    with connect(f"ws://{cluster.gateways[0].public_ip}:{port}", proxy=None) as client:
        for index in range(3):
            message = bytes([index]) * 600_000  # Exceeds an input quota.
            client.send(message)
            cluster.run_command("move", "version-3")
            assert client.recv(TIMEOUT_S) == message


def open_raw_websocket(service: Service, headers: bytes = b"") -> socket.socket:
    client = socket.create_connection(service.address, TIMEOUT_S)
    client.sendall(
        b"GET / HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
        b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n%b\r\n"
        % headers
    )
    assert client.recv(4096).startswith(b"HTTP/1.1 101")
    return client


def test_client_that_left_differs_from_one_that_vanished(service: Service) -> None:
    reasons = service.select_value("close_reasons", "closeReasons")
    with service.connect_client() as observer:
        with service.connect_client() as client:
            client.close(4001, "forfait é")
        wait_until(lambda: service.read_value(observer, reasons), "the first close")
        open_raw_websocket(service).close()
        wait_until(lambda: service.read_value(observer, reasons)[1:], "the second close")
        assert service.read_value(observer, reasons) == [
            {"name": "finished", "code": 4001, "reason": "forfait é"},
            {"name": "client_reset", "code": 1006, "reason": ""},
        ]


def test_request_headers_are_complete(service: Service) -> None:
    headers = [["Cookie", "a=1"], ["X-Name", "\xff\xfe"], ["__proto__", "x"], ["cookie", "b=2"]]
    lines = "".join(f"{name}: {value}\r\n" for name, value in headers).encode("latin-1")
    with service.connect_client() as observer, open_raw_websocket(service, lines):
        request = service.read_value(observer, service.select_value("last_request", "lastRequest"))
    assert request["raw_headers"][-len(headers) :] == headers
    assert (
        request["headers"].items()
        >= {"cookie": "a=1; b=2", "x-name": "\xff\xfe", "__proto__": "x"}.items()
    )
