"""Clients of the ledger example on each listen scheme, built on third-party libraries."""

from __future__ import annotations

import asyncio
import contextlib
import ssl
import zlib
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field
from typing import Protocol, TypeVar

import aioquic.asyncio
import websockets.asyncio.client
from aioquic.asyncio.client import connect as connect_quic
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.events import DatagramFrameReceived, QuicEvent

SCHEMES = ("tcp", "tls", "ws", "wss", "quic")
QUIC_ALPN = "ledger"
MAX_LINE_BYTES = 1 << 17

T = TypeVar("T")


@dataclass
class Ledger:
    """One ledger service, and what all of its verified replies have shown."""

    name: str
    ports: dict[str, int]
    ca_file: str
    totals: list[int] = field(default_factory=list)
    pids: set[int] = field(default_factory=set)

    def __post_init__(self) -> None:
        self.tls_context = ssl.create_default_context(cafile=self.ca_file)


@dataclass
class ReplyChecker:
    """Verifies the replies on one stream."""

    ledger: Ledger
    sequence: int = 0
    crc32: int = 0
    total: int = 0

    def check_reply(self, request: bytes, reply: bytes) -> None:
        self.sequence += 1
        self.crc32 = zlib.crc32(request, self.crc32)
        sequence, crc32, total, service, pid, echoed_request = reply.split(b" ", 5)
        assert (int(sequence), crc32.decode()) == (self.sequence, f"{self.crc32:08x}")
        assert (service.decode(), echoed_request) == (self.ledger.name, request)
        assert int(total) > self.total
        self.total = int(total)
        self.ledger.totals.append(self.total)
        self.ledger.pids.add(int(pid))


class Channel(Protocol):
    """A sequence of requests and replies."""

    async def send_request(self, request: bytes) -> None: ...

    async def receive_reply(self) -> bytes: ...

    async def close_cleanly(self, request_count: int) -> None: ...


class LineChannel:
    """Lines on a TCP connection or a QUIC stream."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer
        self._input = b""

    def get_ports(self) -> tuple[int, int]:
        """Return the local port and the remote one."""
        get_info = self._writer.get_extra_info
        return get_info("sockname")[1], get_info("peername")[1]

    def write(self, data: bytes) -> None:
        self._writer.write(data)

    def end_output(self) -> None:
        self._writer.write_eof()

    async def read(self) -> bytes:
        """Return some input, or no bytes at a clean end of the stream."""
        return await self._reader.read(MAX_LINE_BYTES)

    async def send_request(self, request: bytes) -> None:
        self.write(request + b"\n")

    async def receive_reply(self) -> bytes:
        while b"\n" not in self._input:
            data = await self.read()
            assert data, "the stream ended before the reply"
            self._input += data
        reply, _, self._input = self._input.partition(b"\n")
        return reply

    async def expect_end(self, request_count: int) -> None:
        assert await self.receive_reply() == f"end {request_count}".encode()
        assert self._input + await self.read() == b""

    async def close_cleanly(self, request_count: int) -> None:
        self.end_output()
        await self.expect_end(request_count)


class TlsLineChannel(LineChannel):
    """Lines over OpenSSL. Unlike asyncio's TLS transport, it can half-close."""

    def __init__(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, context: ssl.SSLContext
    ) -> None:
        super().__init__(reader, writer)
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_hostname="localhost")

    async def complete_handshake(self) -> None:
        await self._retry_with_input(self._tls.do_handshake)
        self._flush_records()

    def write(self, data: bytes) -> None:
        self._tls.write(data)
        self._flush_records()

    def end_output(self) -> None:
        with contextlib.suppress(ssl.SSLWantReadError):
            self._tls.unwrap()
        self._flush_records()
        super().end_output()

    async def read(self) -> bytes:
        try:
            return await self._retry_with_input(lambda: self._tls.read(MAX_LINE_BYTES))
        except ssl.SSLZeroReturnError:
            return b""

    def _flush_records(self) -> None:
        if records := self._outgoing.read():
            super().write(records)

    async def _retry_with_input(self, operation: Callable[[], T]) -> T:
        while True:
            try:
                return operation()
            except ssl.SSLWantReadError:
                self._flush_records()
                records = await super().read()
                assert records, "the connection ended without close_notify"
                self._incoming.write(records)


@dataclass
class WebSocketChannel:
    """Messages on a stock client, which offers compression."""

    connection: websockets.asyncio.client.ClientConnection

    def get_ports(self) -> tuple[int, int]:
        return self.connection.local_address[1], self.connection.remote_address[1]

    async def send_request(self, request: bytes) -> None:
        await self.connection.send(request, text=len(request) % 2 == 0)

    async def receive_reply(self) -> bytes:
        return await self.connection.recv(decode=False)

    async def close_cleanly(self, request_count: int) -> None:
        await self.connection.close()
        assert self.connection.close_code == 1000


class DatagramChannel(aioquic.asyncio.protocol.QuicConnectionProtocol):
    """Datagrams on a QUIC connection."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._replies: asyncio.Queue[bytes] = asyncio.Queue()

    def quic_event_received(self, event: QuicEvent) -> None:
        if isinstance(event, DatagramFrameReceived):
            self._replies.put_nowait(event.data)
        super().quic_event_received(event)

    async def send_request(self, request: bytes) -> None:
        self._quic.send_datagram_frame(request)
        self.transmit()

    async def receive_reply(self) -> bytes:
        return await self._replies.get()

    async def close_cleanly(self, request_count: int) -> None:
        assert self._replies.empty()


@contextlib.asynccontextmanager
async def open_quic(ledger: Ledger, gateway_ip: str) -> AsyncIterator[DatagramChannel]:
    configuration = QuicConfiguration(
        alpn_protocols=[QUIC_ALPN],
        server_name="localhost",
        cafile=ledger.ca_file,
        max_datagram_frame_size=65_535,
    )
    async with connect_quic(
        gateway_ip,
        ledger.ports["quic"],
        configuration=configuration,
        create_protocol=DatagramChannel,
    ) as connection:
        assert isinstance(connection, DatagramChannel)
        yield connection


@contextlib.asynccontextmanager
async def open_stream(ledger: Ledger, gateway_ip: str, scheme: str) -> AsyncIterator[LineChannel]:
    """Open a byte stream to the port of `scheme`. On ws and wss, the caller sends the upgrade."""
    if scheme == "quic":
        async with open_quic(ledger, gateway_ip) as connection:
            yield LineChannel(*await connection.create_stream())
        return
    reader, writer = await asyncio.open_connection(gateway_ip, ledger.ports[scheme])
    with contextlib.closing(writer):
        if scheme in ("tcp", "ws"):
            yield LineChannel(reader, writer)
        else:
            channel = TlsLineChannel(reader, writer, ledger.tls_context)
            await channel.complete_handshake()
            yield channel


@contextlib.asynccontextmanager
async def open_channel(ledger: Ledger, gateway_ip: str, kind: str) -> AsyncIterator[Channel]:
    """Open a channel whose `kind` is a scheme, or "datagram"."""
    if kind == "datagram":
        async with open_quic(ledger, gateway_ip) as datagram_channel:
            yield datagram_channel
    elif kind in ("ws", "wss"):
        async with websockets.asyncio.client.connect(
            f"{kind}://localhost:{ledger.ports[kind]}/",
            host=gateway_ip,
            ssl=ledger.tls_context if kind == "wss" else None,
            compression="deflate",
            ping_interval=0.05,
            proxy=None,
        ) as connection:
            yield WebSocketChannel(connection)
    else:
        async with open_stream(ledger, gateway_ip, kind) as line_channel:
            yield line_channel
