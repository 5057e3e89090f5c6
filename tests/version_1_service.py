"""An echo service that knows only version 1 of the sidecar protocol, and uses no library.

It stands for released programs, so it must keep working without a change.
"""

import os
import socket
import struct

HEADER = struct.Struct("<IBQ")
HELLO, STOP, BINARY_MESSAGE = 96, 2, 5
# The answers to BinaryMessage, Finish, Ping, Copy, Freeze, Restore and Sync.
ANSWER_TYPES = {5: 64, 7: 68, 16: 104, 33: 99, 34: 100, 38: 101, 39: 103}


def run_service() -> None:
    with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rb") as reader:
        connection.connect(os.environ["SPLICE_SIDECAR_SOCKET"])
        connection.sendall(HEADER.pack(0, HELLO, 1))
        while True:
            length, event, frame_id = HEADER.unpack(reader.read(HEADER.size))
            payload = reader.read(length)
            if event == STOP:
                return
            if event in ANSWER_TYPES:
                answer = payload if event == BINARY_MESSAGE else b""
                connection.sendall(HEADER.pack(len(answer), ANSWER_TYPES[event], frame_id) + answer)


if __name__ == "__main__":
    run_service()
