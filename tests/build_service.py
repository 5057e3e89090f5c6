"""Answers each input with its build's name and a count. Some builds have a fault."""

import os
import sys
import time

from splice_sdk import HttpRequest, InstanceInfo, Service, run

BUILD = sys.argv[1] if len(sys.argv) > 1 else "installed"


class Room(Service):
    request_count = 0

    def handle_activate(self, instance: InstanceInfo) -> None:
        self.context.set_timer(0, 0.2)

    def handle_timer(self, key: int) -> None:
        if BUILD == "dying":
            os._exit(1)
        if BUILD == "hanging":
            time.sleep(3600)

    def handle_data(self, stream: int, data: bytes) -> None:
        if BUILD == "raising":
            raise ValueError("faulty handler")
        self.request_count += 1
        self.context.send(stream, f"{BUILD} {self.request_count}\n".encode())

    def handle_http_request(self, stream: int, request: HttpRequest, body: bytes) -> None:
        self.context.respond(stream, 500 if BUILD == "raising" else 200)

    def snapshot(self) -> bytes:
        return str(self.request_count).encode()

    def restore(self, snapshot: bytes) -> None:
        if BUILD == "incompatible":
            raise ValueError("unsupported snapshot")
        self.request_count = int(snapshot)


if __name__ == "__main__":
    run(Room)
