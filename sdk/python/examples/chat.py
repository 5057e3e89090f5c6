"""A WebSocket chat room that keeps its members and recent messages through moves.

splice service create chat --listen ws://0.0.0.0:8080 -- splice sidecar -- python3 $PWD/chat.py
"""

import json

from splice_sdk import CloseReason, Context, InstanceInfo, Message, Service, StreamInfo, run

HISTORY_LENGTH = 20
SERVER_ID = 0


class Chat(Service):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self.host = ""
        self.members: set[int] = set()
        self.history: list[str] = []

    def snapshot(self) -> bytes:
        return json.dumps({"members": list(self.members), "history": self.history}).encode()

    def restore(self, snapshot: bytes) -> None:
        state = json.loads(snapshot)
        self.members, self.history = set(state["members"]), state["history"]

    def handle_activate(self, instance: InstanceInfo) -> None:
        self.host = instance["host"]
        self.context.broadcast(self.members, self.format_line(SERVER_ID, "the room has moved"))

    def handle_open(self, stream: int, info: StreamInfo) -> None:
        self.members.add(stream)
        for line in [self.format_line(SERVER_ID, "welcome"), *self.history]:
            self.context.send(stream, line)

    def handle_message(self, stream: int, message: Message) -> None:
        if isinstance(message, str):
            line = self.format_line(stream, message)
            self.history = [*self.history, line][-HISTORY_LENGTH:]
            self.context.broadcast(self.members, line)

    def handle_close(self, stream: int, reason: CloseReason) -> None:
        self.members.discard(stream)

    def format_line(self, sender: int, text: str) -> str:
        return json.dumps({"host": self.host, "from": sender, "text": text})


if __name__ == "__main__":
    run(Chat)
