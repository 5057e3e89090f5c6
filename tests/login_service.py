"""A QUIC service that closes a connection once input is queued behind its wrong password."""

import asyncio
import json

from splice_sdk import Context, Service, StreamInfo, run


class LoginService(Service):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self.connections: dict[str, int] = {}
        self.events: list[str] = []
        self.has_report = asyncio.Event()

    def snapshot(self) -> str:
        return json.dumps([self.connections, self.events])

    def restore(self, snapshot: bytes) -> None:
        self.connections, self.events = json.loads(snapshot)

    def handle_open(self, stream: int, info: StreamInfo) -> None:
        self.connections[str(stream)] = info["connection"] or 0

    async def handle_data(self, stream: int, data: bytes) -> None:
        if data != b"report":
            self.events.append(data.decode())
        self.context.send(stream, ",".join(self.events) + "\n")
        if data == b"wrong password":
            # The client asks for a report after its next command.
            await self.has_report.wait()
            self.context.close_connection(self.connections[str(stream)])
        elif data == b"report":
            self.has_report.set()

    def handle_close(self, stream: int, reason: object) -> None:
        self.events.append("closed")


if __name__ == "__main__":
    run(LoginService)
