"""An echo service that knows only version 3 of the sidecar protocol, and uses no library.

It stands for released programs, so it must keep working without a change.
"""

import os
import socket
import struct

HEADER = struct.Struct("<IBQ")
HELLO, STOP, BINARY_MESSAGE, FREEZE, DRAIN = 96, 2, 5, 34, 40
# The answers to BinaryMessage, Finish, Ping, Copy, Freeze, Restore, Sync and Drain.
ANSWER_TYPES = {5: 64, 7: 68, 16: 104, 33: 99, 34: 100, 38: 101, 39: 103, 40: 105}


def run_service() -> None:
    with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rb") as reader:
        connection.connect(os.environ["SPLICE_SIDECAR_SOCKET"])
        connection.sendall(HEADER.pack(16, HELLO, 3) + struct.pack("<QQ", 3, 0))
        while True:
            length, event, frame_id = HEADER.unpack(reader.read(HEADER.size))
            payload = reader.read(length)
            if event == STOP:
                return
            if event in ANSWER_TYPES:
                answer = {BINARY_MESSAGE: payload, FREEZE: bytes(8)}.get(event, b"")
                frame_id = 0 if event == DRAIN else frame_id
                connection.sendall(HEADER.pack(len(answer), ANSWER_TYPES[event], frame_id) + answer)


if __name__ == "__main__":
    run_service()
