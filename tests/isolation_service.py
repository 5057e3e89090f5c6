"""Spends the seconds of its first argument on each event, and answers TCP input with their count.

It appends a JSON line about each closed WebSocket to the file of its second argument.
"""

import json
import sys
import time
from typing import Any

from splice_sdk import CloseReason, Context, Message, Service, StreamInfo, run

EVENT_DURATION_S = float(sys.argv[1])


class IsolationService(Service):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self.event_count = 0
        self.records: dict[int, dict[str, Any]] = {}

    def snapshot(self) -> bytes:
        return b"%d" % self.event_count

    def restore(self, snapshot: bytes) -> None:
        self.event_count = int(snapshot)

    def simulate_work(self) -> None:
        self.event_count += 1
        deadline = time.perf_counter() + EVENT_DURATION_S
        while time.perf_counter() < deadline:
            pass

    def handle_open(self, stream: int, info: StreamInfo) -> None:
        self.simulate_work()
        if info["request"]:
            self.records[stream] = {"request": info["request"], "message_count": 0}

    def handle_data(self, stream: int, data: bytes) -> None:
        self.simulate_work()
        self.context.send(stream, b"%d\n" % self.event_count)

    def handle_message(self, stream: int, message: Message) -> None:
        self.simulate_work()
        if stream in self.records:
            self.records[stream]["message_count"] += 1

    def handle_datagram(self, connection: int, data: bytes) -> None:
        self.simulate_work()

    def handle_close(self, stream: int, reason: CloseReason) -> None:
        if record := self.records.pop(stream, None):
            with open(sys.argv[2], "a") as output:
                output.write(json.dumps({**record, **reason}) + "\n")


if __name__ == "__main__":
    run(IsolationService)
