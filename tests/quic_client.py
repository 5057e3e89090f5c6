"""A blocking aioquic client whose packets a test can redirect, drop, duplicate and reorder."""

from __future__ import annotations

import contextlib
import random
import select
import socket
import time
import zlib
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any

from aioquic.h3.connection import FrameType, H3Connection, encode_frame
from aioquic.h3.events import DatagramReceived, DataReceived, HeadersReceived
from aioquic.h3.events import WebTransportStreamDataReceived as SessionData
from aioquic.quic import events
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.connection import QuicConnection
from aioquic.tls import Epoch
from cryptography.hazmat.primitives.serialization import Encoding

from cluster import Cluster

GATEWAY_ERROR_CODE = 0x5350
CLOSE_SESSION_CAPSULE = 0x2843
TIMEOUT_S = 30

Address = tuple[str, int]
Headers = list[tuple[bytes, bytes]]


def build_request(*extra_headers: tuple[bytes, bytes], **pseudo_headers: bytes) -> Headers:
    """Return a WebTransport request. The names of `pseudo_headers` have no colon."""
    defaults = {
        "method": b"CONNECT",
        "scheme": b"https",
        "authority": b"localhost",
        "path": b"/",
        "protocol": b"webtransport",
    }
    headers = [(f":{name}".encode(), value) for name, value in (defaults | pseudo_headers).items()]
    return [*headers, *extra_headers]


def encode_literal(flags: int, prefix_mask: int, text: bytes) -> bytes:
    """Return `text` after its length, which is a prefixed integer of RFC 7541."""
    if len(text) < prefix_mask:
        return bytes([flags | len(text)]) + text
    prefix, remainder = [flags | prefix_mask], len(text) - prefix_mask
    while remainder >= 128:
        prefix.append(128 | remainder % 128)
        remainder //= 128
    return bytes([*prefix, remainder]) + text


@dataclass
class Stream:
    """What the client has received on one stream."""

    data: bytearray = field(default_factory=bytearray)
    is_finished: bool = False
    reset_code: int | None = None
    stop_code: int | None = None


class ImpairedPath:
    """Drops, duplicates and delays `share` of the packets each."""

    def __init__(self, share: float, seed: int) -> None:
        self._share = share
        self._random = random.Random(seed)
        self._delayed_packets: list[bytes] = []

    def pass_packet(self, packet: bytes) -> list[bytes]:
        """Return the packets to deliver in place of `packet`."""
        outcome = self._random.random()
        if outcome < self._share:
            return []
        if outcome < 3 * self._share:
            self._delayed_packets.append(packet)
            return [packet] if outcome < 2 * self._share else []
        packets, self._delayed_packets = [packet, *self._delayed_packets], []
        return packets


