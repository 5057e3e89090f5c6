"""A sidecar service that fills its instance's buffers. A stream's first message is its command.

| command | behaviour |
|---|---|
| `read N` | Discards N bytes, then stops reading. |
| `flood N` | Sends N bytes each time the backlog has drained. |
| `subscribe` | Gets the broadcasts. |
| `broadcast N` | Broadcasts N numbered messages, replies with the count of other streams, closes. |
"""

import pickle
import sys
from dataclasses import dataclass, field
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "sdk/python/src"))

from splice_sdk import CloseReason, Context, Message, Service, run

# The backlogs of its recipients share a message of this size.
BROADCAST_BYTES = 256


def build_broadcast(index: int) -> bytes:
    return index.to_bytes(BROADCAST_BYTES)


@dataclass
class State:
    commands: dict[int, str] = field(default_factory=dict)
    byte_counts: dict[int, int] = field(default_factory=dict)
    broadcast_count: int = 0


class PressureService(Service):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self.state = State()

    def snapshot(self) -> bytes:
        return pickle.dumps(self.state)

    def restore(self, snapshot: bytes) -> None:
        self.state = pickle.loads(snapshot)

    def handle_message(self, stream: int, message: Message) -> None:
        assert isinstance(message, bytes)
        self.handle_data(stream, message)

    def handle_data(self, stream: int, data: bytes) -> None:
        if stream not in self.state.commands:
            self.start_command(stream, *data.decode().split())
            return
        self.state.byte_counts[stream] -= len(data)
        if self.state.byte_counts[stream] <= 0:
            self.context.pause_reading(stream)

    def start_command(self, stream: int, command: str, count: str = "0") -> None:
        if command == "broadcast":
            self.send_broadcasts(int(count))
            self.context.send(stream, str(len(self.state.commands)))
            self.context.close(stream)
        else:
            self.state.commands[stream], self.state.byte_counts[stream] = command, int(count)
            self.handle_writable(stream)

    def send_broadcasts(self, message_count: int) -> None:
        streams = [stream for stream, name in self.state.commands.items() if name == "subscribe"]
        for _ in range(message_count):
            # Consecutive broadcasts to almost the same recipients would share backlog entries.
            split_index = self.state.broadcast_count % 2 * (len(streams) // 2)
            for recipients in (streams[:split_index], streams[split_index:]):
                self.context.broadcast(recipients, build_broadcast(self.state.broadcast_count))
            self.state.broadcast_count += 1

    def handle_writable(self, stream: int) -> None:
        if self.state.commands[stream] == "flood":
            self.context.send(stream, bytes(self.state.byte_counts[stream]))
            self.context.request_writable(stream)

    def handle_close(self, stream: int, reason: CloseReason) -> None:
        self.state.commands.pop(stream, None)


if __name__ == "__main__":
    run(PressureService)
