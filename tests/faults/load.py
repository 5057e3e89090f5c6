"""Clients that send without waiting for replies, reconnect after a failure and record it all."""

import asyncio
import contextlib
import random
import socket
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from cluster import Node, wait_until
from faults.history import QUIC_KINDS, Session, TimedMessage, is_reply
from faults.service import LedgerService
from faults.transports import TRANSPORT_OPENERS, Transport
from ledger_clients import SCHEMES

SEND_INTERVAL_S = 0.05
RECONNECT_DELAY_S = 0.2
STOP_TIMEOUT_S = 30
# The largest size spans two frames of a tunnel.
STREAM_PAYLOAD_SIZES = [16] * 20 + [600] * 9 + [20_000]
# Datagrams stay below the gateway's queue limit, so none may be dropped.
DATAGRAM_PAYLOAD_SIZES = [16, 100]
MAX_UNANSWERED_REQUESTS = 100
BACKLOG_PAYLOAD_BYTES = 1_000_000
# A UDP session that is ending sends another datagram if its last has no reply for this long.
LAST_REPLY_TIMEOUT_S = 1


@dataclass
class Client:
    """Runs one session at a time. With `is_short_lived`, each has only two requests."""

    service: LedgerService
    kind: str
    gateway: Node
    is_short_lived: bool = False
    is_stopping: bool = False
    # When the most recently answered request was sent or, if short-lived, its session started.
    progress_time: float = 0
    reply_count: int = 0

    async def run_sessions(self) -> None:
        sessions = self.service.history.sessions
        while not self.is_stopping:
            name = f"{self.service.name}/{self.gateway.name}/{self.kind}/{len(sessions)}"
            session = Session(name, self.kind, self.gateway.name, time.monotonic())
            sessions.append(session)
            try:
                await self._run_session(session)
                session.end = "completed"
            except (OSError, EOFError) as error:
                session.end = "reset" if isinstance(error, OSError) else "truncated"
                session.error = repr(error)
            session.end_time = time.monotonic()
            await asyncio.sleep(RECONNECT_DELAY_S)

    async def _run_session(self, session: Session) -> None:
        self.reply_count = 0
        open_transport, ip = TRANSPORT_OPENERS[self.kind], self.gateway.public_ip
        async with open_transport(self.service.endpoint, ip, self.kind) as transport:
            tasks = [
                asyncio.create_task(function(session, transport))
                for function in (self._send_requests, self._receive_messages)
            ]
            try:
                await asyncio.gather(*tasks)
            finally:
                for task in tasks:
                    task.cancel()

    async def _send_requests(self, session: Session, transport: Transport) -> None:
        generator, restart_count = random.Random(session.name), self.gateway.restart_count
        sizes = DATAGRAM_PAYLOAD_SIZES if self.kind == "datagram" else STREAM_PAYLOAD_SIZES
        is_last = False
        while not is_last:
            if self.kind in QUIC_KINDS and self.gateway.restart_count != restart_count:
                raise ConnectionAbortedError("gateway restarted; aioquic ignores stateless resets")
            if len(session.sent) - self.reply_count < MAX_UNANSWERED_REQUESTS:
                is_last = self.is_stopping or (self.is_short_lived and bool(session.sent))
                payload = generator.randbytes(generator.choice(sizes) // 2).hex()
                request = f"{session.name} {'last' if is_last else payload}".encode()
                session.sent.append(TimedMessage(time.monotonic(), request))
                await transport.send_message(request)
            await asyncio.sleep(generator.uniform(0, 2 * SEND_INTERVAL_S))

    async def _receive_messages(self, session: Session, transport: Transport) -> None:
        message = b""
        while not message.endswith(b" last"):
            message = (await transport.receive_message()).removesuffix(b"\n")
            session.received.append(TimedMessage(time.monotonic(), message))
            if is_reply(message) and self.reply_count < len(session.sent):
                send_time = session.sent[self.reply_count].time
                self.progress_time = session.start_time if self.is_short_lived else send_time
                self.reply_count += 1


class BackloggedClient(Client):
    """Reads its large replies only at the end, so that checkpoints carry unsent output."""

    async def _send_requests(self, session: Session, transport: Transport) -> None:
        generator = random.Random(session.name)
        for suffix in ("first", "last"):
            payload = generator.randbytes(BACKLOG_PAYLOAD_BYTES // 2).hex()
            request = f"{session.name} {payload} {suffix}".encode()
            session.sent.append(TimedMessage(time.monotonic(), request))
            await transport.send_message(request)

    async def _receive_messages(self, session: Session, transport: Transport) -> None:
        while not self.is_stopping:
            await asyncio.sleep(SEND_INTERVAL_S)
        await super()._receive_messages(session, transport)


@dataclass
class UdpClient(Client):
    """Sends numbered datagrams whether or not they are answered. Each session has its own port."""

    # They stay open, so that no session gets an earlier one's port, and with it its flow.
    sockets: list[socket.socket] = field(default_factory=list)

    async def run_sessions(self) -> None:
        try:
            await super().run_sessions()
        finally:
            for client in self.sockets:
                client.close()

    async def _run_session(self, session: Session) -> None:
        self.sockets.append(client := socket.socket(type=socket.SOCK_DGRAM))
        client.setblocking(False)
        client.connect((self.gateway.public_ip, self.service.endpoint.ports["udp"]))
        loop, generator = asyncio.get_running_loop(), random.Random(session.name)
        loop.add_reader(client, self._receive_reply, session, client)
        try:
            while True:
                is_ending = len(session.sent) >= 2 and (self.is_stopping or self.is_short_lived)
                last_reply = session.received[-1].data if session.received else b""
                if is_ending and last_reply.endswith(session.sent[-1].data):
                    return
                if not is_ending or time.monotonic() > session.sent[-1].time + LAST_REPLY_TIMEOUT_S:
                    request = f"{session.name} {len(session.sent)}".encode()
                    send_time = time.monotonic()
                    with contextlib.suppress(ConnectionRefusedError):
                        client.send(request)
                        session.sent.append(TimedMessage(send_time, request))
                await asyncio.sleep(generator.uniform(0, 2 * SEND_INTERVAL_S))
        finally:
            loop.remove_reader(client)

    def _receive_reply(self, session: Session, client: socket.socket) -> None:
        with contextlib.suppress(BlockingIOError, ConnectionRefusedError):
            reply = client.recv(65536)
            session.received.append(TimedMessage(time.monotonic(), reply))
            send_time = session.sent[int(reply.rpartition(b" ")[2])].time
            self.progress_time = session.start_time if self.is_short_lived else send_time


class Load:
    """For each service and gateway, a client on every scheme, a backlogged and a short-lived one.

    Datagrams use only the last gateway, which tests must not pause, because that may drop them.
    With `schemes`, there are only those, and no datagrams. A UDP service has only UDP clients.
    """

    def __init__(
        self,
        services: tuple[LedgerService, ...],
        has_short_lived_clients: bool,
        schemes: Sequence[str] | None = None,
    ) -> None:
        self.clients: list[Client] = []
        for service in services:
            if service.is_udp:
                self.clients += [
                    UdpClient(service, "udp", gateway, is_short_lived)
                    for gateway in service.cluster.gateways
                    for is_short_lived in (False, False, has_short_lived_clients)
                ]
                continue
            for gateway in service.cluster.gateways:
                self.clients += [Client(service, scheme, gateway) for scheme in schemes or SCHEMES]
                self.clients.append(BackloggedClient(service, "small_buffer", gateway))
                if has_short_lived_clients:
                    self.clients.append(Client(service, "tcp", gateway, is_short_lived=True))
            if not schemes:
                self.clients.append(Client(service, "datagram", service.cluster.gateways[-1]))

    def wait_for_progress(
        self, service: LedgerService | None = None, gateway: Node | None = None
    ) -> None:
        """Wait until each client of `service` on `gateway` has a reply to a request sent later."""
        start_time = time.monotonic()

        def list_stalled_clients() -> list[str]:
            return [
                f"{client.service.name}/{client.gateway.name}/{client.kind}"
                for client in self.clients
                if service in (None, client.service) and gateway in (None, client.gateway)
                if client.progress_time < start_time and not isinstance(client, BackloggedClient)
            ]

        try:
            wait_until(lambda: not list_stalled_clients(), "replies")
        except TimeoutError as error:
            raise TimeoutError(f"{error} to {list_stalled_clients()}") from None

    async def run_clients(self) -> None:
        """Run until the clients stop. A session that cannot complete stays "open"."""
        clients = asyncio.gather(*(client.run_sessions() for client in self.clients))
        while not self.clients[-1].is_stopping:
            await asyncio.sleep(SEND_INTERVAL_S)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(clients, STOP_TIMEOUT_S)


@contextlib.contextmanager
def run_load(
    *services: LedgerService,
    has_short_lived_clients: bool = True,
    schemes: Sequence[str] | None = None,
) -> Iterator[Load]:
    """Run clients during the context, and let them complete their sessions at its end."""
    load = Load(services, has_short_lived_clients, schemes)
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(asyncio.run, load.run_clients())
        try:
            yield load
        finally:
            for client in load.clients:
                client.is_stopping = True
            result.result()


@contextlib.contextmanager
def run_checked_load(*services: LedgerService) -> Iterator[Load]:
    """Run clients that must get replies before and after the context, and check the histories."""
    with run_load(*services) as load:
        load.wait_for_progress()
        yield load
        load.wait_for_progress()
    for service in services:
        service.check_history()