class QuicClient:
    """One connection on a connected UDP socket, which accepts only replies from `address`."""

    def __init__(self, cluster: Cluster, address: Address, **options: Any) -> None:
        defaults: dict[str, Any] = {
            "alpn_protocols": ["test"],
            "server_name": "localhost",
            "cafile": cluster.ca_file,
            "max_datagram_frame_size": 1500,
        }
        self.quic = QuicConnection(configuration=QuicConfiguration(**(defaults | options)))
        self.address = address
        self.streams: defaultdict[int, Stream] = defaultdict(Stream)
        self.datagrams: list[bytes] = []
        self.is_connected = False
        self.close_event: events.ConnectionTerminated | None = None
        self.last_packet = b""
        self.impair_path(0)
        self.socket = self._open_socket("")
        self.quic.connect(address, time.monotonic())

    def __del__(self) -> None:
        self.socket.close()

    def fileno(self) -> int:
        return self.socket.fileno()

    def get_certificate(self) -> bytes:
        assert self.quic.tls._peer_certificate
        return self.quic.tls._peer_certificate.public_bytes(Encoding.DER)

    def impair_path(self, share: float) -> None:
        self._uplink, self._downlink = ImpairedPath(share, 1), ImpairedPath(share, 2)

    def rebind_socket(self, source_ip: str = "") -> None:
        """Continue from a new port, as after a NAT rebinding."""
        previous_socket, self.socket = self.socket, self._open_socket(source_ip)
        previous_socket.close()

    def open_stream(self, is_unidirectional: bool = False) -> int:
        self.run_until(lambda: self.is_connected)
        stream_id = self.quic.get_next_available_stream_id(is_unidirectional)
        self.quic.send_stream_data(stream_id, b"")
        return stream_id

    def send_datagram(self, payload: bytes) -> None:
        self.quic.send_datagram_frame(payload)

    def read_line(self, stream_id: int) -> bytes:
        stream = self.streams[stream_id]
        self.run_until(lambda: b"\n" in stream.data)
        line, _, stream.data = stream.data.partition(b"\n")
        return bytes(line)

    def close(self, error_code: int = 0) -> None:
        self.quic.close(error_code)
        self.send_packets()

    def close_session(self, code: int, reason: str) -> None:
        self.quic.close(code, reason_phrase=reason)
        self.send_packets()

    def flush_packets(self) -> None:
        """Run until all stream data and resets are sent and acknowledged."""

        def is_flushed() -> bool:
            senders = [stream.sender for stream in self.quic._streams.values()]
            is_sent = all(sender.buffer_is_empty and not sender.reset_pending for sender in senders)
            return is_sent and not self.quic._loss.bytes_in_flight

        self.run_until(lambda: is_flushed() or self.close_event)

    def send_frames(self, frames: bytes) -> None:
        """Send encoded `frames` in one packet, outside congestion control and loss recovery."""
        number = self.quic._packet_number
        self.quic._packet_number += 1
        self.quic._spaces[Epoch.ONE_RTT].largest_sent_packet = number
        # The gateway updates its keys after a random number of packets.
        crypto = self.quic._cryptos[Epoch.ONE_RTT]
        first_byte = bytes([0x41 | crypto.key_phase << 2])
        header = first_byte + self.quic._peer_cid.cid + (number % 65536).to_bytes(2)
        self.socket.send(crypto.encrypt_packet(header, frames, number))

    def upload_and_close(self, stream_id: int, data: bytes, has_fin: bool = True) -> None:
        """Send `data`, and close the connection cleanly once the gateway has acknowledged it."""
        self.quic.send_stream_data(stream_id, data, end_stream=has_fin)
        sender = self.quic._streams[stream_id].sender
        self.run_until(lambda: sender.is_finished if has_fin else not sender._buffer)
        self.close()

    def flush_datagrams(self) -> None:
        """Run until every queued datagram is acknowledged or lost."""
        self.run_until(
            lambda: not (self.quic._datagrams_pending or self.quic._loss.bytes_in_flight)
        )

    def wait_for_close(self) -> events.ConnectionTerminated:
        self.run_until(lambda: self.close_event)
        assert self.close_event
        return self.close_event

    def run_until(self, predicate: Callable[[], object]) -> None:
        run_clients_until([self], predicate)

    def run_for(self, duration_s: float) -> None:
        deadline = time.monotonic() + duration_s
        self.run_until(lambda: time.monotonic() > deadline)

    def send_packets(self) -> None:
        now = time.monotonic()
        if (timer := self.quic.get_timer()) and timer <= now:
            self.quic.handle_timer(now)
        while event := self.quic.next_event():
            self._handle_event(event)
        for original, _ in self.quic.datagrams_to_send(now):
            for packet in self._uplink.pass_packet(original):
                with contextlib.suppress(ConnectionRefusedError):
                    self.socket.send(packet)

    def receive_packets(self) -> None:
        with contextlib.suppress(BlockingIOError, ConnectionRefusedError):
            while True:
                self.last_packet = self.socket.recv(2048, socket.MSG_DONTWAIT)
                for packet in self._downlink.pass_packet(self.last_packet):
                    self.quic.receive_datagram(packet, self.address, time.monotonic())

    def _open_socket(self, source_ip: str) -> socket.socket:
        family = socket.AF_INET6 if ":" in self.address[0] else socket.AF_INET
        udp_socket = socket.socket(family, socket.SOCK_DGRAM)
        udp_socket.bind((source_ip, 0))
        udp_socket.connect(self.address)
        return udp_socket

    def _handle_event(self, event: object) -> None:
        match event:
            case events.HandshakeCompleted():
                self.is_connected = True
            case events.StreamDataReceived():
                self.streams[event.stream_id].data += event.data
                self.streams[event.stream_id].is_finished |= event.end_stream
            case events.StreamReset():
                self.streams[event.stream_id].reset_code = event.error_code
            case events.StopSendingReceived():
                self.streams[event.stream_id].stop_code = event.error_code
            case events.DatagramFrameReceived():
                self.datagrams.append(event.data)
            case events.ConnectionTerminated():
                self.close_event = event


