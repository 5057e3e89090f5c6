"""The destination of the forwarded servers' own connections. It echoes and records their lines."""

import contextlib
import socket
import threading
import time
import zlib

from history.record import OutboundConnection, OutboundLine
from outbound_support import Destination


class RecordingDestination(Destination):
    def __init__(self, ip: str) -> None:
        super().__init__(ip)
        self.connections: list[OutboundConnection] = []
        self.is_recording = True
        # A process image has its own monotonic clock, so its lines have the Unix time.
        self._clock_offset = time.time() - time.monotonic()
        self.listener.settimeout(None)
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def _accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                peer, (peer_ip, _) = self.listener.accept()
                connection = OutboundConnection(peer_ip, time.monotonic())
                self.connections.append(connection)
                arguments = (peer, connection)
                threading.Thread(target=self._serve_peer, args=arguments, daemon=True).start()

    def _serve_peer(self, peer: socket.socket, connection: OutboundConnection) -> None:
        with peer:
            try:
                end = self._record_lines(peer, connection)
            except OSError:
                end = "reset"
            except ValueError:
                end = "malformed"
        if self.is_recording:
            connection.end, connection.end_time = end, time.monotonic()

    def _record_lines(self, peer: socket.socket, connection: OutboundConnection) -> str:
        crc32 = 0
        with peer.makefile("rb") as reader:
            while (line := reader.readline()).endswith(b"\n") and self.is_recording:
                fields = line.decode().split()
                if not connection.name:
                    connection.name, connection.previous_name, connection.previous_end = fields
                    connection.service_name, incarnation, *_ = connection.name.split("/")
                    connection.incarnation = int(incarnation)
                    continue
                connection.output += line
                if fields == ["last"]:
                    if reader.read():
                        return "malformed"
                    peer.sendall(line)
                    return "completed"
                sequence, unix_time, sent_crc32, read_length, read_crc32, payload = fields
                crc32 = zlib.crc32(payload.encode(), crc32)
                send_time = float(unix_time) - self._clock_offset
                numbers = (int(sent_crc32), crc32, int(read_length), int(read_crc32))
                connection.lines.append(OutboundLine(int(sequence), send_time, *numbers))
                peer.sendall(line)
        return "truncated"
