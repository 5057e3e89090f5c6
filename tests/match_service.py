"""A match that finishes at its first message, which is its result or names a later fault."""

import asyncio
import os
import sys
from pathlib import Path

from splice_sdk import CloseReason, Message, Service, StopReason, run


class Match(Service):
    result = ""

    async def handle_message(self, stream: int, message: Message) -> None:
        for _ in range(140):
            self.context.send(stream, bytes(25000))
        self.context.finish_service()
        self.result = str(message)
        if message == "exit":
            os._exit(0)
        if message == "hang":
            await asyncio.Event().wait()

    def handle_close(self, stream: int, reason: CloseReason) -> None:
        self.result += " closed"

    def handle_stop(self, reason: StopReason) -> None:
        if reason == "finished":
            Path(sys.argv[1]).write_text(f"{self.result} {reason}")

    def snapshot(self) -> bytes:
        assert self.result != "snapshot"
        return self.result.encode()

    def restore(self, snapshot: bytes) -> None:
        assert not snapshot.startswith(b"restore")
        self.result = snapshot.decode()


if __name__ == "__main__":
    run(Match)
