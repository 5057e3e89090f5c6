"""Runs a sidecar service, and turns its `Restored` into `Failed`.

The move is then aborted as late as possible: after the source's snapshot and the target's restore.

Usage: failing_restore.py COMMAND...
"""

import os
import socket
import struct
import subprocess
import sys
import tempfile
import threading

REASON = "the differential test aborts this move"
SOCKET_VARIABLE = "SPLICE_SIDECAR_SOCKET"
HEADER = struct.Struct("<IBQ")
RESTORED, FAILED = 101, 102


def relay_events(sidecar: socket.socket, service: socket.socket) -> None:
    while data := sidecar.recv(65536):
        service.sendall(data)
    service.shutdown(socket.SHUT_WR)


def relay_replies(service: socket.socket, sidecar: socket.socket) -> None:
    reader = service.makefile("rb")
    while header := reader.read(HEADER.size):
        payload_length, frame_type, frame_id = HEADER.unpack(header)
        frame = header + reader.read(payload_length)
        if frame_type == RESTORED:
            frame = HEADER.pack(len(REASON), FAILED, frame_id) + REASON.encode()
        sidecar.sendall(frame)


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        socket.create_server(f"{directory}/socket", family=socket.AF_UNIX) as listener,
        socket.socket(socket.AF_UNIX) as sidecar,
    ):
        environment = os.environ | {SOCKET_VARIABLE: listener.getsockname()}
        with subprocess.Popen(sys.argv[1:], env=environment):
            service, _ = listener.accept()
            sidecar.connect(os.environ[SOCKET_VARIABLE])
            threading.Thread(target=relay_events, args=(sidecar, service), daemon=True).start()
            relay_replies(service, sidecar)


if __name__ == "__main__":
    main()
