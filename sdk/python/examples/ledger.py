"""The protocol of `splice example ledger`, with its state in parts that are copied ahead.

Each line, message or datagram gets `<sequence> <crc32> <total> <service> <pid> <request>`.
"""

import os
import zlib
from collections.abc import Iterable

from splice_sdk import (
    CloseReason,
    ConnectionInfo,
    Context,
    InstanceInfo,
    Message,
    Service,
    StreamInfo,
    run,
)

Account = tuple[int, int, bytes]  # Sequence, CRC-32 and the incomplete line.


class Ledger(Service):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self.identity = b""
        self.total = 0
        self.accounts: dict[int, Account] = {}  # One part for each stream or connection.

    def snapshot(self) -> bytes:
        return b"%d" % self.total

    def restore(self, snapshot: bytes) -> None:
        self.total = int(snapshot)

    def list_parts(self) -> Iterable[int]:
        return self.accounts

    def snapshot_part(self, key: int) -> bytes | None:
        return b"%d %d %b" % self.accounts[key] if key in self.accounts else None

    def restore_part(self, key: int, part: bytes | None) -> None:
        if part is None:
            self.accounts.pop(key, None)
        else:
            sequence, checksum, incomplete_line = part.split(b" ", 2)
            self.accounts[key] = int(sequence), int(checksum), incomplete_line

    def handle_activate(self, instance: InstanceInfo) -> None:
        self.identity = f"{instance['service_name']} {os.getpid()}".encode()

    def handle_open(self, stream: int, info: StreamInfo) -> None:
        self.accounts[stream] = 0, 0, b""
        self.context.mark_dirty(stream)

    def handle_data(self, stream: int, data: bytes) -> None:
        *lines, incomplete_line = (self.accounts[stream][2] + data).split(b"\n")
        if replies := self.record_requests(stream, lines, incomplete_line):
            self.context.send(stream, b"\n".join(replies) + b"\n")

    def handle_message(self, stream: int, message: Message) -> None:
        if isinstance(message, str):
            self.context.send(stream, self.record_requests(stream, [message.encode()])[0].decode())
        else:
            self.context.send(stream, self.record_requests(stream, [message])[0])

    def handle_close(self, stream: int, reason: CloseReason) -> None:
        del self.accounts[stream]
        self.context.mark_dirty(stream)

    def handle_connection_open(self, connection: int, info: ConnectionInfo) -> None:
        self.accounts[connection] = 0, 0, b""
        self.context.mark_dirty(connection)

    def handle_datagram(self, connection: int, data: bytes) -> None:
        self.context.send_datagram(connection, self.record_requests(connection, [data])[0])

    def handle_connection_close(self, connection: int, reason: CloseReason) -> None:
        self.handle_close(connection, reason)

    def record_requests(
        self, stream: int, requests: list[bytes], incomplete_line: bytes = b""
    ) -> list[bytes]:
        sequence, checksum, _ = self.accounts[stream]
        replies = []
        for request in requests:
            sequence, checksum = sequence + 1, zlib.crc32(request, checksum)
            self.total += 1
            replies.append(
                b"%d %08x %d %b %b" % (sequence, checksum, self.total, self.identity, request)
            )
        self.accounts[stream] = sequence, checksum, incomplete_line
        self.context.mark_dirty(stream)
        return replies


if __name__ == "__main__":
    run(Ledger)
