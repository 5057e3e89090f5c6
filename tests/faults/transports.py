"""Message transports that tell a reset (`OSError`) from a clean end (`EOFError`)."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import NamedTuple

import websockets.asyncio.client
from aioquic.asyncio.client import connect as connect_quic
from aioquic.asyncio.protocol import QuicConnectionProtocol
from aioquic.quic import events
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.exceptions import StreamStateError
from websockets.exceptions import ConnectionClosed, InvalidMessage, InvalidStatus

from faults.history import SERVICE_RESTART_ERROR
from ledger_clients import QUIC_ALPN, Ledger, open_stream

WEBSOCKET_PATH = "/match"


class Transport(NamedTuple):
    send_message: Callable[[bytes], Awaitable[None]]
    receive_message: Callable[[], Awaitable[bytes]]


class QuicLines(QuicConnectionProtocol):
    """Presents the input of stream 0, or the datagrams, as lines in `reader`."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.reader = asyncio.StreamReader()

    def quic_event_received(self, event: events.QuicEvent) -> None:
        match event:
            case events.DatagramFrameReceived():
                self.reader.feed_data(event.data + b"\n")
            case events.StreamDataReceived():
                self.reader.feed_data(event.data)
                if event.end_stream:
                    self.reader.feed_eof()
            # ConnectionTerminated would come only after the draining period.
            case events.ConnectionClosing(error_code=0):
                self.reader.feed_eof()
            case events.ConnectionClosing() | events.StreamReset():
                self.reader.set_exception(ConnectionResetError(repr(event)))

    async def wait_closed(self) -> None:
        """Skip the local draining period, which lasts very long after the client was starved."""

    async def send_line(self, message: bytes) -> None:
        if not self.reader.exception():
            # A paced drain sends STOP_SENDING before the last output and the connection error.
            with contextlib.suppress(StreamStateError):
                self._quic.send_stream_data(0, message + b"\n")
            self.transmit()

    async def send_datagram(self, message: bytes) -> None:
        self._quic.send_datagram_frame(message)
        self.transmit()


@contextlib.asynccontextmanager
async def open_quic_transport(
    ledger: Ledger, ip: str, kind: str, protocol: type[QuicLines] = QuicLines
) -> AsyncIterator[Transport]:
    configuration = QuicConfiguration(alpn_protocols=[QUIC_ALPN], max_datagram_frame_size=1500)
    configuration.server_name, configuration.cafile = "localhost", ledger.ca_file
    async with connect_quic(
        ip, ledger.ports["quic"], configuration=configuration, create_protocol=protocol
    ) as connection:
        assert isinstance(connection, QuicLines)
        send_message = connection.send_line if kind == "quic" else connection.send_datagram
        yield Transport(send_message, connection.reader.readuntil)


@contextlib.asynccontextmanager
async def open_websocket_transport(ledger: Ledger, ip: str, kind: str) -> AsyncIterator[Transport]:
    socket_errors: list[Exception] = []

    class Connection(websockets.asyncio.client.ClientConnection):
        def connection_lost(self, error: Exception | None) -> None:
            socket_errors.extend([error] if error else [])
            super().connection_lost(error)

    try:
        async with websockets.asyncio.client.connect(
            f"{kind}://localhost:{ledger.ports[kind]}{WEBSOCKET_PATH}",
            create_connection=Connection,
            host=ip,
            proxy=None,
            ssl=ledger.tls_context if kind == "wss" else None,
            open_timeout=None,
            ping_interval=0.2,
            ping_timeout=None,
        ) as connection:
            yield Transport(connection.send, lambda: connection.recv(decode=False))
    except InvalidStatus as error:
        # These are the gateway's form of a reset before the upgrade, and are checked as one.
        if error.response.status_code in (502, 503, 504):
            raise ConnectionResetError(str(error)) from error
        raise
    except (ConnectionClosed, InvalidMessage) as error:
        if isinstance(error, ConnectionClosed) and error.rcvd and error.rcvd.code == 1012:
            raise ConnectionAbortedError(SERVICE_RESTART_ERROR) from error
        raise (socket_errors[0] if socket_errors else EOFError(str(error))) from error


@contextlib.asynccontextmanager
async def open_line_transport(ledger: Ledger, ip: str, kind: str) -> AsyncIterator[Transport]:
    try:
        async with open_stream(ledger, ip, kind) as channel:
            yield Transport(channel.send_request, channel.receive_reply)
    except AssertionError as error:  # `LineChannel` asserts that the stream has not ended.
        raise EOFError(str(error)) from error


@contextlib.asynccontextmanager
async def open_small_buffer_transport(
    ledger: Ledger, ip: str, kind: str
) -> AsyncIterator[Transport]:
    """Open TCP with a fixed receive buffer. An autotuned one would absorb megabytes."""
    client = socket.socket()
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
    client.setblocking(False)
    await asyncio.get_running_loop().sock_connect(client, (ip, ledger.ports["tcp"]))
    reader, writer = await asyncio.open_connection(sock=client)

    async def send_line(message: bytes) -> None:
        writer.write(message + b"\n")

    async def receive_line() -> bytes:
        prefix = b""
        while True:
            try:
                return prefix + await reader.readuntil()
            except asyncio.LimitOverrunError as overrun:
                prefix += await reader.readexactly(overrun.consumed)

    with contextlib.closing(writer):
        yield Transport(send_line, receive_line)


TRANSPORT_OPENERS = {
    "small_buffer": open_small_buffer_transport,
    "tcp": open_line_transport,
    "tls": open_line_transport,
    "ws": open_websocket_transport,
    "wss": open_websocket_transport,
    "quic": open_quic_transport,
    "datagram": open_quic_transport,
}
