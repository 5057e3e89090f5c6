"""Third-party clients stay exact on every listen scheme through moves and readdresses."""

from __future__ import annotations

import asyncio
import itertools
import random
from collections.abc import AsyncIterator, Callable

import pytest
from websockets.client import ClientProtocol
from websockets.extensions.permessage_deflate import ClientPerMessageDeflateFactory
from websockets.frames import Frame, Opcode
from websockets.http11 import Response
from websockets.protocol import Event
from websockets.uri import parse_uri

from cluster import LEDGER_COMMAND, Cluster, wait_until
from ledger_clients import (
    QUIC_ALPN,
    SCHEMES,
    Ledger,
    LineChannel,
    ReplyChecker,
    open_channel,
    open_stream,
)

MOVE_COUNT = 70
READDRESS_COUNT = 30
TEST_TIMEOUT_S = 300
# Their replies exceed all socket buffers, so the service still holds output at the move.
BULK_REQUESTS = [bytes([letter]) * 60_000 for letter in b"abcdefghijklmnopqrstuvwxyz"]

# One client session. A move or readdress falls on each `yield`.
Script = Callable[[LineChannel, ReplyChecker, str], AsyncIterator[None]]


async def run_line_script(
    channel: LineChannel, checker: ReplyChecker, scheme: str
) -> AsyncIterator[None]:
    """Pause inside a line and inside a half-close."""
    channel.write(b"first half, ")
    yield
    await channel.send_request(b"second half")
    checker.check_reply(b"first half, second half", await channel.receive_reply())
    # aioquic buffers all input and is slow, so more requests would only cost time.
    requests = BULK_REQUESTS[:1] if scheme == "quic" else BULK_REQUESTS
    for request in requests:
        await channel.send_request(request)
    channel.end_output()
    yield
    for request in requests:
        checker.check_reply(request, await channel.receive_reply())
    await channel.expect_end(checker.sequence)


