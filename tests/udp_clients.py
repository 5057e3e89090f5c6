"""UDP clients of a ledger, whose replies prove that it has each datagram once and in order."""

import contextlib
import random
import select
import socket
import threading
import time
import zlib
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple, Self

TIMEOUT_S = 60
# The replies to this many datagrams fit in a socket's default receive buffer.
WINDOW_SIZE = 64


class Reply(NamedTuple):
    sequence: int
    checksum: int
    total: int
    service: str
    pid: int
    request: bytes


class Player:
    """One flow. Its socket is connected, so it takes replies only from the dialled address."""

    def __init__(
        self, ip: str, port: int, source_ip: str | None = None, source_port: int = 0
    ) -> None:
        family = socket.AF_INET6 if ":" in ip else socket.AF_INET
        self.socket = socket.socket(family, socket.SOCK_DGRAM)
        if source_ip:
            self.socket.bind((source_ip, source_port))
        self.socket.connect((ip, port))
        self.sequence, self.checksum = 0, 0
        self.pids: set[int] = set()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.socket.close()

    def receive_reply(self, timeout_s: float = TIMEOUT_S) -> Reply:
        self.socket.settimeout(timeout_s)
        sequence, checksum, total, service, pid, request = self.socket.recv(65536).split(b" ", 5)
        return Reply(
            int(sequence), int(checksum, 16), int(total), service.decode(), int(pid), request
        )

    def check_reply(self, request: bytes) -> Reply:
        reply = self.receive_next_reply()
        assert reply.request == request
        return reply

    def check_replies(self, requests: list[bytes]) -> None:
        for request in requests:
            self.check_reply(request)

    def receive_next_reply(self) -> Reply:
        """Return a reply, which must continue the sequence and the checksum of this flow."""
        reply = self.receive_reply()
        self.sequence, self.checksum = self.sequence + 1, zlib.crc32(reply.request, self.checksum)
        assert reply.sequence == self.sequence
        assert reply.checksum == self.checksum
        self.pids.add(reply.pid)
        return reply

    def exchange(self, request: bytes = b"request") -> Reply:
        self.socket.send(request)
        return self.check_reply(request)

    def probe(self, timeout_s: float = 0.05) -> Reply | None:
        """Send a datagram that may get no reply."""
        with contextlib.suppress(TimeoutError, ConnectionRefusedError):
            self.socket.send(b"probe")
            return self.receive_reply(timeout_s)
        return None

    def drain_replies(self) -> list[Reply]:
        """Return all replies that have arrived."""
        replies = []
        while select.select([self.socket], [], [], 0)[0]:
            with contextlib.suppress(TimeoutError, ConnectionRefusedError):
                replies.append(self.receive_reply(0.05))
        return replies

    @contextlib.contextmanager
    def keep_sending(self) -> Iterator[None]:
        """Send a datagram every 50 ms, and ignore what becomes of it."""
        end = threading.Event()

        def send_datagrams() -> None:
            while not end.wait(0.05):
                with contextlib.suppress(ConnectionRefusedError):
                    self.socket.send(b"keepalive")

        with ThreadPoolExecutor(1) as executor:
            result = executor.submit(send_datagrams)
            try:
                yield
            finally:
                end.set()
            result.result()

    def send_until(self, end: threading.Event) -> None:
        """Send numbered datagrams as a bad network delivers them: repeated and out of order."""
        generator = random.Random(self.socket.getsockname()[1])
        while not end.is_set():
            numbers = range(self.sequence, self.sequence + WINDOW_SIZE)
            requests = [b"%d" % generator.choice(numbers) for _ in numbers[1:]] + [b""]
            for request in requests:
                self.socket.send(request)
                time.sleep(0.001)
            self.check_replies(requests)


class ReroutedPlayer(Player):
    """A flow whose route changes, so that a datagram may overtake those on the previous route."""

    def check_replies(self, requests: list[bytes]) -> None:
        assert sorted(self.receive_next_reply().request for _ in requests) == sorted(requests)


@contextlib.contextmanager
def run_players(
    addresses: Sequence[tuple[str, int]], player_class: type[Player] = Player
) -> Iterator[list[Player]]:
    """Keep one flow to each address busy. The context fails if any datagram is lost or repeated."""
    end = threading.Event()
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(addresses)) as executor:
        players = [stack.enter_context(player_class(*address)) for address in addresses]
        for player in players:
            player.exchange()
        results = [executor.submit(player.send_until, end) for player in players]
        try:
            yield players
        finally:
            end.set()
        for result, player in zip(results, players, strict=True):
            result.result()
            player.exchange()
