"""A sidecar service that misbehaves on request. Each text message is `INSTRUCTION NUMBER`."""

import json
import os
import time
from typing import Any

from splice_sdk import Context, Message, Service, StreamInfo, StreamStatus, run


class FaultyService(Service):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self.state: dict[str, Any] = {"received_bytes": 0, "block_index": 0, "tick_count": 0}

    def snapshot(self) -> bytes:
        time.sleep(self.state.pop("delay_snapshot", 0))
        if self.state.pop("fail_snapshot", 0):
            raise RuntimeError("scripted snapshot failure")
        snapshot = json.dumps(self.state).encode()
        self.state.pop("fail_restore", 0)
        return snapshot

    def restore(self, snapshot: bytes) -> None:
        self.state = json.loads(snapshot)
        time.sleep(self.state.pop("delay_restore", 0))
        if "fail_restore" in self.state:
            raise RuntimeError("scripted restore failure")

    def handle_open(self, stream: int, info: StreamInfo) -> None:
        self.context.send(stream, json.dumps(info))

    def handle_message(self, stream: int, message: Message) -> None:
        if isinstance(message, bytes):
            self.state["received_bytes"] += len(message)
            return
        instruction, number = message.split()
        self.state[instruction] = float(number)
        self.context.send(stream, str(self.state["received_bytes"]))
        match instruction:
            case "block":
                time.sleep(float(number))
            case "send_blocks":
                self.context.request_writable(stream)
            case "tick":
                self.context.set_timer(stream, 0)

    def handle_datagram(self, connection: int, data: bytes) -> None:
        if data == b"pid":
            self.context.send_datagram(connection, b"%d" % os.getpid())
        elif data == b"count":
            self.context.send_datagram(connection, b"%d" % self.state["received_bytes"])
        else:
            self.state["received_bytes"] += len(data)

    def handle_writable(self, stream: int) -> None:
        self.context.send(stream, self.state["block_index"].to_bytes(4) * 4096)
        self.state["block_index"] += 1
        self.context.request_writable(stream)

    def handle_timer(self, key: int) -> None:
        self.context.request_status(key)

    def handle_status(self, stream: int, status: StreamStatus) -> None:
        # While this sleeps, Freeze is likely to get ahead of the next request.
        time.sleep(0.002)
        self.context.send(stream, self.state["tick_count"].to_bytes(4))
        self.state["tick_count"] += 1
        if self.state["tick_count"] % 4:
            self.context.request_status(stream)
        else:
            self.context.set_timer(stream, 0.001)


if __name__ == "__main__":
    run(FaultyService)