async def run_websocket_script(
    channel: LineChannel, checker: ReplyChecker, scheme: str
) -> AsyncIterator[None]:
    """Pause inside the upgrade, a frame header, a payload, a fragmented message and the close."""
    uri = parse_uri(f"{scheme}://localhost/")
    protocol = ClientProtocol(uri, extensions=[ClientPerMessageDeflateFactory()])
    events: list[Event] = []

    def take_output() -> bytes:
        return b"".join(protocol.data_to_send())

    async def receive_event() -> Event:
        while not events:
            data = await channel.read()
            assert data, "the stream ended before the Close frame"
            protocol.receive_data(data)
            assert protocol.handshake_exc is None
            assert protocol.parser_exc is None
            events.extend(protocol.events_received())
        return events.pop(0)

    async def receive_payload(opcode: Opcode) -> bytes:
        frame = await receive_event()
        assert isinstance(frame, Frame)
        assert frame.opcode == opcode
        return bytes(frame.data)

    protocol.send_request(protocol.connect())
    upgrade = take_output()
    channel.write(upgrade[: len(upgrade) // 2])
    yield
    channel.write(upgrade[len(upgrade) // 2 :])
    assert isinstance(await receive_event(), Response)

    message = bytes(range(256)) * 2
    protocol.send_binary(message[:300], fin=False)
    fragment = take_output()
    for start, end in itertools.pairwise([0, 3, 101, len(fragment)]):
        channel.write(fragment[start:end])
        yield
    protocol.send_ping(b"between fragments")
    protocol.send_continuation(message[300:], fin=True)
    channel.write(take_output())
    assert await receive_payload(Opcode.PONG) == b"between fragments"
    checker.check_reply(message, await receive_payload(Opcode.BINARY))

    for request in BULK_REQUESTS:
        protocol.send_binary(request)
    protocol.send_close(1000)
    channel.write(take_output())
    yield
    for request in BULK_REQUESTS:
        checker.check_reply(request, await receive_payload(Opcode.BINARY))
    assert await receive_payload(Opcode.CLOSE) == (1000).to_bytes(2)
    assert await channel.read() == b""


class Scenario:
    """Clients that run until the last move."""

    def __init__(self, cluster: Cluster, ledger: Ledger) -> None:
        self.cluster = cluster
        self.ledger = ledger
        self.random = random.Random(1)
        self.is_moving = True

    def choose_gateway(self) -> str:
        return self.random.choice(self.cluster.gateways).public_ip

    async def repeat_script(self, scheme: str) -> AsyncIterator[None]:
        script: Script = run_websocket_script if scheme.startswith("ws") else run_line_script
        while self.is_moving:
            async with open_stream(self.ledger, self.choose_gateway(), scheme) as channel:
                async for _ in script(channel, ReplyChecker(self.ledger), scheme):
                    yield

    async def run_session(self, kind: str, batch_limit: float = float("inf")) -> None:
        """Send batches of pipelined requests on one connection, then close it."""
        checker = ReplyChecker(self.ledger)
        async with open_channel(self.ledger, self.choose_gateway(), kind) as channel:
            while self.is_moving and batch_limit > 0:
                batch_limit -= 1
                lengths = [self.random.randrange(1, 900) for _ in range(3)]
                requests = [self.random.randbytes(n).hex()[:n].encode() for n in lengths]
                for request in requests:
                    await channel.send_request(request)
                for request in requests:
                    checker.check_reply(request, await channel.receive_reply())
            await channel.close_cleanly(checker.sequence)

    async def run_short_sessions(self, scheme: str) -> None:
        while self.is_moving:
            await self.run_session(scheme, batch_limit=self.random.randrange(1, 4))

    async def run(self) -> None:
        commands = ["move"] * MOVE_COUNT + ["readdress"] * READDRESS_COUNT
        self.random.shuffle(commands)
        scripts = [self.repeat_script(scheme) for scheme in SCHEMES]
        async with asyncio.timeout(TEST_TIMEOUT_S), asyncio.TaskGroup() as tasks:
            for kind in (*SCHEMES, "datagram"):
                tasks.create_task(self.run_session(kind))
            for scheme in SCHEMES:
                tasks.create_task(self.run_short_sessions(scheme))
            await self.run_session("tcp", batch_limit=1)
            for command in commands:
                await asyncio.gather(*(anext(script) for script in scripts))
                await asyncio.to_thread(self.cluster.run_command, command, self.ledger.name)
                # Every process answers at least once, so that its pid is known.
                await self.run_session("tcp", batch_limit=1)
            self.is_moving = False
            for script in scripts:
                async for _ in script:
                    pass


def test_clients_stay_exact_through_moves_and_readdresses(cluster: Cluster) -> None:
    ports = {scheme: cluster.allocate_port() for scheme in SCHEMES}
    urls = {scheme: f"{scheme}://0.0.0.0:{port}" for scheme, port in ports.items()}
    urls["quic"] += f"?alpn={QUIC_ALPN}"
    listen = [f"--listen={url}" for url in urls.values()]
    cluster.run_command("service", "create", "interop", *listen, "--", *LEDGER_COMMAND)
    ledger = Ledger("interop", ports, cluster.ca_file)
    route_before = cluster.run_json("service", "get", ledger.name)

    asyncio.run(Scenario(cluster, ledger).run())

    route = cluster.run_json("service", "get", ledger.name)
    assert route["generation"] == route_before["generation"]
    assert route["epoch"] >= route_before["epoch"] + MOVE_COUNT + READDRESS_COUNT
    # The state carried over, and each request was handled exactly once.
    assert sorted(ledger.totals) == list(range(1, len(ledger.totals) + 1))
    assert len(ledger.pids) == MOVE_COUNT + 1
    wait_until(lambda: cluster.count_running_processes(ledger.pids) == 1, "old processes to exit")


@pytest.mark.parametrize(
    ("field_index", "value"), [(0, b"2"), (1, b"00000000"), (2, b"0"), (3, b"other"), (5, b"b")]
)
def test_checker_rejects_a_wrong_field(field_index: int, value: bytes) -> None:
    ledger = Ledger("interop", ports={}, ca_file="")
    fields = [b"1", b"e8b7be43", b"1", b"interop", b"99", b"a"]
    ReplyChecker(ledger).check_reply(b"a", b" ".join(fields))
    fields[field_index] = value
    with pytest.raises(AssertionError):
        ReplyChecker(ledger).check_reply(b"a", b" ".join(fields))