class WebTransportClient(QuicClient):
    """A `QuicClient` whose streams and datagrams belong to a WebTransport session."""

    SESSION_ID = 0

    def __init__(
        self, cluster: Cluster, address: Address, request: Headers | None = None, **options: Any
    ) -> None:
        """Connect and send `request`. An empty one leaves that to `send_request`."""
        super().__init__(cluster, address, alpn_protocols=["h3"], **options)
        self._http = H3Connection(self.quic, enable_webtransport=True)
        self._own_stream_ids: set[int] = set()
        self.status: int | None = None
        if request != []:
            self.send_request(request or build_request())

    def send_request(self, request: Headers, stream_id: int = SESSION_ID) -> None:
        """Send `request` as QPACK literals, because aioquic's encoder refuses large headers."""
        fields = [
            encode_literal(0x20, 7, name) + encode_literal(0, 127, value) for name, value in request
        ]
        payload = b"".join([bytes(2), *fields])
        self.quic.send_stream_data(stream_id, encode_frame(FrameType.HEADERS, payload))

    def close_session(self, code: int, reason: str) -> None:
        body = code.to_bytes(4) + reason.encode()
        capsule = encode_frame(CLOSE_SESSION_CAPSULE, body)
        self.quic.send_stream_data(self.SESSION_ID, encode_frame(FrameType.DATA, capsule), True)
        self.flush_packets()

    def open_stream(self, is_unidirectional: bool = False) -> int:
        self.run_until(lambda: self.is_connected)
        stream_id = self._http.create_webtransport_stream(self.SESSION_ID, is_unidirectional)
        self._own_stream_ids.add(stream_id)
        return stream_id

    def send_datagram(self, payload: bytes) -> None:
        self.quic.send_datagram_frame(bytes([self.SESSION_ID // 4]) + payload)

    def _handle_event(self, event: object) -> None:
        # aioquic would parse the replies on the client's own streams as HTTP/3 frames.
        is_http = isinstance(event, events.DatagramFrameReceived) or (
            isinstance(event, events.StreamDataReceived)
            and event.stream_id not in self._own_stream_ids
        )
        if is_http:
            assert isinstance(event, events.QuicEvent)
            for http_event in self._http.handle_event(event):
                self._handle_http_event(http_event)
        elif not isinstance(event, events.HandshakeCompleted):
            super()._handle_event(event)

    def _handle_http_event(self, event: object) -> None:
        match event:
            case HeadersReceived():
                self.status = int(dict(event.headers)[b":status"])
                self.is_connected = self.status == 200
            case DataReceived(stream_ended=True):
                self.quic.send_stream_data(self.SESSION_ID, b"", end_stream=True)
            case SessionData():
                self.streams[event.stream_id].data += event.data
                self.streams[event.stream_id].is_finished |= event.stream_ended
            case DatagramReceived():
                self.datagrams.append(event.data)


class LedgerStream:
    """A stream to the ledger example that checks each reply."""

    def __init__(self, client: QuicClient) -> None:
        self.client = client
        self.stream_id = client.open_stream()
        self.service_name = ""
        self.pids: set[int] = set()
        self._sequence = 0
        self._checksum = 0

    def exchange_requests(self, count: int = 1, size: int = 16) -> None:
        """Send `count` requests of `size` bytes at once, and verify their replies."""
        requests = [random.randbytes(size // 2).hex().encode() for _ in range(count)]
        self.client.quic.send_stream_data(self.stream_id, b"\n".join([*requests, b""]))
        for request in requests:
            self._sequence += 1
            self._checksum = zlib.crc32(request, self._checksum)
            sequence, checksum, _, name, pid, echo = self.client.read_line(self.stream_id).split()
            expected = (self._sequence, self._checksum, request)
            assert (int(sequence), int(checksum, 16), echo) == expected
            self.service_name = name.decode()
            self.pids.add(int(pid))


def run_clients_until(clients: Sequence[QuicClient], predicate: Callable[[], object]) -> None:
    """Exchange packets until `predicate` holds. A connection that closes earlier fails the test."""
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        for client in clients:
            client.send_packets()
        if predicate():
            return
        close_events = [client.close_event for client in clients if client.close_event]
        assert not close_events, close_events
        assert time.monotonic() < deadline, f"timed out after {TIMEOUT_S} s"
        for client in select.select(clients, [], [], 0.002)[0]:
            client.receive_packets()
