"""Variants of the fault tests' clients, for long runs on an overloaded machine."""

import asyncio
import contextlib
import functools
import random
import socket

from aioquic.quic.connection import NetworkAddress

from faults.history import Session
from faults.load import BackloggedClient, Client, UdpClient
from faults.transports import TRANSPORT_OPENERS, QuicLines, Transport, open_quic_transport

SO_RCVBUFFORCE = 33


class SlowClient(BackloggedClient):
    """Reads its large replies after a delay, so that every round finds some full sockets."""

    async def _receive_messages(self, session: Session, transport: Transport) -> None:
        await asyncio.sleep(random.Random(session.name).uniform(5, 20))
        await Client._receive_messages(self, session, transport)


class BufferedUdpClient(UdpClient):
    """The replies that follow a long stall arrive at once, and would overflow a default buffer."""

    def _receive_reply(self, session: Session, client: socket.socket) -> None:
        if not session.received:
            client.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
        super()._receive_reply(session, client)


class BatchingQuicLines(QuicLines):
    """asyncio reads one datagram in each iteration of its loop, which can be too few."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.transport_socket = transport.get_extra_info("socket")

    def datagram_received(self, data: bytes | str, address: NetworkAddress) -> None:
        super().datagram_received(data, address)
        with self.transport_socket.dup() as client, contextlib.suppress(BlockingIOError):
            while True:
                super().datagram_received(*client.recvfrom(65536))


def enable_quic_batching() -> None:
    TRANSPORT_OPENERS["quic"] = functools.partial(open_quic_transport, protocol=BatchingQuicLines)
